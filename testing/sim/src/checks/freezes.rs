//! A freeze is a span of true time in which log time gains less than a second.
//!
//! While three sound replicas can talk, only three things excuse a long one. Log time waits for the
//! [work that the judge cannot put off](crate::scenario::Burden). It pauses after a change of leader
//! that the operator has asked for, and while faults keep most bonded parties silent or have
//! [hidden their leaving](super::missed_keys). How much more a flood sends excuses nothing, and nor does
//! the reason that a leader gives.

use std::collections::VecDeque;

use tollgate_protocol::LogTime;

use super::missed_keys::MissedKeys;
use super::require;
use crate::world::{Conditions, Node, Outage, World};

/// The longest with no excuse. It has room for an election after the last fault.
const LONGEST_MS: u64 = 5000;
/// A new leader's grace, and its election.
const HAND_OVER_MS: u64 = 600;
/// A crowd is waited for until so long after the faults, with whose end it leaves.
const CROWD_LINGERS_MS: u64 = 13_000;

#[derive(Default)]
pub struct Freezes {
    pub longest_ms: u64,
    /// The true time, the log time and `silence_ms` at each survey in the present freeze.
    surveys: VecDeque<(u64, LogTime, u64)>,
    /// For how long in all most bonded parties have been silent.
    silence_ms: u64,
    missed_keys: MissedKeys,
    hand_overs_at_ms: Vec<u64>,
    /// Which replicas could send to which, at the last survey.
    links: Vec<bool>,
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
        calm_since_ms: Option<u64>,
    ) {
        let pairs = Node::REPLICAS.into_iter().flat_map(|a| Node::REPLICAS.map(|b| (a, b)));
        let links = pairs.map(|(a, b)| conditions.is_running(a) && !conditions.is_cut(a, b));
        let before = std::mem::replace(&mut self.links, links.collect());
        // Each change may cost an election.
        let is_steady = before == self.links;
        if conditions.is_judge_impaired && !(is_steady && can_work(world, conditions, serving)) {
            self.surveys.clear();
        }
        let are_most_missed = self.missed_keys.excuse_a_pause(world, conditions, now);
        if let Some((surveyed_at_ms, ..)) = self.surveys.back()
            && (are_most_missed || are_most_silent(world, conditions))
        {
            self.silence_ms += world.now_ms() - surveyed_at_ms;
        }
        self.surveys.push_back((world.now_ms(), now, self.silence_ms));
        while self.surveys.pop_front_if(|(_, then, _)| now.since(*then) >= 1000).is_some() {}
        let (began_at_ms, _, earlier_silence_ms) = self.surveys[0];
        let freeze_ms = world.now_ms() - began_at_ms;
        self.longest_ms = self.longest_ms.max(freeze_ms);

        let mut burden = world.scenario.burden();
        if let Some(calm_since_ms) = world.scenario.crowd().and(calm_since_ms) {
            let crowded_ms = (calm_since_ms + CROWD_LINGERS_MS).saturating_sub(began_at_ms);
            burden.log_second_ms = burden.log_second_ms.min(crowded_ms);
        }
        self.hand_overs_at_ms.retain(|&at_ms| at_ms + HAND_OVER_MS >= began_at_ms);
        let hand_overs = self.hand_overs_at_ms.len() as u64;
        let excused_ms = burden.log_second_ms
            + hand_overs * (HAND_OVER_MS + burden.reign_ms)
            + (self.silence_ms - earlier_silence_ms);
        require!(
            world.history.lock().story,
            Pace,
            freeze_ms <= LONGEST_MS + excused_ms,
            "log time has gained under a second in {freeze_ms} ms, of which {excused_ms} are excused"
        );
    }
}

/// Whether more bonded parties' machines are silent than can be heard. A killed process is neither,
/// since its connections are closed.
fn are_most_silent(world: &World, conditions: &Conditions) -> bool {
    let others = [Node::CHEATER, Node::MOB, Node::ATTACKER, Node::STANDBY];
    let hosts = Node::HONEST_PLAYERS.into_iter().chain(others).filter(|&host| {
        conditions[host].outage != Some(Outage::Killed)
            && !world.scenario.identities(host).is_empty()
    });
    let is_heard =
        |&host: &Node| Node::REPLICAS.into_iter().any(|it| conditions.can_talk(host, it));
    let (heard, silent): (Vec<_>, Vec<_>) = hosts.partition(is_heard);
    silent.len() > heard.len()
}

/// Whether no replica is slow, and three that serve from good disks can all talk to each other.
fn can_work(world: &World, conditions: &Conditions, serving: &[Node]) -> bool {
    let is_slow = |node: Node| {
        let health = conditions[node];
        health.cpu_delay_ms + health.disk_delay_ms > 0 || health.are_rules_stalled
    };
    let has_good_disk = |node: &Node| {
        !conditions[*node].is_disk_full && !world.disks[node.index()].lock().is_damaged
    };
    let able = Vec::from_iter(serving.iter().copied().filter(has_good_disk));
    let talk = |a, b| a < b && conditions.can_talk(a, b);
    let has_third = |a, b| able.iter().any(|&c| talk(a, c) && talk(b, c));
    able.iter().any(|&a| able.iter().any(|&b| talk(a, b) && has_third(a, b)))
        && !Node::REPLICAS.into_iter().any(is_slow)
        && conditions.obstacle.is_none()
        && !conditions.is_noisy
        && !conditions.is_unnoticed
}
