//! Games end, in time, and the right side wins.

use std::collections::{BTreeMap, BTreeSet};

use crate::dossier::Dossier;
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{AnswerNo, By, Deed, EventBatch, Name, News, Refusal, Role, Sale, Side, Status};
use crate::time::LogTime;

/// No honest party loses, unless by being away for longer than it is promised to survive.
pub fn right_stands(evidence: &Evidence, finding: &mut Finding) {
    let is_excused = |party: &Name, by| by == Some(By::Timeout) && !evidence.is_protected(party);
    for (answer, dossier) in evidence.answers.iter().filter(|(_, it)| it.receipt().is_some()) {
        if !dossier.is_wrong() {
            let fall = dossier.settlements().find(|it| it.status == Status::Overturned);
            let by = fall.and_then(|fall| fall.by);
            let holds = fall.is_none() || dossier.server().is_some_and(|it| is_excused(&it, by));
            require!(finding, holds, "answer {answer} is right, and was overturned by {by:?}");
        }
        for (challenger, by) in losers(dossier) {
            let holds =
                evidence.role(&challenger) != Some(Role::Watcher) || is_excused(&challenger, by);
            require!(finding, holds, "watcher {challenger} lost on answer {answer}, by {by:?}");
        }
    }
    for purchase in evidence.log.purchases.iter().filter(|it| matches!(it.result, Sale::Rejected)) {
        let id = purchase.id;
        let is_wrong = evidence.log.contests.get(&id).is_some_and(|it| it.lie.is_some());
        let fell = evidence.dossier_of(&id).and_then(Dossier::settlement);
        let holds = is_wrong || fell.is_some_and(|it| it.status == Status::Overturned);
        require!(finding, holds, "{id} is right, and its user rejected it");
    }
}

fn losers(dossier: &Dossier) -> BTreeMap<Name, Option<By>> {
    let read = dossier
        .games()
        .filter(|it| it.winner == Some(Side::Server))
        .map(|it| (it.challenger, it.by));
    let heard = dossier.news.iter().filter_map(|(_, news)| match news {
        News::Dismissed { challenger, by } => Some((*challenger, Some(*by))),
        _ => None,
    });
    let resumed = dossier.games().filter(|it| it.resumptions > 0);
    resumed.map(|it| (it.challenger, Some(By::Timeout))).chain(read).chain(heard).collect()
}

/// A wrong answer is overturned if a watcher was to challenge it, whatever anyone else did.
pub fn wrong_falls(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in evidence.answers.iter().filter(|(_, dossier)| dossier.is_wrong()) {
        let mut watchers = dossier.contest.iter().flat_map(|contest| &contest.watchers);
        if watchers.any(|watcher| evidence.is_protected(watcher)) {
            let status = dossier.settlement().map_or(Status::Pending, |it| it.status);
            let holds = status == Status::Overturned;
            require!(finding, holds, "answer {answer} is wrong, and ended {status:?}");
        }
    }
}

/// Each move gets at least the response window, and only a deadline that was missed is held against
/// anyone. Cheaters have the same rights, and it is they who put this to the test.
pub fn deadlines(evidence: &Evidence, finding: &mut Finding) {
    let by_cursor = evidence.feed_times();
    let window = evidence.settings.response_window_ms;
    for (&answer, dossier) in &evidence.answers {
        let moved = last_moves(evidence, dossier);
        for (event_batch, news) in &dossier.news {
            let now = event_batch.log_time_ms;
            match news {
                News::Demanded { interval, deadline_ms, grace_ms } => {
                    if *grace_ms != 0 {
                        let holds = (0..=evidence.settings.allowance_ms / 2).contains(grace_ms);
                        require!(finding, holds, "answer {answer} got a grace of {grace_ms} ms");
                    }
                    let since =
                        event_batch.after.and_then(|it| by_cursor.before(it.saturating_add(1)));
                    let given = deadline_ms.saturating_sub(since.unwrap_or(0));
                    require!(
                        finding,
                        given >= window,
                        "{interval:?} of answer {answer} got {given} ms"
                    );
                }
                News::Dismissed { challenger, by: By::Timeout } => {
                    let given = now.saturating_sub(moved.get(challenger).copied().unwrap_or(0));
                    let holds = given >= window;
                    require!(finding, holds, "{challenger} timed out on {answer} in {given} ms");
                }
                News::Settled { by: Some(By::Timeout), .. } => {
                    server_timeout(evidence, finding, (answer, dossier), now);
                }
                _ => {}
            }
        }
        dissections(evidence, finding, dossier);
        takeovers(evidence, finding, dossier);
    }
}

/// The earliest that each challenger's last accepted move can have been made.
fn last_moves(evidence: &Evidence, dossier: &Dossier) -> BTreeMap<Name, LogTime> {
    let accepted = dossier.attempts.iter().filter(|attempt| attempt.is_accepted());
    accepted.filter_map(|it| Some((it.progress()?.0, evidence.earliest(it.batch.span)))).collect()
}

fn server_timeout(
    evidence: &Evidence,
    finding: &mut Finding,
    (answer, dossier): (AnswerNo, &Dossier),
    now: LogTime,
) {
    // Only the server hears its demands, and only if it is there to.
    let Some((_, client)) = dossier.server().and_then(|it| evidence.log.parties.get(&it)) else {
        return;
    };
    let heard_out = |(event_batch, news): &(&EventBatch, &News)| {
        event_batch.client == *client && matches!(news, News::Settled { .. })
    };
    if evidence.absences_of(client).next().is_some() || !dossier.news.iter().any(heard_out) {
        return;
    }
    let acknowledged = dossier.attempts.iter().filter(|it| it.is_acknowledged());
    let sent = acknowledged.filter_map(|attempt| match &attempt.transaction.deed {
        Deed::Dissect { interval, .. } => Some(interval),
        _ => None,
    });
    let heard = dossier.news.iter().filter_map(|(_, news)| match news {
        News::Dissected { interval } => Some(interval),
        _ => None,
    });
    let made: BTreeSet<_> = sent.chain(heard).collect();
    let has_missed = dossier.demands().any(|(interval, due)| due < now && !made.contains(interval));
    require!(finding, has_missed, "answer {answer} timed out by {now} ms with nothing overdue");
}

fn dissections(evidence: &Evidence, finding: &mut Finding, dossier: &Dossier) {
    let deadlines: BTreeMap<_, _> = dossier.demands().collect();
    let has_standby = dossier.server().is_some_and(|it| evidence.log.standbys.contains_key(&it));
    for attempt in &dossier.attempts {
        let (deed, span) = (&attempt.transaction.deed, attempt.batch.span);
        let Deed::Dissect { interval, .. } = deed else { continue };
        let Some(&due) = deadlines.get(interval) else { continue };
        let end = || due.saturating_add(dossier.grace_ms(interval));
        if attempt.is_accepted() {
            let now = evidence.earliest(span);
            // After the deadline a move counts at once, so none is lodged.
            let is_graced = || has_standby && !attempt.is_lodged() && now <= end();
            let holds = now <= due || is_graced();
            require!(finding, holds, "{deed:?}, due at {due} ms, was accepted after {now}");
        } else if attempt.refusal() == Some(Refusal::Late) {
            let now = evidence.latest(span);
            require!(finding, now > due, "{deed:?}, due at {due} ms, was late by {now}");
        }
    }
}

/// A standby's dissection counts at once only on an answer whose server has missed a deadline.
fn takeovers(evidence: &Evidence, finding: &mut Finding, dossier: &Dossier) {
    let Some(first_due) = dossier.demands().map(|(_, due)| due).min() else { return };
    for attempt in dossier.attempts.iter().filter(|it| it.is_accepted() && !it.is_lodged()) {
        if attempt.batch.signer.and_then(|it| evidence.role(&it)) == Some(Role::Standby) {
            let (deed, now) = (&attempt.transaction.deed, evidence.latest(attempt.batch.span));
            require!(finding, now > first_due, "a standby's {deed:?} counted by {now} ms");
        }
    }
}

/// No game outlasts the bound that the graph and the step counts set, and none is left open.
pub fn rounds(evidence: &Evidence, finding: &mut Finding) {
    let arity = u64::from(evidence.settings.arity.max(2));
    let depth =
        |count: u32| u64::from(count).saturating_sub(1).checked_ilog(arity).map_or(0, |it| it + 1);
    for (answer, dossier) in &evidence.answers {
        let Some(contest) = dossier.contest else { continue };
        let counts =
            [contest.positions, evidence.history.run.nodes_per_position, contest.most_steps];
        let bound: u32 = counts.map(depth).iter().sum();
        let acknowledged = dossier.attempts.iter().filter(|attempt| attempt.is_acknowledged());
        let read = dossier.games().map(|game| (game.challenger, game.rounds));
        for (challenger, rounds) in acknowledged.filter_map(|it| it.progress()).chain(read) {
            let holds = rounds <= bound;
            require!(
                finding,
                holds,
                "{challenger} had {rounds} of {bound} rounds on answer {answer}"
            );
        }
    }
    if let Some(open) = evidence.log.overviews.last().map(|totals| totals.open_games) {
        require!(finding, open == 0, "{open} games never ended");
    }
}
