//! A run, as far as a game can ask about it.

use tollgate_model::Replay;
use tollgate_protocol::{Cut, Fingerprint, Image, Interval, NodeIndex, Root, StepIndex};

/// Every node that a run can have. Past its end, a run stays in its last state.
pub(crate) const ANY_RUN: Interval =
    Interval::Nodes { start: NodeIndex(0), end: NodeIndex(u32::MAX) };

/// Takes the place of a cut and some roots from there on, and says how many of those the opponent has
/// stated, before the first that it has not.
pub type Agreeing<'a> = &'a dyn Fn(usize, &[Root]) -> usize;

/// The states that one run passes through. It need not store them: it may re-execute.
pub trait Trace: Send {
    /// Re-executes a further stretch of what a move at `interval` needs, and says whether more may
    /// be left. The other methods do whatever is left themselves; this one lets a caller give up
    /// halfway.
    fn advance(&mut self, interval: Interval) -> bool;

    /// [`advance`](Self::advance), for what [`root`](Self::root) needs.
    fn advance_to_end(&mut self) -> bool {
        self.advance(ANY_RUN)
    }

    /// The last node whose root takes no more re-execution than has been done.
    fn reached(&self) -> NodeIndex {
        NodeIndex(u32::MAX)
    }

    /// Whether it has produced a token that the claim lacks. The claim is then wrong, however the run ends.
    fn refutes_claim(&self) -> bool {
        false
    }

    /// The roots at `cuts`, which are ascending node indexes or step indexes inside `interval`.
    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root>;

    /// The model's address space.
    fn image(&self) -> Image;

    /// The root that the order implies, to which every fingerprint is bound.
    fn start_root(&self) -> Root;

    /// The fingerprints of those roots.
    fn fingerprints(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Fingerprint> {
        fingerprints(self.start_root(), interval, cuts, &self.roots(interval, cuts))
    }

    /// How many of the `stated` fingerprints are its own at `cuts`, before the first that is not.
    fn agreed(&mut self, interval: Interval, cuts: &[u32], stated: &[Fingerprint]) -> usize {
        let start_root = self.start_root();
        self.agreed_roots(interval, cuts, &|first, roots| {
            let own = fingerprints(start_root, interval, &cuts[first..], roots);
            own.iter().zip(stated.iter().skip(first)).take_while(|(own, its)| own == its).count()
        })
    }

    /// The same, where `agreeing` does the comparing. A trace may stop at the first root that differs.
    fn agreed_roots(&mut self, interval: Interval, cuts: &[u32], agreeing: Agreeing) -> usize {
        agreeing(0, &self.roots(interval, cuts))
    }

    /// The root at the end of the run. A claim is right exactly if it states this one.
    fn root(&mut self) -> Root {
        self.roots(ANY_RUN, &[u32::MAX])[0]
    }

    /// Whether the run ends in the claim's `root`. It is not taken past a wrong token, from where it would
    /// have to decode.
    fn ends_in(&mut self, root: Root) -> bool {
        while !self.refutes_claim() && self.advance_to_end() {}
        !self.refutes_claim() && self.root() == root
    }

    /// The two children of the cache's root at the end of the run, which an auditor's pass opens.
    fn cache_children(&mut self) -> [Root; 2];

    /// The proof of what `step` of `node` does.
    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8>;

    /// Frees what a pick has kept for the dissection that follows it.
    fn end_move(&mut self) {}

    /// Whether its game has come so far that the rest will seldom miss what it can [shed](Self::shed).
    fn is_narrowed(&self) -> bool {
        false
    }

    /// Gives up what memory it can, for the price of re-executing more.
    fn shed(&mut self);

    /// The memory that it holds.
    fn heap_bytes(&self) -> usize;
}

fn fingerprints(start: Root, interval: Interval, cuts: &[u32], roots: &[Root]) -> Vec<Fingerprint> {
    let cuts = cuts.iter().map(|&cut| Cut::inside(interval, cut));
    Fingerprint::of_each(start, cuts.zip(roots.iter().copied()))
}

impl Trace for Replay {
    fn advance(&mut self, interval: Interval) -> bool {
        match interval {
            Interval::Nodes { start, end } => self.prepare_nodes(start..end),
            Interval::Steps { node, .. } if interval.lone_step().is_some() => {
                self.prepare_proof(node)
            }
            Interval::Steps { node, .. } => self.prepare_steps(node),
        }
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        let cuts = cuts.iter().copied();
        match interval {
            Interval::Nodes { .. } => self.node_roots(&cuts.map(NodeIndex).collect::<Vec<_>>()),
            Interval::Steps { node, .. } => {
                self.step_roots(node, &cuts.map(StepIndex).collect::<Vec<_>>())
            }
        }
    }

    fn image(&self) -> Image {
        *self.model().image()
    }

    fn start_root(&self) -> Root {
        self.model().image().start_root(self.run().task())
    }

    fn agreed_roots(&mut self, interval: Interval, cuts: &[u32], agreeing: Agreeing) -> usize {
        let cuts = cuts.iter().copied();
        match interval {
            Interval::Nodes { .. } => {
                self.agreed_nodes(&cuts.map(NodeIndex).collect::<Vec<_>>(), agreeing)
            }
            Interval::Steps { node, start, .. } => {
                self.agreed_steps(node, start, &cuts.map(StepIndex).collect::<Vec<_>>(), agreeing)
            }
        }
    }

    fn cache_children(&mut self) -> [Root; 2] {
        Replay::cache_children(self)
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        Replay::prove(self, node, step)
    }

    fn reached(&self) -> NodeIndex {
        Replay::reached(self)
    }

    fn refutes_claim(&self) -> bool {
        self.run().has_left_expectation()
    }

    fn end_move(&mut self) {
        Replay::end_move(self);
    }

    fn is_narrowed(&self) -> bool {
        Replay::is_narrowed(self)
    }

    fn shed(&mut self) {
        Replay::shed(self);
    }

    fn heap_bytes(&self) -> usize {
        self.bytes()
    }
}
