//! The model on an NVIDIA GPU, with the same bits as on a processor.
//!
//! The format needs no change for this. A 16-bit number is two bytes, the tensor cores multiply bytes,
//! and sums that wrap come out the same in any order. The kernels are in `kernels/`, and are embedded as
//! PTX, so a machine needs the driver and no toolkit. Without the driver, only [`Cuda::open`] fails.

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod cache;
mod driver;
mod error;
mod experts;
mod grouping;
mod kernel;
mod lanes;
mod layout;
mod node;
mod open;
mod pass;
mod projection;
mod stretches;
mod weights;
mod workspace;

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use tollgate_merkle::Root;
use tollgate_model::backend::{Backend, Batch, Cache, DeviceError, Slot};
use tollgate_model::spec::ops::Op;
use tollgate_model::{Model, Sample, Scratch};

use self::cache::{PagePool, PagedCache};
use self::driver::Gpu;
pub use self::error::OpenError;
pub use self::kernel::Instructions;
use self::lanes::Lanes;
use self::pass::Pass;
use self::weights::DeviceWeights;

/// A projection does 128 slots at a time, and with this many its last round of blocks matters little.
const BATCH_POSITIONS: usize = 2048;

/// One model on one GPU.
pub struct Cuda {
    device: Arc<Device>,
    cache_bytes: usize,
}

/// What the backend shares with its caches.
struct Device {
    gpu: Arc<Gpu>,
    model: Arc<Model>,
    weights: DeviceWeights,
    pages: Arc<PagePool>,
    lanes: Lanes,
}

impl Backend for Cuda {
    fn name(&self) -> String {
        self.device.gpu.name.clone()
    }

    fn batch_positions(&self) -> usize {
        BATCH_POSITIONS
    }

    fn cache_bytes(&self) -> Option<usize> {
        Some(self.cache_bytes)
    }

    fn new_cache(&self) -> Box<dyn Cache> {
        Box::new(PagedCache::new(self.device.clone()))
    }

    fn forward(&self, batch: Batch<'_, '_>) -> Result<Vec<Sample>, DeviceError> {
        let mut caches: Vec<_> = batch.caches.iter_mut().map(|cache| own(&mut **cache)).collect();
        for slot in batch.slots {
            caches[slot.run].unshare(slot.position)?;
        }
        let mut workspace = self.device.lanes.for_batch();
        Pass::new(&self.device, &mut workspace, &caches, batch.slots, batch.samplers)?.forward()
    }

    fn apply(
        &self,
        op: &Op,
        slot: Slot,
        cache: &mut dyn Cache,
        scratch: &mut Scratch,
    ) -> Result<(), DeviceError> {
        let cache = own(cache);
        if let Op::Rotate { .. } = op {
            cache.unshare(slot.position)?;
        }
        let mut workspace = self.device.lanes.for_small_call();
        let slots = [Slot { run: 0, ..slot }];
        Pass::new(&self.device, &mut workspace, &[cache], &slots, &[])?.apply(op, scratch)
    }

    fn row_roots(&self, cache: &dyn Cache, rows: Range<usize>) -> Result<Vec<Root>, DeviceError> {
        (cache as &dyn Any).downcast_ref::<PagedCache>().expect(FOREIGN_CACHE).row_roots(rows)
    }
}

const FOREIGN_CACHE: &str = "a backend is given only caches that it made";

fn own(cache: &mut dyn Cache) -> &mut PagedCache {
    (cache as &mut dyn Any).downcast_mut().expect(FOREIGN_CACHE)
}
