//! What replicas have signed, until the mirror has held it against its own results. It does no I/O.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tollgate_protocol::{Head, Signed, Snapshot};

use crate::evidence::{is_fork, is_same_log};
use crate::log::Signatures;
use crate::quorum::QUORUM;

/// Twice the heads that a replica keeps, so that three replicas' must overlap.
pub const HEADS_PER_SOURCE: usize = 16_384;
const SNAPSHOTS_PER_SOURCE: usize = 32;

/// A signature that has been checked.
#[derive(Clone)]
pub struct Vote<T> {
    pub replica: usize,
    pub signed: Signed<T>,
}

#[derive(Default)]
pub struct Tally {
    /// By number, each with the source that brought it.
    heads: BTreeMap<u64, Vec<(usize, Vote<Head>)>>,
    counts: BTreeMap<usize, usize>,
    /// The latest from each source.
    snapshots: BTreeMap<usize, VecDeque<Vote<Snapshot>>>,
    /// Replicas that have signed something wrong. They no longer count.
    shunned: BTreeSet<usize>,
    /// Heads of an earlier epoch are kept only up to `reached`.
    least_epoch: u64,
    /// The number of the mirror's last head, when it was told that epoch.
    reached: u64,
    /// The epoch and the index of the latest head that a quorum has signed.
    latest: (u64, u64),
}

impl Tally {
    pub fn has_room(&self, source: usize) -> bool {
        self.counts.get(&source).is_none_or(|&count| count < HEADS_PER_SOURCE)
    }

    /// Says whether that head has become the latest that a quorum has signed. A later epoch's is later,
    /// even if a restore has given it a lower index.
    pub fn add_head(&mut self, source: usize, vote: Vote<Head>) -> bool {
        let head = vote.signed.body;
        if head.epoch() < self.least_epoch && head.number > self.reached {
            return false;
        }
        let votes = self.heads.entry(head.number).or_default();
        // A source that repeats itself, or a replica that signs many, must not make lookups slow.
        let is_its = |it: &&(usize, Vote<_>)| (it.0, it.1.replica) == (source, vote.replica);
        let earlier = Vec::from_iter(votes.iter().filter(is_its).map(|it| it.1.signed.body));
        if earlier.len() < 2 && !earlier.contains(&head) {
            votes.push((source, vote));
            *self.counts.entry(source).or_default() += 1;
        }
        let place = (head.epoch(), head.index);
        let is_latest = place > self.latest && self.signatures_on(&head).len() >= QUORUM;
        if is_latest {
            self.latest = place;
        }
        is_latest
    }

    pub fn add_snapshot(&mut self, source: usize, vote: Vote<Snapshot>) {
        let votes = self.snapshots.entry(source).or_default();
        if votes.len() == SNAPSHOTS_PER_SOURCE {
            votes.pop_front();
        }
        votes.push_back(vote);
    }

    /// `source` is about to send its heads after `number` again.
    pub fn forget_after(&mut self, number: u64, source: usize) {
        let count = self.counts.entry(source).or_default();
        self.heads.retain(|&at, votes| {
            *count -= votes.extract_if(.., |it| at > number && it.0 == source).count();
            !votes.is_empty()
        });
    }

    pub fn least_epoch(&self) -> u64 {
        self.least_epoch
    }

    /// Drops the heads after `tip` that are from before `epoch`, now and later. An upstream may have more
    /// of them than there is room for, and its connection is given up while there is none. Those up to
    /// `tip` lead the mirror nowhere, and may prove a fork.
    pub fn go_on_in(&mut self, epoch: u64, tip: &Head) {
        (self.least_epoch, self.reached) = (epoch, tip.number);
        let is_dropped = |head: &Head| head.epoch() < epoch && head.number > tip.number;
        self.heads.retain(|_, votes| {
            for (source, _) in votes.extract_if(.., |it| is_dropped(&it.1.signed.body)) {
                *self.counts.entry(source).or_default() -= 1;
            }
            !votes.is_empty()
        });
    }

    /// Three replicas name `epoch`. A restore by wrong clocks may have undone a higher one, whose last
    /// head would otherwise stay the latest.
    pub fn cap_latest(&mut self, epoch: u64) {
        if self.latest.0 > epoch {
            self.latest = (epoch, 0);
        }
    }

    pub fn shun(&mut self, replicas: impl IntoIterator<Item = usize>) {
        self.shunned.extend(replicas);
    }

    pub fn is_shunned(&self, replica: usize) -> bool {
        self.shunned.contains(&replica)
    }

    /// The first point after `tip` at which a quorum has signed one log.
    pub fn next_target(&self, tip: &Head) -> Option<Signatures> {
        let later = self.heads.range(tip.number + 1..).filter(|(_, votes)| votes.len() >= QUORUM);
        let heads = later.flat_map(|(_, votes)| votes).map(|(_, vote)| &vote.signed.body);
        let heads = heads.filter(|it| !is_fork(tip, it));
        let mut signatures = heads.map(|it| self.signatures_on(it));
        signatures.find(|signatures| signatures.len() >= QUORUM)
    }

    /// Whether a quorum has signed a head of a later epoch than `tip`'s.
    pub fn has_epoch_after(&self, tip: &Head) -> bool {
        let heads = self.heads.values().rev().flatten().map(|(_, vote)| &vote.signed.body);
        heads.filter(|it| it.epoch() > tip.epoch()).any(|it| self.signatures_on(it).len() >= QUORUM)
    }

    /// One from each replica that has signed the same log as `head`.
    pub fn signatures_on(&self, head: &Head) -> Signatures {
        let votes = self.heads.get(&head.number).into_iter().flatten().map(|(_, vote)| vote);
        self.one_each(votes.filter(|vote| is_same_log(&vote.signed.body, head)))
    }

    /// One from each replica that has signed a snapshot which `is_wanted`.
    pub fn snapshots(&self, is_wanted: impl Fn(&Snapshot) -> bool) -> Vec<Signed<Snapshot>> {
        self.one_each(self.snapshots.values().flatten().filter(|it| is_wanted(&it.signed.body)))
    }

    /// Whether a quorum has signed later snapshots, and too few are left to sign this one. Replicas
    /// sign in the order of the log, so those are the `connected` ones that have signed none later.
    pub fn is_passed_over(
        &self,
        snapshot: &Snapshot,
        connected: impl Iterator<Item = usize>,
    ) -> bool {
        let place = |it: &Snapshot| (it.head.epoch(), it.head.index);
        let later = self.signers(|it| place(it) > place(snapshot));
        let mut possible = self.signers(|it| it == snapshot);
        possible.extend(connected.filter(|it| !later.contains(it) && !self.is_shunned(*it)));
        later.len() >= QUORUM && possible.len() < QUORUM
    }

    fn signers(&self, is_wanted: impl Fn(&Snapshot) -> bool) -> BTreeSet<usize> {
        let votes = self.snapshots.values().flatten().filter(|it| is_wanted(&it.signed.body));
        votes.map(|it| it.replica).filter(|&it| !self.is_shunned(it)).collect()
    }

    pub fn has_up_to(&self, number: u64) -> bool {
        self.heads.first_key_value().is_some_and(|(&first, _)| first <= number)
    }

    /// Removes the votes on heads up to `number`, and gives them in order.
    pub fn take_up_to(&mut self, number: u64) -> Vec<Vote<Head>> {
        let later = self.heads.split_off(&(number + 1));
        let taken = std::mem::replace(&mut self.heads, later).into_values().flatten();
        let take = |(source, vote)| {
            *self.counts.entry(source).or_default() -= 1;
            vote
        };
        taken.map(take).collect()
    }

    fn one_each<'a, T: Clone + 'a>(
        &self,
        votes: impl Iterator<Item = &'a Vote<T>>,
    ) -> Vec<Signed<T>> {
        let counted = votes.filter(|vote| !self.is_shunned(vote.replica));
        let by_replica = BTreeMap::from_iter(counted.map(|vote| (vote.replica, &vote.signed)));
        by_replica.into_values().cloned().collect()
    }
}
