//! One position, node by node, and the passage between the engine's memory and the VM's.

use bytemuck::{cast_slice, pod_collect_to_vec};
use tollgate_merkle::{Tree, leaf_at};
use tollgate_vm::{Header, Machine, NodeIndex, Prover, Ram, Segment, Token};

use super::edit::{Edit, Tampering};
use super::steps::Stepper;
use crate::{Engine, Run, Scratch};

/// A run at a boundary within one position, or at its end.
pub struct Position<'a> {
    engine: &'a Engine,
    run: &'a mut Run,
    tampering: Option<&'a Tampering>,
    index: usize,
    next: NodeIndex,
    scratch: Scratch,
}

impl<'a> Position<'a> {
    /// The start of the first position that `run` has not done.
    pub fn enter(engine: &'a Engine, run: &'a mut Run, tampering: Option<&'a Tampering>) -> Self {
        let (model, index) = (engine.model(), run.position());
        let (next, scratch) =
            (model.shape().first_node(index), Scratch::zero(model.scratch_layout()));
        Self { engine, run, tampering, index, next, scratch }
    }

    /// Runs the nodes before `boundary`.
    pub fn advance_to(&mut self, boundary: NodeIndex) {
        while self.next < boundary {
            match self.tampering.filter(|tampering| tampering.edit.node == self.next) {
                Some(tampering) => self.apply_edited(tampering),
                None => self.engine.apply(self.run, &mut self.scratch, self.next),
            }
            self.next.0 += 1;
        }
    }

    /// The memory as the VM has it, with room for all that the position writes.
    pub fn ram(&self) -> Ram {
        let mut ram = Ram::default();
        self.write(&mut ram);
        ram
    }

    /// [`Self::ram`], into one that is at hand.
    pub fn write(&self, ram: &mut Ram) {
        let (model, run) = (self.engine.model(), &*self.run);
        let mut header = Header::new(run.task());
        (header.output_len, header.finished) =
            (run.output().len() as u32, run.is_finished().into());
        let row = match self.index < run.cache_rows() {
            true => run.cache_row(self.index),
            false => vec![0; model.cache_layout().row_bytes / size_of::<i16>()],
        };
        ram.set(Segment::Prompt, cast_slice(run.prompt()));
        ram.set(Segment::Header, &header.to_leaf());
        ram.set(Segment::Output, cast_slice(&[run.output(), &[0]].concat()));
        ram.set(Segment::Cache, cast_slice(&row));
        ram.set(Segment::Scratch, &self.scratch.to_bytes(model.scratch_layout()));
    }

    /// The engine runs the node in any case, as it keeps the run's count of positions.
    fn apply_edited(&mut self, Tampering { edit, effect }: &Tampering) {
        let before = effect.get().is_none().then(|| self.ram());
        self.engine.apply(self.run, &mut self.scratch, self.next);
        let mut ram = self.ram();
        if let Some(before) = before {
            _ = effect.set(self.edited(before, *edit).differences(&ram));
        }
        for &(segment, index, leaf) in effect.get().into_iter().flatten() {
            ram.get_mut(segment).as_chunks_mut().0[index] = leaf;
        }
        self.load(&ram);
    }

    /// The memory after the node that has just been run, had `edit` happened in it. Only an edit
    /// between steps needs the VM.
    fn edited(&self, before: Ram, edit: Edit) -> Ram {
        let model = self.engine.model();
        if edit.step == Edit::END {
            let mut ram = self.ram();
            edit.apply(model, self.run.prompt().len(), &mut ram);
            return ram;
        }
        // No root is asked for, so any tree will do.
        let row_depth = model.cache_layout().row_depth();
        let tree = Tree::new(&[], row_depth, row_depth);
        let mut prover = Prover { machine: Machine::entering(edit.node), ram: before };
        let stepper = Stepper::new(model, self.run, &tree, edit.node, Some(edit));
        stepper.run(&mut prover, 0..model.graph().steps(edit.node));
        prover.ram
    }

    fn load(&mut self, ram: &Ram) {
        let header = Header::from_leaf(leaf_at(ram.get(Segment::Header), 0));
        let output: Vec<Token> = pod_collect_to_vec(ram.get(Segment::Output));
        let output = &output[..header.output_len as usize];
        self.run.set_cache_row(self.index, &pod_collect_to_vec(ram.get(Segment::Cache)));
        self.run.set_output(output, header.finished != 0);
        self.scratch =
            Scratch::from_bytes(self.engine.model().scratch_layout(), ram.get(Segment::Scratch));
    }
}
