//! The trace of a lie: an honest replay, patched at one step.
//!
//! The edit's position is gone through by hand, and the replay goes on from what comes out. So the
//! replay has the answers about every other position, and only those about this one are worked out here.

use tollgate_merkle::Leaf;
use tollgate_model::{Boundary, Engine, Replay};
use tollgate_player::{Agreeing, Trace};
use tollgate_protocol::{Image, Interval, NodeIndex, Root, StepIndex, Token};
use tollgate_vm::{Machine, Prover, Ram, Segment};

use crate::Edit;
use crate::edit::Patch;

/// A run in which at most one [`Edit`] happens, and all else is right.
pub struct EditedReplay {
    replay: Replay,
    /// The root that the order implies. A run on other inputs is passed off as starting there.
    pub(crate) start_root: Root,
    /// None if there is no edit, or if the run has turned out to stop before it.
    patch: Option<Patch>,
    /// Once the edit has been made, the leaves that it leaves otherwise than its node would.
    effect: Option<Vec<(Segment, usize, Leaf)>>,
    /// Once a game has come inside the edit's position, the root before each of its first nodes.
    roots: Vec<Root>,
    /// A node of that position, a step of it, and the machine before that step.
    checkpoint: Option<(NodeIndex, u32, Prover)>,
}

impl From<Replay> for EditedReplay {
    fn from(replay: Replay) -> Self {
        let start_root = replay.start_root();
        Self { replay, start_root, patch: None, effect: None, roots: Vec::new(), checkpoint: None }
    }
}

impl EditedReplay {
    /// There is none if the edit names a word that its position does not write.
    pub fn new(replay: Replay, edit: Edit) -> Option<Self> {
        let place = edit.locate(replay.model(), replay.run().prompt().len())?;
        Some(Self { patch: Some(Patch { edit, place }), ..replay.into() })
    }

    /// The tokens that the run produces.
    pub fn output(&mut self) -> &[Token] {
        self.make_edit();
        self.replay.output()
    }

    /// The root of the cache at the end.
    pub fn cache_root(&mut self) -> Root {
        self.make_edit();
        self.replay.cache_root()
    }

    /// Has `engine` do whatever is asked from now on. It must have the same model.
    pub fn move_to(&mut self, engine: &Engine) {
        self.replay.move_to(engine);
    }

    fn position_of(&self, node: NodeIndex) -> usize {
        self.replay.model().shape().node(node).position
    }

    /// The patch, if it is in the position of `node`.
    fn patch_around(&self, node: NodeIndex) -> Option<Patch> {
        self.patch.filter(|patch| self.position_of(patch.edit.node) == self.position_of(node))
    }

    fn make_edit(&mut self) {
        let Some(patch) = self.patch.filter(|_| self.effect.is_none()) else { return };
        match self.walk(patch, NodeIndex(u32::MAX), |_, _| {}) {
            Some(end) => self.replay.resume(end),
            None => self.patch = None,
        }
    }

    /// Goes through the edit's position as far as `end`, and shows `visit` the boundary before each node.
    fn walk(
        &mut self,
        patch: Patch,
        end: NodeIndex,
        mut visit: impl FnMut(&Replay, &Boundary),
    ) -> Option<Boundary> {
        let mut at = self.replay.enter(self.position_of(patch.edit.node))?;
        while at.next < end.min(self.replay.model().shape().first_node(at.position + 1)) {
            visit(&self.replay, &at);
            match at.next == patch.edit.node {
                true => self.apply_edited(patch, &mut at),
                false => self.replay.apply(&mut at),
            }
        }
        Some(at)
    }

    /// Only an edit between steps needs the VM, and only the first time.
    fn apply_edited(&mut self, patch: Patch, at: &mut Boundary) {
        let (Edit { node, step, .. }, before) = (patch.edit, ram(&self.replay, at));
        self.replay.apply(at);
        let mut after = ram(&self.replay, at);
        let effect = self.effect.get_or_insert_with(|| {
            let mut edited = Prover { machine: Machine::entering(node), ram: before };
            if step == Edit::END {
                edited.ram = after.clone();
                patch.apply(&mut edited.ram);
            } else {
                let steps = self.replay.model().graph().steps(node);
                patch.run(self.replay.rom(node), node, &mut edited, 0..steps);
            }
            edited.ram.differences(&after)
        });
        for &(segment, index, leaf) in &*effect {
            after.get_mut(segment).as_chunks_mut().0[index] = leaf;
        }
        at.read(self.replay.model(), &after);
    }

    /// The root before each node of the edit's position, up to `last`, which is after the edit. An honest
    /// challenger is going to the edit's node, so the machine there is kept too.
    fn look_inside(&mut self, patch: Patch, last: NodeIndex) {
        let node = patch.edit.node;
        let mut timeline = self.replay.take_timeline(node);
        let mut ram = Ram::default();
        let mut entry = Prover { machine: Machine::entering(node), ram: Ram::default() };
        let mut record = |replay: &Replay, at: &Boundary| {
            at.record(replay.model(), replay.run(), &mut ram, &mut timeline);
            if at.next == node {
                entry.ram = ram.clone();
            }
        };
        let at = self.walk(patch, last, &mut record).expect("the edit has been made");
        if self.position_of(at.next) == at.position {
            record(&self.replay, &at);
        }
        self.roots = timeline.take_roots();
        self.replay.leave_timeline(node, timeline);
        self.checkpoint = Some((node, 0, entry));
    }

    fn node_roots(&mut self, nodes: &[NodeIndex]) -> Vec<Root> {
        let mut roots = Vec::with_capacity(nodes.len());
        let patches: Vec<_> = nodes.iter().map(|&node| (node, self.patch_around(node))).collect();
        for group in patches.chunk_by(|a, b| a.1.is_some() == b.1.is_some()) {
            let nodes: Vec<_> = group.iter().map(|&(node, _)| node).collect();
            let first = self.replay.model().shape().first_node(self.position_of(nodes[0]));
            match group[0].1.filter(|_| nodes.iter().any(|&node| node != first)) {
                Some(patch) => {
                    let last = nodes[nodes.len() - 1];
                    if self.roots.len() <= (last.0 - first.0) as usize {
                        let lie = NodeIndex(patch.edit.node.0 + 1);
                        self.look_inside(
                            patch,
                            if last <= lie { lie } else { NodeIndex(u32::MAX) },
                        );
                    }
                    roots.extend(nodes.iter().map(|node| self.roots[(node.0 - first.0) as usize]));
                }
                None => roots.extend(self.replay.node_roots(&nodes)),
            }
        }
        roots
    }

    /// An honest opponent's first false root is the first after the edit, so later ones wait until they are needed.
    fn agreed_nodes(&mut self, interval: Interval, cuts: &[u32], agreeing: Agreeing) -> usize {
        let edited = self.patch.map_or(u32::MAX, |patch| patch.edit.node.0);
        let (likely, rest) =
            cuts.split_at(cuts.len().min(cuts.partition_point(|&it| it <= edited) + 1));
        match agreeing(0, &self.roots(interval, likely)) {
            agreed if agreed < likely.len() => agreed,
            agreed => agreed + agreeing(agreed, &self.roots(interval, rest)),
        }
    }

    /// The machine before `step` of a `node` in the edit's position. It uses the checkpoint up.
    fn machine_before(&mut self, patch: Patch, node: NodeIndex, step: u32) -> Prover {
        let at_hand = self.checkpoint.take().filter(|&(at, from, _)| at == node && from <= step);
        let (_, from, mut prover) = at_hand.unwrap_or_else(|| {
            let at = self.walk(patch, node, |_, _| {}).expect("the edit has been made");
            (node, 0, Prover { machine: Machine::entering(node), ram: ram(&self.replay, &at) })
        });
        patch.run(self.replay.rom(node), node, &mut prover, from..step);
        prover
    }

    /// Whether a move at `interval` can be made without the rows before the edit's position.
    fn is_at_hand(&self, interval: Interval) -> bool {
        match interval {
            Interval::Nodes { .. } => !self.roots.is_empty(),
            Interval::Steps { node, .. } => self.checkpoint.as_ref().is_some_and(|at| at.0 == node),
        }
    }
}

impl Trace for EditedReplay {
    fn advance(&mut self, interval: Interval) -> bool {
        if let Some(patch) = self.patch.filter(|_| self.effect.is_none()) {
            if !self.replay.recall(self.position_of(patch.edit.node)) {
                self.make_edit();
            }
            return true;
        }
        let (first, last) = match interval {
            Interval::Nodes { start, end } => (start, NodeIndex(end.0.saturating_sub(1))),
            Interval::Steps { node, .. } => (node, node),
        };
        match self.patch_around(first).and(self.patch_around(last)) {
            Some(_) => !self.is_at_hand(interval) && self.replay.recall(self.position_of(first)),
            None => Trace::advance(&mut self.replay, interval),
        }
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        self.make_edit();
        let Interval::Steps { node, start, .. } = interval else {
            return self.node_roots(&Vec::from_iter(cuts.iter().copied().map(NodeIndex)));
        };
        let Some(patch) = self.patch_around(node) else { return self.replay.roots(interval, cuts) };
        let start = cuts.iter().copied().fold(start.0, u32::min);
        let mut prover = self.machine_before(patch, node, start);
        self.checkpoint = Some((node, start, prover.clone()));
        let mut timeline = self.replay.take_timeline(node);
        prover.roots_after(&mut timeline, patch.legs(self.replay.rom(node), node, start, cuts))
    }

    fn agreed_roots(&mut self, interval: Interval, cuts: &[u32], agreeing: Agreeing) -> usize {
        self.make_edit();
        let Interval::Steps { node, start: StepIndex(start), .. } = interval else {
            return self.agreed_nodes(interval, cuts, agreeing);
        };
        let Some(patch) = self.patch_around(node) else {
            return self.replay.agreed_roots(interval, cuts, agreeing);
        };
        let mut prover = self.machine_before(patch, node, start);
        let mut timeline = self.replay.take_timeline(node);
        let legs = patch.legs(self.replay.rom(node), node, start, cuts);
        let agreed = prover.run_while_agreed(&mut timeline, legs, agreeing);
        self.replay.leave_timeline(node, timeline);
        self.checkpoint = Some((node, cuts[..agreed].last().copied().unwrap_or(start), prover));
        agreed
    }

    fn image(&self) -> Image {
        self.replay.image()
    }

    fn start_root(&self) -> Root {
        self.start_root
    }

    fn cache_children(&mut self) -> [Root; 2] {
        self.make_edit();
        self.replay.cache_children()
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.make_edit();
        let Some(patch) = self.patch_around(node) else { return self.replay.prove(node, step) };
        let prover = self.machine_before(patch, node, step.0);
        let (.., prover) = self.checkpoint.insert((node, step.0, prover));
        self.replay.prove_next(node, prover)
    }

    fn end_move(&mut self) {
        self.replay.end_move();
    }

    fn is_narrowed(&self) -> bool {
        let is_in_attention = self.replay.has_earlier_rows();
        !self.roots.is_empty() && !is_in_attention || self.replay.is_narrowed()
    }

    fn shed(&mut self) {
        self.replay.shed();
    }

    fn heap_bytes(&self) -> usize {
        let effect = self.effect.as_deref().map_or(0, size_of_val);
        let checkpoint = self.checkpoint.as_ref().map_or(0, |(.., prover)| prover.ram.bytes());
        let own = size_of::<Self>() - size_of::<Replay>() + size_of_val(&self.roots[..]);
        self.replay.bytes() + own + effect + checkpoint
    }
}

fn ram(replay: &Replay, at: &Boundary) -> Ram {
    let mut ram = Ram::default();
    at.write(replay.model(), replay.run(), &mut ram);
    ram
}
