//! One purchase, from server to server until one of them has claimed it, as a pure state machine.
//!
//! [`Buying`] reads no clock and does no I/O. Its driver gives it an [`Event`] and the present moment, and then performs
//! its [`Action`]s in order. The last of those is always a [`Request`], whose reply is the next event, or else the result.
//!
//! ```text
//! a retry -> CheckingClaim -> ChoosingServer <-> Pausing
//!                 ^             |       |
//!                 '-- Visiting <'       '-> FindingEarlier -> Done
//! ```
//!
//! A *round* offers the order to one server after another. A *visit* is all that passes with one server in a round,
//! and a *sale* is the part of a visit in which the server has an order. Nothing that a server says ends the purchase
//! unless the judge bears it out.

mod claim;
mod ending;
mod limit;
mod messages;
mod plan;
mod progress;
mod received;
mod rounds;
mod sale;
mod shortening;
#[cfg(test)]
mod tests;
mod visit;

use std::collections::VecDeque;

use tollgate_protocol::{LogTime, Order, Token};

use self::claim::{ClaimCheck, Occasion};
use self::ending::Search;
use self::limit::Limit;
pub use self::messages::{Action, Claim, Event, Moment, Now, Request};
pub use self::plan::Plan;
use self::progress::{Step, Visit};
use self::rounds::{Pause, Rounds};
pub use self::shortening::{NOTICE, TextEnd};
use super::{Failure, Listing};

pub struct Buying<'a> {
    plan: Plan<'a>,
    state: State,
    now: Now,
    actions: VecDeque<Action>,
    limit: Limit,
    rounds: Rounds,
    orders: Orders,
    /// What has gone down the purchase's stream, and cannot be taken back.
    streamed: Vec<Token>,
    /// The most tokens that other tries may have streamed, as of this one's last order.
    sent_elsewhere: u32,
}

/// What the purchase is waiting for.
enum State {
    /// The judge is asked whether the answer has been claimed.
    CheckingClaim(Box<ClaimCheck>),
    /// The judge is asked whether the model has an auditor.
    CountingAuditors,
    /// The route is asked for the round's next server.
    ChoosingServer,
    Visiting(Box<Visit>, Step),
    /// A round has failed, and another may follow.
    Pausing(Pause),
    /// The purchase has failed, unless an earlier try has bought its answer under another id.
    FindingEarlier(Failure, Search),
    Done,
}

/// What has come of the orders so far.
#[derive(Default)]
struct Orders {
    /// When the latest one expires. None until one is recorded.
    last_expiry: Option<LogTime>,
    /// Whether some server may be running an earlier order still.
    is_in_doubt: bool,
    /// The orders whose links have broken. Their runs may go on.
    left_running: Vec<(Listing, Order)>,
    has_brought_tokens: bool,
    /// Whether some server has sent all of the answer.
    was_made_whole: bool,
}

impl<'a> Buying<'a> {
    pub fn start(plan: Plan<'a>, now: Now) -> Self {
        let mut buying = Self {
            state: State::Done,
            now,
            actions: VecDeque::new(),
            limit: Limit::new(plan.task.max_tokens),
            rounds: Rounds::new(now.moment.real),
            orders: Orders::default(),
            streamed: Vec::new(),
            sent_elsewhere: 0,
            plan,
        };
        buying.state = match buying.plan.is_retry {
            true => buying.check_claim(Occasion::Retry),
            false => buying.count_auditors(),
        };
        buying
    }

    /// Takes the reply to the last request.
    ///
    /// # Panics
    /// If `event` is no reply to that request.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.now = now;
        self.state = match (std::mem::replace(&mut self.state, State::Done), event) {
            (State::CheckingClaim(check), event) => self.handle_claim_check(*check, event),
            (State::CountingAuditors, Event::Auditors(0)) => self.finish(Err(Failure::NoAuditor)),
            (State::CountingAuditors, Event::Auditors(_)) => self.begin_rounds(),
            (State::CountingAuditors, Event::Failed(failure)) => self.finish(Err(failure)),
            (State::ChoosingServer, Event::Server(Some(listing))) => self.visit(listing),
            (State::ChoosingServer, Event::Server(None)) => self.end_round(),
            (State::Visiting(visit, step), event) => self.handle_visit(visit, step, event),
            (State::Pausing(pause), Event::Waited { is_awaited }) => {
                self.end_pause(pause, is_awaited)
            }
            (State::Pausing(_), Event::ClaimIsStale) => self.look_again(),
            (State::FindingEarlier(failure, search), event) => {
                self.handle_search(failure, search, event)
            }
            (_, event) => event.is_unexpected(),
        };
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    /// Makes a request, and gives the state that waits for its reply.
    fn ask(&mut self, request: Request, waiting: State) -> State {
        self.act(Action::Ask(request));
        waiting
    }

    fn count_auditors(&mut self) -> State {
        match self.plan.is_audited {
            true => self.ask(Request::CountAuditors, State::CountingAuditors),
            false => self.begin_rounds(),
        }
    }

    /// Streams whatever `output` adds to what has been streamed. Runs are deterministic, so an honest server retraces
    /// an honest forerunner's tokens and then carries on from them.
    fn stream(&mut self, output: &[Token]) {
        // After a hang-up the server may claim as little as was streamed by then, so no more may count as sent.
        if self.plan.is_streamed
            && !self.now.has_hung_up
            && let Some(news @ [_, ..]) = output.strip_prefix(&self.streamed[..])
        {
            self.streamed.extend(news);
            self.act(Action::Stream(news.to_vec()));
        }
    }

    fn streamed_len(&self) -> u32 {
        self.streamed.len() as u32
    }

    /// The most tokens that any reader may have had. The answer must not end sooner, or they would be free.
    fn sent_len(&self) -> u32 {
        self.streamed_len().max(self.sent_elsewhere)
    }
}
