//! The instruction set, and its encoding.
//!
//! The base is RV64IM without `fence`, `ecall` and `ebreak`, which mean nothing here. Five
//! instructions come from the standard Zbb extension. Seven more are ours, under the opcode that
//! RISC-V sets aside for the purpose (`custom-0`). One table drives the decoder, the encoder and
//! the disassembler, so they cannot disagree.

use std::fmt;

/// One of the 32 registers. Register 0 reads as zero and ignores writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Register(u8);

impl Register {
    /// The register that is always zero.
    pub const ZERO: Self = Self(0);
    /// `a0`, which holds the node's index on entry.
    pub const NODE: Self = Self(10);

    /// The register named by the low five bits of `number`.
    pub const fn new(number: u32) -> Self {
        Self(number as u8 % 32)
    }

    /// The register's number.
    pub const fn index(self) -> usize {
        self.0 as usize % 32
    }
}

impl fmt::Display for Register {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "x{}", self.0)
    }
}

/// Which operands an instruction has, and where they lie in its word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Format {
    Upper,
    Jump,
    Branch,
    Load,
    Store,
    Immediate,
    Shift,
    ShiftWord,
    Binary,
    Unary,
    Address,
    Bare,
}

const RD: u32 = 0x1f << 7;
const RS1: u32 = 0x1f << 15;
const RS2: u32 = 0x1f << 20;

impl Format {
    /// The bits that name registers.
    fn registers(self) -> u32 {
        match self {
            Self::Upper | Self::Jump => RD,
            Self::Branch | Self::Store => RS1 | RS2,
            Self::Load | Self::Immediate | Self::Shift | Self::ShiftWord | Self::Unary => RD | RS1,
            Self::Binary => RD | RS1 | RS2,
            Self::Address => RS1,
            Self::Bare => 0,
        }
    }

    /// The pieces of the immediate: lowest bit in the word, lowest bit in the value, and length.
    /// A piece that reaches the word's top bit carries the sign.
    fn pieces(self) -> &'static [(u32, u32, u32)] {
        match self {
            Self::Upper => &[(12, 12, 20)],
            Self::Jump => &[(21, 1, 10), (20, 11, 1), (12, 12, 8), (31, 20, 1)],
            Self::Branch => &[(8, 1, 4), (25, 5, 6), (7, 11, 1), (31, 12, 1)],
            Self::Load | Self::Immediate => &[(20, 0, 12)],
            Self::Store => &[(7, 0, 5), (25, 5, 7)],
            Self::Shift => &[(20, 0, 6)],
            Self::ShiftWord => &[(20, 0, 5)],
            Self::Binary | Self::Unary | Self::Address | Self::Bare => &[],
        }
    }

    fn scatter(self, imm: i32) -> u32 {
        let piece =
            |&(at, from, len): &(u32, u32, u32)| (imm as u32 >> from & !(u32::MAX << len)) << at;
        self.pieces().iter().map(piece).sum()
    }

    fn gather(self, word: u32) -> i32 {
        let piece = |&(at, to, len): &(u32, u32, u32)| match at + len {
            32 => (word as i32 >> at) << to,
            _ => (word as i32 >> at & !(-1 << len)) << to,
        };
        self.pieces().iter().map(piece).sum()
    }
}

macro_rules! operations {
    ($($format:ident { $($op:ident = $bits:literal),* $(,)? })*) => {
        /// What an instruction does, by its mnemonic.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        #[expect(missing_docs, reason = "the mnemonics are the RISC-V manual's")]
        pub enum Op { $($($op,)*)* }

        impl Op {
            /// Every operation.
            pub const ALL: &[Self] = &[$($(Self::$op,)*)*];

            /// The format, and the word in which every operand is zero.
            fn encoding(self) -> (Format, u32) {
                match self { $($(Self::$op => (Format::$format, $bits),)*)* }
            }
        }
    };
}

operations! {
    Upper { Lui = 0x37, Auipc = 0x17 }
    Jump { Jal = 0x6f }
    Branch { Beq = 0x0063, Bne = 0x1063, Blt = 0x4063, Bge = 0x5063, Bltu = 0x6063, Bgeu = 0x7063 }
    Load {
        Lb = 0x0003, Lh = 0x1003, Lw = 0x2003, Ld = 0x3003, Lbu = 0x4003, Lhu = 0x5003,
        Lwu = 0x6003, Jalr = 0x0067,
    }
    Store { Sb = 0x0023, Sh = 0x1023, Sw = 0x2023, Sd = 0x3023 }
    Immediate {
        Addi = 0x0013, Slti = 0x2013, Sltiu = 0x3013, Xori = 0x4013, Ori = 0x6013, Andi = 0x7013,
        Addiw = 0x001b,
    }
    Shift { Slli = 0x1013, Srli = 0x5013, Srai = 0x4000_5013 }
    ShiftWord { Slliw = 0x101b, Srliw = 0x501b, Sraiw = 0x4000_501b }
    Binary {
        Add = 0x0033, Sub = 0x4000_0033, Sll = 0x1033, Slt = 0x2033, Sltu = 0x3033, Xor = 0x4033,
        Srl = 0x5033, Sra = 0x4000_5033, Or = 0x6033, And = 0x7033,
        Addw = 0x003b, Subw = 0x4000_003b, Sllw = 0x103b, Srlw = 0x503b, Sraw = 0x4000_503b,
        // M
        Mul = 0x0200_0033, Mulh = 0x0200_1033, Mulhsu = 0x0200_2033, Mulhu = 0x0200_3033,
        Div = 0x0200_4033, Divu = 0x0200_5033, Rem = 0x0200_6033, Remu = 0x0200_7033,
        Mulw = 0x0200_003b, Divw = 0x0200_403b, Divuw = 0x0200_503b, Remw = 0x0200_603b,
        Remuw = 0x0200_703b,
        // Zbb
        Min = 0x0a00_4033, Minu = 0x0a00_5033, Max = 0x0a00_6033, Maxu = 0x0a00_7033,
    }
    Unary { Clz = 0x6000_1013 }
    // Ours
    Binary { Mac8 = 0x100b, Dot16 = 0x200b, Axpy16 = 0x300b, Mac4 = 0x500b, Fold8 = 0x600b }
    Address { Clear = 0x400b }
    Bare { Halt = 0x000b }
}

/// An operation and its operands. Those that the operation does not have are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction {
    /// What it does.
    pub op: Op,
    /// Where the result goes.
    pub rd: Register,
    /// The first source.
    pub rs1: Register,
    /// The second source.
    pub rs2: Register,
    /// The immediate, sign-extended and in its place.
    pub imm: i32,
}

impl Instruction {
    /// The instruction that `word` encodes, if it is a legal one.
    pub fn decode(word: u32) -> Option<Self> {
        let same_opcode = Op::ALL.iter().filter(|op| op.encoding().1 & 0x7f == word & 0x7f);
        same_opcode.map(|&op| Self::with_operands(op, word)).find(|found| found.bits() == word)
    }

    /// `op` with the operands that `word` holds where `op` has them.
    pub fn with_operands(op: Op, word: u32) -> Self {
        let (format, _) = op.encoding();
        let register = |at: u32| Register::new((word & format.registers()) >> at);
        Self { op, rd: register(7), rs1: register(15), rs2: register(20), imm: format.gather(word) }
    }

    /// The word that encodes it, if its operands fit one.
    pub fn encode(self) -> Option<u32> {
        let word = self.bits();
        (Self::with_operands(self.op, word) == self).then_some(word)
    }

    fn bits(self) -> u32 {
        let (format, bits) = self.op.encoding();
        let [rd, rs1, rs2] = [self.rd, self.rs1, self.rs2].map(|register| u32::from(register.0));
        bits | rd << 7 | rs1 << 15 | rs2 << 20 | format.scatter(self.imm)
    }
}

impl fmt::Display for Instruction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { op, rd, rs1, rs2, imm } = *self;
        f.write_str(&format!("{op:?}").to_lowercase())?;
        match op.encoding().0 {
            Format::Upper => write!(f, " {rd}, {:#x}", imm as u32 >> 12),
            Format::Jump => write!(f, " {rd}, .{imm:+}"),
            Format::Branch => write!(f, " {rs1}, {rs2}, .{imm:+}"),
            Format::Load => write!(f, " {rd}, {imm}({rs1})"),
            Format::Store => write!(f, " {rs2}, {imm}({rs1})"),
            Format::Immediate | Format::Shift | Format::ShiftWord => {
                write!(f, " {rd}, {rs1}, {imm}")
            }
            Format::Binary => write!(f, " {rd}, {rs1}, {rs2}"),
            Format::Unary => write!(f, " {rd}, {rs1}"),
            Format::Address => write!(f, " {rs1}"),
            Format::Bare => Ok(()),
        }
    }
}
