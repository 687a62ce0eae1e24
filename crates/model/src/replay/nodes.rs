//! Phase one of a game: the memory between nodes.

use std::ops::ControlFlow;

use tollgate_merkle::Root;
use tollgate_vm::{NodeIndex, Ram, Timeline};

use super::Replay;
use super::steps::{Checkpoint, Earlier};
use crate::Boundary;

/// A pick needs no root past the first false one. So it hashes so many at a time between positions, and so
/// many inside one, where each takes a node to be run.
const COMPARED_TOGETHER: [usize; 2] = [16, 8];

impl Replay {
    /// The root of the memory before each of `nodes`. Past the run's end it is the root at the end.
    ///
    /// # Panics
    /// If the nodes are not in ascending order.
    pub fn node_roots(&mut self, nodes: &[NodeIndex]) -> Vec<Root> {
        let mut all = Vec::with_capacity(nodes.len());
        // With more at once inside a position, what they change would not stay in the processor's cache.
        self.show_roots(nodes, [usize::MAX, 16], |roots, _| {
            all.extend(roots);
            ControlFlow::Continue(())
        });
        all
    }

    /// How many of its roots at `nodes` the opponent has stated, before the first that it has not. `agreeing`
    /// says so of some of them, and is given the place of the first.
    ///
    /// A game goes on from the last true one. If only one node follows that, the machine that enters it is
    /// kept, which saves going through the position again.
    pub fn agreed_nodes(
        &mut self,
        nodes: &[NodeIndex],
        agreeing: impl Fn(usize, &[Root]) -> usize,
    ) -> usize {
        let mut agreed = 0;
        let mut entry = None;
        self.show_roots(nodes, COMPARED_TOGETHER, |roots, timeline| {
            let first = agreed;
            agreed += agreeing(first, roots);
            if let Some((&node, timeline)) = nodes[first..agreed].last().zip(timeline)
                && nodes.get(agreed).is_none_or(|next| next.0 == node.0 + 1)
            {
                entry = Some((node, timeline.ram_at(agreed - 1 - first)));
            }
            let are_all_true = agreed == first + roots.len();
            if are_all_true { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        if let Some((node, ram)) = entry.filter(|(node, _)| nodes[..agreed].last() == Some(node)) {
            self.checkpoint = Some(Checkpoint::entering(node, ram));
        }
        agreed
    }

    /// Shows `visit` the [roots](Self::node_roots) at `nodes` in order, until it has seen enough. They come
    /// in groups of at most so many `between` positions or `inside` one, and those come with their timeline.
    fn show_roots(
        &mut self,
        nodes: &[NodeIndex],
        [between, inside]: [usize; 2],
        mut visit: impl FnMut(&[Root], Option<&Timeline>) -> ControlFlow<()>,
    ) {
        assert!(nodes.is_sorted(), "nodes run in order");
        let Some(&last) = nodes.last() else { return };
        let (shape, last) = (*self.model().shape(), self.record.reach_node(last));
        let nodes: Vec<_> = nodes.iter().map(|&node| node.min(last)).collect();
        let per_position = shape.first_node(1).0;
        let position = |node: &NodeIndex| (node.0 / per_position) as usize;
        // The position that a boundary lies strictly inside, if any.
        let around =
            |node: &NodeIndex| (!node.0.is_multiple_of(per_position)).then(|| position(node));

        _ = nodes.chunk_by(|a, b| around(a) == around(b)).try_for_each(|nodes| {
            match around(&nodes[0]) {
                Some(position) => self.show_roots_inside(position, nodes, inside, &mut visit),
                None => nodes.chunks(between).try_for_each(|group| {
                    visit(&self.record.roots(&Vec::from_iter(group.iter().map(position))), None)
                }),
            }
        });
    }

    fn show_roots_inside(
        &mut self,
        position: usize,
        nodes: &[NodeIndex],
        together: usize,
        mut visit: impl FnMut(&[Root], Option<&Timeline>) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut timeline = self.take_timeline(nodes[0]);
        let mut ram = Ram::default();
        let mut recorded = 0;
        let mut flow = ControlFlow::Continue(());
        self.walk(position, nodes, |record, at| {
            at.record(record.engine.model(), &record.run, &mut ram, &mut timeline);
            recorded += 1;
            if recorded % together == 0 || recorded == nodes.len() {
                flow = visit(&timeline.take_roots(), Some(&timeline));
            }
            flow
        });
        self.leave_timeline(nodes[0], timeline);
        flow
    }

    /// The last boundary whose root takes no more positions to be run.
    pub fn reached(&self) -> NodeIndex {
        self.model().shape().first_node(self.record.hashed_rows())
    }
}

/// For a caller that goes through a position by itself.
impl Replay {
    /// The start of `position`, unless the run stops before it.
    pub fn enter(&mut self, position: usize) -> Option<Boundary> {
        let inside = NodeIndex(self.model().shape().first_node(position).0 + 1);
        let is_reached = self.record.reach_node(inside) == inside;
        is_reached.then(|| Boundary::start(self.model(), self.run(), position))
    }

    /// Takes `at` to the next boundary, whatever it holds. The replay does not change.
    pub fn apply(&mut self, at: &mut Boundary) {
        self.record.engine.apply(&mut self.record.run, at);
    }

    /// Becomes the run that goes on from the `end` of a position that has been [entered](Self::enter).
    /// It has no true answer about the inside of that position any more.
    pub fn resume(&mut self, end: Boundary) {
        self.record.resume(end);
        (self.focus, self.earlier, self.checkpoint) = (None, Earlier::default(), None);
        self.timeline = None;
    }
}
