//! The answers that have been chosen, until a worker has their tokens. It does no I/O.
//!
//! A worker must not wait a round trip for each answer. But an answer that is chosen early takes the place of
//! one that the triage might prefer by then. So the *window* of tokens that are chosen ahead follows the pace of
//! the checks. It holds the work of a few round trips.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::{AnswerNo, ClaimNote, Transcript};

/// About what one page of the judge's holds.
const FETCH_TOKENS: usize = 1 << 16;
/// What a transcript takes of a page beside its tokens.
const OVERHEAD_TOKENS: usize = 128;
/// More would hold up the reads for moves and audits on a slow link.
const MOST_FETCHES: usize = 4;
const WIDEST_WINDOW: usize = 2 * MOST_FETCHES * FETCH_TOKENS;
/// The narrowest window, for each worker.
const WINDOW_A_WORKER: usize = 1024;
/// The window holds so many times what has left it in the last round trip and [`SLACK`].
const LEAD: usize = 4;
const SLACK: Duration = Duration::from_millis(100);

/// One query for transcripts.
pub(crate) struct Fetch {
    pub notes: Vec<ClaimNote>,
    began_at: Instant,
}

#[derive(Default)]
pub(crate) struct Prefetch {
    workers: usize,
    /// Every answer that is here, with what it takes of the window.
    chosen: BTreeMap<AnswerNo, usize>,
    tokens: usize,
    unsent: VecDeque<ClaimNote>,
    fetches: usize,
    ready: VecDeque<Arc<Transcript>>,
    /// How long the last fetch took.
    trip: Duration,
    /// The tokens that have lately left the window, and when.
    departures: VecDeque<(Instant, usize)>,
    departed_tokens: usize,
}

impl Prefetch {
    pub fn new(workers: usize) -> Self {
        Self { workers, ..Self::default() }
    }

    /// Each worker may have one answer chosen ahead, however long that is.
    pub fn has_room(&mut self, now: Instant) -> bool {
        let span = self.trip + SLACK;
        while let Some((_, tokens)) = self.departures.pop_front_if(|(at, _)| *at + span < now) {
            self.departed_tokens -= tokens;
        }
        let window = WIDEST_WINDOW.min(LEAD * self.departed_tokens);
        self.tokens < window.max(self.workers * WINDOW_A_WORKER) || self.chosen.len() < self.workers
    }

    pub fn choose(&mut self, note: ClaimNote) {
        self.tokens += weight(&note);
        self.chosen.insert(note.answer, weight(&note));
        self.unsent.push_back(note);
    }

    /// The next query to send. While one is under way, the next waits until it fills a page.
    pub fn poll_fetch(&mut self, now: Instant) -> Option<Fetch> {
        let mut tokens = 0;
        let last_of_page = self.unsent.iter().position(|note| {
            tokens += weight(note);
            tokens >= FETCH_TOKENS
        });
        let count = match last_of_page {
            Some(last) if self.fetches < MOST_FETCHES => last + 1,
            None if self.fetches == 0 && !self.unsent.is_empty() => self.unsent.len(),
            _ => return None,
        };
        self.fetches += 1;
        Some(Fetch { notes: self.unsent.drain(..count).collect(), began_at: now })
    }

    /// Takes those transcripts of `fetch` that are to be replayed, in its order, and forgets its other answers.
    pub fn handle_fetched(
        &mut self,
        fetch: Fetch,
        transcripts: Vec<Arc<Transcript>>,
        now: Instant,
    ) {
        self.fetches -= 1;
        self.trip = now - fetch.began_at;
        let mut transcripts = transcripts.into_iter().peekable();
        for note in fetch.notes {
            match transcripts.next_if(|it| it.answer == note.answer) {
                Some(transcript) => self.ready.push_back(transcript),
                None => _ = self.forget(note.answer, now),
            }
        }
    }

    /// The next transcript to replay.
    pub fn take(&mut self, now: Instant) -> Option<Arc<Transcript>> {
        loop {
            let transcript = self.ready.pop_front()?;
            if self.forget(transcript.answer, now) {
                return Some(transcript);
            }
        }
    }

    /// Drops an answer that needs no check, and says whether it was here.
    pub fn forget(&mut self, answer: AnswerNo, now: Instant) -> bool {
        let Some(tokens) = self.chosen.remove(&answer) else { return false };
        self.tokens -= tokens;
        self.departed_tokens += tokens;
        self.departures.push_back((now, tokens));
        true
    }

    pub fn oldest(&self) -> Option<&AnswerNo> {
        self.chosen.keys().next()
    }

    pub fn count(&self) -> usize {
        self.chosen.len()
    }

    pub fn count_ready(&self) -> usize {
        self.ready.len()
    }
}

fn weight(note: &ClaimNote) -> usize {
    note.tokens as usize + OVERHEAD_TOKENS
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AnswerId, LogTime, PartyKey, Root, Sampling, Task};

    use super::*;

    /// One worker, an endless backlog of answers of 1,000 tokens, and a judge that is `trip_ms` away.
    struct Rig {
        prefetch: Prefetch,
        now: Instant,
        trip: Duration,
        fetches: VecDeque<Fetch>,
        next: AnswerNo,
        queries: usize,
    }

    impl Rig {
        fn new(trip_ms: u64) -> Self {
            let (fetches, next, queries) = Default::default();
            let trip = Duration::from_millis(trip_ms);
            Self { prefetch: Prefetch::new(1), now: Instant::now(), trip, fetches, next, queries }
        }

        /// How many replays of `replay_ms` begin in so many `seconds`.
        fn run(&mut self, seconds: u64, replay_ms: u64) -> usize {
            let (mut replays, mut free_at) = (0, self.now);
            for _ in 0..seconds * 1000 {
                self.now += Duration::from_millis(1);
                let (now, trip) = (self.now, self.trip);
                while let Some(fetch) = self.fetches.pop_front_if(|it| it.began_at + trip <= now) {
                    let found = fetch.notes.iter().map(|it| transcript(it.answer)).collect();
                    self.prefetch.handle_fetched(fetch, found, now);
                }
                if free_at <= now && self.prefetch.take(now).is_some() {
                    replays += 1;
                    free_at = now + Duration::from_millis(replay_ms);
                }
                while self.prefetch.has_room(now) {
                    self.prefetch.choose(note(self.next.0));
                    self.next = self.next.next();
                }
                while let Some(fetch) = self.prefetch.poll_fetch(now) {
                    self.queries += 1;
                    self.fetches.push_back(fetch);
                }
            }
            replays
        }
    }

    fn note(answer: u64) -> ClaimNote {
        ClaimNote { answer: AnswerNo(answer), tokens: 1000, ..ClaimNote::default() }
    }

    fn transcript(answer: AnswerNo) -> Arc<Transcript> {
        let root = Root::default();
        let task = Task {
            prompt_len: 0,
            steering_len: 0,
            prompt_root: root,
            sampling: Sampling::GREEDY,
            stop: vec![],
            max_tokens: 0,
            salt: tollgate_protocol::Salt::NONE,
        };
        Arc::new(Transcript {
            answer,
            id: AnswerId([0; 32]),
            user: PartyKey([0; 32]),
            server: PartyKey([0; 32]),
            model: root,
            task,
            prompt: vec![],
            output: vec![],
            root,
            window_closes_at: LogTime(0),
            pass_lock: tollgate_protocol::PassLock::NONE,
        })
    }

    #[test]
    fn a_fast_worker_far_from_the_judge_is_kept_busy_by_few_queries() {
        let mut rig = Rig::new(150);
        rig.run(2, 2);
        assert_eq!(rig.run(10, 2), 5000);
        assert!(rig.queries < 200, "{} queries", rig.queries);
    }

    #[test]
    fn a_slow_worker_has_next_to_nothing_chosen_ahead_though_it_was_fast_before() {
        let mut rig = Rig::new(150);
        rig.run(5, 2);
        assert!(rig.prefetch.count() > 75);
        assert_eq!(rig.run(600, 1000), 600);
        assert!(rig.prefetch.count() <= LEAD);
    }

    #[test]
    fn an_answer_that_was_pruned_or_has_fallen_holds_nothing_back() {
        let (mut prefetch, now) = (Prefetch::new(4), Instant::now());
        (0..4).for_each(|answer| prefetch.choose(note(answer)));
        let fetch = prefetch.poll_fetch(now).unwrap();
        prefetch.forget(AnswerNo(1), now);
        assert_eq!(prefetch.oldest(), Some(&AnswerNo(0)));
        prefetch.handle_fetched(fetch, [1, 2].map(AnswerNo).map(transcript).into(), now);
        assert_eq!((prefetch.oldest(), prefetch.count()), (Some(&AnswerNo(2)), 1));
        assert_eq!(prefetch.take(now), Some(transcript(AnswerNo(2))));
        assert_eq!((prefetch.take(now), prefetch.tokens), (None, 0));
    }
}
