//! The checks that need to know which faults were in force, and not only what parties saw.

use tollgate_judge::{Replica, Role, Status};
use tollgate_meter::LIMIT_NS;
use tollgate_protocol::{LogTime, TERMS_PER_EPOCH};

use super::exclusion::Exclusion;
use super::freezes::Freezes;
use super::pauses::Pauses;
use super::require;
use crate::faults::Expected;
use crate::world::{Conditions, Node, World};

/// A leader's clock may run this fast, as a percentage of true time.
const FASTEST_CLOCK: u64 = 120;
/// How many ticks can land at once: those of a deposed leader and of its successor that were under
/// way, and one more each for a jump and for the survey's own interval.
const BURST_TICKS: u64 = 4;
/// How long a replica with no fault to blame may take over a batch, beside what a flood has left.
const ANSWER_MS: u64 = 5000;

/// Follows what each replica says of itself, as `/v1/status` would.
#[derive(Default)]
pub struct Survey {
    pub leader: Option<Node>,
    serving: Vec<Node>,
    refilling: Vec<Node>,
    surveyed_at_ms: u64,
    now: LogTime,
    /// How far log time has got ahead of the time for which the judge could work.
    lead_ms: u64,
    /// Whether the judge has been restored, and has yet to elect a leader.
    is_restored: bool,
    pub freezes: Freezes,
    pauses: Pauses,
    exclusion: Exclusion,
    /// The highest term that any replica has shown.
    term: u64,
    /// The leader and the term when the present expectation began.
    expected_from: (Option<Node>, u64),
}

impl Survey {
    pub fn is_serving(&self, replica: Node) -> bool {
        self.serving.contains(&replica)
    }

    /// Whether it says that it can stand in for another, as `operator wait` would ask.
    pub fn is_whole(&self, replica: Node) -> bool {
        self.is_serving(replica) && !self.refilling.contains(&replica)
    }

    pub fn handle_restore(&mut self) {
        self.is_restored = true;
        self.freezes.handle_restore();
    }

    pub fn begin_expectation(&mut self) {
        self.expected_from = (self.leader, self.term);
    }

    pub fn end_expectation(&self, world: &World, expected: Expected) {
        let (leader, term) = self.expected_from;
        let is_met = match expected {
            Expected::Election => self.term > term,
            Expected::NewLeader => self.leader != leader,
            Expected::NoElection => self.term == term,
        };
        let record = &mut world.history.lock().story;
        require!(record, Leadership, is_met, "{expected} was due after term {term}");
    }

    /// `calm_since_ms` is when the last fault ended, if it has.
    /// The replica that is `given_up` runs on a disk of an earlier history, and is no part of the judge.
    pub fn take(&mut self, world: &World, calm_since_ms: Option<u64>, given_up: Option<Node>) {
        let status = |node| Some((node, world.network.service::<Replica>(node)?.status()));
        let members = Node::REPLICAS.into_iter().filter(|&it| Some(it) != given_up);
        let statuses = Vec::from_iter(members.filter_map(status));
        let serving = statuses.iter().filter(|(_, status)| status.role != Role::Rejoining);
        self.serving = serving.map(|(node, _)| *node).collect();
        self.refilling = statuses.iter().filter(|it| it.1.is_refilling).map(|it| it.0).collect();
        self.term = statuses.iter().map(|(_, status)| status.term).fold(self.term, u64::max);
        let leaders = statuses.iter().filter(|(_, status)| status.role == Role::Leader);
        let leader = leaders.max_by_key(|(_, status)| status.term);
        leader.inspect(|(node, status)| self.follow_leader(world, *node, status));
        statuses.iter().for_each(|(node, status)| check_meters(world, *node, status));

        let shown = statuses.iter().map(|(_, status)| status.now).max().unwrap_or_default();
        if self.is_restored {
            self.now = shown;
            self.is_restored = statuses.iter().all(|(_, status)| status.role != Role::Leader);
        }
        let now = self.now.max(shown);
        let passed_ms = now.since(std::mem::replace(&mut self.now, now));
        let conditions = world.conditions.lock().clone();
        self.check_pace(world, &conditions, passed_ms);
        self.exclusion.check(world, &conditions, passed_ms);
        self.pauses.check(world, leader, passed_ms);
        let reopened_epoch = world.history.lock().reopened_epoch;
        self.freezes.is_closed = statuses.iter().any(|(_, status)| {
            status.role == Role::Leader
                && status.is_closed
                && status.term / TERMS_PER_EPOCH > reopened_epoch
        });
        self.freezes.check(world, &conditions, now, &self.serving, self.leader);

        let history = &mut *world.history.lock();
        for party in Node::all().filter(|&node| !self.is_in_touch(&conditions, node)) {
            history.handle_cut_off(party, now, passed_ms);
        }
        if let Some(calm_ms) = calm_since_ms
            && let Some((sent_ms, [party, replica])) = history.unanswered.values().min()
        {
            let patience_ms = ANSWER_MS + world.scenario.burden().backlog_ms;
            let is_recent = world.now_ms() < calm_ms.max(*sent_ms) + patience_ms;
            let story = &mut history.story;
            require!(
                story,
                Response,
                is_recent,
                "{replica} sits on {party}'s batch of {sent_ms} ms"
            );
        }
    }

    fn follow_leader(&mut self, world: &World, node: Node, status: &Status) {
        if self.leader.replace(node) != Some(node) {
            let story = &mut world.history.lock().story;
            story.tell(format_args!("{node} leads in term {} at {}", status.term, status.now));
            story.count("changes of leader");
        }
    }

    fn check_pace(&mut self, world: &World, conditions: &Conditions, passed_ms: u64) {
        let true_ms = world.now_ms() - std::mem::replace(&mut self.surveyed_at_ms, world.now_ms());
        let reach = |a| Node::REPLICAS.into_iter().filter(move |&b| conditions.can_talk(a, b));
        let has_quorum = Node::REPLICAS.into_iter().any(|replica| reach(replica).count() >= 3);
        let earned_ms = if has_quorum { (true_ms * FASTEST_CLOCK).div_ceil(100) } else { 0 };
        self.lead_ms = (self.lead_ms + passed_ms).saturating_sub(earned_ms);
        let (lead_ms, tick_ms) = (self.lead_ms, world.scenario.genesis.settings.max_tick_ms);
        require!(
            world.history.lock().story,
            LogTime,
            lead_ms <= BURST_TICKS * tick_ms,
            "{lead_ms} ms of log time have passed in which the judge could serve nobody"
        );
    }

    /// A party that can reach any replica that can reach the leader is not cut off.
    fn is_in_touch(&self, conditions: &Conditions, party: Node) -> bool {
        let leads_on = |&replica: &Node| {
            conditions.can_talk(party, replica)
                && self.leader.is_some_and(|leader| conditions.can_talk(replica, leader))
        };
        self.serving.iter().any(leads_on)
    }
}

/// Holds a replica to the measures of a check that need no clock.
pub fn check_meters(world: &World, node: Node, status: &Status) {
    let read = |name| {
        let found = status.readings.iter().find(|reading| reading.name == name);
        found.expect("a replica has this meter").value
    };
    let story = &mut world.history.lock().story;
    let cost_us = read("metered_check_us");
    require!(story, CheckTime, cost_us * 1000 <= LIMIT_NS, "a check cost {node} {cost_us} us");
    let reads = read("disk_reads_in_checks");
    require!(story, CheckTime, reads == 0, "{node} read its disk {reads} times inside checks");
}
