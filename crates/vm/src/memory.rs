//! How a step reaches memory. The rules of access live here, once, for prover and judge alike.

use bytemuck::Pod;
use tollgate_merkle::{LEAF_BYTES, Leaf};

use crate::{Depths, Instruction, Segment};

/// A step that cannot be taken: its instruction is illegal, or an address is unaligned, outside
/// every segment, or not open to that kind of access. The machine stays as it is, for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Trap;

/// A leaf that exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub segment: Segment,
    pub leaf: usize,
}

/// The size of each segment in bytes, worked out once rather than at every access.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes([usize; Segment::ALL.len()]);

impl Sizes {
    pub fn new(depths: Depths) -> Self {
        let mut sizes = [0; _];
        for segment in Segment::ALL {
            sizes[segment.index()] = LEAF_BYTES << depths.of(segment);
        }
        Self(sizes)
    }
}

/// Leaves, from wherever they come: the prover's arrays, or a proof.
pub(crate) trait Leaves {
    fn sizes(&self) -> &Sizes;

    fn read(&mut self, place: Place) -> &Leaf;

    /// A step writes at most one leaf, and touches none after it.
    fn write(&mut self, place: Place) -> &mut Leaf;

    /// The instruction in a word of the program, if it is legal.
    fn instruction(&mut self, word: usize) -> Option<Instruction> {
        let offset = word * size_of::<u32>();
        let place = Place { segment: Segment::Program, leaf: offset / LEAF_BYTES };
        Instruction::decode(value_at(self.read(place), offset % LEAF_BYTES))
    }
}

#[inline]
pub(crate) fn fetch(leaves: &mut impl Leaves, address: u64) -> Result<Instruction, Trap> {
    let offset = address.wrapping_sub(Segment::Program.address(0)) as usize;
    locate::<u32>(leaves.sizes(), (Segment::Program, offset))?;
    leaves.instruction(offset / size_of::<u32>()).ok_or(Trap)
}

#[inline]
pub(crate) fn load<T: Pod>(leaves: &mut impl Leaves, address: u64) -> Result<T, Trap> {
    let (place, offset) = locate::<T>(leaves.sizes(), Segment::locate(address).ok_or(Trap)?)?;
    Ok(value_at(leaves.read(place), offset))
}

#[inline]
pub(crate) fn update<T: Pod>(
    leaves: &mut impl Leaves,
    address: u64,
    change: impl FnOnce(T) -> T,
) -> Result<(), Trap> {
    let (place, offset) = locate::<T>(leaves.sizes(), Segment::locate(address).ok_or(Trap)?)?;
    if !place.segment.is_writable() {
        return Err(Trap);
    }
    let leaf = leaves.write(place);
    let value = change(value_at(leaf, offset));
    leaf[offset..][..size_of::<T>()].copy_from_slice(bytemuck::bytes_of(&value));
    Ok(())
}

/// A value is aligned to its size, so it never straddles two leaves and one path proves it.
#[inline]
fn locate<T>(sizes: &Sizes, (segment, offset): (Segment, usize)) -> Result<(Place, usize), Trap> {
    const { assert!(LEAF_BYTES.is_multiple_of(size_of::<T>())) };
    if !offset.is_multiple_of(size_of::<T>()) || offset >= sizes.0[segment.index()] {
        return Err(Trap);
    }
    Ok((Place { segment, leaf: offset / LEAF_BYTES }, offset % LEAF_BYTES))
}

#[inline]
fn value_at<T: Pod>(leaf: &Leaf, offset: usize) -> T {
    bytemuck::pod_read_unaligned(&leaf[offset..][..size_of::<T>()])
}
