//! Refunds for a contradiction that comes after finality.
//!
//! A buyer on a slow link may not get a server's signed tokens to the judge within the window. So when an
//! answer is paid for, its price stays locked in the server's stake for as long as its tokens are kept.
//! A contradiction in that time gives the price to the buyer. The status stays final.
//!
//! It also burns as much as a fall would have. The collateral has been released by then, so that comes out of the
//! server's free stake and its balance. To keep the collateral locked would double the stake that every honest
//! server needs.

use tollgate_protocol::{Credits, Discrepancy, Event, Refusal, Status};

use crate::answers::answer::Answer;
use crate::state::State;

impl Answer {
    /// What its server's stake holds for it, from its payment until its tokens are pruned.
    pub fn held_for_refund(&self) -> Credits {
        let is_held = self.flags.is_refundable
            && self.settled == Status::Final
            && self.refunded_by.is_none()
            && self.price <= self.collateral;
        if is_held { self.price } else { Credits::ZERO }
    }

    fn finable(&self) -> Credits {
        if self.held_for_refund() > Credits::ZERO { self.collateral } else { Credits::ZERO }
    }
}

impl State {
    /// Takes a contradiction of an answer that is final.
    pub fn refund_late(&mut self, evidence: &Discrepancy) -> Result<(), Refusal> {
        const TOO_LATE: Refusal = Refusal::Settled(Status::Final);
        let mut answer = self.answer(evidence.answer)?;
        self.check_contradiction(&answer, evidence).map_err(|_| TOO_LATE)?;
        if answer.settled == Status::Pending {
            // A tick is about to pay for it.
            return Err(Refusal::Busy { retry_after_ms: 100 });
        }
        if answer.refunded_by.is_some() {
            return Err(Refusal::Repeated);
        }
        if answer.held_for_refund() == Credits::ZERO || !self.keeps_tokens(answer.no) {
            return Err(TOO_LATE);
        }

        self.ledger.refund_held(answer.server, answer.user, answer.price);
        self.ledger.fine(answer.server, answer.collateral.percent(self.head.terms.burn_percent));
        self.end_liability(&answer);
        answer.refunded_by = Some(answer.server);
        self.record(&answer);
        let server = self.ledger[answer.server].key;
        self.events.push(Event::Refunded { answer: answer.no, id: answer.id, challenger: server });
        Ok(())
    }

    /// The tokens of `answer` are pruned, so it can no longer be contradicted.
    pub fn release_refund(&mut self, answer: &Answer) {
        self.ledger.release_held(answer.server, answer.held_for_refund());
        self.end_liability(answer);
    }

    /// `answer` has just been paid for.
    pub fn hold_refund(&mut self, answer: &Answer) {
        self.ledger.hold(answer.server, answer.held_for_refund());
        self.ledger[answer.server].finable += answer.finable();
    }

    fn end_liability(&mut self, answer: &Answer) {
        // An answer that was final before an upgrade has not been counted.
        let finable = &mut self.ledger[answer.server].finable;
        *finable -= answer.finable().min(*finable);
    }
}
