//! The answers that this process is about to order, or has an order for that may yet be claimed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_protocol::AnswerId;

/// How many [`OpenTry`]s each answer has, if any.
#[derive(Default)]
pub struct OpenTries(Mutex<BTreeMap<AnswerId, usize>>);

/// Counts as one try at an answer until it is dropped.
pub struct OpenTry(Arc<OpenTries>, AnswerId);

impl OpenTries {
    pub fn open(self: &Arc<Self>, id: AnswerId) -> OpenTry {
        *self.0.lock().entry(id).or_default() += 1;
        OpenTry(self.clone(), id)
    }

    pub fn includes(&self, id: AnswerId) -> bool {
        self.0.lock().contains_key(&id)
    }
}

impl OpenTry {
    /// Whether its answer has another try too.
    pub fn is_shared(&self) -> bool {
        self.0.0.lock()[&self.1] > 1
    }
}

impl Drop for OpenTry {
    fn drop(&mut self) {
        let mut tries = self.0.0.lock();
        match tries.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(tries.remove(&self.1)),
        }
    }
}
