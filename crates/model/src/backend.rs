//! The seam between the graph and whatever runs it.
//!
//! A backend owns a copy of the weights, the caches of its runs, and whatever lies between two nodes. It
//! is told which positions to compute, and it reads what to do at each from [`Weights::ops`]. It knows
//! nothing of tasks, stop rules, prefixes or games: the [`Engine`](crate::Engine) builds those on top.
//!
//! A backend may fuse, batch and reorder as it likes, if it leaves the bytes that the
//! [reference](crate::spec::reference) leaves. It may also fail at any call. A cache follows from tokens,
//! so the engine then makes it again on the processor.
//!
//! [`Weights::ops`]: crate::Weights::ops

use std::any::Any;
use std::ops::Range;
use std::sync::OnceLock;

use tollgate_merkle::Root;
use tollgate_vm::{Sampling, Token};

use crate::spec::memory::Scratch;
use crate::spec::ops::Op;
use crate::spec::sampling::Sample;
use crate::spec::steering::{Context, Steering};

/// Something that runs one model. Many threads may call it at once, each with caches of its own.
pub trait Backend: Send + Sync {
    /// What people call it.
    fn name(&self) -> String;

    /// The size of batch beyond which a position gets no cheaper.
    fn batch_positions(&self) -> usize;

    /// The memory that it has for caches, unless they are in the host's.
    fn cache_bytes(&self) -> Option<usize>;

    /// A cache with room for no rows.
    fn new_cache(&self) -> Box<dyn Cache>;

    /// Writes each slot's keys and values, and returns the sample of each slot that samples.
    fn forward(&self, batch: Batch<'_, '_>) -> Result<Vec<Sample>, DeviceError>;

    /// Does one node of `slot`, and leaves every byte of `scratch` as the reference would. The node is
    /// never [`Op::Steer`] or one after it. Unless it [uses the cache](Op::cache_layer), that may be empty.
    fn apply(
        &self,
        op: &Op,
        slot: Slot,
        cache: &mut dyn Cache,
        scratch: &mut Scratch,
    ) -> Result<(), DeviceError>;

    /// The root of the keys and values of each of `rows`, padded with zeros to the
    /// [`half_stride`](crate::spec::layout::CacheLayout::half_stride).
    fn row_roots(&self, cache: &dyn Cache, rows: Range<usize>) -> Result<Vec<Root>, DeviceError>;
}

/// One run's keys and values, wherever and however its backend keeps them. A backend is given only
/// caches that it made, and gets its own type back through [`Any`].
///
/// The engine counts the rows. It never asks for one that has not been written, so those may hold
/// anything, and it may have a row written again.
pub trait Cache: Any + Send + Sync {
    /// Says that rows below `rows` are about to be written. If it fails, nothing has changed.
    fn reserve(&mut self, rows: usize) -> Result<(), DeviceError>;

    /// For each of `rows`, and within it each of `layers`, all keys and then all values.
    fn read(&self, rows: Range<usize>, layers: Range<usize>) -> Result<Vec<i16>, DeviceError>;

    /// Sets one layer's `part` of a row, given as [`Self::read`] gives it.
    fn write(&mut self, position: usize, layer: usize, part: &[i16]) -> Result<(), DeviceError>;

    /// Another cache that starts with the same first `rows`. Writing to either leaves the other alone.
    fn fork(&self, rows: usize) -> Result<Box<dyn Cache>, DeviceError>;

    /// The memory that it holds.
    fn bytes(&self) -> usize;
}

/// Positions of many runs, to go through the graph together.
///
/// A run's slots are consecutive positions, and every row before its first has been written. Those
/// that sample come first in the batch, so a run may have two stretches of slots, the later one first.
pub struct Batch<'a, 'b> {
    /// A cache for each run, with room reserved for its slots. Each has at least one.
    pub caches: &'a mut [&'b mut dyn Cache],
    /// The positions.
    pub slots: &'a [Slot],
    /// One for each of the first slots. All that lasts of the others is their rows of the cache, so they
    /// need no node after the last [`Op::Rotate`].
    pub samplers: &'a [Sampler<'a>],
}

/// One position in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    /// An index into the batch's caches.
    pub run: usize,
    /// Its place in that run.
    pub position: usize,
    /// The token there. It may lie outside the vocabulary; see
    /// [`embedding_row`](crate::Shape::embedding_row).
    pub token: Token,
}

/// All that one token of the output depends on, besides its logits: the arguments of
/// [`sample`](crate::spec::sampling::sample).
#[derive(Clone, Copy, Debug)]
pub struct Sampler<'a> {
    /// What the order asks for.
    pub sampling: Sampling,
    /// The token's place in the output.
    pub index: usize,
    /// What is first done to the logits, if anything.
    pub steered: Option<Steered<'a>>,
    /// Where to leave a copy of the logits from before that, if anywhere.
    pub copy: Option<&'a OnceLock<Vec<i32>>>,
}

impl Sampler<'_> {
    /// Whether the host must [prepare](Self::prepare) the logits before the draw.
    pub fn needs_host(&self) -> bool {
        self.steered.is_some() || self.copy.is_some()
    }

    /// Copies and steers a logit for each token.
    pub fn prepare(&self, logits: &mut [i32]) {
        self.copy.inspect(|copy| _ = copy.set(logits.to_vec()));
        self.steered.inspect(|steered| steered.apply(logits));
    }
}

/// An order's steering at one position. It is done on the host, whichever backend made the logits.
#[derive(Clone, Copy, Debug)]
pub struct Steered<'a> {
    /// The order's.
    pub steering: &'a Steering<'a>,
    /// The position's.
    pub context: Context<'a>,
}

impl Steered<'_> {
    /// Does [`Op::Steer`] and [`Op::Truncate`] to a logit for each token.
    pub fn apply(&self, logits: &mut [i32]) {
        self.steering.steer(&self.context, logits);
        self.steering.truncate(logits);
    }
}

/// Why a backend did not do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DeviceError {
    /// It has no room for this, but is still of use.
    #[error("it is out of memory")]
    OutOfMemory,
    /// Nothing that it holds or says can be trusted any more.
    #[error("{0}")]
    Failed(String),
}
