//! Moves that wait to be sent.
//!
//! The queues hold keys and not acts. By the time that a key's turn comes its answer may be settled,
//! or several more picks may be known, and only then is it turned into acts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::mem;

use tollgate_protocol::{Act, LogTime};

use crate::PartyNo;

/// The most acts that one party has on their way. Even the smallest then fill every batch that the
/// judge guarantees it; the rest wait here, where the most urgent can still go first.
const WINDOW: usize = 2048;

/// A server answers every game, so it needs more to keep the judge busy.
pub(super) const SERVER_WINDOW: usize = 8 * WINDOW;

/// For each party, what it has to send, the least key first.
pub(super) struct Outbox<Key> {
    trays: Vec<Tray<Key>>,
    /// The parties that may have something to send.
    stirred: Vec<PartyNo>,
    held: BTreeMap<LogTime, Vec<(PartyNo, Key)>>,
    now: LogTime,
    window: usize,
}

struct Tray<Key> {
    due: BinaryHeap<Reverse<Key>>,
    in_flight: usize,
    is_stirred: bool,
}

impl<Key: Copy + Ord> Outbox<Key> {
    pub fn new(parties: usize) -> Self {
        let tray = |_| Tray { due: BinaryHeap::new(), in_flight: 0, is_stirred: false };
        let trays = (0..parties).map(tray).collect();
        Self { trays, stirred: Vec::new(), held: BTreeMap::new(), now: LogTime(0), window: WINDOW }
    }

    pub fn with_window(self, window: usize) -> Self {
        Self { window, ..self }
    }

    /// Queues `key`, to be sent no sooner than `from`.
    pub fn push(&mut self, party: PartyNo, from: LogTime, key: Key) {
        if from > self.now {
            self.held.entry(from).or_default().push((party, key));
        } else {
            self.stir(party).due.push(Reverse(key));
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

    /// One of the party's acts has had its outcome.
    pub fn handle_return(&mut self, party: PartyNo) {
        self.stir(party).in_flight -= 1;
    }

    /// The next party's acts. `write` appends those that a key now stands for.
    pub fn poll(
        &mut self,
        mut write: impl FnMut(PartyNo, Key, &mut Vec<Act>),
    ) -> Option<(PartyNo, Vec<Act>)> {
        while let Some(party) = self.stirred.pop() {
            let (tray, mut acts) = (&mut self.trays[party.index()], Vec::new());
            tray.is_stirred = false;
            while tray.in_flight + acts.len() < self.window
                && let Some(Reverse(key)) = tray.due.pop()
            {
                write(party, key, &mut acts);
            }
            if !acts.is_empty() {
                tray.in_flight += acts.len();
                return Some((party, acts));
            }
        }
        None
    }

    fn stir(&mut self, party: PartyNo) -> &mut Tray<Key> {
        let tray = &mut self.trays[party.index()];
        if !mem::replace(&mut tray.is_stirred, true) {
            self.stirred.push(party);
        }
        tray
    }
}
