//! A run's own memory, as plain vectors.

use std::ops::Range;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use tollgate_vm::{Task, Token};

use super::automaton::{START, State};
use super::experts::Route;
use super::layout::ScratchLayout;
use super::sampling::Sample;
use super::shape::Shape;

/// What the nodes of one position pass to each other. A node writes only the start of a vector
/// that is longer than it needs, and leaves the rest as it was.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scratch {
    /// The residual stream.
    pub residual: Vec<i32>,
    /// What the next matrix multiplies: activations, divided by `2^input_shift`.
    pub input: Vec<i16>,
    /// One scale for each token, so that a batch's other tokens cannot change a bit.
    pub input_shift: u32,
    /// The rotated queries.
    pub query: Vec<i16>,
    /// The latest activations that are not the residual stream.
    pub product: Vec<i32>,
    /// An activation for each token.
    pub logits: Vec<i32>,
    /// The experts that the layer uses. A dense model has none.
    pub routes: Vec<Route>,
}

impl Scratch {
    /// Scratch as it is between positions.
    pub fn zero(layout: &ScratchLayout) -> Self {
        fn zeros<T: Pod>(region: &Range<usize>) -> Vec<T> {
            vec![T::zeroed(); region.len() / size_of::<T>()]
        }
        Self {
            residual: zeros(&layout.residual),
            input: zeros(&layout.input),
            input_shift: 0,
            query: zeros(&layout.query),
            product: zeros(&layout.product),
            logits: zeros(&layout.logits),
            routes: zeros(&layout.routes),
        }
    }

    /// Fills in the segment's `bytes` up to `layout.work`; the rest is zero between nodes.
    pub fn write(&self, layout: &ScratchLayout, bytes: &mut [u8]) {
        bytes[layout.residual.clone()].copy_from_slice(cast_slice(&self.residual));
        bytes[layout.input.clone()].copy_from_slice(cast_slice(&self.input));
        bytes[layout.input_shift.clone()].copy_from_slice(&self.input_shift.to_le_bytes());
        bytes[layout.query.clone()].copy_from_slice(cast_slice(&self.query));
        bytes[layout.product.clone()].copy_from_slice(cast_slice(&self.product));
        bytes[layout.logits.clone()].copy_from_slice(cast_slice(&self.logits));
        bytes[layout.routes.clone()].copy_from_slice(cast_slice(&self.routes));
    }

    /// The inverse of [`Self::write`].
    pub fn from_bytes(layout: &ScratchLayout, bytes: &[u8]) -> Self {
        let mut scratch = Self::zero(layout);
        cast_slice_mut(&mut scratch.residual).copy_from_slice(&bytes[layout.residual.clone()]);
        cast_slice_mut(&mut scratch.input).copy_from_slice(&bytes[layout.input.clone()]);
        scratch.input_shift = bytemuck::pod_read_unaligned(&bytes[layout.input_shift.clone()]);
        cast_slice_mut(&mut scratch.query).copy_from_slice(&bytes[layout.query.clone()]);
        cast_slice_mut(&mut scratch.product).copy_from_slice(&bytes[layout.product.clone()]);
        cast_slice_mut(&mut scratch.logits).copy_from_slice(&bytes[layout.logits.clone()]);
        cast_slice_mut(&mut scratch.routes).copy_from_slice(&bytes[layout.routes.clone()]);
        scratch
    }
}

/// Everything that a node can read or write besides the weights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Memory {
    /// What the order asks for.
    pub task: Task,
    /// The prompt's tokens.
    pub prompt: Vec<Token>,
    /// The words of the order's [steering](super::steering).
    pub steering: Vec<u32>,
    /// The state of its automaton, after all tokens that a [`Steer`](super::ops::Op::Steer) node has seen.
    pub state: State,
    /// The tokens sampled so far.
    pub output: Vec<Token>,
    /// Whether the stop rule has fired.
    pub finished: bool,
    /// The keys and values in the cache's rows, one for each position begun; see
    /// [`CacheLayout`](super::layout::CacheLayout).
    pub cache: Vec<Vec<i16>>,
    /// The sample in each of those rows. It is zero until the position samples.
    pub samples: Vec<Sample>,
    /// The current position's vectors.
    pub scratch: Scratch,
}

impl Memory {
    /// The memory before a run's first node. The task's steering follows the tokens in `prompt`.
    pub fn start(shape: &Shape, task: Task, mut prompt: Vec<Token>) -> Self {
        let steering = prompt.split_off(prompt.len() - task.steering_len as usize);
        let scratch = Scratch::zero(&ScratchLayout::new(shape));
        let (output, cache, samples) = Default::default();
        Self {
            task,
            prompt,
            steering,
            state: START,
            output,
            finished: false,
            cache,
            samples,
            scratch,
        }
    }

    /// The token at `position`: the prompt's, and then the output's.
    pub fn token(&self, position: usize) -> Token {
        self.prompt.iter().chain(&self.output).nth(position).copied().unwrap_or(0)
    }
}
