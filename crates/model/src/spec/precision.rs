//! How finely a model keeps its weights.

use borsh::{BorshDeserialize, BorshSerialize};

/// The columns of a row that share a multiplier.
pub const BLOCK_COLUMNS: usize = 32;

/// A weight is its *code*, times its block's *multiplier* if it has one, times its row's *scale*.
///
/// A model with blocks also [narrows inputs by their length](super::fixed::length_shift).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Precision {
    /// Codes of 8 bits, and no blocks. It is stored as a zero, which is what earlier files have in its place.
    Rows,
    /// Codes of 8 bits, in blocks.
    Blocks,
    /// Codes of 4 bits, in blocks.
    Nibbles,
    /// Codes of 8 bits, and no blocks, for [inputs of 8 bits](super::byte_inputs).
    ByteInputs,
}

impl Precision {
    /// Every one.
    pub const ALL: [Self; 4] = [Self::Rows, Self::Blocks, Self::Nibbles, Self::ByteInputs];

    /// Whether each [`BLOCK_COLUMNS`] of a row have an `i8` multiplier.
    pub const fn has_blocks(self) -> bool {
        matches!(self, Self::Blocks | Self::Nibbles)
    }

    /// Whether a model has the [finer sines](super::fixed::fine_rotation) and the
    /// [dithering](super::fixed::dither) that the longest attention needs.
    pub const fn allows_long_attention(self) -> bool {
        !matches!(self, Self::Rows)
    }

    /// How many codes a byte holds.
    pub const fn codes_per_byte(self) -> usize {
        if matches!(self, Self::Nibbles) { 2 } else { 1 }
    }

    /// How many multipliers so many `weights` have.
    pub const fn multipliers(self, weights: usize) -> usize {
        if self.has_blocks() { weights / BLOCK_COLUMNS } else { 0 }
    }

    /// That of the output and the routers, which 4 bits would harm the most.
    pub const fn of_sensitive_matrices(self) -> Self {
        if self.has_blocks() { Self::Blocks } else { self }
    }

    /// That of the embedding. It multiplies no input, so it is never transformed for one.
    pub const fn of_embedding(self) -> Self {
        if matches!(self, Self::Rows) { Self::Rows } else { Self::Blocks }
    }
}
