//! Which transcripts to fetch for the moves that wait.
//!
//! Opponents choose how many moves are owed, and a transcript can be 64 KiB and more. So the most urgent
//! moves have theirs, up to a budget, and the others get theirs as those are worked out.
//!
//! A replica answers a party's queries in turn, so a move that turns out to be more urgent waits for all that has been
//! asked for. So only a few pages are.

use std::collections::BTreeSet;
use std::mem;

use rustc_hash::FxHashMap;
use tollgate_protocol::{AnswerNo, LogTime};

use super::{Candidate, TRANSCRIPT_BYTES};

/// With replicas 150 ms away, so many queries fetch several times what deadlines count on. A judge that serves only
/// its guaranteed rate is through with them in about a second.
const MOST_QUERIES: usize = 8;
/// A query names so many answers, or as many as are expected to fill a page of the judge's.
const QUERY_ANSWERS: usize = 128;
const QUERY_BYTES: usize = 256 << 10;

/// A transcript that the judge has withheld is asked for again so many times in a response window, and
/// after [`LONGEST_PAUSE_MS`] at the latest.
const TRIES_A_WINDOW: u64 = 16;
const LONGEST_PAUSE_MS: u64 = 2000;

#[derive(Default)]
pub(super) struct Fetches {
    /// The answers that have a pending move, and a transcript neither here nor on its way.
    pub wanted: BTreeSet<Candidate>,
    /// The memory of the transcripts whose moves wait for a worker.
    pub waiting_bytes: usize,
    /// The size that each is expected to have, and the sum.
    under_way: FxHashMap<AnswerNo, usize>,
    pub under_way_bytes: usize,
    pub queries: usize,
    /// That of the last to come, which stands in for any that has never been here.
    latest_bytes: usize,
    /// The answers whose transcripts did not come. They are all wanted again at `resume_at`.
    paused: BTreeSet<AnswerNo>,
    resume_at: LogTime,
    pause_ms: u64,
}

impl Fetches {
    pub fn new(window_ms: u64) -> Self {
        Self {
            pause_ms: (window_ms / TRIES_A_WINDOW).clamp(1, LONGEST_PAUSE_MS),
            ..Self::default()
        }
    }

    pub fn has_all_queries(&self) -> bool {
        self.queries >= MOST_QUERIES
    }

    /// Whether a query that names so many `answers`, whose transcripts should take so many `bytes`, can name more.
    pub fn has_room_in_query(answers: usize, bytes: usize) -> bool {
        answers < QUERY_ANSWERS && bytes < QUERY_BYTES
    }

    pub fn is_under_way_or_paused(&self, answer: AnswerNo) -> bool {
        self.under_way.contains_key(&answer) || self.paused.contains(&answer)
    }

    /// A fetch has brought nothing. Its room goes to others meanwhile.
    pub fn pause(&mut self, answer: AnswerNo) {
        if self.under_way.contains_key(&answer) {
            self.end(answer);
            self.paused.insert(answer);
        }
    }

    /// Gives the answers whose pause is over.
    pub fn handle_time(&mut self, now: LogTime) -> BTreeSet<AnswerNo> {
        if now < self.resume_at {
            return BTreeSet::new();
        }
        self.resume_at = now.after(self.pause_ms);
        mem::take(&mut self.paused)
    }

    /// Says whether a wanted transcript of `known_bytes`, or 0 if unknown, is to be fetched now. One that
    /// is needed before the `last` of those that are here takes its place.
    pub fn begin(
        &mut self,
        wanted: Candidate,
        known_bytes: usize,
        last: Option<Candidate>,
    ) -> bool {
        let bytes = if known_bytes > 0 { known_bytes } else { self.latest_bytes };
        let staying = if last.is_some_and(|last| wanted < last) { 0 } else { self.waiting_bytes };
        let may_begin = staying + self.under_way_bytes + bytes <= TRANSCRIPT_BYTES;
        if may_begin {
            self.wanted.remove(&wanted);
            self.under_way.insert(wanted.1, bytes);
            self.under_way_bytes += bytes;
        }
        may_begin
    }

    /// A transcript of so many `bytes` has come, whether or not it was fetched.
    pub fn handle_arrival(&mut self, answer: AnswerNo, bytes: usize) {
        self.latest_bytes = bytes;
        self.end(answer);
    }

    pub fn end(&mut self, answer: AnswerNo) {
        self.paused.remove(&answer);
        self.under_way_bytes -= self.under_way.remove(&answer).unwrap_or(0);
    }
}
