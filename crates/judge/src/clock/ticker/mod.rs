//! The tick rule: when a leader may advance log time, and by how much.
//!
//! Deadlines are in log time, so it must pass only while parties can be heard. Nothing here tries
//! to detect an outage as it happens. Log time moves only by entries that commit, a little each. A
//! tick that has had time to come back and has not holds up the next, so whatever stops commits stops
//! the clock. On one site that leaves one tick in flight, and between sites a round trip's worth.
//!
//! Commits show only that the leader can call a quorum. A batch needs the other direction too, so each
//! time that a quorum has [called the leader](crate::clock::path_probe), it is trusted with a little more log time.

#[cfg(test)]
mod model;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// When a tick is this late, clients have gone looking for another replica.
const STALL: Duration = Duration::from_millis(1000);
/// How long a new or stalled leader leaves them to come back before it counts time again.
const GRACE: Duration = Duration::from_millis(500);
/// Further than this, log time runs slow. A sender's least credit would not keep up with it.
const LONGEST_DISTANCE: Duration = Duration::from_millis(200);
/// How much log time may pass after a quorum has called. It is counted in log time, so a judge that
/// is slow in everything is not slowed further. It is also long enough for followers whose calls go
/// unanswered to [notice](tollgate_protocol::GameParams::tolerated_lag_ms) before the clock stops.
const TRUST_MS: u64 = 900;

/// More than a leader's ticks can add up to after one that is still in flight. The margin is twofold.
pub fn most_in_flight_ms(max_step_ms: u64) -> u64 {
    2 * (LONGEST_DISTANCE.as_millis() as u64 + max_step_ms)
}

/// Decides a replica's ticks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ticker {
    max_step_ms: u64,
    leader_term: Option<LeaderTerm>,
    /// When each tick in flight was proposed. They outlive a leader term, so that
    /// [`Ticker::handle_settled`] is never about an earlier tick.
    in_flight: VecDeque<Instant>,
    distance: Duration,
    /// Whether the last tick to settle took about as long as the distance explains.
    is_prompt: bool,
    /// What is left of [`TRUST_MS`].
    trust_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct LeaderTerm {
    term: u64,
    /// Time before this has been ticked for, or written off.
    counted: Instant,
    /// Whether `counted` is the end of a grace. One grace never leads to another, or a judge that
    /// was always slow would never tick.
    graced: bool,
}

impl Ticker {
    /// `max_step_ms` is the most that one tick adds, and so the most that a stall can cost beyond
    /// one round trip.
    pub fn new(max_step_ms: u64) -> Self {
        Self {
            max_step_ms,
            leader_term: None,
            in_flight: VecDeque::new(),
            distance: Duration::ZERO,
            is_prompt: false,
            trust_ms: 0,
        }
    }

    /// A quorum has called this replica, as their leader.
    pub fn handle_quorum_call(&mut self) {
        self.trust_ms = TRUST_MS;
    }

    /// Whether a quorum has called lately enough for another tick.
    pub fn is_trusted(&self) -> bool {
        self.trust_ms > 0
    }

    /// The network takes at least `distance` to reach a quorum and come back.
    pub fn handle_distance(&mut self, distance: Duration) {
        self.distance = distance.min(LONGEST_DISTANCE);
    }

    /// The step in milliseconds of a tick to propose now, if one is due.
    ///
    /// `leading` is the term in which this replica leads. `oldest_waiting` is when the oldest batch
    /// that may not be refused, and is not yet in the log, was admitted. A tick waits behind those
    /// admitted before it fell due and no others, so a flood can slow the clock but not stop it.
    ///
    /// Propose the tick once and on this replica only: a copy would count the same time twice.
    pub fn poll(
        &mut self,
        now: Instant,
        leading: Option<u64>,
        oldest_waiting: Option<Instant>,
    ) -> Option<u64> {
        self.leader_term = leading.map(|term| {
            self.leader_term
                .filter(|leader_term| leader_term.term == term)
                .unwrap_or(LeaderTerm::graced(term, now))
        });
        if leading.is_none() {
            self.trust_ms = 0;
        }
        let is_under_way = |&oldest: &Instant| self.is_prompt && now < oldest + self.distance;
        let is_clear = self.in_flight.front().is_none_or(is_under_way) && self.is_trusted();
        let leader_term = self.leader_term.as_mut().filter(|_| is_clear)?;
        let elapsed = now.saturating_duration_since(leader_term.counted);
        if elapsed > STALL + Duration::from_millis(self.max_step_ms) && !leader_term.graced {
            *leader_term = LeaderTerm::graced(leader_term.term, now);
            return None;
        }
        // Half the cap, so that log time keeps up even when every tick is late by as much again.
        let due = leader_term.counted + Duration::from_millis(self.max_step_ms.div_ceil(2));
        if now < due || oldest_waiting.is_some_and(|admitted| admitted <= due) {
            return None;
        }
        // The part of a millisecond left over is carried, or log time would run slow.
        let left_over = Duration::from_nanos(u64::from(elapsed.subsec_nanos() % 1_000_000));
        *leader_term =
            LeaderTerm { term: leader_term.term, counted: now - left_over, graced: false };
        self.in_flight.push_back(now);
        let step_ms = elapsed.as_millis().min(self.max_step_ms.into()) as u64;
        self.trust_ms = self.trust_ms.saturating_sub(step_ms);
        Some(step_ms)
    }

    /// The oldest tick in flight has been applied, or has failed.
    ///
    /// After a slow one, ticks go singly. Batches are as slow then, and a party that can get only two
    /// through in that time must not be charged more than a tick for them.
    pub fn handle_settled(&mut self, now: Instant) {
        let allowed = 2 * self.distance + Duration::from_millis(self.max_step_ms);
        self.is_prompt = self.in_flight.pop_front().is_some_and(|at| now <= at + allowed);
    }
}

impl LeaderTerm {
    fn graced(term: u64, now: Instant) -> Self {
        Self { term, counted: now + GRACE, graced: true }
    }
}
