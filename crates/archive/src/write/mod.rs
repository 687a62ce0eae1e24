//! Gathering what verified entries bring about, for another thread to write.

mod changes;
mod copying;
mod games;
mod state;
mod tables;
mod writer;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use tollgate_protocol::{AnswerNo, Event, Genesis, LogTime, Manifest, Staffing, Status};

pub use self::changes::Batch;
use self::changes::{Changes, Fact};
pub use self::state::State;
pub use self::writer::Flush;
use self::writer::Writer;
use crate::error::Result;
use crate::read::Archive;
use crate::records::{
    Account, ClockStop, Deviation, FetchedProofs, Gap, Head, Seats, Signature, Tokens,
};
use crate::schema;

/// Changes are handed over this often, by log time and by the clock. A storm is over in a second,
/// and should still have a shape on a chart.
const FLUSH_INTERVAL_MS: u64 = 250;
/// They are handed over sooner if they come to this much.
const FLUSH_BYTES: usize = 4 << 20;
/// The most accounts in one flush. After a start every account counts as changed.
const FLUSH_ACCOUNTS: usize = 8192;
/// The most answers and facts that one flush copies from a snapshot, unless one answer has more.
const FLUSH_COPIES: usize = 32_768;
/// The wall clock is noted when it has moved this far against log time.
const CLOCK_TOLERANCE_MS: u64 = 200;
/// Replicas sign the log after each such span of log time, so a mirror may be this far behind a clock that stands.
const SIGNING_PERIOD_MS: u64 = 1000;
/// Shorter pauses of log time are routine, as after an election.
const LEAST_CLOCK_STOP: Duration = Duration::from_secs(5);

/// Writes an archive. Its caller waits only if the disk has fallen far behind.
pub struct Recorder {
    directory: PathBuf,
    writer: Writer,
    head: Head,
    /// Whether the state is as of [`Head::last_entry`]. After a restart it is older for a while.
    is_current: bool,
    /// Whether the last flush may have left changed accounts for the next.
    has_accounts_left: bool,
    models: Vec<Manifest>,
    /// The answers that may have changed since the last flush, and when each was settled.
    touched: BTreeMap<AnswerNo, Option<LogTime>>,
    /// The answers on which it may have become another's turn since then.
    played: BTreeSet<AnswerNo>,
    facts: Vec<(Option<LogTime>, Fact)>,
    fact_bytes: usize,
    flushed_at: (LogTime, Instant),
    /// When an entry last moved log time, or else when the archive was opened.
    advanced_at: Instant,
}

impl Recorder {
    /// Opens the archive in `directory`, or makes one. [`resume`](Self::resume) must come next.
    pub fn open(directory: &Path, genesis: &Genesis) -> Result<Self> {
        let (db, mark) = schema::open_to_write(directory, genesis)?;
        let head: Head = schema::single(&db, "head")?;
        Ok(Self {
            directory: directory.to_owned(),
            writer: Writer::start(db, mark)?,
            flushed_at: (head.now, Instant::now()),
            advanced_at: Instant::now(),
            head: Head { clock_stop: None, ..head },
            is_current: false,
            has_accounts_left: false,
            models: Vec::new(),
            touched: BTreeMap::new(),
            played: BTreeSet::new(),
            facts: Vec::new(),
            fact_bytes: 0,
        })
    }

    /// The index of the last entry that it has been given.
    pub fn last_index(&self) -> u64 {
        self.head.last_entry
    }

    /// All that has been handed to the writing thread.
    pub fn last_flush(&self) -> Flush {
        self.writer.latest()
    }

    /// Whether the last flush has left accounts or answers for later ones, which need no new entry.
    pub fn has_backlog(&self) -> bool {
        self.is_current && (self.has_accounts_left || !self.head.uncopied.is_empty())
    }

    /// Says that `state` is as of entry `index`, because it has been opened or taken from a snapshot.
    /// If the archive ends before that, it has a [`Gap`], and later flushes copy what the state has.
    pub fn resume(&mut self, index: u64, state: &mut dyn State) -> Result<()> {
        self.is_current = index >= self.head.last_entry;
        if index > self.head.last_entry {
            // What is touched but not yet written is read from the new state, like the rest.
            self.writer.latest().wait()?;
            let first_pending = Archive::open(&self.directory)?.first_pending()?;
            let start = self.head.first_to_copy(first_pending);
            let gap = Gap {
                first_entry: self.head.last_entry + 1,
                last_entry: index,
                began_at: self.head.now,
                ended_at: state.now(),
            };
            self.facts.push((None, Fact::Gap(gap)));
            self.head.uncopied = start..state::overview(state).counts.claimed;
            self.head.last_entry = index;
        }
        self.flush(state).map(drop)
    }

    /// Takes the next entry: its `batches`, its `events` and the `state` after it. An entry that the
    /// archive has already is ignored.
    pub fn record(
        &mut self,
        index: u64,
        batches: &[Batch],
        events: &[Event],
        state: &mut dyn State,
    ) -> Result<()> {
        self.is_current = index >= self.head.last_entry;
        let now = state.now();
        if index > self.head.last_entry {
            if now > self.head.now {
                self.advanced_at = Instant::now();
                self.head.clock_stop = None;
            }
            self.head.last_entry = index;
            self.head.now = now;
            self.gather(now, batches, events, state);
        }
        let (log_time, instant) = self.flushed_at;
        let is_due = now.since(log_time) >= FLUSH_INTERVAL_MS
            || self.fact_bytes >= FLUSH_BYTES
            || instant.elapsed() >= Duration::from_millis(FLUSH_INTERVAL_MS);
        if is_due { self.flush(state).map(drop) } else { Ok(()) }
    }

    fn gather(&mut self, now: LogTime, batches: &[Batch], events: &[Event], state: &dyn State) {
        let mut note = |fact: Fact| {
            self.fact_bytes += fact.bytes();
            self.facts.push((Some(now), fact));
        };
        for (answer, fact) in games::gather(batches, events, state) {
            self.played.insert(answer);
            note(Fact::Game(answer, fact));
        }
        for event in events {
            let answer = event.answer();
            if let Event::Demanded { .. } | Event::Settled { status: Status::Overturned(_), .. } =
                event
            {
                self.played.insert(answer);
            }
            match event {
                Event::Demanded { .. } | Event::Asserted { .. } | Event::Called { .. } => {}
                Event::Settled { .. } => _ = self.touched.insert(answer, Some(now)),
                _ => _ = self.touched.entry(answer).or_default(),
            }
        }
    }

    /// Says that the judge's wall clock read `unix_ms` at log time `at`.
    pub fn clock(&mut self, at: LogTime, unix_ms: u64) {
        let offset_ms = schema::integer(unix_ms) - schema::integer(at.0);
        let has_moved = |known: i64| known.abs_diff(offset_ms) > CLOCK_TOLERANCE_MS;
        if self.is_current && self.head.clock_offset_ms.is_none_or(has_moved) {
            self.head.clock_offset_ms = Some(offset_ms);
            self.facts.push((None, Fact::Clock { at, unix_ms }));
        }
    }

    /// Says that a replica which has a leader is at log time `now`. The leader also names the `cause` of a pause.
    pub fn hear_clock(&mut self, now: LogTime, cause: Option<&str>) {
        if now < self.head.now {
            return;
        }
        let span = self.advanced_at.elapsed();
        let has_stopped = now.since(self.head.now) < SIGNING_PERIOD_MS && span >= LEAST_CLOCK_STOP;
        let cause =
            cause.map(str::to_owned).or(self.head.clock_stop.take().and_then(|it| it.cause));
        self.head.clock_stop =
            has_stopped.then_some(ClockStop { span_ms: span.as_millis() as u64, cause });
    }

    /// Says that `replica` has signed the log up to entry `index`.
    pub fn signed(&mut self, replica: usize, index: u64) {
        if let Some(signature) = self.head.signatures.get_mut(replica) {
            *signature = Some(Signature { entry: index, heard_unix_ms: unix_ms() });
        }
    }

    /// Says that replicas have broken the rules. It is written at once, without what has been gathered
    /// since the last flush, so flush first.
    pub fn deviation(&mut self, what: Deviation) -> Result<Flush> {
        self.head.deviation = Some(what.clone());
        self.writer.send_deviation(what)
    }

    /// Takes the tokens of some [wanted](Archive::wanted) answers, which the caller has checked. With none,
    /// the judge has dropped them.
    pub fn keep_tokens(&mut self, fetched: Vec<(AnswerNo, Option<Tokens>)>) -> Result<Flush> {
        self.writer.send_tokens(fetched)
    }

    /// Takes some [wanted](Archive::wanted_proofs) step proofs, which the caller has held against their seals.
    pub fn keep_proofs(&mut self, fetched: FetchedProofs) -> Result<Flush> {
        self.writer.send_proofs(fetched)
    }

    /// Hands all that has been recorded to the writing thread. `state` must be the one that was last
    /// given. It must not become durable before the flush has, or a kill would leave a gap.
    pub fn flush(&mut self, state: &mut dyn State) -> Result<Flush> {
        let mut changes = Changes::default();
        if self.is_current {
            self.read(state, &mut changes);
        }
        self.flushed_at = (state.now(), Instant::now());
        self.head.written_unix_ms = unix_ms();
        changes.head = self.head.clone();
        self.writer.send(changes)
    }

    fn read(&mut self, state: &mut dyn State, changes: &mut Changes) {
        let overview = state::overview(state);
        changes.notes_totals = overview.counts != self.head.counts
            || self.facts.iter().any(|(_, fact)| matches!(fact, Fact::Clock { .. }));
        self.head.counts = overview.counts;
        self.head.now = overview.now;
        self.head.treasury = Some(state::treasury(state, &overview));
        let split =
            |it: Staffing| (Seats { taken: it.seats, waiting_audits: it.waiting }, it.frontier);
        (self.head.seats, self.head.frontiers) =
            state::staffing(state).into_iter().map(split).unzip();
        let models = state::models(state);
        if models != self.models {
            changes.models.clone_from(&models);
            self.models = models;
        }
        let accounts = state.changed_accounts(FLUSH_ACCOUNTS);
        self.has_accounts_left = accounts.len() == FLUSH_ACCOUNTS;
        changes.accounts = accounts.into_iter().map(Account::from).collect();
        while let Some(answer) = state.nth_publication(self.head.publications) {
            self.touched.entry(answer).or_default();
            self.head.publications += 1;
        }
        for (answer, settled_at) in std::mem::take(&mut self.touched) {
            // Only a copy may tell of an answer that was settled in a gap, since it brings the games too.
            let awaits_copy = settled_at.is_none() && self.head.uncopied.contains(&answer.0);
            let view = state::answer(state, answer, u64::MAX)
                .filter(|view| !awaits_copy || view.status == Status::Pending);
            let start = view.as_ref().and_then(|view| state::start(state, view));
            let is_public = view.as_ref().is_some_and(|view| view.is_public);
            changes.dropped_texts.extend((is_public && start.is_none()).then_some(answer));
            self.facts.extend(start.map(|fact| (None, fact)));
            changes.answers.extend(view.zip(Some(settled_at)));
        }
        let played = std::mem::take(&mut self.played).into_iter();
        changes.next_moves = played.map(|answer| (answer, state.next_move(answer))).collect();
        changes.facts = std::mem::take(&mut self.facts);
        self.fact_bytes = 0;

        // The newest go first, and none while the disk has other work waiting.
        let size = |changes: &Changes| changes.copies.len() + changes.facts.len();
        let most = if self.writer.is_idle() { size(changes) + FLUSH_COPIES } else { 0 };
        while size(changes) < most
            && let Some(answer) = self.head.uncopied.next_back()
        {
            copying::copy(state, AnswerNo(answer), changes);
        }
        let turns = changes.next_moves.iter();
        self.played
            .extend(turns.filter_map(|&(answer, next)| next?.is_provisional.then_some(answer)));
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
