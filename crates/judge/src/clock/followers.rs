//! What the leader knows from each follower's latest probe.

use std::time::{Duration, Instant};

use tollgate_protocol::LogTime;
use tollgate_wire::{REPLICAS, ReplicaId};

use super::presence::PresenceReport;
use crate::position::Boot;

/// A follower counts as behind only if it has said so within this time.
const BEHIND_FOR: Duration = Duration::from_secs(1);
/// The same for being sound. It is more than the time between the probes of a distant follower.
const SOUND_FOR: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Followers([Option<Probe>; REPLICAS]);

pub struct Probe {
    pub at: Instant,
    /// The log time from which the absences that it reports age.
    pub log_time: LogTime,
    /// Which run of the follower's process sent it. None unless its report was fresh.
    pub boot: Option<Boot>,
    pub presence: PresenceReport,
    pub lag: Lag,
    /// Whether it has applied about as much of the log as the leader has.
    pub keeps_pace: bool,
    /// Whether it has just connected to its own port, as a leader that seeks an heir asks it to.
    pub is_port_open: bool,
}

/// How a replica gets on with its parties.
#[derive(Clone, Copy)]
pub struct Lag {
    /// Whether it serves their moves or reads more slowly than is guaranteed.
    pub is_behind: bool,
    /// Whether it has lately served none.
    pub is_stuck: bool,
    /// Whether it is behind with reads.
    pub owes_reads: bool,
    /// Whether it has lately kept a read waiting, though none may wait now.
    pub has_read_slowly: bool,
}

/// How many replicas are behind.
#[derive(Clone, Copy)]
pub struct Laggards {
    pub all: usize,
    /// Those of them that are not stuck.
    pub busy: usize,
}

impl Followers {
    pub fn handle_probe(&mut self, follower: ReplicaId, probe: Probe) {
        self.0[follower as usize] = Some(probe);
    }

    /// The latest time since which enough followers have probed to make a quorum with the leader.
    pub fn quorum_probed_at(&self) -> Option<Instant> {
        let mut times = self.0.each_ref().map(|probe| probe.as_ref().map(|it| it.at));
        times.sort_unstable();
        times[REPLICAS - REPLICAS / 2]
    }

    /// While a party waits for its reads at one replica, those that would keep it waiting too count as behind.
    pub fn laggards(&self, now: Instant, leader: Lag) -> Laggards {
        let fresh = self.0.iter().flatten().filter(|it| now - it.at < BEHIND_FOR);
        let lags = fresh.map(|it| it.lag).chain([leader]);
        let are_reads_owed = lags.clone().any(|it| it.owes_reads);
        let all = lags.clone().filter(|it| it.is_behind || are_reads_owed && it.has_read_slowly);
        Laggards { all: all.count(), busy: lags.filter(|it| it.is_behind && !it.is_stuck).count() }
    }

    /// The followers that have just reported that they serve their parties as they should.
    pub fn sound(&self, now: Instant) -> impl Iterator<Item = (ReplicaId, &Probe)> {
        let probes = (0..).zip(&self.0).filter_map(|(id, probe)| Some((id, probe.as_ref()?)));
        probes.filter(move |(_, it)| it.keeps_pace && !it.lag.is_behind && now - it.at < SOUND_FOR)
    }

    /// What each replica's report still shows, with the run that made it if it is still fresh.
    pub fn presence(
        &self,
        now: Instant,
        log_time: LogTime,
        missed_ms: u64,
    ) -> [(Option<Boot>, PresenceReport); REPLICAS] {
        let aged = |probe: &Probe| {
            let report =
                probe.presence.aged(now - probe.at, log_time.since(probe.log_time) > missed_ms);
            (probe.boot.filter(|_| report.is_fresh), report)
        };
        self.0.each_ref().map(|probe| probe.as_ref().map(aged).unwrap_or_default())
    }
}
