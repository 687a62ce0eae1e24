//! One position, on many threads.
//!
//! With a single position a step takes a few microseconds, and handing it to helpers and getting it
//! back takes as long again. So here nobody hands out anything. Every thread goes through the whole
//! graph with a scratch of its own, repeats the cheap nodes, and shares only the costly ones.

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use tollgate_vm::Token;

use super::attention::Newest;
use super::batch::Slot;
use super::cache::Head;
use super::exchange::{Exchange, Member};
use super::grid::Grid;
use super::projection::{self, Effect};
use super::threads::Pass;
use super::{Engine, Run, elementwise};
use crate::kernels::{Isa, Vectors};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::sampling;
use crate::spec::tables::Tables;
use crate::weights::{Layer, Matrix, Weights};

/// The four products of a layer, and its attention.
const SHARED_STEPS_A_LAYER: usize = 5;

/// A product is cut into at least so many pieces for each thread, if it has the panels.
const PIECES_A_THREAD: usize = 4;

/// The most panels in a piece.
const MOST_PANELS: usize = 8;

/// Takes `slot`, which samples, from its token to the one that it draws.
pub fn decode(engine: &Engine, pass: &Pass, run: &mut Run, slot: Slot) -> Token {
    thread_local!(static EXCHANGE: Cell<Exchange> = Cell::default());
    let (weights, shape) = (engine.model.weights(), engine.model.shape());
    let (sampling, number) = (run.task().sampling, run.sampled_at(slot.position));
    let number = number.expect("the slot samples");
    let attention = 2 * (shape.query_width() + shape.kv_width());
    let layer = attention + 2 * shape.padded_width() + shape.padded_hidden();
    let results = shape.layers * layer + shape.padded_vocabulary();
    let mut exchange = EXCHANGE.take();
    exchange.reset(pass.threads(), shape.layers * SHARED_STEPS_A_LAYER + 1, results);

    let heads: Vec<_> = run.cache.heads_mut().iter_mut().map(Mutex::new).collect();
    let token = pass.on_each_thread(pass.threads(), |thread| {
        thread_local!(static ROWS: Cell<Rows> = Cell::default());
        let (isa, member, rows) = (engine.isa, exchange.enter(thread), ROWS.take());
        let mut walk = Walk { isa, weights, slot, member, rows, input_shift: 0 };
        let token = walk.forward(&heads).filter(|()| thread == 0).and_then(|()| {
            let logits = walk.rows.logits.row_mut(0);
            walk.member.collect(logits, &[])?;
            Some(isa.vectorised(
                #[inline(always)]
                || sampling::sample(Tables::get(), &logits[..shape.vocabulary], &sampling, number),
            ))
        });
        ROWS.set(walk.rows);
        token
    });
    EXCHANGE.set(exchange);
    token.expect("only the caller ends a pass")
}

/// One thread's scratch: grids of one row.
#[derive(Default)]
struct Rows {
    residual: Grid<i32>,
    input: Grid<i16>,
    product: Grid<i32>,
    logits: Grid<i32>,
    rotations: Grid<i32>,
}

/// One thread's way through the graph. A method gives `None` if the others have got to the end.
struct Walk<'a> {
    isa: Isa,
    weights: &'a Weights,
    slot: Slot,
    member: Member<'a>,
    rows: Rows,
    input_shift: u32,
}

impl Walk<'_> {
    /// Leaves the logits to be collected.
    fn forward(&mut self, heads: &[Mutex<&mut Head>]) -> Option<()> {
        let (weights, shape) = (self.weights, self.weights.shape());
        self.embed();
        for (index, heads) in heads.chunks(shape.kv_heads).enumerate() {
            let is_last = index + 1 == shape.layers;
            let next = if is_last { weights.output() } else { weights.layer(index + 1).qkv };
            self.layer(weights.layer(index), heads, next)?;
        }
        self.normalise(weights.output_norm());
        let input =
            Input { isa: self.isa, values: self.rows.input.row(0), shift: self.input_shift };
        input.project(&self.member, weights.output(), Effect::Replace, self.rows.logits.row_mut(0));
        Some(())
    }

    fn layer(&mut self, layer: Layer, heads: &[Mutex<&mut Head>], next: Matrix) -> Option<()> {
        let hidden = self.weights.shape().padded_hidden();
        let (gate, up) = (layer.gate_up.slice(0..hidden), layer.gate_up.slice(hidden..2 * hidden));
        let ahead = [layer.attention_output, gate, up, layer.down, next];
        self.normalise(layer.attention_norm);
        self.project(layer.qkv, Effect::Replace, &ahead)?;
        self.attend(heads, &ahead)?;
        self.project(layer.attention_output, Effect::Add, &ahead[1..])?;
        self.normalise(layer.feed_norm);
        self.activate(gate, up, &ahead[3..])?;
        self.project(layer.down, Effect::Add, &ahead[4..])
    }

    fn embed(&mut self) {
        let (weights, shape, rows) = (self.weights, self.weights.shape(), &mut self.rows);
        let qkv = shape.query_width() + 2 * shape.kv_width();
        let longest = qkv.max(shape.padded_width()).max(shape.padded_hidden());
        rows.residual.reshape(1, shape.padded_width());
        rows.input.reshape(1, longest);
        rows.product.reshape(1, longest);
        rows.logits.reshape(1, shape.padded_vocabulary());
        rows.rotations.reshape(1, shape.padded_head());
        let (position, frequencies) = (self.slot.position, weights.frequencies());
        elementwise::rotations(Tables::get(), position, frequencies, rows.rotations.row_mut(0));
        let token = (self.slot.token as usize).min(shape.vocabulary - 1);
        elementwise::embed(weights.embedding(), token, rows.residual.row_mut(0));
    }

    fn normalise(&mut self, gains: &[i32]) {
        let (shape, Rows { residual, product, .. }) = (self.weights.shape(), &mut self.rows);
        self.isa.vectorised(
            #[inline(always)]
            || elementwise::normalise(shape, residual.row(0), gains, product.row_mut(0)),
        );
        self.narrow(gains.len());
    }

    /// Makes the start of the product the input.
    fn narrow(&mut self, length: usize) {
        let Rows { product, input, .. } = &mut self.rows;
        self.input_shift = self.isa.vectorised(
            #[inline(always)]
            || elementwise::narrow(&product.row(0)[..length], input.row_mut(0)),
        );
    }

    /// Replaces the product, or adds to the residual stream.
    fn project(&mut self, matrix: Matrix, effect: Effect, ahead: &[Matrix]) -> Option<()> {
        let Rows { residual, input, product, .. } = &mut self.rows;
        let input = Input { isa: self.isa, values: input.row(0), shift: self.input_shift };
        let results = if effect == Effect::Add { residual } else { product };
        let results = &mut results.row_mut(0)[..matrix.rows()];
        input.project(&self.member, matrix, effect, results);
        self.member.collect(results, ahead)
    }

    fn attend(&mut self, heads: &[Mutex<&mut Head>], ahead: &[Matrix]) -> Option<()> {
        let (isa, shape, slot) = (self.isa, self.weights.shape(), self.slot);
        let (means, projected) = self.rows.product.row_mut(0).split_at_mut(shape.query_width());
        let newest = Newest { slot, rotations: self.rows.rotations.row(0), projected };
        let group = shape.group() * shape.padded_head();
        self.member.contribute(means, group, |columns, means| {
            let number = columns.start / group;
            let mut head = heads[number].lock().unwrap_or_else(PoisonError::into_inner);
            newest.attend(isa, shape, number, &mut head, means);
        });
        self.member.collect(means, ahead)?;
        self.narrow(shape.query_width());
        Some(())
    }

    /// A piece is some gates and their operands, so only half as many numbers change hands.
    fn activate(&mut self, gate: Matrix, up: Matrix, ahead: &[Matrix]) -> Option<()> {
        let input =
            Input { isa: self.isa, values: self.rows.input.row(0), shift: self.input_shift };
        let activations = &mut self.rows.product.row_mut(0)[..gate.rows()];
        self.member.contribute(activations, PANEL_ROWS, |rows, activations| {
            input.activate(gate.slice(rows.clone()), up.slice(rows), activations);
        });
        self.member.collect(activations, ahead)?;
        self.narrow(gate.rows());
        Some(())
    }
}

/// The narrowed vector that a thread multiplies its panels by.
struct Input<'a> {
    isa: Isa,
    values: &'a [i16],
    shift: u32,
}

impl Input<'_> {
    fn vector(&self, columns: usize) -> Vectors<'_> {
        Vectors { values: self.values, stride: columns, count: 1, columns }
    }

    /// Contributes to the product with `matrix`, a few panels at a time if there are plenty.
    fn project(&self, member: &Member, matrix: Matrix, effect: Effect, results: &mut [i32]) {
        let panels = matrix.rows() / PANEL_ROWS / (member.threads() * PIECES_A_THREAD);
        let mut sums = [0; MOST_PANELS * PANEL_ROWS];
        // An even number are read two at a time.
        let length = (panels.min(MOST_PANELS) / 2 * 2).max(1) * PANEL_ROWS;
        member.contribute(results, length, |rows, results| {
            let (piece, sums) = (matrix.slice(rows), &mut sums[..results.len()]);
            self.isa.multiply(piece.panels.as_chunks().0, self.vector(piece.columns), sums);
            self.isa.vectorised(
                #[inline(always)]
                || projection::scale(sums, piece.scales, self.shift, effect, results),
            );
        });
    }

    /// Leaves in `gates` the SwiGLU of a panel of gates and the panel of their operands.
    fn activate(&self, gate: Matrix, up: Matrix, gates: &mut [i32]) {
        let [mut gate_sums, mut up_sums, mut ups] = [[0; PANEL_ROWS]; 3];
        let (panels, vector) =
            ([gate, up].map(|it| it.panels.as_chunks().0), self.vector(up.columns));
        self.isa.multiply_twins(panels, vector, [&mut gate_sums, &mut up_sums]);
        self.isa.vectorised(
            #[inline(always)]
            || {
                projection::scale(&gate_sums, gate.scales, self.shift, Effect::Replace, gates);
                projection::scale(&up_sums, up.scales, self.shift, Effect::Replace, &mut ups);
                elementwise::activate(Tables::get(), gates, &ups);
            },
        );
    }
}
