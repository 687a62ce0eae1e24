//! One step of the machine. The prover runs it over its memory and the judge over a proof's.

use bytemuck::Pod;

use crate::memory::{Leaves, Trap, fetch, load, update};
use crate::{Instruction, Machine, Op, block};

impl Machine {
    /// Executes one instruction. On a trap, neither the machine nor its memory has changed.
    #[inline(always)]
    pub(crate) fn step(&mut self, leaves: &mut impl Leaves) -> Result<(), Trap> {
        let instruction @ Instruction { op, rd, rs1, rs2, imm } = fetch(leaves, self.pc)?;
        let (a, b, imm) = (self.get(rs1), self.get(rs2), i64::from(imm) as u64);
        let (address, target) = (a.wrapping_add(imm), self.pc.wrapping_add(imm));
        let mut next = self.pc + 4;
        // What has no result has the zero register as its `rd`, so any value will do for it.
        let mut jump = |taken: bool, to: u64| {
            if taken { std::mem::replace(&mut next, to) } else { 0 }
        };

        let result = match op {
            Op::Lui => imm,
            Op::Auipc => target,
            Op::Jal => jump(true, target),
            Op::Jalr => jump(true, address & !1),
            Op::Beq => jump(a == b, target),
            Op::Bne => jump(a != b, target),
            Op::Blt => jump((a as i64) < b as i64, target),
            Op::Bge => jump(a as i64 >= b as i64, target),
            Op::Bltu => jump(a < b, target),
            Op::Bgeu => jump(a >= b, target),

            Op::Lb => load::<i8>(leaves, address)? as u64,
            Op::Lh => load::<i16>(leaves, address)? as u64,
            Op::Lw => load::<i32>(leaves, address)? as u64,
            Op::Ld => load::<u64>(leaves, address)?,
            Op::Lbu => load::<u8>(leaves, address)?.into(),
            Op::Lhu => load::<u16>(leaves, address)?.into(),
            Op::Lwu => load::<u32>(leaves, address)?.into(),
            Op::Sb => store(leaves, address, b as u8)?,
            Op::Sh => store(leaves, address, b as u16)?,
            Op::Sw => store(leaves, address, b as u32)?,
            Op::Sd => store(leaves, address, b)?,

            Op::Addi => a.wrapping_add(imm),
            Op::Slti => ((a as i64) < imm as i64).into(),
            Op::Sltiu => (a < imm).into(),
            Op::Xori => a ^ imm,
            Op::Ori => a | imm,
            Op::Andi => a & imm,
            Op::Slli => a.wrapping_shl(imm as u32),
            Op::Srli => a.wrapping_shr(imm as u32),
            Op::Srai => (a as i64).wrapping_shr(imm as u32) as u64,
            Op::Addiw => widen(a.wrapping_add(imm) as u32),
            Op::Slliw => widen((a as u32).wrapping_shl(imm as u32)),
            Op::Srliw => widen((a as u32).wrapping_shr(imm as u32)),
            Op::Sraiw => (a as i32).wrapping_shr(imm as u32) as u64,

            Op::Add => a.wrapping_add(b),
            Op::Sub => a.wrapping_sub(b),
            Op::Slt => ((a as i64) < b as i64).into(),
            Op::Sltu => (a < b).into(),
            Op::Xor => a ^ b,
            Op::Or => a | b,
            Op::And => a & b,
            Op::Sll => a.wrapping_shl(b as u32),
            Op::Srl => a.wrapping_shr(b as u32),
            Op::Sra => (a as i64).wrapping_shr(b as u32) as u64,
            Op::Addw => widen(a.wrapping_add(b) as u32),
            Op::Subw => widen(a.wrapping_sub(b) as u32),
            Op::Sllw => widen((a as u32).wrapping_shl(b as u32)),
            Op::Srlw => widen((a as u32).wrapping_shr(b as u32)),
            Op::Sraw => (a as i32).wrapping_shr(b as u32) as u64,

            Op::Mul => a.wrapping_mul(b),
            Op::Mulh => ((i128::from(a as i64) * i128::from(b as i64)) >> 64) as u64,
            Op::Mulhsu => ((i128::from(a as i64) * i128::from(b)) >> 64) as u64,
            Op::Mulhu => ((u128::from(a) * u128::from(b)) >> 64) as u64,
            Op::Mulw => widen(a.wrapping_mul(b) as u32),
            Op::Div => quotient(a as i64, b as i64) as u64,
            Op::Rem => remainder(a as i64, b as i64) as u64,
            Op::Divu => a.checked_div(b).unwrap_or(u64::MAX),
            Op::Remu => a.checked_rem(b).unwrap_or(a),
            Op::Divw => widen(quotient((a as i32).into(), (b as i32).into()) as u32),
            Op::Remw => widen(remainder((a as i32).into(), (b as i32).into()) as u32),
            Op::Divuw => widen((a as u32).checked_div(b as u32).unwrap_or(u32::MAX)),
            Op::Remuw => widen((a as u32).checked_rem(b as u32).unwrap_or(a as u32)),

            Op::Min => (a as i64).min(b as i64) as u64,
            Op::Max => (a as i64).max(b as i64) as u64,
            Op::Minu => a.min(b),
            Op::Maxu => a.max(b),
            Op::Clz => a.leading_zeros().into(),

            Op::Mac8 => block::mac8(self, leaves, instruction)?,
            Op::Mac4 => block::mac4(self, leaves, instruction)?,
            Op::Fold8 => block::fold8(self, leaves, instruction)?,
            Op::Dot16 => block::dot16(self, leaves, instruction)?,
            Op::Axpy16 => block::axpy16(self, leaves, instruction)?,
            Op::Clear => block::clear(self, leaves, instruction)?,
            Op::Halt => {
                *self = Self::HALTED;
                return Ok(());
            }
        };
        self.set(rd, result);
        self.pc = next;
        Ok(())
    }
}

#[inline]
fn store<T: Pod>(leaves: &mut impl Leaves, address: u64, value: T) -> Result<u64, Trap> {
    update(leaves, address, |_| value).map(|()| 0)
}

/// A 32-bit result is sign-extended, even that of an unsigned operation.
fn widen(word: u32) -> u64 {
    word as i32 as u64
}

fn quotient(a: i64, b: i64) -> i64 {
    if b == 0 { -1 } else { a.wrapping_div(b) }
}

fn remainder(a: i64, b: i64) -> i64 {
    if b == 0 { a } else { a.wrapping_rem(b) }
}
