//! Phase one of a game: the memory between nodes.

use std::sync::Arc;

use tollgate_merkle::{Root, Tree};
use tollgate_vm::{NodeIndex, Ram, Timeline};

use super::Replay;
use super::steps::{Checkpoint, Earlier};
use crate::Boundary;

impl Replay {
    /// The root of the memory before each of `nodes`. Past the run's end it is the root at the end.
    ///
    /// # Panics
    /// If the nodes are not in ascending order.
    pub fn node_roots(&mut self, nodes: &[NodeIndex]) -> Vec<Root> {
        self.roots_showing(nodes, |_, _, _| {})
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
        self.roots_showing(nodes, |first, roots, timeline| {
            if agreed < first {
                return;
            }
            agreed += agreeing(first, roots);
            if let Some((&node, timeline)) = nodes[first..agreed].last().zip(timeline)
                && nodes.get(agreed).is_none_or(|next| next.0 == node.0 + 1)
            {
                entry = Some((node, timeline.ram_at(agreed - 1 - first)));
            }
        });
        if let Some((node, ram)) = entry.filter(|(node, _)| nodes[..agreed].last() == Some(node)) {
            self.checkpoint = Some(Checkpoint::entering(node, ram));
        }
        agreed
    }

    /// [`Self::node_roots`], which shows `visit` each group of roots that are hashed together: the place of
    /// the first, the roots, and their timeline if they are inside a position.
    fn roots_showing(
        &mut self,
        nodes: &[NodeIndex],
        mut visit: impl FnMut(usize, &[Root], Option<&Timeline>),
    ) -> Vec<Root> {
        assert!(nodes.is_sorted(), "nodes run in order");
        let Some(&last) = nodes.last() else { return Vec::new() };
        let (shape, last) = (*self.model().shape(), self.record.reach_node(last));
        let nodes: Vec<_> = nodes.iter().map(|&node| node.min(last)).collect();
        let position = |node: &NodeIndex| shape.node(*node).position;
        // The position that a boundary lies strictly inside, if any.
        let inside =
            |node: &NodeIndex| Some(position(node)).filter(|&at| shape.first_node(at) != *node);

        let mut roots = Vec::with_capacity(nodes.len());
        let tree = self.record.tree().clone();
        for group in nodes.chunk_by(|a, b| inside(a) == inside(b)) {
            let timeline = inside(&group[0]).map(|at| self.timeline_inside(&tree, at, group));
            let own = match &timeline {
                Some(timeline) => timeline.roots(),
                None => self.record.roots(&group.iter().map(position).collect::<Vec<_>>()),
            };
            visit(roots.len(), &own, timeline.as_ref());
            roots.extend(own);
        }
        roots
    }

    /// The last boundary whose root takes no more positions to be run.
    pub fn reached(&self) -> NodeIndex {
        self.model().shape().first_node(self.record.hashed_rows())
    }

    fn timeline_inside<'a>(
        &mut self,
        tree: &'a Tree,
        position: usize,
        nodes: &[NodeIndex],
    ) -> Timeline<'a> {
        let mut timeline = Timeline::new(self.model().image(), tree, position);
        let mut ram = Ram::default();
        self.walk(position, nodes, |record, at| {
            at.record(record.engine.model(), &record.run, &mut ram, &mut timeline);
        });
        timeline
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

    /// A tree that starts with the rows before a `position` that has been [entered](Self::enter).
    pub fn cache_tree(&mut self, position: usize) -> &Arc<Tree> {
        self.record.reach(position);
        self.record.tree()
    }

    /// Becomes the run that goes on from the `end` of a position that has been [entered](Self::enter).
    /// It has no true answer about the inside of that position any more.
    pub fn resume(&mut self, end: Boundary) {
        self.record.resume(end);
        (self.focus, self.earlier, self.checkpoint) = (None, Earlier::default(), None);
    }
}
