//! Bonded keys that the judge has reason to miss, in runs with a crowd.
//!
//! The judge counts keys, and one machine holds all of a crowd's. A key that leaves while a replica which
//! held its connection is down or paused looks there like a key that has been cut off.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{LogTime, PartyKey};

use crate::world::{Conditions, Node, World};

/// For how much log time a key is missed.
const MISSED_MS: u64 = 3000;
/// A key that has been heard for so long, with no replica down, is known to be back.
const NOTICING_MS: u64 = 1000;
/// The judge's budget for an outage in which it still hears somebody. A run is granted only one.
const BUDGET_MS: u64 = 60_000;

#[derive(Default)]
pub struct MissedKeys {
    /// Each bonded key's connections at the last survey. A crash takes them away at once.
    connections: Vec<(PartyKey, Node)>,
    /// When each key last had a connection to a replica that was not running.
    lost_at: BTreeMap<PartyKey, LogTime>,
    /// Since when each key has been heard, with no replica down.
    heard_since_ms: BTreeMap<PartyKey, u64>,
    surveyed_at_ms: u64,
    excused_ms: u64,
}

impl MissedKeys {
    /// Whether more keys are missed than heard. It must be asked at every survey.
    pub fn excuse_a_pause(&mut self, world: &World, conditions: &Conditions, now: LogTime) -> bool {
        let now_ms = world.now_ms();
        let passed_ms = now_ms - std::mem::replace(&mut self.surveyed_at_ms, now_ms);
        let lost = self.connections.iter().filter(|(_, replica)| !conditions.is_running(*replica));
        self.lost_at.extend(lost.map(|&(key, _)| (key, now)));

        let unbonded = [Node::AUDITOR, Node::GATEWAY, Node::MIRROR];
        let bonded =
            world.gates.connections().into_iter().filter(|it| !unbonded.contains(&it.party));
        self.connections = bonded.filter_map(|it| Some((it.key?, it.replica))).collect();
        let live = self.connections.iter().filter(|(_, replica)| conditions.is_running(*replica));
        let heard = BTreeSet::from_iter(live.map(|&(key, _)| key));
        self.heard_since_ms.retain(|key, _| heard.contains(key) && !conditions.is_judge_impaired);
        for &key in &heard {
            if *self.heard_since_ms.entry(key).or_insert(now_ms) + NOTICING_MS <= now_ms {
                self.lost_at.remove(&key);
            }
        }
        self.lost_at.retain(|_, &mut at| now.since(at) <= MISSED_MS);

        let missed = self.lost_at.keys().filter(|key| !heard.contains(key)).count();
        let is_excused = missed > heard.len() && self.excused_ms < BUDGET_MS;
        self.excused_ms += if is_excused { passed_ms } else { 0 };
        is_excused
    }
}
