//! A model in float32, straight from its files. It shares no arithmetic with the engine.
//!
//! All positions go through together, so each row of weights is read once and none is kept.

use std::array::from_fn;
use std::ops::Range;

use rayon::prelude::*;
use tollgate_model::LayerTensor::{self, *};
use tollgate_model::{Activation, Blueprint, Pairing, Shape, Source, Tensor};
use tollgate_vm::Token;

/// The most tokens that it takes.
pub(super) const POSITIONS: usize = 64;

/// One number of a vector, at every position.
type Channel = [f32; POSITIONS];

/// Each token's logit after each of `tokens`.
pub(super) fn logits<S: Source>(
    blueprint: &Blueprint,
    source: &S,
    tokens: &[Token],
) -> Result<Vec<Channel>, S::Error> {
    let shape = &blueprint.shape;
    let mut pass = Pass { blueprint, shape, source, layer: 0 };
    let mut stream = vec![[0.0; POSITIONS]; shape.width];
    for (position, &token) in tokens.iter().enumerate() {
        let row = pass.row(Tensor::Embedding, shape.embedding_row(token), shape.width)?;
        for (channel, value) in stream.iter_mut().zip(row) {
            channel[position] = value * from_q32(blueprint.embedding_factor_q32) as f32;
        }
    }
    for layer in 0..shape.layers {
        pass.layer = layer;
        let change =
            pass.attention(&pass.normalise(pass.of(AttentionNorm), &stream, shape.width)?)?;
        pass.add(change, AttentionPostNorm, &mut stream)?;
        let input = pass.normalise(pass.of(FeedNorm), &stream, shape.width)?;
        let change = if shape.experts.is_some() {
            pass.mixture(&input)?
        } else {
            pass.feed_forward(0, &input)?
        };
        pass.add(change, FeedPostNorm, &mut stream)?;
    }
    let output = if shape.tied_output { Tensor::Embedding } else { Tensor::Output };
    pass.project(
        output,
        0..shape.vocabulary,
        &pass.normalise(Tensor::OutputNorm, &stream, shape.width)?,
    )
}

struct Pass<'a, S> {
    blueprint: &'a Blueprint,
    shape: &'a Shape,
    source: &'a S,
    layer: usize,
}

impl<S: Source> Pass<'_, S> {
    fn of(&self, tensor: LayerTensor) -> Tensor {
        Tensor::Layer(self.layer, tensor)
    }

    fn row(&self, tensor: Tensor, row: usize, len: usize) -> Result<Vec<f32>, S::Error> {
        let mut values = vec![0; len];
        self.source.row(tensor, row, &mut values)?;
        Ok(values.iter().map(|&value| value as f32 * from_q32(1) as f32).collect())
    }

    fn project(
        &self,
        tensor: Tensor,
        rows: Range<usize>,
        input: &[Channel],
    ) -> Result<Vec<Channel>, S::Error> {
        let bias = |row| match tensor {
            Tensor::Layer(layer, matrix @ (AttentionOutput | Router | Gate | Up | Down))
                if self.shape.extras.matrix_biases =>
            {
                Ok(self.row(Tensor::Bias(layer, matrix), row, 1)?[0])
            }
            _ => Ok::<_, S::Error>(0.0),
        };
        let result = |row| {
            let bias = bias(row)?;
            Ok(dot(&self.row(tensor, row, input.len())?, input).map(|sum| sum + bias))
        };
        rows.into_par_iter().map(result).collect()
    }

    /// RMSNorm of each `len` channels.
    fn normalise(
        &self,
        gains: Tensor,
        vector: &[Channel],
        len: usize,
    ) -> Result<Vec<Channel>, S::Error> {
        let (gains, epsilon) =
            (self.row(gains, 0, len)?, from_q32(self.shape.epsilon_q32.into()) as f32);
        let normalised = vector.chunks(len).flat_map(|part| {
            let mean_square = |at: usize| {
                part.iter().map(|channel| channel[at].powi(2)).sum::<f32>() / len as f32
            };
            let sizes: Channel =
                from_fn(|at| (mean_square(at) + epsilon).max(f32::MIN_POSITIVE).sqrt());
            part.iter()
                .zip(&gains)
                .map(move |(channel, gain)| from_fn(|at| channel[at] / sizes[at] * gain))
        });
        Ok(normalised.collect())
    }

    fn add(
        &self,
        mut change: Vec<Channel>,
        post_norm: LayerTensor,
        stream: &mut [Channel],
    ) -> Result<(), S::Error> {
        if self.shape.architecture.post_norms {
            change = self.normalise(self.of(post_norm), &change, self.shape.width)?;
        }
        add_share(&change, &[1.0; POSITIONS], stream);
        Ok(())
    }

    fn heads(
        &self,
        [matrix, bias]: [LayerTensor; 2],
        norm: Option<LayerTensor>,
        count: usize,
        input: &[Channel],
    ) -> Result<Vec<Channel>, S::Error> {
        let Shape { architecture, head_size, .. } = *self.shape;
        let mut heads = self.project(self.of(matrix), 0..count * head_size, input)?;
        if architecture.biases {
            for (channel, bias) in
                heads.iter_mut().zip(self.row(self.of(bias), 0, count * head_size)?)
            {
                *channel = channel.map(|value| value + bias);
            }
        }
        match norm.filter(|_| architecture.head_norms) {
            Some(gains) => self.normalise(self.of(gains), &heads, head_size),
            None => Ok(heads),
        }
    }

    fn rotated(&self, mut heads: Vec<Channel>) -> Vec<Channel> {
        let rope = [&self.blueprint.rope, &self.blueprint.local_rope][self.shape.rope(self.layer)];
        let pairs = rope.dimensions / 2;
        for pair in 0..pairs {
            let factor = rope.factors_q32.get(pair).map_or(1.0, |&factor| from_q32(factor));
            let frequency =
                from_q32(rope.theta_q32).max(1.0).powf(-(pair as f64) / pairs as f64) / factor;
            let cosines: Channel = from_fn(|at| (at as f64 * frequency).cos() as f32);
            let sines: Channel = from_fn(|at| (at as f64 * frequency).sin() as f32);
            let (i, j) = match self.blueprint.pairing {
                Pairing::Adjacent => (2 * pair, 2 * pair + 1),
                Pairing::Halves => (pair, pairs + pair),
            };
            for head in heads.chunks_mut(self.shape.head_size) {
                let (x, y) = (head[i], head[j]);
                head[i] = from_fn(|at| x[at] * cosines[at] - y[at] * sines[at]);
                head[j] = from_fn(|at| x[at] * sines[at] + y[at] * cosines[at]);
            }
        }
        heads
    }

    fn attention(&self, input: &[Channel]) -> Result<Vec<Channel>, S::Error> {
        let (shape, size) = (self.shape, self.shape.head_size);
        let queries =
            self.rotated(self.heads([Query, QueryBias], Some(QueryNorm), shape.heads, input)?);
        let keys =
            self.rotated(self.heads([Key, KeyBias], Some(KeyNorm), shape.kv_heads, input)?);
        let values = self.heads([Value, ValueBias], None, shape.kv_heads, input)?;
        let factor = from_q32(self.blueprint.score_factor_q32)
            / (self.blueprint.score_divisor.max(1) as f64).sqrt();
        let sinks = match shape.extras.sinks {
            true => self.row(self.of(Sinks), 0, shape.heads)?,
            false => Vec::new(),
        };
        let means = queries.par_chunks(size).enumerate().flat_map_iter(|(head, queries)| {
            let own = head / shape.group() * size;
            attend(
                queries,
                &keys[own..][..size],
                &values[own..][..size],
                factor as f32,
                shape.window(self.layer),
                sinks.get(head).copied(),
            )
        });
        self.project(self.of(AttentionOutput), 0..shape.width, &means.collect::<Vec<_>>())
    }

    fn feed_forward(&self, expert: usize, input: &[Channel]) -> Result<Vec<Channel>, S::Error> {
        let rows = |each: usize| expert * each..(expert + 1) * each;
        let gates = self.project(self.of(Gate), rows(self.shape.hidden), input)?;
        let ups = self.project(self.of(Up), rows(self.shape.hidden), input)?;
        let activate = |x: f32, up: f32| match self.shape.architecture.activation {
            Activation::Silu => x * sigmoid(x) * up,
            Activation::ClampedSilu => {
                x.min(7.0) * sigmoid(1.702 * x.min(7.0)) * (up.clamp(-7.0, 7.0) + 1.0)
            }
            Activation::Gelu => {
                x / 2.0 * (1.0 + (0.797_884_6 * (x + 0.044_715 * x.powi(3))).tanh()) * up
            }
        };
        let hidden =
            gates.iter().zip(ups).map(|(gate, up)| from_fn(|at| activate(gate[at], up[at])));
        self.project(self.of(Down), rows(self.shape.width), &Vec::from_iter(hidden))
    }

    fn mixture(&self, input: &[Channel]) -> Result<Vec<Channel>, S::Error> {
        let (count, is_sigmoid) = (self.shape.routed_experts(), self.shape.extras.sigmoid_router);
        let mut scores = self.project(self.of(Router), 0..count, input)?;
        let mut biases = vec![0.0; count];
        if is_sigmoid {
            scores.iter_mut().for_each(|channel| *channel = channel.map(sigmoid));
            biases = self.row(self.of(RouterBias), 0, count)?;
        }
        let mut shares = vec![[0.0; POSITIONS]; count];
        shares.resize(self.shape.expert_count(), [1.0; POSITIONS]);
        for at in 0..POSITIONS {
            let merit = |expert: usize| scores[expert][at] + biases[expert];
            let mut ranked = Vec::from_iter(0..count);
            ranked.sort_by(|&a, &b| merit(b).total_cmp(&merit(a)));
            ranked.truncate(self.shape.chosen_experts());
            let chosen = Vec::from_iter(ranked.iter().map(|&expert| scores[expert][at]));
            let weights = if is_sigmoid { chosen } else { softmax(&chosen) };
            let total = weights.iter().sum::<f32>().max(f32::MIN_POSITIVE);
            for (expert, weight) in ranked.into_iter().zip(weights) {
                shares[expert][at] = weight / total;
            }
        }
        let mut mixed = vec![[0.0; POSITIONS]; self.shape.width];
        for (expert, shares) in
            shares.iter().enumerate().filter(|(_, shares)| **shares != [0.0; POSITIONS])
        {
            add_share(&self.feed_forward(expert, input)?, shares, &mut mixed);
        }
        Ok(mixed)
    }
}

/// Half of the positions at a time, so that the sums stay in registers.
fn dot(weights: &[f32], input: &[Channel]) -> Channel {
    const HALF: usize = POSITIONS / 2;
    let mut whole = [0.0; POSITIONS];
    for (half, results) in whole.as_chunks_mut::<HALF>().0.iter_mut().enumerate() {
        let mut sums = [0.0; HALF];
        for (weight, channel) in weights.iter().zip(input) {
            for (sum, value) in sums.iter_mut().zip(&channel.as_chunks::<HALF>().0[half]) {
                *sum += weight * value;
            }
        }
        *results = sums;
    }
    whole
}

fn attend(
    queries: &[Channel],
    keys: &[Channel],
    values: &[Channel],
    factor: f32,
    window: usize,
    sink: Option<f32>,
) -> Vec<Channel> {
    let mut means = vec![[0.0; POSITIONS]; values.len()];
    for at in 0..POSITIONS {
        let query = Vec::from_iter(queries.iter().map(|channel| channel[at] * factor));
        let first = (at + 1).saturating_sub(window);
        let weights = softmax(&[&dot(&query, keys)[first..=at], sink.as_slice()].concat());
        for (mean, values) in means.iter_mut().zip(values) {
            mean[at] =
                weights.iter().zip(&values[first..=at]).map(|(weight, value)| weight * value).sum();
        }
    }
    means
}

fn sigmoid(x: f32) -> f32 {
    1.0 / (1.0 + (-x).exp())
}

fn softmax(scores: &[f32]) -> Vec<f32> {
    let best = scores.iter().copied().fold(f32::MIN, f32::max);
    let total: f32 = scores.iter().map(|score| (score - best).exp()).sum();
    scores.iter().map(|score| (score - best).exp() / total).collect()
}

fn add_share(vector: &[Channel], shares: &Channel, sums: &mut [Channel]) {
    for (sum, channel) in sums.iter_mut().zip(vector) {
        *sum = from_fn(|at| sum[at] + shares[at] * channel[at]);
    }
}

fn from_q32(number: u64) -> f64 {
    number as f64 / (1_u64 << 32) as f64
}
