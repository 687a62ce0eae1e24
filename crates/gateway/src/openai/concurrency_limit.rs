//! The places for requests under way. Half of them are the users' own, so that none can shut another out.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_protocol::PartyKey;

/// The most requests under way, unless there are over half as many users.
const PLACES: usize = 1024;
/// A request's lock is an open file. Connections take half of the process's files, and locks half of the rest.
const FILES_PER_PLACE: u64 = 4;

pub struct ConcurrencyLimit {
    own: BTreeMap<PartyKey, Arc<Semaphore>>,
    shared: Arc<Semaphore>,
    total: usize,
    /// The places that there are files for. They run out first only if there are more users than that.
    with_files: Arc<Semaphore>,
}

/// One request's, until this is dropped.
pub type Place = [OwnedSemaphorePermit; 2];

impl ConcurrencyLimit {
    pub fn new(users: impl Iterator<Item = PartyKey>) -> Self {
        // The listener raises the limit to this.
        let files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let with_files = (files / FILES_PER_PLACE).min(Semaphore::MAX_PERMITS as u64) as usize;
        let most = with_files.min(PLACES);
        let own: BTreeMap<_, _> = users.map(|user| (user, Arc::new(Semaphore::new(0)))).collect();
        let each = (most / 2 / own.len().max(1)).max(1);
        own.values().for_each(|places| places.add_permits(each));
        let reserved = each * own.len();
        let shared = (most - reserved.min(most / 2)).min(with_files.saturating_sub(reserved));
        Self {
            own,
            shared: Arc::new(Semaphore::new(shared)),
            total: reserved + shared,
            with_files: Arc::new(Semaphore::new(with_files)),
        }
    }

    pub fn take(&self, user: PartyKey) -> Option<Place> {
        let mut choices = self.own.get(&user).into_iter().chain([&self.shared]);
        let place = choices.find_map(|places| places.clone().try_acquire_owned().ok())?;
        Some([place, self.with_files.clone().try_acquire_owned().ok()?])
    }

    pub fn taken(&self) -> usize {
        let all = self.own.values().chain([&self.shared]);
        self.total - all.map(|places| places.available_permits()).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::few_files;

    /// W22.
    #[test]
    fn requests_and_connections_leave_a_quarter_of_the_files() {
        if few_files::is_limited() {
            let user = PartyKey([1; 32]);
            let places = ConcurrencyLimit::new([user].into_iter());
            let taken = Vec::from_iter(std::iter::from_fn(|| places.take(user)));
            assert_eq!(taken.len(), few_files::LIMIT / 4);
        }
    }

    #[test]
    fn so_they_do_with_any_number_of_users_and_each_has_a_place_if_there_are_enough() {
        if !few_files::is_limited() {
            return;
        }
        for count in [50, 200] {
            let users = (0..count).map(|no| PartyKey([no; 32]));
            let places = &ConcurrencyLimit::new(users.clone());
            let take_all = |user| Vec::from_iter(std::iter::from_fn(|| places.take(user)));
            let taken = Vec::from_iter(users.map(take_all));
            assert_eq!(taken.iter().flatten().count(), few_files::LIMIT / 4);
            let served = taken.iter().filter(|it| !it.is_empty()).count();
            assert_eq!(served, usize::from(count).min(few_files::LIMIT / 4));
        }
    }
}
