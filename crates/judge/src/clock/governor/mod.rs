//! The one place that decides whether log time advances.
//!
//! Each pause has a starting time, and holds back only the ticks that fall due after it. So pauses
//! that keep beginning and ending can slow the clock, but cannot stop it between them.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tollgate_protocol::{GameParams, LogTime};

use super::budgets::{CrowdRounds, LagBudget, OutageBudget, SlotQueue};
use super::followers::Laggards;
use super::pause::Pause;
use super::presence::Headcount;
use super::ticker::Ticker;

/// The clock runs for this long into a leader's attempt to connect to its own port.
const SELF_DIAL_TIMEOUT: Duration = Duration::from_millis(300);

/// Tells a replica's ports for parties apart.
pub type PortId = usize;

/// What the governor can be told. Each signal stands until the next of its kind.
pub enum Signal {
    /// The term in which this replica leads, if it does.
    Leading(Option<u64>),
    /// The least time in which the leader can hear back from a quorum.
    QuorumDistance(Duration),
    /// When a quorum of followers had last probed this replica.
    QuorumProbedAt(Option<Instant>),
    /// The oldest tick in flight has been applied, or has failed.
    TickSettled,
    /// When the oldest batch was admitted that is owed service and is not yet in the log.
    OldestQueuedMove(Option<Instant>),
    /// How many followers are behind, at this log time.
    Laggards(LogTime, Laggards),
    /// How many bonded parties are heard, and how many are missed.
    Headcount(Headcount),
    /// Whether this replica is trying to connect to its own port.
    SelfDial(PortId, bool),
    /// Who waits for a connection slot, at this log time. It is due every [`CrowdRounds::POLL`].
    Slots(PortId, LogTime, SlotQueue),
    /// Whether the port reads buyers' requests more slowly than they are guaranteed.
    BuyersUnread(PortId, bool),
}

/// Decides a replica's ticks, and knows why it withholds them.
pub struct Governor {
    params: GameParams,
    ticker: Ticker,
    quorum_probed_at: Option<Instant>,
    /// The budgets are separate, so that a crowd cannot use up the time that an outage needs.
    outage: OutageBudget,
    lag: LagBudget,
    crowds: BTreeMap<PortId, CrowdRounds>,
    /// The starting time of each pause, by its reason and the port that it concerns, if any.
    pauses: BTreeMap<(Pause, Option<PortId>), Instant>,
    updated_at: Instant,
    paused_for: [Duration; Pause::ALL.len()],
    lag_pauses: u64,
}

impl Governor {
    pub fn new(params: GameParams, now: Instant) -> Self {
        Self {
            params,
            ticker: Ticker::new(params.max_tick_ms),
            quorum_probed_at: None,
            outage: OutageBudget::new(&params, now),
            lag: LagBudget::new(now),
            crowds: BTreeMap::new(),
            pauses: BTreeMap::new(),
            updated_at: now,
            paused_for: Default::default(),
            lag_pauses: 0,
        }
    }

    pub fn handle(&mut self, now: Instant, signal: Signal) {
        self.count_paused_time(now);
        match signal {
            Signal::Leading(term) => {
                self.ticker.handle_leading(now, term);
                self.pauses.retain(|&(_, port), _| term.is_some() || port.is_some());
            }
            Signal::QuorumDistance(distance) => self.ticker.handle_distance(distance),
            Signal::QuorumProbedAt(at) => {
                if std::mem::replace(&mut self.quorum_probed_at, at) != at {
                    self.ticker.handle_quorum_probe();
                }
            }
            Signal::TickSettled => self.ticker.handle_settled(now),
            Signal::OldestQueuedMove(admitted_at) => {
                self.pauses.remove(&(Pause::QueuedMoves, None));
                self.set(Pause::QueuedMoves, None, admitted_at);
            }
            Signal::Laggards(log_time, laggards) => {
                let pauses = self.lag.pauses(now, log_time, laggards);
                let is_new = pauses && !self.pauses.contains_key(&(Pause::FollowerLag, None));
                self.lag_pauses += u64::from(is_new);
                self.set(Pause::FollowerLag, None, pauses.then_some(now));
            }
            Signal::Headcount(headcount) => {
                let pauses = self.outage.pauses(now, headcount);
                self.set(Pause::PartiesAbsent, None, pauses.then_some(now));
            }
            Signal::SelfDial(port, is_dialling) => {
                let overdue_at = is_dialling.then_some(now + SELF_DIAL_TIMEOUT);
                self.set(Pause::PortUnreachable, Some(port), overdue_at);
            }
            Signal::Slots(port, log_time, queue) => {
                let crowd = self.crowds.entry(port).or_insert(CrowdRounds::new(&self.params));
                let pauses = crowd.pauses(log_time, queue);
                self.set(Pause::PortCrowded, Some(port), pauses.then_some(now));
            }
            Signal::BuyersUnread(port, is_behind) => {
                self.set(Pause::BuyersUnread, Some(port), is_behind.then_some(now));
            }
        }
    }

    /// The step in milliseconds of a tick to propose now, if one is due and nothing holds it back.
    ///
    /// Propose the tick once and on this replica only: a copy would count the same time twice.
    pub fn poll_tick(&mut self, now: Instant) -> Option<u64> {
        self.count_paused_time(now);
        self.ticker.poll(now, self.pauses.values().copied().min())
    }

    /// Why log time is held back, as of the last signal. None while it runs, and on a follower.
    pub fn pause(&self) -> Option<Pause> {
        Pause::ALL.into_iter().find(|&reason| self.applies(reason))
    }

    /// For how long in all `reason` has applied. Overlapping pauses each count in full.
    pub fn paused_for(&self, reason: Pause) -> Duration {
        self.paused_for[reason as usize]
    }

    /// How many pauses for [`Pause::FollowerLag`] have begun.
    pub fn lag_pauses(&self) -> u64 {
        self.lag_pauses
    }

    /// Begins a pause at `from`, unless it has begun already. None ends it.
    fn set(&mut self, reason: Pause, port: Option<PortId>, from: Option<Instant>) {
        match from {
            Some(from) => _ = self.pauses.entry((reason, port)).or_insert(from),
            None => _ = self.pauses.remove(&(reason, port)),
        }
    }

    fn applies(&self, reason: Pause) -> bool {
        let now = self.updated_at;
        let Some(due_at) = self.ticker.due_at() else { return false };
        let began_by = |at| self.pauses.iter().any(|(key, &from)| key.0 == reason && from <= at);
        match reason {
            Pause::Grace => self.ticker.is_in_grace(now),
            Pause::NoQuorumProbe => !self.ticker.is_trusted() && !self.ticker.is_in_grace(now),
            // Every tick waits briefly for these two, which counts only once log time is lost by it.
            Pause::QueuedMoves => self.ticker.is_late(now) && began_by(due_at),
            Pause::SlowCommits => {
                // With no other cause, the proposer has too much in flight to ask for a tick.
                let has_no_other_cause = self.pauses.is_empty() && self.ticker.is_trusted();
                self.ticker.is_late(now) && (self.ticker.awaits_commit(now) || has_no_other_cause)
            }
            _ => began_by(now),
        }
    }

    fn count_paused_time(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.updated_at);
        for reason in Pause::ALL {
            if !passed.is_zero() && self.applies(reason) {
                self.paused_for[reason as usize] += passed;
            }
        }
        self.updated_at += passed;
    }
}
