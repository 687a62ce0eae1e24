//! The moves that are still to be worked out, and which comes next.
//!
//! An honest party is safe as long as one worker is always on a move that the most urgent deadline
//! allows for (`urgency`). News comes by several ways, and may overtake other news. So a worker that
//! turns out to be on a later move gives it up, and loses no more time than the news was late by.
//!
//! But a storm's moves are counted in order of arrival, so by itself that rule would take every answer
//! through its first round before any through its second. All their traces would be needed at once,
//! and every game would last as long as the storm. Deadlines are set for one slow processor. So moves
//! are taken by urgency only as fast as that one would take them; beyond that, games that have been
//! begun go first, and only so many are begun at a time.
//!
//! A party that has declared more than the floor speed needs more than one worker, and its processor
//! is that much faster. Once the moves fall behind it, every worker turns to the most urgent one, even
//! if that means replaying an answer that another worker has in hand. Without that, challengers who
//! scatter over one answer would hold the party to the speed of one thread.

mod fetches;
mod lag;
mod pace;
mod running_jobs;
mod turns;
mod urgency;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustc_hash::{FxHashMap, FxHashSet};
use tollgate_player::{Arrival, Line, Subject, Trace};
use tollgate_protocol::{
    AnswerNo, FloorSpeed, LogTime, PendingMove, SequenceNo, Speed, Transcript, Turn, Work,
};

use self::fetches::Fetches;
use self::lag::{Lag, Reading};
use self::pace::Pace;
pub(crate) use self::running_jobs::RunningJobs;
use self::running_jobs::{JobNo, RunningJob};
pub(crate) use self::turns::MOST_KEYS;
use self::turns::Turns;
use self::urgency::Urgency;
use crate::cache::{Cache, Form, Need};
use crate::{Audit, Stats};

/// So many moves may wait for each worker that is on a short one. More workers would spend their time
/// being woken, and waiting for the scheduler's lock.
const WAITING_FOR_SHORT: usize = 8;

/// So many audits are remembered, for checks that come to their answers later.
const REMEMBERED_AUDITS: usize = 1 << 16;

/// Beyond this much memory for transcripts, an answer keeps its own only while it has pending
/// moves. Those whose moves wait for a worker have this much too.
const TRANSCRIPT_BYTES: usize = 64 << 20;

/// An answer that a worker could take up, after its most urgent move.
type Candidate = (Urgency, AnswerNo);

pub(crate) struct Scheduler {
    entries: FxHashMap<AnswerNo, Entry>,
    /// Those that have not been worked on, and those that have.
    fresh: BTreeSet<Candidate>,
    begun: BTreeSet<Candidate>,
    /// Those that a worker has in hand, and that have further pending moves.
    occupied: BTreeSet<Candidate>,
    /// The answers of which a check is replaying a batch. Their audits wait for that.
    in_check: FxHashSet<AnswerNo>,
    /// The latest answers whose audits have been worked out here.
    audited: BTreeSet<AnswerNo>,
    turns: Turns,
    /// The memory of the transcripts that the entries have.
    transcript_bytes: usize,
    fetches: Fetches,
    pace: Pace,
    lag: Lag,
    hands: RunningJobs,
    cache: Cache,
    stats: Stats,
}

#[derive(Default)]
struct Entry {
    transcript: Option<Arc<Transcript>>,
    /// The memory that it takes when it is here. 0 if it never was.
    known_bytes: usize,
    /// In order of [`rank`]. Nearly always there is one at most, for which a map would be large.
    pending_moves: VecDeque<(Line, PendingMove)>,
    /// Its urgency in `fresh`, `begun` or `occupied`, or among the wanted transcripts, if it is there.
    listed_at: Option<Urgency>,
    begun_at: Option<LogTime>,
    /// From when its first pending move was owed, and lacked only a worker.
    waits_since: Option<Reading>,
    in_hand: Vec<InHand>,
}

/// A pending move that a worker has.
struct InHand {
    hand: JobNo,
    line: Line,
    pending_move: PendingMove,
    is_abandoned: Arc<AtomicBool>,
}

/// One move to work out. Its worker has a trace of the answer to itself.
pub(crate) struct Job {
    pub line: Line,
    pub pending_move: PendingMove,
    pub transcript: Arc<Transcript>,
    pub trace: Option<Box<dyn Trace>>,
    /// Its trace is whole, so it needs none of the replay that its deadline allows for.
    pub is_whole: bool,
    /// Its trace is whole, and even a replay would take only a sliver of the response window.
    pub is_short: bool,
    hand: JobNo,
    is_out_of_order: bool,
    is_abandoned: Arc<AtomicBool>,
}

fn bytes_of(transcript: &Transcript) -> usize {
    let Transcript { prompt, output, .. } = transcript;
    size_of_val(transcript) + size_of_val(&prompt[..]) + size_of_val(&output[..])
}

/// Whether it is an audit that the judge has demanded. An orphan is replayed in the same way, but is
/// dropped if its contest ends, so no check may leave its answer to that replay.
pub(crate) fn is_audit(pending_move: &PendingMove) -> bool {
    pending_move.turn == Turn::Audit && pending_move.sequence.is_some()
}

impl Entry {
    fn transcript_bytes(&self) -> usize {
        self.transcript.as_deref().map_or(0, bytes_of)
    }

    /// Keeps the `total` of all entries' bytes up to date.
    fn set_transcript(&mut self, transcript: Option<Arc<Transcript>>, total: &mut usize) {
        *total -= self.transcript_bytes();
        self.transcript = transcript;
        *total += self.transcript_bytes();
        self.known_bytes = self.known_bytes.max(self.transcript_bytes());
    }

    fn has_audit(&self) -> bool {
        self.pending_moves.front().is_some_and(|(_, pending_move)| is_audit(pending_move))
    }

    /// Says whether the pending move is new.
    fn insert(&mut self, new: (Line, PendingMove)) -> bool {
        let place = self.pending_moves.binary_search_by_key(&rank(&new), rank);
        place.inspect_err(|&index| self.pending_moves.insert(index, new)).is_err()
    }
}

impl InHand {
    fn abandon(self) {
        self.is_abandoned.store(true, Ordering::Relaxed);
    }
}

impl Job {
    /// Whether nobody needs the move any more.
    fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Ordering::Relaxed)
    }
}

impl Scheduler {
    pub fn new(hands: RunningJobs, cache_bytes: usize, floor: FloorSpeed, window_ms: u64) -> Self {
        let (entries, fresh, begun, occupied, in_check, audited, stats) = Default::default();
        let (pace, cache) = (Pace::new(floor, window_ms), Cache::new(cache_bytes));
        let (turns, transcript_bytes, lag) = Default::default();
        let fetches = Fetches::new(window_ms);
        Self {
            entries,
            fresh,
            begun,
            occupied,
            in_check,
            audited,
            turns,
            transcript_bytes,
            fetches,
            pace,
            lag,
            hands,
            cache,
            stats,
        }
    }

    pub fn stats(&self) -> Stats {
        Stats { cached_bytes: self.cache.bytes(), ..self.stats }
    }

    pub fn handle_time(&mut self, now: LogTime) {
        self.pace.handle_time(now, self.most_urgent().is_none() && self.occupied.is_empty());
        self.lag.handle_time(now, self.stats.backlog == 0);
        self.fetches.handle_time(now).into_iter().for_each(|answer| self.relist(answer));
    }

    /// From now on a move [is late](Self::is_late) once it is further behind than `margin`.
    pub fn mind_lag(&mut self, margin: Work) {
        self.lag.margin = Some(margin);
    }

    /// Whether the workers have left an owed move far behind the declared speed.
    pub fn is_late(&self) -> bool {
        let waiting = || self.entries[&self.first_counted()?.1].waits_since;
        self.lag.margin.is_some()
            && self.hands.owed_since().chain(waiting()).any(|since| self.lag.is_late(since))
    }

    pub fn declared(&self) -> Speed {
        self.lag.speed
    }

    pub fn keep_up_with(&mut self, speed: Speed) {
        self.pace.keep_up_with(speed);
        self.lag.speed = speed;
        for answer in Vec::from_iter(self.entries.keys().copied()) {
            self.relist(answer);
        }
    }

    /// The pending moves that are about to be added were missed, by a restart or a gap in the feed.
    /// Every worker turns to them at once, or each restart would cost the wait for that again.
    pub fn fall_behind(&mut self) {
        self.pace.fall_behind();
    }

    pub fn has_job(&self) -> bool {
        self.next().is_some()
    }

    /// Whether there is a job that the workers which have one will not soon come to.
    pub fn needs_worker(&self) -> bool {
        let waiting = self.stats.backlog.saturating_sub(self.hands.taken());
        let can_wait = (1..=self.hands.short() * WAITING_FOR_SHORT).contains(&waiting);
        (!can_wait || self.pace.needs_all_workers()) && self.has_job()
    }

    /// Adds a pending move. Its answer's transcript may have to be [fetched](Self::poll_query).
    pub fn add(&mut self, line: Line, pending_move: PendingMove) {
        let (answer, new) = (pending_move.answer, (line, pending_move));
        let entry = self.entries.entry(answer).or_default();
        if entry.transcript.is_none() {
            let at_hand = self.cache.transcript(answer);
            entry.set_transcript(at_hand.cloned(), &mut self.transcript_bytes);
        }
        self.stats.backlog += usize::from(entry.insert(new));
        self.relist(answer);
    }

    /// The answers to name in one more query for transcripts, which must be [ended](Self::end_query).
    pub fn poll_query(&mut self) -> Option<Vec<AnswerNo>> {
        let (mut answers, bytes_before) = (Vec::new(), self.fetches.under_way_bytes);
        while !self.fetches.has_all_queries()
            && Fetches::has_room_in_query(
                answers.len(),
                self.fetches.under_way_bytes - bytes_before,
            )
            && let Some(answer) = self.poll_fetch()
        {
            answers.push(answer);
        }
        self.fetches.queries += usize::from(!answers.is_empty());
        (!answers.is_empty()).then_some(answers)
    }

    /// The answers that a query has `left` take their turns again, since more urgent ones may have come.
    pub fn end_query(&mut self, left: Vec<AnswerNo>) {
        self.fetches.queries -= 1;
        for answer in left {
            self.fetches.end(answer);
            self.relist(answer);
        }
    }

    pub fn is_busy_fetching(&self) -> bool {
        self.fetches.has_all_queries()
    }

    /// The most urgent answer whose transcript must be fetched, if the budget has room for it.
    fn poll_fetch(&mut self) -> Option<AnswerNo> {
        let wanted @ (_, answer) = *self.fetches.wanted.first()?;
        let known_bytes = self.entries[&answer].known_bytes;
        self.fetches.begin(wanted, known_bytes, self.least_urgent()).then_some(answer)
    }

    /// The judge has not shown these transcripts. Each is asked for again for as long as it has a
    /// pending move, since only the game tracker knows when a move is no longer needed.
    pub fn fetch_later(&mut self, answers: Vec<AnswerNo>) {
        answers.into_iter().for_each(|answer| self.fetches.pause(answer));
    }

    /// Whether the judge has demanded a move that waits on `answer`.
    pub fn owes_move(&self, answer: AnswerNo) -> bool {
        let first = self.entries.get(&answer).and_then(|entry| entry.pending_moves.front());
        first.is_some_and(|(_, pending_move)| Urgency::of(pending_move).is_owed())
    }

    /// Takes in who owes an answer's moves, in a process with several keys.
    pub fn handle_arrival(&mut self, Arrival { party, answer, sequence }: Arrival) {
        self.unlist(answer);
        self.turns.note(answer, party, sequence);
        self.relist(answer);
    }

    /// Gives a pending move an earlier sequence number, unless its move has been worked out
    /// already.
    pub fn promote(&mut self, line: Line, answer: AnswerNo, subject: Subject, to: SequenceNo) {
        let Some(entry) = self.entries.get_mut(&answer) else { return };
        let is_it = |it: &(Line, PendingMove)| (it.0, Subject::of(&it.1)) == (line, subject);
        let held = entry
            .in_hand
            .iter_mut()
            .find(|it| (it.line, Subject::of(&it.pending_move)) == (line, subject));
        if let Some(InHand { hand, pending_move, .. }) = held {
            pending_move.sequence = Some(to);
            self.hands.set_urgency(*hand, Urgency::of(pending_move));
        } else if let Some(index) = entry.pending_moves.iter().position(is_it)
            && let Some((_, pending_move)) = entry.pending_moves.remove(index)
        {
            let is_new = entry.insert((line, PendingMove { sequence: Some(to), ..pending_move }));
            self.stats.backlog -= usize::from(!is_new);
            self.relist(answer);
        }
    }

    /// Drops one pending move, and has any worker that is on it stop.
    pub fn withdraw(&mut self, answer: AnswerNo, subject: Subject) {
        let Some(entry) = self.entries.get_mut(&answer) else { return };
        let before = entry.pending_moves.len();
        entry.pending_moves.retain(|(_, pending_move)| Subject::of(pending_move) != subject);
        self.stats.backlog -= before - entry.pending_moves.len();
        entry
            .in_hand
            .extract_if(.., |it| Subject::of(&it.pending_move) == subject)
            .for_each(InHand::abandon);
        self.relist(answer);
    }

    /// Takes the transcript of an answer that is about to have pending moves, which saves fetching
    /// it.
    pub fn open(&mut self, transcript: Arc<Transcript>) {
        self.entries.entry(transcript.answer).or_default();
        self.supply(transcript);
    }

    /// Supplies a transcript, if its answer has an entry.
    pub fn supply(&mut self, transcript: Arc<Transcript>) {
        let answer = transcript.answer;
        self.unlist(answer);
        if let Some(entry) = self.entries.get_mut(&answer) {
            entry.set_transcript(Some(transcript), &mut self.transcript_bytes);
            self.fetches.handle_arrival(answer, entry.known_bytes);
            self.relist(answer);
        }
    }

    pub fn keep(&mut self, transcript: Arc<Transcript>, trace: Box<dyn Trace>) {
        if self.cache.transcript(transcript.answer).is_none() {
            self.cache.put(transcript, trace, Need::Possible);
        }
    }

    /// None if `answer` has had no audit here, or that was taken away before it was done.
    pub fn audit_of(&self, answer: AnswerNo) -> Option<Audit> {
        let is_owed = self.entries.get(&answer).is_some_and(|entry| {
            entry.has_audit() || entry.in_hand.iter().any(|it| is_audit(&it.pending_move))
        });
        if self.audited.contains(&answer) {
            Some(Audit::Done)
        } else {
            is_owed.then_some(Audit::Owed)
        }
    }

    /// Says whether a check should replay a batch of `answer`. If so, it must [end](Self::end_check) that.
    pub fn begin_check(&mut self, answer: AnswerNo) -> bool {
        let is_needed = self.audit_of(answer).is_none();
        self.in_check.extend(is_needed.then_some(answer));
        is_needed
    }

    /// Gives the check its trace back, unless an audit has been waiting for it.
    pub fn end_check(
        &mut self,
        transcript: &Arc<Transcript>,
        trace: Box<dyn Trace>,
    ) -> Option<Box<dyn Trace>> {
        self.in_check.remove(&transcript.answer);
        if !self.entries.get(&transcript.answer).is_some_and(Entry::has_audit) {
            return Some(trace);
        }
        self.cache.put(transcript.clone(), trace, Need::Likely);
        self.supply(transcript.clone());
        None
    }

    /// Whether the most urgent move that waits is an audit.
    pub fn is_audit_next(&self) -> bool {
        self.most_urgent().is_some_and(|(_, answer)| self.entries[&answer].has_audit())
    }

    /// Forgets an answer, and has any worker that is replaying it stop. Its trace is returned, to be
    /// dropped when no lock is held.
    pub fn abandon(&mut self, answer: AnswerNo) -> Option<Box<dyn Trace>> {
        self.unlist(answer);
        self.turns.forget(answer);
        self.fetches.end(answer);
        if let Some(entry) = self.entries.remove(&answer) {
            self.transcript_bytes -= entry.transcript_bytes();
            entry.in_hand.into_iter().for_each(InHand::abandon);
            if let Some(begun_at) = entry.begun_at {
                self.pace.end(answer, begun_at);
            }
            self.stats.backlog -= entry.pending_moves.len();
        }
        self.cache.take(answer).map(|(trace, _)| trace)
    }

    pub fn abandon_all(&mut self) {
        for answer in Vec::from_iter(self.entries.keys().copied()) {
            self.abandon(answer);
        }
    }

    /// The next job. It must be given back, to [`finish`](Self::finish) or [`put_off`](Self::put_off).
    pub fn take(&mut self) -> Option<Job> {
        let next @ (urgency, answer) = self.next()?;
        self.pace.handle_take();
        let is_out_of_order = Some(next) != self.most_urgent();
        // A move that has its turn goes ahead of the other keys' earlier ones, and is not put off for them.
        let place = self.first_counted().filter(|_| !is_out_of_order).map_or(urgency, |it| it.0);
        let (keys, lengths) =
            (self.turns.heads(), self.entries[&answer].transcript.as_ref()?.lengths());
        self.turns.charge(next, self.pace.replay(lengths));
        self.unlist(answer);
        let entry = self.entries.get_mut(&answer)?;
        let (line, pending_move) = entry.pending_moves.pop_front()?;
        let transcript = entry.transcript.clone()?;
        let is_abandoned = Arc::<AtomicBool>::default();
        let (trace, form) = self.cache.take(answer).unzip();
        let is_whole = form == Some(Form::Whole);
        self.stats.replays += u64::from(!is_whole);
        let is_short = is_whole && self.pace.is_short(lengths);
        let now = self.lag.begin(self.pace.work(&pending_move, lengths));
        let owed_since = urgency.is_owed().then_some(entry.waits_since.take().unwrap_or(now));
        let hand = RunningJob { urgency: place, lengths, is_out_of_order, is_short, owed_since };
        let hand = self.hands.take(hand);
        entry.in_hand.push(InHand {
            hand,
            line,
            pending_move: pending_move.clone(),
            is_abandoned: is_abandoned.clone(),
        });
        entry.begun_at.get_or_insert_with(|| self.pace.begin(answer));
        let is_first = self.occupied.first().is_none_or(|first| next < *first);
        if self.pace.is_due() && urgency.is_owed() && is_first {
            self.pace.count(lengths, keys);
        }
        self.relist(answer);
        Some(Job {
            line,
            pending_move,
            transcript,
            trace,
            is_whole,
            is_short,
            hand,
            is_out_of_order,
            is_abandoned,
        })
    }

    /// Whether the most urgent move waits, with no worker on anything that its deadline allows for.
    pub fn is_falling_behind(&self) -> bool {
        self.most_urgent().is_some_and(|(urgency, _)| !self.hands.excuse(urgency))
    }

    /// Whether several keys wait for different moves, and could each have a worker but have not.
    pub fn is_short_of_hands(&self) -> bool {
        (self.hands.taken() + 1..=self.hands.workers()).contains(&self.turns.heads())
    }

    /// Whether a worker should [put its job off](Self::put_off), since nobody needs the move or a
    /// more urgent one needs the worker or its memory.
    pub fn must_yield(&self, job: &Job) -> bool {
        let is_due = self.pace.is_due() || self.hands.is_lone();
        let is_in_the_way = self.hands.are_full() || (self.hands.are_all_taken() && is_due);
        let is_needed = self.pace.needs_all_workers()
            && self
                .most_urgent()
                .is_some_and(|(waiting, _)| !waiting.can_wait_for(self.hands.urgency(job.hand)));
        job.is_abandoned()
            || is_needed
            || (!job.is_out_of_order && is_in_the_way && self.is_falling_behind())
    }

    pub fn finish(&mut self, job: Job) {
        self.stats.moves += u64::from(!job.is_abandoned());
        if is_audit(&job.pending_move) && !job.is_abandoned() {
            self.audited.insert(job.pending_move.answer);
            if self.audited.len() > REMEMBERED_AUDITS {
                self.audited.pop_first();
            }
        }
        self.give_back(job, false);
    }

    /// Takes back a job that is not done. What has been replayed is kept if the cache has room.
    pub fn put_off(&mut self, job: Job) {
        if !job.is_abandoned() {
            self.pace.make_due();
        }
        self.give_back(job, true);
    }

    fn give_back(&mut self, job: Job, is_unfinished: bool) {
        self.hands.release(job.hand);
        self.stats.backlog -= 1;
        if !is_unfinished || job.is_abandoned() {
            self.lag.credit(self.pace.work(&job.pending_move, job.transcript.lengths()));
        }
        let answer = job.pending_move.answer;
        // An abandoned answer may have a new entry by now, which is not this job's.
        if job.is_abandoned() {
            return;
        }
        self.unlist(answer);
        let Some(entry) = self.entries.get_mut(&answer) else { return };
        let held = entry.in_hand.extract_if(.., |it| it.hand == job.hand).next();
        if let Some(InHand { line, pending_move, .. }) = held.filter(|_| is_unfinished) {
            self.stats.backlog += usize::from(entry.insert((line, pending_move)));
        }
        // Another worker may have left a trace of the same answer.
        if let Some(trace) = job.trace
            && (!is_unfinished || self.cache.transcript(answer).is_none())
        {
            self.cache.take(answer);
            let need = if trace.is_narrowed() { Need::Slight } else { Need::Likely };
            self.cache.put(job.transcript, trace, need);
        }
        self.relist(answer);
    }

    fn most_urgent(&self) -> Option<Candidate> {
        self.first_counted().map(|first| self.turns.next(first))
    }

    /// Of the answers that have their transcripts and no worker.
    fn least_urgent(&self) -> Option<Candidate> {
        self.fresh.last().max(self.begun.last()).copied()
    }

    fn first_counted(&self) -> Option<Candidate> {
        let occupied = self.occupied.first().filter(|_| self.pace.needs_all_workers());
        [self.fresh.first(), self.begun.first(), occupied].into_iter().flatten().min().copied()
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
            && let Some(urgency) = entry.listed_at.take()
        {
            let list = if entry.begun_at.is_some() { &mut self.begun } else { &mut self.fresh };
            if list.remove(&(urgency, answer)) {
                self.fetches.waiting_bytes -= entry.known_bytes;
            }
            self.fetches.wanted.remove(&(urgency, answer));
            self.occupied.remove(&(urgency, answer));
            self.turns.unlist((urgency, answer));
        }
    }

    fn relist(&mut self, answer: AnswerNo) {
        self.unlist(answer);
        self.list(answer);
        while self.fetches.waiting_bytes > TRANSCRIPT_BYTES
            && let Some((_, last)) = self.least_urgent()
        {
            self.unlist(last);
            let entry = self.entries.get_mut(&last).expect("it was listed");
            entry.set_transcript(None, &mut self.transcript_bytes);
            self.list(last);
        }
    }

    fn list(&mut self, answer: AnswerNo) {
        if self.transcript_bytes > TRANSCRIPT_BYTES
            && let Some(entry) = self.entries.get_mut(&answer)
            && entry.pending_moves.is_empty()
            && entry.in_hand.is_empty()
        {
            entry.set_transcript(None, &mut self.transcript_bytes);
        }
        let Some(entry) = self.entries.get_mut(&answer) else { return };
        let waited_since = entry.waits_since.take();
        let Some((_, pending_move)) = entry.pending_moves.front() else { return };
        let urgency = Urgency::of(pending_move);
        if entry.transcript.is_none() {
            if !self.fetches.is_under_way_or_paused(answer) {
                entry.listed_at = Some(urgency);
                self.fetches.wanted.insert((urgency, answer));
            }
        } else if !(entry.has_audit() && self.in_check.contains(&answer))
            && (entry.in_hand.is_empty() || self.pace.is_above_floor())
        {
            entry.listed_at = Some(urgency);
            if let Some(transcript) = entry.transcript.as_ref().filter(|_| urgency.is_owed()) {
                let now = self.lag.begin(self.pace.work(pending_move, transcript.lengths()));
                entry.waits_since = waited_since.or(Some(now));
            }
            if entry.in_hand.is_empty() {
                self.turns.list((urgency, answer));
                self.fetches.waiting_bytes += entry.known_bytes;
            }
            let list = match entry.begun_at {
                None => &mut self.fresh,
                Some(_) if entry.in_hand.is_empty() => &mut self.begun,
                Some(_) => &mut self.occupied,
            };
            list.insert((urgency, answer));
        }
    }
}

fn rank((line, pending_move): &(Line, PendingMove)) -> (Urgency, Line, Subject) {
    (Urgency::of(pending_move), *line, Subject::of(pending_move))
}

#[cfg(test)]
mod tests;
