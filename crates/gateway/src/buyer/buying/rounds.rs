//! Going round the servers, and waiting between rounds.

use std::time::{Duration, Instant};

use tollgate_protocol::{CHUNK_TOKENS, Decline, PartyKey};

use super::claim::Occasion;
use super::{Action, Buying, Request, State};
use crate::buyer::outcome::{
    PAUSE, awaits_other_purchase, is_crowded, least_pause, rank, retry_after,
};
use crate::buyer::{Failure, Unrecorded};

/// How often a retry that waits asks the judge whether another try has bought its answer.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

pub struct Rounds {
    /// The servers of this round so far.
    pub tried: Vec<PartyKey>,
    failures: Vec<Failure>,
    /// When its wait in the queue began.
    arrived: Instant,
    /// When it last had reason to expect room. Other failures are retried only for a while from then.
    hopeful_at: Instant,
    /// When it last asked the judge for a claim between rounds.
    looked_at: Instant,
    /// The most tokens that any one order has brought before it was declined.
    pub furthest: usize,
    /// That number when it `arrived`.
    furthest_on_arrival: usize,
    /// The servers whose prices had changed, and which have had another order for that.
    pub relisted: Vec<PartyKey>,
    /// A place at the front of the queue is held until a server has begun.
    has_place: bool,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        Self {
            tried: Vec::new(),
            failures: Vec::new(),
            arrived: now,
            hopeful_at: now,
            looked_at: now,
            furthest: 0,
            furthest_on_arrival: 0,
            relisted: Vec::new(),
            has_place: false,
        }
    }

    pub fn begin_visit(&mut self, server: PartyKey) {
        self.tried.push(server);
        // The next record says anew whether another try is in the way.
        self.failures.retain(|it| !matches!(it, Failure::Unrecorded(Unrecorded::UnderWay(_))));
    }

    fn clear(&mut self) {
        self.tried.clear();
        self.failures.clear();
    }
}

pub enum Pause {
    /// For a place at the front of the queue.
    InQueue,
    /// For other orders to free a server or a spending limit, or for another try's claim.
    ForRoom,
    /// For a server that is away, or is busy for some other reason.
    BackingOff,
}

impl Buying<'_> {
    pub(super) fn begin_rounds(&mut self) -> State {
        self.act(Action::StartLookout);
        self.rounds = Rounds::new(self.now.moment.real);
        self.choose_server()
    }

    pub(super) fn choose_server(&mut self) -> State {
        if self.now.has_hung_up && self.limit.closing.is_none() {
            if !self.begin_closing() {
                return self.end_round();
            }
            self.rounds.hopeful_at = self.now.moment.real;
        }
        self.ask(Request::ChooseServer { tried: self.rounds.tried.clone() }, State::ChoosingServer)
    }

    /// A visit has failed, and the judge has no claim. A server that `is_relisted` may be tried again at its new price.
    pub(super) fn move_on(&mut self, failure: Failure, is_relisted: bool) -> State {
        match failure {
            Failure::Declined(_) if is_relisted => _ = self.rounds.tried.pop(),
            Failure::Unrecorded(Unrecorded::UnderWay(server)) => {
                self.rounds.tried.pop();
                self.rounds.failures.push(failure);
                return match server.filter(|it| !self.rounds.tried.contains(it)) {
                    Some(server) => self.ask(Request::FollowServer(server), State::ChoosingServer),
                    None => self.end_round(),
                };
            }
            // A cheaper server's order may fit the spending limit.
            Failure::Declined(_)
            | Failure::Unserved
            | Failure::Unrecorded(
                Unrecorded::OverLimit | Unrecorded::LimitHeld | Unrecorded::TooShort(_),
            ) => {
                self.rounds.failures.push(failure);
            }
            _ => return self.fail(failure),
        }
        self.choose_server()
    }

    pub(super) fn end_round(&mut self) -> State {
        let now = self.now.moment.real;
        let streamed = self.streamed_len();
        let rounds = &mut self.rounds;
        // A run that has had to give way may wait anew. It must have come well on, or a server could hold the
        // purchase for hours with a token now and then.
        if rounds.furthest >= rounds.furthest_on_arrival + CHUNK_TOKENS as usize {
            rounds.arrived = now;
            rounds.furthest_on_arrival = rounds.furthest;
        }
        let is_too_large = |it: &Failure| matches!(it, Failure::Declined(Decline::TooLarge(_)));
        if rounds.failures.iter().all(is_too_large) && self.limit.lower_to_backed(streamed) {
            rounds.hopeful_at = now;
            return self.begin_next_round();
        }
        if now - rounds.arrived >= self.plan.longest_queue_wait {
            return self.back_off();
        }
        if rounds.failures.iter().any(is_crowded) {
            if !rounds.has_place {
                let request =
                    Request::JoinQueue { arrived: rounds.arrived, must_look: self.plan.is_retry };
                return self.ask(request, State::Pausing(Pause::InQueue));
            }
        } else if rounds.failures.iter().any(awaits_other_purchase) {
            // Those behind it in the line need not wait for that.
            self.leave_queue();
        } else {
            return self.back_off();
        }
        self.ask(Request::Sleep(PAUSE), State::Pausing(Pause::ForRoom))
    }

    pub(super) fn end_pause(&mut self, pause: Pause, is_awaited: bool) -> State {
        match pause {
            Pause::BackingOff => {}
            _ if !is_awaited => return self.back_off(),
            Pause::InQueue | Pause::ForRoom => {
                self.rounds.has_place |= matches!(pause, Pause::InQueue);
                self.rounds.hopeful_at = self.now.moment.real;
            }
        }
        self.begin_next_round()
    }

    pub(super) fn leave_queue(&mut self) {
        if std::mem::take(&mut self.rounds.has_place) {
            self.act(Action::LeaveQueue);
        }
    }

    /// Pauses before another round, unless none is worth it or the time for retries would be up.
    fn back_off(&mut self) -> State {
        let waited = self.now.moment.real - self.rounds.hopeful_at;
        let pause = self.rounds.failures.iter().filter_map(retry_after).min();
        let pause = pause.map(|pause: Duration| pause.max(least_pause(self.plan.id, waited)));
        match pause.filter(|&pause| waited + pause <= self.plan.retry_for) {
            Some(pause) => self.ask(Request::Sleep(pause), State::Pausing(Pause::BackingOff)),
            None => {
                let most_telling = self.rounds.failures.drain(..).min_by_key(rank);
                self.fail(most_telling.unwrap_or(Failure::Unserved))
            }
        }
    }

    fn begin_next_round(&mut self) -> State {
        let is_look_due =
            self.plan.is_retry && self.now.moment.real - self.rounds.looked_at >= BETWEEN_LOOKS;
        // A slow claim has most likely landed in the pause. Another order would be run for nothing by a server that is
        // behind already, and be held against the user.
        if self.orders.is_in_doubt || is_look_due {
            return self.look_again();
        }
        self.rounds.clear();
        self.choose_server()
    }

    /// Begins the next round, unless the judge has the answer.
    pub(super) fn look_again(&mut self) -> State {
        self.rounds.clear();
        self.rounds.looked_at = self.now.moment.real;
        self.check_claim(Occasion::NewRound)
    }
}
