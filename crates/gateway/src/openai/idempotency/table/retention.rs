//! Which entry of a table goes first, when it is too old or the table is too full.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::PartyKey;

/// Keys, each with a user and a time. Every operation takes logarithmic time.
#[derive(Debug, Default)]
pub struct Retention<K> {
    by_time: BTreeSet<(u64, K)>,
    by_user: BTreeMap<PartyKey, BTreeSet<(u64, K)>>,
    users_by_count: BTreeSet<(usize, PartyKey)>,
}

impl<K: Copy + Ord> Retention<K> {
    pub fn len(&self) -> usize {
        self.by_time.len()
    }

    pub fn insert(&mut self, user: PartyKey, time_s: u64, key: K) {
        self.by_time.insert((time_s, key));
        self.change(user, |keys| keys.insert((time_s, key)));
    }

    pub fn remove(&mut self, user: PartyKey, time_s: u64, key: K) {
        self.by_time.remove(&(time_s, key));
        self.change(user, |keys| keys.remove(&(time_s, key)));
    }

    /// The earliest time, and its key.
    pub fn earliest(&self) -> Option<(u64, K)> {
        self.by_time.first().copied()
    }

    /// With more than `limit` keys, the earliest of the user who has the most. So one user's
    /// traffic cannot make another pay twice.
    pub fn excess(&self, limit: usize) -> Option<K> {
        let (_, user) = self.users_by_count.last().filter(|_| self.len() > limit)?;
        self.by_user[user].first().map(|&(_, key)| key)
    }

    fn change(&mut self, user: PartyKey, change: impl FnOnce(&mut BTreeSet<(u64, K)>) -> bool) {
        let keys = self.by_user.entry(user).or_default();
        self.users_by_count.remove(&(keys.len(), user));
        change(keys);
        if keys.is_empty() {
            self.by_user.remove(&user);
        } else {
            self.users_by_count.insert((keys.len(), user));
        }
    }
}
