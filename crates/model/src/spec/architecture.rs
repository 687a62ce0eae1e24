//! What a layer is made of.
//!
//! An [`Architecture`] is all that the graph, the layout of the weights and the VM's program know of a
//! family of models. What only changes numbers, such as YaRN or a scaled embedding, is worked into the
//! weights at the import; see [`Blueprint`](crate::Blueprint).

use borsh::{BorshDeserialize, BorshSerialize};

/// How a model's layers differ from Llama's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Architecture {
    /// Whether a bias is added to each query, key and value.
    pub biases: bool,
    /// Whether each query head and key head goes through RMSNorm before RoPE.
    pub head_norms: bool,
    /// Whether attention's and the feed-forward network's results go through RMSNorm before they are
    /// added to the residual stream.
    pub post_norms: bool,
    /// What the feed-forward network's gates go through.
    pub activation: Activation,
    /// Which layers see only the latest positions, if any do.
    pub windows: Option<Windows>,
}

/// A function of the form `x * gate(x)`. Each has its own table of gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Activation {
    /// The gate is the sigmoid.
    Silu,
    /// The gate is the normal distribution, in the usual approximation by tanh.
    Gelu,
    /// The gate is the sigmoid of 1.702 times `x`, and both factors are [clamped](super::fixed::clamp_factors).
    ClampedSilu,
}

/// Sliding-window attention. The last layer of each period is *global*, and sees every position. The
/// others are *local*: they see a window of positions, and have RoPE frequencies of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Windows {
    /// How many positions a local layer sees, the query's own included.
    pub positions: usize,
    /// The distance from one global layer to the next.
    pub period: usize,
}

impl Architecture {
    /// Llama's own.
    pub const LLAMA: Self = Self {
        biases: false,
        head_norms: false,
        post_norms: false,
        activation: Activation::Silu,
        windows: None,
    };

    /// Whether anything happens to the heads between their projection and RoPE.
    pub const fn adjusts_heads(&self) -> bool {
        self.biases || self.head_norms
    }
}
