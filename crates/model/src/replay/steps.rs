//! Phase two of a game: the machine between the steps of one node.

use std::ops::Range;

use tollgate_merkle::{Root, Tree};
use tollgate_vm::{Machine, NodeIndex, Prover, Rom, StepIndex};

use super::record::Record;
use super::{Edit, Replay};
use crate::{Model, Run};

/// The machine before a step.
pub struct Checkpoint {
    node: NodeIndex,
    step: u32,
    pub prover: Prover,
}

impl Replay {
    /// The root of the machine before each of `steps` of `node`. Past its halt it stays halted.
    ///
    /// # Panics
    /// If the steps are not in ascending order.
    pub fn step_roots(&mut self, node: NodeIndex, steps: &[StepIndex]) -> Vec<Root> {
        assert!(steps.is_sorted(), "steps are taken in order");
        // Cuts are evenly spaced, so this is about where the interval that they cut begins.
        let mut at = match *steps {
            [] => return Vec::new(),
            [only] => only.0,
            [first, second, ..] => first.0.saturating_sub(second.0 - first.0).saturating_sub(1),
        };
        self.complete();
        let from = self.resume(node, at);
        let (stepper, mut prover) = (&self.record.stepper(node), from.prover);
        stepper.run(&mut prover, from.step..at);
        self.checkpoint = Some(Checkpoint { node, step: at, prover: prover.clone() });
        let legs = steps.iter().map(|step| {
            let leg = std::mem::replace(&mut at, step.0)..step.0;
            move |prover: &mut Prover| stepper.run(prover, leg)
        });
        prover.roots_after(stepper.rom(), legs)
    }

    /// The proof of `step` of `node`, from the root before it.
    pub fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.complete();
        let Checkpoint { step: from, mut prover, .. } = self.resume(node, step.0);
        let stepper = self.record.stepper(node);
        stepper.run(&mut prover, from..step.0);
        prover.prove(stepper.rom(), self.record.model().weights().tree())
    }

    /// A machine on its way to `step` of `node`.
    fn resume(&mut self, node: NodeIndex, step: u32) -> Checkpoint {
        let at_hand = self.checkpoint.take().filter(|at| at.node == node && at.step <= step);
        at_hand.unwrap_or_else(|| {
            let boundary = self.record.clamp(node);
            let position = self.record.model().shape().node(boundary).position;
            let ram = self.record.revisit(position, |mut inside, _| {
                inside.advance_to(boundary);
                inside.ram()
            });
            Checkpoint { node, step: 0, prover: Prover { machine: Machine::entering(node), ram } }
        })
    }
}

impl Record {
    fn stepper(&self, node: NodeIndex) -> Stepper<'_> {
        let edit =
            self.edit().filter(|edit| edit.node == node && self.clamp(NodeIndex(u32::MAX)) > node);
        Stepper::new(self.model(), &self.run, self.tree(), node, edit)
    }
}

/// What the steps of one node read, and the edit if it is in that node.
pub struct Stepper<'a> {
    model: &'a Model,
    run: &'a Run,
    rows: usize,
    cache_tree: &'a Tree,
    edit: Option<Edit>,
}

impl<'a> Stepper<'a> {
    pub fn new(
        model: &'a Model,
        run: &'a Run,
        cache_tree: &'a Tree,
        node: NodeIndex,
        edit: Option<Edit>,
    ) -> Self {
        let rows = model.shape().node(node).position.min(run.position());
        Self { model, run, rows, cache_tree, edit }
    }

    /// Takes `prover` through `steps`, and makes the edit if it falls among them.
    pub fn run(&self, prover: &mut Prover, steps: Range<u32>) {
        let mut left = steps.end - steps.start;
        let is_due = |edit: &Edit| edit.step.0 >= steps.start && prover.machine != Machine::HALTED;
        if let Some(edit) = self.edit.filter(is_due) {
            left -= prover.run(self.rom(), left.min((edit.step.0 - steps.start).saturating_add(1)));
            if edit.step.0 < steps.end || prover.machine == Machine::HALTED {
                edit.apply(self.model, self.run.prompt().len(), &mut prover.ram);
            }
        }
        prover.run(self.rom(), left);
    }

    fn rom(&self) -> Rom<'_> {
        Rom {
            image: self.model.image(),
            program: self.model.program(),
            weights: self.model.weights().bytes().as_chunks().0,
            cache_tree: self.cache_tree,
            rows: self.rows,
            past: self.run.past(),
        }
    }
}
