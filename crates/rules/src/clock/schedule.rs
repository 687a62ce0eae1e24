//! The reference schedule: when a server that has exactly its declared speed, and is never cut off,
//! would be done with all that has been demanded of it.
//!
//! A backlog says nothing of how long it has been owed. So a server that sits on its moves is given
//! the time for them again in every round. The schedule gives it once: it runs on whether or not the
//! server moves, and so also through each response window.
//!
//! An honest server trails the schedule by its cut-offs, and stays behind until the schedule idles.
//! So what an answer spends of its allowance comes off its deadlines only as that happens.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::Allowance;
use tollgate_protocol::{LogTime, Speed, Work};

use crate::clock::effort::Effort;

/// One server's.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(super) struct Schedule {
    busy_until_us: u64,
    /// How long it has had nothing to do, in all.
    idle_us: u64,
    /// One move is computed while another is delivered. This is the most that any one move has saved by that.
    overlap: Work,
}

/// How far an honest server may trail its schedule, for all that one answer's moves have shown.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(super) struct Lag {
    /// The schedule's idle time at which the server will have caught up.
    made_up_at_idle_us: u64,
}

/// The moves of a volunteer's challenges that are demanded later, because its schedule was full.
///
/// A defence's deadline allows for every move that was demanded before it. So a false volunteer could buy
/// any delay by challenging its cheater's other lies, at no cost, since it wins those games. To refuse the
/// challenges or to cut the deadline would harm an honest watcher. A move that has no clock yet harms nobody.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Postponed {
    last_turn_us: u64,
}

impl Postponed {
    /// When one more move will be demanded. They come at half of the party's speed, so the schedule drains.
    pub fn next_turn(&mut self, now: LogTime, effort: Effort, speed: Speed) -> LogTime {
        let time_us = speed.time_for(effort.computing).max(effort.delivery).0.saturating_mul(2);
        self.last_turn_us = self.last_turn_us.max(micros(now.0)).saturating_add(time_us);
        LogTime(self.last_turn_us / 1000)
    }
}

impl Schedule {
    pub fn is_busy_after(&self, time: LogTime) -> bool {
        self.busy_until_us > micros(time.0)
    }

    /// The server owes nothing, however soon that has come about.
    pub fn clear(&mut self, now: LogTime) {
        self.busy_until_us = self.busy_until_us.min(micros(now.0));
        self.overlap = Work(0);
    }

    /// Adds a move that is demanded `now`, at the slower of its two stages.
    pub fn add(&mut self, now: LogTime, effort: Effort, speed: Speed) {
        let computing = speed.time_for(effort.computing);
        let time_us = computing.max(effort.delivery).0;
        // A server that is never idle must make up for a cut-off as fast as its allowance grows back.
        let time_us = time_us.saturating_add(time_us.div_ceil(Allowance::REFILL_RATIO - 1));
        self.idle_us = self.idle_us_at(now);
        self.busy_until_us = self.busy_until_us.max(micros(now.0)).saturating_add(time_us);
        self.overlap = self.overlap.max(computing.min(effort.delivery));
    }

    /// A move has been late, and its server may be as much as `behind_ms` behind.
    pub fn fall_behind(&self, now: LogTime, behind_ms: u64, lag: &mut Lag) {
        let made_up_at_idle_us = self.idle_us_at(now).saturating_add(micros(behind_ms));
        lag.made_up_at_idle_us = lag.made_up_at_idle_us.max(made_up_at_idle_us);
    }

    /// When an honest server would be done with the newest move, whose answer has so much allowance left.
    pub fn done_at(&self, allowance_ms: u64, lag: Lag) -> LogTime {
        let lag_us = lag.made_up_at_idle_us.saturating_sub(self.idle_us).max(micros(allowance_ms));
        let done_us = self.busy_until_us.saturating_add(self.overlap.0).saturating_add(lag_us);
        // A sum that has saturated bounds nothing.
        LogTime(if done_us == u64::MAX { u64::MAX } else { done_us.div_ceil(1000) })
    }

    fn idle_us_at(&self, now: LogTime) -> u64 {
        self.idle_us.saturating_add(micros(now.0).saturating_sub(self.busy_until_us))
    }
}

fn micros(ms: u64) -> u64 {
    ms.saturating_mul(1000)
}
