//! Which of the replicas that the client hears are worth talking to.
//!
//! A replica that falls silent, or says that it lags, is only in **doubt**, which makes the client
//! listen to another. It is passed over on **evidence** that another has gone on without it: a later
//! term, or a later log time. When this machine or the whole judge is merely slow there is no such
//! evidence, so nobody fails over and adds retries to the load; and since deadlines are in log time
//! too, nothing is lost by waiting.

use std::time::Duration;

use tollgate_protocol::GameParams;
use tollgate_wire::{Heartbeat, ReplicaId};

/// A connection is in doubt once word from it is so many beats overdue. Beats are counted in place of
/// time so that a process which was itself paused or starved does not blame its connections.
pub(crate) const DOUBTFUL_BEATS: u32 = 4;
/// Two beats must fit between quick heartbeats.
const SHORTEST_BEAT: Duration = Duration::from_millis(50);

/// The unit in which a connection's silence is counted.
pub(crate) fn beat(settings: &GameParams) -> Duration {
    SHORTEST_BEAT.max(Duration::from_millis(settings.tolerated_lag_ms()) / DOUBTFUL_BEATS)
}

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

pub(crate) struct Health {
    settings: GameParams,
    /// The highest term in which any replica has named a leader.
    term: u64,
    leader: Option<ReplicaId>,
    replicas: Vec<Option<Heard>>,
}

#[derive(Clone, Copy)]
struct Heard {
    heartbeat: Heartbeat,
    is_in_doubt: bool,
}

impl Health {
    pub(crate) fn new(replicas: u64, settings: GameParams) -> Self {
        Self { settings, term: 0, leader: None, replicas: vec![None; replicas as usize] }
    }

    /// A replica that nobody is waiting for may lag by a rest more, so that a short spell of load
    /// does not send all its idle parties to the others.
    pub(crate) fn handle_heartbeat(
        &mut self,
        replica: ReplicaId,
        heartbeat: Heartbeat,
        is_awaited: bool,
    ) {
        let slot = &mut self.replicas[replica as usize];
        let tolerated_ms = self.settings.tolerated_lag_ms();
        let limit_ms = match slot {
            // Coming back takes more than staying, so a replica on the edge does not flap.
            Some(Heard { is_in_doubt: true, .. }) | None => tolerated_ms * 3 / 4,
            Some(_) if heartbeat.leader.is_none() => tolerated_ms * 3 / 4,
            Some(_) if is_awaited => tolerated_ms,
            Some(_) => tolerated_ms + self.settings.rest_ms(),
        };
        *slot = Some(Heard { heartbeat, is_in_doubt: heartbeat.lag_ms > limit_ms });
        if heartbeat.leader.is_some() && heartbeat.term >= self.term {
            (self.term, self.leader) = (heartbeat.term, heartbeat.leader);
        }
    }

    pub(crate) fn handle_silence(&mut self, replica: ReplicaId) {
        self.replicas[replica as usize].iter_mut().for_each(|heard| heard.is_in_doubt = true);
    }

    pub(crate) fn handle_loss(&mut self, replica: ReplicaId) {
        self.replicas[replica as usize] = None;
    }

    /// A follower that is cut off together with its leader may go on naming it, and does not lag. So it
    /// is in doubt too once that leader has said that it no longer leads.
    pub(crate) fn is_in_doubt(&self, replica: ReplicaId) -> bool {
        let leader = self.leader.and_then(|leader| *self.replicas.get(leader as usize)?);
        let has_resigned = leader
            .is_some_and(|it| it.heartbeat.term >= self.term && it.heartbeat.leader.is_none());
        self.replicas[replica as usize].is_some_and(|Heard { heartbeat, is_in_doubt }| {
            is_in_doubt || (has_resigned && heartbeat.leader.is_some())
        })
    }

    pub(crate) fn is_good(&self, replica: ReplicaId) -> bool {
        let is_passed = |heartbeat: Heartbeat| {
            let mut sound = self.replicas.iter().flatten().filter(|other| !other.is_in_doubt);
            sound.any(|it| {
                it.heartbeat.now.since(heartbeat.now) > self.settings.tolerated_lag_ms() / 2
            })
        };
        self.replicas[replica as usize].is_some_and(|Heard { heartbeat, is_in_doubt }| {
            heartbeat.leader.is_some()
                && (heartbeat.term == self.term || self.has_majority(heartbeat.term))
                && !(is_in_doubt && is_passed(heartbeat))
        })
    }

    /// Whether most replicas keep up with a leader of `term`. Whoever names a later one is then lying, or is
    /// only a moment ahead of them.
    fn has_majority(&self, term: u64) -> bool {
        let sound = self.replicas.iter().flatten().filter(|it| !it.is_in_doubt);
        let following =
            sound.filter(|it| it.heartbeat.leader.is_some() && it.heartbeat.term == term);
        following.count() > self.replicas.len() / 2
    }

    pub(crate) fn standings(&self) -> Vec<Standing> {
        let standing = |(replica, heard): (ReplicaId, &Option<Heard>)| match heard {
            None => Standing::Unreachable,
            Some(heard) if heard.heartbeat.leader.is_none() => Standing::Waiting,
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
}

#[cfg(test)]
mod tests {

    use tollgate_protocol::LogTime;

    use super::*;

    fn heartbeat(now_ms: u64, lag_ms: u64) -> Heartbeat {
        Heartbeat {
            term: 1,
            leader: Some(0),
            now: LogTime(now_ms),
            lag_ms,
            history: None,
            pause: None,
        }
    }

    #[test]
    fn a_replica_is_not_blamed_for_heartbeats_that_this_process_has_been_too_busy_to_read() {
        let mut health = Health::new(2, GameParams::default());
        health.handle_heartbeat(1, heartbeat(0, 0), true);
        health.handle_heartbeat(0, heartbeat(5000, 0), true);
        assert!(health.is_good(1));
        health.handle_silence(1);
        assert!(!health.is_good(1));
        health.handle_heartbeat(1, heartbeat(5000, 0), true);
        assert!(health.is_good(1));
    }

    #[test]
    fn a_follower_is_in_doubt_while_the_leader_that_it_names_says_that_it_does_not_lead() {
        let mut health = Health::new(2, GameParams::default());
        health.handle_heartbeat(0, Heartbeat { leader: None, ..heartbeat(0, 0) }, true);
        health.handle_heartbeat(1, heartbeat(0, 0), true);
        assert!(health.is_good(1) && health.is_in_doubt(1));
        health.handle_heartbeat(0, heartbeat(0, 0), true);
        assert!(!health.is_in_doubt(1));
    }

    #[test]
    fn a_replica_that_lags_is_left_only_for_one_that_does_not() {
        let mut health = Health::new(3, GameParams::default());
        health.handle_heartbeat(1, heartbeat(0, 5000), false);
        health.handle_heartbeat(2, heartbeat(2000, 3000), false);
        assert!(health.is_good(1) && health.is_in_doubt(1));
        health.handle_heartbeat(0, heartbeat(5000, 0), false);
        assert!(!health.is_good(1) && !health.is_good(2));
    }
}
