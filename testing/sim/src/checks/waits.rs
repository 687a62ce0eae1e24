//! The waits for parties that the judge has promised, each for no longer than it has promised.
//!
//! | Log time waits | For at most |
//! |---|---|
//! | While more bonded keys have just fallen silent than are heard | One budget, under however many leaders |
//! | After that, while some of them have yet to return | As long as it has waited, up to 3 s |
//! | While a key that the leader has turned away is heard nowhere | 12 s from when it last asked |
//!
//! This goes by the faults in force and by the connections that really exist, and never by a leader's word.
//! A key whose goodbye a replica could read is not silent. Nor is a shipped party that has a way in.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{LogTime, PartyKey};

use crate::world::{Conditions, Node, World};

/// For how much log time a key has just fallen silent, from when a replica can tell that it has.
const MISSED_MS: u64 = 3000;
/// A replica can tell after a rest, or after this if that is longer, and a round trip.
const SHORTEST_SILENCE_MS: u64 = 300;
/// A key that has been heard for so long is known to the leader to be back.
const NOTICING_MS: u64 = 1000;
/// The budget for outages, which grows back by a tenth of log time.
const BUDGET_MS: u64 = 60_000;
const LONGEST_GRACE_MS: u64 = 3000;
const RETURN_MS: u64 = 12_000;

#[derive(Default)]
pub struct Waits {
    silences: BTreeMap<PartyKey, Silence>,
    heard_since_ms: BTreeMap<PartyKey, u64>,
    surveyed_at: (u64, LogTime),
    spent_ms: u64,
    grace_ms: u64,
}

struct Silence {
    host: Node,
    since: LogTime,
    /// Until this true time it may be only a pause between two pings, so `since` keeps up with log time.
    evident_at_ms: u64,
    /// Whether a connection has ended with its replica, which so could read no goodbye.
    is_stranded: bool,
}

/// What log time may be waiting for.
pub enum Wait {
    Absent,
    Crowded,
}

impl Waits {
    /// It must be asked at every survey.
    pub fn survey(
        &mut self,
        world: &World,
        conditions: &Conditions,
        now: LogTime,
        leader: Option<Node>,
    ) -> Option<Wait> {
        let now_ms = world.now_ms();
        let (then_ms, then) = std::mem::replace(&mut self.surveyed_at, (now_ms, now));
        let passed_ms = now_ms - then_ms;
        self.follow_connections(world, conditions, now);

        let unheard = self.silences.iter().filter(|it| !self.heard_since_ms.contains_key(it.0));
        let has_a_way_in = |host| {
            let is_crowd = host == Node::ATTACKER && world.scenario.crowd().is_some();
            !is_crowd && Node::REPLICAS.into_iter().any(|it| conditions.can_talk(host, it))
        };
        let absent = unheard.clone().filter(|(_, it)| !has_a_way_in(it.host)).count();
        let is_outage = absent > self.heard_since_ms.len();
        let is_in_grace = self.grace_ms > 0 && unheard.count() > 0;
        self.grace_ms = match is_outage {
            true => (self.grace_ms + passed_ms).min(LONGEST_GRACE_MS),
            false => self.grace_ms.saturating_sub(passed_ms),
        };
        self.spent_ms = self.spent_ms.saturating_sub(now.since(then) / 10);
        if (is_outage || is_in_grace) && self.spent_ms < BUDGET_MS {
            self.spent_ms += passed_ms;
            return Some(Wait::Absent);
        }

        let is_awaited = |(&(replica, key), &at_ms): (&(Node, PartyKey), &u64)| {
            Some(replica) == leader && now_ms < at_ms + RETURN_MS && !self.is_back(key, now_ms)
        };
        world.attendance.lock().turned_away_at_ms.iter().any(is_awaited).then_some(Wait::Crowded)
    }

    fn is_back(&self, key: PartyKey, now_ms: u64) -> bool {
        self.heard_since_ms.get(&key).is_some_and(|since_ms| since_ms + NOTICING_MS <= now_ms)
    }

    fn follow_connections(&mut self, world: &World, conditions: &Conditions, now: LogTime) {
        let attendance = &mut *world.attendance.lock();
        for (key, host) in std::mem::take(&mut attendance.stranded) {
            let was_heard = self.heard_since_ms.remove(&key).is_some();
            let since = was_heard.then_some(now).or(self.silences.get(&key).map(|it| it.since));
            let stranded =
                |since| (key, Silence { host, since, evident_at_ms: 0, is_stranded: true });
            self.silences.extend(since.map(stranded));
        }
        let live = attendance.open.iter().filter(|it| conditions.can_talk(it.host, it.replica));
        let heard = BTreeSet::from_iter(live.map(|it| it.key));
        let rest_ms = world.scenario.genesis.settings.rest_ms().max(SHORTEST_SILENCE_MS);
        let evident_at_ms = world.now_ms() + rest_ms + 2 * world.scenario.step_ms;
        for visit in &attendance.open {
            if heard.contains(&visit.key) {
                self.heard_since_ms.entry(visit.key).or_insert(world.now_ms());
            } else if self.heard_since_ms.remove(&visit.key).is_some() {
                let silence =
                    Silence { host: visit.host, since: now, evident_at_ms, is_stranded: false };
                self.silences.entry(visit.key).or_insert(silence).evident_at_ms = evident_at_ms;
            }
        }
        for silence in self.silences.values_mut().filter(|it| world.now_ms() <= it.evident_at_ms) {
            silence.since = now;
        }
        self.heard_since_ms.retain(|key, _| heard.contains(key));

        let held = BTreeSet::from_iter(attendance.open.iter().map(|it| it.key));
        let mut silences = std::mem::take(&mut self.silences);
        silences.retain(|key, it| {
            // One that hangs up because it cannot hear the judge has not left.
            let is_deaf = Node::REPLICAS.into_iter().all(|from| conditions.is_cut(from, it.host));
            (it.is_stranded || is_deaf || held.contains(key))
                && now.since(it.since) <= MISSED_MS
                && !self.is_back(*key, world.now_ms())
        });
        self.silences = silences;
    }
}
