//! The dimensions of a model.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::{MAX_TOKENS, Token};

use super::architecture::{Architecture, Windows};
use super::experts::Experts;
use super::extras::Extras;
use super::fixed::SCORE_BITS;
use super::precision::Precision;
use super::revision::Revision;

/// The rows of a matrix that are stored together, and the multiple that vectors are padded to.
pub const PANEL_ROWS: usize = 32;

/// The most positions that one query may see if its weights are rounded. Attention shares 16 bits of weight
/// among them, and beyond this an even share would round to nothing; see [`Shape::dithers`].
pub const MAX_ATTENDED: usize = 1 << 15;

/// The largest vocabulary, which is Gemma 3's. Sampling's sums fit 64 bits only because a token's weight
/// is a little under 2^30.
pub const MAX_VOCABULARY: usize = (1 << 18) + 64;

/// The longest vector that a matrix may multiply.
pub(crate) const MAX_COLUMNS: usize = 1 << 16;

pub(super) const MAX_LAYERS: usize = 256;
pub(super) const MAX_EXPERTS: usize = 1024;
pub(super) const MAX_ACTIVE_EXPERTS: usize = 32;

/// The dimensions of a transformer as its authors state them, and all else that its program depends on.
///
/// Vectors are stored padded with zeros to whole panels, so no dimension need be round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    /// Transformer blocks.
    pub layers: usize,
    /// The length of the residual stream.
    pub width: usize,
    /// The length of the feed-forward network's hidden vector.
    pub hidden: usize,
    /// Query heads.
    pub heads: usize,
    /// Key and value heads, each shared by an equal group of query heads.
    pub kv_heads: usize,
    /// The length of one head's query, key and value.
    pub head_size: usize,
    /// The number of tokens.
    pub vocabulary: usize,
    /// The most tokens that a prompt and its output may have together.
    pub context: usize,
    /// What RMSNorm adds to the mean square of the residual stream, times 2^32.
    pub epsilon_q32: u32,
    /// The same for head norms and post-norms, whose inputs the import may scale differently.
    pub inner_epsilon_q32: u32,
    /// The fractional bits of an attention score: [`SCORE_BITS`], or fewer if the scores are large.
    pub score_bits: u32,
    /// Whether the embedding matrix also makes the logits.
    pub tied_output: bool,
    /// What each layer is made of.
    pub architecture: Architecture,
    /// Which routines steer it.
    pub revision: Revision,
    /// How its weights are kept.
    pub precision: Precision,
    /// Whether its feed-forward networks are mixtures.
    pub experts: Option<Experts>,
    /// Its rarer parts. Files store the fields in this order, and then zeros.
    pub extras: Extras,
}

/// A shape that the engine cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ShapeError {
    #[error("the model's {name} is {value}; use a model where it is from 1 to {limit}")]
    OutOfRange { name: &'static str, value: usize, limit: usize },
    #[error("{heads} query heads cannot share {kv_heads} key heads evenly; use another model")]
    UnevenGroups { heads: usize, kv_heads: usize },
    #[error("heads of size {0} cannot be rotated in pairs; use a model with an even head size")]
    OddHeadSize(usize),
    #[error("a mixture of experts cannot have post-norms; use another model")]
    ExpertsWithPostNorms,
    #[error("a sigmoid router needs experts whose activation is SiLU; use another model")]
    SigmoidRouterWithoutSilu,
    #[error("the model does not fit the machine's address space; use a smaller one")]
    TooLarge,
    #[error(
        "one step of this model could need a proof of {bytes} bytes, and the judge takes {limit}; \
         use a model of fewer weights"
    )]
    ProofTooLong { bytes: usize, limit: usize },
}

impl Shape {
    /// The built-in `tiny`: 999,424 weights in its matrices.
    pub const TINY: Self = Self {
        layers: 2,
        width: 256,
        hidden: 448,
        heads: 4,
        kv_heads: 1,
        head_size: 32,
        vocabulary: 288,
        context: 8192,
        epsilon_q32: 42_950,
        inner_epsilon_q32: 42_950,
        score_bits: SCORE_BITS,
        tied_output: false,
        architecture: Architecture::LLAMA,
        revision: Revision::First,
        precision: Precision::Rows,
        experts: None,
        extras: Extras::NONE,
    };

    /// The built-in `micro`: one narrow local layer, so that a position costs the same however long the
    /// answer is. Its tokens do not fit 16 bits, as those of most real models do not.
    pub const MICRO: Self = Self {
        layers: 1,
        width: 32,
        hidden: 32,
        heads: 1,
        vocabulary: 66_560,
        context: 131_072,
        architecture: Architecture {
            windows: Some(Windows { positions: 64, period: 2 }),
            ..Architecture::LLAMA
        },
        revision: Revision::Second,
        ..Self::TINY
    };

    /// Llama-2-7B, with its context doubled.
    pub const LLAMA_2_7B: Self = Self {
        layers: 32,
        width: 4096,
        hidden: 11_008,
        heads: 32,
        kv_heads: 32,
        head_size: 128,
        vocabulary: 32_000,
        context: 8192,
        epsilon_q32: 42_950,
        inner_epsilon_q32: 42_950,
        score_bits: SCORE_BITS,
        tied_output: false,
        architecture: Architecture::LLAMA,
        revision: Revision::First,
        precision: Precision::Rows,
        experts: None,
        extras: Extras::NONE,
    };

    /// Llama-3.1-8B, whose query heads share key heads in fours, as a new import would have it.
    pub const LLAMA_3_8B: Self = Self {
        hidden: 14_336,
        kv_heads: 8,
        vocabulary: 128_256,
        context: 131_072,
        revision: Revision::Second,
        precision: Precision::ByteInputs,
        ..Self::LLAMA_2_7B
    };

    /// The residual stream's stored length.
    pub const fn padded_width(&self) -> usize {
        self.width.next_multiple_of(PANEL_ROWS)
    }

    /// The hidden vector's stored length.
    pub const fn padded_hidden(&self) -> usize {
        self.hidden.next_multiple_of(PANEL_ROWS)
    }

    /// How many feed-forward networks a layer has.
    pub const fn expert_count(&self) -> usize {
        match self.experts {
            Some(experts) => experts.count as usize,
            None => 1,
        }
    }

    /// How many of them a position uses.
    pub const fn active_experts(&self) -> usize {
        match self.experts {
            Some(experts) => experts.active as usize,
            None => 1,
        }
    }

    /// How many experts the router chooses among. The shared ones come after them.
    pub const fn routed_experts(&self) -> usize {
        self.expert_count() - self.extras.shared_experts as usize
    }

    /// How many of those it chooses.
    pub const fn chosen_experts(&self) -> usize {
        self.active_experts() - self.extras.shared_experts as usize
    }

    /// The stored length of the active experts' hidden vectors.
    pub const fn active_hidden(&self) -> usize {
        self.active_experts() * self.padded_hidden()
    }

    /// The longest vector that a node narrows into the input.
    pub fn input_width(&self) -> usize {
        self.padded_width().max(self.active_hidden()).max(self.query_width())
    }

    /// The most that a node writes of the product.
    pub fn product_width(&self) -> usize {
        let results = self.active_experts() * self.padded_width();
        let scores = self.expert_count().next_multiple_of(PANEL_ROWS);
        results.max(scores).max(2 * self.active_hidden()).max(self.qkv_width())
    }

    /// One head's stored length.
    pub const fn padded_head(&self) -> usize {
        self.head_size.next_multiple_of(PANEL_ROWS)
    }

    /// The logits' stored length.
    pub const fn padded_vocabulary(&self) -> usize {
        self.vocabulary.next_multiple_of(PANEL_ROWS)
    }

    /// The stored length of all of a position's queries in one layer.
    pub const fn query_width(&self) -> usize {
        self.heads * self.padded_head()
    }

    /// The stored length of all of a position's keys in one layer, and of its values.
    pub const fn kv_width(&self) -> usize {
        self.kv_heads * self.padded_head()
    }

    /// The stored length of all of a position's queries, keys and values in one layer.
    pub const fn qkv_width(&self) -> usize {
        self.query_width() + 2 * self.kv_width()
    }

    /// How many query heads share a key head.
    pub const fn group(&self) -> usize {
        self.heads / self.kv_heads
    }

    /// The stored length of the queries that share a key head.
    pub const fn group_width(&self) -> usize {
        self.group() * self.padded_head()
    }

    /// Whether one stored matrix is both the embedding and the output.
    pub fn shares_embedding(&self) -> bool {
        self.tied_output && self.precision.of_embedding() == self.precision.of_sensitive_matrices()
    }

    /// A token outside the vocabulary counts as the last one in it, so that no prompt can trap a run.
    pub fn embedding_row(&self, token: Token) -> usize {
        (token as usize).min(self.vocabulary - 1)
    }
}

impl Shape {
    /// How many sets of RoPE frequencies there are: that of global layers, and perhaps that of local ones.
    pub fn ropes(&self) -> usize {
        1 + usize::from(self.architecture.windows.is_some())
    }

    /// Which of those sets `layer` uses.
    pub fn rope(&self, layer: usize) -> usize {
        self.windows_at(layer).is_some().into()
    }

    /// The most positions that a query of `layer` sees.
    pub fn window(&self, layer: usize) -> usize {
        self.windows_at(layer).map_or(MAX_TOKENS, |windows| windows.positions)
    }

    /// The earliest position that a query of `layer` at `position` sees.
    pub fn first_seen(&self, layer: usize, position: usize) -> usize {
        (position + 1).saturating_sub(self.window(layer))
    }

    /// Whether any layer sees every position.
    pub fn has_global_layer(&self) -> bool {
        (0..self.layers).any(|layer| self.windows_at(layer).is_none())
    }

    /// Whether a query may see so many positions that its weights are [dithered](super::fixed::dither).
    pub fn dithers(&self) -> bool {
        self.context > MAX_ATTENDED && self.has_global_layer()
    }

    fn windows_at(&self, layer: usize) -> Option<Windows> {
        self.architecture.windows.filter(|windows| !(layer + 1).is_multiple_of(windows.period))
    }
}
