//! Every random draw of a run, as a function of the workload alone.
//!
//! Each thing that is drawn has a generator of its own, named for it. A process can therefore work
//! out just the purchases that concern it, in any order, and agree with every other process.

mod cast;
mod contest;
mod conversations;
mod purchase;
mod shares;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, SliceRandom};

pub use self::cast::{Cast, Member, STAKE};
pub use self::contest::Contest;
use self::conversations::Conversations;
pub use self::purchase::{MADE_UP_SEED, Ticket, Wish};
pub use self::shares::{Share, Split};
use crate::workload::{Fault, Harm, Target, Workload};

#[derive(Clone)]
pub struct Plan {
    pub workload: Workload,
    /// For each storm, who sells it.
    storm_servers: Vec<Vec<u32>>,
    /// For each storm, which of its answers are wrong.
    wrong: Vec<Vec<bool>>,
    /// For each watcher, the places in the workload of the faults that hit it.
    watcher_faults: Vec<Vec<usize>>,
    ordinary_conversations: Arc<Mutex<Conversations>>,
    surge_conversations: Arc<Mutex<Conversations>>,
}

impl Plan {
    pub fn new(workload: Workload) -> Result<Self> {
        let mut plan = Self {
            workload,
            storm_servers: vec![],
            wrong: vec![],
            watcher_faults: vec![],
            ordinary_conversations: Arc::default(),
            surge_conversations: Arc::default(),
        };
        let mut servers: Vec<_> = (0..plan.workload.servers).collect();
        servers.shuffle(&mut plan.generator("storm servers", ()));
        for (index, storm) in plan.workload.storms.iter().enumerate() {
            plan.storm_servers.push(servers.drain(..storm.servers as usize).collect());
            let count = (storm.wrong * f64::from(storm.answers)).round() as u32;
            let mut wrong: Vec<_> = (0..storm.answers).map(|answer| answer < count).collect();
            wrong.shuffle(&mut plan.generator("wrong answers", index as u64));
            plan.wrong.push(wrong);
        }
        plan.watcher_faults = plan.draw_watcher_faults()?;
        let needs_watchers = plan.workload.storms.iter().any(|storm| storm.honest_challengers > 0);
        let has_survivor = (0..plan.workload.watchers).any(|it| !plan.is_lost(Member::Watcher(it)));
        ensure!(has_survivor || !needs_watchers, "`lose` must leave at least one watcher");
        Ok(plan)
    }

    /// The generator for one thing that is drawn.
    pub fn generator(&self, purpose: &str, of: impl serde::Serialize) -> ChaCha8Rng {
        let name = serde_json::to_vec(&(self.workload.seed, purpose, of));
        ChaCha8Rng::from_seed(*blake3::hash(&name.expect("it has no map")).as_bytes())
    }

    /// Which watchers a fault hits is settled beforehand, so that they can be given a process of
    /// their own.
    fn draw_watcher_faults(&self) -> Result<Vec<Vec<usize>>> {
        let faults = &self.workload.faults;
        let mut hits = vec![vec![]; self.workload.watchers as usize];
        let on_watchers = faults.iter().enumerate().filter(|(_, it)| it.on == Target::Watchers);
        let in_order: BTreeMap<_, _> = on_watchers.map(|(at, it)| ((it.at_s, at), it)).collect();
        for ((_, index), fault) in in_order {
            let is_over = |&earlier: &usize| faults[earlier].end() <= fault.at_s.0;
            let free: Vec<_> = (0..hits.len()).filter(|&it| hits[it].iter().all(is_over)).collect();
            let count = fault.count as usize;
            ensure!(count <= free.len(), "fault {index}: only {} watchers are free", free.len());
            for &watcher in free.sample(&mut self.generator("fault", index), count) {
                hits[watcher].push(index);
            }
        }
        Ok(hits)
    }

    /// The storm that `server` sells, if any.
    pub fn storm_of(&self, server: u32) -> Option<u32> {
        self.storm_servers.iter().position(|it| it.contains(&server)).map(|storm| storm as u32)
    }

    /// The storm whose servers are in `share`, if any.
    pub fn storm_sold_by(&self, share: Share) -> Option<u32> {
        match share {
            Share::Storm(storm) => Some(storm),
            Share::StormServer(place) => self.storm_of(self.storm_servers.concat()[place as usize]),
            _ => None,
        }
    }

    pub fn has_lies(&self, storm: u32) -> bool {
        self.wrong[storm as usize].contains(&true)
    }

    /// Whether a storm's servers send garbage.
    pub fn has_garbage(&self, storm: u32) -> bool {
        let plays = &self.workload.storms[storm as usize].server_play;
        self.has_lies(storm) && plays.contains(&tollgate_adversary::Play::Garbage)
    }

    /// The standby that `member` names, if any.
    pub fn standby_of(&self, member: Member) -> Option<Member> {
        let Member::Server(server) = member else { return None };
        let storm = &self.workload.storms[self.storm_of(server)? as usize];
        storm.standby.then_some(Member::Standby(server))
    }

    /// The places in the workload of the faults that hit `member`.
    pub fn faults_on(&self, member: Member) -> Vec<usize> {
        match member {
            Member::Watcher(watcher) => self.watcher_faults[watcher as usize].clone(),
            Member::Server(server) => {
                let storm = self.storm_of(server);
                let hits = |it: &Fault| it.on == Target::StormServers && Some(it.storm) == storm;
                let faults = self.workload.faults.iter().enumerate();
                faults.filter(|(_, fault)| hits(fault)).map(|(index, _)| index).collect()
            }
            Member::User(_)
            | Member::Retired(_)
            | Member::Gateway(_)
            | Member::Standby(_)
            | Member::Accomplice { .. }
            | Member::FalseChallenger { .. } => vec![],
        }
    }

    pub fn is_lost(&self, member: Member) -> bool {
        self.faults_on(member).iter().any(|&at| self.workload.faults[at].harm == Harm::Lose)
    }

    /// Whether `member` is away for longer than it is promised to survive.
    pub fn is_away_too_long(&self, member: Member) -> bool {
        let mut faults: Vec<_> =
            self.faults_on(member).into_iter().map(|index| self.workload.faults[index]).collect();
        faults.sort_by_key(|fault| fault.at_s);
        let (mut away, mut until) = (Duration::ZERO, Duration::ZERO);
        for fault in faults {
            away += fault.end().saturating_sub(until.max(fault.at_s.0));
            until = until.max(fault.end());
        }
        away > self.workload.max_cutoff_s.0 && self.standby_of(member).is_none()
    }
}
