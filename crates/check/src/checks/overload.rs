//! A request may be delayed or refused, and never dropped.

use std::collections::BTreeMap;

use crate::dossier::Attempt;
use crate::evidence::Evidence;
use crate::line::{AnswerNo, Batch, Deed, Name, Outcome, Refusal, Response, Status};
use crate::report::{Finding, require};
use crate::time::{Micros, Span};

/// What was sent this long before the run ended is not merely delayed.
pub const PATIENCE_US: Micros = 10_000_000;

/// Every claim and challenge is, in the end, acknowledged or refused.
pub fn answered(evidence: &Evidence, finding: &mut Finding) {
    let end_us = evidence.history.end_us;
    let is_old = |batch: &Batch| batch.span.sent_us < end_us.saturating_sub(PATIENCE_US);
    for batch in &evidence.log.batches {
        let Batch { client, replica, .. } = batch;
        let is_answered = match batch.response {
            Response::Outcomes => batch.acts.iter().all(|act| {
                act.outcome.is_some_and(|it| it != Outcome::Refused || act.refusal.is_some())
            }),
            Response::Refused => batch.refusal.is_some(),
            Response::Elsewhere | Response::Disconnected => true,
            Response::Waiting => !is_old(batch) || is_disturbed(evidence, batch),
        };
        let at = batch.span.sent_us;
        require!(
            finding,
            is_answered,
            "replica {replica} never answered {client}'s batch of {at} us"
        );
    }
    for ((signer, deed), attempts) in requests(evidence) {
        let is_told = attempts.iter().any(|it| it.is_accepted() || it.refusal().is_some());
        // A party may stop asking once it has learnt in some other way.
        let is_moot = || match deed {
            Deed::Claim { id, .. } => evidence.numbers.contains_key(id),
            Deed::Challenge { answer, .. } => has_game_or_fell(evidence, *answer, &signer),
            _ => false,
        };
        if evidence.is_fully_recorded(&signer) && is_old(attempts[0].batch) {
            require!(
                finding,
                is_told || is_moot(),
                "{signer} never learnt the fate of its {deed:?}"
            );
        }
    }
}

fn has_game_or_fell(evidence: &Evidence, answer: AnswerNo, challenger: &Name) -> bool {
    evidence.answers[&answer].views.iter().any(|(_, view)| {
        view.status == Status::Overturned
            || view.games.iter().any(|it| it.challenger == *challenger)
    })
}

fn is_disturbed(evidence: &Evidence, batch: &Batch) -> bool {
    let replica = format!("judge-{}", batch.replica);
    let mut absences = evidence.absences_of(&replica).chain(evidence.absences_of(&batch.client));
    absences.any(|it| batch.span.overlaps(Span { sent_us: it.from_us, returned_us: it.until_us }))
}

/// Each party's claims and challenges, with every attempt at them. Attempts at one challenge may differ
/// in whether they offer the refund, and are listed under the first.
fn requests<'h>(evidence: &Evidence<'h>) -> BTreeMap<(Name, &'h Deed), Vec<Attempt<'h>>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    let mut challenges = BTreeMap::new();
    for attempt in evidence.attempts() {
        let mut deed = &attempt.act.deed;
        if let Deed::Challenge { answer, .. } = deed {
            deed = *challenges.entry((attempt.batch.signer, *answer)).or_insert(deed);
        }
        if let (Some(signer), Deed::Claim { .. } | Deed::Challenge { .. }) =
            (attempt.batch.signer, deed)
        {
            requests.entry((signer, deed)).or_default().push(attempt);
        }
    }
    requests
}

/// A claim or a challenge that was refused every time has not taken effect.
pub fn refusals_hold(evidence: &Evidence, finding: &mut Finding) {
    for ((signer, deed), attempts) in requests(evidence) {
        let is_refused = |it: &Attempt| it.refusal().is_some() && !it.is_acknowledged();
        if !attempts.iter().all(is_refused) || !evidence.is_fully_recorded(&signer) {
            continue;
        }
        let took_effect = match deed {
            Deed::Claim { id, root } => evidence
                .dossier_of(id)
                .and_then(|it| it.receipt())
                .is_some_and(|it| it.root == **root),
            Deed::Challenge { answer, .. } => {
                evidence.answers[answer].games().any(|game| game.challenger == signer)
            }
            _ => false,
        };
        require!(finding, !took_effect, "{signer}'s {deed:?} was refused, and took effect");
    }
}

/// A bonded party with nothing else in flight is never too much for the judge, if it sends only
/// moves and challenges.
pub fn guaranteed_batch(evidence: &Evidence, finding: &mut Finding) {
    let mut by_signer = BTreeMap::<_, Vec<_>>::new();
    for batch in evidence.log.batches.iter().filter(|batch| is_urgent(batch)) {
        if let Some(signer) = batch.signer.filter(|signer| evidence.is_fully_recorded(signer)) {
            by_signer.entry(signer).or_default().push(batch);
        }
    }
    for (signer, batches) in by_signer {
        let mut busy_until_us = Micros::MIN;
        for (place, batch) in batches.iter().enumerate() {
            let Span { sent_us, returned_us } = batch.span;
            let is_alone = busy_until_us < sent_us
                && batches.get(place + 1).is_none_or(|next| batch.span.precedes(next.span));
            if is_alone {
                let mut refusals = batch.acts.iter().map(|act| act.refusal).chain([batch.refusal]);
                let is_busy = refusals.any(|refusal| refusal == Some(Refusal::Busy));
                require!(finding, !is_busy, "{signer}'s only batch was refused at {sent_us} us");
            }
            // One that was given up on may still be in the judge's queue.
            let is_over = matches!(batch.response, Response::Outcomes | Response::Refused);
            let lingers_us = if is_over { 0 } else { PATIENCE_US };
            busy_until_us = busy_until_us.max(returned_us.saturating_add(lingers_us));
        }
    }
}

fn is_urgent(batch: &Batch) -> bool {
    batch.acts.iter().all(|act| !matches!(act.deed, Deed::Claim { .. } | Deed::Other))
}
