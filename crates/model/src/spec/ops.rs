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
    /// Sets the residual stream to the token's row of a matrix.
    Embed {
        /// The weights.
        matrix: MatrixLayout,
        /// An `i32` that each column is multiplied by, unless this is empty.
        gains: Range<usize>,
    },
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
    /// Changes the queries, keys and values in the product. A part whose region is empty is left out.
    AdjustHeads {
        /// First, an activation to add to each number.
        biases: Range<usize>,
        /// Then RMSNorm of each query and each key: the gains of a query, followed by those of a key.
        gains: Range<usize>,
    },
    /// Adds the RMSNorm of the product's start to the residual stream.
    AddNormalised {
        /// An `i32` for each number of the stream.
        gains: Range<usize>,
    },
    /// Takes queries, keys and values from the product, applies RoPE, and caches the keys and values.
    Rotate {
        /// The part of the position's row that it writes, and [which frequencies](Shape::rope) it uses.
        layer: usize,
    },
    /// Makes the input by attending with every head.
    Attend {
        /// The part of each row that it reads, and [how many rows](Shape::window).
        layer: usize,
        /// A further score for each head's softmax, unless this is empty.
        sinks: Range<usize>,
    },
    /// Makes the input from the product's gates and their operands.
    Activate,
    /// [Chooses](super::experts::route) the experts by the scores at the start of the product.
    Route {
        /// Those of a sigmoid router, and otherwise empty.
        biases: Range<usize>,
    },
    /// Multiplies each chosen expert's rows of a matrix by the input, into the product.
    ProjectExperts {
        /// The weights of all experts.
        matrix: MatrixLayout,
        /// Which rows, which input and which part of the product each has.
        spread: Spread,
    },
    /// [Adds](super::experts::mix) the experts' results in the product to the residual stream.
    Mix,
    /// Takes the order's automaton past the last token, and [steers](super::steering::Steering::steer) the logits.
    Steer,
    /// [Truncates](super::steering::Steering::truncate) the logits.
    Truncate,
    /// Appends a token to the output, and caches how it was chosen.
    Sample,
    /// Applies the stop rule, and zeroes scratch.
    Finish,
}

/// How a projection is spread over experts. The expert of rank `r` is the one in route number `r`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    /// The first row of expert 0.
    pub first_row: usize,
    /// How many rows an expert has.
    pub rows: usize,
    /// The distance between the inputs of two ranks, which is 0 if they share one.
    pub input_stride: usize,
    /// Where in the product the results of rank 0 go. The others' follow.
    pub first_result: usize,
}

impl Spread {
    /// The rows of `expert`.
    pub fn rows_of(&self, expert: usize) -> Range<usize> {
        let start = self.first_row + expert * self.rows;
        start..start + self.rows
    }

    /// The part of the product that so many `ranks` fill.
    pub fn results(&self, ranks: usize) -> Range<usize> {
        self.first_result..self.first_result + ranks * self.rows
    }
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
    pub fn op(self, shape: &Shape, weights: &WeightLayout, layer: usize) -> Op {
        let block = &weights.layers[layer];
        let normalise = |gains: &Range<usize>| Op::Normalise { gains: gains.clone() };
        let project = |matrix: &MatrixLayout, into| Op::Project { matrix: matrix.clone(), into };
        let project_back = |matrix, post_norm: &Range<usize>| {
            project(matrix, if post_norm.is_empty() { Target::Residual } else { Target::Product })
        };
        let post_norm = |gains: &Range<usize>| Op::AddNormalised { gains: gains.clone() };
        let experts =
            |matrix: &MatrixLayout, spread| Op::ProjectExperts { matrix: matrix.clone(), spread };
        let hidden = shape.padded_hidden();
        let gates = Spread { first_row: 0, rows: hidden, input_stride: 0, first_result: 0 };
        match self {
            Self::Embed => Op::Embed {
                matrix: weights.embedding.clone(),
                gains: weights.embedding_gains.clone(),
            },
            Self::AttentionNorm => normalise(&block.attention_norm),
            Self::Qkv => project(&block.qkv, Target::Product),
            Self::AdjustHeads => {
                Op::AdjustHeads { biases: block.biases.clone(), gains: block.head_norms.clone() }
            }
            Self::Rotate => Op::Rotate { layer },
            Self::Attend => Op::Attend { layer, sinks: block.sinks.clone() },
            Self::AttentionOutput => {
                project_back(&block.attention_output, &block.attention_post_norm)
            }
            Self::AttentionPostNorm => post_norm(&block.attention_post_norm),
            Self::FeedNorm => normalise(&block.feed_norm),
            Self::GateUp => project(&block.gate_up, Target::Product),
            Self::Router => project(&block.router, Target::Product),
            Self::Route => Op::Route { biases: block.router_biases.clone() },
            Self::ExpertGate => experts(&block.gate_up, gates),
            Self::ExpertUp => {
                let (first_row, first_result) = (block.gate_up.rows / 2, shape.active_hidden());
                experts(&block.gate_up, Spread { first_row, first_result, ..gates })
            }
            Self::ExpertDown => {
                let rows = shape.padded_width();
                experts(&block.down, Spread { rows, input_stride: hidden, ..gates })
            }
            Self::Mix => Op::Mix,
            Self::Activate => Op::Activate,
            Self::Down => project_back(&block.down, &block.feed_post_norm),
            Self::FeedPostNorm => post_norm(&block.feed_post_norm),
            Self::OutputNorm => normalise(&weights.output_norm),
            Self::Logits => project(&weights.output, Target::Logits),
            Self::Steer => Op::Steer,
            Self::Truncate => Op::Truncate,
            Self::Sample => Op::Sample,
            Self::Finish => Op::Finish,
        }
    }
}

impl Op {
    /// The operation of each of a position's nodes, in order.
    pub fn list(shape: &Shape, weights: &WeightLayout) -> Vec<Self> {
        let nodes = (0..shape.first_node(1).0).map(|index| shape.node(NodeIndex(index)));
        nodes.map(|node| node.kind.op(shape, weights, node.layer)).collect()
    }

    /// The layer of the cache that it reads or writes, if any.
    pub fn cache_layer(&self) -> Option<usize> {
        match *self {
            Self::Rotate { layer } | Self::Attend { layer, .. } => Some(layer),
            Self::Embed { .. } | Self::Normalise { .. } | Self::Project { .. } => None,
            Self::AdjustHeads { .. } | Self::AddNormalised { .. } => None,
            Self::Route { .. } | Self::ProjectExperts { .. } | Self::Mix => None,
            Self::Activate | Self::Steer | Self::Truncate | Self::Sample | Self::Finish => None,
        }
    }
}
