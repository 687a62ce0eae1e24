//! An answer goes from pending to final or overturned, once, and at the right time.

use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{By, Deed, News, Refusal, Side, Status};
use crate::seats::Seats;

/// Everyone is told the same settlement, and after it nobody finds the answer pending.
pub fn forward(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in &evidence.answers {
        let Some(first) = dossier.settlement() else { continue };
        let (was, told_us) = ((first.status, first.by), first.told_us);
        for later in dossier.settlements() {
            let is = (later.status, later.by);
            require!(finding, is == was, "answer {answer} was {was:?}, and then {is:?}");
        }
        for (span, view) in dossier.views.iter().filter(|(span, _)| span.sent_us > told_us) {
            require!(
                finding,
                view.status != Status::Pending,
                "answer {answer} was {was:?} at {told_us} us, and pending at {} us",
                span.sent_us
            );
        }
        for attempt in dossier.attempts.iter().filter(|it| it.batch.span.sent_us > told_us) {
            let deed = &attempt.transaction.deed;
            let is_late_refund = matches!(deed, Deed::Contradict { .. }) && was.0 == Status::Final;
            let holds = !attempt.is_accepted() || is_late_refund;
            require!(finding, holds, "{deed:?} was accepted after it was {was:?}");
        }
    }
}

/// An answer is final when, and only when, its window has closed, all the seats have reported past it,
/// every challenger has lost and no audit of it is open.
pub fn finality(evidence: &Evidence, finding: &mut Finding) {
    let seats = Seats::of(evidence);
    for (answer, dossier) in &evidence.answers {
        let Some(receipt) = dossier.receipt() else { continue };
        let claimed = receipt.claimed_at_ms;
        let closes = receipt.window_closes_at_ms;
        for (span, view) in &dossier.views {
            let (now, status) = (view.log_time_ms, view.status);
            let has_open = view
                .games
                .iter()
                .any(|it| it.id.side == Side::Challenger && it.verdict().is_none());
            let has_won = view.games.iter().any(|it| it.id.side == Side::Challenger && it.is_won());
            let is_reported = seats.may_have_passed(claimed, now, span.returned_us);
            let is_consistent = match status {
                Status::Final => now >= closes && is_reported && !has_open && !has_won,
                // It falls by timeout only when every defender has lost.
                Status::Overturned if view.by == Some(By::Timeout) => {
                    let mut defences = view.games.iter().filter(|it| it.id.side == Side::Server);
                    !has_open && defences.all(|it| it.winner.is_some())
                }
                Status::Overturned => !has_open,
                Status::Pending => {
                    let is_in_audit =
                        view.audit.is_some_and(|it| it.is_drawn() && it.status.is_open());
                    let waits = now < closes
                        || !(seats.must_have_passed(claimed, now)
                            || seats.must_have_run_out(claimed, now));
                    !has_won && (waits || has_open || is_in_audit || !view.lists_every_game())
                }
            };
            require!(
                finding,
                is_consistent,
                "answer {answer}, whose window closes at {closes} ms, was {status:?} at {now} ms \
                 (a game open: {has_open}; a game won: {has_won}; reported: {is_reported})"
            );
        }
        for (event_batch, news) in &dossier.news {
            if let News::Settled { status: Status::Final, .. } = news {
                let now = event_batch.log_time_ms;
                require!(
                    finding,
                    now >= closes,
                    "answer {answer} was paid at {now} ms, not {closes}"
                );
                let is_reported = seats.may_have_passed(claimed, now, event_batch.returned_us);
                require!(
                    finding,
                    is_reported,
                    "answer {answer} was paid before its seats reported"
                );
            }
        }
    }
}

/// The window is as long as was set, and a challenge is late when, and only when, it has closed.
/// Its auditor is not bound by that, and nor is a seat while the answer waits for reports.
pub fn challenge_window(evidence: &Evidence, finding: &mut Finding) {
    let seats = Seats::of(evidence);
    for (answer, dossier) in &evidence.answers {
        let Some(receipt) = dossier.receipt() else { continue };
        let closes = receipt.window_closes_at_ms;
        let window = closes.saturating_sub(receipt.claimed_at_ms);
        let is_whole = window == evidence.settings.challenge_window_ms;
        require!(finding, is_whole, "answer {answer} has a window of {window} ms");
        for attempt in dossier
            .attempts
            .iter()
            .filter(|it| matches!(it.transaction.deed, Deed::Challenge { .. }))
        {
            let span = attempt.batch.span;
            if attempt.is_accepted() {
                let now = evidence.earliest(span);
                let is_auditor = dossier.audits().any(|it| it.auditor == attempt.batch.signer);
                let is_awaited = attempt.batch.signer.is_some_and(|it| seats.may_include(&it))
                    && !seats.must_have_passed(receipt.claimed_at_ms, now);
                let holds = now < closes || is_auditor || is_awaited;
                require!(finding, holds, "answer {answer} was challenged after {now} ms");
            } else if attempt.refusal() == Some(Refusal::Late)
                || attempt.transaction.status == Some(Status::Final)
            {
                let now = evidence.latest(span);
                require!(finding, now >= closes, "answer {answer}'s window shut by {now} ms");
            }
        }
    }
}
