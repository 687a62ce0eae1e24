//! The places for requests under way. Half of them are the users' own, so that none can shut another out.
//! Nor can one of a user's keys shut out the others: see [`Pool::take`].
//!
//! A request needs two. One is for its *intake*, until its order goes out. Intake is the gateway's own work, so those
//! places run out when it is overloaded. The other lasts until the purchase ends, which is mostly a wait for a server.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::time::Instant;
use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;

use crate::api_keys::Tenant;

/// The most requests in intake, and the most under way, unless there are over half as many users.
const INTAKE_PLACES: usize = 1024;
const PLACES: usize = 24 << 10;
/// Under a small limit on open files, clients' connections take half of it, and there are half as many places.
const FILES_PER_PLACE: u64 = 4;
const OTHER_FILES: usize = 7 << 10;
/// Beyond those, there is one spare place for so many. Most users are idle, and enough of them would otherwise hold
/// each busy one to a single request at a time. The spare places' files are taken from the connections.
const PLACES_PER_SPARE: usize = 8;
/// A key with fewer places than this may take any that its user can have.
const FEW_PLACES: usize = 4;

/// An overload has ended once nobody has been refused for this long.
const CALM: Duration = Duration::from_secs(2);
/// OpenAI's SDKs ignore a `Retry-After` of over a minute.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// How many connections the API's port may hold. The other files are for servers' connections and the books.
pub fn port_capacity() -> usize {
    let files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX) as usize;
    let spare = spare_places(files / FILES_PER_PLACE as usize).min(INTAKE_PLACES / 2);
    (files / 2).max(files.saturating_sub(OTHER_FILES)) - spare
}

fn spare_places(with_files: usize) -> usize {
    with_files / PLACES_PER_SPARE
}

pub struct ConcurrencyLimit {
    intake: Pool,
    under_way: Pool,
    /// The first and the last refusal of the latest overload.
    overload: Mutex<Option<(Instant, Instant)>>,
}

struct Pool {
    places: usize,
    /// The places that there are files for. They run out first only if there are more users than that.
    with_files: usize,
    taken: Arc<Mutex<Taken>>,
}

#[derive(Default)]
struct Taken {
    /// Of each user's own places, if any.
    own: BTreeMap<PartyKey, usize>,
    /// By each key whose user has others.
    of_key: BTreeMap<Owner, usize>,
    shared: usize,
    all: usize,
}

/// One request's, until this is dropped.
pub struct Place {
    intake: Option<PoolPlace>,
    _under_way: PoolPlace,
}

struct PoolPlace {
    taken: Arc<Mutex<Taken>>,
    /// None for a shared place.
    owner: Option<PartyKey>,
    /// None if its user has only one key.
    key: Option<Owner>,
}

impl ConcurrencyLimit {
    pub fn new() -> Self {
        // The listener raises the limit to this.
        let files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let with_files = (files / FILES_PER_PLACE) as usize;
        let pool = |places, with_files| Pool { places, with_files, taken: Arc::default() };
        Self {
            intake: pool(INTAKE_PLACES, with_files),
            under_way: pool(
                PLACES,
                if files < 2 * OTHER_FILES as u64 { with_files } else { port_capacity() / 8 * 7 },
            ),
            overload: None.into(),
        }
    }

    /// A place for `tenant`, whose user is one of so many `users` just now.
    pub fn take(&self, tenant: Tenant, users: usize) -> Option<Place> {
        let intake = Some(self.intake.take(tenant, users)?);
        Some(Place { intake, _under_way: self.under_way.take(tenant, users)? })
    }

    /// Notes a refusal, and says how long its client should wait: about as long as the overload has
    /// lasted. Retries at a fixed pace would treble the requests, and their refusals take the time of purchases.
    pub fn refuse(&self) -> Duration {
        let now = Instant::now();
        let mut overload = self.overload.lock();
        let began_at =
            overload.filter(|&(_, last)| now - last < CALM).map_or(now, |(first, _)| first);
        *overload = Some((began_at, now));
        let [spread] = tollgate_wire::random();
        (now - began_at).min(LONGEST_WAIT) * (128 + u32::from(spread)) / 256
    }

    pub fn taken(&self) -> usize {
        self.under_way.taken.lock().all
    }
}

impl Pool {
    /// A user may have any number of keys, so none has places of its own. Instead a busy key leaves as many free as it
    /// has, and the last quarter of what its user can have is for keys that have few.
    fn take(&self, tenant: Tenant, users: usize) -> Option<PoolPlace> {
        let user = tenant.user;
        let most = self.with_files.min(self.places);
        let each = (most / 2 / users.max(1)).max(1);
        let reserved = each * users;
        let unreserved =
            self.with_files.saturating_sub(reserved).max(spare_places(self.with_files));
        let shared = (most - reserved.min(most / 2)).min(unreserved);
        let mut taken = self.taken.lock();
        let own_free = each.saturating_sub(taken.own.get(&user).copied().unwrap_or(0));
        let is_own = own_free > 0 && taken.all - taken.shared < self.with_files;
        if !is_own && taken.shared >= shared {
            return None;
        }
        let key = tenant.has_neighbours.then_some(tenant.key);
        if let Some(key) = key {
            let free = own_free + shared.saturating_sub(taken.shared);
            let held = taken.of_key.entry(key).or_default();
            if *held >= FEW_PLACES && free <= (*held).max((each + shared) / 4) {
                return None;
            }
            *held += 1;
        }
        taken.all += 1;
        *if is_own { taken.own.entry(user).or_default() } else { &mut taken.shared } += 1;
        Some(PoolPlace { taken: self.taken.clone(), owner: is_own.then_some(user), key })
    }
}

impl Place {
    /// Its order is going out.
    pub fn end_intake(&mut self) {
        self.intake = None;
    }
}

impl Drop for PoolPlace {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        taken.all -= 1;
        if let Some(key) = self.key {
            count_down(&mut taken.of_key, key);
        }
        match self.owner {
            Some(user) => count_down(&mut taken.own, user),
            None => taken.shared -= 1,
        }
    }
}

fn count_down<K: Ord>(counts: &mut BTreeMap<K, usize>, of: K) {
    if let Some(count @ 2..) = counts.remove(&of) {
        counts.insert(of, count - 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::few_files;

    /// The only key of a user.
    fn lone(number: u8) -> Tenant {
        let user = PartyKey([number; 32]);
        Tenant { user, key: Owner::Party(user), has_neighbours: false }
    }

    #[test]
    fn dozens_of_keys_that_take_all_they_can_leave_places_for_their_users_others() {
        let key = |number| Tenant { key: lone(number).key, has_neighbours: true, ..lone(0) };
        let pool = Pool { places: INTAKE_PLACES, with_files: 5000, taken: Arc::default() };
        let take_all = |number| Vec::from_iter(std::iter::from_fn(|| pool.take(key(number), 1)));
        let taken = Vec::from_iter((0..66).map(take_all));
        let counts = Vec::from_iter(taken.iter().map(Vec::len));
        assert_eq!(counts, [&[512, 256][..], &[FEW_PLACES; 64]].concat());
        drop(taken);
        assert!(pool.taken.lock().of_key.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn clients_are_told_to_wait_for_about_as_long_as_the_overload_has_lasted() {
        let places = ConcurrencyLimit::new();
        for second in 0..100 {
            let lasted = Duration::from_secs(second).min(LONGEST_WAIT);
            assert!((lasted / 2..=lasted * 3 / 2).contains(&places.refuse()));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        tokio::time::advance(CALM).await;
        assert_eq!(places.refuse(), Duration::ZERO);
    }

    #[test]
    fn requests_and_connections_leave_a_quarter_of_the_files() {
        if few_files::is_limited() {
            let user = lone(1);
            let places = ConcurrencyLimit::new();
            let taken = Vec::from_iter(std::iter::from_fn(|| places.take(user, 1)));
            assert_eq!(taken.len(), few_files::LIMIT / 4);
        }
    }

    #[test]
    fn idle_users_do_not_hold_a_busy_one_to_one_request_at_a_time() {
        let (busy, other) = (lone(1), lone(2));
        for users in [1000, 4999, 5000, 30_000] {
            let pool = Pool { places: INTAKE_PLACES, with_files: 5000, taken: Arc::default() };
            let taken = Vec::from_iter(std::iter::from_fn(|| pool.take(busy, users)));
            assert_eq!(taken.len(), 1 + INTAKE_PLACES / 2, "among {users} users");
            assert!(pool.take(other, users).is_some());
        }
    }

    #[test]
    fn any_number_of_users_leave_a_quarter_of_the_files_and_each_has_a_place_if_there_are_enough() {
        if !few_files::is_limited() {
            return;
        }
        for count in [50, 56, 64, 200] {
            let users = (0..count).map(lone);
            let places = &ConcurrencyLimit::new();
            let take_all =
                |user| Vec::from_iter(std::iter::from_fn(|| places.take(user, count.into())));
            let taken = Vec::from_iter(users.map(take_all));
            let files = taken.iter().flatten().count();
            assert!(
                files >= few_files::LIMIT / 4
                    && files + port_capacity() <= few_files::LIMIT / 4 * 3
            );
            let served = taken.iter().filter(|it| !it.is_empty()).count();
            assert_eq!(served, usize::from(count).min(few_files::LIMIT / 4));
        }
    }
}
