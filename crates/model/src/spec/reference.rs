//! Every node, written to be read: one token, one number at a time.

use tollgate_vm::NodeIndex;

use super::architecture::Activation;
use super::automaton::START;
use super::byte_inputs::{self, Step};
use super::experts;
use super::fixed::{
    self, ACTIVATION_BITS, GAIN_BITS, KEY_BITS, QUERY_BITS, SCALE_BITS, VALUE_BITS,
};
use super::layout::ScratchLayout;
use super::memory::{Memory, Scratch};
use super::ops::{Op, Spread, Target};
use super::precision::Precision;
use super::sampling::{self, Sample};
use super::shape::Shape;
use super::steering::{Context, Steering};
use super::tables::Tables;
use crate::weights::{Matrix, Weights};

/// Takes `memory` from boundary `index` to the next.
pub fn apply(weights: &Weights, memory: &mut Memory, index: NodeIndex) {
    if memory.finished {
        return;
    }
    let shape = weights.shape();
    let node = shape.node(index);
    let token = memory.token(node.position);
    let is_sampling = node.position + 1 >= memory.prompt.len();
    let Memory { task, prompt, steering, state, output, finished, cache, samples, scratch } =
        memory;
    cache.resize(node.position + 1, vec![0; shape.layers * 2 * shape.kv_width()]);
    samples.resize(node.position + 1, Sample::default());

    match weights.op(index) {
        _ if node.kind.serves_sampling() && !is_sampling => {}
        Op::Embed { matrix, gains } => {
            let row = shape.embedding_row(token);
            embed(weights.matrix(matrix), weights.numbers(gains), row, scratch);
        }
        Op::AdjustHeads { biases, gains } => {
            adjust_heads(shape, weights.numbers(biases), weights.numbers(gains), scratch);
        }
        Op::AddNormalised { gains } => add_normalised(shape, weights.numbers(gains), scratch),
        Op::Normalise { gains } => normalise(shape, weights.numbers(gains), scratch),
        Op::Project { matrix, into } => project(weights.matrix(matrix), *into, scratch),
        Op::Rotate { layer } => {
            rotate(weights, node.position, *layer, scratch, &mut cache[node.position]);
        }
        Op::Attend { layer, sinks } => {
            let first = shape.first_seen(*layer, node.position);
            attend(shape, *layer, weights.numbers(sinks), cache, first, scratch);
        }
        Op::Activate => activate(shape, scratch),
        Op::Route { biases } => {
            let scores = &scratch.product[..shape.routed_experts()];
            let shared = shape.extras.shared_experts.into();
            experts::route(scores, weights.numbers(biases), shared, &mut scratch.routes);
        }
        Op::ProjectExperts { matrix, spread } => {
            project_experts(shape, weights.matrix(matrix), spread, scratch);
        }
        Op::Mix => experts::mix(&scratch.routes, &scratch.product, &mut scratch.residual),
        Op::Steer => {
            if let Some(steering) = Steering::new(steering, shape.revision) {
                let spellings = weights.spellings();
                *state = steering.advance(spellings, *state, output.last().copied().as_slice());
                let context =
                    Context { spellings, prompt, output, stop: &task.stop, state: *state };
                steering.steer(&context, &mut scratch.logits[..shape.vocabulary]);
            }
        }
        Op::Truncate => {
            if let Some(steering) = Steering::new(steering, shape.revision) {
                steering.truncate(&mut scratch.logits[..shape.vocabulary]);
            }
        }
        Op::Sample => {
            let logits = &scratch.logits[..shape.vocabulary];
            let sample = sampling::sample(Tables::get(), logits, &task.sampling, output.len());
            output.push(sample.token);
            samples[node.position] = sample;
        }
        Op::Finish => {
            *finished = sampling::is_complete(task, output);
            *state = if *finished { START } else { *state };
            *scratch = Scratch::zero(&ScratchLayout::new(shape));
        }
    }
}

fn embed(embedding: Matrix, gains: &[i32], row: usize, scratch: &mut Scratch) {
    for (column, value) in scratch.residual.iter_mut().enumerate() {
        let weight = embedding.weight(row, column).into();
        *value = fixed::multiply(weight, embedding.scales[row], SCALE_BITS - ACTIVATION_BITS);
    }
    for (value, &gain) in scratch.residual.iter_mut().zip(gains) {
        *value = fixed::multiply(*value, gain, GAIN_BITS);
    }
}

/// Makes `activations` the start of `product`, and narrows them into `input` for matrices of so many `columns`.
fn set_input(shape: &Shape, activations: &[i32], columns: usize, scratch: &mut Scratch) {
    scratch.product[..activations.len()].copy_from_slice(activations);
    scratch.input_shift = match shape.precision {
        Precision::Rows => {
            let sum = activations.iter().map(|value| u64::from(value.unsigned_abs())).sum();
            fixed::narrowing_shift(largest_magnitude(activations), sum)
        }
        Precision::Blocks | Precision::Nibbles => {
            fixed::length_shift(activations.iter().copied().map(fixed::coarse_square).sum())
        }
        Precision::ByteInputs => return code_input(activations, columns, scratch),
    };
    for (input, &value) in scratch.input.iter_mut().zip(activations) {
        *input = fixed::narrow(value, scratch.input_shift);
    }
}

fn code_input(activations: &[i32], columns: usize, scratch: &mut Scratch) {
    let headroom = byte_inputs::headroom_shift(largest_magnitude(activations));
    let mut transformed = Vec::from_iter(activations.iter().map(|value| value >> headroom));
    byte_inputs::hadamard(&mut transformed, byte_inputs::span(columns));
    let step = Step::new(largest_magnitude(&transformed));
    scratch.input_shift = headroom + step.shift;
    for (input, value) in scratch.input.iter_mut().zip(transformed) {
        *input = step.input(step.code(value));
    }
}

fn largest_magnitude(values: &[i32]) -> u32 {
    values.iter().map(|value| value.unsigned_abs()).fold(0, u32::max)
}

/// The wrapping sum of the products of pairs.
fn dot(pairs: impl Iterator<Item = (i16, i16)>) -> i32 {
    pairs.fold(0, |sum, (a, b)| sum.wrapping_add(i32::from(a) * i32::from(b)))
}

/// `matrix` times the input from its number `first` on.
fn product(matrix: Matrix, scratch: &Scratch, first: usize) -> Vec<i32> {
    let row = |row| {
        let term = |column| (matrix.weight(row, column), scratch.input[first + column]);
        let sum = dot((0..matrix.columns).map(term));
        let shift = fixed::product_shift(scratch.input_shift);
        let bias = matrix.biases.get(row).copied().unwrap_or(0);
        fixed::multiply(sum, matrix.scales[row], shift).saturating_add(bias)
    };
    (0..matrix.rows()).map(row).collect()
}

fn project(matrix: Matrix, into: Target, scratch: &mut Scratch) {
    for (i, result) in product(matrix, scratch, 0).into_iter().enumerate() {
        match into {
            Target::Product => scratch.product[i] = result,
            Target::Residual => scratch.residual[i] = scratch.residual[i].saturating_add(result),
            Target::Logits => scratch.logits[i] = result,
        }
    }
}

fn project_experts(shape: &Shape, matrix: Matrix, spread: &Spread, scratch: &mut Scratch) {
    let mut results = Vec::new();
    for (rank, route) in scratch.routes.iter().enumerate() {
        let own = matrix.slice(spread.rows_of(route.expert_among(shape.expert_count())));
        results.extend(product(own, scratch, rank * spread.input_stride));
    }
    scratch.product[spread.results(shape.active_experts())].copy_from_slice(&results);
}

/// RMSNorm of as many `values` as there are gains, of which `width` are not padding.
fn rms_norm(values: &[i32], gains: &[i32], width: usize, epsilon_q32: u32) -> Vec<i32> {
    let values = &values[..gains.len()];
    let square = |&value: &i32| u64::from(value.unsigned_abs()).pow(2);
    let squares = values.iter().map(square).fold(0, u64::wrapping_add);
    let normaliser = fixed::Normaliser::new(squares, width, epsilon_q32);
    values.iter().zip(gains).map(|(&value, &gain)| normaliser.apply(value, gain)).collect()
}

fn normalise(shape: &Shape, gains: &[i32], scratch: &mut Scratch) {
    let normalised = rms_norm(&scratch.residual, gains, shape.width, shape.epsilon_q32);
    set_input(shape, &normalised, normalised.len(), scratch);
}

fn add_normalised(shape: &Shape, gains: &[i32], scratch: &mut Scratch) {
    let changes = rms_norm(&scratch.product, gains, shape.width, shape.inner_epsilon_q32);
    for (value, change) in scratch.residual.iter_mut().zip(changes) {
        *value = value.saturating_add(change);
    }
}

fn adjust_heads(shape: &Shape, biases: &[i32], gains: &[i32], scratch: &mut Scratch) {
    for (value, &bias) in scratch.product.iter_mut().zip(biases) {
        *value = value.saturating_add(bias);
    }
    let mut heads = scratch.product.chunks_mut(shape.padded_head());
    for (gains, count) in gains.chunks(shape.padded_head()).zip([shape.heads, shape.kv_heads]) {
        for head in heads.by_ref().take(count) {
            head.copy_from_slice(&rms_norm(head, gains, shape.head_size, shape.inner_epsilon_q32));
        }
    }
}

fn rotate(
    weights: &Weights,
    position: usize,
    layer: usize,
    scratch: &mut Scratch,
    row: &mut [i16],
) {
    let shape = weights.shape();
    let (head, kv_width) = (shape.padded_head(), shape.kv_width());
    let rotation = if shape.precision.allows_long_attention() {
        fixed::fine_rotation
    } else {
        fixed::rotation
    };
    let rotate_heads = |from: &[i32], to: &mut [i16], bits| {
        for (from, to) in from.chunks(head).zip(to.chunks_mut(head)) {
            for (i, &frequency) in weights.frequencies(shape.rope(layer)).iter().enumerate() {
                let (j, rotation) = (i + head / 2, rotation(Tables::get(), position, frequency));
                (to[i], to[j]) = fixed::rotate((from[i], from[j]), rotation, bits);
            }
        }
    };
    let (queries, rest) = scratch.product.split_at(shape.query_width());
    let (keys, values) = rest.split_at(kv_width);
    let (cached_keys, rest) = row[layer * 2 * kv_width..].split_at_mut(kv_width);
    rotate_heads(queries, &mut scratch.query, QUERY_BITS);
    rotate_heads(keys, cached_keys, KEY_BITS);
    for (cached, &value) in rest[..kv_width].iter_mut().zip(values) {
        *cached = fixed::narrow(value, ACTIVATION_BITS - VALUE_BITS);
    }
}

/// The query sees the rows of `cache` from the `first` on.
fn attend(
    shape: &Shape,
    layer: usize,
    sinks: &[i32],
    cache: &[Vec<i16>],
    first: usize,
    scratch: &mut Scratch,
) {
    let cache = &cache[first..];
    let size = shape.padded_head();
    let mut means = Vec::new();
    for (head, query) in scratch.query.chunks(size).enumerate() {
        let key = layer * 2 * shape.kv_width() + head / shape.group() * size;
        let value = key + shape.kv_width();
        let score = |row: &Vec<i16>| dot((0..size).map(|i| (query[i], row[key + i])));
        // A sink comes last, where it meets no value. It is dithered as position 0 is.
        let sink = sinks.get(head).map(|&sink| (sink, 0));
        let scores = Vec::from_iter(cache.iter().map(score).zip(first..).chain(sink));
        let weights = softmax(shape, &scores);
        let reciprocal = fixed::attention_reciprocal(weights.iter().map(|&w| w as u32).sum());
        for i in 0..size {
            let sum = dot(weights.iter().zip(cache).map(|(&weight, row)| (weight, row[value + i])));
            means.push(fixed::attention_mean(sum, reciprocal));
        }
    }
    set_input(shape, &means, means.len(), scratch);
}

/// Weights in proportion to `2^score`, not yet divided by their sum. Each score comes with its position.
fn softmax(shape: &Shape, scores: &[(i32, usize)]) -> Vec<i16> {
    let bits = shape.score_bits;
    let best = scores.iter().map(|&(score, _)| score).fold(i32::MIN, i32::max);
    let weights = || {
        scores.iter().map(|&(score, _)| fixed::attention_weight(Tables::get(), score, best, bits))
    };
    let shift = fixed::attention_shift(weights().map(|weight| weight as u64).sum());
    let narrow = |(weight, &(_, position))| match shape.dithers() {
        true => fixed::dither(weight, position, shift),
        false => fixed::narrow(weight, shift),
    };
    weights().zip(scores).map(narrow).collect()
}

fn activate(shape: &Shape, scratch: &mut Scratch) {
    let (gates, ups) = scratch.product.split_at(shape.active_hidden());
    let activation = shape.architecture.activation;
    let activated = |i| {
        let (gate, up) = match activation {
            Activation::Silu | Activation::Gelu => (gates[i], ups[i]),
            Activation::ClampedSilu => fixed::clamp_factors(gates[i], ups[i]),
        };
        fixed::swiglu(Tables::of(activation), gate, up)
    };
    let activations = Vec::from_iter((0..gates.len()).map(activated));
    set_input(shape, &activations, shape.padded_hidden(), scratch);
}
