//! Limits on the pauses that parties or followers could provoke on purpose.
//!
//! Each budget is asked whenever its signal arrives, and says whether to pause until the next.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{GameParams, LogTime};
use tollgate_wire::REPLICAS;

use super::followers::Laggards;
use super::presence::{Headcount, SWEEP, Silence};

/// How long the clock may still pause for absent parties.
///
/// An **outage** is a time in which more bonded parties are absent than present. The fault is then
/// more likely the judge's than theirs. But a crowd can feign one by falling silent.
///
/// - Only a new silence begins an outage, and no departure does. So a market that everybody has
///   left still settles.
/// - Guests cost nothing, so all of them together outweigh just one absence.
/// - It is the judge's, and not one leader's. Followers keep a copy of the leader's [`OutageRecord`].
pub struct OutageBudget {
    /// For when some parties are present, and kept waiting. It is as long as a party's allowance.
    partial: Bucket,
    /// For when none is. It is as long as a challenge window too.
    total: Bucket,
    /// How much longer the pause lasts after the outage, for the remaining parties to reconnect.
    grace: Duration,
    /// The grace that an outage had earned under the last leader. An election takes nothing from it.
    inherited_grace: Duration,
    silences: BTreeSet<Silence>,
    is_outage: bool,
    is_total: bool,
    is_pausing: bool,
    updated_at: Instant,
}

/// What the next leader must know of an [`OutageBudget`].
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct OutageRecord {
    partial_spent_ms: u64,
    total_spent_ms: u64,
    grace_ms: u64,
    is_outage: bool,
}

struct Bucket {
    size: Duration,
    spent: Duration,
}

impl OutageBudget {
    pub const LONGEST_GRACE: Duration = Duration::from_secs(3);
    /// Even in a market with short windows, a pause must outlast a mistake at a router.
    const LEAST: Duration = Duration::from_secs(60);
    /// The budget grows back by one part in so many of the time for which the clock runs.
    const REFILL: u32 = 10;
    /// A longer gap between headcounts is a stall of the judge's or a jump of its clock, and is not spent.
    const LONGEST_GAP: Duration = Duration::from_secs(1);

    pub fn new(params: &GameParams, now: Instant) -> Self {
        let bucket = |size| Bucket { size, spent: Duration::ZERO };
        let allowance = Duration::from_millis(params.allowance_ms).max(Self::LEAST);
        let window = Duration::from_millis(params.challenge_window_ms).max(10 * Self::LEAST);
        Self {
            partial: bucket(allowance),
            total: bucket(allowance.max(window)),
            grace: Duration::ZERO,
            inherited_grace: Duration::ZERO,
            silences: BTreeSet::new(),
            is_outage: false,
            is_total: false,
            is_pausing: false,
            updated_at: now,
        }
    }

    pub fn pauses(&mut self, now: Instant, headcount: Headcount) -> bool {
        let Headcount { present, absent, has_guests, silences } = headcount;
        let passed = now - std::mem::replace(&mut self.updated_at, now);
        if self.is_pausing {
            self.bucket().spent += passed.min(Self::LONGEST_GAP);
        } else {
            for bucket in [&mut self.partial, &mut self.total] {
                bucket.spent = bucket.spent.min(bucket.size).saturating_sub(passed / Self::REFILL);
            }
        }
        let are_most_absent = absent > present.max(has_guests.into());
        self.is_outage = are_most_absent && (self.is_outage || !silences.is_subset(&self.silences));
        self.is_total = self.is_outage && present == 0;
        self.silences = silences;
        // A moment's silence earns only a moment's grace.
        self.grace = match self.is_outage && self.is_pausing {
            true => (self.grace + passed).min(Self::LONGEST_GRACE),
            false => self.grace.saturating_sub(passed),
        };
        if self.is_outage {
            self.grace = self.grace.max(std::mem::take(&mut self.inherited_grace));
        }
        let is_left = self.bucket().spent + SWEEP <= self.bucket().size;
        self.is_pausing = is_left && (self.is_outage || !self.grace.is_zero());
        self.is_pausing
    }

    pub fn record(&self) -> OutageRecord {
        OutageRecord {
            partial_spent_ms: self.partial.spent.as_millis() as u64,
            total_spent_ms: self.total.spent.as_millis() as u64,
            grace_ms: self.grace.max(self.inherited_grace).as_millis() as u64,
            is_outage: self.is_outage || !self.inherited_grace.is_zero(),
        }
    }

    /// Takes up the leader's `record`, in place of what this follower had.
    pub fn inherit(&mut self, now: Instant, record: OutageRecord) {
        self.partial.spent = Duration::from_millis(record.partial_spent_ms).min(self.partial.size);
        self.total.spent = Duration::from_millis(record.total_spent_ms).min(self.total.size);
        self.grace = Duration::from_millis(record.grace_ms).min(Self::LONGEST_GRACE);
        self.inherited_grace = if record.is_outage { self.grace } else { Duration::ZERO };
        self.updated_at = now;
    }

    /// The clock runs, so any earlier leader's outage is over.
    pub fn handle_tick(&mut self) {
        self.inherited_grace = Duration::ZERO;
    }

    fn bucket(&mut self) -> &mut Bucket {
        if self.is_total { &mut self.total } else { &mut self.partial }
    }
}

/// How long the clock may still pause for replicas that are behind.
///
/// Any two replicas may be faulty, and must not stop the other three. So the
/// clock waits for one or two only while they keep serving, and they can slow it only to a tenth of
/// its pace. It waits for three without limit.
pub struct LagBudget {
    left: Duration,
    is_spending: bool,
    updated: (Instant, LogTime),
}

impl LagBudget {
    /// Each part of log time that passes earns so many parts of pause.
    const PAUSED_PER_RUN: u32 = 9;
    /// After a second, the ticker would take a pause for a stall and add a grace.
    const LONGEST_PAUSE: Duration = Duration::from_millis(800);

    pub fn new(now: Instant) -> Self {
        Self { left: Self::LONGEST_PAUSE, is_spending: false, updated: (now, LogTime(0)) }
    }

    pub fn pauses(&mut self, now: Instant, log_time: LogTime, laggards: Laggards) -> bool {
        let (then, log_then) = std::mem::replace(&mut self.updated, (now, log_time));
        let spent = if self.is_spending { now - then } else { Duration::ZERO };
        let earned = Duration::from_millis(log_time.since(log_then)) * Self::PAUSED_PER_RUN;
        self.left = (self.left + earned).saturating_sub(spent).min(Self::LONGEST_PAUSE);
        self.is_spending = laggards.busy > 0 && !self.left.is_zero();
        self.is_spending || laggards.all > REPLICAS / 2
    }
}

/// The bonded parties that wait for a connection slot at one port, and that no replica serves. Each has a
/// **turn**: a time from which it gets in when it next asks.
#[derive(Clone, Copy, Debug)]
pub struct SlotQueue {
    /// How many bonded parties' connections have ever been closed for want of memory.
    pub evictions: u64,
    /// Whether a party has lately been turned away.
    pub is_awaited: bool,
    /// The earliest turn that its party may yet come to take.
    pub first_turn: Option<Instant>,
    /// The latest turn that has been given.
    pub last_turn: Instant,
    /// Whether a party that asked now would get in at once.
    pub has_room: bool,
    /// A party that has no slot asks again well within this.
    pub retry_within: Duration,
}

/// Lets a crowd of bonded parties slow the clock, but not stop it.
///
/// While parties do not fit, log time advances in **rounds** of at most a quarter of a response
/// window. Each round begins with a pause, until every party that was waiting could take its turn.
/// Those who come later wait for the next round.
///
/// A port that has room again keeps nobody out, but a party that it refused may still be trying the other
/// replicas. The round's log time is then spread over that pause, so the clock runs slow and does not stop.
pub struct CrowdRounds {
    round_ms: u64,
    round: Option<Round>,
    evictions: u64,
    quiet_polls: u32,
}

#[derive(Default)]
struct Round {
    began: LogTime,
    polls: u32,
    /// In how many of those the port had room. Each lets its part of the round pass.
    roomy_polls: u32,
    /// Whether a party has been evicted for want of memory, so that free slots show no room.
    lacks_memory: bool,
    /// Whether a party that it waits for may yet come.
    is_waiting: bool,
    /// The last turn that it waits for. That is fixed once everybody has had the time to ask for one.
    last_turn: Option<Instant>,
}

impl CrowdRounds {
    /// Polls are counted in place of time, since no party can get in while the port is stalled.
    pub const POLL: Duration = Duration::from_millis(50);
    /// For how many polls the clock waits for an evicted party to reconnect.
    pub const RECONNECT_POLLS: u32 = 10;
    /// A party can be outside for two rounds. A server that is in the middle of a sale has only 10 s in
    /// which to file its claim, however long the response window is.
    const LONGEST_ROUND_MS: u64 = 2500;

    pub fn new(params: &GameParams) -> Self {
        let round_ms = (params.response_window_ms / 4).min(Self::LONGEST_ROUND_MS);
        Self { round_ms, round: None, evictions: 0, quiet_polls: Self::RECONNECT_POLLS }
    }

    pub fn pauses(&mut self, log_time: LogTime, queue: SlotQueue) -> bool {
        let has_evicted = std::mem::replace(&mut self.evictions, queue.evictions) < queue.evictions;
        let is_crowded = has_evicted || queue.is_awaited;
        self.quiet_polls = if is_crowded { 0 } else { self.quiet_polls.saturating_add(1) };
        let is_quiet = self.quiet_polls >= Self::RECONNECT_POLLS;
        let is_spent = |round: &Round| log_time.since(round.began) >= self.round_ms;
        self.round.take_if(|round| is_spent(round) && (is_quiet || !round.is_waiting));
        if is_quiet {
            return false;
        }
        let round = self.round.get_or_insert(Round { began: log_time, ..Round::default() });
        round.is_waiting = Self::POLL * round.polls < queue.retry_within || {
            let last_turn = *round.last_turn.get_or_insert(queue.last_turn);
            queue.first_turn.is_some_and(|turn| turn <= last_turn)
        };
        round.polls += 1;
        round.lacks_memory |= has_evicted;
        round.roomy_polls += u32::from(queue.has_room && !round.lacks_memory);
        let part = (Self::POLL * round.roomy_polls).div_duration_f64(queue.retry_within).min(1.0);
        round.is_waiting && log_time.since(round.began) as f64 >= part * self.round_ms as f64
    }
}
