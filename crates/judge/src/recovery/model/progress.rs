//! Progress: from any state, once faults stop, the replicas that are left can finish rejoining.

use super::cluster::{Cluster, Id};
use super::rule::Rule;
use crate::recovery::advice::refusal_to_vouch;
use crate::recovery::gate::barrier_leader;
use crate::{Disk, Report};

impl Cluster {
    /// Whether the cluster recovers whichever replicas are now gone for good, so long as they and
    /// the lost disks are a minority.
    ///
    /// It must do so unaided if none is gone or a quorum is open, and else once vouched for.
    /// Founding needs every replica, so until it is done none may be gone.
    pub fn can_recover(&self) -> bool {
        (0..1u8 << self.ids().len()).all(|set| {
            let alive: Vec<Id> = self.ids().filter(|id| set & 1 << id != 0).collect();
            let open = alive.iter().filter(|&&id| self.replicas[id].gate.is_open()).count();
            let are_all_alive = alive.len() == self.ids().len();
            let unaided = are_all_alive || open >= self.quorum();
            let counts = |id: Id| are_all_alive || self.replicas[id].disk == Disk::Whole;
            let whole = alive.iter().filter(|&&id| !self.replicas[id].lost && counts(id)).count();
            whole < self.quorum() || self.clone().recover(&alive, !unaided)
        })
    }

    /// A fresh cluster once `leader` has been elected and all follow it.
    pub fn led_by(mut self, leader: Id) -> Self {
        // Of equal logs, the last one's replica campaigns.
        let order: Vec<Id> = self.peers(leader).chain([leader]).collect();
        let rule = std::mem::replace(&mut self.rule, Rule::Shipped);
        assert!(self.recover(&order, false), "a fresh cluster must start");
        self.rule = rule;
        self
    }

    /// Runs `alive` without faults. Tells whether all then are open and hold a new committed entry.
    fn recover(&mut self, alive: &[Id], vouch: bool) -> bool {
        if alive.len() == self.ids().len() {
            alive.iter().for_each(|&receiver| self.operator_wait(receiver));
        }
        for &id in alive {
            alive.iter().for_each(|&peer| self.exchange_histories(id, peer));
        }
        // A restored disk keeps the others from a bound until it has called the roll itself.
        let has_restored = alive.iter().any(|&id| self.replicas[id].disk == Disk::Restored);
        for _ in 0..=usize::from(has_restored) {
            alive.iter().for_each(|&id| self.call_roll(id, alive, vouch));
        }
        let term = self.replicas.iter().map(|replica| replica.term).max().unwrap_or(0) + 1;
        let open = alive.iter().filter(|&&id| self.replicas[id].gate.is_open());
        let Some(&leader) = open.max_by_key(|&&id| self.replicas[id].log.last()) else {
            return false;
        };
        // Refused pre-votes teach a candidate the highest term.
        self.replicas[leader].term = term - 1;
        self.campaign(leader);
        for &voter in alive {
            self.ask_vote(leader, voter);
            while self.has_promised(voter, leader) {
                self.ask_vote(leader, voter);
            }
        }
        if !self.leads(leader) {
            return false;
        }
        self.replicate(leader, alive);
        for &id in alive {
            self.ask_barrier(id, alive);
        }
        let log = self.replicas[leader].log;
        alive.iter().all(|&id| self.replicas[id].gate.is_open() && self.replicas[id].log == log)
            && self.committed.last_term() == term
    }

    fn answers(&self, id: Id, alive: &[Id]) -> Vec<Option<Report>> {
        self.peers(id).map(|peer| alive.contains(&peer).then(|| self.report(peer))).collect()
    }

    fn call_roll(&mut self, id: Id, alive: &[Id], vouch: bool) {
        let gate = &self.replicas[id].gate;
        if gate.is_open() || self.rule == Rule::KeepBound && gate.bound().is_some() && !vouch {
            return;
        }
        let answers = self.answers(id, alive);
        self.end_roll_call(id, &answers);
        self.end_roll_call(id, &answers);
        if vouch && refusal_to_vouch(&self.report(id), &answers).is_none() {
            self.drive(id, |gate, own| gate.handle_vouch(own, &answers));
        }
    }

    fn ask_barrier(&mut self, id: Id, alive: &[Id]) {
        if self.replicas[id].gate.bound().is_none()
            && let Some(slot) = barrier_leader(&self.answers(id, alive))
        {
            let leader = self.peers(id).nth(slot).expect("a peer's slot");
            let barrier = self.propose(leader);
            self.replicate(leader, alive);
            if self.committed.holds(barrier) {
                self.pass_barrier(id, barrier, self.replicas[leader].history);
                self.replicate(leader, alive);
            }
        }
    }

    fn replicate(&mut self, leader: Id, alive: &[Id]) {
        for &follower in alive.iter().filter(|&&id| id != leader) {
            let log = self.replicas[leader].log;
            for _ in log.shared(self.replicas[follower].log)..log.len() {
                self.append(leader, follower);
            }
        }
    }
}
