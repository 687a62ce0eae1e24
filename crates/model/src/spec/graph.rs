//! The order of work: the same nodes at every position.

use std::fmt;

use tollgate_vm::NodeIndex;

use super::shape::Shape;

/// A node's part in the model. [`Self::op`] says what it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeKind {
    /// Looks up the position's token.
    Embed,
    /// RMSNorm before attention.
    AttentionNorm,
    /// Projects to queries, keys and values.
    Qkv,
    /// Applies RoPE, and writes the keys and values to the cache.
    Rotate,
    /// Attends with every head.
    Attend,
    /// Projects the heads and adds them to the residual stream.
    AttentionOutput,
    /// RMSNorm before the feed-forward network.
    FeedNorm,
    /// Projects to gates and their operands.
    GateUp,
    /// SwiGLU.
    Activate,
    /// Projects the hidden vector and adds it to the residual stream.
    Down,
    /// RMSNorm before the logits.
    OutputNorm,
    /// Projects to logits.
    Logits,
    /// Appends a token to the output.
    Sample,
    /// Applies the stop rule, and zeroes scratch.
    Finish,
}

impl NodeKind {
    /// A position's nodes before its layers.
    pub const OPENING: [Self; 1] = [Self::Embed];

    /// The nodes of each layer.
    pub const LAYER: [Self; 9] = [
        Self::AttentionNorm,
        Self::Qkv,
        Self::Rotate,
        Self::Attend,
        Self::AttentionOutput,
        Self::FeedNorm,
        Self::GateUp,
        Self::Activate,
        Self::Down,
    ];

    /// A position's nodes after its layers.
    pub const CLOSING: [Self; 4] = [Self::OutputNorm, Self::Logits, Self::Sample, Self::Finish];

    /// Whether it is needed only where a token is sampled, and so does nothing before the prompt's
    /// last position.
    pub const fn serves_sampling(self) -> bool {
        matches!(self, Self::OutputNorm | Self::Logits | Self::Sample)
    }

    /// What people call it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Embed => "embed",
            Self::AttentionNorm => "attention-norm",
            Self::Qkv => "qkv",
            Self::Rotate => "rotate",
            Self::Attend => "attend",
            Self::AttentionOutput => "attention-output",
            Self::FeedNorm => "feed-norm",
            Self::GateUp => "gate-up",
            Self::Activate => "activate",
            Self::Down => "down",
            Self::OutputNorm => "output-norm",
            Self::Logits => "logits",
            Self::Sample => "sample",
            Self::Finish => "finish",
        }
    }
}

/// One node of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    /// The position of the token that it works on.
    pub position: usize,
    /// Its layer; 0 for the opening and closing nodes.
    pub layer: usize,
    /// What it does.
    pub kind: NodeKind,
}

impl Node {
    /// The node that runs from boundary `index` to the next, in a model of so many `layers`.
    pub const fn at(index: NodeIndex, layers: usize) -> Self {
        let position = index.0 as usize / Self::per_position(layers);
        let place = index.0 as usize % Self::per_position(layers);
        let Some(place) = place.checked_sub(NodeKind::OPENING.len()) else {
            return Self { position, layer: 0, kind: NodeKind::OPENING[place] };
        };
        let per_layer = NodeKind::LAYER.len();
        match place.checked_sub(layers * per_layer) {
            Some(place) => Self { position, layer: 0, kind: NodeKind::CLOSING[place] },
            None => Self {
                position,
                layer: place / per_layer,
                kind: NodeKind::LAYER[place % per_layer],
            },
        }
    }

    /// How many nodes each position has, in a model of so many `layers`.
    pub const fn per_position(layers: usize) -> usize {
        NodeKind::OPENING.len() + layers * NodeKind::LAYER.len() + NodeKind::CLOSING.len()
    }
}

impl Shape {
    /// How many nodes each position has.
    pub const fn nodes_per_position(&self) -> usize {
        Node::per_position(self.layers)
    }

    /// The node that runs from boundary `index` to the next.
    pub const fn node(&self, index: NodeIndex) -> Node {
        Node::at(index, self.layers)
    }

    /// The boundary at which `position` begins.
    pub const fn first_node(&self, position: usize) -> NodeIndex {
        NodeIndex((position * self.nodes_per_position()) as u32)
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at position {}", self.kind.name(), self.position)?;
        if NodeKind::LAYER.contains(&self.kind) {
            write!(formatter, ", layer {}", self.layer)?;
        }
        Ok(())
    }
}
