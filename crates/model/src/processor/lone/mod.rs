//! One position, on many threads.
//!
//! With a single position a step takes a few microseconds, and handing it to helpers and getting it
//! back takes as long again. So here nobody hands out anything. Every thread goes through the whole
//! graph with a scratch of its own, repeats the cheap nodes, and shares only the costly ones.

mod exchange;
mod input;
mod plan;

use std::cell::Cell;
use std::sync::{Mutex, PoisonError};

use tollgate_kernels::{Isa, vectorised};

use self::exchange::{Exchange, Member};
use self::input::{Input, piece_among};
pub use self::plan::Plan;
use self::plan::Step;
use super::attention::Newest;
use super::cache::{Cache, Head};
use super::elementwise::{self, Effect};
use super::grid::Grid;
use super::threads::Pass;
use super::{Processor, Slot};
use crate::backend::Sampler;
use crate::spec::experts::{self, Route};
use crate::spec::layout::{MatrixLayout, PANEL_ROWS};
use crate::spec::ops::{Spread, Target};
use crate::spec::sampling::Sample;
use crate::weights::{Matrix, Weights};

/// Takes `slot` from its token to the one that it samples.
pub fn decode(
    processor: &Processor,
    plan: &Plan,
    pass: &Pass,
    cache: &mut Cache,
    slot: Slot,
    sampler: Sampler,
) -> Sample {
    thread_local!(static EXCHANGE: Cell<Exchange> = Cell::default());
    thread_local!(static ROWS: Cell<Rows> = Cell::default());
    let (isa, weights) = (processor.isa, processor.model.weights());
    let heads: Vec<_> = cache.heads_mut().iter_mut().map(Mutex::new).collect();
    let mut exchange = EXCHANGE.take();
    exchange.reset(pass.threads(), plan.shared_results(weights.shape()));

    let sample = pass.on_each_thread(pass.threads(), |thread| {
        let (member, rows) = (exchange.enter(thread), ROWS.take());
        let mut walk = Walk { isa, weights, slot, member, rows };
        // Only the caller's thread needs the logits.
        let logits =
            walk.forward(plan, &heads).filter(|()| thread == 0).and_then(|()| walk.logits());
        let sample = logits.map(|logits| sampler.sample(isa, logits));
        ROWS.set(walk.rows);
        sample
    });
    EXCHANGE.set(exchange);
    sample.expect("only the caller ends a pass")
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
    fn forward(&mut self, plan: &Plan, heads: &[Mutex<&mut Head>]) -> Option<()> {
        let kv_heads = self.weights.shape().kv_heads;
        for (step, ahead) in plan.steps() {
            match step {
                Step::Embed { matrix, gains } => self.embed(matrix, gains),
                Step::AdjustHeads { biases, gains } => self.adjust_heads(biases, gains),
                Step::AddNormalised(gains) => self.add_normalised(gains),
                Step::Normalise(gains) => self.normalise(gains),
                Step::Project(matrix, Target::Product) => self.project(matrix, ahead)?,
                Step::Project(matrix, Target::Residual) => {
                    self.project_into_residual(matrix, ahead)?;
                }
                Step::Project(matrix, Target::Logits) => self.project_into_logits(matrix),
                Step::RotateAndAttend { layer, sinks } => {
                    let heads = &heads[layer * kv_heads..][..kv_heads];
                    self.rotate_and_attend(layer, sinks, heads, ahead)?;
                }
                Step::ProjectAndActivate { gate, up } => {
                    self.project_and_activate(&[gate], &[up], ahead)?;
                }
                Step::Experts { biases, matrices } => {
                    self.consult_experts(biases, matrices, ahead)?
                }
            }
        }
        Some(())
    }

    fn embed(&mut self, embedding: Matrix, gains: &[i32]) {
        let (weights, shape, rows) = (self.weights, self.weights.shape(), &mut self.rows);

        rows.residual.reshape(1, shape.padded_width());
        rows.product.reshape(1, shape.product_width());
        rows.logits.reshape(1, shape.padded_vocabulary());
        rows.rotations.reshape(1, shape.ropes() * shape.padded_head());
        elementwise::rotations(weights, self.slot.position, rows.rotations.row_mut(0));
        elementwise::embed(
            embedding,
            gains,
            shape.embedding_row(self.slot.token),
            rows.residual.row_mut(0),
        );
    }

    fn normalise(&mut self, gains: &[i32]) {
        let Rows { residual, input, product, .. } = &mut self.rows;
        let (shape, normalised) = (self.weights.shape(), &mut product.row_mut(0)[..gains.len()]);
        vectorised!(self.isa, elementwise::normalise(shape, residual.row(0), gains, normalised));
        input.set(self.isa, shape, normalised, gains.len());
    }

    fn adjust_heads(&mut self, biases: &[i32], gains: &[i32]) {
        let (shape, product) = (self.weights.shape(), self.rows.product.row_mut(0));
        vectorised!(self.isa, elementwise::adjust_heads(shape, biases, gains, product));
    }

    fn add_normalised(&mut self, gains: &[i32]) {
        let (product, residual) = (self.rows.product.row(0), self.rows.residual.row_mut(0));
        let shape = self.weights.shape();
        vectorised!(self.isa, elementwise::add_normalised(shape, product, gains, residual));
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
    fn rotate_and_attend(
        &mut self,
        layer: usize,
        sinks: &[i32],
        heads: &[Mutex<&mut Head>],
        ahead: &[Matrix],
    ) -> Option<()> {
        let (isa, shape, slot) = (self.isa, self.weights.shape(), self.slot);
        let (means, projected) = self.rows.product.row_mut(0).split_at_mut(shape.query_width());
        let newest = Newest {
            isa,
            shape,
            layer,
            sinks,
            slot,
            rotations: self.rows.rotations.row(0),
            projected,
        };
        self.member.contribute(means, shape.group_width(), |columns, means| {
            let number = columns.start / shape.group_width();
            let mut head = heads[number].lock().unwrap_or_else(PoisonError::into_inner);
            newest.attend(number, &mut head, means);
        });
        self.member.collect(means, ahead)?;
        self.rows.input.set(isa, shape, means, means.len());
        Some(())
    }

    fn consult_experts(
        &mut self,
        biases: &[i32],
        matrices: [(&MatrixLayout, &Spread); 3],
        ahead: &[Matrix],
    ) -> Option<()> {
        let (weights, shape) = (self.weights, self.weights.shape());
        let mut routes = vec![Route::default(); shape.active_experts()];
        let scores = &self.rows.product.row(0)[..shape.routed_experts()];
        experts::route(scores, biases, shape.extras.shared_experts.into(), &mut routes);
        let [gates, ups, downs] = matrices.map(|(matrix, spread)| {
            let own =
                |route: &Route| weights.matrix(matrix).slice(spread.rows_of(route.expert as usize));
            Vec::from_iter(routes.iter().map(own))
        });
        self.project_and_activate(&gates, &ups, &[])?;
        let Rows { residual, input, product, .. } = &mut self.rows;
        let results = &mut product.row_mut(0)[..routes.len() * shape.padded_width()];
        input.project_each(self.isa, &self.member, &downs, results);
        self.member.collect(results, ahead)?;
        vectorised!(self.isa, experts::mix(&routes, results, residual.row_mut(0)));
        Some(())
    }

    /// A piece is some gates and their operands, so only half as many numbers change hands.
    fn project_and_activate(
        &mut self,
        gates: &[Matrix],
        ups: &[Matrix],
        ahead: &[Matrix],
    ) -> Option<()> {
        let (isa, Rows { input, product, .. }) = (self.isa, &mut self.rows);
        let activation = self.weights.shape().architecture.activation;
        let activations = &mut product.row_mut(0)[..gates.len() * gates[0].rows()];
        self.member.contribute(activations, PANEL_ROWS, |rows, activations| {
            let [gate, up] = [gates, ups].map(|experts| piece_among(experts, rows.clone()).1);
            input.activate(isa, activation, gate, up, activations);
        });
        self.member.collect(activations, ahead)?;
        input.set(isa, self.weights.shape(), activations, gates[0].rows());
        Some(())
    }
}
