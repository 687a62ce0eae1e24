//! The address space: a few segments, each a tree of its own.

/// An address is a segment's number, then this many bits of offset.
const OFFSET_BITS: u32 = 36;
/// Every segment is mapped a second time, above all those addresses, with room for the deepest tree.
const FAR_OFFSET_BITS: u32 = 40;

/// A part of the address space. Each has its own depth, so a small model has short paths.
///
/// No segment has the number 0, which leaves address 0 unmapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Segment {
    /// The routines of the model's nodes. The only segment from which instructions are fetched.
    Program = 1,
    /// The model's weights and tables.
    Weights,
    /// The prompt's tokens, and then the order's steering.
    Prompt,
    /// The [`Header`](crate::Header).
    Header,
    /// The tokens produced so far.
    Output,
    /// What a position leaves for later ones: its keys and values.
    Cache,
    /// What a position's nodes pass to each other. It is zero between positions.
    Scratch,
}

impl Segment {
    /// Every segment, in the order of their addresses.
    pub const ALL: [Self; 7] = {
        use Segment::*;
        [Program, Weights, Prompt, Header, Output, Cache, Scratch]
    };

    /// The address of the segment's byte number `offset`.
    pub const fn address(self, offset: usize) -> u64 {
        ((self as u64) << OFFSET_BITS) + offset as u64
    }

    /// The address of that byte in a segment of so many `bytes`, from which all the others can be reached.
    pub const fn address_within(self, offset: usize, bytes: usize) -> u64 {
        let bits = if bytes <= 1 << OFFSET_BITS { OFFSET_BITS } else { FAR_OFFSET_BITS };
        ((self as u64) << bits) + offset as u64
    }

    /// The segment and offset that `address` names, if it names one.
    #[inline]
    pub(crate) fn locate(address: u64) -> Option<(Self, usize)> {
        let bits = if address >> FAR_OFFSET_BITS == 0 { OFFSET_BITS } else { FAR_OFFSET_BITS };
        let segment = Self::ALL.get(((address >> bits) as usize).checked_sub(1)?)?;
        Some((*segment, (address % (1 << bits)) as usize))
    }

    /// The segment's place in [`Segment::ALL`].
    pub const fn index(self) -> usize {
        self as usize - 1
    }

    /// Whether a run may change it.
    pub(crate) fn is_writable(self) -> bool {
        self >= Self::Header
    }
}
