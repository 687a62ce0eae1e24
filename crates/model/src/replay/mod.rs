//! The root at any node or step of a run, and the proof of any step, from its task alone.
//!
//! A replay keeps only what outlives a position: the cache and the output. Both only grow, and
//! scratch is zero between positions, so the memory at the start of any position is a prefix of
//! what is kept. To look inside a position it runs that one again, natively and node by node; to
//! look inside a node, in the VM.
//!
//! Where memory is short it can shed the cache too, and keep a root for each row. Roots between
//! positions need no more, and a look inside one needs only the rows before it.

mod edit;
mod nodes;
mod position;
mod record;
mod steps;

use std::ops::Range;
use std::sync::Arc;

use tollgate_merkle::Root;
use tollgate_vm::{NodeIndex, Task, Token};

pub use self::edit::{Edit, Word};
use self::record::Record;
use self::steps::Checkpoint;
use crate::{Engine, Model, Run, TaskError};

/// A run that can be examined at any point. It does no work until it is asked.
pub struct Replay {
    record: Record,
    /// Where the last question about steps began. A game's next one lies within its last.
    checkpoint: Option<Checkpoint>,
}

/// Why there is no such run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplayError {
    /// The model cannot run the task.
    #[error(transparent)]
    Task(#[from] TaskError),
    /// The edit names a word that its position does not write.
    #[error("the edit's position writes no such word; take one from `Model::results`")]
    NoSuchWord,
}

impl Replay {
    /// The true run of `task`, over as many positions as an answer of `claimed` tokens has.
    ///
    /// The claimed tokens are only a guess, which lets a right answer be checked in batches. From
    /// the first wrong one on the run decodes its own.
    pub fn new(
        model: Arc<Model>,
        task: &Task,
        prompt: &[Token],
        claimed: &[Token],
    ) -> Result<Self, ReplayError> {
        let mut run = Run::new(&model, task.clone(), prompt.to_vec())?;
        run.expect(claimed.to_vec());
        let positions = prompt.len() + claimed.len() - 1;
        Ok(Self { record: Record::new(model, run, positions, None), checkpoint: None })
    }

    /// The whole of `run`, which `engine` finishes and hashes. Nothing is done again.
    pub fn of_run(engine: &Engine, mut run: Run) -> Self {
        engine.finish(&mut run);
        let mut record = Record::new(engine.model().clone(), run, usize::MAX, None);
        record.stop(engine);
        Self { record, checkpoint: None }
    }

    /// The run of `task` in which `edit` happens and all else is right, up to its own end. A
    /// `guess` at its output changes nothing but the speed, and may be empty.
    pub fn edited(
        model: Arc<Model>,
        task: &Task,
        prompt: &[Token],
        guess: &[Token],
        edit: Edit,
    ) -> Result<Self, ReplayError> {
        edit.locate(&model, prompt.len()).ok_or(ReplayError::NoSuchWord)?;
        let mut run = Run::new(&model, task.clone(), prompt.to_vec())?;
        run.expect(guess.to_vec());
        Ok(Self { record: Record::new(model, run, usize::MAX, Some(edit)), checkpoint: None })
    }

    /// Runs one more batch of positions, and says whether any are left. Every other method runs
    /// what is left by itself; this one lets a caller give up halfway.
    pub fn advance(&mut self) -> bool {
        self.record.advance()
    }

    /// [`advance`](Self::advance), and then on through whatever has been shed that questions about
    /// `nodes` will need.
    pub fn prepare(&mut self, nodes: Range<NodeIndex>) -> bool {
        let shape = self.record.model().shape();
        let position = shape.node(nodes.start).position;
        let is_inside = nodes.end <= shape.first_node(position + 1);
        self.advance() || is_inside && self.record.recall(position)
    }

    /// Gives up most of its memory. No answer changes, but one about the inside of a position then
    /// takes a prefill of those before it.
    pub fn shed(&mut self) {
        self.checkpoint = None;
        self.record.shed();
    }

    /// The tokens that the run produces.
    pub fn output(&mut self) -> &[Token] {
        self.complete();
        self.record.run.output()
    }

    /// Those that it has produced so far. This runs nothing.
    pub fn output_so_far(&self) -> &[Token] {
        self.record.run.output()
    }

    /// The root of the cache at the end.
    pub fn cache_root(&mut self) -> Root {
        self.complete();
        self.record.tree().root()
    }

    /// The root of the memory at the end. A claim is right exactly if it states this one.
    pub fn root(&mut self) -> Root {
        self.node_roots(&[NodeIndex(u32::MAX)])[0]
    }

    /// The memory that it holds, apart from the model's.
    pub fn bytes(&self) -> usize {
        let checkpoint = self.checkpoint.as_ref().map_or(0, |at| at.prover.ram.bytes());
        size_of::<Self>() + self.record.bytes() + checkpoint
    }

    fn complete(&mut self) {
        while self.advance() {}
    }
}
