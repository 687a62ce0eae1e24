//! How one dimension of a tensor is stored: padded, reordered and rescaled.

use super::scales::Log;
use super::source::{Blueprint, Pairing, SOURCE_BITS};
use crate::spec::layout::PANEL_ROWS;

const ONE: u64 = 1 << SOURCE_BITS;

/// One stored row or column.
#[derive(Clone, Copy)]
pub struct Entry {
    /// Its index in the source, or none for zeros.
    pub source: Option<usize>,
    factor_q32: u64,
}

impl Entry {
    /// `value` times the entry's factor, saturating.
    #[inline]
    pub fn scale(self, value: i64) -> i64 {
        if self.factor_q32 == ONE {
            return value;
        }
        let product = (i128::from(value) * i128::from(self.factor_q32)) >> SOURCE_BITS;
        product.clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }
}

/// The stored rows of a tensor, or its columns.
#[derive(Clone)]
pub struct Axis(pub Vec<Entry>);

impl Axis {
    fn of(sources: impl Iterator<Item = Option<usize>>) -> Self {
        Self(sources.map(|source| Entry { source, factor_q32: ONE }).collect())
    }

    pub fn padded(length: usize) -> Self {
        Self::of((0..length.next_multiple_of(PANEL_ROWS)).map(|i| (i < length).then_some(i)))
    }

    /// A head with the first of each rotated pair in one half and the second in the other, so that
    /// RoPE needs no shuffles. A dot product does not mind, since queries and keys are moved alike.
    pub fn rotated_head(Blueprint { shape, rope, pairing, .. }: &Blueprint) -> Self {
        let half = shape.padded_head() / 2;
        let rotated_pairs = rope.dimensions.min(shape.head_size) / 2;
        let source = |pair: usize, side: usize| match pairing {
            Pairing::Halves if pair < rotated_pairs => side * rotated_pairs + pair,
            _ => 2 * pair + side,
        };
        let sources = (0..shape.padded_head()).map(|i| source(i % half, i / half));
        Self::of(sources.map(|i| (i < shape.head_size).then_some(i)))
    }

    /// `count` heads in a row, each stored as this one is.
    pub fn heads(&self, count: usize) -> Self {
        let size = self.source_len();
        let head = |index: usize| {
            let moved = move |entry: &Entry| entry.source.map(|i| index * size + i);
            self.0.iter().map(move |entry| Entry { source: moved(entry), ..*entry })
        };
        Self((0..count).flat_map(head).collect())
    }

    /// How long the dimension is in the source.
    pub fn source_len(&self) -> usize {
        self.0.iter().filter(|entry| entry.source.is_some()).count()
    }

    /// With every entry multiplied by a further factor.
    pub fn times_q32(&self, factor_q32: u64) -> Self {
        self.rescaled(|_| factor_q32)
    }

    /// The same for a factor that is given by its logarithm.
    pub fn times(&self, factor: Log) -> Self {
        self.times_q32(factor.q32())
    }

    /// With each entry multiplied by its own factor. The list repeats if it is shorter.
    pub fn times_each(&self, factors: &[Log]) -> Self {
        self.rescaled(|i| factors[i % factors.len()].q32())
    }

    /// The inverse of [`Self::times_each`].
    pub fn over_each(&self, factors: &[Log]) -> Self {
        self.rescaled(|i| (-factors[i % factors.len()]).q32())
    }

    fn rescaled(&self, factor_q32: impl Fn(usize) -> u64) -> Self {
        let rescale = |(i, entry): (usize, &Entry)| {
            let product = (u128::from(entry.factor_q32) * u128::from(factor_q32(i))) >> SOURCE_BITS;
            Entry { factor_q32: product.min(i64::MAX as u128) as u64, ..*entry }
        };
        Self(self.0.iter().enumerate().map(rescale).collect())
    }
}
