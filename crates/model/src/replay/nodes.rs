//! Phase one of a game: the memory between nodes.

use tollgate_merkle::Root;
use tollgate_vm::{NodeIndex, Ram, Timeline};

use super::Replay;

impl Replay {
    /// The root of the memory before each of `nodes`. Past the run's end it is the root at the end.
    ///
    /// # Panics
    /// If the nodes are not in ascending order.
    pub fn node_roots(&mut self, nodes: &[NodeIndex]) -> Vec<Root> {
        assert!(nodes.is_sorted(), "nodes run in order");
        self.complete();
        let shape = *self.record.model().shape();
        let nodes: Vec<_> = nodes.iter().map(|&node| self.record.clamp(node)).collect();
        let position = |node: &NodeIndex| shape.node(*node).position;
        // The position that a boundary lies strictly inside, if any.
        let inside =
            |node: &NodeIndex| Some(position(node)).filter(|&at| shape.first_node(at) != *node);

        let mut roots = Vec::with_capacity(nodes.len());
        for group in nodes.chunk_by(|a, b| inside(a) == inside(b)) {
            roots.extend(match inside(&group[0]) {
                Some(position) => self.roots_inside(position, group),
                None => self.record.roots(&group.iter().map(position).collect::<Vec<_>>()),
            });
        }
        roots
    }

    fn roots_inside(&mut self, position: usize, nodes: &[NodeIndex]) -> Vec<Root> {
        let image = *self.record.model().image();
        self.record.revisit(position, |mut inside, tree| {
            let (mut timeline, mut ram) = (Timeline::new(&image, tree, position), Ram::default());
            for &node in nodes {
                inside.advance_to(node);
                inside.write(&mut ram);
                timeline.record(&ram);
            }
            timeline.roots()
        })
    }
}
