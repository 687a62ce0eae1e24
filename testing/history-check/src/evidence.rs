//! A history, arranged for the questions that the checks ask of it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::dossier::{Attempt, Dossier};
use crate::history::{History, Log};
use crate::line::{AnswerNo, Deed, GameParams, Name, Reply, Role, View};
use crate::time::{HighWater, LogTime, Micros, Span};

/// The driver heals a fault a little late. That must not excuse a forfeit.
const HEALING_LAG_US: f64 = 500_000.0;

pub struct Evidence<'h> {
    pub history: &'h History,
    pub log: &'h Log,
    pub settings: GameParams,
    pub answers: BTreeMap<AnswerNo, Dossier<'h>>,
    pub numbers: BTreeMap<Name, AnswerNo>,
    pub absences: Vec<Absence<'h>>,
    /// The highest log time that anyone had been told of. Even a stale replica tells only of what
    /// was committed.
    pub reached: HighWater<Micros, LogTime>,
    /// The lowest log time among the reads sent since.
    not_passed: HighWater<Reverse<Micros>, Reverse<LogTime>>,
}

/// A time throughout which a process was certainly under a fault.
pub struct Absence<'h> {
    pub process: &'h str,
    pub from_us: Micros,
    pub until_us: Micros,
    /// It died, and took lines of the history with it.
    pub is_death: bool,
}

impl<'h> Evidence<'h> {
    pub fn gather(history: &'h History) -> Self {
        let log = &history.log;
        let answers = dossiers(log);
        let receipts = || answers.values().flat_map(|dossier| &dossier.receipts);
        let told = (views(log).map(|(span, view)| (span.returned_us, view.log_time_ms)))
            .chain(receipts().map(|(span, receipt)| (span.returned_us, receipt.claimed_at_ms)))
            .chain(log.event_batches.iter().map(|it| (it.returned_us, it.log_time_ms)))
            .chain(log.probes.iter().map(|it| (it.returned_us, it.log_time_ms)));
        let read =
            views(log).map(|(span, view)| (Reverse(span.sent_us), Reverse(view.log_time_ms)));
        Self {
            history,
            log,
            settings: history.run.genesis.settings,
            numbers: receipts().map(|(_, receipt)| (receipt.id, receipt.answer)).collect(),
            absences: absences(log),
            reached: HighWater::new(told),
            not_passed: HighWater::new(read),
            answers,
        }
    }

    pub fn views(&self) -> impl Iterator<Item = (Span, &'h View)> {
        views(self.log)
    }

    pub fn attempts(&self) -> impl Iterator<Item = Attempt<'h>> {
        attempts(self.log)
    }

    pub fn dossier_of(&self, id: &Name) -> Option<&Dossier<'h>> {
        self.answers.get(self.numbers.get(id)?)
    }

    /// Log time was at least this when the judge dealt with a request.
    pub fn earliest(&self, span: Span) -> LogTime {
        self.reached.before(span.sent_us).unwrap_or(0)
    }

    /// And at most this.
    pub fn latest(&self, span: Span) -> LogTime {
        self.latest_at(span.returned_us)
    }

    pub fn latest_at(&self, at_us: Micros) -> LogTime {
        self.not_passed.before(Reverse(at_us)).map_or(LogTime::MAX, |time| time.0)
    }

    /// The highest log time that any event batch gave, by cursor.
    pub fn feed_times(&self) -> HighWater<u64, LogTime> {
        HighWater::new(self.log.event_batches.iter().map(|it| (it.cursor, it.log_time_ms)))
    }

    /// Whether the final reads cover every claim but the backlog that was not sampled.
    pub fn has_read_every_answer(&self) -> bool {
        let History { run, end_us, log, .. } = self.history;
        let read = self.answers.values().filter(|it| it.last_views(*end_us).next().is_some());
        let unsampled = run.workload.backlog.saturating_sub(log.backlog.len() as u64);
        let claimed = log.overviews.last().and_then(|totals| totals.claimed.checked_sub(unsampled));
        claimed == Some(read.count() as u64)
    }

    pub fn role(&self, party: &Name) -> Option<Role> {
        self.log.parties.get(party).map(|(role, _)| *role)
    }

    pub fn absences_of(&self, process: &str) -> impl Iterator<Item = &Absence<'h>> {
        self.absences.iter().filter(move |absence| absence.process == process)
    }

    pub fn watchers(&self) -> impl Iterator<Item = &'h Name> {
        let watchers = self.log.parties.iter().filter(|(_, (role, _))| *role == Role::Watcher);
        watchers.map(|(key, _)| key)
    }

    pub fn absences_of_party(&self, party: &Name) -> impl Iterator<Item = &Absence<'h>> {
        self.absences_of(self.log.parties.get(party).map_or("", |(_, client)| client))
    }

    /// It was away for no longer than it is promised to survive. With a standby that is any time at all.
    pub fn is_protected(&self, party: &Name) -> bool {
        let is_up = |standby| self.absences_of_party(standby).next().is_none();
        self.log.standbys.get(party).is_some_and(is_up) || !self.was_away_too_long(party)
    }

    pub fn was_away_too_long(&self, party: &Name) -> bool {
        let away = self.absences_of_party(party).map(|it| it.until_us as f64 - it.from_us as f64);
        away.sum::<f64>() > self.history.run.workload.max_cutoff_s * 1e6 + HEALING_LAG_US
    }

    /// The history holds every batch that it sent.
    pub fn is_fully_recorded(&self, party: &Name) -> bool {
        self.role(party).is_some() && !self.absences_of_party(party).any(|it| it.is_death)
    }
}

fn views(log: &Log) -> impl Iterator<Item = (Span, &View)> {
    log.reads.iter().filter_map(|read| match &read.result {
        Reply::Found(view) => Some((read.span, &**view)),
        _ => None,
    })
}

fn attempts(log: &Log) -> impl Iterator<Item = Attempt<'_>> {
    log.batches.iter().flat_map(|batch| {
        batch.transactions.iter().map(move |transaction| Attempt { batch, transaction })
    })
}

fn dossiers(log: &Log) -> BTreeMap<AnswerNo, Dossier<'_>> {
    let mut answers = BTreeMap::<_, Dossier>::new();
    let receipts = log
        .bought()
        .chain(
            attempts(log)
                .filter_map(|it| Some((it.batch.span, it.transaction.receipt.as_deref()?))),
        )
        .chain(views(log).map(|(span, view)| (span, &view.receipt)));
    // The backlog was filed before any party started, but the history does not say when.
    let started_us = log.batches.first().map_or(Micros::MAX, |batch| batch.span.sent_us);
    let backlog = log.backlog.iter().map(|receipt| (Span::until(started_us), receipt));
    for (span, receipt) in receipts.chain(backlog) {
        let dossier = answers.entry(receipt.answer).or_default();
        dossier.receipts.push((span, receipt));
        dossier.contest = dossier.contest.or_else(|| log.contests.get(&receipt.id));
    }
    for (span, view) in views(log) {
        answers.entry(view.receipt.answer).or_default().views.push((span, view));
    }
    for attempt in attempts(log) {
        if let Deed::Challenge { answer, .. }
        | Deed::Volunteer { answer, .. }
        | Deed::Move { answer, .. }
        | Deed::Prove { answer, .. }
        | Deed::Pass { answer }
        | Deed::Contradict { answer } = attempt.transaction.deed
        {
            answers.entry(answer).or_default().attempts.push(attempt);
        }
    }
    for event_batch in &log.event_batches {
        for event in &event_batch.events {
            answers.entry(event.answer).or_default().news.push((event_batch, &event.news));
        }
    }
    answers
}

fn absences(log: &Log) -> Vec<Absence<'_>> {
    let mut absences = vec![];
    for fault in &log.faults {
        for process in &fault.on {
            let heal = log.heals.iter().find(|heal| {
                heal.at_us >= fault.at_us && heal.harm == fault.harm && heal.on.contains(process)
            });
            absences.push(Absence {
                process,
                from_us: fault.done_us,
                until_us: heal.map_or(Micros::MAX, |heal| heal.at_us),
                is_death: !matches!(&*fault.harm, "pause" | "cut"),
            });
        }
    }
    absences
}
