//! The judge's state machine: entries in, events out.
//!
//! It has no clock, socket, thread or randomness, and knows nothing of transformers: to it a model
//! is a [`Manifest`](tollgate_protocol::Manifest), and a run is a sequence of roots.
//!
//! To follow an answer, read `claim` (it is filed), `game` (it is disputed), `verdict` (it is
//! settled) and `tick` (time passes). `clock` has the deadlines, `quote` and `ledger` the money.
//!
//! Two habits hold throughout. An act is checked in full before anything is changed, so a refusal
//! changes nothing. And no call does work in proportion to the number of games: what fans out is
//! left in the dispute as chores, for later ticks.

mod admin;
mod answer;
mod claim;
mod clock;
mod court;
mod dispute;
mod drafts;
mod game;
mod ledger;
mod pages;
mod query;
mod quote;
mod store;
mod tick;
mod verdict;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Act, AnswerNo, Done, Event, Genesis, LogTime, PartyKey, Refusal, Status};

use crate::court::Court;
pub use crate::court::FORMAT;
use crate::dispute::Dispute;
pub use crate::quote::Quote;
use crate::store::Rows;
pub use crate::store::{MemoryStore, Store, Table};

/// An account is a row of its own, and so takes as long to save as this many games.
const ACCOUNT_GAMES: usize = 8;

/// What the judge's log is made of.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// See [`Rules::tick`].
    Tick {
        /// How far log time moves.
        step_ms: u64,
    },
    /// See [`Rules::act`]. Replicas do not lie, so the signature that was checked is not kept.
    Acts {
        /// Who signed them.
        signer: PartyKey,
        /// What they ask.
        acts: Vec<Act>,
    },
}

/// A store that was written under another genesis, or by an incompatible version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this data belongs to another cluster, other settings or another version of the rules")]
pub struct ForeignStore;

/// The whole state of the judge.
pub struct Rules<S> {
    court: Court<S>,
    /// Every dispute whose answer is unsettled, and those that have closed since the last save.
    /// Nothing may depend on whether a closed one is still here: replicas save at different times.
    disputes: BTreeMap<AnswerNo, Box<Dispute>>,
}

impl<S: Store> Rules<S> {
    /// The state as of the store's last [`save`](Self::save), or the first state if it is empty.
    pub fn open(store: S, genesis: &Genesis) -> Result<Self, ForeignStore> {
        let mut court = Court::open(store, genesis)?;
        let mut disputes = BTreeMap::new();
        court.store.each(Table::Disputes, |dispute: Dispute| {
            court.agenda.extend(dispute.alarm.map(|alarm| (alarm, dispute.answer.no)));
            disputes.insert(dispute.answer.no, Box::new(dispute));
        });
        Ok(Self { court, disputes })
    }

    /// Writes what has changed in memory. The store's rows are then the whole state, and are the
    /// same on every replica that has applied the same entries, whenever else it saved.
    pub fn save(&mut self) {
        self.save_ahead(usize::MAX);
        self.court.save();
        for (no, dispute) in &mut self.disputes {
            if std::mem::take(&mut dispute.unsaved) {
                self.court.store.write(Table::Disputes, &no.0.to_be_bytes(), dispute);
            }
        }
    }

    /// Does a part of the next save early, and says whether only open disputes are left for it. The
    /// part is about `most` games of closed disputes, or their worth in accounts. Like a save, it
    /// changes nothing that can be seen.
    pub fn save_ahead(&mut self, most: usize) -> bool {
        let mut done = 0;
        for (no, dispute) in self.disputes.extract_if(.., |_, dispute| dispute.is_closed()) {
            let key = no.0.to_be_bytes();
            self.court.store.delete(Table::Disputes, &key);
            self.court.store.write(Table::Stories, &key, &dispute);
            done += dispute.games.len();
            if done >= most {
                return false;
            }
        }
        self.court.ledger.save_accounts(&mut self.court.store, (most - done) / ACCOUNT_GAMES)
    }

    /// Checks one act and does it. It must have passed [`Act::check`], and `signer`'s signature.
    pub fn act(&mut self, signer: PartyKey, act: &Act) -> Result<Done, Refusal> {
        let party = self.court.ledger.signer(signer);
        match act {
            Act::Claim(piece) => return self.court.claim(party, piece),
            Act::Challenge { answer } => return self.challenge(party, *answer),
            Act::Pick { answer, round, segment } => {
                return self.play(*answer, |court, d| court.pick(d, party, *round, *segment));
            }
            Act::Dissect { answer, game, interval, roots } => {
                self.play(*answer, |court, d| court.dissect(d, party, (*game, *interval), roots))
            }
            Act::Prove { answer, node, step, proof } => {
                self.play(*answer, |court, d| court.prove(d, party, (*node, *step), proof))
            }
            Act::Contradict(evidence) => self.contradict(evidence),
            Act::Stake { total } => self.court.stake(party, *total),
            Act::Unstake { total } => self.court.unstake(party, *total),
            Act::Offer { version, offer } => self.court.offer(party, *version, offer.as_deref()),
            Act::Issue { to, total } => self.court.issue(signer, *to, *total),
            Act::Register(manifest) => self.court.register(signer, manifest),
            Act::Amend { version, terms } => self.court.amend(signer, *version, **terms),
        }?;
        Ok(Done::Accepted)
    }

    /// Takes what has happened since this was last called, in order.
    pub fn events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.court.events)
    }

    /// Whether `party` is owed a share of the judge under overload: it has the least stake, or had
    /// it when it put at risk what is still locked.
    pub fn is_bonded(&self, party: PartyKey) -> bool {
        self.court.ledger.find(party).is_some_and(|party| {
            self.court.bonded(Some(party)).is_ok() || self.court.ledger[party].funds.locked.0 > 0
        })
    }

    /// Log time.
    pub fn now(&self) -> LogTime {
        self.court.head.now
    }

    /// The store, as it is between saves: answers are up to date, accounts and games are not.
    pub fn store(&self) -> &S {
        &self.court.store
    }

    /// The store, for making what it has buffered durable after a [`save`](Self::save).
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.court.store
    }

    fn status(&self, no: AnswerNo) -> Result<Status, Refusal> {
        match self.disputes.get(&no) {
            Some(dispute) => Ok(dispute.status(self.now())),
            None => Ok(self.court.answer(no)?.undisputed_status(self.now())),
        }
    }
}
