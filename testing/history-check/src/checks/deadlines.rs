//! Each move gets at least the response window, and only a deadline that was missed is held against
//! anyone. Cheaters have the same rights, and it is they who put this to the test.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::dossier::{Attempt, Dossier};
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{
    AnswerNo, AssertionNo, By, Deed, Demand, GameId, Name, News, Refusal, Role, Side,
};
use crate::time::LogTime;
use crate::tree::Tree;

/// Who owes a move: a party, and whether that is in its standby's game.
type Debtor = (Name, bool);

/// The clocks on one answer.
struct Clocks<'a> {
    evidence: &'a Evidence<'a>,
    answer: AnswerNo,
    dossier: &'a Dossier<'a>,
    tree: Tree<'a>,
    deadlines: BTreeMap<Debtor, BTreeMap<AssertionNo, LogTime>>,
    /// The replies that were acknowledged.
    made: BTreeSet<(Debtor, AssertionNo)>,
    /// The earliest that each party's first and last accepted transactions can have been made.
    active: BTreeMap<Name, (LogTime, LogTime)>,
}

pub fn deadlines(evidence: &Evidence, finding: &mut Finding) {
    let by_cursor = evidence.feed_times();
    let mut gaps = BTreeMap::<_, Vec<_>>::new();
    for batch in &evidence.log.event_batches {
        if let Some(after) = batch.after
            && batch.gap
            && batch.topics.iter().any(|topic| topic != "claims")
        {
            let from_ms = by_cursor.before(after.saturating_add(1)).unwrap_or(0);
            gaps.entry(&batch.client).or_default().push(from_ms..=batch.log_time_ms);
        }
    }
    for (&answer, dossier) in &evidence.answers {
        let clocks = Clocks::new(evidence, answer, dossier);
        let ends = dossier.news.iter().filter(|(_, news)| matches!(news, News::Settled { .. }));
        let listeners = BTreeSet::from_iter(ends.map(|(heard, _)| &heard.client));
        for (heard, news) in &dossier.news {
            let now = heard.log_time_ms;
            match news {
                News::Demanded(Demand { party, deadline_ms, .. }) => {
                    let since = heard.after.and_then(|it| by_cursor.before(it.saturating_add(1)));
                    let given = deadline_ms.saturating_sub(since.unwrap_or(0));
                    let holds = given >= evidence.settings.response_window_ms;
                    require!(
                        finding,
                        holds,
                        "{party} got {given} ms for a move on answer {answer}"
                    );
                }
                News::Dismissed { game, by: By::Timeout } => {
                    clocks.had_a_window(finding, game, now);
                    let mut gaps = gaps.get(&heard.client).into_iter().flatten();
                    if !gaps.any(|gap| clocks.may_hide_demand(gap, game, now)) {
                        clocks.was_overdue(finding, game.party, &heard.client, now);
                    }
                }
                News::Settled { by: Some(By::Timeout), .. } => {
                    let Some(server) = dossier.server() else { continue };
                    for listener in &listeners {
                        clocks.was_overdue(finding, server, listener, now);
                    }
                }
                _ => {}
            }
        }
        for attempt in &dossier.attempts {
            clocks.is_late_only_past_its_deadline(finding, attempt);
            clocks.volunteer_waits_for_the_server(finding, attempt);
        }
    }
}

/// An honest party spends no more of its allowance than it was away, plus two response windows for each return,
/// however much it owes. A verdict would show only a party that has spent it all.
pub fn allowance(evidence: &Evidence, finding: &mut Finding) {
    let settings = evidence.settings;
    // The most that each party is known to have spent, and on which answer.
    let mut spent = BTreeMap::<Name, (LogTime, AnswerNo)>::new();
    for (&answer, dossier) in &evidence.answers {
        let clocks = Clocks::new(evidence, answer, dossier);
        for attempt in dossier.attempts.iter().filter(|it| it.is_accepted()) {
            let Deed::Move { reply_to, .. } = attempt.transaction.deed else { continue };
            let Some((signer, debtor)) = attempt.batch.signer.zip(clocks.debtor(attempt)) else {
                continue;
            };
            let due_ms = clocks.deadlines.get(&debtor).and_then(|it| it.get(&reply_to));
            let Some(due_ms) = due_ms.filter(|_| !clocks.tree.has_played_again(&debtor.0)) else {
                continue;
            };
            // On a right answer, a watcher can only be a volunteer. It has half an allowance, as a standby has.
            let whole_ms = match (evidence.role(&signer), dossier.is_wrong()) {
                (Some(Role::Server), false) if !clocks.tree.has_volunteers => settings.allowance_ms,
                (Some(Role::Watcher), true) => settings.allowance_ms,
                (Some(Role::Server | Role::Standby | Role::Watcher), false) => {
                    settings.allowance_ms / 2
                }
                _ => continue,
            };
            let spare_ms = due_ms.saturating_sub(evidence.earliest(attempt.batch.span));
            let most = spent.entry(signer).or_insert((0, answer));
            *most = (whole_ms.saturating_sub(spare_ms), answer).max(*most);
        }
    }
    for (party, (spent_ms, answer)) in spent {
        let absences = || evidence.absences_of_party(&party);
        let away_us = absences().map(|it| it.until_us as f64 - it.from_us as f64).sum::<f64>();
        let returns = absences().count().max(1) as LogTime;
        let away_ms = (away_us / 1000.0) as LogTime;
        require!(
            finding,
            spent_ms
                <= away_ms.saturating_add(settings.response_window_ms.saturating_mul(2 * returns)),
            "{party} had spent {spent_ms} ms of its allowance on answer {answer}, and was away for {away_ms}"
        );
    }
}

impl<'a> Clocks<'a> {
    fn new(evidence: &'a Evidence<'a>, answer: AnswerNo, dossier: &'a Dossier<'a>) -> Self {
        let mut clocks = Self {
            evidence,
            answer,
            dossier,
            tree: Tree::of(evidence.log, dossier),
            deadlines: BTreeMap::new(),
            made: BTreeSet::new(),
            active: BTreeMap::new(),
        };
        for demand in dossier.demands() {
            let owed = clocks.deadlines.entry((demand.party, demand.standbys)).or_default();
            let due = owed.entry(demand.assertion).or_insert(demand.deadline_ms);
            *due = demand.deadline_ms.min(*due);
        }
        for attempt in dossier.attempts.iter().filter(|it| it.is_acknowledged()) {
            let Some(debtor @ (party, _)) = clocks.debtor(attempt) else { continue };
            match attempt.transaction.deed {
                // In another game, the party may owe the same reply again.
                Deed::Move { reply_to, .. } if !clocks.tree.has_played_again(&party) => {
                    clocks.made.insert((debtor, reply_to));
                }
                Deed::Challenge { serial: 0, .. } => {}
                _ => continue,
            }
            if attempt.is_accepted() {
                let at_ms = evidence.earliest(attempt.batch.span);
                clocks.active.entry(party).or_insert((at_ms, at_ms)).1 = at_ms;
            }
        }
        clocks
    }

    fn debtor(&self, attempt: &Attempt) -> Option<Debtor> {
        let signer = attempt.batch.signer?;
        let is_standby = self.evidence.role(&signer) == Some(Role::Standby);
        Some((if is_standby { self.dossier.server()? } else { signer }, is_standby))
    }

    /// A move that a challenger leaves unmade is demanded after its last one, or with several opponents
    /// after its first.
    fn earliest_demand(&self, game: &GameId) -> Option<LogTime> {
        let active = self.active.get(&game.party).filter(|_| game.side == Side::Challenger);
        active.map(|&(first_ms, last_ms)| if self.tree.has_volunteers { first_ms } else { last_ms })
    }

    /// Whether a move that was demanded during a `gap` in a client's feed could be overdue by `now`.
    fn may_hide_demand(&self, gap: &RangeInclusive<LogTime>, game: &GameId, now: LogTime) -> bool {
        // Against the server alone a challenger owes one move at a time, so one that it heard of is the only one.
        let debtor = (game.party, false);
        let mut heard = self.deadlines.get(&debtor).into_iter().flat_map(BTreeMap::keys);
        let has_one_debt = !self.tree.has_volunteers && !self.tree.has_played_again(&game.party);
        let has_replied = |at| {
            self.dossier.attempts.iter().any(|it| {
                it.batch.signer == Some(game.party)
                    && matches!(it.transaction.deed, Deed::Move { reply_to, .. } if reply_to == at)
            })
        };
        if has_one_debt && heard.any(|&at| !has_replied(at)) {
            return false;
        }
        let claimed_ms = self.dossier.receipt().map_or(0, |receipt| receipt.claimed_at_ms);
        let demanded_ms = self.earliest_demand(game).unwrap_or(claimed_ms).max(*gap.start());
        demanded_ms <= *gap.end()
            && now.saturating_sub(demanded_ms) >= self.evidence.settings.response_window_ms
    }

    fn had_a_window(&self, finding: &mut Finding, game: &GameId, now: LogTime) {
        let Some(demanded_ms) = self.earliest_demand(game) else { return };
        let given = now.saturating_sub(demanded_ms);
        let holds = given >= self.evidence.settings.response_window_ms;
        require!(finding, holds, "{game} on answer {} timed out in {given} ms", self.answer);
    }

    /// A party that has timed out had left some move unmade past its deadline. Only its own process is sure
    /// to have heard its demands, and only if that was always there.
    fn was_overdue(&self, finding: &mut Finding, party: Name, listener: &str, now: LogTime) {
        let is_its_own = self.evidence.log.parties.get(&party).is_some_and(|it| it.1 == listener);
        if !is_its_own || self.evidence.absences_of(listener).next().is_some() {
            return;
        }
        let has_missed = [(party, false), (party, true)].into_iter().any(|debtor| {
            let mut owed = self.deadlines.get(&debtor).into_iter().flatten();
            owed.any(|(&at, &due)| due < now && !self.made.contains(&(debtor, at)))
        });
        let answer = self.answer;
        require!(
            finding,
            has_missed,
            "{party} timed out on answer {answer} by {now} ms with nothing overdue"
        );
    }

    fn is_late_only_past_its_deadline(&self, finding: &mut Finding, attempt: &Attempt) {
        let deed @ Deed::Move { reply_to, .. } = &attempt.transaction.deed else { return };
        let debtor = self.debtor(attempt).filter(|(party, _)| !self.tree.has_played_again(party));
        let Some(&due) = debtor.and_then(|it| self.deadlines.get(&it)?.get(reply_to)) else {
            return;
        };
        if attempt.is_accepted() {
            let now = self.evidence.earliest(attempt.batch.span);
            require!(finding, now <= due, "{deed:?}, due at {due} ms, was accepted after {now}");
        } else if attempt.refusal() == Some(Refusal::Late) {
            let now = self.evidence.latest(attempt.batch.span);
            require!(finding, now > due, "{deed:?}, due at {due} ms, was late by {now}");
        }
    }

    /// A volunteer's or a standby's move counts only on an answer whose server has missed a deadline.
    fn volunteer_waits_for_the_server(&self, finding: &mut Finding, attempt: &Attempt) {
        let deed @ Deed::Move { .. } = &attempt.transaction.deed else { return };
        let Some(server) = self.dossier.server() else { return };
        let owed = self.deadlines.get(&(server, false));
        if attempt.is_accepted()
            && self.debtor(attempt) != Some((server, false))
            && self.tree.game_of(attempt).is_some_and(|game| game.side == Side::Server)
            && let Some(&first_due) = owed.and_then(|owed| owed.values().min())
        {
            let now = self.evidence.latest(attempt.batch.span);
            require!(finding, now > first_due, "a volunteer's {deed:?} counted by {now} ms");
        }
    }
}
