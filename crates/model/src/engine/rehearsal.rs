//! A batch late in a long run, without the work of getting there. It serves only to be timed.

use std::ops::Range;

use super::Engine;
use crate::backend::{Batch, DeviceError, Slot};

impl Engine {
    /// Makes a cache whose rows hold nothing of meaning. Each call of the result then takes `positions`
    /// through the graph, which costs as much as in a real run.
    pub fn rehearse(
        &self,
        positions: Range<usize>,
    ) -> Result<impl FnMut() -> Result<(), DeviceError> + use<>, DeviceError> {
        let engine = self.clone();
        let device = self.working_device().cloned();
        let mut cache = self.backend(device.as_ref()).new_cache();
        cache.reserve(positions.end)?;
        let mut forward = move |slots: &[Slot]| {
            let batch = Batch { caches: &mut [&mut *cache], slots, samplers: &[] };
            engine.backend(device.as_ref()).forward(batch).map(drop)
        };
        let slots = Vec::from_iter(positions.map(|position| Slot { run: 0, position, token: 0 }));
        // The first write allocates the whole cache, which a real run pays for over all its batches.
        forward(&slots[..1])?;
        Ok(move || forward(&slots))
    }
}
