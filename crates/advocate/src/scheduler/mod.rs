//! The moves that are still to be worked out, and which comes next.
//!
//! Earliest deadline first is what keeps an honest party safe. But a storm's deadlines are in order
//! of arrival, so by itself that rule would take every answer through its first round before any
//! through its second. All their traces would be needed at once, and every game would last as long as
//! the storm. Deadlines are set for one slow processor. So moves are taken by deadline only as fast as
//! that one would take them; beyond that, games that have been begun go first, and only so many are
//! begun at a time.

mod hands;
mod pace;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::FxHashMap;
use tollgate_player::{Line, Trace};
use tollgate_protocol::{AnswerNo, Duty, FloorSpeed, Interval, LogTime, Transcript};

pub(crate) use self::hands::Hands;
use self::pace::Pace;
use crate::Stats;
use crate::cache::{Cache, Form, Need};

/// An answer that a worker could take up, after its earliest deadline.
type Candidate = (LogTime, AnswerNo);

pub(crate) struct Scheduler {
    entries: FxHashMap<AnswerNo, Entry>,
    /// Those that have not been worked on, and those that have.
    fresh: BTreeSet<Candidate>,
    begun: BTreeSet<Candidate>,
    pace: Pace,
    hands: Hands,
    cache: Cache,
    stats: Stats,
}

#[derive(Default)]
struct Entry {
    transcript: Option<Arc<Transcript>>,
    /// In order of [`rank`]. Nearly always there is one at most, for which a map would be large.
    duties: VecDeque<(Line, Duty)>,
    /// Its deadline in `fresh` or `begun`, if it is there.
    listed_at: Option<LogTime>,
    begun_at: Option<LogTime>,
    is_in_hand: bool,
    is_abandoned: Arc<AtomicBool>,
}

/// One move to work out. Its worker has the answer's trace to itself.
pub(crate) struct Job {
    pub line: Line,
    pub duty: Duty,
    pub transcript: Arc<Transcript>,
    pub trace: Option<Box<dyn Trace>>,
    is_out_of_order: bool,
    is_abandoned: Arc<AtomicBool>,
}

impl Job {
    /// Whether nobody needs the move any more.
    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Ordering::Relaxed)
    }
}

impl Scheduler {
    pub fn new(hands: Hands, cache_bytes: usize, floor: FloorSpeed, window_ms: u64) -> Self {
        let (entries, fresh, begun, stats) = Default::default();
        let (pace, cache) = (Pace::new(floor, window_ms), Cache::new(cache_bytes));
        Self { entries, fresh, begun, pace, hands, cache, stats }
    }

    pub fn stats(&self) -> Stats {
        Stats { cached_bytes: self.cache.bytes(), ..self.stats }
    }

    pub fn handle_time(&mut self, now: LogTime) {
        self.pace.handle_time(now, self.most_urgent().is_none());
    }

    pub fn has_job(&self) -> bool {
        self.next().is_some()
    }

    /// Adds a duty. Says whether the answer's transcript must be fetched, once for each answer.
    pub fn add(&mut self, line: Line, duty: Duty) -> bool {
        let (answer, new) = (duty.answer, (line, duty));
        let entry = self.entries.entry(answer).or_default();
        if entry.transcript.is_none() {
            entry.transcript = self.cache.transcript(answer).cloned();
        }
        let must_fetch = entry.transcript.is_none() && entry.duties.is_empty();
        if let Err(index) = entry.duties.binary_search_by_key(&rank(&new), rank) {
            entry.duties.insert(index, new);
            self.stats.backlog += 1;
        }
        self.relist(answer);
        must_fetch
    }

    /// Takes the transcript of an answer that is about to have duties, which saves fetching it.
    pub fn open(&mut self, transcript: Arc<Transcript>) {
        self.entries.entry(transcript.answer).or_default();
        self.supply(transcript);
    }

    /// Supplies a transcript, if its answer has an entry.
    pub fn supply(&mut self, transcript: Arc<Transcript>) {
        let answer = transcript.answer;
        if let Some(entry) = self.entries.get_mut(&answer) {
            entry.transcript = Some(transcript);
            self.relist(answer);
        }
    }

    pub fn keep(&mut self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        if self.cache.transcript(transcript.answer).is_none() {
            self.cache.put(transcript, trace, Need::Possible);
        }
    }

    /// Forgets an answer, and has any worker that is replaying it stop. Its trace is returned, to be
    /// dropped when no lock is held.
    pub fn abandon(&mut self, answer: AnswerNo) -> Option<Box<dyn Trace>> {
        self.unlist(answer);
        if let Some(entry) = self.entries.remove(&answer) {
            entry.is_abandoned.store(true, Ordering::Relaxed);
            if let Some(begun_at) = entry.begun_at {
                self.pace.end(answer, begun_at);
            }
            self.stats.backlog -= entry.duties.len();
        }
        self.cache.take(answer).map(|(trace, _)| trace)
    }

    pub fn abandon_all(&mut self) {
        for answer in Vec::from_iter(self.entries.keys().copied()) {
            self.abandon(answer);
        }
    }

    /// The next job. It must be given back to [`finish`](Self::finish).
    pub fn take(&mut self) -> Option<Job> {
        let next @ (_, answer) = self.next()?;
        let is_out_of_order = Some(next) != self.most_urgent();
        self.unlist(answer);
        let entry = self.entries.get_mut(&answer)?;
        let (line, duty) = entry.duties.pop_front()?;
        let (transcript, is_abandoned) = (entry.transcript.clone()?, entry.is_abandoned.clone());
        entry.is_in_hand = true;
        entry.begun_at.get_or_insert_with(|| self.pace.begin(answer));
        if self.pace.is_due() {
            self.pace.count(transcript.lengths());
        }

        let (trace, form) = self.cache.take(answer).unzip();
        self.hands.take(transcript.lengths(), is_out_of_order);
        self.stats.replays += u64::from(form != Some(Form::Whole));
        Some(Job { line, duty, transcript, trace, is_out_of_order, is_abandoned })
    }

    pub fn finish(&mut self, job: Job) {
        self.hands.release(job.transcript.lengths(), job.is_out_of_order);
        self.stats.backlog -= 1;
        let answer = job.duty.answer;
        // An abandoned answer may have a new entry by now, which is not this job's.
        if let Some(entry) = self.entries.get_mut(&answer).filter(|_| !job.is_abandoned()) {
            entry.is_in_hand = false;
            self.stats.moves += 1;
            if let Some(trace) = job.trace {
                self.cache.put(job.transcript, trace, Need::Likely);
            }
            self.relist(answer);
        }
    }

    fn most_urgent(&self) -> Option<Candidate> {
        self.fresh.first().into_iter().chain(self.begun.first()).min().copied()
    }

    fn next(&self) -> Option<Candidate> {
        let (most_urgent, begun) = (self.most_urgent()?, self.begun.first().copied());
        if self.hands.are_full() {
            return self.hands.is_none_in_order().then_some(most_urgent);
        }
        if self.pace.is_due() || self.hands.is_lone() || begun == Some(most_urgent) {
            return Some(most_urgent);
        }
        let begun = begun.filter(|_| self.hands.has_one_to_spare());
        begun.or(self.pace.has_room().then_some(most_urgent))
    }

    fn unlist(&mut self, answer: AnswerNo) {
        if let Some(entry) = self.entries.get_mut(&answer)
            && let Some(deadline) = entry.listed_at.take()
        {
            let list = if entry.begun_at.is_some() { &mut self.begun } else { &mut self.fresh };
            list.remove(&(deadline, answer));
        }
    }

    fn relist(&mut self, answer: AnswerNo) {
        self.unlist(answer);
        if let Some(entry) = self.entries.get_mut(&answer)
            && let Some((deadline, ..)) = entry.duties.front().map(rank)
            && entry.transcript.is_some()
            && !entry.is_in_hand
        {
            entry.listed_at = Some(deadline);
            let list = if entry.begun_at.is_some() { &mut self.begun } else { &mut self.fresh };
            list.insert((deadline, answer));
        }
    }
}

fn rank((line, duty): &(Line, Duty)) -> (LogTime, Line, Interval) {
    (duty.deadline.unwrap_or_default(), *line, duty.interval)
}

#[cfg(test)]
mod tests;
