//! A request may be delayed or refused, and never dropped.

use std::collections::BTreeMap;

use super::limits::DOUBT;
use crate::dossier::Attempt;
use crate::evidence::{Absence, Evidence};
use crate::finding::{Finding, require};
use crate::line::{
    AnswerNo, Batch, Deed, GameId, GameParams, Name, Outcome, Refusal, Response, Role, Side, Status,
};
use crate::time::{LogTime, Micros, Span};

/// What was sent this long before the run ended is not merely delayed.
pub const PATIENCE_US: Micros = 10_000_000;

/// The guaranteed rate, in bytes for each `max_tick_ms` of log time. A transaction counts as at
/// least [`LEAST_BYTES`], and each batch that is ahead of another may take a tick more.
const GUARANTEED_BYTES: u64 = 32 << 10;
const LEAST_BYTES: u32 = 1024;
/// The log time that may pass while a batch and its answer are on their way, and in a busy client,
/// unless the response window is shorter.
const TRANSIT_MS: LogTime = 3000;

/// Every claim and challenge is, in the end, acknowledged or refused.
pub fn answered(evidence: &Evidence, finding: &mut Finding) {
    let end_us = evidence.history.end_us;
    let is_old = |batch: &Batch| batch.span.sent_us < end_us.saturating_sub(PATIENCE_US);
    for batch in &evidence.log.batches {
        let Batch { client, replica, .. } = batch;
        let is_answered = match batch.response {
            Response::Outcomes => batch.transactions.iter().all(|transaction| {
                transaction
                    .outcome
                    .is_some_and(|it| it != Outcome::Refused || transaction.refusal.is_some())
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
            Deed::Challenge { answer, serial, .. } => {
                has_game_or_fell(evidence, *answer, challenge(signer, *serial))
            }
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

fn challenge(party: Name, serial: u32) -> GameId {
    GameId { party, side: Side::Challenger, serial }
}

fn has_game_or_fell(evidence: &Evidence, answer: AnswerNo, game: GameId) -> bool {
    evidence.answers[&answer].views.iter().any(|(_, view)| {
        view.status == Status::Overturned || view.games.iter().any(|it| it.id == game)
    })
}

fn is_disturbed(evidence: &Evidence, batch: &Batch) -> bool {
    disturbances(evidence, batch)
        .any(|it| batch.span.overlaps(Span { sent_us: it.from_us, returned_us: it.until_us }))
}

/// The faults of either end of `batch`, at any time.
fn disturbances<'a>(
    evidence: &'a Evidence,
    batch: &'a Batch,
) -> impl Iterator<Item = &'a Absence<'a>> {
    let replica = format!("judge-{}", batch.replica);
    evidence.absences.iter().filter(move |it| it.process == replica || it.process == batch.client)
}

/// Each party's claims and challenges, with every attempt at them. Attempts at one challenge may differ
/// in whether they offer the refund, and are listed under the first.
fn requests<'h>(evidence: &Evidence<'h>) -> BTreeMap<(Name, &'h Deed), Vec<Attempt<'h>>> {
    let mut requests = BTreeMap::<_, Vec<_>>::new();
    let mut challenges = BTreeMap::new();
    for attempt in evidence.attempts() {
        let mut deed = &attempt.transaction.deed;
        if let Deed::Challenge { answer, serial, .. } = deed {
            deed = *challenges.entry((attempt.batch.signer, *answer, *serial)).or_insert(deed);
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
            Deed::Challenge { answer, serial, .. } => {
                evidence.answers[answer].games().any(|game| game.id == challenge(signer, *serial))
            }
            _ => false,
        };
        require!(finding, !took_effect, "{signer}'s {deed:?} was refused, and took effect");
    }
}

/// A bonded party's moves and challenges are served at the guaranteed rate, and are never refused as
/// too much for the judge.
pub fn guaranteed_batch(evidence: &Evidence, finding: &mut Finding) {
    lone_batches_are_taken(evidence, finding);
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for batch in evidence.log.batches.iter().filter(|batch| is_urgent(batch)) {
        let Some(first) = batch.transactions.first() else { continue };
        let is_challenge = matches!(first.deed, Deed::Challenge { .. });
        lanes.entry((&batch.client, is_challenge)).or_default().push(batch);
    }
    let waits = Vec::from_iter(lanes.values().flat_map(|batches| waits(evidence, batches)));
    let transit_ms = TRANSIT_MS.min(evidence.settings.response_window_ms);
    let excess_ms = |it: &Wait| it.waited_ms.saturating_sub(it.due_ms.saturating_add(transit_ms));

    // A machine that stops one process, for no longer than a party may be away, leaves the same history.
    let late = Vec::from_iter(waits.iter().filter(|it| excess_ms(it) > 0));
    let allowance_ms = evidence.history.run.workload.max_cutoff_s * 1e3;
    let is_one_process = late.iter().all(|it| it.batch.client == late[0].batch.client)
        || late.iter().all(|it| it.batch.replica == late[0].batch.replica);
    let is_brief = late.iter().all(|it| excess_ms(it) as f64 <= allowance_ms);
    let doubt = if is_one_process && is_brief { DOUBT } else { "" };
    for wait @ Wait { batch, waited_ms, due_ms } in &waits {
        let (client, at) = (&batch.client, batch.span.sent_us);
        require!(
            finding,
            excess_ms(wait) <= 0,
            "{client}'s batch of {at} us waited {waited_ms} ms of log time, for {due_ms} ms of service{doubt}"
        );
    }
}

/// The log time that certainly passed over a batch, and that which the service of others accounts for.
struct Wait<'h> {
    batch: &'h Batch,
    waited_ms: LogTime,
    due_ms: LogTime,
}

/// Log time passes over a waiting batch only as fast as others of its lane are served. A history does
/// not name connections, so all the `batches` of one process count as one party's.
fn waits<'h>(evidence: &Evidence, batches: &[&'h Batch]) -> Vec<Wait<'h>> {
    let is_served = |it: &&Batch| matches!(it.response, Response::Outcomes | Response::Refused);
    let mut served = Vec::from_iter(batches.iter().copied().filter(is_served));
    served.sort_by_key(|batch| batch.span.returned_us);
    let sent_us =
        Vec::from_iter(batches.iter().filter(|it| is_served(it)).map(|it| it.span.sent_us));
    let mut running_bytes = vec![0];
    let mut first_served_us = BTreeMap::new();
    for batch in &served {
        let bytes: u64 =
            batch.transactions.iter().map(|it| u64::from(it.bytes.max(LEAST_BYTES))).sum();
        running_bytes.push(running_bytes[running_bytes.len() - 1] + bytes);
        for transaction in &batch.transactions {
            first_served_us
                .entry((batch.signer, &transaction.deed))
                .or_insert(batch.span.returned_us);
        }
    }
    let served_by = |at_us| served.partition_point(|it| it.span.returned_us <= at_us);
    let GameParams { max_tick_ms, .. } = evidence.settings;
    let service_ms = |from_us, until_us| {
        let (before, after) = (served_by(from_us), served_by(until_us));
        let ahead = sent_us.partition_point(|&at_us| at_us <= from_us).saturating_sub(before);
        let bytes = running_bytes[after].saturating_sub(running_bytes[before]);
        max_tick_ms.saturating_mul(ahead as i64 + (bytes / GUARANTEED_BYTES) as i64)
    };

    let mut waits = vec![];
    for batch in batches.iter().filter(|it| is_served(it) || it.response == Response::Waiting) {
        let role = batch.signer.and_then(|signer| evidence.role(&signer));
        if !matches!(role, Some(Role::Server | Role::Standby | Role::Watcher)) {
            continue;
        }
        // A copy that went another way will do.
        let ends = batch
            .transactions
            .iter()
            .map(|transaction| first_served_us.get(&(batch.signer, &transaction.deed)));
        let ends = ends.map(|at_us| at_us.copied().unwrap_or(Micros::MAX));
        let until_us = ends.max().unwrap_or(Micros::MAX).min(batch.span.returned_us);
        let faults = disturbances(evidence, batch).filter(|it| it.from_us <= until_us);
        let from_us = faults.map(|it| it.until_us).fold(batch.span.sent_us, Micros::max);
        let began_ms = evidence.latest(Span::until(from_us));
        let waited_ms = evidence.reached.before(until_us).unwrap_or(0).saturating_sub(began_ms);
        waits.push(Wait { batch, waited_ms, due_ms: service_ms(from_us, until_us) });
    }
    waits
}

fn lone_batches_are_taken(evidence: &Evidence, finding: &mut Finding) {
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
                let mut refusals = batch
                    .transactions
                    .iter()
                    .map(|transaction| transaction.refusal)
                    .chain([batch.refusal]);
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
    batch.transactions.iter().all(|transaction| {
        !matches!(transaction.deed, Deed::Claim { .. } | Deed::Seat { .. } | Deed::Other)
    })
}
