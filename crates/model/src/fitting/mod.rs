//! Choosing the [scales](crate::weights::Scales) that fit a trained model to the formats.
//!
//! The model is imported as it is, and run on a sample. What the run shows gives the scales, and the model is
//! imported again with those. The run is the engine's own, in integers, so every machine chooses the same
//! scales. They end up in the weights, and so under the model's root.

mod columns;
mod profile;

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use tollgate_vm::{NodeIndex, Token};

use self::columns::{Column, balance};
use self::profile::{Channel, Profile};
use crate::model::Model;
use crate::processor::Format;
use crate::spec::architecture::Activation;
use crate::spec::fixed::{ACTIVATION_BITS, EXPONENT_BITS, NARROW_BITS};
use crate::spec::graph::NodeKind;
use crate::spec::ops::Op;
use crate::spec::precision::Precision;
use crate::spec::shape::{MAX_ATTENDED, Shape};
use crate::weights::{Blueprint, ImportError, Log, Matrix, Scales, Source, Weights};

/// Raise this when the same model and sample would get other scales.
pub const FITTING_VERSION: u32 = 1;

/// A trial that saturates understates its numbers, and one with outlying columns rounds the other columns
/// away. Either is made again with the scales that it gave, up to this many in all.
const MOST_TRIALS: usize = 5;

/// How far below its limit a number's peak on the sample is put.
const HEADROOM: Log = Log::bits(3);
/// Values outgrow their sample the most: three times over in Gemma 3.
const VALUE_HEADROOM: Log = Log::bits(4);
/// For what must share its range with something else, as queries and keys share that of a score.
const LEAST_HEADROOM: Log = Log::bits(2);

/// A column is outlying if it must shrink this much more than the median one.
const OUTLYING: Log = Log::bits(3);

const WIDE_LIMIT: Log = Log::bits(31);
const NARROW_LIMIT: Log = Log::bits(NARROW_BITS as i32);

/// An input is brought within these means, from a quarter to 64, where rounding and saturation are far off.
const USUAL_MEANS: RangeInclusive<Log> =
    Log::bits(ACTIVATION_BITS as i32 - 2)..=Log::bits(ACTIVATION_BITS as i32 + 6);

/// The most that a norm's input is enlarged. Its epsilon must still fit, and more would gain nothing.
const MOST_ENLARGEMENT: Log = Log::bits(3);

impl Model {
    /// Imports a trained model into a file at `path`, with the scales that suit its run on `sample`.
    /// `progress` is told the bytes written so far and in all, in each of at least two passes.
    pub fn import<S: Source>(
        path: &Path,
        blueprint: &Blueprint,
        source: &S,
        sample: &[Token],
        progress: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Self, S::Error> {
        Self::check_shape(&blueprint.shape).map_err(ImportError::from)?;
        let import = |blueprint: &Blueprint, scales: &Scales| -> Result<Self, S::Error> {
            let weights = Weights::import_rescaled(path, blueprint, scales, source, progress)?;
            Ok(Self::new(weights).map_err(ImportError::from)?)
        };
        // A tokenizer is outside input, and may make nothing of a text.
        let sample = if sample.is_empty() { &[0] } else { sample };
        let sample = &sample[..sample.len().min(blueprint.shape.context)];
        let mut scales = Scales::neutral(&blueprint.shape);
        // Blocks would hide how large a column is within its rows, and are slower to make.
        let context = blueprint.shape.context.min(MAX_ATTENDED);
        let shape = Shape { precision: Precision::Rows, context, ..blueprint.shape };
        let by_rows = Blueprint { shape, ..blueprint.clone() };
        for _ in 0..MOST_TRIALS {
            let trial = Arc::new(import(&by_rows, &scales)?);
            let profile = Profile::of(&trial, sample);
            let trial =
                Trial { weights: trial.weights(), profile: &profile, positions: sample.len() };
            let outlier = trial.improve(&mut scales);
            if outlier < OUTLYING && profile.saturation.first_saturated().is_none() {
                break;
            }
        }
        import(blueprint, &scales)
    }
}

/// A model that was imported with some scales, and what its run showed.
struct Trial<'a> {
    weights: &'a Weights,
    profile: &'a Profile,
    positions: usize,
}

impl Trial<'_> {
    /// Returns how much more any column had to shrink than the median one of its matrix.
    fn improve(&self, scales: &mut Scales) -> Log {
        let shape = self.weights.shape();
        let score_shift = self.score_shift();
        scales.score_shift += score_shift;

        let mut outlier = Log::default();
        // About the largest scale of a row that leads back to the residual stream.
        let mut heaviest = Log::default();
        for place in 0..shape.nodes_per_position() {
            let node = shape.node(NodeIndex(place as u32));
            let layer = &mut scales.layers[node.layer];
            let (list, mut changes) = match node.kind {
                NodeKind::AttentionNorm => (&mut layer.attention_input, self.input(place)),
                NodeKind::Rotate => (&mut layer.key_pairs, self.key_pairs(place, score_shift)),
                NodeKind::Attend => (&mut layer.values, self.values(place)),
                NodeKind::FeedNorm => (&mut layer.feed_input, self.input(place)),
                // A clamp would not survive a change of scale.
                NodeKind::Activate if shape.architecture.activation == Activation::ClampedSilu => {
                    (&mut layer.hidden, vec![Log::default()])
                }
                NodeKind::Activate if shape.experts.is_some() => {
                    (&mut layer.hidden, self.hidden_of_experts(place))
                }
                NodeKind::Activate => (&mut layer.hidden, self.input(place)),
                NodeKind::OutputNorm => (&mut scales.output_input, self.input(place)),
                _ => continue,
            };
            list.iter_mut().zip(&changes).for_each(|(scale, &change)| *scale += change);
            changes.sort_unstable();
            let median = changes[changes.len() / 2];
            if node.kind != NodeKind::Rotate {
                outlier = outlier.max(changes[changes.len() - 1] - median);
            }
            if let NodeKind::Attend | NodeKind::Activate = node.kind {
                let largest = self.matrix_after(place).scales.iter().copied().fold(0, i32::max);
                heaviest = heaviest.max(Log::of(largest as u64) - median);
            }
        }

        let room = |format| WIDE_LIMIT - HEADROOM - Log::of(self.profile.peak(format));
        let (mut stream, mut inner) = (room(Format::Residual), room(Format::InnerNormInput));
        let of_those_rows = if shape.architecture.post_norms { &mut inner } else { &mut stream };
        *of_those_rows = (*of_those_rows).min(WIDE_LIMIT - LEAST_HEADROOM - heaviest);
        scales.stream = (scales.stream + stream).min(MOST_ENLARGEMENT);
        scales.inner = (scales.inner + inner).min(MOST_ENLARGEMENT);
        outlier
    }

    /// The matrix whose input the node at `place` makes.
    fn matrix_after(&self, place: usize) -> Matrix<'_> {
        match &self.weights.ops()[place + 1..] {
            // The router has the same input, and far fewer rows.
            [Op::Project { .. }, Op::Route { .. }, Op::ProjectExperts { matrix, .. }, ..]
            | [Op::Project { matrix, .. } | Op::ProjectExperts { matrix, .. }, ..] => {
                self.weights.matrix(matrix)
            }
            _ => unreachable!("an input is made for the next node"),
        }
    }

    /// The columns of that matrix, pooled as [`Column::measure`] does.
    fn columns(&self, place: usize, pool: impl Fn(usize) -> usize) -> Vec<Column> {
        let inputs = self.profile.vector(place, Format::Activation);
        Column::measure(self.matrix_after(place), inputs, pool)
    }

    /// Changes to the input that the node at `place` makes, which keep its mean magnitude if that is
    /// in [`USUAL_MEANS`]. The weights on both sides of it then keep their sizes too.
    fn input(&self, place: usize) -> Vec<Log> {
        self.at_usual_size(place, balance(&self.columns(place, |column| column)))
    }

    /// A sample wakes each expert too seldom to tell its channels apart, so all get the same change.
    fn hidden_of_experts(&self, place: usize) -> Vec<Log> {
        self.at_usual_size(place, vec![Log::default(); self.weights.shape().active_hidden()])
    }

    fn at_usual_size(&self, place: usize, changes: Vec<Log>) -> Vec<Log> {
        let channels = self.profile.vector(place, Format::Activation);
        let lead = changes.iter().copied().max().unwrap_or_default();
        let scaled = |(channel, &change): (&Channel, &Log)| {
            u128::from(channel.total) * u128::from((change - lead).q32())
        };
        let total = (channels.iter().zip(&changes).map(scaled).sum::<u128>() >> 32) as u64;
        let count = channels.len() * self.positions.saturating_sub(1);
        let mean = |total: u64| Log::of(total) - Log::of(count as u64);
        let before = channels.iter().map(|channel| channel.total).sum();
        // A vector that the sample leaves at zero says nothing of its size.
        let common = match before {
            0 => -lead,
            _ => mean(before).clamp(*USUAL_MEANS.start(), *USUAL_MEANS.end()) - mean(total) - lead,
        };
        shifted(&changes, common.min(WIDE_LIMIT - HEADROOM - peak(channels, &changes)))
    }

    /// Changes to the values that the node at `place` mixes, after which the largest has its headroom.
    fn values(&self, place: usize) -> Vec<Log> {
        let shape = self.weights.shape();
        let size = shape.padded_head();
        let columns = self.columns(place, |i| i / shape.group_width() * size + i % size);
        let changes = balance(&columns);
        let cached = self.profile.vector(place - 1, Format::Value);
        shifted(&changes, NARROW_LIMIT - VALUE_HEADROOM - peak(cached, &changes))
    }

    /// Changes that make each pair as large in the keys as in the queries. That gives both the same
    /// headroom, and makes the error of their product least.
    fn key_pairs(&self, place: usize, score_shift: u32) -> Vec<Log> {
        let shift = Log::bits(score_shift.cast_signed());
        self.pair_peaks(place).map(|[query, key]| (query - shift - key).square_root()).collect()
    }

    /// How many more bits scores must give up, for themselves and for queries and keys to have headroom.
    fn score_shift(&self) -> u32 {
        let Shape { score_bits, .. } = *self.weights.shape();
        let room = NARROW_LIMIT - LEAST_HEADROOM;
        let pairs = (0..self.weights.ops().len()).flat_map(|place| self.pair_peaks(place));
        let of_scores = Log::of(self.profile.peak(Format::Score)) + LEAST_HEADROOM - WIDE_LIMIT;
        let excess = pairs.map(|[query, key]| query + key - room - room).fold(of_scores, Log::max);
        (excess.whole_bits().max(0) as u32).min(score_bits - EXPONENT_BITS - 1)
    }

    /// For each rotated pair of the node at `place`, its peak in any query and in any key.
    fn pair_peaks(&self, place: usize) -> impl Iterator<Item = [Log; 2]> {
        let pairs = self.weights.shape().padded_head() / 2;
        let vectors = [Format::Query, Format::Key].map(|format| self.profile.vector(place, format));
        (0..pairs).map(move |pair| {
            vectors.map(|channels| {
                let peaks = channels.iter().skip(pair).step_by(pairs).map(|channel| channel.peak);
                Log::of(peaks.max().unwrap_or(0))
            })
        })
    }
}

/// The largest magnitude that `channels` would have after `changes`.
fn peak(channels: &[Channel], changes: &[Log]) -> Log {
    let peaks =
        channels.iter().zip(changes).map(|(channel, &change)| Log::of(channel.peak) + change);
    peaks.max().unwrap_or_default()
}

fn shifted(changes: &[Log], by: Log) -> Vec<Log> {
    changes.iter().map(|&change| change + by).collect()
}
