//! There is one log, and its time stands still while the judge does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::time::{HighWater, Micros};

/// With this many of the five under a fault, nothing can be committed.
const STALLING_REPLICAS: usize = 3;
/// A read may come just before a tick that is in flight, and after the time that the next one
/// counts has begun.
const UNSEEN_TICKS: f64 = 2.0;
/// How much faster than the driver's a leader's clock may run. NTP slews by up to half of this.
const DRIFT: f64 = 1e-3;

/// About one tick. Beyond it the order of replies says too little for a pass to mean anything.
const MOST_ERROR_US: Micros = 20_000;

/// Every check gives the judge the benefit of the doubt about when a client did what. That doubt is small.
pub fn client_clocks(evidence: &Evidence, finding: &mut Finding) {
    for (client, &error_us) in &evidence.log.clock_errors_us {
        let holds = error_us <= MOST_ERROR_US;
        require!(finding, holds, "{client}'s clock was out by {error_us} us, too far to check by");
    }
}

/// Every reply is from a log at least as long as any that was seen before the request.
pub fn log_order(evidence: &Evidence, finding: &mut Finding) {
    for (span, view) in evidence.views() {
        let (now, seen, at) = (view.log_time_ms, evidence.earliest(span), span.sent_us);
        require!(finding, now >= seen, "a read sent at {at} us saw {now} ms, after {seen} ms");
    }
    let known = evidence.answers.iter().filter_map(|(answer, it)| Some((it.known_us()?, *answer)));
    let newest = HighWater::new(known);
    for (span, receipt) in evidence.log.bought() {
        let (answer, before) = (receipt.answer, newest.before(span.sent_us));
        let holds = Some(answer) > before && receipt.claimed_at_ms >= evidence.earliest(span);
        require!(finding, holds, "answer {answer} has a place in the log from before its order");
    }
    let mut previous = 0;
    for receipt in evidence.answers.values().filter_map(|dossier| dossier.receipt()) {
        let (answer, now) = (receipt.answer, receipt.claimed_at_ms);
        require!(finding, now >= previous, "log time went back to {now} ms at answer {answer}");
        previous = now;
    }
}

/// Between any read and any later sight of log time, no more of it passes than the real time in
/// which a majority was free of faults.
pub fn stalls(evidence: &Evidence, finding: &mut Finding) {
    let slack_ms = UNSEEN_TICKS * evidence.settings.max_tick_ms as f64;
    let stalls = stalls_of(evidence);
    // How far log time is ahead of the time for which the judge could have worked.
    let lead_ms = |at_us: Micros, log_time_ms: i64| {
        let at_ms = at_us as f64 / 1e3;
        let passed =
            |(from, until): &(f64, f64)| (at_ms.min(until - slack_ms) - (from + slack_ms)).max(0.0);
        let working_ms = at_ms - stalls.iter().map(passed).sum::<f64>();
        (log_time_ms as f64 - working_ms * (1.0 + DRIFT)) as i64
    };
    let leads = evidence.views().map(|(span, view)| {
        (span.sent_us, Reverse((lead_ms(span.sent_us, view.log_time_ms), span.sent_us)))
    });
    let least = HighWater::new(leads);
    for &(at_us, now) in evidence.reached.rises() {
        let Some(Reverse((before, since_us))) = least.before(at_us) else { continue };
        let gain = lead_ms(at_us, now).saturating_sub(before);
        require!(
            finding,
            gain as f64 <= slack_ms + 1.0,
            "from {since_us} to {at_us} us, log time gained {gain} ms on the time that the judge worked"
        );
    }
}

/// The stretches without a majority, in milliseconds on the driver's clock.
fn stalls_of(evidence: &Evidence) -> Vec<(f64, f64)> {
    let absences = || evidence.absences.iter().filter(|it| it.process.starts_with("judge-"));
    let mut edges: Vec<_> = absences().flat_map(|it| [it.from_us, it.until_us]).collect();
    edges.sort_unstable();
    let mut stalls: Vec<(Micros, Micros)> = vec![];
    for (&from, &until) in edges.iter().zip(edges.iter().skip(1)) {
        let away = absences().filter(|it| it.from_us <= from && until <= it.until_us);
        if BTreeSet::from_iter(away.map(|it| it.process)).len() >= STALLING_REPLICAS {
            match stalls.last_mut() {
                Some(last) if last.1 == from => last.1 = until,
                _ => stalls.push((from, until)),
            }
        }
    }
    stalls.into_iter().map(|(from, until)| (from as f64 / 1e3, until as f64 / 1e3)).collect()
}

/// A second leader in one term means that a replica voted twice, as one that has lost its disk might.
pub fn one_leader(evidence: &Evidence, finding: &mut Finding) {
    let mut leaders = BTreeMap::new();
    for probe in evidence.log.probes.iter().filter(|probe| probe.role == "leader") {
        let (term, replica) = (probe.term, probe.replica);
        let first = *leaders.entry(term).or_insert(replica);
        require!(finding, first == replica, "replicas {first} and {replica} both led term {term}");
    }
}
