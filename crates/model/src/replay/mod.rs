//! The root at any node or step of a run, and the proof of any step, from its task alone.
//!
//! A replay keeps only what outlives a position: the cache and the output. Both only grow, and
//! scratch is zero between positions, so the memory at the start of any position is a prefix of
//! what is kept. To look inside a position it runs that one again, natively and node by node; to
//! look inside a node, in the VM. It never runs further than it has been asked about.
//!
//! Where memory is short it can shed the cache too. It then keeps what the rest of a game needs: a root
//! for each row ([`record`]), what the cache gave to the position in dispute ([`focus`]), and the machine
//! at the node in dispute ([`steps`]).

mod focus;
mod nodes;
mod record;
mod steps;

use std::ops::Range;

use tollgate_merkle::Root;
use tollgate_vm::{NodeIndex, Task, Timeline, Token};

use self::focus::Focus;
use self::record::Record;
use self::steps::{Checkpoint, Earlier};
use crate::{Engine, Model, Run, TaskError};

/// A run that can be examined at any point. It does no work until it is asked.
pub struct Replay {
    record: Record,
    /// The position that was last looked inside.
    focus: Option<Focus>,
    /// What the node that was last stepped through reads of the earlier rows.
    earlier: Earlier,
    /// Where the last question about steps began. A game's next one lies within its last.
    checkpoint: Option<Checkpoint>,
    /// What this move has hashed of a position.
    timeline: Option<(usize, Box<Timeline>)>,
}

impl Replay {
    /// The true run of `task`, over as many positions as an answer of `claimed` tokens has. Its steering
    /// follows the tokens in `prompt`.
    ///
    /// The claimed tokens are only a guess, which lets a right answer be checked in batches. From
    /// the first wrong one on the run decodes its own.
    pub fn new(
        engine: &Engine,
        task: &Task,
        prompt: &[Token],
        claimed: &[Token],
    ) -> Result<Self, TaskError> {
        let mut run = Run::new(engine.model(), task.clone(), prompt.to_vec())?;
        run.expect(claimed.to_vec());
        Ok(Self::of(Record::new(engine, run, task.prompt_len as usize + claimed.len() - 1)))
    }

    /// The whole of `run`, up to its own end. What it has done is not done again.
    pub fn of_run(engine: &Engine, run: Run) -> Self {
        Self::of(Record::new(engine, run, usize::MAX))
    }

    /// See [`Run::set_owner`].
    pub fn owned_by(mut self, owner: [u8; 32]) -> Self {
        self.record.run.set_owner(owner);
        self
    }

    fn of(record: Record) -> Self {
        Self { record, focus: None, earlier: Earlier::default(), checkpoint: None, timeline: None }
    }

    /// Has `engine` do whatever is asked from now on. It must have the same model.
    pub fn move_to(&mut self, engine: &Engine) {
        self.record.engine = engine.clone();
    }

    /// The model that it runs.
    pub fn model(&self) -> &Model {
        self.record.engine.model()
    }

    /// The run, as far as it has got.
    pub fn run(&self) -> &Run {
        &self.record.run
    }

    /// Runs one more batch of positions, and says whether any are left. Every other method runs
    /// what it needs by itself; this one lets a caller give up halfway.
    pub fn advance(&mut self) -> bool {
        self.record.advance(usize::MAX)
    }

    /// Runs one more batch of what the roots between `nodes` need, and says whether more may be left.
    pub fn prepare_nodes(&mut self, nodes: Range<NodeIndex>) -> bool {
        let shape = *self.model().shape();
        let position = shape.node(nodes.start).position;
        match nodes.end <= shape.first_node(position + 1) {
            true => {
                self.record.advance(position) || !self.has_focus(position) && self.recall(position)
            }
            false => self.record.advance(shape.node(nodes.end).position),
        }
    }

    /// The same, for the rows that `position` reads. It never runs the position itself.
    pub fn recall(&mut self, position: usize) -> bool {
        self.record.advance(position) || self.record.recall(position)
    }

    /// Gives up most of its memory. No answer changes, but one about the inside of another position
    /// than the last then takes a prefill of those before it.
    pub fn shed(&mut self) {
        self.record.shed();
        self.timeline = None;
    }

    /// Whether it has looked inside a position, and is not stepping through a node that reads the cache.
    /// Only such a node of that position would have it make its cache again.
    pub fn is_narrowed(&self) -> bool {
        self.focus.is_some() && !self.has_earlier_rows()
    }

    /// Whether the node that was last stepped through reads the earlier rows.
    pub fn has_earlier_rows(&self) -> bool {
        self.earlier.bytes() > 0
    }

    /// The tokens that the run produces.
    pub fn output(&mut self) -> &[Token] {
        self.record.reach(usize::MAX);
        self.record.run.output()
    }

    /// The root of the cache at the end.
    pub fn cache_root(&mut self) -> Root {
        self.record.reach(usize::MAX);
        self.record.tree().root()
    }

    /// The two children of that root, which no claim shows. An auditor passes an answer by opening them.
    pub fn cache_children(&mut self) -> [Root; 2] {
        self.record.reach(usize::MAX);
        self.record.tree().children()
    }

    /// The root of the memory at the end. A claim is right exactly if it states this one.
    pub fn root(&mut self) -> Root {
        self.node_roots(&[NodeIndex(u32::MAX)])[0]
    }

    /// The memory that it holds, apart from the model's.
    pub fn bytes(&self) -> usize {
        let checkpoint = self.checkpoint.as_ref().map_or(0, |at| at.prover.ram.bytes());
        let focus = self.focus.as_ref().map_or(0, Focus::bytes);
        let timeline =
            self.timeline.as_ref().map_or(0, |(_, it)| size_of::<Timeline>() + it.bytes());
        size_of::<Self>()
            + self.record.bytes()
            + focus
            + self.earlier.bytes()
            + checkpoint
            + timeline
    }

    /// A timeline of the position of `node`. It is the one that was last [left](Self::leave_timeline), if it can be.
    pub fn take_timeline(&mut self, node: NodeIndex) -> Box<Timeline> {
        let position = self.position_reached(node);
        let left = self.timeline.take().filter(|(of, _)| *of == position);
        let new = || Box::new(Timeline::new(self.model().image(), self.record.tree(), position));
        left.map_or_else(new, |(_, timeline)| timeline)
    }

    /// Keeps a timeline of the position of `node` for the rest of a move.
    pub fn leave_timeline(&mut self, node: NodeIndex, timeline: Box<Timeline>) {
        self.timeline = Some((self.position_reached(node), timeline));
    }

    /// Frees what only the move that it has just answered for could use.
    pub fn end_move(&mut self) {
        self.timeline = None;
    }

    /// Reaches the position of `node`, or the end of the run if that comes first.
    fn position_reached(&mut self, node: NodeIndex) -> usize {
        let boundary = self.record.reach_node(node);
        self.model().shape().node(boundary).position
    }

    fn has_focus(&self, position: usize) -> bool {
        self.focus.as_ref().is_some_and(|focus| focus.position == position)
    }
}
