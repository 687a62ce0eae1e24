//! Refunds and fines for a contradiction that comes after finality.
//!
//! A buyer on a slow link may not get a server's signed tokens to the judge within the window. So when an answer is
//! paid for, its price stays locked in the server's stake for as long as its tokens are kept, and so does the part of
//! its collateral that a fall would have burned. A contradiction in that time gives the price back to whoever paid it,
//! and burns the rest. The status stays final.
//!
//! Only locked credits are sure to be there: a cheater can spend all others at an accomplice's, and abandon its key.

use std::io;

use tollgate_protocol::{Credits, Discrepancy, Event, Refusal, Status, encode};

use crate::answers::answer::Answer;
use crate::state::State;
use crate::{Rules, Store};

impl State {
    /// What its server's stake holds for `answer`, from its payment until its tokens are pruned.
    fn held_for_refund(&self, answer: &Answer) -> Credits {
        if !answer.flags.is_refundable || answer.settled != Status::Final {
            return Credits::ZERO;
        }
        answer.price + self.fine_for(answer) - answer.flags.unheld.unwrap_or_default()
    }

    /// Takes a contradiction of an answer that is final.
    pub fn refund_late(&mut self, evidence: &Discrepancy) -> Result<(), Refusal> {
        const TOO_LATE: Refusal = Refusal::Settled(Status::Final);
        let mut answer = self.answer(evidence.answer)?;
        self.check_contradiction(&answer, evidence).map_err(|_| TOO_LATE)?;
        if answer.settled == Status::Pending {
            // A tick is about to pay for it.
            return Err(Refusal::Busy { retry_after_ms: 100 });
        }
        if !answer.flags.is_refundable && answer.refunded_by.is_some() {
            return Err(Refusal::Repeated);
        }
        if !answer.flags.is_refundable || !self.keeps_tokens(answer.no) {
            return Err(TOO_LATE);
        }

        let fine = self.held_for_refund(&answer) - answer.price;
        self.ledger.forfeit_held(answer.server, answer.payer(), answer.price, fine);
        answer.flags.is_refundable = false;
        answer.refunded_by = Some(answer.server);
        self.record(&answer);
        let server = self.ledger[answer.server].key;
        self.events.push(Event::Refunded { answer: answer.no, id: answer.id, challenger: server });
        Ok(())
    }

    /// The tokens of `answer` are pruned, so it can no longer be contradicted.
    pub fn release_refund(&mut self, answer: &Answer) {
        self.ledger.release_held(answer.server, self.held_for_refund(answer));
    }

    /// `answer` has just been paid for, so its server has the price and the collateral to hand.
    pub fn hold_refund(&mut self, answer: &Answer) {
        self.ledger.hold(answer.server, self.held_for_refund(answer));
    }
}

impl<S: Store> Rules<S> {
    /// Takes in the accounts of a release that held only prices. It kept a sum of collateral where this one keeps
    /// what audits have cost.
    pub fn import_holds(&mut self) {
        for party in Vec::from_iter(self.state.ledger.numbers()) {
            self.state.ledger[party].audits_unrepaid = Credits::ZERO;
        }
    }

    /// Locks the fine for the answer in this `row` of such a release, as far as its server's free credits go. Gives
    /// the row that must replace it, if any.
    pub fn import_hold(&mut self, row: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let state = &mut self.state;
        let mut answer = state.up_to_date(borsh::from_slice(row)?);
        if state.held_for_refund(&answer) == Credits::ZERO || !state.keeps_tokens(answer.no) {
            return Ok(None);
        }
        let was_held = answer.refunded_by.is_none() && answer.price <= answer.collateral;
        let held = if was_held { answer.price } else { Credits::ZERO };
        let wanted = state.held_for_refund(&answer) - held;
        let funds = state.ledger[answer.server].funds();
        let more = wanted.min(funds.stake + funds.balance);
        let is_contradicted = answer.refunded_by == Some(answer.server);
        if is_contradicted || held + more < answer.price {
            answer.flags.is_refundable = false;
            return Ok(Some(encode(&answer)));
        }
        state.ledger.hold(answer.server, more);
        answer.flags.unheld = Some(wanted - more);
        Ok((more < wanted).then(|| encode(&answer)))
    }
}
