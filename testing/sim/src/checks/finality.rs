//! Finality waits for each honest seat, and for nobody else. These checks hold only in runs
//! whose seats are all taken before the first sale.

use tollgate_protocol::{AnswerView, By, Receipt, Side, Status, Verdict};

use super::{History, require};
use crate::scenario::Scenario;
use crate::world::Node;

impl History {
    pub(super) fn check_frontier(&mut self, scenario: &Scenario, view: &AnswerView) {
        let seats = scenario.first_seats().count();
        if seats == 0 {
            return;
        }
        let Receipt { answer: no, claimed_at, window_closes_at, .. } = view.receipt;
        let response_window_ms = scenario.genesis.settings.response_window_ms;
        let honest =
            || scenario.first_seats().map(|seat| seat.0).filter(|&it| it != Node::ATTACKER);
        let present = honest().filter(|&it| self.is_within_allowance(scenario, it)).count();
        let live = honest()
            .filter(|&it| self.away_since(it, claimed_at) <= response_window_ms / 4)
            .count();
        let is_right = self.is_right(&view.receipt);
        let story = &mut self.story;

        let is_final_lie = view.status == Status::Final && !is_right;
        require!(
            story,
            Soundness,
            !is_final_lie || present == 0,
            "{no} is wrong, and final, with {present} of {seats} seats honest and within their allowance"
        );

        let is_held = view.status == Status::Pending
            && view.now > window_closes_at.after(response_window_ms)
            && view.games.items.is_empty()
            && view.audit.is_none();
        story.count_many("reads of answers that wait for seats", is_held.into());
        // One that is false or away is gone once its allowance is spent.
        let allowance_ms = scenario.genesis.settings.allowance_ms;
        let may_wait = view.now
            <= window_closes_at.after(response_window_ms + allowance_ms + allowance_ms / 50);
        require!(
            story,
            Progress,
            !is_held || (live < seats && may_wait),
            "{no} waits for reports at {}, with {live} of {seats} seats honest and live",
            view.now
        );

        let timeout = Some(Verdict { winner: Side::Server, by: By::Timeout });
        let has_timeout =
            view.games.items.iter().any(|it| (it.side, it.verdict) == (Side::Challenger, timeout));
        require!(
            story,
            Audits,
            !has_timeout || view.audit.is_some(),
            "a challenger of {no} has timed out, and no audit has followed"
        );
    }
}
