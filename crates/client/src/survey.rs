//! Which replicas are worth talking to, judged from their pulses alone.
//!
//! No clock of ours comes into it. A replica is passed over on evidence that others have gone on
//! without it: a later term, or a later log time. When this machine or the whole judge is merely
//! slow there is no such evidence, so nobody fails over and adds retries to the load; and since
//! deadlines are in log time too, nothing is lost by waiting.

use tollgate_protocol::{LogTime, Settings};
use tollgate_wire::{Pulse, ReplicaId};

/// In a process with a long queue of tasks, one line's pulses may be read a second before another's.
/// So a replica is behind only if its line's own task has run this many times since the others got
/// ahead, and has still not heard it follow.
const CHANCES: usize = 3;

/// How one replica looks to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It leads.
    Leader,
    /// It follows the leader, and keeps up.
    Follower,
    /// The others have gone on without it.
    Behind,
    /// It can reach no leader, or is rejoining.
    Waiting,
    /// There is no connection to it.
    Unreachable,
}

pub(crate) struct Survey {
    max_lag_ms: u64,
    /// The highest term in which any replica has named a leader.
    term: u64,
    leader: Option<ReplicaId>,
    now: LogTime,
    replicas: Vec<Option<Heard>>,
}

#[derive(Clone, Copy)]
struct Heard {
    pulse: Pulse,
    is_behind: bool,
    /// The latest log time that was known at each of its line's last beats, oldest first.
    marks: [LogTime; CHANCES + 1],
}

impl Survey {
    pub(crate) fn new(replicas: u64, settings: &Settings) -> Self {
        let max_lag_ms = settings.tolerated_lag_ms();
        let replicas = vec![None; replicas as usize];
        Self { max_lag_ms, term: 0, leader: None, now: LogTime(0), replicas }
    }

    pub(crate) fn handle_pulse(&mut self, replica: ReplicaId, pulse: Pulse) {
        let slot = &mut self.replicas[replica as usize];
        slot.get_or_insert(Heard { pulse, is_behind: true, marks: Default::default() }).pulse =
            pulse;
        if pulse.leader.is_some() && pulse.term >= self.term {
            (self.term, self.leader) = (pulse.term, pulse.leader);
        }
        self.now = self.now.max(pulse.now);
        self.compare();
    }

    /// The replica's line has had a turn, and has read all that had arrived.
    pub(crate) fn handle_beat(&mut self, replica: ReplicaId) {
        if let Some(heard) = &mut self.replicas[replica as usize] {
            heard.marks.rotate_left(1);
            heard.marks[CHANCES] = self.now;
        }
        self.compare();
    }

    fn compare(&mut self) {
        for heard in self.replicas.iter_mut().flatten() {
            // Coming back takes more than staying, so a replica on the edge does not flap.
            let limit_ms = if heard.is_behind { self.max_lag_ms / 2 } else { self.max_lag_ms };
            let has_had_its_chances = heard.is_behind || heard.pulse.now < heard.marks[0];
            heard.is_behind = has_had_its_chances && self.now.since(heard.pulse.now) > limit_ms;
        }
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.replicas[replica as usize] = None;
    }

    pub(crate) fn is_good(&self, replica: ReplicaId) -> bool {
        self.replicas[replica as usize].is_some_and(|Heard { pulse, is_behind, .. }| {
            pulse.leader.is_some() && pulse.term == self.term && !is_behind
        })
    }

    pub(crate) fn standings(&self) -> Vec<Standing> {
        let standing = |(replica, heard): (ReplicaId, &Option<Heard>)| match heard {
            None => Standing::Unreachable,
            Some(heard) if heard.pulse.leader.is_none() => Standing::Waiting,
            Some(_) if !self.is_good(replica) => Standing::Behind,
            Some(_) if self.leader == Some(replica) => Standing::Leader,
            Some(_) => Standing::Follower,
        };
        (0..).zip(&self.replicas).map(standing).collect()
    }

    pub(crate) fn term(&self) -> u64 {
        self.term
    }

    pub(crate) fn leader(&self) -> Option<ReplicaId> {
        self.leader
    }

    pub(crate) fn now(&self) -> LogTime {
        self.now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_not_blamed_for_pulses_that_this_process_has_been_too_busy_to_read() {
        let mut survey = Survey::new(2, &Settings::default());
        let pulse = |now_ms| Pulse { term: 1, leader: Some(0), now: LogTime(now_ms) };
        survey.handle_pulse(1, pulse(0));
        survey.handle_pulse(0, pulse(5000));
        for _ in 0..=CHANCES {
            assert!(survey.is_good(1));
            survey.handle_beat(1);
        }
        assert!(!survey.is_good(1));
        survey.handle_pulse(1, pulse(5000));
        assert!(survey.is_good(1));
    }
}
