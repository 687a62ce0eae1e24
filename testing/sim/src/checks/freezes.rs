//! A freeze is a span of true time in which log time gains less than a second.
//!
//! While three sound replicas can talk, only these excuse a long one, and each only for as long as it lasts:
//!
//! - [Work that the judge cannot put off](crate::scenario::Burden). How much more a flood sends excuses nothing.
//! - A change of leader that the operator has asked for, or a new history that it has yet to reopen.
//! - A [promised wait](super::waits) for parties that are cut off or kept out.
//! - The share of the time that buyers' turns at the leader do not pay for.
//!
//! The reason that a leader gives excuses nothing, and nor does a fault that a new leader would leave behind.

use std::collections::VecDeque;

use tollgate_protocol::LogTime;

use super::require;
use super::waits::{Wait, Waits};
use crate::world::{Conditions, Node, World};

/// The longest with no excuse. It has room for an election after the last fault.
const LONGEST_MS: u64 = 5000;
/// A new leader's grace, and its election.
const HAND_OVER_MS: u64 = 600;

#[derive(Default)]
pub struct Freezes {
    pub longest_ms: u64,
    /// The true time, the log time and `waited` at each survey in the present freeze.
    surveys: VecDeque<(u64, LogTime, Waited)>,
    waited: Waited,
    waits: Waits,
    hand_overs_at_ms: Vec<u64>,
    /// Whether a new history has begun, and the operator has not reopened it.
    pub is_closed: bool,
    /// Which replicas could send to which, at the last survey.
    links: Vec<bool>,
}

/// For how long in all log time has had to wait.
#[derive(Clone, Copy, Default)]
struct Waited {
    /// For parties that are absent, and for buyers' turns.
    unheard_ms: u64,
    crowded_ms: u64,
    /// For the operator to reopen a new history.
    closed_ms: u64,
}

impl Freezes {
    pub fn handle_hand_over(&mut self, now_ms: u64) {
        self.hand_overs_at_ms.push(now_ms);
    }

    /// Log time goes back.
    pub fn handle_restore(&mut self) {
        self.surveys.clear();
    }

    pub fn check(
        &mut self,
        world: &World,
        conditions: &Conditions,
        now: LogTime,
        serving: &[Node],
        leader: Option<Node>,
    ) {
        let pairs = Node::REPLICAS.into_iter().flat_map(|a| Node::REPLICAS.map(|b| (a, b)));
        let links = pairs.map(|(a, b)| conditions.is_running(a) && !conditions.is_cut(a, b));
        let before = std::mem::replace(&mut self.links, links.collect());
        // Each change may cost an election.
        let is_steady = before == self.links;
        if conditions.is_judge_impaired && !(is_steady && can_work(world, conditions, serving)) {
            self.surveys.clear();
        }
        let passed_ms = self.surveys.back().map_or(0, |(at_ms, ..)| world.now_ms() - at_ms);
        let slow_port = conditions.obstacle.filter(|it| it.at == leader && it.pace_percent > 0);
        match (self.waits.survey(world, conditions, now, leader), slow_port) {
            _ if self.is_closed => self.waited.closed_ms += passed_ms,
            (Some(Wait::Absent), _) => self.waited.unheard_ms += passed_ms,
            (Some(Wait::Crowded), _) => self.waited.crowded_ms += passed_ms,
            (None, Some(it)) => self.waited.unheard_ms += passed_ms * (100 - it.pace_percent) / 100,
            (None, None) => {}
        }
        self.surveys.push_back((world.now_ms(), now, self.waited));
        while self.surveys.pop_front_if(|(_, then, _)| now.since(*then) >= 1000).is_some() {}
        let (began_at_ms, _, earlier) = self.surveys[0];
        let freeze_ms = world.now_ms() - began_at_ms;
        self.longest_ms = self.longest_ms.max(freeze_ms);

        let burden = world.scenario.burden();
        let rounds_ms = world.scenario.crowd().map_or(0, |it| it.longest_freeze_ms());
        self.hand_overs_at_ms.retain(|&at_ms| at_ms + HAND_OVER_MS >= began_at_ms);
        let hand_overs = self.hand_overs_at_ms.len() as u64;
        let excused_ms = burden.log_second_ms
            + hand_overs * (HAND_OVER_MS + burden.reign_ms)
            + (self.waited.closed_ms - earlier.closed_ms)
            + (self.waited.unheard_ms - earlier.unheard_ms)
            + (self.waited.crowded_ms - earlier.crowded_ms).min(rounds_ms);
        require!(
            world.history.lock().story,
            Pace,
            freeze_ms <= LONGEST_MS + excused_ms,
            "log time has gained under a second in {freeze_ms} ms, of which {excused_ms} are excused"
        );
    }
}

/// Whether no replica is slow, and three that are sound and serve can all talk to each other.
fn can_work(world: &World, conditions: &Conditions, serving: &[Node]) -> bool {
    let is_slow = |node: Node| {
        let health = conditions[node];
        health.cpu_delay_ms + health.disk_delay_ms + health.flush_ms + health.token_read_ms > 0
    };
    let is_sound = |node: &Node| {
        let health = conditions[*node];
        let is_stalled = health.are_rules_stalled || health.are_signatures_stalled;
        !is_stalled && !health.is_disk_full && !world.disks[node.index()].lock().is_damaged
    };
    let able = Vec::from_iter(serving.iter().copied().filter(is_sound));
    let talk = |a, b| a < b && conditions.can_talk(a, b);
    let has_third = |a, b| able.iter().any(|&c| talk(a, c) && talk(b, c));
    able.iter().any(|&a| able.iter().any(|&b| talk(a, b) && has_third(a, b)))
        && !Node::REPLICAS.into_iter().any(is_slow)
        && !conditions.is_noisy
        && !conditions.is_unnoticed
}
