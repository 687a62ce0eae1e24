//! Runs at native speed, on whichever [backend](crate::backend) there is.
//!
//! Selling, checking and disputing all come down to three things: taking [runs](Run) further in
//! batches ([`batching`]), hashing their caches ([`commitment`]), and going through one position node by
//! node ([`boundary`]). None of them can fail, since [`placement`] has the processor take over from a
//! device that does.

mod attention;
mod batch;
mod batching;
mod boundary;
mod cache;
mod commitment;
mod elementwise;
mod grid;
mod lone;
mod placement;
mod processor;
mod run;
mod saturation;
mod shares;
mod threads;

use std::sync::Arc;

use tollgate_vm::Token;

pub use self::boundary::Boundary;
pub use self::commitment::Commitment;
use self::placement::Device;
pub use self::processor::Processor;
pub use self::run::{Run, TaskError};
pub use self::saturation::{Format, Saturation, Tally};
use crate::backend::{Backend, Slot};
use crate::kernels::Kernels;
use crate::model::Model;

/// The positions that one thread replays at a time. Deadlines allow for no more.
const REPLAY_BAND: usize = 96;

/// A model and what runs it. Clones share the threads and the device.
#[derive(Clone)]
pub struct Engine {
    processor: Processor,
    device: Option<Arc<Device>>,
}

impl Engine {
    /// An engine on the [`Processor`].
    pub fn new(model: Arc<Model>, kernels: Kernels, threads: usize) -> Self {
        Self { processor: Processor::new(model, kernels, threads), device: None }
    }

    /// An engine that works on its caller's thread. It costs nothing to make.
    pub fn single_threaded(model: Arc<Model>) -> Self {
        Self::new(model, Kernels::best(), 1)
    }

    /// The same engine, with its work done by `device` for as long as that does not fail. The device
    /// must have been given the same model.
    pub fn with_device(self, device: Arc<dyn Backend>) -> Self {
        Self { device: Some(Arc::new(Device::new(device))), ..self }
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
