//! Runs at native speed, on whichever [backend](crate::backend) there is.
//!
//! Selling, checking and disputing all come down to three things: taking [runs](Run) further in
//! batches ([`batching`]), hashing their caches ([`commitment`]), and going through one position node by
//! node ([`boundary`]). None of them can fail, since [`placement`] has the processor take over from a
//! device that does. [`prefixes`], [`crews`] and [`merging`] save time, and change no result.

mod batching;
mod boundary;
mod commitment;
mod crews;
mod device;
mod history;
mod merging;
mod placement;
mod prefixes;
mod rehearsal;
mod run;
mod scoring;
mod self_test;

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tollgate_kernels::Kernels;
use tollgate_vm::Token;

pub use self::boundary::Boundary;
pub use self::commitment::Commitment;
use self::crews::Crews;
use self::device::Device;
use self::merging::Merger;
use self::prefixes::Prefixes;
pub use self::run::{Run, TaskError};
pub use self::scoring::Score;
pub use self::self_test::BackendError;
use crate::backend::Backend;
use crate::model::Model;
use crate::processor::{Processor, Saturation};

/// The positions that one thread replays at a time. Deadlines allow for no more.
const REPLAY_BAND: usize = 96;

/// The share of the weights that is worth a thread. Threads that share a batch meet after every node,
/// so each needs enough to do in between.
const WEIGHT_BYTES_A_THREAD: usize = 16 << 20;

/// A model and what runs it. Clones share all that it has.
#[derive(Clone)]
pub struct Engine {
    processor: Processor,
    crews: Option<Arc<Crews>>,
    device: Option<Arc<Device>>,
    /// The short batches that wait for the device.
    merger: Arc<Merger>,
    prefixes: Option<Arc<Prefixes>>,
    positions_run: Arc<AtomicU64>,
}

impl Engine {
    /// An engine on the [`Processor`].
    pub fn new(model: Arc<Model>, kernels: Kernels, threads: usize) -> Self {
        let (crews, device, merger, prefixes, positions_run) = Default::default();
        Self {
            processor: Processor::new(model, kernels, threads),
            crews,
            device,
            merger,
            prefixes,
            positions_run,
        }
    }

    /// An engine that works on its caller's thread. It costs nothing to make.
    pub fn single_threaded(model: Arc<Model>) -> Self {
        Self::new(model, Kernels::best(), 1)
    }

    /// The same engine, with its work done by `device` for as long as that does not fail. The device
    /// must have been given the same model.
    pub fn with_device(self, device: Arc<dyn Backend>) -> Self {
        Self { device: Some(Arc::new(Device::new(device))), merger: Arc::default(), ..self }
    }

    /// The same engine, as if its device had failed for the reason `why`.
    pub fn with_failed_device(self, why: String) -> Self {
        Self {
            device: Some(Arc::new(Device::failed(Arc::new(self.processor.clone()), why))),
            ..self
        }
    }

    fn without_device(&self) -> Self {
        Self { device: None, ..self.clone() }
    }

    /// The same engine, with so many `threads` of its own for every batch.
    pub fn with_threads(self, threads: usize) -> Self {
        Self { processor: self.processor.with_threads(threads), crews: None, ..self }
    }

    /// The same engine, for up to one caller on each of so many `cores`. Its replays borrow the cores that
    /// have no caller.
    pub fn with_shared_cores(self, cores: usize) -> Self {
        let crews = Crews::new(cores, self.useful_threads());
        Self { crews: (crews.widest() > 1).then(|| Arc::new(crews)), ..self.with_threads(1) }
    }

    /// The same engine, with a new store of so many `bytes` for the caches of finished replays. Runs then
    /// skip the start of a prompt that one of those shares.
    pub fn with_prefixes(self, bytes: usize) -> Self {
        Self { prefixes: (bytes > 0).then(|| Arc::new(Prefixes::new(bytes))), ..self }
    }

    /// The same engine, with a new count of [positions run](Self::positions_run).
    pub fn with_own_count(self) -> Self {
        Self { positions_run: Arc::default(), ..self }
    }

    /// How many positions its replays have run, or run again.
    pub fn positions_run(&self) -> u64 {
        self.positions_run.load(Ordering::Relaxed)
    }

    /// The most threads that one batch of the model can keep busy.
    pub fn useful_threads(&self) -> usize {
        self.model().weights().active_bytes().div_ceil(WEIGHT_BYTES_A_THREAD)
    }

    /// The most of its [shared cores](Self::with_shared_cores) that one replay gets.
    pub fn threads_a_replay(&self) -> usize {
        self.crews.as_deref().map_or(1, Crews::widest)
    }

    /// Keeps the caller's core from being lent for as long as the result lives.
    pub(crate) fn occupy_core(&self) -> impl Sized {
        self.crews.as_deref().map(Crews::occupy)
    }

    /// Does `work` on this engine, with whatever helpers can be borrowed.
    fn with_crew<T>(&self, work: impl FnOnce(&Self) -> T) -> T {
        let crews = self.crews.as_deref().filter(|_| self.working_device().is_none());
        let lease = crews.map(Crews::borrow);
        let crewed = lease.as_ref().map_or(Cow::Borrowed(self), |lease| {
            let processor = lease.processor(&self.processor).clone();
            Cow::Owned(Self { processor, crews: None, ..self.clone() })
        });
        work(&crewed)
    }

    /// The model that it runs.
    pub fn model(&self) -> &Arc<Model> {
        &self.processor.model
    }

    /// The size of batch beyond which a position gets no cheaper.
    pub fn batch_positions(&self) -> usize {
        self.backend(self.working_device()).batch_positions()
    }

    /// The size of a replay's batch. A replay must soon be free to give way to a more urgent one, so on
    /// the processor this does not grow with what the kernels would like.
    pub fn replay_positions(&self) -> usize {
        match self.working_device() {
            Some(_) => self.batch_positions(),
            None => REPLAY_BAND * self.processor.bands(),
        }
    }

    /// What the import had to clamp of the weights.
    pub fn weights_saturation(&self) -> Saturation {
        let mut saturation = Saturation::default();
        saturation.count_weights(self.model().weights());
        saturation
    }

    /// Shows `observe` each position of `tokens` in turn, with its logits for the next token.
    /// Every number on the way is counted in `saturation`. This is always done on the processor.
    pub fn score(
        &self,
        tokens: &[Token],
        saturation: &mut Saturation,
        observe: impl FnMut(usize, &[i32]),
    ) -> Result<(), TaskError> {
        self.model().shape().check_prompt(tokens, 0)?;
        self.processor.survey(tokens, saturation, observe);
        Ok(())
    }
}
