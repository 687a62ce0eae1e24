//! Deciding whether a claim is the answer to this request.

use tollgate_protocol::{AnswerId, CertifiedReceipt, Logprob, OutputKey, Task, Token};

use super::progress::Visit;
use super::{Action, Buying, Claim, Event, Request, State};
use crate::buyer::{Bought, Failure};

pub struct ClaimCheck {
    occasion: Occasion,
    /// The answer, once it has been examined and lacks only the replicas' signatures.
    uncertified: Option<Bought>,
}

/// Why a claim is being checked, which decides what follows.
pub enum Occasion {
    /// The purchase has just begun, and may have been made before.
    Retry,
    FailedVisit {
        failure: Failure,
        is_relisted: bool,
    },
    /// Another round is about to begin.
    NewRound,
    /// The server has sent a receipt.
    Receipt(Box<Visit>),
    /// The purchase has failed, but an earlier try has ordered the same answer under another id.
    Earlier {
        failure: Failure,
        id: AnswerId,
        task: Task,
    },
}

fn checking(occasion: Occasion, uncertified: Option<Bought>) -> State {
    State::CheckingClaim(ClaimCheck { occasion, uncertified }.into())
}

impl Buying<'_> {
    pub(super) fn check_claim(&mut self, occasion: Occasion) -> State {
        let id = self.subject(&occasion).0;
        self.ask(Request::Examine(id), checking(occasion, None))
    }

    /// The server has passed on the judge's receipt for exactly the `output` that it sent.
    pub(super) fn check_receipt(
        &mut self,
        visit: Box<Visit>,
        signed: CertifiedReceipt,
        output: Vec<Token>,
        logprobs: Vec<Vec<Logprob>>,
        cached_tokens: u32,
    ) -> State {
        // The answer is paid for, whether or not this try comes to deliver it.
        if !logprobs.is_empty() {
            self.act(Action::KeepLogprobs(logprobs.clone()));
        }
        let bought = Bought {
            server: visit.listing.server,
            output,
            logprobs,
            cached_tokens,
            salt: self.plan.task.salt,
            receipt: signed.body.clone(),
            signed: Some(signed),
            audit: None,
        };
        self.deliver(Occasion::Receipt(visit), bought)
    }

    pub(super) fn handle_claim_check(&mut self, check: ClaimCheck, event: Event) -> State {
        let ClaimCheck { occasion, uncertified } = check;
        let salt = self.subject(&occasion).1.salt;
        match (uncertified, event) {
            (None, Event::Claim(Some(claim)))
                if OutputKey::of(salt).root(&claim.output) == claim.receipt.output_root =>
            {
                let Claim { receipt, server, output, cached_tokens } = *claim;
                let logprobs = Vec::new();
                let bought = Bought {
                    server,
                    output,
                    logprobs,
                    cached_tokens,
                    salt,
                    receipt,
                    signed: None,
                    audit: None,
                };
                self.deliver(occasion, bought)
            }
            (None, Event::Claim(_)) => match occasion {
                Occasion::Retry => self.count_auditors(),
                Occasion::FailedVisit { failure, is_relisted } => {
                    self.move_on(failure, is_relisted)
                }
                Occasion::NewRound => self.choose_server(),
                Occasion::Earlier { failure, .. } => self.finish(Err(failure)),
                Occasion::Receipt(_) => unreachable!("a receipt needs no examining"),
            },
            (Some(bought), Event::Certified(signed)) => {
                self.conclude(occasion, Ok(Bought { signed: Some(*signed), ..bought }))
            }
            (_, Event::Failed(failure)) => self.conclude(occasion, Err(failure)),
            (_, event) => event.is_unexpected(),
        }
    }

    /// The id and the task of the answer that is being checked.
    fn subject<'s>(&'s self, occasion: &'s Occasion) -> (AnswerId, &'s Task) {
        match occasion {
            Occasion::Earlier { id, task, .. } => (*id, task),
            _ => (self.plan.id, &self.plan.task),
        }
    }

    /// How much of a claimed `output` the user wants. None if it was cut short for another request with this nonce.
    fn wanted_len(&self, task: &Task, output: &[Token]) -> Option<usize> {
        // An earlier try may have run out of credits, whatever the balance is now. A hang-up leaves the same claim.
        let may_be_at_last_credit = self.plan.fits_balance
            && (!self.plan.may_be_cut_short || output.len() >= self.limit.current() as usize);
        let wanted = self.plan.text_end.wanted_len(task, output, self.now.has_hung_up);
        wanted.or(may_be_at_last_credit.then_some(output.len()))
    }

    /// Streams the rest of a claim, if it answers this request and agrees with what the reader has been given.
    fn deliver(&mut self, occasion: Occasion, bought: Bought) -> State {
        let (id, task) = self.subject(&occasion);
        let Some(wanted) = self.wanted_len(task, &bought.output) else {
            return self.conclude(occasion, Err(Failure::Spent { by: id }));
        };
        let streamed = &self.streamed;
        let was_closed = self.now.has_hung_up && streamed.starts_with(&bought.output);
        if !was_closed && !bought.output.starts_with(streamed) {
            return self.conclude(occasion, Err(Failure::Diverged));
        }
        self.stream(&bought.output[..wanted]);
        if bought.signed.is_some() {
            return self.conclude(occasion, Ok(bought));
        }
        let request = Request::Certify(bought.receipt.clone().into(), bought.server);
        self.ask(request, checking(occasion, Some(bought)))
    }

    fn conclude(&mut self, occasion: Occasion, result: Result<Bought, Failure>) -> State {
        match (occasion, result) {
            (Occasion::Receipt(visit), result) => self.end_visit(visit, result),
            (Occasion::FailedVisit { .. } | Occasion::NewRound, Err(failure)) => self.fail(failure),
            (_, result) => self.finish(result),
        }
    }
}
