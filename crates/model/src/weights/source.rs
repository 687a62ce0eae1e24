//! What an import is given: a description of the model, and its numbers.

use super::format::ImportError;
use super::rope::Rope;
use crate::spec::shape::Shape;

/// The fractional bits of what a [`Source`] hands over.
pub(super) const SOURCE_BITS: u32 = 32;

/// A model's [`Shape`], and the settings that the import works into its weights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blueprint {
    /// What the graph depends on.
    pub shape: Shape,
    /// How global layers encode positions.
    pub rope: Rope,
    /// How [local](crate::Windows) layers do, if there are any.
    pub local_rope: Rope,
    /// Which dimensions of a head RoPE turns together.
    pub pairing: Pairing,
    /// What a token's embedding is multiplied by, times 2^32.
    pub embedding_factor_q32: u64,
    /// Scores are divided by the square root of this, which is usually the size of a head.
    pub score_divisor: usize,
    /// What scores are multiplied by besides, times 2^32.
    pub score_factor_q32: u64,
    /// The bytes of each token. No automaton allows a token that has none, or is left out.
    pub spellings: Vec<Box<[u8]>>,
}

impl Blueprint {
    /// A model with Llama's settings.
    pub fn new(shape: Shape, rope: Rope) -> Self {
        Self {
            shape,
            local_rope: rope.clone(),
            rope,
            pairing: Pairing::Adjacent,
            embedding_factor_q32: 1 << SOURCE_BITS,
            score_divisor: shape.head_size,
            score_factor_q32: 1 << SOURCE_BITS,
            spellings: Vec::new(),
        }
    }
}

/// Which of a head's rotated dimensions make a pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pairing {
    /// Neighbours, as in Llama's GGUF files.
    Adjacent,
    /// One from each half, as in GPT-NeoX.
    Halves,
}

/// A tensor of a model. A norm's gains are one row, as are biases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum Tensor {
    Embedding,
    Layer(usize, LayerTensor),
    /// One column, with the [bias](crate::Extras::matrix_biases) of each row of a layer's matrix.
    Bias(usize, LayerTensor),
    OutputNorm,
    /// Never asked for where the output is tied to the embedding.
    Output,
}

/// A tensor of one transformer block. Those after `Down` are asked for only if the architecture has them.
///
/// In a mixture, `Gate`, `Up` and `Down` each have the rows of every expert in turn, the shared ones last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs)]
pub enum LayerTensor {
    AttentionNorm,
    Query,
    Key,
    Value,
    AttentionOutput,
    FeedNorm,
    Gate,
    Up,
    Down,
    QueryBias,
    KeyBias,
    ValueBias,
    QueryNorm,
    KeyNorm,
    AttentionPostNorm,
    FeedPostNorm,
    Router,
    /// What a sigmoid router adds to each expert's sigmoid before it chooses.
    RouterBias,
    Sinks,
}

/// Where a model's numbers come from. Rows are asked for from many threads.
pub trait Source: Sync {
    /// Why reading or writing the model failed.
    type Error: Send + From<ImportError>;

    /// Fills `values` with one row, each number times 2^32.
    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), Self::Error>;
}
