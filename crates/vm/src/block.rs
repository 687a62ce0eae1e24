//! The block instructions, which each do a leaf's worth of arithmetic in one step.
//!
//! None touches more than three leaves or does more than 128 multiplications, so the judge's cost
//! is that of the paths. Each moves its source pointers past what it read, which makes a loop over
//! a vector one step a block. Each returns the new value of `rd`. All sums wrap.

use bytemuck::cast;
use tollgate_merkle::{LEAF_BYTES, Leaf};
use wide::{i8x16, i16x16, i32x8};

use crate::memory::{Leaves, Trap, load, update};
use crate::{Instruction, Machine, Register};

/// The elements in a block: one leaf of `i32` sums, or half a leaf of `i16`.
pub const LANES: usize = LEAF_BYTES / size_of::<i32>();

/// `mac8 rd, rs1, rs2` adds a 32 × 4 tile of `i8` at `rs1`, times four `i16` at `rs2`, to the 32
/// sums at `rd`. The tile holds two columns of each row in turn, then the other two of each.
#[inline]
pub(crate) fn mac8(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rd, rs1, rs2, .. }: Instruction,
) -> Result<u64, Trap> {
    let tile: [[i8; 2 * LANES]; 2] = load(leaves, machine.get(rs1))?;
    let x: [[i16; 2]; 2] = load(leaves, machine.get(rs2))?;
    let sums = machine.get(rd);
    update(leaves, sums, |sums| add_columns(add_columns(sums, &tile[0], x[0]), &tile[1], x[1]))?;
    advance(machine, rs1, size_of_val(&tile));
    advance(machine, rs2, size_of_val(&x));
    Ok(sums)
}

#[inline(always)]
fn add_columns(mut sums: [i32; LANES], rows: &[i8; 2 * LANES], x: [i16; 2]) -> [i32; LANES] {
    let x: i16x16 = cast([x; 8]);
    for (sums, &rows) in sums.as_chunks_mut().0.iter_mut().zip(rows.as_chunks::<16>().0) {
        let products = i16x16::from_i8x16(i8x16::from_array(rows)).dot(x);
        *sums = (i32x8::from_array(*sums) + products).to_array();
    }
    sums
}

/// `dot16 rd, rs1, rs2` adds the products of the 32 `i16` at `rs1` and those at `rs2` to `rd`, as a
/// 32-bit sum.
#[inline]
pub(crate) fn dot16(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rd, rs1, rs2, .. }: Instruction,
) -> Result<u64, Trap> {
    let a: [i16; LANES] = load(leaves, machine.get(rs1))?;
    let b: [i16; LANES] = load(leaves, machine.get(rs2))?;
    let products = a.iter().zip(&b).map(|(&a, &b)| i32::from(a) * i32::from(b));
    let sum = products.fold(machine.get(rd) as i32, i32::wrapping_add);
    advance(machine, rs1, size_of_val(&a));
    advance(machine, rs2, size_of_val(&b));
    Ok(sum as u64)
}

/// `axpy16 rd, rs1, rs2` adds the 32 `i16` at `rs1`, each times the low 32 bits of `rs2`, to the 32
/// sums at `rd`.
#[inline]
pub(crate) fn axpy16(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rd, rs1, rs2, .. }: Instruction,
) -> Result<u64, Trap> {
    let x: [i16; LANES] = load(leaves, machine.get(rs1))?;
    let (sums, factor) = (machine.get(rd), machine.get(rs2) as i32);
    update(leaves, sums, |mut sums: [i32; LANES]| {
        for (sum, x) in sums.iter_mut().zip(x) {
            *sum = sum.wrapping_add(factor.wrapping_mul(x.into()));
        }
        sums
    })?;
    advance(machine, rs1, size_of_val(&x));
    Ok(sums)
}

/// `clear rs1` zeroes the leaf at `rs1`.
#[inline]
pub(crate) fn clear(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rs1, .. }: Instruction,
) -> Result<u64, Trap> {
    update(leaves, machine.get(rs1), |_: Leaf| [0; LEAF_BYTES])?;
    advance(machine, rs1, LEAF_BYTES);
    Ok(0)
}

#[inline]
fn advance(machine: &mut Machine, pointer: Register, bytes: usize) {
    machine.set(pointer, machine.get(pointer) + bytes as u64);
}
