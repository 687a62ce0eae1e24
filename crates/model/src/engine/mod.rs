//! The specification at native speed.
//!
//! Every scale belongs to one token and every sum wraps. So the engine may batch, thread and
//! vectorise as it likes, and still leave the bytes that the reference leaves.
//!
//! The forward pass is [`Batch::forward`]. [`lone`] has a second, for one position on many threads.
//! Both are made of [`elementwise`], [`attention`] and the [kernels](crate::kernels)' one product.

mod attention;
mod batch;
mod cache;
mod commitment;
mod elementwise;
mod grid;
mod lone;
mod run;
mod saturation;
mod shares;
mod threads;

use std::sync::Arc;

use tollgate_vm::{NodeIndex, Sampling, Task, Token, tokens_root};

use self::batch::{BAND, Batch};
pub use self::commitment::Commitment;
pub use self::run::{Run, TaskError};
pub use self::saturation::{Format, Saturation, Tally};
use self::threads::{Pass, Threads};
use crate::kernels::{Isa, Kernels, product_cycles};
use crate::model::Model;
use crate::spec::graph::NodeKind;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::memory::Scratch;

/// A model, a set of kernels and some threads. Clones share the threads.
#[derive(Clone)]
pub struct Engine {
    model: Arc<Model>,
    isa: Isa,
    threads: Threads,
}

/// One position in a batch.
#[derive(Clone, Copy)]
struct Slot {
    /// An index into the batch's runs.
    run: usize,
    position: usize,
    token: Token,
}

impl Engine {
    /// With one thread, the work is done on the caller's, and an engine costs nothing to make.
    /// Kernels that [are not available](Kernels::is_available) give way to the scalar ones.
    pub fn new(model: Arc<Model>, kernels: Kernels, threads: usize) -> Self {
        let isa = Isa::detect(kernels).unwrap_or(Isa::Scalar);
        Self { model, isa, threads: Threads::new(threads) }
    }

    /// The model that it runs.
    pub fn model(&self) -> &Arc<Model> {
        &self.model
    }

    /// The size of batch beyond which a position gets no cheaper.
    pub fn batch_positions(&self) -> usize {
        BAND * self.threads.count().div_ceil(2).min(4)
    }

    /// Does one batch: a position of each unfinished run, and then, first come first served and
    /// up to `max_positions` in all, further positions whose tokens are known or expected.
    ///
    /// To abandon a run, drop it.
    pub fn advance(&self, runs: &mut [&mut Run], max_positions: usize) {
        let (slots, samplers) = plan(runs, max_positions);
        if slots.is_empty() {
            return;
        }
        self.make_room(runs, &slots);
        let tokens = self.forward(runs, &slots, samplers);

        for slot in &slots[samplers..] {
            runs[slot.run].finish_position(slot.position);
        }
        for (slot, token) in slots.iter().zip(tokens) {
            let run = &mut runs[slot.run];
            // After a wrong guess, or the end, the run's remaining slots were work for nothing.
            let is_next = run.position() == slot.position && !run.is_finished();
            if is_next && run.token(slot.position) == slot.token {
                run.push_output(token);
                run.finish_position(slot.position);
            }
        }
        runs.iter_mut().for_each(|run| run.cache.resize(run.position()));
    }

    /// Takes `slots` through the graph, and returns the tokens of the `samplers` that come first.
    fn forward(&self, runs: &mut [&mut Run], slots: &[Slot], samplers: usize) -> Vec<Token> {
        if let (&[slot], 1) = (slots, samplers) {
            let pass = self.begin_pass(1);
            if pass.threads() > 1 {
                return vec![lone::decode(self, &pass, runs[slot.run], slot)];
            }
        }
        let mut batch = Batch::new(self, runs, slots, samplers);
        batch.forward();
        batch.sample()
    }

    /// Begins to take so many `slots` through the graph.
    fn begin_pass(&self, slots: usize) -> Pass<'_> {
        self.threads.begin_pass(product_cycles(self.model.weights().bytes().len(), slots))
    }

    /// Gives each slot a row of its run's cache. A cache that grows is copied to fresh memory, whose
    /// first touch is slow, so one thread doing it all would hold up the rest.
    fn make_room(&self, runs: &mut [&mut Run], slots: &[Slot]) {
        let mut ends: Vec<_> = runs.iter().map(|run| run.position()).collect();
        slots.iter().for_each(|slot| ends[slot.run] += 1);
        let growth = runs.iter().zip(&ends).map(|(run, &end)| {
            let panels = |positions: usize| positions.div_ceil(PANEL_ROWS);
            if panels(end) > panels(run.position()) { end } else { 0 }
        });
        let shape = self.model.shape();
        let cycles = growth.sum::<usize>() * shape.layers * shape.kv_width() * 4;
        let pieces = runs.iter_mut().zip(ends).flat_map(|(run, end)| run.cache.resizing(end));
        self.threads.begin_pass(cycles).for_each(cycles, pieces, |piece| piece());
    }

    /// Advances `run` until the stop rule fires.
    pub fn finish(&self, run: &mut Run) {
        while !run.is_finished() {
            self.advance(&mut [run], self.batch_positions());
        }
    }

    /// Takes `run` and its `scratch` from boundary `index`, where they must be, to the next.
    pub fn apply(&self, run: &mut Run, scratch: &mut Scratch, index: NodeIndex) {
        let (shape, node) = (self.model.shape(), self.model.shape().node(index));
        let position = node.position;
        if run.is_finished() || node.kind.serves_sampling() && run.sampled_at(position).is_none() {
            return;
        }
        run.cache.extend(position + 1);
        match node.kind {
            NodeKind::Sample => {
                let logits = &scratch.logits[..shape.vocabulary];
                run.push_output(run.sampler(position).sample(self.isa, logits));
            }
            NodeKind::Finish => {
                run.finish_position(position);
                *scratch = Scratch::zero(self.model.scratch_layout());
            }
            _ => {
                let slot = Slot { run: 0, position, token: run.token(position) };
                Batch::new(self, &mut [run], &[slot], 1).apply(node, scratch);
            }
        }
    }

    /// Makes the cache of `run` reach one batch further toward `rows`, from the tokens that it has.
    /// Nothing is sampled, so this is as quick as reading a prompt.
    pub(crate) fn refill(&self, run: &mut Run, rows: usize) {
        let positions = (run.cache_rows()..rows).take(self.batch_positions());
        let slot = |position| Slot { run: 0, position, token: run.token(position) };
        let slots: Vec<_> = positions.map(slot).collect();
        run.cache.extend(run.cache_rows() + slots.len());
        Batch::new(self, &mut [run], &slots, 0).forward();
    }

    /// What the import had to clamp of the weights.
    pub fn weights_saturation(&self) -> Saturation {
        let mut saturation = Saturation::default();
        saturation.count_weights(self.model.weights());
        saturation
    }

    /// Shows `observe` each position of `tokens` in turn, with its logits for the next token.
    /// Every number on the way is counted in `saturation`.
    pub fn score(
        &self,
        tokens: &[Token],
        saturation: &mut Saturation,
        mut observe: impl FnMut(usize, &[i32]),
    ) -> Result<(), TaskError> {
        self.model.shape().check_prompt(tokens, 0)?;
        let (prompt_len, prompt_root) = (tokens.len() as u32, tokens_root(tokens));
        let (sampling, stop) = (Sampling::GREEDY, Vec::new());
        let task = Task { prompt_len, prompt_root, sampling, stop, max_tokens: 1 };
        let runs = &mut [&mut Run::start(self.model.shape(), task, tokens.to_vec())];
        runs[0].cache.resize(tokens.len());
        let slot = |(position, &token)| Slot { run: 0, position, token };
        let slots: Vec<_> = tokens.iter().enumerate().map(slot).collect();
        for slots in slots.chunks(self.batch_positions()) {
            let mut batch = Batch::new(self, runs, slots, slots.len());
            batch.survey(saturation);
            for (index, slot) in slots.iter().enumerate() {
                observe(slot.position, batch.logits(index));
            }
        }
        Ok(())
    }
}

/// Chooses a batch's slots. Those that sample come first, and their number is returned too.
fn plan(runs: &[&mut Run], max_positions: usize) -> (Vec<Slot>, usize) {
    let unfinished = runs.iter().filter(|run| !run.is_finished()).count();
    let mut spare = max_positions.saturating_sub(unfinished);
    let (mut samplers, mut others) = (Vec::new(), Vec::new());
    for (index, run) in runs.iter().enumerate() {
        let mut position = run.position();
        for token in run.upcoming().take(spare.saturating_add(1)) {
            let slots =
                if run.sampled_at(position).is_some() { &mut samplers } else { &mut others };
            slots.push(Slot { run: index, position, token });
            position += 1;
        }
        spare -= (position - run.position()).saturating_sub(1);
    }
    let count = samplers.len();
    samplers.append(&mut others);
    (samplers, count)
}
