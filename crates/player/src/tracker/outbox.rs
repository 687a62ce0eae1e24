//! Moves that wait to be sent.
//!
//! The queues hold keys and not acts. By the time that a key's turn comes its answer may be settled,
//! or another player may have made the same move, and only then is it turned into transactions.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::{iter, mem};

use tollgate_protocol::LogTime;

use super::request::PartyNo;

/// The most transactions that one party has on their way. Even the smallest then fill every batch
/// that the judge guarantees it; the rest wait here, where the most urgent can still go first.
const WINDOW: usize = 1024;

/// Keys that can wait do so until they number this share of those on their way, or fill the window.
const GATHERED_SHARE: usize = 4;

/// For each party, what it has to send, the least key first.
pub(super) struct Outbox<Key> {
    queues: Vec<Queue<Key>>,
    /// The parties that may have something to send.
    ready: VecDeque<PartyNo>,
    held: BTreeMap<LogTime, Vec<(PartyNo, Key)>>,
    /// When each key that has had no outcome yet fell due. Outcomes are taken to come in that order.
    unanswered: VecDeque<LogTime>,
    now: LogTime,
    can_wait: fn(&Key) -> bool,
}

struct Queue<Key> {
    due: BinaryHeap<Reverse<Key>>,
    in_flight: usize,
    is_ready: bool,
}

impl<Key: Copy + Ord> Outbox<Key> {
    pub fn new(parties: usize) -> Self {
        let queue = |_| Queue { due: BinaryHeap::new(), in_flight: 0, is_ready: false };
        let queues = (0..parties).map(queue).collect();
        let (ready, held, unanswered) = Default::default();
        Self { queues, ready, held, unanswered, now: LogTime(0), can_wait: |_| false }
    }

    /// The same, for keys of which many fit in one transaction. Those that `can_wait` gather while earlier ones
    /// are on their way, so keys that fall due one by one go out in ever larger groups.
    pub fn gathering(self, can_wait: fn(&Key) -> bool) -> Self {
        Self { can_wait, ..self }
    }

    /// Queues `key`, to be sent no sooner than `from`.
    pub fn push(&mut self, party: PartyNo, from: LogTime, key: Key) {
        if from > self.now {
            self.held.entry(from).or_default().push((party, key));
        } else {
            self.mark_ready(party).due.push(Reverse(key));
            self.unanswered.push_back(self.now);
        }
    }

    pub fn handle_time(&mut self, now: LogTime) {
        self.now = now;
        while let Some(held) = self.held.first_entry().filter(|held| *held.key() <= now) {
            for (party, key) in held.remove() {
                self.push(party, now, key);
            }
        }
    }

    /// One of the party's transactions has had its outcome.
    pub fn handle_return(&mut self, party: PartyNo) {
        self.mark_ready(party).in_flight -= 1;
        self.unanswered.pop_front();
    }

    /// About how long the oldest transaction that is due has waited for its outcome.
    pub fn delay_ms(&self) -> u64 {
        self.unanswered.front().map_or(0, |&due_at| self.now.since(due_at))
    }

    /// The next party's transactions. `write` appends those that a key now stands for, if any.
    pub fn poll<Transaction>(
        &mut self,
        mut write: impl FnMut(PartyNo, Key, &mut Vec<Transaction>),
    ) -> Option<(PartyNo, Vec<Transaction>)> {
        while let Some(party) = self.ready.pop_front() {
            let queue = &mut self.queues[party.index()];
            queue.is_ready = false;
            let room = WINDOW.saturating_sub(queue.in_flight).min(queue.due.len());
            let is_few = room * GATHERED_SHARE < queue.in_flight && queue.in_flight + room < WINDOW;
            if queue.due.peek().is_none_or(|Reverse(first)| is_few && (self.can_wait)(first)) {
                continue;
            }
            let mut transactions = Vec::with_capacity(room);
            // To sort them all at once is several times quicker than to take them off the heap.
            let is_all = room == queue.due.len();
            let mut sorted = if is_all { Vec::from_iter(queue.due.drain()) } else { Vec::new() };
            sorted.sort_unstable();
            while (!sorted.is_empty() || queue.in_flight + transactions.len() < WINDOW)
                && let Some(Reverse(key)) = sorted.pop().or_else(|| queue.due.pop())
            {
                let before = transactions.len();
                write(party, key, &mut transactions);
                // Each transaction has an outcome of its own.
                match transactions.len() - before {
                    0 => _ = self.unanswered.pop_front(),
                    count => self.unanswered.extend(iter::repeat_n(self.now, count - 1)),
                }
            }
            if !transactions.is_empty() {
                queue.in_flight += transactions.len();
                return Some((party, transactions));
            }
        }
        None
    }

    fn mark_ready(&mut self, party: PartyNo) -> &mut Queue<Key> {
        let queue = &mut self.queues[party.index()];
        if !mem::replace(&mut queue.is_ready, true) {
            self.ready.push_back(party);
        }
        queue
    }
}
