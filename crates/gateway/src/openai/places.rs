//! The places for requests under way. Half of them are the users' own, so that none can shut another out.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::PartyKey;

/// The most requests under way, unless there are over half as many users.
const PLACES: usize = 1024;

pub struct Places {
    own: BTreeMap<PartyKey, Arc<Semaphore>>,
    shared: Arc<Semaphore>,
    total: usize,
}

impl Places {
    pub fn new(users: impl Iterator<Item = PartyKey>) -> Self {
        let own: BTreeMap<_, _> = users.map(|user| (user, Arc::new(Semaphore::new(0)))).collect();
        let each = (PLACES / 2 / own.len().max(1)).max(1);
        own.values().for_each(|places| places.add_permits(each));
        let reserved = each * own.len();
        let shared = PLACES - reserved.min(PLACES / 2);
        Self { own, shared: Arc::new(Semaphore::new(shared)), total: reserved + shared }
    }

    pub fn take(&self, user: PartyKey) -> Option<OwnedSemaphorePermit> {
        let mut choices = self.own.get(&user).into_iter().chain([&self.shared]);
        choices.find_map(|places| places.clone().try_acquire_owned().ok())
    }

    pub fn taken(&self) -> usize {
        let all = self.own.values().chain([&self.shared]);
        self.total - all.map(|places| places.available_permits()).sum::<usize>()
    }
}
