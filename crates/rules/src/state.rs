//! All of the state but the disputes, so that a move can change one dispute and this at once.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Admission, AnswerNo, Bisection, Charter, Counts, Economics, Genesis, LogTime, Manifest,
    PartyKey, Refusal, Root, SequenceNo, Work,
};

use crate::accounts::ledger::Ledger;
use crate::answers::answer::Answer;
use crate::answers::reports::Frontiers;
use crate::audit::open_audits::OpenAudits;
use crate::audit::rosters::Rosters;
use crate::audit::stage::Undrawn;
use crate::clock::demands::Demands;
use crate::event_buffer::EventBuffer;
use crate::prices::terms::TermsHistory;
use crate::rows::Resident;
use crate::rows::numbers::{AccountNo, ModelNo, TenureNo};

pub(crate) struct State {
    pub rows: Resident,
    pub genesis: Genesis,
    pub head: Head,
    pub finality: Finality,
    pub readers: Readers,
    pub charter: Charter,
    /// What is left of the grace after an upgrade. Ticks use it up before they move log time.
    pub grace_ms: u64,
    pub ledger: Ledger,
    /// The answers before the pruning cursor whose tokens are [spared](crate::answers::retention). It mirrors their rows.
    pub spared: BTreeSet<AnswerNo>,
    /// When each dispute next needs attention. It mirrors their alarms.
    pub agenda: BTreeSet<(LogTime, AnswerNo)>,
    pub rosters: Rosters,
    pub open_audits: OpenAudits,
    pub demands: Demands,
    pub events: EventBuffer,
    /// See [`Rules::without_backups`](crate::Rules::without_backups).
    pub takes_no_backups: bool,
}

/// The small part of the state that is saved whole.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub now: LogTime,
    pub terms: TermsHistory,
    pub models: Vec<Manifest>,
    /// The [longest stretch](Manifest::longest_stretch) of each, which every deadline needs.
    pub stretches: Vec<Work>,
    pub counts: Counts,
    /// See [`Overview::claims_hash`](tollgate_protocol::Overview::claims_hash).
    pub claims_hash: Root,
    /// The sequence number of the latest move to be demanded.
    pub sequence: SequenceNo,
    /// The first answer that has not been looked at since its window closed.
    pub payment_cursor: AnswerNo,
    /// The first answer that has not been looked at since its tokens' retention ran out.
    pub pruning_cursor: AnswerNo,
    /// The settled answers whose tokens that cursor spares.
    pub expiries: Expiries,
    /// The first answer whose games the operator has not had [pruned](crate::answers::pruning).
    pub pruned_before: AnswerNo,
    /// The claims that wait for their draw. The leader makes it within a tick or so.
    pub undrawn: BTreeMap<AnswerNo, Undrawn>,
    /// The tenure of the latest seat to be taken.
    pub last_tenure: TenureNo,
    /// Seats that are gone, and whose audits may still have to be drawn again.
    pub ended_tenures: BTreeSet<TenureNo>,
    /// Whether the last tick left work undone.
    pub is_behind: bool,
}

/// Who may [read](crate::answers::readers) every answer. It is saved whole.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Readers {
    pub is_public: bool,
    /// A key that was removed stays, so that a replayed transaction cannot admit it again.
    pub admissions: BTreeMap<PartyKey, Admission>,
    /// How many answers have been published.
    pub publications: u64,
    /// The keys that the operator is known to have admitted apart from any permit. They read on if that is denied.
    pub admitted_apart: BTreeSet<PartyKey>,
}

/// What answers wait for once their windows have closed. It is saved whole.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Finality {
    pub frontiers: Frontiers,
    /// The models whose [payments](crate::answers::payment) lag behind the common cursor.
    pub held: BTreeMap<ModelNo, HeldCursor>,
    /// When each model last had a seat end that its party did not give up.
    pub seat_lost_at: BTreeMap<ModelNo, LogTime>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeldCursor {
    /// The first answer that it has not looked at, of whatever model.
    pub next: AnswerNo,
    /// It goes on once the frontier has passed a claim of this time.
    pub waits_for: LogTime,
}

/// A settled answer in the queue of those whose tokens are [spared](crate::answers::retention).
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Expiry {
    pub answer: AnswerNo,
    pub due_at: LogTime,
}

/// The places in that queue which are taken.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Expiries {
    pub first: u64,
    pub end: u64,
}

impl State {
    /// Grows with nearly every change, so that the pager can see that a miss has made none.
    pub fn changes(&self) -> u64 {
        self.ledger.changes() + self.rows.changes() + self.events.len() + self.head.sequence.0
    }

    pub fn find_model(&self, root: Root) -> Result<ModelNo, Refusal> {
        let place = self.head.models.iter().position(|manifest| manifest.root() == root);
        place.map(|place| ModelNo(place as u32)).ok_or(Refusal::UnknownModel)
    }

    /// The terms of the claim of `answer`.
    #[inline]
    pub fn terms_of(&self, answer: &Answer) -> Economics {
        self.head.terms.of(answer.no)
    }

    pub fn models(&self) -> impl Iterator<Item = ModelNo> {
        (0..self.head.models.len() as u32).map(ModelNo)
    }

    pub fn manifest(&self, model: ModelNo) -> &Manifest {
        &self.head.models[model.0 as usize]
    }

    pub fn set_tokenizer(&mut self, model: ModelNo, tokenizer: Option<Root>) {
        self.head.models[model.0 as usize].tokenizer = tokenizer;
    }

    pub fn stretch(&self, model: ModelNo) -> Work {
        self.head.stretches[model.0 as usize]
    }

    pub fn bisection(&self, model: ModelNo) -> Bisection<'_> {
        Bisection::new(&self.manifest(model).graph, self.genesis.settings.arity)
    }

    /// The geometry of the games on `answer`.
    pub fn bisection_of(&self, answer: &Answer) -> Bisection<'_> {
        self.bisection(answer.model).fitted_to(answer.lengths)
    }

    /// The number for a move that has just come to be owed.
    pub fn next_sequence(&mut self) -> SequenceNo {
        self.head.sequence.0 += 1;
        self.head.sequence
    }

    /// Sets the `alarm` of the dispute over answer `no`.
    pub fn move_alarm(&mut self, no: AnswerNo, alarm: &mut Option<LogTime>, to: Option<LogTime>) {
        if let Some(old) = std::mem::replace(alarm, to) {
            self.agenda.remove(&(old, no));
        }
        self.agenda.extend(to.map(|to| (to, no)));
    }

    /// The signer's account, for a transaction that needs no stake.
    pub fn account_of(&self, signer: Option<AccountNo>) -> Result<AccountNo, Refusal> {
        signer.ok_or(Refusal::NotBonded { min_stake: self.head.terms.min_stake() })
    }

    /// The signer's account, if it has the stake to take on new risks.
    pub fn bonded(&self, party: Option<AccountNo>) -> Result<AccountNo, Refusal> {
        let min_stake = self.head.terms.min_stake();
        let is_bonded = |&party: &AccountNo| self.ledger[party].committed() >= min_stake;
        party.filter(is_bonded).ok_or(Refusal::NotBonded { min_stake })
    }
}
