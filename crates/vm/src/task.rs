//! What an order asks for, and how a run's memory holds it.

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use tollgate_merkle::{self as merkle, LEAF_BYTES, Leaf, Root};

/// An index into a model's vocabulary.
pub type Token = u32;

/// The most tokens in a prompt, and in an output.
pub const MAX_TOKENS: usize = 1 << 17;

/// The depth of a tree of tokens. It is the same for every model, so that a user can commit to a
/// prompt knowing nothing of the model's layout.
pub const TOKEN_DEPTH: u8 = (MAX_TOKENS * size_of::<Token>() / LEAF_BYTES).ilog2() as u8;

/// The most stop tokens in a task.
pub const MAX_STOP_TOKENS: usize = 8;

/// The most words of steering in a task: 64 KiB.
pub const MAX_STEERING: usize = 1 << 14;

/// The root of a prompt or an output. It does not bind their length: the header does.
///
/// # Panics
/// If there are more than [`MAX_TOKENS`].
pub fn tokens_root(tokens: &[Token]) -> Root {
    merkle::root_of(bytemuck::cast_slice(tokens), TOKEN_DEPTH)
}

/// How the next token is drawn. Every value is legal and defined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Sampling {
    /// The temperature, times 65,536. Zero takes the likeliest token.
    pub temperature_q16: u32,
    /// The share of the probability that is drawn from, times 65,536.
    pub top_p_q16: u32,
    /// The source of all randomness in the run.
    pub seed: u64,
}

impl Sampling {
    /// Always the likeliest token.
    pub const GREEDY: Self = Self { temperature_q16: 0, top_p_q16: 1 << 16, seed: 0 };
}

/// Secret bytes in a run's header. No program reads them, so they change no token. They keep the roots of
/// the run's memory from confirming a guess of its prompt.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable, BorshSerialize, BorshDeserialize,
)]
#[repr(transparent)]
pub struct Salt(pub [u8; 16]);

impl Salt {
    /// For a run that has nothing to hide.
    pub const NONE: Self = Self([0; 16]);
}

/// What an order asks a model to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Task {
    /// The number of tokens in the prompt, at least 1.
    pub prompt_len: u32,
    /// The number of words of steering, which follow the prompt's tokens wherever those go. They tell the
    /// model's program how to change its logits, and mean nothing to the judge.
    pub steering_len: u32,
    /// The [`tokens_root`] of the prompt's tokens, followed by the steering.
    pub prompt_root: Root,
    /// How tokens are drawn.
    pub sampling: Sampling,
    /// Tokens that end the output, as its last. Only the first [`MAX_STOP_TOKENS`] count.
    pub stop: Vec<Token>,
    /// The length at which the output ends in any case.
    pub max_tokens: u32,
    /// The buyer's secret for this purchase.
    pub salt: Salt,
}

impl Task {
    /// The number of words under [`Self::prompt_root`].
    pub fn input_len(&self) -> u32 {
        self.prompt_len.saturating_add(self.steering_len)
    }

    /// Whether `input` is the task's prompt and steering.
    pub fn has_input(&self, input: &[Token]) -> bool {
        input.len() == self.input_len() as usize
            && input.len() <= MAX_TOKENS
            && tokens_root(input) == self.prompt_root
    }

    /// The prompt's tokens in `input`, without the steering.
    pub fn prompt_in<'a>(&self, input: &'a [Token]) -> &'a [Token] {
        &input[..input.len().min(self.prompt_len as usize)]
    }
}

/// The one leaf of [`Segment::Header`](crate::Segment::Header): the task, and how far it has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Header {
    /// As in [`Sampling`].
    pub seed: u64,
    /// As in [`Sampling`].
    pub temperature_q16: u32,
    /// As in [`Sampling`].
    pub top_p_q16: u32,
    /// As in [`Task`].
    pub prompt_len: u32,
    /// As in [`Task`].
    pub max_tokens: u32,
    /// The tokens produced so far.
    pub output_len: u32,
    /// 0 until the stop rule fires, and then 1.
    pub finished: u32,
    /// The stop tokens, then zeros.
    pub stop: [Token; MAX_STOP_TOKENS],
    /// How many of `stop` count.
    pub stop_len: u32,
    /// As in [`Task`].
    pub steering_len: u32,
    /// The program's own, for the steering. It is 0 at the start and at the end.
    pub state: u64,
    /// As in [`Task`].
    pub salt: Salt,
    padding: [u32; 8],
}

impl Header {
    /// The header before the first node.
    pub fn new(task: &Task) -> Self {
        let stop_len = task.stop.len().min(MAX_STOP_TOKENS);
        let mut header = Self {
            seed: task.sampling.seed,
            temperature_q16: task.sampling.temperature_q16,
            top_p_q16: task.sampling.top_p_q16,
            prompt_len: task.prompt_len,
            max_tokens: task.max_tokens,
            stop_len: stop_len as u32,
            steering_len: task.steering_len,
            salt: task.salt,
            ..Self::zeroed()
        };
        header.stop[..stop_len].copy_from_slice(&task.stop[..stop_len]);
        header
    }

    /// The header after a run that has made `output_len` tokens.
    pub fn finished(task: &Task, output_len: u32) -> Self {
        Self { output_len, finished: 1, ..Self::new(task) }
    }

    /// The header as it lies in memory.
    pub fn to_leaf(self) -> Leaf {
        bytemuck::cast(self)
    }

    /// The header that lies in memory as `leaf`.
    pub fn from_leaf(leaf: Leaf) -> Self {
        bytemuck::cast(leaf)
    }

    /// The root of the header's segment.
    pub fn root(self) -> Root {
        merkle::leaf(&self.to_leaf())
    }
}
