//! The little that screening needs to know of the state, kept where reading it holds nobody up.
//!
//! Sharing the rules' lock would make the one thread that applies entries wait for threads that
//! have been preempted. The answers here may be out of date, and only ever err toward the log.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use tollgate_protocol::{AnswerNo, By, Event, LogTime, PartyKey, Refusal, Status, Transaction};
use tollgate_rules::{Rules, Store};

/// Answers are numbered in order, so the ones that a storm is about rarely share a slot.
const SLOTS: usize = 1 << 18;
const WAYS: [By; 3] = [By::Step, By::Timeout, By::Contradiction];

pub struct Hints {
    /// An overturned answer's number, above two bits for its place in [`WAYS`]. All ones if empty.
    overturned: Box<[AtomicU64]>,
    /// Every bonded party, since only its own transaction bonds one; and some that have lost their
    /// stake since.
    bonded: RwLock<HashSet<PartyKey>>,
    /// Every party that has an account. None is ever closed.
    holders: RwLock<BTreeSet<PartyKey>>,
    /// The last process that each party has stopped, by the party's [short id](PartyKey::short_id).
    /// With it is the time of the stop, unless the party has a newer process.
    stopped: RwLock<BTreeMap<u64, (u64, Option<LogTime>)>>,
}

impl Default for Hints {
    fn default() -> Self {
        let overturned = (0..SLOTS).map(|_| AtomicU64::new(u64::MAX)).collect();
        Self {
            overturned,
            bonded: RwLock::default(),
            holders: RwLock::default(),
            stopped: RwLock::default(),
        }
    }
}

impl Hints {
    /// The refusal that `transaction` would get now and ever after, if one is known. Most of a
    /// storm's last moves arrive after the verdict.
    pub fn moot(&self, transaction: &Transaction) -> Option<Refusal> {
        let answer = transaction.answer()?;
        let held = self.slot(answer).load(Ordering::Acquire);
        let by = WAYS.get(held as usize & 3).filter(|_| held >> 2 == answer.0)?;
        Some(Refusal::Settled(Status::Overturned(*by)))
    }

    pub fn was_bonded(&self, party: PartyKey) -> bool {
        self.bonded.read().contains(&party)
    }

    pub fn has_account(&self, party: PartyKey) -> bool {
        self.holders.read().contains(&party)
    }

    /// Whether the party with this [short id](PartyKey::short_id) has said that `process` has stopped.
    pub fn has_stopped(&self, party: u64, process: u64) -> bool {
        self.stopped.read().get(&party).is_some_and(|it| it.0 == process)
    }

    /// When that party's newest process said that it has stopped, if it has.
    pub fn retired_at(&self, party: u64) -> Option<LogTime> {
        self.stopped.read().get(&party)?.1
    }

    pub(super) fn reset_accounts(&self, rules: &Rules<impl Store>) {
        let holders = rules.account_holders().collect();
        *self.holders.write() = holders;
        self.stopped.write().clear();
        rules.account_holders().for_each(|party| self.note_processes(party, rules));
        // The state does not say when they stopped.
        self.stopped.write().values_mut().for_each(|(_, at)| *at = None);
    }

    pub(super) fn note_processes(&self, party: PartyKey, rules: &Rules<impl Store>) {
        if let Some(processes) = rules.processes(party).filter(|it| it.stopped > 0) {
            let retired_at = (processes.stopped >= processes.started).then(|| rules.now());
            self.stopped.write().insert(party.short_id(), (processes.stopped, retired_at));
        }
    }

    pub(super) fn note_account(&self, party: PartyKey) {
        self.holders.write().insert(party);
    }

    pub(super) fn note_event(&self, event: &Event) {
        if let Event::Settled { answer, status: Status::Overturned(by), .. } = event
            && let Some(way) = WAYS.iter().position(|way| way == by)
        {
            self.slot(*answer).store(answer.0 << 2 | way as u64, Ordering::Release);
        }
    }

    pub(super) fn reset_bonds(&self, bonded: impl Iterator<Item = PartyKey>) {
        *self.bonded.write() = bonded.collect();
    }

    pub(super) fn note_bond(&self, party: PartyKey, is_bonded: bool) {
        match (self.was_bonded(party), is_bonded) {
            (false, true) => _ = self.bonded.write().insert(party),
            (true, false) => _ = self.bonded.write().remove(&party),
            _ => {}
        }
    }

    fn slot(&self, answer: AnswerNo) -> &AtomicU64 {
        &self.overturned[answer.0 as usize % SLOTS]
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::AnswerId;

    use super::*;

    #[test]
    fn only_the_very_answer_that_was_overturned_is_moot() {
        let (hints, status) = (Hints::default(), Status::Overturned(By::Timeout));
        let (id, server) = (AnswerId([0; 32]), PartyKey([0; 32]));
        hints.note_event(&Event::Settled { answer: AnswerNo(7), id, server, status });
        let moot = |no| hints.moot(&Transaction::challenge(AnswerNo(no)));
        assert_eq!(moot(7), Some(Refusal::Settled(status)));
        for other in [0, 7 + SLOTS as u64, 7 + (1 << 62), u64::MAX >> 2, u64::MAX] {
            assert_eq!(moot(other), None);
        }
    }
}
