//! The one place that decides whether log time advances.
//!
//! Each pause has a starting time, and holds back only the ticks that fall due after it. So pauses
//! that keep beginning and ending can slow the clock, but cannot stop it between them.
//!
//! A pause for the leader's own port or queue has no budget that would let the clock run, since parties
//! are then shut out. A leader that they keep from ticking is **blocked**, and must give way instead.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tollgate_protocol::{GameParams, LogTime};

use super::budgets::{CrowdRounds, LagBudget, OutageBudget, OutageRecord, SlotQueue};
use super::followers::Laggards;
use super::pause::Pause;
use super::presence::Headcount;
use super::ticker::Ticker;

/// So much log time passes in a leader's attempt to connect to its own port. By real time, a judge that
/// is slow in everything would stop its clock at every attempt, however little that had cost a party.
/// Before a leader's first tick it is real time all the same, or each election would add as much.
const SELF_DIAL_MS: u64 = 300;
/// A longer gap between signals counts as this much of being blocked, since the process was not running.
const LONGEST_BLOCKED_STEP: Duration = Duration::from_millis(100);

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
    /// Whether any batch with a deadline is queued, or proposed and not yet applied.
    MovesWaiting(bool),
    /// How many followers are behind, at this log time.
    Laggards(LogTime, Laggards),
    /// How many bonded parties are heard, and how many are missed.
    Headcount(Headcount),
    /// What the leader has told this follower of its pauses for absent parties.
    LeadersOutages(OutageRecord),
    /// Whether this replica is trying to connect to its own port.
    SelfDial(PortId, bool),
    /// Who waits for a connection slot, at this log time. It is due every [`CrowdRounds::POLL`].
    Slots(PortId, LogTime, SlotQueue),
    /// Whether the port reads buyers' requests more slowly than they are guaranteed.
    BuyersUnread(PortId, bool),
    /// The same for bonded parties, any of whose unread bytes may be a move.
    MovesUnread(PortId, bool),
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
    /// When each attempt to connect began, and how much more log time may pass in it.
    dials: BTreeMap<PortId, (Instant, u64)>,
    leading: Option<u64>,
    /// Whether there has been a tick since `leading` changed.
    has_ticked: bool,
    /// The starting time of each pause, by its reason and the port that it concerns, if any.
    pauses: BTreeMap<(Pause, Option<PortId>), Instant>,
    updated_at: Instant,
    paused_for: [Duration; Pause::ALL.len()],
    lag_pauses: u64,
    blocked_for: Duration,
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
            dials: BTreeMap::new(),
            leading: None,
            has_ticked: false,
            pauses: BTreeMap::new(),
            updated_at: now,
            paused_for: Default::default(),
            lag_pauses: 0,
            blocked_for: Duration::ZERO,
        }
    }

    pub fn handle(&mut self, now: Instant, signal: Signal) {
        self.count_paused_time(now);
        match signal {
            Signal::Leading(term) => {
                self.has_ticked &= std::mem::replace(&mut self.leading, term) == term;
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
            Signal::MovesWaiting(has_moves) => self.ticker.handle_moves(has_moves),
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
            Signal::LeadersOutages(record) => self.outage.inherit(now, record),
            Signal::SelfDial(port, true) => {
                _ = self.dials.entry(port).or_insert((now, SELF_DIAL_MS))
            }
            Signal::SelfDial(port, false) => {
                self.dials.remove(&port);
                self.set(Pause::PortUnreachable, Some(port), None);
            }
            Signal::Slots(port, log_time, queue) => {
                let crowd = self.crowds.entry(port).or_insert(CrowdRounds::new(&self.params));
                let pauses = crowd.pauses(log_time, queue);
                self.set(Pause::PortCrowded, Some(port), pauses.then_some(now));
            }
            Signal::BuyersUnread(port, is_behind) => {
                self.set(Pause::BuyersUnread, Some(port), is_behind.then_some(now));
            }
            Signal::MovesUnread(port, is_behind) => {
                self.set(Pause::QueuedMoves, Some(port), is_behind.then_some(now));
            }
        }
    }

    /// The step in milliseconds of a tick to propose now, if one is due and nothing holds it back.
    ///
    /// Propose the tick once and on this replica only: a copy would count the same time twice.
    pub fn poll_tick(&mut self, now: Instant) -> Option<u64> {
        self.count_paused_time(now);
        for (&port, &(began_at, _)) in self.dials.iter().filter(|_| !self.has_ticked) {
            let overdue_at = began_at + Duration::from_millis(SELF_DIAL_MS);
            self.pauses.entry((Pause::PortUnreachable, Some(port))).or_insert(overdue_at);
        }
        let step_ms = self.ticker.poll(now, self.pauses.values().copied().min())?;
        self.has_ticked = true;
        self.outage.handle_tick();
        self.blocked_for = Duration::ZERO;
        for (&port, (_, left_ms)) in &mut self.dials {
            *left_ms = left_ms.saturating_sub(step_ms);
            if *left_ms == 0 {
                self.pauses.entry((Pause::PortUnreachable, Some(port))).or_insert(now);
            }
        }
        Some(step_ms)
    }

    /// For how long this leader's own port or queue has held back a tick that it could otherwise commit.
    pub fn blocked_for(&self) -> Duration {
        self.blocked_for
    }

    /// Why log time is held back, as of the last signal. None while it runs, and on a follower.
    pub fn pause(&self) -> Option<Pause> {
        Pause::ALL.into_iter().find(|&reason| self.applies(reason))
    }

    /// What followers must be told, in case one of them leads next.
    pub fn outages(&self) -> OutageRecord {
        self.outage.record()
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
        let is_own = |reason| matches!(reason, Pause::PortUnreachable | Pause::QueuedMoves);
        let is_blocked = self.ticker.due_at().is_some()
            && self.pauses.keys().any(|key| is_own(key.0))
            && !self.ticker.awaits_commit(self.updated_at);
        let blocked_for = self.blocked_for + passed.min(LONGEST_BLOCKED_STEP);
        self.blocked_for = if is_blocked { blocked_for } else { Duration::ZERO };
        self.updated_at += passed;
    }
}
