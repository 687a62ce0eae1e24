//! One position, on many threads.
//!
//! With a single position a step takes a few microseconds, and handing it to helpers and getting it
//! back takes as long again. So here nobody hands out anything. Every thread goes through the whole
//! graph with a scratch of its own, repeats the cheap nodes, and shares only the costly ones.

mod exchange;
mod input;

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use tollgate_vm::Token;

use self::exchange::{Exchange, Member};
use self::input::Input;
use super::attention::Newest;
use super::cache::Head;
use super::elementwise::{self, Effect};
use super::grid::Grid;
use super::threads::Pass;
use super::{Engine, Run, Slot};
use crate::kernels::{Isa, vectorised};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;
use crate::weights::{Layer, Matrix, Weights};

/// Takes `slot` from its token to the one that it samples.
pub fn decode(engine: &Engine, pass: &Pass, run: &mut Run, slot: Slot) -> Token {
    thread_local!(static EXCHANGE: Cell<Exchange> = Cell::default());
    thread_local!(static ROWS: Cell<Rows> = Cell::default());
    let (isa, weights, sampler) = (engine.isa, engine.model.weights(), run.sampler(slot.position));
    let heads: Vec<_> = run.cache.heads_mut().iter_mut().map(Mutex::new).collect();
    let mut exchange = EXCHANGE.take();
    exchange.reset(pass.threads(), shared_steps(weights.shape()));

    let token = pass.on_each_thread(pass.threads(), |thread| {
        let (member, rows) = (exchange.enter(thread), ROWS.take());
        let mut walk = Walk { isa, weights, slot, member, rows };
        // Only the caller's thread needs the logits.
        let logits = walk.forward(&heads).filter(|()| thread == 0).and_then(|()| walk.logits());
        let token = logits.map(|logits| sampler.sample(isa, logits));
        ROWS.set(walk.rows);
        token
    });
    EXCHANGE.set(exchange);
    token.expect("only the caller ends a pass")
}

/// How many results each step has that [`Walk::forward`] shares.
fn shared_steps(shape: &Shape) -> impl Iterator<Item = usize> {
    let (width, hidden) = (shape.padded_width(), shape.padded_hidden());
    let layer = [shape.qkv_width(), shape.query_width(), width, hidden, width];
    std::iter::repeat_n(layer, shape.layers).flatten().chain([shape.padded_vocabulary()])
}

/// One thread's scratch: grids of one row.
#[derive(Default)]
struct Rows {
    residual: Grid<i32>,
    input: Input,
    product: Grid<i32>,
    logits: Grid<i32>,
    rotations: Grid<i32>,
}

/// One thread's way through the graph.
///
/// A shared step is told the matrices that come after it, to read `ahead` in while it waits for the
/// other threads. It gives `None` if they have got to the end without this one.
struct Walk<'a> {
    isa: Isa,
    weights: &'a Weights,
    slot: Slot,
    member: Member<'a>,
    rows: Rows,
}

impl Walk<'_> {
    fn forward(&mut self, heads: &[Mutex<&mut Head>]) -> Option<()> {
        let (weights, shape) = (self.weights, self.weights.shape());
        self.embed();
        for (index, heads) in heads.chunks(shape.kv_heads).enumerate() {
            let Layer { attention_norm, qkv, attention_output, feed_norm, gate_up, down } =
                weights.layer(index);
            let (gate, up) = halves(gate_up);
            let is_last = index + 1 == shape.layers;
            let next = if is_last { weights.output() } else { weights.layer(index + 1).qkv };
            let after_qkv = [attention_output, gate, up, down, next];

            self.normalise(attention_norm);
            self.project(qkv, &after_qkv)?;
            self.rotate_and_attend(heads, &after_qkv)?;
            self.project_into_residual(attention_output, &[gate, up, down, next])?;

            self.normalise(feed_norm);
            self.project_and_activate(gate, up, &[down, next])?;
            self.project_into_residual(down, &[next])?;
        }
        self.normalise(weights.output_norm());
        self.project_into_logits(weights.output());
        Some(())
    }

    fn embed(&mut self) {
        let (weights, shape, rows) = (self.weights, self.weights.shape(), &mut self.rows);
        let longest = shape.qkv_width().max(shape.padded_width()).max(shape.padded_hidden());
        rows.residual.reshape(1, shape.padded_width());
        rows.product.reshape(1, longest);
        rows.logits.reshape(1, shape.padded_vocabulary());
        rows.rotations.reshape(1, shape.padded_head());
        elementwise::rotations(weights, self.slot.position, rows.rotations.row_mut(0));
        elementwise::embed(weights, self.slot.token, rows.residual.row_mut(0));
    }

    fn normalise(&mut self, gains: &[i32]) {
        let Rows { residual, input, product, .. } = &mut self.rows;
        let (shape, normalised) = (self.weights.shape(), &mut product.row_mut(0)[..gains.len()]);
        vectorised!(self.isa, elementwise::normalise(shape, residual.row(0), gains, normalised));
        input.set(self.isa, normalised);
    }

    fn project(&mut self, matrix: Matrix, ahead: &[Matrix]) -> Option<()> {
        let product = &mut self.rows.product.row_mut(0)[..matrix.rows()];
        self.rows.input.project(self.isa, &self.member, matrix, Effect::Replace, product);
        self.member.collect(product, ahead)
    }

    fn project_into_residual(&mut self, matrix: Matrix, ahead: &[Matrix]) -> Option<()> {
        let residual = self.rows.residual.row_mut(0);
        self.rows.input.project(self.isa, &self.member, matrix, Effect::Add, residual);
        self.member.collect(residual, ahead)
    }

    /// Leaves them for [`Self::logits`] to collect.
    fn project_into_logits(&mut self, matrix: Matrix) {
        let logits = self.rows.logits.row_mut(0);
        self.rows.input.project(self.isa, &self.member, matrix, Effect::Replace, logits);
    }

    fn logits(&mut self) -> Option<&[i32]> {
        let logits = self.rows.logits.row_mut(0);
        self.member.collect(logits, &[])?;
        Some(&logits[..self.weights.shape().vocabulary])
    }

    /// A piece is one key head.
    fn rotate_and_attend(&mut self, heads: &[Mutex<&mut Head>], ahead: &[Matrix]) -> Option<()> {
        let (isa, shape, slot) = (self.isa, self.weights.shape(), self.slot);
        let (means, projected) = self.rows.product.row_mut(0).split_at_mut(shape.query_width());
        let newest = Newest { isa, shape, slot, rotations: self.rows.rotations.row(0), projected };
        self.member.contribute(means, shape.group_width(), |columns, means| {
            let number = columns.start / shape.group_width();
            let mut head = heads[number].lock().unwrap_or_else(PoisonError::into_inner);
            newest.attend(number, &mut head, means);
        });
        self.member.collect(means, ahead)?;
        self.rows.input.set(isa, means);
        Some(())
    }

    /// A piece is some gates and their operands, so only half as many numbers change hands.
    fn project_and_activate(&mut self, gate: Matrix, up: Matrix, ahead: &[Matrix]) -> Option<()> {
        let (isa, Rows { input, product, .. }) = (self.isa, &mut self.rows);
        let activations = &mut product.row_mut(0)[..gate.rows()];
        self.member.contribute(activations, PANEL_ROWS, |rows, activations| {
            input.activate(isa, gate.slice(rows.clone()), up.slice(rows), activations);
        });
        self.member.collect(activations, ahead)?;
        input.set(isa, activations);
        Some(())
    }
}

fn halves(matrix: Matrix) -> (Matrix, Matrix) {
    let half = matrix.rows() / 2;
    (matrix.slice(0..half), matrix.slice(half..matrix.rows()))
}
