//! Which backend has a run's cache, and what happens when that fails.
//!
//! A cache follows from the run's tokens. So the whole answer to any error is to drop the cache, and to
//! make it again on the processor. That costs time, and changes no root.

use std::ops::Range;
use std::sync::Arc;

use super::device::{Device, Placed};
use super::{Engine, Run};
use crate::backend::{Backend, DeviceError};

impl Engine {
    /// Why the processor has taken over from the device, if it has.
    pub fn device_failure(&self) -> Option<&str> {
        self.device.as_ref()?.failure.get().map(String::as_str)
    }

    /// The memory that a working device has for caches, if that is not the host's.
    pub fn device_bytes(&self) -> Option<usize> {
        self.working_device()?.backend.cache_bytes()
    }

    /// Whether a device does its work.
    pub fn is_on_device(&self) -> bool {
        self.working_device().is_some()
    }

    pub(super) fn working_device(&self) -> Option<&Arc<Device>> {
        self.device.as_ref().filter(|device| device.failure.get().is_none())
    }

    pub(super) fn backend<'a>(&'a self, device: Option<&'a Arc<Device>>) -> &'a dyn Backend {
        device.map_or(&self.processor, |device| &*device.backend)
    }

    /// Whether this engine can go on with a cache.
    pub(super) fn can_use(&self, placed: &Placed) -> bool {
        let is_own = |device| self.working_device().is_some_and(|own| Arc::ptr_eq(own, device));
        placed.device.as_ref().is_none_or(is_own)
    }

    /// The cache of `run`, which is given an empty one if it has none that is of use.
    pub(super) fn place<'a>(&self, run: &'a mut Run) -> &'a mut Placed {
        run.cache.take_if(|placed| !self.can_use(placed));
        run.cache.get_or_insert_with(|| self.empty_cache(self.working_device()))
    }

    /// Moves `run` to the processor, after its device has given `error`.
    pub(super) fn evacuate(&self, run: &mut Run, error: &DeviceError) {
        let device = run.cache.take().and_then(|placed| placed.device);
        let device = device.expect("the processor never fails");
        if let DeviceError::Failed(why) = error {
            device.failure.get_or_init(|| format!("{} failed: {why}", device.backend.name()));
        }
        run.cache = Some(self.empty_cache(None));
    }

    /// Does `work` on a cache that has the first `rows` of `run`, which must have done so many positions.
    /// The work is done again, on the processor, if the device fails.
    pub(super) fn with_rows<T>(
        &self,
        run: &mut Run,
        rows: usize,
        mut work: impl FnMut(&dyn Backend, &mut Placed) -> Result<T, DeviceError>,
    ) -> T {
        assert!(rows <= run.position(), "row {rows} of a run at position {}", run.position());
        loop {
            let placed = self.place(run);
            if placed.rows < rows {
                self.extend(run, rows);
                continue;
            }
            match work(self.backend(placed.device.clone().as_ref()), placed) {
                Ok(result) => return result,
                Err(error) => self.evacuate(run, &error),
            }
        }
    }

    /// Some `layers` of some of the `rows` that `run` has done, as
    /// [`CacheLayout`](crate::spec::layout::CacheLayout) has them, without padding.
    pub fn read(&self, run: &mut Run, rows: Range<usize>, layers: Range<usize>) -> Vec<i16> {
        if rows.is_empty() {
            return Vec::new();
        }
        self.with_rows(run, rows.end, |_, placed| placed.cache().read(rows.clone(), layers.clone()))
    }

    fn empty_cache(&self, device: Option<&Arc<Device>>) -> Placed {
        Placed { cache: self.backend(device).new_cache().into(), device: device.cloned(), rows: 0 }
    }
}
