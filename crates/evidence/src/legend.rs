//! Names for the parts of a run.

use std::ops::Range;

use serde::Serialize;
use tollgate_model::{LayerNodes, Node};
use tollgate_protocol::{Interval, Manifest, NodeIndex};

/// What an interval is measured in. A game goes through them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Scale {
    /// One for each token that the run reads.
    Position,
    /// The operations of one position.
    Node,
    /// The instructions of one node.
    Step,
}

/// Names the nodes and intervals of one model. It needs only the manifest, and so no weights.
#[derive(Clone, Copy, Debug)]
pub struct Legend {
    per_position: u32,
    /// How many layers there are, and their nodes. None for an unknown graph, whose nodes go by number.
    layers: Option<(usize, &'static LayerNodes)>,
}

impl Legend {
    /// The legend of a registered model.
    pub fn new(manifest: &Manifest) -> Self {
        let per_position = manifest.graph.nodes_per_position();
        let layers = manifest.graph.stages.iter().find_map(|stage| {
            let (layers, nodes) = (stage.repeat as usize, LayerNodes::with_len(stage.nodes.len())?);
            (Node::per_position(layers, nodes) == per_position as usize).then_some((layers, nodes))
        });
        Self { per_position, layers }
    }

    /// The position that the node at `index` belongs to.
    pub fn position(self, index: NodeIndex) -> u32 {
        index.0 / self.per_position
    }

    /// Such as "attend at position 12, layer 7".
    pub fn name(self, index: NodeIndex) -> String {
        match self.layers {
            Some((layers, nodes)) => Node::at(index, layers, nodes).to_string(),
            None => format!("node {}", index.0),
        }
    }

    /// An interval in the units that its dissection is cut in.
    pub fn measure(self, interval: Interval) -> (Scale, Range<u32>) {
        let each = self.per_position;
        match interval {
            Interval::Steps { start, end, .. } => (Scale::Step, start.0..end.0),
            Interval::Nodes { start, end } => match end.0 - start.0 {
                len if len > each => (Scale::Position, start.0 / each..end.0 / each),
                len => (Scale::Node, start.0 % each..start.0 % each + len),
            },
        }
    }

    /// Such as "positions 3 to 9", "position 4", "nodes 0 to 6" or "step 12".
    pub fn span(self, interval: Interval) -> String {
        let (unit, range) = match self.measure(interval) {
            (Scale::Position, range) => ("position", range),
            (Scale::Node, range) => ("node", range),
            (Scale::Step, range) => ("step", range),
        };
        if let Interval::Nodes { start, end } = interval
            && end.0 - start.0 == self.per_position
        {
            return format!("position {}", self.position(start));
        }
        match range.len() {
            1 => format!("{unit} {}", range.start),
            _ => format!("{unit}s {} to {}", range.start, range.end - 1),
        }
    }

    /// The span, and what it is a part of.
    pub fn describe(self, interval: Interval) -> String {
        let span = self.span(interval);
        match interval {
            Interval::Steps { node, .. } => format!("{span} of {}", self.name(node)),
            Interval::Nodes { start, end } if end.0 - start.0 < self.per_position => {
                format!("{span} of position {}", self.position(start))
            }
            Interval::Nodes { .. } => span,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::StepIndex;

    use super::*;

    #[test]
    fn an_interval_is_told_in_the_units_that_it_is_cut_in() {
        let legend =
            Legend { per_position: 25, layers: Some((2, LayerNodes::with_len(9).unwrap())) };
        let nodes = |start, end| Interval::Nodes { start: NodeIndex(start), end: NodeIndex(end) };
        let step = Interval::of_step(NodeIndex(64), StepIndex(7));
        assert_eq!(legend.describe(nodes(25, 250)), "positions 1 to 9");
        assert_eq!(legend.describe(nodes(50, 75)), "position 2");
        assert_eq!(legend.describe(nodes(64, 75)), "nodes 14 to 24 of position 2");
        assert_eq!(legend.describe(step), "step 7 of attention-output at position 2, layer 1");
        assert_eq!(Legend { layers: None, ..legend }.describe(step), "step 7 of node 64");
    }
}
