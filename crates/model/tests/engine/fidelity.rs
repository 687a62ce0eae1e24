//! The whole engine against a transformer in floating point, which shares none of its code or layout.

use std::sync::Arc;

use tollgate_model::LayerTensor::{self, *};
use tollgate_model::Precision;
use tollgate_model::fixed::ACTIVATION_BITS;
use tollgate_model::spec::sampling::random;
use tollgate_model::{
    Activation, Architecture, Blueprint, Format, ImportError, Model, Pairing, Rope, Saturation,
};
use tollgate_model::{Shape, Source, Tensor, Weights, Windows};

use crate::cases::{EVERYTHING, engine, prompt};

const Q32: f64 = (1_u64 << 32) as f64;
const THETA: f64 = 500_000.0;

const LOCAL_THETA: f64 = 100.0;

#[derive(Clone)]
struct Transformer {
    shape: Shape,
    rotated: usize,
    factors: Vec<f64>,
    pairing: Pairing,
    embedding_factor: f64,
    /// What each weight of the imported copy is multiplied by, given its tensor, row and column.
    rescaling: fn(Tensor, usize, usize) -> f64,
}

impl Source for Transformer {
    type Error = ImportError;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportError> {
        for (column, weight) in weights(tensor, row, values.len()).into_iter().enumerate() {
            values[column] = (weight * (self.rescaling)(tensor, row, column) * Q32) as i64;
        }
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
            Tensor::Layer(_, QueryNorm | KeyNorm | AttentionPostNorm | FeedPostNorm) => {
                1.0 + uniform / 2.0
            }
            Tensor::Layer(_, QueryBias | KeyBias | ValueBias) => uniform,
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

impl Transformer {
    fn new(shape: Shape) -> Self {
        let (pairing, rescaling) = (Pairing::Adjacent, |_, _, _| 1.0);
        Self {
            shape,
            rotated: shape.head_size,
            factors: Vec::new(),
            pairing,
            embedding_factor: 1.0,
            rescaling,
        }
    }

    fn normalise(&self, tensor: Tensor, x: &[f64]) -> Vec<f64> {
        let epsilon = match tensor {
            Tensor::OutputNorm | Tensor::Layer(_, AttentionNorm | FeedNorm) => {
                self.shape.epsilon_q32
            }
            _ => self.shape.inner_epsilon_q32,
        };
        let rms = (dot(x, x) / x.len() as f64 + f64::from(epsilon) / Q32).sqrt();
        x.iter().zip(weights(tensor, 0, x.len())).map(|(x, gain)| x / rms * gain).collect()
    }

    fn window(&self, layer: usize) -> Option<usize> {
        let windows = self.shape.architecture.windows?;
        (layer % windows.period < windows.period - 1).then_some(windows.positions)
    }

    fn rotate(&self, mut heads: Vec<f64>, layer: usize, position: usize) -> Vec<f64> {
        let pairs = self.rotated / 2;
        for head in heads.chunks_mut(self.shape.head_size) {
            for pair in 0..pairs {
                let (theta, factor) = match self.window(layer) {
                    Some(_) => (LOCAL_THETA, 1.0),
                    None => (THETA, *self.factors.get(pair).unwrap_or(&1.0)),
                };
                let frequency = theta.powf(-(pair as f64) / pairs as f64) / factor;
                let (sine, cosine) = (position as f64 * frequency).sin_cos();
                let (x, y) = match self.pairing {
                    Pairing::Adjacent => (2 * pair, 2 * pair + 1),
                    Pairing::Halves => (pair, pairs + pair),
                };
                (head[x], head[y]) =
                    (head[x] * cosine - head[y] * sine, head[x] * sine + head[y] * cosine);
            }
        }
        heads
    }

    fn heads(
        &self,
        layer: usize,
        [matrix, bias]: [LayerTensor; 2],
        count: usize,
        x: &[f64],
    ) -> Vec<f64> {
        let rows = count * self.shape.head_size;
        let mut heads = project(Tensor::Layer(layer, matrix), rows, x);
        if self.shape.architecture.biases {
            add(&mut heads, &weights(Tensor::Layer(layer, bias), 0, rows));
        }
        let norm = match matrix {
            Query if self.shape.architecture.head_norms => Tensor::Layer(layer, QueryNorm),
            Key if self.shape.architecture.head_norms => Tensor::Layer(layer, KeyNorm),
            _ => return heads,
        };
        heads.chunks(self.shape.head_size).flat_map(|head| self.normalise(norm, head)).collect()
    }

    fn add_back(
        &self,
        layer: usize,
        [matrix, norm]: [LayerTensor; 2],
        input: &[f64],
        x: &mut [f64],
    ) {
        let change = project(Tensor::Layer(layer, matrix), x.len(), input);
        match self.shape.architecture.post_norms {
            true => add(x, &self.normalise(Tensor::Layer(layer, norm), &change)),
            false => add(x, &change),
        }
    }

    fn activate(&self, x: f64) -> f64 {
        match self.shape.architecture.activation {
            Activation::Silu => x / (1.0 + (-x).exp()),
            Activation::ClampedSilu => unreachable!("an import's distance from float covers it"),
            Activation::Gelu => {
                x / 2.0 * (1.0 + (0.797_884_56 * (x + 0.044_715 * x.powi(3))).tanh())
            }
        }
    }

    fn attend(&self, queries: &[f64], cache: &[(Vec<f64>, Vec<f64>)]) -> Vec<f64> {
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
        let Shape { width, hidden, heads, kv_heads, vocabulary, .. } = self.shape;
        let mut x = weights(Tensor::Embedding, token as usize, width);
        x.iter_mut().for_each(|x| *x *= self.embedding_factor);
        for (layer, cache) in caches.iter_mut().enumerate() {
            let (of, position) = (|tensor: LayerTensor| Tensor::Layer(layer, tensor), cache.len());
            let normal = self.normalise(of(AttentionNorm), &x);
            let queries = self.heads(layer, [Query, QueryBias], heads, &normal);
            let keys = self.heads(layer, [Key, KeyBias], kv_heads, &normal);
            let values = self.heads(layer, [Value, ValueBias], kv_heads, &normal);
            cache.push((self.rotate(keys, layer, position), values));
            let seen =
                &cache[self.window(layer).map_or(0, |window| cache.len().saturating_sub(window))..];
            let means = self.attend(&self.rotate(queries, layer, position), seen);
            self.add_back(layer, [AttentionOutput, AttentionPostNorm], &means, &mut x);

            let normal = self.normalise(of(FeedNorm), &x);
            let (gates, ups) =
                (project(of(Gate), hidden, &normal), project(of(Up), hidden, &normal));
            let hidden: Vec<_> =
                gates.iter().zip(ups).map(|(&gate, up)| self.activate(gate) * up).collect();
            self.add_back(layer, [Down, FeedPostNorm], &hidden, &mut x);
        }
        let output = if self.shape.tied_output { Tensor::Embedding } else { Tensor::Output };
        project(output, vocabulary, &self.normalise(Tensor::OutputNorm, &x))
    }

    fn blueprint(&self) -> Blueprint {
        let rope = |theta: f64, factors: &[f64]| Rope {
            theta_q32: (theta * Q32) as u64,
            dimensions: self.rotated,
            factors_q32: factors.iter().map(|factor| (factor * Q32) as u64).collect(),
        };
        Blueprint {
            local_rope: rope(LOCAL_THETA, &[]),
            pairing: self.pairing,
            embedding_factor_q32: (self.embedding_factor * Q32) as u64,
            ..Blueprint::new(self.shape, rope(THETA, &self.factors))
        }
    }

    fn as_it_is(&self) -> Model {
        Model::new(Weights::in_memory(&self.blueprint(), self).unwrap()).unwrap()
    }

    fn fitted(&self) -> Model {
        let directory = tempfile::tempdir().unwrap();
        let sample = prompt(9, 64, self.shape.vocabulary);
        Model::import(&directory.path().join("model"), &self.blueprint(), self, &sample, &|_, _| {})
            .unwrap()
    }

    fn worst_error(&self, positions: usize) -> f64 {
        self.worst_error_of(self.as_it_is(), positions)
    }

    /// The largest error in any position's logits, as a share of their size.
    fn worst_error_of(&self, model: Model, positions: usize) -> f64 {
        let tokens = prompt(0, positions, self.shape.vocabulary);
        let (mut caches, mut worst) = (vec![Cache::new(); self.shape.layers], 0.0_f64);
        let compare = |position: usize, logits: &[i32]| {
            let exact = self.logits(tokens[position], &mut caches);
            let unit = f64::from(1 << ACTIVATION_BITS);
            let errors: Vec<_> =
                exact.iter().zip(logits).map(|(x, &y)| x - f64::from(y) / unit).collect();
            worst = worst.max((dot(&errors, &errors) / dot(&exact, &exact)).sqrt());
        };
        engine(&Arc::new(model)).score(&tokens, &mut Saturation::default(), compare).unwrap();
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
    inner_epsilon_q32: 1 << 27,
    ..Shape::TINY
};

/// The arithmetic costs about 0.6%. A misplaced row or a wrong angle costs many times that.
const TOLERANCE: f64 = 0.01;

#[test]
fn logits_are_a_llamas_when_no_dimension_is_round() {
    let error = Transformer::new(ODD).worst_error(130);
    assert!(error < TOLERANCE, "{error}");
}

#[test]
fn logits_are_a_llamas_with_long_heads_tied_output_and_stretched_partial_rope() {
    let shape = Shape { heads: 2, kv_heads: 2, head_size: 100, tied_output: true, ..ODD };
    let factors = (0..32).map(|pair| 1.0 + f64::from(pair)).collect();
    let error = Transformer { rotated: 64, factors, ..Transformer::new(shape) }.worst_error(70);
    assert!(error < TOLERANCE, "{error}");
}

/// Rounding both operands to 8 bits costs about 1% in each product. A wrong transform would cost 100%.
#[test]
fn logits_are_a_llamas_with_inputs_of_8_bits() {
    for (width, hidden, tied_output) in [(72, 100, true), (256, 512, false)] {
        let shape = Shape { precision: Precision::ByteInputs, width, hidden, tied_output, ..ODD };
        let error = Transformer::new(shape).worst_error(40);
        assert!(error < 10.0 * TOLERANCE, "{error}");
    }
}

fn with_everything() -> Transformer {
    let shape = Shape { architecture: EVERYTHING, tied_output: true, ..ODD };
    let factors = vec![4.0; 8];
    Transformer {
        rotated: 16,
        factors,
        pairing: Pairing::Halves,
        embedding_factor: 8.0,
        ..Transformer::new(shape)
    }
}

#[test]
fn logits_are_right_with_every_part_and_wrong_without_any_one() {
    let whole = with_everything();
    let error = whole.worst_error(60);
    assert!(error < TOLERANCE, "{error}");

    let lacking = |architecture| Transformer {
        shape: Shape { architecture, ..whole.shape },
        ..whole.clone()
    };
    let one_too_wide =
        EVERYTHING.windows.map(|windows| Windows { positions: windows.positions + 1, ..windows });
    let controls = [
        lacking(Architecture { biases: false, ..EVERYTHING }),
        lacking(Architecture { head_norms: false, ..EVERYTHING }),
        lacking(Architecture { post_norms: false, ..EVERYTHING }),
        lacking(Architecture { activation: Activation::Silu, ..EVERYTHING }),
        lacking(Architecture { windows: one_too_wide, ..EVERYTHING }),
        Transformer { pairing: Pairing::Adjacent, ..whole.clone() },
        Transformer { embedding_factor: 1.0, ..whole.clone() },
    ];
    for (number, control) in controls.iter().enumerate() {
        let error = whole.worst_error_of(control.as_it_is(), 60);
        assert!(error > 3.0 * TOLERANCE, "control {number}: {error}");
    }
}

/// Eight bits no longer hold a rescaled row exactly, which costs about 3%.
const FITTED_TOLERANCE: f64 = 0.05;

#[test]
fn a_fitted_model_has_the_same_logits_and_the_same_root_every_time() {
    for model in [Transformer::new(ODD), with_everything()] {
        assert_eq!(model.fitted().root(), model.fitted().root());
        let error = model.worst_error_of(model.fitted(), 60);
        assert!(error < FITTED_TOLERANCE, "{error}");
    }
}

#[test]
fn fitting_undoes_rescalings_that_would_ruin_a_model() {
    let keys = |tensor, _, _| match tensor {
        Tensor::Layer(_, Key) => 500.0,
        Tensor::Layer(_, Query) => 1.0 / 500.0,
        _ => 1.0,
    };
    let values = |tensor, _, _| match tensor {
        Tensor::Layer(_, Value) => 500.0,
        Tensor::Layer(_, AttentionOutput) => 1.0 / 500.0,
        _ => 1.0,
    };
    let columns = |tensor, row, column| match (tensor, row, column) {
        (Tensor::Layer(_, Query | Key | Value | Gate | Up | Down) | Tensor::Output, _, 3) => 100.0,
        (Tensor::Layer(_, AttentionNorm | FeedNorm) | Tensor::OutputNorm, _, 3) => 1.0 / 100.0,
        _ => 1.0,
    } * if matches!((tensor, row), (Tensor::Layer(_, Up), 3)) { 1.0 / 100.0 } else { 1.0 };
    for (number, rescaling) in [keys, values, columns].into_iter().enumerate() {
        let model = Transformer { rescaling, ..Transformer::new(ODD) };
        let (before, after) = (model.worst_error(40), model.worst_error_of(model.fitted(), 40));
        assert!(
            after < FITTED_TOLERANCE && before > 4.0 * FITTED_TOLERANCE,
            "{number}: {before}, {after}"
        );
    }
}

/// An import is refused by these counts, so none may miss its format.
#[test]
fn each_format_that_an_unfitted_model_saturates_is_the_first_to_be_counted() {
    type Rescaling = fn(Tensor, usize, usize) -> f64;
    macro_rules! scaling {
        ($($tensor:pat => $factor:expr),*) => {
            |tensor, _, _| match tensor { $($tensor => $factor,)* _ => 1.0 }
        };
    }
    let cases: [(Format, Rescaling); 8] = [
        (Format::RowScale, scaling!(Tensor::Layer(0, Down) => 1e4)),
        (Format::Gain, scaling!(Tensor::OutputNorm => 5000.0)),
        (
            Format::Residual,
            scaling!(Tensor::Layer(0, FeedNorm) => 200.0, Tensor::Layer(0, Down) => 100.0),
        ),
        (
            Format::ResidualLength,
            scaling!(Tensor::Layer(0, FeedNorm) => 20.0, Tensor::Layer(0, Down) => 50.0),
        ),
        (Format::Activation, scaling!(Tensor::OutputNorm => 1000.0, Tensor::Output => 100.0)),
        (Format::Query, scaling!(Tensor::Layer(0, Query) => 200.0)),
        (Format::Key, scaling!(Tensor::Layer(0, Key) => 200.0)),
        (Format::Value, scaling!(Tensor::Layer(0, Value) => 200.0)),
    ];
    let first_saturated = |(_, rescaling)| {
        let engine =
            engine(&Arc::new(Transformer { rescaling, ..Transformer::new(ODD) }.as_it_is()));
        let mut saturation = engine.weights_saturation();
        engine.score(&prompt(0, 60, ODD.vocabulary), &mut saturation, |_, _| {}).unwrap();
        saturation.first_saturated()
    };
    assert_eq!(cases.map(first_saturated), cases.map(|(format, _)| Some(format)));
}

/// Huge biases make them.
#[test]
fn scores_that_would_wrap_are_given_a_wider_format() {
    let shape = Shape { architecture: Architecture { biases: true, ..Architecture::LLAMA }, ..ODD };
    let rescaling = |tensor, _, column| match tensor {
        Tensor::Layer(_, QueryBias | KeyBias) if column % 20 == 19 => 300.0,
        _ => 1.0,
    };
    let model =
        Arc::new(Transformer { rotated: 16, rescaling, ..Transformer::new(shape) }.fitted());
    let mut saturation = Saturation::default();
    engine(&model).score(&prompt(0, 60, shape.vocabulary), &mut saturation, |_, _| {}).unwrap();
    assert_eq!(saturation.first_saturated(), None);
    assert!(model.shape().score_bits < shape.score_bits);
}
