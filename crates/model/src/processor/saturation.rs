//! How much of a model's numbers the formats fail to hold.
//!
//! A number that is too large for its format is clamped, identically for everyone. No dispute can
//! come of that, but the answers are those of another model. A clamped number sits at its format's
//! limit, so it can be counted afterwards, and the kernels need no counter.

use std::fmt;

use crate::spec::fixed::{
    ACTIVATION_BITS, GAIN_BITS, KEY_BITS, QUERY_BITS, SCALE_BITS, SCORE_BITS, VALUE_BITS,
};
use crate::spec::ops::Op;
use crate::weights::Weights;

/// A kind of number that has a limit of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    /// The scale of a matrix's row.
    RowScale,
    /// One of RMSNorm's gains.
    Gain,
    /// A number in the residual stream.
    Residual,
    /// The residual stream's Euclidean length. RMSNorm's sum of squares wraps beyond its limit.
    ResidualLength,
    /// The Euclidean length of what a head norm or a post-norm is given, which has the same limit.
    InnerNormInput,
    /// Any other activation, logits included.
    Activation,
    /// A number in a rotated query.
    Query,
    /// A number in a cached key.
    Key,
    /// A number in a cached value.
    Value,
    /// A query times a key, which wraps beyond its limit.
    Score,
}

/// One node of a position, counted from the position's first.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub node: usize,
    pub position: usize,
}

/// What a survey shows its numbers to.
pub(crate) trait Observer {
    /// Is shown one vector.
    fn see<T: Copy + Into<i32>>(&mut self, place: Place, format: Format, numbers: &[T]);
}

impl Format {
    /// Every format, in the order in which a run first meets it.
    pub const ALL: [Self; 10] = [
        Self::RowScale,
        Self::Gain,
        Self::Residual,
        Self::ResidualLength,
        Self::InnerNormInput,
        Self::Activation,
        Self::Query,
        Self::Key,
        Self::Value,
        Self::Score,
    ];

    /// The bits of a magnitude, and how many of them are fractional.
    fn bits(self) -> (u32, u32) {
        match self {
            Self::RowScale => (31, SCALE_BITS),
            Self::Gain => (31, GAIN_BITS),
            Self::Residual | Self::Activation => (31, ACTIVATION_BITS),
            Self::ResidualLength | Self::InnerNormInput => (32, ACTIVATION_BITS),
            Self::Query => (15, QUERY_BITS),
            Self::Key => (15, KEY_BITS),
            Self::Value => (15, VALUE_BITS),
            Self::Score => (31, SCORE_BITS),
        }
    }

    /// The number at which it saturates, in the units that the import gave the model.
    pub fn limit(self) -> u64 {
        let (magnitude, fractional) = self.bits();
        1 << (magnitude - fractional)
    }

    fn largest_magnitude(self) -> u32 {
        u32::MAX >> (32 - self.bits().0)
    }
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::RowScale => "scales of weights",
            Self::Gain => "norm gains",
            Self::Residual => "residual values",
            Self::ResidualLength => "residual lengths",
            Self::Activation => "activations",
            Self::Query => "queries",
            Self::Key => "keys",
            Self::Value => "values",
            Self::InnerNormInput => "inputs of inner norms",
            Self::Score => "attention scores",
        })
    }
}

/// What was seen of one [`Format`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many numbers there were.
    pub numbers: u64,
    /// How many of them were at the limit.
    pub saturated: u64,
    /// The largest magnitude, in thousandths of the limit.
    pub peak_permille: u32,
}

/// A [`Tally`] for each format. Batching, threads and kernels change none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Saturation([Tally; Format::ALL.len()]);

impl Saturation {
    /// The tally of `format`.
    pub fn of(&self, format: Format) -> Tally {
        self.0[format as usize]
    }

    /// The first format in which any number was at the limit.
    pub fn first_saturated(&self) -> Option<Format> {
        Format::ALL.into_iter().find(|&format| self.of(format).saturated > 0)
    }

    /// Counts the numbers that the import may have clamped.
    pub(crate) fn count_weights(&mut self, weights: &Weights) {
        for op in weights.ops() {
            match op {
                Op::Embed { matrix, gains } => {
                    self.count::<i32>(Format::Gain, weights.numbers(gains));
                    self.count(Format::RowScale, weights.matrix(matrix).scales);
                }
                Op::Project { matrix, .. } | Op::ProjectExperts { matrix, .. } => {
                    self.count(Format::RowScale, weights.matrix(matrix).scales);
                    self.count(Format::Activation, weights.matrix(matrix).biases);
                }
                Op::Normalise { gains } | Op::AddNormalised { gains } => {
                    self.count::<i32>(Format::Gain, weights.numbers(gains));
                }
                Op::AdjustHeads { biases, gains } => {
                    self.count::<i32>(Format::Activation, weights.numbers(biases));
                    self.count::<i32>(Format::Gain, weights.numbers(gains));
                }
                Op::Attend { sinks, .. } => {
                    self.count::<i32>(Format::Score, weights.numbers(sinks))
                }
                Op::Route { biases } => {
                    self.count::<i32>(Format::Activation, weights.numbers(biases))
                }
                Op::Rotate { .. }
                | Op::Activate
                | Op::Mix
                | Op::Steer
                | Op::Truncate
                | Op::Sample
                | Op::Finish => {}
            }
        }
    }

    fn count_length<T: Copy + Into<i32>>(&mut self, format: Format, numbers: &[T]) {
        let square = |&number: &T| u64::from(number.into().unsigned_abs()).pow(2);
        let length = numbers.iter().map(square).fold(0, u64::saturating_add).isqrt();
        self.count_magnitudes(format, [length as u32].into_iter());
    }

    fn count<T: Copy + Into<i32>>(&mut self, format: Format, numbers: &[T]) {
        self.count_magnitudes(format, numbers.iter().map(|&number| number.into().unsigned_abs()));
    }

    fn count_magnitudes(
        &mut self,
        format: Format,
        all: impl ExactSizeIterator<Item = u32> + Clone,
    ) {
        let (tally, limit) = (&mut self.0[format as usize], format.largest_magnitude());
        let peak = all.clone().fold(0, u32::max).min(limit);
        tally.numbers += all.len() as u64;
        tally.peak_permille =
            tally.peak_permille.max((1000 * u64::from(peak) / u64::from(limit)) as u32);
        if peak == limit {
            tally.saturated += all.filter(|&magnitude| magnitude >= limit).count() as u64;
        }
    }
}

impl Observer for Saturation {
    fn see<T: Copy + Into<i32>>(&mut self, _: Place, format: Format, numbers: &[T]) {
        match format {
            Format::InnerNormInput => self.count_length(format, numbers),
            Format::Residual => {
                self.count(format, numbers);
                self.count_length(Format::ResidualLength, numbers);
            }
            _ => self.count(format, numbers),
        }
    }
}
