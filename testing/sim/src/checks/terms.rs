//! The terms of each answer's claim, and whether its amounts have kept to them.

use tollgate_protocol::{
    AnswerNo, AnswerView, AuditStatus, Credits, Economics, Side, Speed, Status,
};
use tollgate_rules::{Quote, audit_price};

use super::{History, require};
use crate::scenario::Scenario;

impl History {
    /// Those that were in force at the claim of an `answer` that is settled.
    pub(super) fn terms_of(&self, scenario: &Scenario, answer: &AnswerView) -> Economics {
        let candidates = self.possible_terms(scenario, answer.receipt.answer);
        candidates
            .iter()
            .copied()
            .find(|&it| keeps_to(scenario, answer, it))
            .unwrap_or(candidates[0])
    }

    /// There are several if a claim and an amendment were under way together.
    fn possible_terms(&self, scenario: &Scenario, answer: AnswerNo) -> Vec<Economics> {
        let sure = self.amendments.iter().rfind(|it| *it.first.end() <= answer);
        let unsure = self
            .amendments
            .iter()
            .filter(|it| (*it.first.start()..*it.first.end()).contains(&answer));
        let sure = sure.map_or(scenario.genesis.terms, |it| it.terms);
        [sure].into_iter().chain(unsure.map(|it| it.terms)).collect()
    }

    pub(super) fn check_terms(&mut self, scenario: &Scenario, answers: &[AnswerView]) {
        for answer in answers.iter().filter(|_| scenario.has_amendments) {
            let terms = self.terms_of(scenario, answer);
            let holds = keeps_to(scenario, answer, terms);
            require!(self.story, Conservation, holds, "{answer:?} has left its claim's {terms:?}");
        }
    }
}

/// Whether the collateral that is left, the price of a drawn audit and every game's fees follow from `terms`.
fn keeps_to(scenario: &Scenario, answer: &AnswerView, terms: Economics) -> bool {
    let Scenario { genesis, manifest, .. } = scenario;
    let quote = Quote::new(&genesis.settings, terms, manifest, answer.lengths, Speed::FLOOR);
    let replay = audit_price(terms, manifest, answer.lengths);
    let is_ordered = answer.audit.is_some_and(|it| it.is_ordered);
    let locked = quote.collateral_for(scenario.tariff().price(answer.lengths), is_ordered);
    let is_servers = |it: &tollgate_protocol::AuditView| {
        it.status == AuditStatus::Passed
            && it.forced_by.is_none()
            && (!is_ordered || answer.status != Status::Final)
    };
    let left =
        answer.collateral + answer.audit.filter(is_servers).map_or(Credits::ZERO, |it| it.price);
    let has_volunteer = answer.games.items.iter().any(|it| it.side == Side::Server && it.moves > 0);
    (left == locked || has_volunteer && left + replay == locked)
        && answer.audit.is_none_or(|it| {
            it.price == replay || it.price < replay && (is_ordered || it.forced_by.is_some())
        })
        && answer.games.items.iter().all(|game| game.fees.0.is_multiple_of(quote.fee.0))
}
