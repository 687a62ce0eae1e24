//! How a purchase ends: closing it after a hang-up, looking for an earlier try's answer, and the result.

use tollgate_protocol::{AnswerId, Lengths};

use super::claim::Occasion;
use super::{Action, Buying, Event, Request, State};
use crate::buyer::{Bought, Failure, Unrecorded};

/// A purchase from before an upgrade, or from another day, may have the same nonce and another id.
pub enum Search {
    /// The judge is asked what the nonce has bought.
    Spending,
    /// That answer is held against the request.
    Task(AnswerId),
}

impl Buying<'_> {
    /// Whether a server that missed its permit would be paid for more than the reader took.
    pub(super) fn needs_closing(&self) -> bool {
        self.now.has_hung_up && self.limit.closing.is_none() && !self.orders.was_made_whole
    }

    /// Goes on to order just the tokens that were streamed, if a server is out of reach with a longer order. The judge
    /// takes one claim for a nonce, so that server cannot claim the whole answer later. Says whether it goes on.
    pub(super) fn begin_closing(&mut self) -> bool {
        let must_close = self.needs_closing() && !self.orders.left_running.is_empty();
        if must_close {
            self.permit_those_left_running();
            self.limit.closing = Some(self.sent_len().max(1));
        }
        must_close
    }

    fn permit_those_left_running(&mut self) {
        for (listing, order) in std::mem::take(&mut self.orders.left_running) {
            self.act(Action::Permit { listing, order: order.into(), least: self.sent_len() });
        }
    }

    /// No more orders will be made. A server names any answer that the nonce has bought. A retry that no server has
    /// answered must look for that itself.
    pub(super) fn fail(&mut self, failure: Failure) -> State {
        if self.now.has_hung_up {
            self.permit_those_left_running();
        }
        let may_be_untold =
            matches!(failure, Failure::Unserved | Failure::Unrecorded(Unrecorded::Contested))
                || self.orders.last_expiry.is_none();
        match failure {
            Failure::Spent { by } => self.recall(failure, Some(by)),
            _ if self.plan.is_retry && may_be_untold => {
                self.ask(Request::ReadSpending, State::FindingEarlier(failure, Search::Spending))
            }
            _ => self.finish(Err(failure)),
        }
    }

    fn recall(&mut self, failure: Failure, spent_on: Option<AnswerId>) -> State {
        let Some(id) = spent_on.filter(|&id| id != self.plan.id) else {
            return self.finish(Err(failure));
        };
        self.ask(Request::ReadEarlierTask(id), State::FindingEarlier(failure, Search::Task(id)))
    }

    pub(super) fn handle_search(
        &mut self,
        failure: Failure,
        search: Search,
        event: Event,
    ) -> State {
        match (search, event) {
            (Search::Spending, Event::Spending(spent_on)) => self.recall(failure, spent_on),
            (Search::Task(id), Event::EarlierTask(Some(task))) => {
                self.act(Action::Recall { id, lengths: Lengths::of(&task, task.max_tokens) });
                self.check_claim(Occasion::Earlier { failure, id, task })
            }
            (Search::Task(by), Event::EarlierTask(None)) => self.finish(Err(Failure::Spent { by })),
            (_, Event::Failed(judge_away)) => self.finish(Err(judge_away)),
            (_, event) => event.is_unexpected(),
        }
    }

    pub(super) fn finish(&mut self, result: Result<Bought, Failure>) -> State {
        use Failure::{Declined, JudgeAway, Unrecorded, Unserved};
        let may_be_claimed =
            matches!(result, Err(Declined(_) | Unserved | JudgeAway | Unrecorded(_)));
        // A late claim matters if there are tokens to hold against it, or if an audited purchase could pay beside it.
        let must_watch = may_be_claimed && (self.orders.has_brought_tokens || self.plan.is_audited);
        let watch_until = self.orders.last_expiry.filter(|_| must_watch);
        self.act(Action::Finish { result: result.into(), watch_until });
        State::Done
    }
}
