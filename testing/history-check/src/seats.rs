//! What a history shows of the frontier: how far all the seats have reported.

use std::collections::{BTreeMap, BTreeSet};

use crate::evidence::Evidence;
use crate::line::{Deed, Name, Role};
use crate::tenure::{Holder, Vacancy};
use crate::time::{HighWater, LogTime, Micros};

pub struct Seats {
    /// Every party that may have had a seat.
    all: BTreeMap<Name, Seat>,
    /// The frontier follows the reports within a few ticks. It is given a whole response window.
    slack_ms: LogTime,
    /// A window and an allowance.
    longest_wait_ms: LogTime,
}

struct Seat {
    /// It certainly had its seat from the first log time to the second.
    tenure: Option<(LogTime, LogTime)>,
    /// Once it is taken, a timeout certainly forces an audit up to this log time.
    expected_until_ms: LogTime,
    vacancies: Vec<Vacancy>,
    /// The furthest that it may have reported, by when the report was sent.
    sent: HighWater<Micros, LogTime>,
    /// The furthest that it had certainly reported, by log time.
    acknowledged: HighWater<LogTime, LogTime>,
}

impl Seats {
    pub fn of(evidence: &Evidence) -> Self {
        let mut attempts = BTreeMap::<_, Vec<_>>::new();
        for attempt in evidence.attempts().filter(|it| it.may_have_taken_effect()) {
            if let Deed::Seat { .. } | Deed::Report { .. } = attempt.transaction.deed
                && let Some(signer) = attempt.batch.signer
            {
                attempts.entry(signer).or_default().push(attempt);
            }
        }
        let keys = BTreeSet::from_iter(attempts.keys().chain(evidence.log.seated.keys()));
        let kept = evidence.log.accounts.iter().filter(|account| account.seat_bonds > 0);
        let kept = BTreeSet::from_iter(kept.map(|account| account.key));
        let seat = |key: &Name| {
            let mut taken_ms = evidence.log.seated.get(key).copied();
            let mut left_ms = LogTime::MAX;
            let mut sent = vec![];
            let mut acknowledged = vec![];
            let attempts = attempts.get(key).map_or(&[][..], Vec::as_slice);
            for attempt in attempts {
                let span = attempt.batch.span;
                match attempt.transaction.deed {
                    Deed::Seat { taken: true } if attempt.is_acknowledged() => {
                        taken_ms.get_or_insert(evidence.latest(span));
                    }
                    Deed::Seat { taken: false } => left_ms = left_ms.min(evidence.earliest(span)),
                    Deed::Report { checked_before_ms } => {
                        sent.push((span.sent_us, checked_before_ms));
                        if attempt.is_acknowledged() {
                            acknowledged.push((evidence.latest(span), checked_before_ms));
                        }
                    }
                    _ => {}
                }
            }
            // A process that was killed may have reported up to that moment, and left no line of it.
            let deaths = evidence.absences_of_party(key).filter(|it| it.is_death);
            sent.extend(deaths.map(|it| (Micros::MIN, evidence.latest_at(it.from_us))));
            let holder = Holder { evidence, key: *key, attempts };
            let mut expected_until_ms = LogTime::MAX;
            // An honest party must keep its seat. An accomplice may let any deadline pass.
            if evidence.role(key) == Some(Role::Accomplice) {
                let safe_until_ms = holder.safe_until();
                let wait_ms = evidence.history.run.genesis.terms.audit_wait_ms;
                expected_until_ms = left_ms.min(safe_until_ms.saturating_add(wait_ms));
                left_ms = left_ms.min(safe_until_ms);
            }
            // The parties stop at the end of a run, so their seats may lapse during the final reads.
            if !kept.contains(key) {
                let end_ms = evidence.reached.before(evidence.history.end_us).unwrap_or(0);
                left_ms = left_ms.min(end_ms);
            }
            let taken_ms = taken_ms.filter(|_| evidence.is_protected(key));
            Seat {
                tenure: taken_ms.map(|taken_ms| (taken_ms, left_ms)),
                expected_until_ms,
                vacancies: holder.vacancies(),
                sent: HighWater::new(sent),
                acknowledged: HighWater::new(acknowledged),
            }
        };
        let window_ms = evidence.settings.challenge_window_ms;
        let allowance_ms = evidence.settings.allowance_ms;
        Self {
            all: keys.into_iter().map(|key| (*key, seat(key))).collect(),
            // An allowance grows back by a hundredth meanwhile.
            longest_wait_ms: window_ms
                .saturating_add(allowance_ms)
                .saturating_add(allowance_ms / 50),
            slack_ms: evidence.settings.response_window_ms,
        }
    }

    pub fn may_include(&self, party: &Name) -> bool {
        self.all.contains_key(party)
    }

    /// Whether all through this time some seat was certainly held, or lost within an audit's wait.
    pub fn were_expected(&self, from_ms: LogTime, until_ms: LogTime) -> bool {
        let mut expected = self.all.values().filter(|seat| until_ms <= seat.expected_until_ms);
        expected.any(|seat| seat.tenure.is_some_and(|(taken_ms, _)| taken_ms < from_ms))
    }

    /// Whether the frontier may have passed a claim of `claimed_ms` by `now_ms`, of which a client was told
    /// at `told_us`.
    pub fn may_have_passed(&self, claimed_ms: LogTime, now_ms: LogTime, told_us: Micros) -> bool {
        self.held(claimed_ms, now_ms).all(|it| it.sent.before(told_us) > Some(claimed_ms))
    }

    /// Whether each seat has certainly reported past a claim of `claimed_ms` by `now_ms`, or has gone.
    pub fn must_have_passed(&self, claimed_ms: LogTime, now_ms: LogTime) -> bool {
        let by_ms = now_ms.saturating_sub(self.slack_ms);
        let has_reported = |it: &Seat| it.acknowledged.before(by_ms) > Some(claimed_ms);
        let frees_it = |it: &Vacancy| it.from_ms < by_ms && claimed_ms < it.retaken_ms;
        self.all.values().all(|seat| has_reported(seat) || seat.vacancies.iter().any(frees_it))
    }

    /// Whether every seat that has not reported past a claim of `claimed_ms` must be gone by `now_ms`.
    pub fn must_have_run_out(&self, claimed_ms: LogTime, now_ms: LogTime) -> bool {
        now_ms.saturating_sub(self.slack_ms) > claimed_ms.saturating_add(self.longest_wait_ms)
    }

    /// The seats that were certainly taken throughout.
    fn held(&self, from_ms: LogTime, until_ms: LogTime) -> impl Iterator<Item = &Seat> {
        let covers = move |(taken_ms, left_ms)| taken_ms < from_ms && until_ms <= left_ms;
        self.all.values().filter(move |seat| seat.tenure.is_some_and(covers))
    }
}
