//! Who uses the GPU when.
//!
//! A batch fills the GPU for tens of milliseconds, so batches take turns. But a game goes through a position
//! in hundreds of small calls, and if each waited for a batch, busy sales would make a move take many
//! seconds. So small calls have lanes of their own, whose kernels go in between a batch's.
//!
//! Every call waits for its work before it gives up its lane. So no lane ever sees another's half done.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{FairMutex, FairMutexGuard};
use tollgate_model::Shape;
use tollgate_model::backend::DeviceError;

use crate::BATCH_POSITIONS;
use crate::driver::{Gpu, Priority, Stream};
use crate::workspace::{Room, Workspace};

/// Logits are long, so there is room for fewer of those.
const BATCH: Room = Room { slots: BATCH_POSITIONS, samplers: 512 };

/// A small call has one slot. The rest is for a projection's parts, and for rows on their way to the host.
const SMALL: Room = Room { slots: 256, samplers: 16 };

/// A small call spends most of its time on the way to the GPU and back, so several fit side by side.
const SMALL_LANES: usize = 4;

pub struct Lanes {
    batches: FairMutex<Workspace>,
    small: Vec<FairMutex<Workspace>>,
    small_calls: AtomicUsize,
}

impl Lanes {
    /// The memory that [`Self::new`] takes.
    pub fn bytes(shape: &Shape) -> usize {
        Workspace::bytes(shape, BATCH) + SMALL_LANES * Workspace::bytes(shape, SMALL)
    }

    pub fn new(gpu: &Arc<Gpu>, shape: &Shape) -> Result<Self, DeviceError> {
        let lane = |priority, room| {
            Workspace::new(Stream::new(gpu, priority)?, shape, room).map(FairMutex::new)
        };
        let small = (0..SMALL_LANES).map(|_| lane(Priority::Urgent, SMALL));
        Ok(Self {
            batches: lane(Priority::Normal, BATCH)?,
            small: small.collect::<Result<_, _>>()?,
            small_calls: AtomicUsize::new(0),
        })
    }

    pub fn for_batch(&self) -> FairMutexGuard<'_, Workspace> {
        self.batches.lock()
    }

    pub fn for_small_call(&self) -> FairMutexGuard<'_, Workspace> {
        let next = || &self.small[self.small_calls.fetch_add(1, Ordering::Relaxed) % SMALL_LANES];
        self.small.iter().find_map(FairMutex::try_lock).unwrap_or_else(|| next().lock())
    }
}
