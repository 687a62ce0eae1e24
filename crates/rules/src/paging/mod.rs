//! The boundary between the rules and the store. Nothing in this module decides anything.
//!
//! The rules never hold the store. They see only what is *resident*: in memory. To ask for anything
//! else is a *miss*, which reaches them as a refusal. A refusal changes nothing, so the [`Pager`] can
//! load what was missed and run the check again from its start. The rules therefore keep no list of
//! what a check will read, and no check waits for a disk.
//!
//! What is resident differs between replicas. So an attempt that misses is free on the work meter,
//! and the attempt that gets through pays for all that it uses, as if it had been read.

mod by_answer;
mod dissections;
mod prefetch;
mod records;
mod resident;
mod roll;
mod saving;
mod shelf;
mod store;

use tollgate_meter::{Attempt, prepaid};
use tollgate_protocol::{AnswerNo, Refusal};

pub(crate) use self::dissections::Dissections;
pub use self::prefetch::PREFETCHED_CHECKS;
pub(crate) use self::resident::Resident;
pub(crate) use self::roll::{Item, Roll};
pub use self::saving::{FORMAT, GENESIS, check_genesis};
pub(crate) use self::shelf::Shelf;
pub use self::store::{FIRST_GAMES, FIRST_TOKENS, MemoryStore, ROW_OVERHEAD_BYTES, Store, Table};
use crate::Rules;
use crate::court::Court;
use crate::dispute::Dispute;

/// How a miss reaches the rules. It gets past the pager only on a replica whose disk has failed, which
/// sends nothing more: see [`Store::has_failed`].
const MISS: Refusal = Refusal::Busy { retry_after_ms: 0 };

/// Is told of the phases of each check, in order to measure it. A check is an act, or one step of
/// deferred work.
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

/// What a rule may work on beside the [`Court`]: a dispute, or nothing.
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
        court: &mut Court,
        subject: &mut P,
        mut rule: impl FnMut(&mut Court, &mut P) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let before = (court.changes(), subject.changes());
        let outcome = loop {
            let attempt = Attempt::start();
            let outcome = rule(court, subject);
            let Some(is_loaded) = load_missed(self.store, court, subject) else { break outcome };
            let is_unchanged = before == (court.changes(), subject.changes());
            assert!(is_unchanged && outcome.is_err(), "a check that misses a row changes nothing");
            self.observer.loaded();
            if !is_loaded {
                break Err(MISS);
            }
            attempt.refund();
        };
        court.rows.hand_over(self.store);
        outcome
    }

    /// Ends one check and begins another.
    pub fn next_check(&mut self) {
        self.observer.checked();
    }
}

fn load_missed(store: &impl Store, court: &Court, subject: &impl Paged) -> Option<bool> {
    prepaid(|| court.rows.load_missed(store).or_else(|| subject.load_missed(store)))
}

impl<S: Store> Rules<S> {
    /// Runs a rule that needs no dispute.
    pub(crate) fn run<T>(
        &mut self,
        observer: &mut impl Observer,
        mut rule: impl FnMut(&mut Court) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut pager = Pager { store: &mut self.store, observer };
        pager.run(&mut self.court, &mut (), |court, ()| rule(court))
    }

    /// Works on the dispute over answer `no`, which is empty if there has been no challenge or audit. It is
    /// refused if the answer is unknown, or is settled and has nothing left to undo.
    pub(crate) fn change<O: Observer, T>(
        &mut self,
        no: AnswerNo,
        observer: &mut O,
        change: impl FnOnce(&mut Pager<S, O>, &mut Court, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let mut pager = Pager { store: &mut self.store, observer };
        self.shelf.change(&mut pager, &mut self.court, no, change)
    }

    /// Whether answer `no` has ever been challenged, or drawn for an audit.
    pub(crate) fn is_disputed(&self, no: AnswerNo, observer: &mut impl Observer) -> bool {
        let is_disputed = self.shelf.read(&self.store, no, |_| ()).is_some();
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
            if load_missed(&self.store, &self.court, subject) != Some(true) {
                self.court.rows.forget_loaded();
                return found.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use borsh::BorshDeserialize;
    use tollgate_protocol::{Credits, Event, PartyKey, SequenceNo};

    use super::*;
    use crate::dispute::Game;
    use crate::ledger::AccountNo;

    /// A value whose every field is zero.
    fn blank<T: BorshDeserialize>() -> T {
        T::deserialize(&mut &[0; 1024][..]).unwrap()
    }

    #[test]
    fn a_rule_that_changes_anything_before_it_misses_a_row_stops_the_replica() {
        let changes: [fn(&mut Court, &mut Dispute); 5] = [
            |court, _| court.ledger.issue(PartyKey([1; 32]), Credits(1)),
            |court, _| court.rows.delete(Table::Proofs, b"key"),
            |court, _| {
                court.events.push(Event::Called { answer: AnswerNo(0), sequence: SequenceNo(0) })
            },
            |court, _| _ = court.next_sequence(),
            |_, dispute| dispute.games.put(Game::following(AccountNo(0), 0, false)),
        ];
        for change in changes {
            let Rules { mut store, mut court, .. } =
                Rules::open(MemoryStore::default(), &blank()).unwrap();
            let mut pager = Pager { store: &mut store, observer: &mut () };
            let rule = |court: &mut Court, dispute: &mut Dispute| {
                change(court, dispute);
                court.answer(AnswerNo(0)).map(drop)
            };
            let run = || pager.run(&mut court, &mut Dispute::new(blank()), rule);
            let panic = catch_unwind(AssertUnwindSafe(run)).unwrap_err();
            assert_eq!(panic.downcast_ref(), Some(&"a check that misses a row changes nothing"));
        }
    }
}
