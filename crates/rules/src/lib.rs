//! The judge's state machine: entries in, events out.
//!
//! It has no clock, socket, thread or randomness, and knows nothing of transformers: to it a model
//! is a [`Manifest`](tollgate_protocol::Manifest), and a run is a sequence of roots.
//!
//! To follow an answer, read `claim` (it is filed), `game` (it is disputed), `followers` (by many), `verdict` (it is
//! settled), `unwinding` (bonds go back) and `tick` (time passes). `clock` has the deadlines, `quote`,
//! `tariff` and `ledger` the money, `standby` what saves a server that is lost, and `audit` the
//! replays that the judge demands.
//! `paging` keeps all that in a store, and decides nothing. No rule can reach the store: one that
//! asks for a row which is not in memory is refused, and is run again once the row has been loaded.
//!
//! Two habits hold throughout. An act is checked in full before anything is changed, so a refusal
//! changes nothing. And no call does work in proportion to the number of games: what fans out is
//! left in the dispute as chores, for later ticks.
//!
//! Assertions and overflow checks are on in every build. One that fails stops all five replicas at
//! the same entry, so none may depend on what a party sends: such a condition is a refusal.

// A new kind of act, or a new state, must not compile until every rule has said what to do with it.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod admin;
mod answer;
mod audit;
mod blocks;
mod claim;
mod clock;
mod court;
mod dispute;
mod drafts;
mod effort;
mod few;
mod followers;
mod game;
mod ledger;
mod news;
mod obligations;
mod outlook;
mod packed;
mod paging;
mod pruning;
mod query;
mod quote;
mod raises;
mod recent;
mod retention;
mod spot;
mod standby;
mod tariff;
mod tick;
mod unwinding;
mod verdict;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Act, AnswerNo, ClusterId, Done, Entropy, Event, Insider, Lane, LogTime, LoggedBatch, PartyKey,
    Refusal,
};

use crate::court::Court;
pub use crate::outlook::Outlook;
use crate::paging::Shelf;
pub use crate::paging::{
    FIRST_GAMES, FIRST_TOKENS, FORMAT, GENESIS, MemoryStore, Observer, PREFETCHED_CHECKS,
    ROW_OVERHEAD_BYTES, Store, Table, check_genesis,
};
pub use crate::quote::{Quote, audit_price, seat_bond};
pub use crate::tariff::{default_tariff, least_tariff};

/// What the judge's log is made of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// See [`Rules::tick`].
    Tick {
        /// How far log time moves.
        step_ms: u64,
    },
    /// See [`Rules::act`].
    Acts {
        /// With its signature, so that anyone can check it.
        batch: LoggedBatch,
        /// The places of the acts that were refused before the log, in ascending order.
        skipped: Vec<u16>,
    },
    /// See [`Rules::draw`].
    Draw {
        /// The leader had seen all earlier claims committed when it made the entropy.
        before: AnswerNo,
        /// Its random bytes.
        entropy: Entropy,
    },
}

impl Entry {
    /// Makes every check that needs no state. An honest replica puts nothing in the log that fails it.
    pub fn check(&self, cluster: ClusterId) -> Result<(), Refusal> {
        self.check_observed(cluster, &mut ())
    }

    /// As [`check`](Self::check), and tells `observer` where each check ends.
    pub fn check_observed(
        &self,
        cluster: ClusterId,
        observer: &mut impl Observer,
    ) -> Result<(), Refusal> {
        let Self::Acts { batch, skipped } = self else { return Ok(()) };
        batch.body.check_size()?;
        batch.verify(cluster)?;
        observer.checked();
        for act in batch.body.without(skipped).flatten() {
            act.check(cluster, batch.signer)?;
            // Moves have nothing to check here, and reading a clock would be all their cost.
            let is_challenge = matches!(act, Act::Challenge { .. } | Act::ChallengeMany { .. });
            if !is_challenge && act.lane() != Lane::Moves {
                observer.checked();
            }
        }
        Ok(())
    }
}

/// A store that was written under another genesis, or by an incompatible version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForeignStore {
    /// Its rows are in this format, which is not [`FORMAT`].
    #[error(
        "another release wrote it (version {0} of the rules, not {FORMAT}); use that release, \
         since nothing converts it"
    )]
    Format(u32),
    /// Its cluster, its keys or its settings differ.
    #[error(
        "it is of another cluster, or of other settings than the cluster file has; use the cluster \
         file that it was written under"
    )]
    Genesis,
}

/// The whole state of the judge.
pub struct Rules<S> {
    court: Court,
    shelf: Shelf,
    store: S,
}

impl<S: Store> Rules<S> {
    /// Checks one act and does it. It must have passed [`Act::check`], and `signer`'s signature.
    pub fn act(&mut self, signer: PartyKey, act: &Act) -> Result<Done, Refusal> {
        self.act_observed(signer, act, &mut ())
    }

    /// As [`act`](Self::act), and tells `observer` where each check begins and ends.
    pub fn act_observed(
        &mut self,
        signer: PartyKey,
        act: &Act,
        observer: &mut impl Observer,
    ) -> Result<Done, Refusal> {
        let outcome = self.dispatch(signer, act, observer);
        observer.checked();
        outcome
    }

    fn dispatch(
        &mut self,
        signer: PartyKey,
        act: &Act,
        observer: &mut impl Observer,
    ) -> Result<Done, Refusal> {
        let party = self.court.ledger.signer(signer);
        match act {
            Act::Claim(piece) => return self.run(observer, |court| court.claim(party, piece)),
            Act::Challenge { answer, refunds } => {
                return self
                    .play(*answer, observer, |court, d| court.challenge(d, party, *refunds));
            }
            Act::Resume { answer, refunds, at } => {
                return self
                    .play(*answer, observer, |court, d| court.resume(d, party, *refunds, *at));
            }
            Act::ChallengeMany { answers, refunds } => {
                return Ok(self.challenge_many(party, answers, *refunds, observer));
            }
            Act::Pick { answer, round, segment } => {
                return self
                    .play(*answer, observer, |court, d| court.pick(d, party, *round, *segment));
            }
            Act::Dissect { answer, interval, roots } => {
                return self
                    .play(*answer, observer, |court, d| court.dissect(d, party, *interval, roots));
            }
            Act::Prove { answer, node, step, proof } => {
                self.play(*answer, observer, |court, d| court.prove(d, *node, *step, proof))
            }
            Act::Contradict(evidence) => {
                self.play(evidence.answer, observer, |court, d| court.contradict(d, evidence))
            }
            Act::Pass { answer, children } => {
                self.play(*answer, observer, |court, d| court.pass(&mut d.answer, party, children))
            }
            Act::Seat { version, model, is_taken } => {
                self.court.take_or_leave_seat(party, *version, *model, *is_taken)
            }
            Act::Permit { to, permit } => self.court.permit(signer, *to, *permit),
            Act::Prune { before } => self.prune(signer, *before),
            Act::Stake { total } => self.court.stake(party, *total),
            Act::Unstake { total } => self.court.unstake(party, *total),
            Act::Raise { total, from, to, id } => self.court.raise(signer, *total, *from, *to, *id),
            Act::Offer { version, offer } => self.court.offer(party, *version, offer.as_deref()),
            Act::Confine { version, model } => self.court.confine(party, *version, *model),
            Act::Declare { version, speed } => self.court.declare(party, *version, *speed),
            Act::NameStandby { version, standby } => {
                self.court.name_standby(party, *version, *standby)
            }
            Act::Issue { to, total } => self.court.issue(signer, *to, *total),
            Act::Register(manifest) => self.court.register(signer, manifest),
            Act::Amend { version, terms } => self.court.amend(signer, *version, **terms),
        }?;
        Ok(Done::Accepted)
    }

    /// Takes what has happened since this was last called, in order.
    pub fn events(&mut self) -> Vec<Event> {
        self.news().0
    }

    /// Takes the same, with the challengers who have come to need a dispute's events at once.
    pub fn news(&mut self) -> (Vec<Event>, Vec<Insider>) {
        std::mem::take(&mut self.court.events).unpack(|answer, tokens| {
            Event::Claimed(self.court.transcript(answer, packed::read(tokens)).into())
        })
    }

    /// Whether `party` is owed a share of the judge under overload: it has the least stake, or had
    /// it when it put at risk what is still locked.
    pub fn is_bonded(&self, party: PartyKey) -> bool {
        self.court.ledger.find(party).is_some_and(|party| {
            self.court.bonded(Some(party)).is_ok() || self.court.ledger[party].funds().locked.0 > 0
        })
    }

    /// Whether the operator has ever issued `party` credits.
    pub fn has_account(&self, party: PartyKey) -> bool {
        self.court.ledger.find(party).is_some()
    }

    /// Every party that [has an account](Self::has_account).
    pub fn account_holders(&self) -> impl Iterator<Item = PartyKey> {
        self.court.ledger.keys()
    }

    /// Every party that [is bonded](Self::is_bonded). It looks at every account.
    pub fn bonded_parties(&self) -> impl Iterator<Item = PartyKey> {
        self.court.ledger.keys().filter(|&party| self.is_bonded(party))
    }

    /// The supply of credits, and the funds of a bounded number of accounts. Successive `turn`s go
    /// round all the accounts.
    pub fn ledger_page(&self, turn: u64) -> impl BorshSerialize + use<S> {
        self.court.ledger.page(turn)
    }

    /// Log time.
    pub fn now(&self) -> LogTime {
        self.court.head.now
    }
}
