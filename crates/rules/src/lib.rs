//! The judge's state machine: entries in, events out.
//!
//! It has no clock, socket, thread or randomness, and knows nothing of transformers: to it a model
//! is a [`Manifest`](tollgate_protocol::Manifest), and a run is a sequence of roots.
//!
//! To follow an answer, read `answers::claim` (it is filed), then in `disputes` the modules `entry` and `game` (it is
//! disputed), `verdict` (it is settled), `payout` and `forfeits` (bonds go back, or to the winners), and last `tick`
//! (time passes). The game itself is the crate `game-tree`, which `disputes::tree_host` gives its rows, clocks and money.
//! A dispute between the server and its first challenger alone has a short form: see `duel` and `duelling`.
//! `clock` has the deadlines, `prices` and `accounts` the money, and `audit` the replays that the judge demands.
//! `answers::reports` says how far the watchers have got, and `answers::payment` pays for the answers that they have passed.
//! `rows` and `paging` keep all that in a store, and decide nothing. No rule can reach the store: one that
//! asks for a row which is not in memory is refused, and is run again once the row has been loaded.
//!
//! Imports go one way: stored types such as `answer`, `ledger` and `dispute` know nothing of `state`, which
//! holds them, and `state` knows nothing of the modules that add the rules to it as methods.
//!
//! Two habits hold throughout. A transaction is checked in full before anything is changed, so a
//! refusal changes nothing. And no call does work in proportion to the number of games: what fans
//! out is left in the dispute as deferred steps, for later ticks.
//!
//! Assertions and overflow checks are on in every build. One that fails stops all five replicas at
//! the same entry, so none may depend on what a party sends: such a condition is a refusal.

// A new kind of transaction, or a new state, must not compile until every rule has said what to do
// with it.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod accounts;
mod answers;
mod audit;
mod budget;
mod clock;
mod disputes;
mod event_buffer;
mod paging;
mod prices;
mod query;
mod rows;
mod state;
mod tick;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tollgate_protocol::{
    AnswerNo, Answers, ClusterId, Effect, Entropy, Event, Insider, LogTime, LoggedBatch, PartyKey,
    Refusal, SignedDigest, Status, Transaction, Verifier, all_valid,
};

pub use crate::answers::retention::LiveAnswers;
pub use crate::clock::outlook::Outlook;
pub use crate::disputes::import::{
    EarlierDispute, EarlierGame, EarlierPayout, EarlierRound, receipt_in_row,
};
use crate::paging::DisputeCache;
pub use crate::paging::{FORMAT, GENESIS, GRACE, Observer, check_genesis};
pub use crate::prices::quote::{Quote, audit_price, seat_bond};
pub use crate::prices::tariff::{default_tariff, least_tariff, pays_for_a_replay};
pub use crate::query::{AssertionCopy, NextMove};
pub use crate::rows::{
    FIRST_GAMES, FIRST_TOKENS, MAX_KEY_BYTES, MemoryStore, ROW_OVERHEAD_BYTES, Store, Table,
};
use crate::state::State;

/// What the judge's log is made of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// See [`Rules::tick`].
    Tick {
        /// How far log time moves.
        step_ms: u64,
    },
    /// See [`Rules::transact`].
    Transactions {
        /// With its signature, so that anyone can check it.
        batch: LoggedBatch,
        /// The places of the transactions that were refused before the log, in ascending order.
        skipped: Vec<u16>,
    },
    /// See [`Rules::draw`].
    Draw {
        /// The leader had seen all earlier claims committed when it made the entropy.
        before: AnswerNo,
        /// Its random bytes.
        entropy: Entropy,
    },
    /// See [`Rules::void`].
    Void {
        /// The answer whose tokens no replica has.
        answer: AnswerNo,
    },
}

impl Entry {
    /// Makes every check that needs no state. An honest replica puts nothing in the log that fails it.
    pub fn check(&self, cluster: ClusterId) -> Result<(), Refusal> {
        let mut signatures = vec![];
        self.check_form(cluster, &mut signatures, &mut ())?;
        all_valid(&Verifier::default().verify(&signatures))
    }

    /// Makes those checks but for the signatures, which it adds to `signatures` for the caller to verify.
    /// It tells `observer` where each check ends.
    pub fn check_form(
        &self,
        cluster: ClusterId,
        signatures: &mut Vec<SignedDigest>,
        observer: &mut impl Observer,
    ) -> Result<(), Refusal> {
        self.check_each(cluster, signatures, observer, |_| true)
    }

    /// The same for a reader of the log, who may have been given only the seal of some evidence. What such
    /// evidence is said to show goes unchecked.
    pub fn check_given_form(
        &self,
        cluster: ClusterId,
        signatures: &mut Vec<SignedDigest>,
    ) -> Result<(), Refusal> {
        self.check_each(cluster, signatures, &mut (), |transaction| !transaction.is_withheld())
    }

    fn check_each(
        &self,
        cluster: ClusterId,
        signatures: &mut Vec<SignedDigest>,
        observer: &mut impl Observer,
        is_checked: impl Fn(&&Transaction) -> bool,
    ) -> Result<(), Refusal> {
        let Self::Transactions { batch, skipped } = self else { return Ok(()) };
        batch.body.check_size()?;
        signatures.push(batch.signed_digest_in_steps(cluster, || observer.checked()));
        observer.checked();
        for transaction in batch.body.without(skipped).flatten().filter(is_checked) {
            transaction.check_form(batch.signer)?;
            signatures.extend(transaction.inner_signature(cluster));
            if !transaction.has_trivial_form() {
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
        "another release wrote it (version {0} of the rules, not {FORMAT}); `tollgate upgrade` \
         converts the data of an earlier one"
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
    state: State,
    dispute_cache: DisputeCache,
    store: S,
}

impl<S: Store> Rules<S> {
    /// Checks one transaction and does it. It must have passed [`Transaction::check`], and
    /// `signer`'s signature.
    pub fn transact(
        &mut self,
        signer: PartyKey,
        transaction: &Transaction,
    ) -> Result<Effect, Refusal> {
        self.transact_observed(signer, transaction, &mut ())
    }

    /// As [`transact`](Self::transact), and tells `observer` where each check begins and
    /// ends.
    pub fn transact_observed(
        &mut self,
        signer: PartyKey,
        transaction: &Transaction,
        observer: &mut impl Observer,
    ) -> Result<Effect, Refusal> {
        let outcome = if self.is_closed() && signer != self.state.genesis.operator {
            Err(Refusal::Busy { retry_after_ms: 500 })
        } else {
            self.dispatch(signer, transaction, observer)
        };
        observer.checked();
        outcome
    }

    fn dispatch(
        &mut self,
        signer: PartyKey,
        transaction: &Transaction,
        observer: &mut impl Observer,
    ) -> Result<Effect, Refusal> {
        let party = self.state.ledger.signer(signer);
        match transaction {
            Transaction::Claim(claim) => {
                return self.run(observer, |state| state.claim(party, claim));
            }
            &Transaction::Challenge { answer, refunds } => {
                let mut outcome = Err(Refusal::UnknownAnswer);
                self.challenge_each(party, &[answer], refunds, observer, |it| outcome = it);
                return outcome;
            }
            &Transaction::ChallengeAgain { answer, refunds, serial } => {
                return self.play(answer, observer, |state, d| {
                    state.challenge(d, state.challenger(party), refunds, serial)
                });
            }
            Transaction::ChallengeMany { answers, refunds } => {
                let mut each = Vec::with_capacity(answers.count());
                let mut listed = SmallVec::<[_; Answers::MOST]>::new();
                listed.extend(answers.iter());
                self.challenge_each(party, &listed, *refunds, observer, |it| each.push(it));
                return Ok(Effect::Each(each));
            }
            Transaction::Move(made) => return self.make_move(party, made, observer),
            Transaction::Defend { answer, contest } => {
                self.play(*answer, observer, |state, d| state.defend(d, party, *contest))
            }
            Transaction::StandBy { answer, contest } => {
                self.play(*answer, observer, |state, d| state.stand_by(d, party, *contest))
            }
            Transaction::Prove { answer, assertion, proof } => {
                self.prove(*answer, (*assertion, proof), observer)
            }
            Transaction::Contradict(contradiction) => {
                let evidence = &contradiction.discrepancy;
                match self.play(evidence.answer, observer, |state, d| state.contradict(d, evidence))
                {
                    Err(Refusal::Settled(Status::Final)) => {
                        self.run(observer, |state| state.refund_late(evidence))
                    }
                    outcome => outcome,
                }
            }
            Transaction::Pass { answer, proof } => {
                self.play(*answer, observer, |state, d| state.pass(&mut d.answer, party, proof))
            }
            Transaction::Seat { version, model, is_taken } => {
                self.state.take_or_leave_seat(party, *version, *model, *is_taken)
            }
            Transaction::SuspendSeat { version, model } => {
                self.state.suspend_seat(party, *version, *model)
            }
            Transaction::Report { model, reach } => self.state.report(party, *model, *reach),
            Transaction::Permit { to, permit } => self.state.permit(signer, *to, *permit),
            Transaction::Admit { to, admission } => self.state.admit(signer, *to, *admission),
            Transaction::Publish { id } => self.run(observer, |state| state.publish(party, *id)),
            Transaction::MakePublic => self.state.make_public(signer),
            Transaction::Prune { before } => self.prune(signer, *before),
            Transaction::Stake { total } => self.state.stake(party, *total),
            Transaction::Unstake { total } => self.state.unstake(party, *total),
            Transaction::Raise { total, from, to, id } => {
                self.state.raise(signer, *total, *from, *to, *id)
            }
            Transaction::Offer { version, offer } => {
                self.state.offer(party, *version, offer.as_deref())
            }
            Transaction::Confine { version, model } => self.state.confine(party, *version, *model),
            Transaction::Process { number, is_running } => {
                self.state.start_or_stop_process(party, *number, *is_running)
            }
            Transaction::Declare { version, speed } => self.state.declare(party, *version, *speed),
            Transaction::DeclareLeastMove { version, time } => {
                self.state.declare_least_move(party, *version, *time)
            }
            Transaction::NameStandby { version, standby } => {
                self.state.name_standby(party, *version, *standby)
            }
            Transaction::Issue { to, total } => self.state.issue(signer, *to, *total),
            Transaction::Deposit(payment) => {
                self.run(observer, |state| state.deposit(signer, payment))
            }
            Transaction::Transfer(payment) => {
                self.run(observer, |state| state.transfer(party, payment))
            }
            Transaction::Redeem { redemption, expiry } => {
                self.run(observer, |state| state.redeem(party, redemption, *expiry))
            }
            Transaction::Reburn { party, redemption } => {
                self.run(observer, |state| state.reburn(signer, *party, redemption))
            }
            Transaction::Decide { version, decision } => {
                self.state.decide(signer, *version, decision)
            }
            Transaction::Register(manifest) => self.state.register(signer, manifest),
            Transaction::Amend { version, terms } => self.state.amend(signer, *version, **terms),
        }?;
        Ok(Effect::Accepted)
    }

    /// Takes what has happened since this was last called, in order.
    pub fn events(&mut self) -> Vec<Event> {
        self.news().0
    }

    /// Takes the same, with the challengers who have come to need a dispute's events at once.
    pub fn news(&mut self) -> (Vec<Event>, Vec<Insider>) {
        std::mem::take(&mut self.state.events).unpack()
    }

    /// Whether `party` is owed a share of the judge under overload: it has the least stake, or had
    /// it when it put at risk what is still locked.
    pub fn is_bonded(&self, party: PartyKey) -> bool {
        self.state.ledger.find(party).is_some_and(|party| {
            self.state.bonded(Some(party)).is_ok() || self.state.ledger[party].is_at_risk()
        })
    }

    /// Whether the operator has ever issued `party` credits.
    pub fn has_account(&self, party: PartyKey) -> bool {
        self.state.ledger.find(party).is_some()
    }

    /// Which of `party`'s processes have started and stopped.
    pub fn processes(&self, party: PartyKey) -> Option<tollgate_protocol::Processes> {
        Some(self.state.ledger[self.state.ledger.find(party)?].processes)
    }

    /// Every party that [has an account](Self::has_account).
    pub fn account_holders(&self) -> impl Iterator<Item = PartyKey> {
        self.state.ledger.keys()
    }

    /// Every party that [is bonded](Self::is_bonded). It looks at every account.
    pub fn bonded_parties(&self) -> impl Iterator<Item = PartyKey> {
        self.state.ledger.keys().filter(|&party| self.is_bonded(party))
    }

    /// The supply of credits, and the funds of a bounded number of accounts. Successive `turn`s go
    /// round all the accounts.
    pub fn ledger_page(&self, turn: u64) -> impl BorshSerialize + use<S> {
        self.state.ledger.page(turn)
    }

    /// For how much longer log time stands still, so that parties can come back after an upgrade. It has no
    /// end while the history [is closed](Self::is_closed).
    pub fn grace_ms(&self) -> u64 {
        self.state.grace_ms
    }

    /// Whether the model with this root is closed to new sales.
    pub fn is_retired(&self, model: tollgate_protocol::Root) -> bool {
        self.state.charter.closes_at(model).is_some()
    }

    /// Has every dispute take the long form from its start. Only its rows and its speed then differ, and tests
    /// hold the short form to that.
    #[doc(hidden)]
    pub fn without_duels(mut self) -> Self {
        self.dispute_cache.opens_no_duels = true;
        self
    }

    /// Gives every later challenger a game from the start. Tests thus fill a dispute's pages with a small crowd.
    #[doc(hidden)]
    pub fn without_backups(&mut self) {
        self.state.takes_no_backups = true;
    }

    /// Log time.
    pub fn now(&self) -> LogTime {
        self.state.head.now
    }
}
