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
    /// Adds biases to those, or normalises each query and key.
    AdjustHeads,
    /// Applies RoPE, and writes the keys and values to the cache.
    Rotate,
    /// Attends with every head.
    Attend,
    /// Projects the heads. Unless a post-norm follows, it adds them to the residual stream.
    AttentionOutput,
    /// Normalises that projection, and adds it to the residual stream.
    AttentionPostNorm,
    /// RMSNorm before the feed-forward network.
    FeedNorm,
    /// Projects to gates and their operands.
    GateUp,
    /// Projects to a score for each expert.
    Router,
    /// Chooses the experts, and their shares.
    Route,
    /// Projects to each chosen expert's gates.
    ExpertGate,
    /// Projects to the operands of those.
    ExpertUp,
    /// Multiplies each operand by its activated gate.
    Activate,
    /// Projects the hidden vector. Unless a post-norm follows, it adds it to the residual stream.
    Down,
    /// Normalises that projection, and adds it to the residual stream.
    FeedPostNorm,
    /// Projects each chosen expert's hidden vector.
    ExpertDown,
    /// Adds each expert's share of that to the residual stream.
    Mix,
    /// RMSNorm before the logits.
    OutputNorm,
    /// Projects to logits.
    Logits,
    /// Applies the order's biases, penalties and automaton to the logits.
    Steer,
    /// Applies its `top_k` and `min_p`.
    Truncate,
    /// Appends a token to the output.
    Sample,
    /// Applies the stop rule, and zeroes scratch.
    Finish,
}

impl NodeKind {
    /// A position's nodes before its layers.
    pub const OPENING: [Self; 1] = [Self::Embed];

    /// Every node that a layer may have, in order. [`LayerNodes`] says which a model's layers do have.
    pub const LAYER: [Self; 18] = [
        Self::AttentionNorm,
        Self::Qkv,
        Self::AdjustHeads,
        Self::Rotate,
        Self::Attend,
        Self::AttentionOutput,
        Self::AttentionPostNorm,
        Self::FeedNorm,
        Self::GateUp,
        Self::Router,
        Self::Route,
        Self::ExpertGate,
        Self::ExpertUp,
        Self::Activate,
        Self::Down,
        Self::FeedPostNorm,
        Self::ExpertDown,
        Self::Mix,
    ];

    /// A position's nodes after its layers.
    pub const CLOSING: [Self; 6] =
        [Self::OutputNorm, Self::Logits, Self::Steer, Self::Truncate, Self::Sample, Self::Finish];

    /// Whether it is needed only where a token is sampled, and so does nothing before the prompt's
    /// last position.
    pub const fn serves_sampling(self) -> bool {
        matches!(
            self,
            Self::OutputNorm | Self::Logits | Self::Steer | Self::Truncate | Self::Sample
        )
    }

    /// What people call it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Embed => "embed",
            Self::AttentionNorm => "attention-norm",
            Self::Qkv => "qkv",
            Self::AdjustHeads => "adjust-heads",
            Self::AttentionPostNorm => "attention-post-norm",
            Self::FeedPostNorm => "feed-post-norm",
            Self::Rotate => "rotate",
            Self::Attend => "attend",
            Self::AttentionOutput => "attention-output",
            Self::FeedNorm => "feed-norm",
            Self::GateUp => "gate-up",
            Self::Activate => "activate",
            Self::Down => "down",
            Self::Router => "router",
            Self::Route => "route",
            Self::ExpertGate => "expert-gate",
            Self::ExpertUp => "expert-up",
            Self::ExpertDown => "expert-down",
            Self::Mix => "mix",
            Self::OutputNorm => "output-norm",
            Self::Logits => "logits",
            Self::Steer => "steer",
            Self::Truncate => "truncate",
            Self::Sample => "sample",
            Self::Finish => "finish",
        }
    }
}

/// The nodes of each of a model's layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerNodes {
    kinds: [NodeKind; NodeKind::LAYER.len()],
    len: usize,
}

/// No two have the same length, so the judge's graph is enough to name a model's nodes.
static EVERY_LAYER: [LayerNodes; 6] = [
    LayerNodes::new(false, false, false),
    LayerNodes::new(true, false, false),
    LayerNodes::new(false, true, false),
    LayerNodes::new(true, true, false),
    LayerNodes::new(false, false, true),
    LayerNodes::new(true, false, true),
];

impl LayerNodes {
    /// Those of `shape`.
    pub const fn of(shape: &Shape) -> &'static Self {
        let feed = if shape.experts.is_some() { 2 } else { shape.architecture.post_norms as usize };
        &EVERY_LAYER[shape.architecture.adjusts_heads() as usize + 2 * feed]
    }

    /// Those of any architecture that has `len` in a layer.
    pub fn with_len(len: usize) -> Option<&'static Self> {
        EVERY_LAYER.iter().find(|nodes| nodes.len == len)
    }

    /// In order.
    pub fn kinds(&self) -> &[NodeKind] {
        &self.kinds[..self.len]
    }

    const fn new(adjusts_heads: bool, post_norms: bool, has_experts: bool) -> Self {
        let mut nodes = Self { kinds: NodeKind::LAYER, len: 0 };
        let mut place = 0;
        while place < NodeKind::LAYER.len() {
            nodes.kinds[nodes.len] = NodeKind::LAYER[place];
            nodes.len += match NodeKind::LAYER[place] {
                NodeKind::AdjustHeads => adjusts_heads as usize,
                NodeKind::AttentionPostNorm | NodeKind::FeedPostNorm => post_norms as usize,
                NodeKind::GateUp | NodeKind::Down => !has_experts as usize,
                NodeKind::Router
                | NodeKind::Route
                | NodeKind::ExpertGate
                | NodeKind::ExpertUp
                | NodeKind::ExpertDown
                | NodeKind::Mix => has_experts as usize,
                _ => 1,
            };
            place += 1;
        }
        nodes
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
    pub const fn at(index: NodeIndex, layers: usize, nodes: &LayerNodes) -> Self {
        let position = index.0 as usize / Self::per_position(layers, nodes);
        let place = index.0 as usize % Self::per_position(layers, nodes);
        let Some(place) = place.checked_sub(NodeKind::OPENING.len()) else {
            return Self { position, layer: 0, kind: NodeKind::OPENING[place] };
        };
        let per_layer = nodes.len;
        match place.checked_sub(layers * per_layer) {
            Some(place) => Self { position, layer: 0, kind: NodeKind::CLOSING[place] },
            None => {
                Self { position, layer: place / per_layer, kind: nodes.kinds[place % per_layer] }
            }
        }
    }

    /// How many nodes each position has, in a model of so many `layers`.
    pub const fn per_position(layers: usize, nodes: &LayerNodes) -> usize {
        NodeKind::OPENING.len() + layers * nodes.len + NodeKind::CLOSING.len()
    }
}

impl Shape {
    /// How many nodes each position has.
    pub const fn nodes_per_position(&self) -> usize {
        Node::per_position(self.layers, LayerNodes::of(self))
    }

    /// The node that runs from boundary `index` to the next.
    pub const fn node(&self, index: NodeIndex) -> Node {
        Node::at(index, self.layers, LayerNodes::of(self))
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
