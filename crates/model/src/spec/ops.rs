//! The graph as data: what each node does, and to which weights.
//!
//! [`graph`](super::graph) puts the nodes in order, and [`NodeKind::op`] gives each one its operation.
//! The reference, every [backend](crate::backend) and the VM's routines interpret operations, and none
//! of them knows what a layer is made of. A new architecture is a new list of them.

use std::ops::Range;

use tollgate_vm::NodeIndex;

use super::graph::NodeKind;
use super::layout::{MatrixLayout, WeightLayout};
use super::shape::Shape;

/// What a node does to [`Scratch`](super::memory::Scratch) and the cache. Its weights are named by
/// their place in the weights segment. [`reference`](super::reference) defines each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    /// Sets the residual stream to the token's row of this matrix.
    Embed(MatrixLayout),
    /// Makes the input from the residual stream, by RMSNorm.
    Normalise {
        /// An `i32` for each number of the stream.
        gains: Range<usize>,
    },
    /// Multiplies a matrix by the input.
    Project {
        /// The weights.
        matrix: MatrixLayout,
        /// Where the result goes.
        into: Target,
    },
    /// Takes queries, keys and values from the product, applies RoPE, and caches the keys and values.
    Rotate {
        /// The part of the position's row that it writes.
        layer: usize,
    },
    /// Makes the input by attending with every head.
    Attend {
        /// The part of each row that it reads.
        layer: usize,
    },
    /// Makes the input from the product's gates and their operands, by SwiGLU.
    Activate,
    /// Appends a token to the output, and caches how it was chosen.
    Sample,
    /// Applies the stop rule, and zeroes scratch.
    Finish,
}

/// Where a matrix's result goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// It replaces the start of the product.
    Product,
    /// It is added to the residual stream.
    Residual,
    /// It replaces the logits.
    Logits,
}

impl NodeKind {
    /// The operation of this kind of node in `layer`.
    pub fn op(self, weights: &WeightLayout, layer: usize) -> Op {
        let block = &weights.layers[layer];
        let normalise = |gains: &Range<usize>| Op::Normalise { gains: gains.clone() };
        let project = |matrix: &MatrixLayout, into| Op::Project { matrix: matrix.clone(), into };
        match self {
            Self::Embed => Op::Embed(weights.embedding.clone()),
            Self::AttentionNorm => normalise(&block.attention_norm),
            Self::Qkv => project(&block.qkv, Target::Product),
            Self::Rotate => Op::Rotate { layer },
            Self::Attend => Op::Attend { layer },
            Self::AttentionOutput => project(&block.attention_output, Target::Residual),
            Self::FeedNorm => normalise(&block.feed_norm),
            Self::GateUp => project(&block.gate_up, Target::Product),
            Self::Activate => Op::Activate,
            Self::Down => project(&block.down, Target::Residual),
            Self::OutputNorm => normalise(&weights.output_norm),
            Self::Logits => project(&weights.output, Target::Logits),
            Self::Sample => Op::Sample,
            Self::Finish => Op::Finish,
        }
    }
}

impl Op {
    /// The operation of each of a position's nodes, in order.
    pub fn list(shape: &Shape, weights: &WeightLayout) -> Vec<Self> {
        let nodes = (0..shape.first_node(1).0).map(|index| shape.node(NodeIndex(index)));
        nodes.map(|node| node.kind.op(weights, node.layer)).collect()
    }

    /// The layer of the cache that it reads or writes, if any.
    pub fn cache_layer(&self) -> Option<usize> {
        match *self {
            Self::Rotate { layer } | Self::Attend { layer } => Some(layer),
            Self::Embed(_) | Self::Normalise { .. } | Self::Project { .. } => None,
            Self::Activate | Self::Sample | Self::Finish => None,
        }
    }
}
