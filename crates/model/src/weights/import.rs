//! From a model's own numbers to the weights segment: padding, reordering, rescaling and quantising.

use std::io::Write;

use bytemuck::{bytes_of, cast_slice};
use rayon::prelude::*;
use tollgate_merkle::LEAF_BYTES;

use super::axis::Axis;
use super::format::{ImportError, preamble};
use super::quantise::Panel;
use super::scales::{Log, Scales};
use super::source::{Blueprint, LayerTensor, SOURCE_BITS, Source, Tensor};
use crate::spec::experts::ROUTER_BIAS_BITS;
use crate::spec::fixed::{ACTIVATION_BITS, GAIN_BITS, round_shift, saturate_i32};
use crate::spec::layout::{PANEL_ROWS, WeightLayout};
use crate::spec::precision::Precision;
use crate::spec::spellings;
use crate::spec::tables::{LOG2_E_Q32, Tables};

/// Writes the weights segment, in the order of [`WeightLayout`].
pub(super) struct Importer<'a, S, W> {
    pub blueprint: &'a Blueprint,
    pub scales: &'a Scales,
    pub source: &'a S,
    pub sink: W,
    /// Told the bytes written so far, and in all.
    pub progress: &'a (dyn Fn(u64, u64) + Sync),
    pub written: usize,
}

impl<S: Source, W: Write> Importer<'_, S, W> {
    pub fn write_all(&mut self) -> Result<(), S::Error> {
        let (blueprint, scales) = (self.blueprint, self.scales);
        let shape = scales.apply(blueprint.shape);
        let total = WeightLayout::new(&shape).bytes;
        let ropes = [&blueprint.rope, &blueprint.local_rope].into_iter().take(shape.ropes());
        let pairs = 0..shape.padded_head() / 2;
        let frequencies = ropes.flat_map(|rope| pairs.clone().map(|pair| rope.frequency(pair)));
        self.write(&preamble(&shape))?;
        self.write(bytes_of(Tables::of(shape.architecture.activation)))?;
        self.write(cast_slice(&frequencies.collect::<Vec<_>>()))?;

        let (tokens, width) = (Axis::padded(shape.vocabulary), Axis::padded(shape.width));
        let stream = width.times(scales.stream).times_q32(blueprint.embedding_factor_q32);
        let output_columns = width.over_each(&scales.output_input);
        if shape.shares_embedding() {
            self.write_sensitive(Tensor::Embedding, &tokens, &output_columns)?;
            let gains = stream.times_each(&scales.output_input);
            let ones = vec![1 << SOURCE_BITS; shape.width];
            self.write(cast_slice(&fixed_point(&ones, &gains, GAIN_BITS)))?;
        } else {
            let precision = shape.precision.of_embedding();
            self.write_quantised(&[(Tensor::Embedding, &tokens)], &stream, precision)?;
        }
        for layer in 0..shape.layers {
            (self.progress)(self.written as u64, total as u64);
            self.write_attention(layer)?;
            self.write_feed_forward(layer)?;
        }
        self.write_gains(Tensor::OutputNorm, &width.times_each(&scales.output_input))?;
        if !shape.shares_embedding() {
            let output = if shape.tied_output { Tensor::Embedding } else { Tensor::Output };
            self.write_sensitive(output, &tokens, &output_columns)?;
        }
        let (by_token, trie) = spellings::tabulate(&blueprint.spellings, shape.vocabulary);
        self.write(cast_slice(&by_token))?;
        self.write(cast_slice(&trie))?;
        assert_eq!(self.written, total, "the importer and the layout disagree");
        (self.progress)(total as u64, total as u64);
        Ok(())
    }

    fn write_attention(&mut self, layer: usize) -> Result<(), S::Error> {
        use LayerTensor::*;
        let (shape, scales) = (self.blueprint.shape, &self.scales.layers[layer]);
        let of = |tensor| Tensor::Layer(layer, tensor);
        let width = Axis::padded(shape.width);
        let head = Axis::rotated_head(self.blueprint);
        let query = (head.times_q32(query_factor_q32(self.blueprint)))
            .times(Log::bits(-self.scales.score_shift.cast_signed()))
            .over_each(&scales.key_pairs);
        let key = head.times_each(&scales.key_pairs);
        // A norm would undo any factor in the rows before it, so there the gains carry them.
        let [queries, keys] =
            [(&query, shape.heads), (&key, shape.kv_heads)].map(|(one, count)| {
                match shape.architecture.head_norms {
                    true => head.times(self.scales.inner).heads(count),
                    false => one.heads(count),
                }
            });
        let plain = Axis::padded(shape.head_size);
        let values = plain.heads(shape.kv_heads).times_each(&scales.values);
        let of_groups =
            scales.values.chunks(shape.padded_head()).flat_map(|head| head.repeat(shape.group()));
        let means = plain.heads(shape.heads).over_each(&of_groups.collect::<Vec<_>>());

        self.write_gains(of(AttentionNorm), &width.times_each(&scales.attention_input))?;
        self.write_matrix(
            &[(of(Query), &queries), (of(Key), &keys), (of(Value), &values)],
            &width.over_each(&scales.attention_input),
        )?;
        if shape.architecture.biases {
            let parts = [(of(QueryBias), &queries), (of(KeyBias), &keys), (of(ValueBias), &values)];
            self.write_vector(&parts, ACTIVATION_BITS)?;
        }
        if shape.architecture.head_norms {
            self.write_vector(&[(of(QueryNorm), &query), (of(KeyNorm), &key)], GAIN_BITS)?;
        }
        if shape.extras.sinks {
            let bits = self.scales.apply(shape).score_bits;
            let sinks = Axis::padded(shape.heads).times_q32(LOG2_E_Q32);
            self.write_vector(&[(of(Sinks), &sinks)], bits)?;
        }
        self.write_way_back(of(AttentionOutput), 1, &means, of(AttentionPostNorm))
    }

    fn write_feed_forward(&mut self, layer: usize) -> Result<(), S::Error> {
        use LayerTensor::*;
        let (shape, scales) = (self.blueprint.shape, &self.scales.layers[layer]);
        let of = |tensor| Tensor::Layer(layer, tensor);
        let (width, hidden) = (Axis::padded(shape.width), Axis::padded(shape.hidden));
        self.write_gains(of(FeedNorm), &width.times_each(&scales.feed_input))?;
        let (experts, input) = (shape.expert_count(), width.over_each(&scales.feed_input));
        let routed = Axis::padded(shape.routed_experts());
        if shape.extras.sigmoid_router {
            self.write_sensitive(of(Router), &routed, &input)?;
            self.write_vector(&[(of(RouterBias), &routed)], ROUTER_BIAS_BITS)?;
        } else if shape.experts.is_some() {
            self.write_sensitive(of(Router), &routed.times_q32(LOG2_E_Q32), &input)?;
        }
        let (gates, ups) =
            (hidden.heads(experts), hidden.times_each(&scales.hidden).heads(experts));
        self.write_matrix(&[(of(Gate), &gates), (of(Up), &ups)], &input)?;
        self.write_way_back(of(Down), experts, &hidden.over_each(&scales.hidden), of(FeedPostNorm))
    }

    /// Writes `count` matrices that lead back to the residual stream as one, and its post-norm if there is one.
    fn write_way_back(
        &mut self,
        matrix: Tensor,
        count: usize,
        columns: &Axis,
        post_norm: Tensor,
    ) -> Result<(), S::Error> {
        let width = Axis::padded(self.blueprint.shape.width);
        let stream = width.times(self.scales.stream);
        if !self.blueprint.shape.architecture.post_norms {
            return self.write_matrix(&[(matrix, &stream.heads(count))], columns);
        }
        self.write_matrix(&[(matrix, &width.times(self.scales.inner))], columns)?;
        self.write_gains(post_norm, &stream)
    }

    fn write_gains(&mut self, tensor: Tensor, axis: &Axis) -> Result<(), S::Error> {
        self.write_vector(&[(tensor, axis)], GAIN_BITS)
    }

    /// Writes several tensors of one row as one vector, with so many fractional `bits`.
    fn write_vector(&mut self, parts: &[(Tensor, &Axis)], bits: u32) -> Result<(), S::Error> {
        let mut vector = Vec::new();
        for &(tensor, axis) in parts {
            let mut values = vec![0; axis.source_len()];
            self.source.row(tensor, 0, &mut values)?;
            vector.extend(fixed_point(&values, axis, bits));
        }
        self.write(cast_slice(&vector))
    }

    fn write_matrix(&mut self, parts: &[(Tensor, &Axis)], columns: &Axis) -> Result<(), S::Error> {
        self.write_quantised(parts, columns, self.blueprint.shape.precision)
    }

    fn write_sensitive(
        &mut self,
        tensor: Tensor,
        rows: &Axis,
        columns: &Axis,
    ) -> Result<(), S::Error> {
        let precision = self.blueprint.shape.precision.of_sensitive_matrices();
        self.write_quantised(&[(tensor, rows)], columns, precision)
    }

    /// Writes the rows of several tensors as one matrix.
    fn write_quantised(
        &mut self,
        parts: &[(Tensor, &Axis)],
        columns: &Axis,
        precision: Precision,
    ) -> Result<(), S::Error> {
        let panels: Vec<_> = parts
            .iter()
            .flat_map(|&(tensor, rows)| rows.0.chunks(PANEL_ROWS).map(move |rows| (tensor, rows)))
            .collect();
        let (source, width) = (self.source, columns.0.len());
        let extras = self.blueprint.shape.extras;
        let bias_of = |tensor| match tensor {
            Tensor::Layer(_, LayerTensor::Query | LayerTensor::Key | LayerTensor::Value) => None,
            Tensor::Layer(layer, matrix) if extras.matrix_biases => {
                Some(Tensor::Bias(layer, matrix))
            }
            _ => None,
        };
        let quantised = panels.into_par_iter().map(|(tensor, rows)| {
            let mut panel = Panel::zero(width, precision);
            let mut values = vec![0; columns.source_len()];
            let mut stored = vec![0; width];
            for (place, row) in rows.iter().enumerate() {
                let Some(index) = row.source else { continue };
                source.row(tensor, index, &mut values)?;
                for (stored, column) in stored.iter_mut().zip(&columns.0) {
                    *stored = column.source.map_or(0, |from| row.scale(column.scale(values[from])));
                }
                panel.set_row(place, &mut stored);
                if let Some(biases) = bias_of(tensor) {
                    let mut bias = [0];
                    source.row(biases, index, &mut bias)?;
                    panel.biases[place] = with_bits(row.scale(bias[0]), ACTIVATION_BITS);
                }
            }
            Ok(panel)
        });
        let panels = quantised.collect::<Result<Vec<_>, S::Error>>()?;
        self.write_pieces(panels.iter().map(|panel| cast_slice(&panel.scales)))?;
        if bias_of(parts[0].0).is_some() {
            self.write_pieces(panels.iter().map(|panel| cast_slice(&panel.biases)))?;
        }
        self.write_pieces(panels.iter().map(|panel| cast_slice(&panel.multipliers)))?;
        self.write_pieces(panels.iter().map(|panel| cast_slice(&panel.codes)))
    }

    fn write(&mut self, region: &[u8]) -> Result<(), S::Error> {
        self.write_pieces([region].into_iter())
    }

    /// Writes one region, and fills its last leaf with zeros.
    fn write_pieces<'p>(&mut self, pieces: impl Iterator<Item = &'p [u8]>) -> Result<(), S::Error> {
        for piece in pieces {
            self.sink.write_all(piece).map_err(ImportError::from)?;
            self.written += piece.len();
        }
        let padding = self.written.next_multiple_of(LEAF_BYTES) - self.written;
        self.sink.write_all(&[0; LEAF_BYTES][..padding]).map_err(ImportError::from)?;
        self.written += padding;
        Ok(())
    }
}

/// `values` as `axis` stores them, with so many fractional `bits`.
fn fixed_point(values: &[i64], axis: &Axis, bits: u32) -> Vec<i32> {
    let stored =
        axis.0.iter().map(|entry| entry.source.map_or(0, |from| entry.scale(values[from])));
    stored.map(|value| with_bits(value, bits)).collect()
}

/// One of a source's numbers, with so many fractional `bits`.
fn with_bits(value: i64, bits: u32) -> i32 {
    saturate_i32(round_shift(value / 2, SOURCE_BITS - bits - 1))
}

/// Usually log2(e) / sqrt(head size). With that in the queries, a score is the exponent of its weight.
fn query_factor_q32(blueprint: &Blueprint) -> u64 {
    let root_q32 = ((blueprint.score_divisor.max(1) as u128) << 64).isqrt();
    let factor = u128::from(LOG2_E_Q32) * u128::from(blueprint.score_factor_q32) / root_q32;
    u64::try_from(factor).unwrap_or(u64::MAX)
}
