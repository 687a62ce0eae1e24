//! The judge draws its share of answers, waits for their audits, and pays for them.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{AuditStatus, By, Deed, Name, News, Role, Side, Status};
use crate::seats::Seats;

/// A fair draw is further from its mean than this less than once in a hundred million runs.
const MOST_DEVIATIONS: f64 = 6.0;
/// For a mean so small that the count is not near normal.
const SLACK_ANSWERS: f64 = 6.0;

/// The share that is drawn is the workload's, among right answers and among wrong ones.
pub fn share(evidence: &Evidence, finding: &mut Finding) {
    let share = evidence.history.run.workload.audit_share;
    let backlog = BTreeSet::from_iter(evidence.log.backlog.iter().map(|receipt| receipt.answer));
    let mut counts = BTreeMap::<_, (f64, f64)>::new();
    for (answer, dossier) in &evidence.answers {
        let Some(view) = dossier.last_views(evidence.history.end_us).last() else { continue };
        // A forced audit takes the place of a draw that has yet to be made, or follows one that drew none.
        let is_drawn = view
            .audit
            .is_some_and(|audit| audit.is_drawn() && !audit.ordered && audit.forced_by.is_none());
        if backlog.contains(answer) || share == 0.0 {
            require!(finding, !is_drawn, "answer {answer} was drawn with no share in force");
        // A user's evidence can overturn an answer before its draw.
        } else if view.by != Some(By::Contradiction) {
            let (all, drawn) = counts.entry(dossier.is_wrong()).or_default();
            *all += 1.0;
            *drawn += f64::from(is_drawn);
        }
    }
    for (is_wrong, (all, drawn)) in counts {
        let deviation = (all * share * (1.0 - share)).sqrt();
        let slack = if share < 1.0 { MOST_DEVIATIONS * deviation + SLACK_ANSWERS } else { 0.0 };
        let kind = if is_wrong { "wrong" } else { "right" };
        let holds = (drawn - all * share).abs() <= slack;
        require!(
            finding,
            holds,
            "{drawn} of {all} {kind} answers were drawn, at a share of {share}"
        );
    }
}

/// A wrong answer that is drawn is never passed and never final. Unless every watcher is away for too
/// long, it is overturned. A server that claims the right tokens and delivers others does pass, since an
/// auditor sees only the claim. Its user must then have contradicted it.
pub fn drawn_falls(evidence: &Evidence, finding: &mut Finding) {
    let is_staffed = evidence.watchers().any(|watcher| evidence.is_protected(watcher));
    for (answer, dossier) in evidence.answers.iter().filter(|(_, it)| it.is_wrong()) {
        let told: Vec<_> = dossier.audits().map(|audit| audit.status).collect();
        if told.is_empty() {
            continue;
        }
        let is_passed = told.contains(&AuditStatus::Passed);
        let is_contradicted =
            dossier.settlement().is_some_and(|it| it.by == Some(By::Contradiction));
        let is_misdelivered = dossier.contest.is_some_and(|it| it.lie.as_deref() == Some("output"));
        let holds = !is_passed || (is_misdelivered && is_contradicted);
        require!(finding, holds, "answer {answer} is wrong, and passed its audit");
        let status = dossier.settlement().map_or(Status::Pending, |it| it.status);
        let is_excused =
            !is_staffed && (status == Status::Pending || told.contains(&AuditStatus::Unaudited));
        let holds = status == Status::Overturned || is_excused;
        require!(finding, holds, "answer {answer} is wrong and was drawn, and ended {status:?}");
    }
}

/// No answer is settled with its audit open. An audit ends once, is never forgotten, and is given up on
/// only after the whole wait for a seat.
pub fn finality_waits(evidence: &Evidence, finding: &mut Finding) {
    let wait_ms = evidence.history.run.genesis.terms.audit_wait_ms;
    for (answer, dossier) in &evidence.answers {
        let ends = dossier.audits().map(|audit| audit.status).filter(|status| !status.is_open());
        let ends = BTreeSet::from_iter(ends);
        let Some(known_us) = dossier.drawn_us() else { continue };
        require!(finding, ends.len() <= 1, "answer {answer}'s audit ended as each of {ends:?}");
        for (span, view) in dossier.views.iter().filter(|(span, _)| span.sent_us > known_us) {
            let (status, audit) = (view.status, view.audit.map(|audit| audit.status));
            let holds = match (status, audit) {
                (_, None | Some(AuditStatus::Undrawn)) => false,
                (Status::Overturned, Some(audit)) => !audit.is_open(),
                (_, Some(AuditStatus::Failed)) => false,
                (Status::Final, Some(audit)) => !audit.is_open(),
                (Status::Pending, Some(_)) => true,
            };
            let at = span.sent_us;
            require!(finding, holds, "answer {answer} was {status:?} at {at} us, audit {audit:?}");
            if audit == Some(AuditStatus::Unaudited) {
                let waited = view.log_time_ms.saturating_sub(view.receipt.claimed_at_ms);
                require!(finding, waited >= wait_ms, "answer {answer} waited only {waited} ms");
            }
        }
    }
}

/// Only a watcher that was drawn passes an answer. It gets at least the response window for that, and
/// keeps its seat unless it is away for too long.
pub fn seats(evidence: &Evidence, finding: &mut Finding) {
    let window_ms = evidence.settings.response_window_ms;
    for (answer, dossier) in &evidence.answers {
        let claimed_ms = dossier.receipt().map_or(0, |receipt| receipt.claimed_at_ms);
        for audit in dossier.audits() {
            let is_watcher = audit.auditor.is_none_or(|it| {
                evidence.role(&it) == Some(Role::Watcher) || evidence.log.seated.contains_key(&it)
            });
            require!(finding, is_watcher, "answer {answer}'s auditor is no watcher");
            let given = audit.deadline_ms.map_or(window_ms, |due| due.saturating_sub(claimed_ms));
            require!(finding, given >= window_ms, "answer {answer}'s auditor got {given} ms");
        }
        let passer = dossier.audits().find(|audit| audit.status == AuditStatus::Passed);
        let passes =
            dossier.attempts.iter().filter(|it| matches!(it.transaction.deed, Deed::Pass { .. }));
        for pass in passes.filter(|attempt| attempt.is_accepted()) {
            let holds = passer.is_some_and(|audit| audit.auditor == pass.batch.signer);
            require!(
                finding,
                holds,
                "a pass of answer {answer} was accepted, and is not its auditor's"
            );
        }
    }
    for account in evidence.log.accounts.iter().filter(|it| it.seat_bonds > 0 || it.seats_lost > 0)
    {
        let (key, lost) = (account.key, account.seats_lost);
        let holds = lost == 0 || !evidence.is_protected(&key);
        require!(finding, holds, "watcher {key} lost {lost} seats");
    }
}

/// A watcher that has had no game has gained exactly the prices of its passes. One whose games were all
/// audits, and all won, has gained at least that.
pub fn pay(evidence: &Evidence, finding: &mut Finding) {
    let mut earned = BTreeMap::<Name, i128>::new();
    let (mut finders, mut others) = (BTreeSet::new(), BTreeSet::new());
    for dossier in evidence.answers.values() {
        let Some(view) = dossier.last_views(evidence.history.end_us).last() else { continue };
        let auditor = view.audit.and_then(|audit| audit.auditor);
        match view.audit.zip(auditor) {
            Some((audit, auditor)) if audit.status == AuditStatus::Passed => {
                *earned.entry(auditor).or_default() += i128::from(audit.price);
            }
            Some((_, auditor)) => _ = finders.insert(auditor),
            None => {}
        }
        let was_drawn_first = |(_, news): &(_, &News)| matches!(news, News::Audit(audit) if audit.status == AuditStatus::Owed && audit.auditor == auditor);
        for game in dossier.games() {
            let is_free =
                Some(game.id.party) == auditor && dossier.news.iter().any(was_drawn_first);
            if !is_free || game.is_lost() || game.id.side == Side::Server {
                others.insert(game.id.party);
            }
        }
    }
    let is_all = evidence.has_read_every_answer();
    for account in evidence.log.accounts.iter().filter(|it| is_all && it.seats_lost == 0) {
        let key = account.key;
        let Some(&earned) = earned.get(&key).filter(|_| !others.contains(&key)) else { continue };
        let gained = account.gain();
        let holds = gained == earned || (gained > earned && finders.contains(&key));
        require!(finding, holds, "watcher {key} gained {gained}, and its passes come to {earned}");
    }
}

/// A challenger's timeout forces an audit, if the model has seats. Nothing else forces one.
pub fn forced(evidence: &Evidence, finding: &mut Finding) {
    let seats = Seats::of(evidence);
    let end_us = evidence.history.end_us;
    for (answer, dossier) in &evidence.answers {
        let Some(view) = dossier.last_views(end_us).last() else { continue };
        let Some(games) = dossier.last_games(end_us) else { continue };
        let timeouts = games.values().filter(|game| {
            game.id.side == Side::Challenger && game.is_lost() && game.by == Some(By::Timeout)
        });
        let timed_out = BTreeSet::from_iter(timeouts.map(|game| game.id.party));
        if let Some(party) = view.audit.and_then(|audit| audit.forced_by) {
            let holds = timed_out.contains(&party);
            require!(
                finding,
                holds,
                "{party} pays for answer {answer}'s audit, and did not time out"
            );
        } else if !timed_out.is_empty()
            && seats.were_expected(view.receipt.claimed_at_ms, view.log_time_ms)
        {
            let holds = view.audit.is_some_and(|audit| audit.is_drawn());
            require!(
                finding,
                holds,
                "a challenger timed out on answer {answer}, and forced no audit"
            );
        }
    }
}
