//! A leader whose own links are broken gives way, and stays out of elections until they are mended.
//!
//! Its heartbeats may still pass, so Raft sees nothing wrong. It grows suspicious when no quorum has
//! [sounded](PathProbe) it for a while, or its entries are not committed. An overload and five
//! slow disks can look the same, and an election cures neither. So it first has every replica sound
//! every other, which waits for no disk. It gives way only if it lacks a quorum that another has.
//!
//! It does so by [calling nobody](crate::consensus::raft::OutboundBlock). To
//! the others that is a partition.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::clock_driver::PathProbe;
use crate::consensus::peer::Peers;
use crate::consensus::raft::{self, Leadership, OutboundBlock, Raft};
use crate::leadership::pings::{self, SURVEY_TIMEOUT};

/// Beats are counted in place of time, so that a process that was paused does not blame its links.
const BEAT: Duration = Duration::from_millis(100);
const SUSPICIOUS_BEATS: u32 = 20;
/// How often a replica that has given way looks again.
const SURVEY_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct StepDown {
    pub id: ReplicaId,
    pub raft: Raft,
    pub peers: Peers,
    pub path_probe: Arc<PathProbe>,
    pub leadership: watch::Receiver<Leadership>,
    pub block: OutboundBlock,
}

impl StepDown {
    pub async fn run(self) {
        loop {
            self.grow_suspicious().await;
            if !self.is_worse_than_another().await {
                continue;
            }
            tracing::warn!(
                "no quorum can exchange large messages with this replica, so it will not lead; \
                 check its firewall and its MTU"
            );
            self.block.set_cut_off(true);
            sleep(SURVEY_PAUSE).await;
            while self.is_worse_than_another().await {
                sleep(SURVEY_PAUSE).await;
            }
            self.block.set_cut_off(false);
            tracing::info!("this replica may lead again");
        }
    }

    /// Ends once this replica has led for a while without calls, or without commits.
    async fn grow_suspicious(&self) {
        let progress = || (self.path_probe.quorum_probed_at(), raft::committed(&self.raft));
        let (mut uncalled_beats, mut uncommitted_beats) = (0, 0);
        while uncalled_beats.max(uncommitted_beats) < SUSPICIOUS_BEATS {
            let (called_at, committed) = progress();
            sleep(BEAT).await;
            let leads = self.leadership.borrow().leader == Some(self.id);
            let is_uncalled = leads && progress().0 == called_at;
            let is_stuck = leads && progress().1 == committed && raft::is_replicating(&self.raft);
            uncalled_beats = if is_uncalled { uncalled_beats + 1 } else { 0 };
            uncommitted_beats = if is_stuck { uncommitted_beats + 1 } else { 0 };
        }
    }

    async fn is_worse_than_another(&self) -> bool {
        let survey = async |replica| match replica == self.id {
            true => Some(pings::survey(self.id, &self.peers).await),
            false => timeout(SURVEY_TIMEOUT * 3 / 2, self.peers.survey(replica)).await.ok()?.ok(),
        };
        let reached = join_all((0..REPLICAS as ReplicaId).map(survey)).await;
        let reaches = |from: usize, to: usize| reached[from].is_some_and(|it| it >> to & 1 == 1);
        let has_quorum = |replica| {
            let linked = (0..REPLICAS).filter(|&it| reaches(replica, it) && reaches(it, replica));
            linked.count() >= REPLICAS / 2
        };
        !has_quorum(self.id as usize) && (0..REPLICAS).any(has_quorum)
    }
}
