//! No crowd keeps an honest server or watcher out of every replica for long, in log time.

use super::require;
use crate::world::{Conditions, Node, World};

/// The ticks by which two rounds of the clock may overrun.
const SPARE_TICKS: u64 = 4;

#[derive(Default)]
pub struct Exclusion {
    /// For how much log time each party has had no connection. None until it has had one.
    outside_ms: [Option<u64>; Node::HONEST_PLAYERS.len()],
}

impl Exclusion {
    /// `passed_ms` of log time have passed since the last call.
    pub fn check(&mut self, world: &World, conditions: &Conditions, passed_ms: u64) {
        let params = &world.scenario.genesis.settings;
        let limit_ms = params.response_window_ms / 2 + SPARE_TICKS * params.max_tick_ms;
        for (party, outside_ms) in Node::HONEST_PLAYERS.into_iter().zip(&mut self.outside_ms) {
            *outside_ms = match world.gates.is_inside(party) {
                true => Some(0),
                false => outside_ms
                    .map(|ms| if conditions.is_running(party) { ms + passed_ms } else { 0 }),
            };
            let outside_ms = outside_ms.unwrap_or(0);
            require!(
                world.history.lock().story,
                Admission,
                outside_ms <= limit_ms,
                "{party} has been kept out for {outside_ms} ms of log time"
            );
        }
    }
}
