//! Log time must all but stand still while a fault of the judge's keeps parties from being heard.
//!
//! Each such fault comes with an [`Obstacle`], which says how much log time may still pass. The limits
//! follow from the documented thresholds. What a leader says of its own clock is only counted.

use tollgate_judge::{Pause, Status};

use super::require;
use crate::scenario::Kind;
use crate::world::{Node, Obstacle, World};

/// The ticks that may be in flight as an obstacle begins, or that its signal takes to arrive.
const SPARE_TICKS: u64 = 4;
/// A new leader waits half a second. This much of it is sure to come after a survey has seen it lead.
const GRACE_MS: u64 = 420;
/// The ticks that the leader before it may have left in flight.
const INHERITED_TICKS: u64 = 2;

#[derive(Default)]
pub struct Pauses {
    surveyed_at_ms: u64,
    /// How much more log time has passed than the present obstacle's pace allows.
    excess_ms: u64,
    term: u64,
    elected_at_ms: u64,
    passed_in_term_ms: u64,
    reported: Option<Pause>,
}

impl Pauses {
    /// `passed_ms` of log time have passed since the last call.
    pub fn check(&mut self, world: &World, leader: Option<&(Node, Status)>, passed_ms: u64) {
        let now_ms = world.now_ms();
        let true_ms = now_ms - std::mem::replace(&mut self.surveyed_at_ms, now_ms);
        let tick_ms = world.scenario.genesis.settings.max_tick_ms;
        let obstacle = world.conditions.lock().obstacle;
        let record = &mut world.history.lock().story;

        let applies = |it: &Obstacle| it.at.is_none_or(|at| leader.is_some_and(|it| it.0 == at));
        match obstacle.filter(applies) {
            Some(Obstacle { what, noticing_ms, pace_percent, .. }) => {
                let earned_ms = true_ms * pace_percent / 100;
                self.excess_ms = (self.excess_ms + passed_ms).saturating_sub(earned_ms);
                let excess_ms = self.excess_ms;
                require!(
                    record,
                    LogTime,
                    excess_ms <= noticing_ms + SPARE_TICKS * tick_ms,
                    "{excess_ms} ms of log time too many have passed while {what}"
                );
            }
            None => self.excess_ms = 0,
        }

        let Some((node, status)) = leader else { return };
        self.passed_in_term_ms += passed_ms;
        if std::mem::replace(&mut self.term, status.term) != status.term {
            self.elected_at_ms = now_ms;
            self.passed_in_term_ms = 0;
        }
        // In other kinds of run, a leader's own clock may jump over its grace.
        let is_in_grace =
            world.scenario.kind == Kind::Clock && now_ms <= self.elected_at_ms + GRACE_MS;
        let passed_ms = self.passed_in_term_ms;
        require!(
            record,
            LogTime,
            !is_in_grace || passed_ms <= INHERITED_TICKS * tick_ms,
            "{passed_ms} ms of log time have passed before parties could find the new leader {node}"
        );
        if std::mem::replace(&mut self.reported, status.clock_pause) != status.clock_pause {
            status.clock_pause.inspect(|reason| record.count(reason.name()));
        }
    }
}
