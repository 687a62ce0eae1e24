//! The whole engine against a Llama in floating point, which shares none of its code or layout.

use std::sync::Arc;

use tollgate_model::LayerTensor::{self, *};
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::spec::sampling::random;
use tollgate_model::{ImportError, Model, Rope, Shape, Source, Tensor, Weights};

use crate::cases::{engine, prompt};

const Q32: f64 = (1_u64 << 32) as f64;
const THETA: f64 = 500_000.0;

struct Llama {
    shape: Shape,
    rotated: usize,
    factors: Vec<f64>,
}

impl Source for Llama {
    type Error = ImportError;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportError> {
        let row = weights(tensor, row, values.len());
        values.iter_mut().zip(row).for_each(|(value, weight)| *value = (weight * Q32) as i64);
        Ok(())
    }
}

/// A row that eight bits hold exactly, so that any error left is the arithmetic's.
fn weights(tensor: Tensor, row: usize, columns: usize) -> Vec<f64> {
    let seed =
        format!("{tensor:?}").bytes().fold(row as u64, |seed, byte| random(seed, byte.into()));
    let weight = |column| {
        let level = if column == row % columns { 254 } else { random(seed, column as u64) % 255 };
        let uniform = level as f64 / 127.0 - 1.0;
        match tensor {
            Tensor::OutputNorm | Tensor::Layer(_, AttentionNorm | FeedNorm) => 1.0 + uniform / 2.0,
            _ => 2.0 * uniform / (columns as f64).sqrt(),
        }
    };
    (0..columns).map(weight).collect()
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn project(tensor: Tensor, rows: usize, x: &[f64]) -> Vec<f64> {
    (0..rows).map(|row| dot(&weights(tensor, row, x.len()), x)).collect()
}

fn add(x: &mut [f64], change: &[f64]) {
    x.iter_mut().zip(change).for_each(|(x, change)| *x += change);
}

/// One layer's keys and values at each position.
type Cache = Vec<(Vec<f64>, Vec<f64>)>;

impl Llama {
    fn normalise(&self, tensor: Tensor, x: &[f64]) -> Vec<f64> {
        let rms = (dot(x, x) / x.len() as f64 + f64::from(self.shape.epsilon_q32) / Q32).sqrt();
        x.iter().zip(weights(tensor, 0, x.len())).map(|(x, gain)| x / rms * gain).collect()
    }

    fn rotate(&self, mut heads: Vec<f64>, position: usize) -> Vec<f64> {
        for head in heads.chunks_mut(self.shape.head_size) {
            for (index, pair) in head[..self.rotated].chunks_mut(2).enumerate() {
                let frequency = THETA.powf(-2.0 * index as f64 / self.rotated as f64);
                let factor = self.factors.get(index).unwrap_or(&1.0);
                let (sine, cosine) = (position as f64 * frequency / factor).sin_cos();
                (pair[0], pair[1]) =
                    (pair[0] * cosine - pair[1] * sine, pair[0] * sine + pair[1] * cosine);
            }
        }
        heads
    }

    fn attend(&self, queries: &[f64], cache: &Cache) -> Vec<f64> {
        let size = self.shape.head_size;
        let head = |(head, query): (usize, &[f64])| {
            let start = head / (self.shape.heads / self.shape.kv_heads) * size;
            let weight = |keys: &[f64]| (dot(query, &keys[start..]) / (size as f64).sqrt()).exp();
            let shares: Vec<_> = cache.iter().map(|(keys, _)| weight(keys)).collect();
            let column = |i| cache.iter().map(|(_, values)| values[start + i]).collect::<Vec<_>>();
            let mean = |i: usize| dot(&shares, &column(i)) / shares.iter().sum::<f64>();
            (0..size).map(mean).collect::<Vec<_>>()
        };
        queries.chunks(size).enumerate().flat_map(head).collect()
    }

    fn logits(&self, token: u32, caches: &mut [Cache]) -> Vec<f64> {
        let Shape { width, hidden, heads, kv_heads, head_size, vocabulary, .. } = self.shape;
        let mut x = weights(Tensor::Embedding, token as usize, width);
        for (layer, cache) in caches.iter_mut().enumerate() {
            let (of, position) = (|tensor: LayerTensor| Tensor::Layer(layer, tensor), cache.len());
            let normal = self.normalise(of(AttentionNorm), &x);
            let queries = self.rotate(project(of(Query), heads * head_size, &normal), position);
            let keys = self.rotate(project(of(Key), kv_heads * head_size, &normal), position);
            cache.push((keys, project(of(Value), kv_heads * head_size, &normal)));
            add(&mut x, &project(of(AttentionOutput), width, &self.attend(&queries, cache)));

            let normal = self.normalise(of(FeedNorm), &x);
            let (gates, ups) =
                (project(of(Gate), hidden, &normal), project(of(Up), hidden, &normal));
            let swiglu = gates.iter().zip(ups).map(|(gate, up)| gate / (1.0 + (-gate).exp()) * up);
            add(&mut x, &project(of(Down), width, &swiglu.collect::<Vec<_>>()));
        }
        let output = if self.shape.tied_output { Tensor::Embedding } else { Tensor::Output };
        project(output, vocabulary, &self.normalise(Tensor::OutputNorm, &x))
    }

    /// The largest error in any position's logits, as a share of their size.
    fn worst_error(&self, positions: usize) -> f64 {
        let factors_q32 = self.factors.iter().map(|factor| (factor * Q32) as u64).collect();
        let rope = Rope { theta_q32: (THETA * Q32) as u64, dimensions: self.rotated, factors_q32 };
        let model = Model::new(Weights::in_memory(self.shape, &rope, self).unwrap()).unwrap();
        let tokens = prompt(0, positions, self.shape.vocabulary);
        let (mut caches, mut worst) = (vec![Cache::new(); self.shape.layers], 0.0_f64);
        let compare = |position: usize, logits: &[i32]| {
            let exact = self.logits(tokens[position], &mut caches);
            let unit = f64::from(1 << ACTIVATION_BITS);
            let errors: Vec<_> =
                exact.iter().zip(logits).map(|(x, &y)| x - f64::from(y) / unit).collect();
            worst = worst.max((dot(&errors, &errors) / dot(&exact, &exact)).sqrt());
        };
        engine(&Arc::new(model)).score(&tokens, &mut Default::default(), compare).unwrap();
        worst
    }
}

const ODD: Shape = Shape {
    layers: 2,
    width: 72,
    hidden: 100,
    heads: 6,
    kv_heads: 2,
    head_size: 20,
    vocabulary: 77,
    context: 512,
    epsilon_q32: 1 << 24,
    tied_output: false,
};

/// The arithmetic costs about 0.6%. A misplaced row or a wrong angle costs many times that.
const TOLERANCE: f64 = 0.01;

#[test]
fn logits_are_a_llamas_when_no_dimension_is_round() {
    let error = Llama { shape: ODD, rotated: 20, factors: Vec::new() }.worst_error(130);
    assert!(error < TOLERANCE, "{error}");
}

#[test]
fn logits_are_a_llamas_with_long_heads_tied_output_and_stretched_partial_rope() {
    let shape = Shape { heads: 2, kv_heads: 2, head_size: 100, tied_output: true, ..ODD };
    let factors = (0..32).map(|pair| 1.0 + f64::from(pair)).collect();
    let error = Llama { shape, rotated: 64, factors }.worst_error(70);
    assert!(error < TOLERANCE, "{error}");
}
