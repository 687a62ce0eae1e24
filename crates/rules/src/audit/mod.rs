//! Audits: replays that the judge demands of a seat, and that finality waits for.
//!
//! ```text
//! claim -> undrawn -> waiting -> owed -> passed
//!                      |   ^       |
//!                      |   '-------+---> challenged -> failed, when the answer is overturned
//!                      |    the seat is lost
//!                      '-> unaudited, after a long wait with no seat
//! ```
//!
//! `draw` decides which answers are audited and by whom, and `seat` who can be drawn. This module has
//! the auditor's move. That is owed like a challenger's, on the same clock, and lives in the answer's
//! dispute.
//!
//! A pass is paid at once and is never taken back. To punish it when the answer later falls would let
//! a server frame its auditor, by throwing a game on a right answer.

mod draw;
mod seat;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::parent;
use tollgate_protocol::{
    AnswerNo, AuditStatus, AuditView, Credits, Event, LogTime, Refusal, Root, SequenceNo, Settings,
    Side,
};

pub(crate) use self::draw::Undrawn;
pub(crate) use self::seat::{Auditor, Rosters, TenureNo};
use crate::answer::Answer;
use crate::clock::Debt;
use crate::court::{Court, ModelNo};
use crate::dispute::Dispute;
use crate::ledger::AccountNo;

/// An audit that is past its wait looks again after this fraction of it.
const LOOKS_A_WAIT: u64 = 100;

/// What a claim fixes about its audit.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commission {
    /// What a pass must open.
    pub cache_root: Root,
    /// What a pass earns. It lies in the user's escrow if the audit was ordered, and otherwise in the
    /// server's collateral.
    pub price: Credits,
    pub is_ordered: bool,
    /// The auditor that has paid the user the price of an ordered audit, and owns that escrow in its place.
    pub refunded_by: Option<AccountNo>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Audit {
    commission: Commission,
    /// From then on it no longer waits for a seat.
    lapses_at: LogTime,
    /// The last party to which it was given.
    auditor: Option<AccountNo>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Stage {
    /// The next draw gives it to a seat, if its model has one.
    Waiting,
    /// The seat that was drawn could not take it. After this pause it is drawn again, if any seat can.
    /// Those before `next_seat` are known not to.
    Deferred {
        until: LogTime,
        next_seat: AccountNo,
    },
    Owed {
        tenure: TenureNo,
        debt: Debt,
        sequence: SequenceNo,
    },
    Challenged {
        tenure: TenureNo,
    },
    Passed,
    Failed,
    Unaudited,
}

/// What an audit needs done because time has passed, or because its seat is gone.
#[derive(Clone, Copy)]
pub(crate) enum AuditChore {
    /// Have it drawn again.
    Requeue,
    /// See whether the first seat from this account on could take it.
    Search(AccountNo),
    /// Take the seat of an auditor that has missed its deadline.
    Miss,
    /// Stop waiting for a seat.
    Lapse,
}

/// The open audits, by what they depend on. It mirrors their stages, and is not saved.
#[derive(Default)]
pub(crate) struct OpenAudits {
    waiting: BTreeMap<ModelNo, BTreeSet<AnswerNo>>,
    held: BTreeSet<(TenureNo, AnswerNo)>,
}

impl OpenAudits {
    pub fn insert(&mut self, answer: &Answer) {
        let Some(audit) = &answer.audit else { return };
        if let Stage::Waiting = audit.stage {
            self.waiting.entry(answer.model).or_default().insert(answer.no);
        }
        self.held.extend(audit.tenure().map(|tenure| (tenure, answer.no)));
    }

    fn remove(&mut self, answer: &Answer) {
        if let Some(waiting) = self.waiting.get_mut(&answer.model) {
            waiting.remove(&answer.no);
        }
        if let Some(tenure) = answer.audit.as_ref().and_then(|audit| audit.tenure()) {
            self.held.remove(&(tenure, answer.no));
        }
    }

    pub fn count_waiting(&self, model: ModelNo) -> u64 {
        self.waiting.get(&model).map_or(0, |waiting| waiting.len() as u64)
    }

    pub fn first_held(&self, tenure: TenureNo) -> Option<AnswerNo> {
        let all = (tenure, AnswerNo(0))..=(tenure, AnswerNo(u64::MAX));
        self.held.range(all).next().map(|&(_, answer)| answer)
    }
}

impl Stage {
    fn deferred(now: LogTime, settings: &Settings) -> Self {
        Self::Deferred { until: now.after(settings.response_window_ms), next_seat: AccountNo(0) }
    }
}

impl Audit {
    /// Whether it keeps its answer pending.
    pub fn is_open(&self) -> bool {
        self.status().is_open()
    }

    fn status(&self) -> AuditStatus {
        match self.stage {
            Stage::Waiting | Stage::Deferred { .. } => AuditStatus::Waiting,
            Stage::Owed { .. } => AuditStatus::Owed,
            Stage::Challenged { .. } => AuditStatus::Challenged,
            Stage::Passed => AuditStatus::Passed,
            Stage::Failed => AuditStatus::Failed,
            Stage::Unaudited => AuditStatus::Unaudited,
        }
    }

    fn tenure(&self) -> Option<TenureNo> {
        match self.stage {
            Stage::Owed { tenure, .. } | Stage::Challenged { tenure } => Some(tenure),
            Stage::Waiting
            | Stage::Deferred { .. }
            | Stage::Passed
            | Stage::Failed
            | Stage::Unaudited => None,
        }
    }

    fn owed(&self) -> Option<(Debt, SequenceNo)> {
        if let Stage::Owed { debt, sequence, .. } = self.stage {
            Some((debt, sequence))
        } else {
            None
        }
    }
}

impl Court {
    /// The party that holds the open audit of `answer`. One whose seat is gone does not, even before
    /// a chore has taken the audit from it.
    pub fn auditor_of(&self, answer: &Answer) -> Option<AccountNo> {
        let audit = answer.audit.as_ref()?;
        let tenure = audit.tenure()?;
        audit.auditor.filter(|&auditor| self.tenure_of(auditor, answer.model) == Some(tenure))
    }

    /// The move that `party` owes as the auditor of `answer`.
    pub fn audit_owed_by(&self, answer: &Answer, party: AccountNo) -> Option<(Debt, SequenceNo)> {
        answer.audit.as_ref()?.owed().filter(|_| self.auditor_of(answer) == Some(party))
    }

    /// The auditor shows the two children of the claim's cache root. The claim does not hold them, and
    /// only a replay finds them.
    pub fn pass(
        &mut self,
        answer: &mut Answer,
        signer: Option<AccountNo>,
        [left, right]: &[Root; 2],
    ) -> Result<(), Refusal> {
        let (audit, auditor) = answer.audit.as_ref().zip(signer).ok_or(Refusal::OutOfTurn)?;
        if matches!(audit.stage, Stage::Passed) && audit.auditor == signer {
            return Err(Refusal::Repeated);
        }
        let Commission { cache_root, price, is_ordered, refunded_by } = audit.commission;
        let (debt, _) = self.audit_owed_by(answer, auditor).ok_or(Refusal::OutOfTurn)?;
        if self.head.now > debt.deadline {
            return Err(Refusal::Late);
        }
        if parent(left, right) != cache_root {
            return Err(Refusal::BadPass);
        }

        if is_ordered {
            self.ledger.release(refunded_by.unwrap_or(answer.user), auditor, price);
        } else {
            self.ledger.advance_audit_price(answer.server, auditor, price);
            answer.collateral -= price;
        }
        self.ledger[auditor].record.audits_passed += 1;
        self.head.counts.audits_passed += 1;
        self.spend_allowance(auditor, debt);
        self.advance_audit(answer, Stage::Passed);
        Ok(())
    }

    /// An auditor that offers a refund buys the audit too, so the user can buy another answer at once. If the
    /// auditor is wrong, it pays its successor. No other challenger does so, since an accomplice that held the
    /// audit could pass the lie at that challenger's cost.
    pub fn refund_audit(&mut self, answer: &mut Answer, auditor: AccountNo) {
        let commission = &mut answer.audit.as_mut().expect("it has an auditor").commission;
        if commission.is_ordered
            && commission.refunded_by.is_none()
            && auditor != answer.user
            && self.ledger[auditor].funds().balance >= commission.price
        {
            self.ledger.buy_escrow(auditor, answer.user, commission.price);
            commission.refunded_by = Some(auditor);
        }
    }

    /// What the server of `answer` has paid out of its stake for a drawn audit.
    pub fn audit_price_advanced(answer: &Answer) -> Credits {
        let is_paid =
            |audit: &&Audit| matches!(audit.stage, Stage::Passed) && !audit.commission.is_ordered;
        answer.audit.as_deref().filter(is_paid).map_or(Credits::ZERO, |it| it.commission.price)
    }

    /// The auditor has made the move that it owed, by starting a game.
    pub fn audit_is_challenged(&mut self, answer: &mut Answer, auditor: AccountNo, debt: Debt) {
        let tenure = self.tenure_of(auditor, answer.model).expect("an auditor has a seat");
        self.spend_allowance(auditor, debt);
        self.start_seat_game(auditor, answer.model);
        self.advance_audit(answer, Stage::Challenged { tenure });
    }

    /// The answer is overturned. Gives the auditor that is its finder, if there is one.
    pub fn fail_audit(&mut self, answer: &mut Answer) -> Option<AccountNo> {
        if let Some(Undrawn { commission, .. }) = self.head.undrawn.remove(&answer.no)
            && commission.is_ordered
        {
            self.open_audit(answer, commission);
        }
        let finder = self.auditor_of(answer);
        if answer.audit.as_ref().is_some_and(|audit| audit.is_open()) {
            self.advance_audit(answer, Stage::Failed);
        }
        finder
    }

    pub fn audit_chore(&self, answer: &Answer) -> Option<AuditChore> {
        let audit = answer.audit.as_ref()?;
        let now = self.head.now;
        match audit.stage {
            Stage::Waiting => (now >= audit.lapses_at && self.rosters.of(answer.model).is_empty())
                .then_some(AuditChore::Lapse),
            Stage::Deferred { until, next_seat } => {
                (now >= until).then_some(AuditChore::Search(next_seat))
            }
            Stage::Owed { .. } | Stage::Challenged { .. } if self.auditor_of(answer).is_none() => {
                Some(AuditChore::Requeue)
            }
            Stage::Owed { debt, .. } => (now > debt.deadline).then_some(AuditChore::Miss),
            Stage::Challenged { .. } | Stage::Passed | Stage::Failed | Stage::Unaudited => None,
        }
    }

    /// When the audit of `answer` may next have a chore.
    pub fn audit_alarm(&self, answer: &Answer) -> Option<LogTime> {
        let audit = answer.audit.as_ref()?;
        let now = self.head.now;
        match audit.stage {
            _ if self.audit_chore(answer).is_some() => Some(now),
            // One that is past its time has a seat to go to, and a draw is about to take it there.
            Stage::Waiting => Some(audit.lapses_at.max(now.after(1))),
            Stage::Deferred { until, .. } => Some(until),
            Stage::Owed { debt, .. } => Some(debt.deadline.after(1)),
            Stage::Challenged { .. } | Stage::Passed | Stage::Failed | Stage::Unaudited => None,
        }
    }

    pub fn do_audit_chore(
        &mut self,
        dispute: &mut Dispute,
        chore: AuditChore,
    ) -> Result<(), Refusal> {
        let answer = &mut dispute.answer;
        match chore {
            AuditChore::Search(from) => self.search_seats(dispute, from)?,
            AuditChore::Requeue => self.advance_audit(answer, Stage::Waiting),
            AuditChore::Miss => {
                let auditor = self.auditor_of(answer).expect("only an auditor misses an audit");
                let (debt, _) = self.audit_owed_by(answer, auditor).expect("it was owed");
                self.spend_allowance(auditor, debt);
                self.forfeit_seat(auditor, answer, Credits::ZERO);
            }
            AuditChore::Lapse => self.give_audit_up(answer),
        }
        Ok(())
    }

    /// A deferred audit is given up only if every seat has lost its game on the answer. Otherwise one
    /// beaten accomplice could have a lie become final beside an honest seat.
    fn search_seats(&mut self, dispute: &mut Dispute, from: AccountNo) -> Result<(), Refusal> {
        let roster = self.rosters.of(dispute.answer.model);
        let seat = roster.get(roster.partition_point(|&seat| seat < from)).copied();
        let game = seat.map(|seat| dispute.find_game(seat)).transpose()?.flatten();

        let (answer, now) = (&mut dispute.answer, self.head.now);
        let audit = answer.audit.as_mut().expect("only an audit is deferred");
        match seat {
            Some(seat) if game.is_some_and(|game| game.lost().is_some()) => {
                audit.stage = Stage::Deferred { until: now, next_seat: AccountNo(seat.0 + 1) };
            }
            Some(_) => self.advance_audit(answer, Stage::Waiting),
            None if now >= audit.lapses_at => self.give_audit_up(answer),
            None => audit.stage = Stage::deferred(now, &self.genesis.settings),
        }
        Ok(())
    }

    /// Not while a seat is out of the draw for having too much work, or a flood of audits or of lies
    /// could then bury any lie.
    fn give_audit_up(&mut self, answer: &mut Answer) {
        if self.awaits_a_seat(answer.model) {
            let pause_ms = self.head.terms.audit_wait_ms / LOOKS_A_WAIT;
            let pause_ms = pause_ms.max(self.genesis.settings.response_window_ms);
            answer.audit.as_mut().expect("it is open").lapses_at = self.head.now.after(pause_ms);
            return;
        }
        self.head.counts.unaudited += 1;
        self.advance_audit(answer, Stage::Unaudited);
    }

    pub fn audit_view(&self, answer: &Answer) -> Option<AuditView> {
        let undrawn = self.head.undrawn.get(&answer.no).map(|undrawn| undrawn.commission);
        let audit = answer.audit.as_deref();
        let Commission { price, is_ordered, refunded_by, .. } =
            audit.map(|it| it.commission).or(undrawn)?;
        let owed = audit.and_then(Audit::owed);
        Some(AuditView {
            status: audit.map_or(AuditStatus::Undrawn, Audit::status),
            is_ordered,
            price,
            auditor: audit.and_then(|audit| audit.auditor).map(|no| self.ledger[no].key),
            deadline: owed.map(|(debt, _)| debt.deadline),
            sequence: owed.map(|(_, sequence)| sequence),
            refunded_by: refunded_by.map(|no| self.ledger[no].key),
        })
    }

    /// Gives `answer` an audit, whose stage the caller then [advances](Self::advance_audit).
    fn open_audit(&mut self, answer: &mut Answer, commission: Commission) {
        let lapses_at = self.head.now.after(self.head.terms.audit_wait_ms);
        let lapses_at = lapses_at.max(answer.window_closes_at);
        let audit = Audit { commission, lapses_at, auditor: None, stage: Stage::Waiting };
        answer.audit = Some(Box::new(audit));
        self.head.counts.audits += 1;
    }

    /// Every change of status comes through here. It undoes what the old stage had bound the auditor to.
    fn advance_audit(&mut self, answer: &mut Answer, stage: Stage) {
        self.open_audits.remove(answer);
        let holder = self.auditor_of(answer);
        let audit = answer.audit.as_mut().expect("only an audit has a stage");
        let owed = audit.owed().zip(audit.auditor);
        audit.stage = stage;
        let is_held = audit.tenure().is_some();
        let Commission { price, is_ordered, refunded_by, .. } = audit.commission;
        let payer = refunded_by.unwrap_or(answer.user);
        if let Some(((debt, _), auditor)) = owed {
            self.ledger[auditor].clock.waive(debt);
            self.ledger[auditor].obligations.close(Side::Challenger, answer);
        }
        if let Some(auditor) = holder.filter(|_| !is_held) {
            self.relieve_seat(auditor, answer.model);
        }
        if is_ordered && matches!(stage, Stage::Failed | Stage::Unaudited) {
            self.ledger.release(payer, payer, price);
        }
        self.open_audits.insert(answer);
        let audit = Box::new(self.audit_view(answer).expect("it has an audit"));
        self.events.push(Event::Audit { answer: answer.no, id: answer.id, audit });
    }

    fn spend_allowance(&mut self, auditor: AccountNo, debt: Debt) {
        let allowance = &mut self.ledger[auditor].clock.allowance;
        allowance.spend(&self.genesis.settings, self.head.now, debt.deadline);
    }
}
