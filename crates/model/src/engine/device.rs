//! A backend that may fail, and a cache on one.

use std::sync::{Arc, OnceLock};

use crate::backend::{Backend, Cache, DeviceError};

/// A backend that may fail. After a failure it is never used again.
pub(super) struct Device {
    pub backend: Arc<dyn Backend>,
    pub failure: OnceLock<String>,
}

impl Device {
    pub fn new(backend: Arc<dyn Backend>) -> Self {
        Self { backend, failure: OnceLock::new() }
    }

    pub fn failed(backend: Arc<dyn Backend>, why: String) -> Self {
        Self { failure: why.into(), ..Self::new(backend) }
    }
}

/// A run's cache, on some backend. Clones share it until one of them writes.
#[derive(Clone)]
pub(super) struct Placed {
    pub cache: Arc<dyn Cache>,
    /// None for the processor.
    pub device: Option<Arc<Device>>,
    /// How many rows, from the first, are the run's.
    pub rows: usize,
}

impl Placed {
    /// The same cache, for a run that shares only its first `rows`.
    pub fn first(&self, rows: usize) -> Self {
        Self { rows, ..self.clone() }
    }

    pub fn cache(&self) -> &dyn Cache {
        &*self.cache
    }

    /// The cache, which is forked first if anyone else has it.
    pub fn cache_mut(&mut self) -> Result<&mut dyn Cache, DeviceError> {
        if Arc::get_mut(&mut self.cache).is_none() {
            self.cache = self.cache.fork(self.rows)?.into();
        }
        Ok(Arc::get_mut(&mut self.cache).expect("nobody else has a fork"))
    }

    pub fn bytes(&self) -> usize {
        self.cache.bytes()
    }
}
