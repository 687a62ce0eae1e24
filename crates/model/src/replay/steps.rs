//! Phase two of a game: the machine between the steps of one node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use bytemuck::cast_slice;
use tollgate_merkle::{LEAF_BYTES, Leaf, Root, leaf_at};
use tollgate_vm::{Machine, NodeIndex, Past, Prover, Ram, Rom, StepIndex};

use super::Replay;
use super::record::Record;
use crate::Op;

/// The machine before a step.
pub struct Checkpoint {
    node: NodeIndex,
    step: u32,
    pub prover: Prover,
}

impl Checkpoint {
    /// Before the first step of `node`.
    pub fn entering(node: NodeIndex, ram: Ram) -> Self {
        Self { node, step: 0, prover: Prover { machine: Machine::entering(node), ram } }
    }
}

/// One layer's part of the rows before a position: all that a node reads of them. It is on the host,
/// whichever backend has the cache.
#[derive(Default)]
pub struct Earlier {
    /// The node that it is for.
    node: Option<NodeIndex>,
    /// Where a part begins within its row, and its length, in leaves.
    first_leaf: usize,
    leaves: usize,
    parts: Vec<i16>,
}

impl Earlier {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.parts[..])
    }
}

impl Past for Earlier {
    fn leaf(&self, row: usize, index: usize) -> Leaf {
        match index.checked_sub(self.first_leaf).filter(|&within| within < self.leaves) {
            Some(within) => leaf_at(cast_slice(&self.parts), row * self.leaves + within),
            None => [0; LEAF_BYTES],
        }
    }
}

/// A proof's path hashes the whole row around a leaf. This has the rows that it has been given, and notes
/// those that it lacks.
struct WholeRows<'a> {
    earlier: &'a dyn Past,
    rows: &'a RefCell<BTreeMap<usize, Vec<i16>>>,
}

impl Past for WholeRows<'_> {
    fn leaf(&self, row: usize, index: usize) -> Leaf {
        match &self.rows.borrow_mut().entry(row).or_default()[..] {
            [] => self.earlier.leaf(row, index),
            whole => leaf_at(cast_slice(whole), index),
        }
    }
}

impl Replay {
    /// Runs one more batch of what the roots between the steps of `node` need, and says whether more may
    /// be left.
    pub fn prepare_steps(&mut self, node: NodeIndex) -> bool {
        let position = self.model().shape().node(node).position;
        let has_machine = self.has_focus(position) || self.checkpoint_for(node, u32::MAX);
        let has_past = self.layer_read_by(node).is_none() || self.earlier.node == Some(node);
        self.record.advance(position) || !(has_machine && has_past) && self.recall(position)
    }

    /// The same, for the proof of any of its steps.
    pub fn prepare_proof(&mut self, node: NodeIndex) -> bool {
        let position = self.model().shape().node(node).position;
        self.prepare_steps(node) || self.layer_read_by(node).is_some() && self.recall(position)
    }

    /// The root of the machine before each of `steps` of `node`. Past its halt it stays halted.
    ///
    /// # Panics
    /// If the steps are not in ascending order.
    pub fn step_roots(&mut self, node: NodeIndex, steps: &[StepIndex]) -> Vec<Root> {
        assert!(steps.is_sorted(), "steps are taken in order");
        // Cuts are evenly spaced, so this is about where the interval that they cut begins.
        let start = match *steps {
            [] => return Vec::new(),
            [only] => only.0,
            [first, second, ..] => first.0.saturating_sub(second.0 - first.0).saturating_sub(1),
        };
        // A pick leaves the checkpoint exactly where the interval begins.
        let kept = self.checkpoint.as_ref().filter(|_| self.checkpoint_for(node, steps[0].0));
        let start = kept.map_or(start, |kept| kept.step.max(start));
        let checkpoint = self.machine_before(node, start);
        let mut prover = self.checkpoint.insert(checkpoint).prover.clone();
        let rows = self.gather(node);
        let mut timeline = self.take_timeline(node);
        let _core = self.record.engine.occupy_core();
        prover.roots_after(&mut timeline, legs(self.gathered(rows), start, steps))
    }

    /// [`Self::agreed_nodes`], for its roots at `steps` of `node`. It runs from `start` to a little beyond
    /// the first false one, and keeps the machine at the last true one.
    ///
    /// # Panics
    /// If the steps do not ascend from `start`.
    pub fn agreed_steps(
        &mut self,
        node: NodeIndex,
        StepIndex(start): StepIndex,
        steps: &[StepIndex],
        agreeing: impl Fn(usize, &[Root]) -> usize,
    ) -> usize {
        let mut prover = self.machine_before(node, start).prover;
        let rows = self.gather(node);
        let mut timeline = self.take_timeline(node);
        let core = self.record.engine.occupy_core();
        let legs = legs(self.gathered(rows), start, steps);
        let agreed = prover.run_while_agreed(&mut timeline, legs, agreeing);
        drop(core);
        self.leave_timeline(node, timeline);
        let step = steps[..agreed].last().map_or(start, |step| step.0);
        self.checkpoint = Some(Checkpoint { node, step, prover });
        agreed
    }

    /// The proof of `step` of `node`, from the root before it.
    pub fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        let checkpoint = self.machine_before(node, step.0);
        let proof = self.prove_next(node, &checkpoint.prover);
        self.checkpoint = Some(checkpoint);
        proof
    }

    /// The proof of the next step of `prover`, which is somewhere in `node`.
    pub fn prove_next(&mut self, node: NodeIndex, prover: &Prover) -> Vec<u8> {
        let (model, rows) = (self.record.engine.model().clone(), RefCell::default());
        loop {
            let rom = self.rom(node);
            let past = &WholeRows { earlier: rom.past, rows: &rows };
            let proof = prover.clone().prove(Rom { past, ..rom }, model.weights().tree());
            let mut rows = rows.borrow_mut();
            let Some((&row, lacking)) = rows.iter_mut().find(|(_, row)| row.is_empty()) else {
                return proof;
            };
            let Record { engine, run, .. } = &mut self.record;
            let keys_and_values = engine.read(run, row..row + 1, 0..model.shape().layers);
            *lacking = model.cache_layout().whole_row(&keys_and_values, run.sample(row));
        }
    }

    /// All that the steps of `node` can read but not change.
    pub fn rom(&mut self, node: NodeIndex) -> Rom<'_> {
        let rows = self.gather(node);
        self.gathered(rows)
    }

    /// Gathers what `node` reads of the earlier rows, and says how many those are.
    fn gather(&mut self, node: NodeIndex) -> usize {
        let rows = self.position_reached(node);
        if self.earlier.node != Some(node) {
            let leaves = self.model().cache_layout().layer_bytes / LEAF_BYTES;
            self.earlier = self.layer_read_by(node).map_or_else(Earlier::default, |layer| {
                let parts =
                    self.record.engine.read(&mut self.record.run, 0..rows, layer..layer + 1);
                Earlier { node: Some(node), first_leaf: layer * leaves, leaves, parts }
            });
        }
        rows
    }

    fn gathered(&self, rows: usize) -> Rom<'_> {
        let model = self.model();
        Rom {
            image: model.image(),
            program: model.program(),
            weights: model.weights().bytes().as_chunks().0,
            cache_tree: self.record.tree(),
            rows,
            past: &self.earlier,
        }
    }

    /// The layer that `node` reads of the earlier rows, if it reads any.
    fn layer_read_by(&self, node: NodeIndex) -> Option<usize> {
        let op = self.model().weights().op(node);
        op.cache_layer().filter(|_| !matches!(op, Op::Rotate { .. }))
    }

    fn checkpoint_for(&self, node: NodeIndex, step: u32) -> bool {
        self.checkpoint.as_ref().is_some_and(|at| at.node == node && at.step <= step)
    }

    /// The machine before `step` of `node`. It uses the checkpoint up.
    fn machine_before(&mut self, node: NodeIndex, step: u32) -> Checkpoint {
        let is_at_hand = self.checkpoint_for(node, step);
        let from = self.checkpoint.take().filter(|_| is_at_hand).unwrap_or_else(|| {
            let (boundary, mut ram) = (self.record.reach_node(node), Ram::default());
            self.walk(self.model().shape().node(boundary).position, &[boundary], |record, at| {
                at.write(record.engine.model(), &record.run, &mut ram);
                ControlFlow::Continue(())
            });
            Checkpoint::entering(node, ram)
        });
        let mut prover = from.prover;
        let rows = self.gather(node);
        let _core = self.record.engine.occupy_core();
        prover.run(self.gathered(rows), step - from.step);
        Checkpoint { node, step, prover }
    }
}

/// What takes a prover from `start` to each of `steps` in turn.
fn legs(
    rom: Rom<'_>,
    mut start: u32,
    steps: &[StepIndex],
) -> impl Iterator<Item = impl FnOnce(&mut Prover)> {
    steps.iter().map(move |step| {
        let leg = step.0 - std::mem::replace(&mut start, step.0);
        move |prover: &mut Prover| _ = prover.run(rom, leg)
    })
}
