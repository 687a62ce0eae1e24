//! Parts that only later families have. None adds a node: each changes what one of the usual nodes does.

use borsh::{BorshDeserialize, BorshSerialize};

/// They are stored last in a [`Shape`](super::shape::Shape), where earlier files have zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extras {
    /// How many of the experts, from the last, every position uses whole. They count among the active ones.
    pub shared_experts: u8,
    /// Whether the other experts are [weighed by a sigmoid](super::experts::route), and not by softmax.
    pub sigmoid_router: bool,
    /// Whether each query head has a *sink*: one more score in its softmax, which has no value.
    pub sinks: bool,
    /// Whether each row has a bias, in attention's output, the router and the feed-forward networks.
    pub matrix_biases: bool,
}

impl Extras {
    /// None of them.
    pub const NONE: Self =
        Self { shared_experts: 0, sigmoid_router: false, sinks: false, matrix_biases: false };
}
