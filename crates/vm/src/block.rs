//! The block instructions, which each do a leaf's worth of arithmetic in one step.
//!
//! None touches more than three leaves or does more than 128 multiplications, so the judge's cost
//! is that of the paths. Each moves its source pointers past what it read, which makes a loop over
//! a vector one step a block. Each returns the new value of `rd`. All sums wrap.
//!
//! Sums in memory must lie in scratch. So at most two of a step's paths are in a deep segment.

use bytemuck::cast;
use tollgate_merkle::{LEAF_BYTES, Leaf};
use wide::{i8x16, i16x16, i32x8};

use crate::memory::{Leaves, Trap, load, update};
use crate::{Instruction, Machine, Register, Segment};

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
    update_sums(leaves, sums, |sums| {
        add_columns(add_columns(sums, &tile[0], x[0]), &tile[1], x[1])
    })?;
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

/// `mac4 rd, rs1, rs2` adds a 32 × 8 tile of signed nibbles at `rs1`, times eight `i16` at `rs2`, to the
/// 32 sums at `rd`. Each row has two 16-bit words in turn: its even columns from the lowest nibble up,
/// and its odd ones.
#[inline]
pub(crate) fn mac4(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rd, rs1, rs2, .. }: Instruction,
) -> Result<u64, Trap> {
    let tile: [[i16; 16]; LANES / 8] = load(leaves, machine.get(rs1))?;
    let x: [[i16; 2]; 4] = load(leaves, machine.get(rs2))?;
    let sums = machine.get(rd);
    update_sums(leaves, sums, |mut sums| {
        for (sums, words) in sums.as_chunks_mut().0.iter_mut().zip(tile) {
            for (above, x) in [12_u32, 8, 4, 0].into_iter().zip(x) {
                let weights = (i16x16::from(words) << above) >> 12_u32;
                *sums = (i32x8::from_array(*sums) + weights.dot(cast([x; 8]))).to_array();
            }
        }
        sums
    })?;
    advance(machine, rs1, size_of_val(&tile));
    advance(machine, rs2, size_of_val(&x));
    Ok(sums)
}

/// `fold8 rd, rs1, rs2` adds each of the 32 `i8` at `rs1`, times its own one of the 32 `i32` at `rs2`, to
/// the 32 sums at `rd`. Only `rs1` moves.
#[inline]
pub(crate) fn fold8(
    machine: &mut Machine,
    leaves: &mut impl Leaves,
    Instruction { rd, rs1, rs2, .. }: Instruction,
) -> Result<u64, Trap> {
    let factors: [i8; LANES] = load(leaves, machine.get(rs1))?;
    let terms: [i32; LANES] = load(leaves, machine.get(rs2))?;
    let sums = machine.get(rd);
    update_sums(leaves, sums, |mut sums| {
        for ((sum, term), factor) in sums.iter_mut().zip(terms).zip(factors) {
            *sum = sum.wrapping_add(term.wrapping_mul(factor.into()));
        }
        sums
    })?;
    advance(machine, rs1, size_of_val(&factors));
    Ok(sums)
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
    update_sums(leaves, sums, |mut sums: [i32; LANES]| {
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
fn update_sums(
    leaves: &mut impl Leaves,
    address: u64,
    change: impl FnOnce([i32; LANES]) -> [i32; LANES],
) -> Result<(), Trap> {
    match Segment::locate(address) {
        Some((Segment::Scratch, _)) => update(leaves, address, change),
        _ => Err(Trap),
    }
}

#[inline]
fn advance(machine: &mut Machine, pointer: Register, bytes: usize) {
    machine.set(pointer, machine.get(pointer) + bytes as u64);
}
