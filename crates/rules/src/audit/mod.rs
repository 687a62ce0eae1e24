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
//! `draw` decides which answers are audited and by whom, and `seat` who can be drawn. `forced` adds the
//! answers on which a challenger has timed out. This module has the auditor's move. That is owed like a
//! challenger's, on the same clock, and lives in the answer's dispute.
//!
//! A pass is paid at once and is never taken back. To punish it when the answer later falls would let
//! a server frame its auditor, by throwing a game on a right answer.

pub(crate) mod auditor;
mod draw;
mod forced;
pub(crate) mod open_audits;
pub(crate) mod rosters;
mod seat;
pub(crate) mod stage;

use tollgate_protocol::{
    AuditStatus, AuditView, Credits, Event, LogTime, PassProof, Refusal, SequenceNo, Side,
};

use crate::answers::answer::Answer;
use crate::audit::auditor::List;
use crate::audit::stage::{Audit, Cause, Commission, Stage, Undrawn};
use crate::clock::Debt;
use crate::rows::numbers::AccountNo;
use crate::state::State;

/// An audit that is past its wait looks again after this fraction of it.
const LOOKS_A_WAIT: u64 = 100;

/// What an audit needs done because time has passed, or because its seat is gone.
#[derive(Clone, Copy)]
pub(crate) enum AuditDeferredWork {
    /// Have it drawn again.
    Requeue,
    /// Take the seat of an auditor that has missed its deadline.
    Miss,
    /// Stop waiting for a seat.
    Lapse,
}

impl State {
    /// The party that holds the open audit of `answer`. One whose seat is gone does not, even before
    /// a deferred step has taken the audit from it.
    pub fn auditor_of(&self, answer: &Answer) -> Option<AccountNo> {
        let audit = answer.audit.as_ref()?;
        let tenure = audit.tenure()?;
        audit.auditor.filter(|&auditor| self.tenure_of(auditor, answer.model) == Some(tenure))
    }

    /// The move that `party` owes as the auditor of `answer`.
    pub fn audit_owed_by(&self, answer: &Answer, party: AccountNo) -> Option<(Debt, SequenceNo)> {
        answer.audit.as_ref()?.owed().filter(|_| self.auditor_of(answer) == Some(party))
    }

    /// The auditor shows what only a replay finds.
    pub fn pass(
        &mut self,
        answer: &mut Answer,
        signer: Option<AccountNo>,
        proof: &PassProof,
    ) -> Result<(), Refusal> {
        let (audit, auditor) = answer.audit.as_ref().zip(signer).ok_or(Refusal::OutOfTurn)?;
        if matches!(audit.stage, Stage::Passed) && audit.auditor == signer {
            return Err(Refusal::Repeated);
        }
        let Commission { price, cause, refunded_by, .. } = audit.commission;
        let (debt, _) = self.audit_owed_by(answer, auditor).ok_or(Refusal::OutOfTurn)?;
        if self.head.now > debt.deadline {
            return Err(Refusal::Late);
        }
        if !proof.passes(&self.manifest(answer.model).image, answer.root, answer.pass_lock()) {
            return Err(Refusal::BadPass);
        }

        match cause {
            Cause::Drawn => {
                self.ledger.advance_audit_price(answer.server, auditor, price);
                answer.collateral -= price;
            }
            Cause::Ordered => {
                self.ledger.release(refunded_by.unwrap_or(answer.user), auditor, price)
            }
            Cause::Forced { by } => self.ledger.award(by, auditor, price),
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
        if commission.cause == Cause::Ordered
            && commission.refunded_by.is_none()
            && auditor != answer.user
            && self.ledger[auditor].funds().balance >= commission.price
        {
            self.ledger.buy_escrow(auditor, answer.user, commission.price);
            commission.refunded_by = Some(auditor);
        }
    }

    /// `answer` is being overturned. If its ordered audit was passed, the collateral pays for that after all.
    pub fn repay_pass(&mut self, answer: &mut Answer) {
        let Some(Audit { commission, stage: Stage::Passed, .. }) = answer.audit.as_deref() else {
            return;
        };
        if commission.cause == Cause::Ordered {
            let payer = commission.refunded_by.unwrap_or(answer.user);
            self.ledger.award(answer.server, payer, commission.price);
            answer.collateral -= commission.price;
        }
    }

    /// What the server of `answer` has paid out of its stake for a drawn audit.
    pub fn audit_price_advanced(answer: &Answer) -> Credits {
        let is_paid = |audit: &&Audit| {
            matches!(audit.stage, Stage::Passed) && audit.commission.cause == Cause::Drawn
        };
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
            && commission.cause == Cause::Ordered
        {
            self.open_audit(answer, commission);
        }
        let finder = self.auditor_of(answer);
        if answer.audit.as_ref().is_some_and(|audit| audit.is_open()) {
            self.advance_audit(answer, Stage::Failed);
        }
        finder
    }

    pub fn audit_deferred_work(&self, answer: &Answer) -> Option<AuditDeferredWork> {
        let audit = answer.audit.as_ref()?;
        let now = self.head.now;
        match audit.stage {
            Stage::Waiting | Stage::Deferred(_) => (now >= audit.lapses_at
                && self.rosters.first(List::Taken, answer.model, audit.turn()).is_none())
            .then_some(AuditDeferredWork::Lapse),
            Stage::Owed { .. } | Stage::Challenged { .. } if self.auditor_of(answer).is_none() => {
                Some(AuditDeferredWork::Requeue)
            }
            Stage::Owed { debt, .. } => (now > debt.deadline).then_some(AuditDeferredWork::Miss),
            Stage::Challenged { .. } | Stage::Passed | Stage::Failed | Stage::Unaudited => None,
        }
    }

    /// When the audit of `answer` may next have a deferred step.
    pub fn audit_alarm(&self, answer: &Answer) -> Option<LogTime> {
        let audit = answer.audit.as_ref()?;
        let now = self.head.now;
        match audit.stage {
            _ if self.audit_deferred_work(answer).is_some() => Some(now),
            // One that is past its time has a seat to go to, and a draw is about to take it there.
            Stage::Waiting | Stage::Deferred(_) => Some(audit.lapses_at.max(now.after(1))),
            Stage::Owed { debt, .. } => Some(debt.deadline.after(1)),
            Stage::Challenged { .. } | Stage::Passed | Stage::Failed | Stage::Unaudited => None,
        }
    }

    pub fn do_audit_deferred_work(
        &mut self,
        answer: &mut Answer,
        deferred_work: AuditDeferredWork,
    ) {
        match deferred_work {
            AuditDeferredWork::Requeue => self.advance_audit(answer, Stage::Waiting),
            AuditDeferredWork::Miss => {
                let auditor = self.auditor_of(answer).expect("only an auditor misses an audit");
                let (debt, _) = self.audit_owed_by(answer, auditor).expect("it was owed");
                self.spend_allowance(auditor, debt);
                self.forfeit_seat(auditor, answer, Credits::ZERO);
            }
            AuditDeferredWork::Lapse => self.give_audit_up(answer),
        }
    }

    /// Not while a seat is out of the draw for having too much work, or a flood of audits or of lies
    /// could then bury any lie.
    fn give_audit_up(&mut self, answer: &mut Answer) {
        let turn = answer.audit.as_ref().expect("it is open").turn();
        if self.awaits_a_seat(answer.model, turn) {
            let pause_ms = self.terms_of(answer).audit_wait_ms / LOOKS_A_WAIT;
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
        let Commission { price, cause, refunded_by, .. } =
            audit.map(|it| it.commission).or(undrawn)?;
        let owed = audit.and_then(Audit::owed);
        Some(AuditView {
            status: audit.map_or(AuditStatus::Undrawn, Audit::status),
            is_ordered: cause == Cause::Ordered,
            price,
            auditor: audit.and_then(|audit| audit.auditor).map(|no| self.ledger[no].key),
            deadline: owed.map(|(debt, _)| debt.deadline),
            sequence: owed.map(|(_, sequence)| sequence),
            refunded_by: refunded_by.map(|no| self.ledger[no].key),
            forced_by: if let Cause::Forced { by } = cause {
                Some(self.ledger[by].key)
            } else {
                None
            },
        })
    }

    /// Gives `answer` an audit, whose stage the caller then [advances](Self::advance_audit).
    fn open_audit(&mut self, answer: &mut Answer, commission: Commission) {
        let lapses_at = self.head.now.after(self.terms_of(answer).audit_wait_ms);
        let lapses_at = lapses_at.max(answer.window_closes_at);
        let audit = Audit { commission, lapses_at, auditor: None, stage: Stage::Waiting };
        answer.audit = Some(Box::new(audit));
        self.head.counts.audits += 1;
    }

    /// Every change of status comes through here. It undoes what the old stage had bound the auditor to.
    fn advance_audit(&mut self, answer: &mut Answer, stage: Stage) {
        self.note_pending(answer);
        self.open_audits.remove(answer);
        let holder = self.auditor_of(answer);
        let audit = answer.audit.as_mut().expect("only an audit has a stage");
        let owed = audit.owed().zip(audit.auditor);
        audit.stage = stage;
        let is_held = audit.tenure().is_some();
        let Commission { price, cause, refunded_by, .. } = audit.commission;
        let payer = refunded_by.unwrap_or(answer.user);
        if let Some(((debt, sequence), auditor)) = owed {
            self.demands.remove(auditor, sequence);
            self.ledger[auditor].clock.waive(debt);
            self.ledger[auditor].obligations.close(Side::Challenger, answer);
        }
        if let Some(auditor) = holder.filter(|_| !is_held) {
            self.relieve_seat(auditor, answer.model);
        }
        if matches!(stage, Stage::Failed | Stage::Unaudited) {
            match cause {
                Cause::Drawn => {}
                Cause::Ordered => self.ledger.release(payer, payer, price),
                Cause::Forced { by } if matches!(stage, Stage::Failed) => {
                    self.ledger.unlock(by, price)
                }
                Cause::Forced { by } => self.ledger.burn(by, price),
            }
        }
        self.open_audits.insert(answer);
        self.demands.insert_audit(answer);
        let audit = Box::new(self.audit_view(answer).expect("it has an audit"));
        self.events.push(Event::Audit { answer: answer.no, id: answer.id, audit });
    }

    fn spend_allowance(&mut self, auditor: AccountNo, debt: Debt) {
        let allowance = &mut self.ledger[auditor].clock.allowance;
        allowance.spend(&self.genesis.settings, self.head.now, debt.deadline);
    }
}
