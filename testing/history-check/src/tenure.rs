//! When one party certainly held its seat, and when it certainly did not.
//!
//! No line tells when the judge ends a seat. Both bounds follow from the rules in `docs/reference/protocol.md`.

use crate::dossier::{Attempt, Dossier};
use crate::evidence::Evidence;
use crate::line::{AuditStatus, Deed, EventBatch, Name};
use crate::time::LogTime;

/// An allowance grows back by one millisecond in this many.
const REFILL_RATIO: LogTime = 100;

/// A party that may have had a seat.
pub struct Holder<'e> {
    pub evidence: &'e Evidence<'e>,
    pub key: Name,
    /// Its seat acts and reports that may have taken effect.
    pub attempts: &'e [Attempt<'e>],
}

/// From `from_ms` on, no answer that was claimed before `retaken_ms` waits for the seat. One that is taken again
/// owes no report on earlier claims.
pub struct Vacancy {
    pub from_ms: LogTime,
    pub retaken_ms: LogTime,
}

/// The log times between which something happened.
#[derive(Clone, Copy)]
struct Between {
    earliest: LogTime,
    latest: LogTime,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Report {
    at_ms: LogTime,
    checked_before_ms: LogTime,
}

impl Holder<'_> {
    /// The judge had no cause to end its first seat up to this log time.
    pub fn safe_until(&self) -> LogTime {
        let Evidence { log, settings, answers, .. } = self.evidence;
        // The driver files the backlog before it lets anyone sit.
        let taken_ms = log.backlog.iter().map(|it| it.claimed_at_ms).max().unwrap_or(0);
        let reports = self.reports(|when| when.latest);
        let deadline_ms = self.report_deadline(taken_ms, &reports, settings.allowance_ms);
        if log.accounts.iter().any(|it| it.key == self.key && it.seats_lost == 0) {
            return deadline_ms;
        }
        let forfeit_ms = answers.values().filter_map(|it| self.first_possible_forfeit(it)).min();
        let is_recorded = self.evidence.is_fully_recorded(&self.key);
        deadline_ms.min(forfeit_ms.filter(|_| is_recorded).unwrap_or(0))
    }

    /// One for each time that it left its seat, missed a report, or had an audit taken from it.
    pub fn vacancies(&self) -> Vec<Vacancy> {
        let takings = Vec::from_iter(self.takings());
        let vacancy = |end: Between| {
            let later = takings.iter().filter(|taking| taking.latest >= end.earliest);
            let retaken_ms = later.map(|taking| taking.earliest).min().unwrap_or(LogTime::MAX);
            Vacancy { from_ms: end.latest, retaken_ms }
        };
        let forfeits = self.evidence.answers.values().filter_map(|it| self.forfeit(it));
        let ends = self.seat_acts(false).chain(forfeits.min_by_key(|it| it.latest));
        ends.map(vacancy).chain(self.lapse()).collect()
    }

    /// Its last seat has run out of allowance, even if every report arrived as it was sent.
    fn lapse(&self) -> Option<Vacancy> {
        let Evidence { history, reached, settings, .. } = self.evidence;
        let taken_ms = self.takings().map(|taking| taking.latest).max()?;
        let reports = self.reports(|when| when.earliest);
        let furthest_ms = reports.iter().map(|it| it.checked_before_ms).fold(taken_ms, Ord::max);
        let last_due_ms = furthest_ms.saturating_add(settings.challenge_window_ms);
        let refill_ms = last_due_ms.saturating_sub(taken_ms) / REFILL_RATIO + 1;
        let allowance_ms = settings.allowance_ms.saturating_add(refill_ms);
        let from_ms = self.report_deadline(taken_ms, &reports, allowance_ms);
        // A report that was on its way as the parties stopped has no line.
        (Some(from_ms) < reached.before(history.end_us))
            .then_some(Vacancy { from_ms, retaken_ms: LogTime::MAX })
    }

    /// The first deadline that a seat misses if it makes just these reports, and its allowance never grows back.
    fn report_deadline(
        &self,
        taken_ms: LogTime,
        reports: &[Report],
        mut allowance_ms: LogTime,
    ) -> LogTime {
        let window_ms = self.evidence.settings.challenge_window_ms;
        let mut due_ms = taken_ms.saturating_add(window_ms);
        for &Report { at_ms, checked_before_ms } in reports {
            let late_ms = at_ms.saturating_sub(due_ms).max(0);
            if late_ms > allowance_ms {
                break;
            }
            allowance_ms -= late_ms;
            due_ms = due_ms.max(at_ms).max(checked_before_ms.saturating_add(window_ms));
        }
        due_ms.saturating_add(allowance_ms)
    }

    /// The log time after which this answer may have cost it the seat, by a lost game or a missed audit.
    fn first_possible_forfeit(&self, dossier: &Dossier) -> Option<LogTime> {
        let games = dossier.attempts.iter().filter(|it| {
            it.batch.signer == Some(self.key)
                && matches!(it.transaction.deed, Deed::Challenge { .. } | Deed::Volunteer { .. })
        });
        games.map(|it| self.when(it).earliest).chain(self.first_audit_deadline(dossier)).min()
    }

    /// Of an audit of this answer that it may have owed, and has not passed.
    fn first_audit_deadline(&self, dossier: &Dossier) -> Option<LogTime> {
        let own = || dossier.audits().filter(|audit| audit.auditor == Some(self.key));
        if dossier.drawn_us().is_none() || own().any(|it| it.status == AuditStatus::Passed) {
            return None;
        }
        let claimed_ms = dossier.receipt().map_or(0, |receipt| receipt.claimed_at_ms);
        let tells_audits = |it: &EventBatch| it.topics.iter().any(|topic| topic == "audits");
        let hides_it = |it: &EventBatch| it.gap && it.log_time_ms >= claimed_ms && tells_audits(it);
        let is_all_heard = dossier.audit_events().any(|(event_batch, _)| tells_audits(event_batch))
            && !self.evidence.log.event_batches.iter().any(hides_it);
        if is_all_heard {
            own().filter_map(|audit| audit.deadline_ms).min()
        } else {
            Some(claimed_ms.saturating_add(self.evidence.settings.response_window_ms))
        }
    }

    /// An audit that it had goes back to waiting only when it has lost its seat.
    fn forfeit(&self, dossier: &Dossier) -> Option<Between> {
        let (given, _) = dossier.audit_events().find(|(_, it)| it.auditor == Some(self.key))?;
        let taken = dossier.audit_events().filter(|(event_batch, audit)| {
            audit.status == AuditStatus::Waiting && event_batch.after >= Some(given.cursor)
        });
        let latest = taken.map(|(event_batch, _)| event_batch.log_time_ms).min()?;
        Some(Between { earliest: dossier.receipt()?.claimed_at_ms, latest })
    }

    /// Each time that it may have taken a seat. A process that is killed may leave no line of that.
    fn takings(&self) -> impl Iterator<Item = Between> {
        let deaths = self.evidence.absences_of_party(&self.key).filter(|it| it.is_death);
        let unrecorded = deaths.map(|it| self.evidence.latest_at(it.from_us));
        let seated = self.evidence.log.seated.get(&self.key).copied();
        let undated = unrecorded.chain(seated).map(|latest| Between { earliest: 0, latest });
        undated.chain(self.seat_acts(true))
    }

    fn seat_acts(&self, is_taken: bool) -> impl Iterator<Item = Between> {
        let acts = self.attempts.iter().filter(
            move |it| matches!(it.transaction.deed, Deed::Seat { taken } if taken == is_taken),
        );
        acts.map(|it| self.when(it))
    }

    /// In order of the times that `date` gives them.
    fn reports(&self, date: fn(Between) -> LogTime) -> Vec<Report> {
        let mut reports = Vec::from_iter(self.attempts.iter().filter_map(|attempt| {
            let Deed::Report { checked_before_ms } = attempt.transaction.deed else { return None };
            Some(Report { at_ms: date(self.when(attempt)), checked_before_ms })
        }));
        reports.sort_unstable();
        reports
    }

    /// An act that was not acknowledged may take effect at any later time, or never.
    fn when(&self, attempt: &Attempt) -> Between {
        let span = attempt.batch.span;
        let latest =
            if attempt.is_acknowledged() { self.evidence.latest(span) } else { LogTime::MAX };
        Between { earliest: self.evidence.earliest(span), latest }
    }
}
