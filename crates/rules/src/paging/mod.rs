//! The boundary between the rules and the store. Nothing in this module decides anything.
//!
//! The rules never hold the store. They see only what is *resident*: in memory. To ask for anything
//! else is a *miss*, which reaches them as a refusal. A refusal changes nothing, so the [`Pager`] can
//! load what was missed and run the check again from its start. The rules therefore keep no list of
//! what a check will read, and no check waits for a disk.
//!
//! What is resident differs between replicas. So an attempt that misses is free on the work meter,
//! and the attempt that gets through pays for all that it uses, as if it had been read.

mod answer_set;
mod by_answer;
mod dispute_cache;
mod held;
mod prefetch;
mod records;
mod saving;

use tollgate_meter::{Attempt, prepaid};
use tollgate_protocol::{AnswerNo, Refusal};

pub(crate) use self::dispute_cache::DisputeCache;
pub use self::saving::{FORMAT, GENESIS, GRACE, check_genesis};
use crate::Rules;
use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::disputes::duel::Duel;
use crate::rows::{MISS, Store};
use crate::state::State;

/// Is told of the phases of each check, in order to measure it. A check is a transaction, or one
/// step of deferred work.
pub trait Observer {
    /// The store has just been read on behalf of the current check, which now starts from the top.
    fn loaded(&mut self);

    /// The check has ended, and the next may begin.
    fn checked(&mut self);
}

/// Nobody is measuring.
impl Observer for () {
    fn loaded(&mut self) {}

    fn checked(&mut self) {}
}

/// What a rule may work on beside the [`State`]: a dispute, or nothing.
pub(crate) trait Paged {
    /// Loads the page that was last missed, if one was. Says whether the disk gave it.
    fn load_missed(&self, store: &dyn Store) -> Option<bool>;

    /// Grows with every change to a page.
    fn changes(&self) -> u64;
}

impl Paged for () {
    fn load_missed(&self, _: &dyn Store) -> Option<bool> {
        None
    }

    fn changes(&self) -> u64 {
        0
    }
}

/// Runs rules, and loads what they miss.
pub(crate) struct Pager<'a, S, O> {
    store: &'a mut S,
    observer: &'a mut O,
}

impl<S: Store, O: Observer> Pager<'_, S, O> {
    /// Runs `rule` until it misses nothing, and hands what it wrote to the store. A rule must ask for
    /// all that it needs before its first change, and must pass every refusal on.
    pub fn run<P: Paged, T>(
        &mut self,
        state: &mut State,
        subject: &mut P,
        mut rule: impl FnMut(&mut State, &mut P) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let before = (state.changes(), subject.changes());
        let outcome = loop {
            let attempt = Attempt::start();
            let outcome = rule(state, subject);
            let Some(is_loaded) = load_missed(self.store, state, subject) else { break outcome };
            let is_unchanged = before == (state.changes(), subject.changes());
            assert!(is_unchanged && outcome.is_err(), "a check that misses a row changes nothing");
            self.observer.loaded();
            if !is_loaded {
                break Err(MISS);
            }
            attempt.refund();
        };
        state.rows.hand_over(self.store);
        outcome
    }

    /// Ends one check and begins another.
    pub fn next_check(&mut self) {
        self.observer.checked();
    }
}

fn load_missed(store: &impl Store, state: &State, subject: &impl Paged) -> Option<bool> {
    prepaid(|| state.rows.load_missed(store).or_else(|| subject.load_missed(store)))
}

impl<S: Store> Rules<S> {
    /// Runs a rule that needs no dispute.
    pub(crate) fn run<T>(
        &mut self,
        observer: &mut impl Observer,
        mut rule: impl FnMut(&mut State) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut pager = Pager { store: &mut self.store, observer };
        pager.run(&mut self.state, &mut (), |state, ()| rule(state))
    }

    /// Works on the dispute over answer `no`, which is empty if there has been no challenge or audit. It is
    /// refused if the answer is unknown, or is settled and has nothing left to undo.
    pub(crate) fn change<O: Observer, T>(
        &mut self,
        no: AnswerNo,
        observer: &mut O,
        change: impl FnOnce(&mut Pager<S, O>, &mut State, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut pager = Pager { store: &mut self.store, observer };
        self.dispute_cache.change(&mut pager, &mut self.state, no, change)
    }

    /// Lets `play` work on the dispute over answer `no`, if that is a duel. It must read no row, and change nothing
    /// if it declines.
    #[inline]
    pub(crate) fn duel<T>(
        &mut self,
        no: AnswerNo,
        observer: &mut impl Observer,
        play: impl FnOnce(&mut State, &mut Duel) -> Option<T>,
    ) -> Option<T> {
        let mut pager = Pager { store: &mut self.store, observer };
        self.dispute_cache.duel(&mut pager, &mut self.state, no, play)
    }

    /// Lets `open` begin a duel over answer `no`, if that has never been challenged or drawn. The same holds for it.
    pub(crate) fn open_duel(
        &mut self,
        no: AnswerNo,
        observer: &mut impl Observer,
        open: impl FnOnce(&mut State, &Answer) -> Option<Box<Duel>>,
    ) -> Option<()> {
        let mut pager = Pager { store: &mut self.store, observer };
        self.dispute_cache.open_duel(&mut pager, &mut self.state, no, open)
    }

    /// Whether answer `no` has ever been challenged, or drawn for an audit.
    pub(crate) fn is_disputed(&self, no: AnswerNo, observer: &mut impl Observer) -> bool {
        let is_disputed = self.dispute_cache.has(&self.store, no);
        observer.loaded();
        is_disputed
    }

    /// As [`Pager::run`], for a query. That is no check, so nobody observes it.
    pub(crate) fn read<T>(
        &self,
        subject: &impl Paged,
        read: impl Fn() -> Result<T, Refusal>,
    ) -> Option<T> {
        loop {
            let found = read();
            if load_missed(&self.store, &self.state, subject) != Some(true) {
                self.state.rows.forget_loaded();
                return found.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use borsh::BorshDeserialize;
    use tollgate_protocol::{Credits, Event, PartyKey};

    use super::*;
    use crate::rows::{MemoryStore, Table};

    /// A value whose every field is zero.
    fn blank<T: BorshDeserialize>() -> T {
        T::deserialize(&mut &[0; 1024][..]).unwrap()
    }

    #[test]
    fn a_rule_that_changes_anything_before_it_misses_a_row_stops_the_replica() {
        let changes: [fn(&mut State, &mut Dispute); 5] = [
            |state, _| state.ledger.issue(PartyKey([1; 32]), Credits(1)),
            |state, _| state.rows.delete(Table::Proofs, b"key"),
            |state, _| state.events.push(Event::Called { answer: AnswerNo(0) }),
            |state, _| _ = state.next_sequence(),
            |_, dispute| dispute.players.put(blank()),
        ];
        for change in changes {
            let Rules { mut store, mut state, .. } =
                Rules::open(MemoryStore::default(), &blank()).unwrap();
            let mut pager = Pager { store: &mut store, observer: &mut () };
            let rule = |state: &mut State, dispute: &mut Dispute| {
                change(state, dispute);
                state.answer(AnswerNo(0)).map(drop)
            };
            let run = || pager.run(&mut state, &mut Dispute::new(blank()), rule);
            let panic = catch_unwind(AssertUnwindSafe(run)).unwrap_err();
            assert_eq!(panic.downcast_ref(), Some(&"a check that misses a row changes nothing"));
        }
    }
}
