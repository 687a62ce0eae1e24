//! Which answers are audited, and by whom.
//!
//! The leader makes its random bytes after it has seen a claim committed, so no server can know its
//! draw or take its claim back. Nothing else enters a draw but the share and the list of seats:
//!
//! - No claim is refused because an auditor is busy, since filing it again would be a new draw.
//! - No seat is skipped because it is busy, since a flood could then steer audits to accomplices.
//!
//! A busy seat is given more time, and its answers stay pending for longer. That must have a limit, so a
//! seat with half a week of work in hand is left, and is in no draw until it is taken again.
//!
//! No seat chooses among the audits that wait: it gets the oldest that it can take. That is what lets an
//! audit wait for a busy seat, and not wait for ever.

use tollgate_meter::{Unit, charge};
use tollgate_protocol::{AnswerNo, Entropy, Refusal, Side};

use crate::answers::answer::Answer;
use crate::audit::auditor::List;
use crate::audit::stage::{Cause, Commission, Stage, Undrawn};
use crate::budget::Budget;
use crate::clock::effort::Effort;
use crate::disputes::dispute::Dispute;
use crate::disputes::players::{is_beaten, loss};
use crate::rows::numbers::AccountNo;
use crate::state::State;
use crate::{Observer, Rules, Store};

impl<S: Store> Rules<S> {
    /// Gives seats to audits that wait, and makes the draws of claims before `before`. What one call
    /// cannot get through is left to the next, and to its entropy.
    pub fn draw(&mut self, before: AnswerNo, entropy: Entropy) {
        self.draw_observed(before, entropy, &mut ());
    }

    /// As [`draw`](Self::draw), and tells `observer` where each step begins and ends.
    pub fn draw_observed(
        &mut self,
        before: AnswerNo,
        entropy: Entropy,
        observer: &mut impl Observer,
    ) {
        // These go first, or a seat that one new audit swamps again would never get to them.
        Budget::for_draw().finish(Budget::ROW, observer, |_, observer| {
            self.state.next_waiting().is_some_and(|no| self.assign(no, None, entropy, observer))
        });
        Budget::for_draw().finish(1, observer, |budget, observer| {
            let first = self.state.head.undrawn.first_entry().filter(|first| *first.key() < before);
            let Some((no, Undrawn { commission, .. })) = first.map(|first| first.remove_entry())
            else {
                return false;
            };
            charge(Unit::Step, 1);
            if commission.cause == Cause::Ordered
                || entropy.draws(no, self.state.head.terms.of(no).audit_share_ppm)
            {
                budget.spend(Budget::ROW);
                return self.assign(no, Some(commission), entropy, observer);
            }
            true
        });
        observer.checked();
    }

    /// If a [`draw`](Self::draw) has anything to do, the number of the next claim.
    pub fn awaits_draw(&self) -> Option<AnswerNo> {
        let is_due = !self.state.head.undrawn.is_empty() || self.state.next_waiting().is_some();
        is_due.then_some(AnswerNo(self.state.head.counts.claimed))
    }

    /// Gives the audit of answer `no` to a seat. It is a new audit if it comes with its `commission`.
    fn assign(
        &mut self,
        no: AnswerNo,
        commission: Option<Commission>,
        entropy: Entropy,
        observer: &mut impl Observer,
    ) -> bool {
        let assigned = self.change(no, observer, |pager, state, dispute| {
            pager
                .run(state, dispute, |state, dispute| state.assign(dispute, commission, entropy))?;
            state.attend(dispute, &mut Budget::for_transaction(dispute), pager);
            Ok(())
        });
        assigned.is_ok()
    }
}

impl State {
    /// The first deferred audit that some seat has yet to try, or else the oldest audit that waits and
    /// could be given a seat.
    fn next_waiting(&self) -> Option<AnswerNo> {
        let untried = self.open_audits.deferred.iter().find_map(|(&model, deferred)| {
            let (&last, _) = deferred.last_key_value()?;
            let seat = self.rosters.first(List::Taken, model, last)?;
            self.open_audits.deferred_after(model, self.tried(seat, model))
        });
        if let Some((_, answer)) = untried {
            return Some(answer);
        }
        let by_model = self.open_audits.waiting.iter();
        let staffed = by_model.filter(|(model, _)| !self.rosters.of(**model).is_empty());
        staffed.filter_map(|(_, waiting)| waiting.first().copied()).min()
    }

    fn draw_seat(&self, answer: &Answer, entropy: Entropy) -> Option<AccountNo> {
        let roster = self.rosters.of(answer.model);
        let draw = |lot| (!roster.is_empty()).then(|| roster[entropy.seat(lot, roster.len())]);
        let Some(Stage::Deferred(turn)) = answer.audit.as_ref().map(|audit| audit.stage) else {
            return draw(answer.no);
        };
        // Another lot, since this entropy may be the one that drew the beaten seat.
        draw(AnswerNo(!answer.no.0))
            .filter(|&seat| self.tried(seat, answer.model) < turn)
            .or_else(|| self.rosters.first(List::Taken, answer.model, turn))
    }

    fn assign(
        &mut self,
        dispute: &mut Dispute,
        commission: Option<Commission>,
        entropy: Entropy,
    ) -> Result<(), Refusal> {
        charge(Unit::Step, 2);
        let drawn = self.draw_seat(&dispute.answer, entropy);
        let game = drawn.map(|auditor| dispute.last_challenge(auditor)).transpose()?.flatten();

        let (answer, settings, now) = (&mut dispute.answer, self.genesis.settings, self.head.now);
        if let Some(commission) = commission {
            self.open_audit(answer, commission);
        }
        // It gets no second game, so it could do nothing about a lie.
        let is_beaten = game.is_some_and(|game| is_beaten(&game));
        if let Some(seat) = drawn
            && let Stage::Deferred(turn) = answer.audit.as_ref().expect("it is open").stage
        {
            self.set_tried(seat, answer.model, turn);
            if is_beaten {
                return Ok(());
            }
        }
        let stage = match drawn {
            None => Stage::Waiting,
            Some(_) if is_beaten => Stage::Deferred(self.next_sequence()),
            Some(auditor) => {
                answer.audit.as_mut().expect("it is open").auditor = Some(auditor);
                let tenure = self.burden_seat(auditor, answer.model);
                if game.is_some_and(|game| loss(&game).is_none()) {
                    if answer.refunded_by == Some(auditor) {
                        self.refund_audit(answer, auditor);
                    }
                    Stage::Challenged { tenure }
                } else {
                    let effort =
                        Effort::of_audit(&settings, self.manifest(answer.model), answer.lengths);
                    let stretch = self.stretch(answer.model);
                    let account = &mut self.ledger[auditor];
                    account.obligations.open(Side::Challenger, answer);
                    let debt =
                        account.clock.owe(&settings, now, effort, stretch, account.clock.allowance);
                    self.leave_if_swamped(auditor);
                    Stage::Owed { tenure, debt, sequence: self.next_sequence() }
                }
            }
        };
        self.advance_audit(answer, stage);
        Ok(())
    }
}
