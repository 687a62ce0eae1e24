//! Passing the lead to another replica, which takes one round of votes and no timeout.
//!
//! To the rejoin rule this is an election like any other, only an early one. Raft would let the
//! heir campaign even with elections switched off, so the heir consults its own gate first: the
//! leader's choice may be of a process that has since restarted on an old disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_ok};
use openraft::raft::TransferLeaderRequest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tollgate_wire::REPLICAS;

use crate::consensus::peer::others;
use crate::consensus::raft::{self, Leadership, Raft, Wire};
use crate::leadership::pings::Pings;
use crate::leadership::pings::{SURVEY_TIMEOUT, survey};
use crate::proto::Succession;
use crate::recovery::Rejoin;
use crate::state::Machine;
use crate::{Peers, Position, ReplicaId, Standing};

/// How long an heir has to catch up. Writes go on meanwhile.
const CATCHING_UP: Duration = Duration::from_secs(2);
/// Long enough for an ordinary election as well, which follows if the heir fails.
const SUCCESSION: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(5);
/// A leader proposes only a few milliseconds' work ahead of its rules. So however busy it is, only a
/// fault of its own makes it take this long to apply what is committed.
const SLOW: Duration = Duration::from_millis(250);
/// It gives way once it has been that slow this many times more than it has not.
const LAPSES: u32 = 6;
/// How often a leader counts the followers that answer it.
const HEAD_COUNT: Duration = Duration::from_secs(1);
/// The longest that it waits after giving way for their sake, before it does so again.
const LONGEST_REST: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub(crate) struct LeaderTransfer {
    pub id: ReplicaId,
    pub raft: Raft,
    pub peers: Peers,
    pub rejoin: Arc<Rejoin>,
    pub machine: Arc<Machine>,
    pub leadership: watch::Receiver<Leadership>,
}

impl LeaderTransfer {
    /// See [`Replica::hand_over`](crate::Replica::hand_over).
    pub async fn hand_over(&self, heir: Option<ReplicaId>) -> io::Result<ReplicaId> {
        let own = self.rejoin.report().await?;
        if own.standing != Standing::Leading {
            return Err(io::Error::other(format!("replica {} does not lead", self.id)));
        }
        if heir == Some(self.id) {
            return Ok(self.id);
        }
        let heir = self.choose(heir, own.last).await.ok_or_else(|| {
            io::Error::other("no heir is up, has rejoined and keeps pace; the leader stays")
        })?;
        tracing::info!(heir, "handing over");
        self.raft.trigger().transfer_leader(heir).await.map_err(io::Error::other)?;
        let mut leadership = self.leadership.clone();
        let succeeded = leadership.wait_for(|now| now.term > own.term && now.leader.is_some());
        let leader = timeout(SUCCESSION, succeeded).await.ok().and_then(|now| now.ok()?.leader);
        leader.ok_or_else(|| io::Error::other("the heir did not take over, nor has anyone else"))
    }

    /// Hands over whenever this replica leads, applies entries slowly, and has a peer that does not.
    pub async fn give_way_if_slow(self) {
        let mut lapses = 0u32;
        loop {
            let committed = raft::committed(&self.raft);
            sleep(SLOW).await;
            let is_slow = || self.machine.applied().index < committed;
            lapses = if is_slow() && self.raft.is_leader() {
                lapses + 1
            } else {
                lapses.saturating_sub(1)
            };
            if lapses < LAPSES || !is_slow() {
                continue;
            }
            lapses = 0;
            for peer in others(self.id) {
                if self.peers.applied(peer).await.is_ok_and(|it| it.index >= committed) && is_slow()
                {
                    tracing::warn!("slower than replica {peer} to apply entries; check the disk");
                    if self.hand_over(Some(peer)).await.is_ok() {
                        break;
                    }
                }
            }
        }
    }

    /// Hands over whenever this replica leads a bare quorum, whose other two each reach everyone.
    ///
    /// Raft would keep such a leader, and the two that are left out would answer nobody. That befalls
    /// a successor whose name still leads them to its predecessor. No one replica can bring this
    /// about, by its silence or by its word.
    ///
    /// An heir that is slow gives the lead back. So the two take turns, ever more seldom.
    pub async fn give_way_if_out_of_reach(self, pings: Arc<Pings>) {
        let reaches_all = async |peer| {
            let survey = timeout(SURVEY_TIMEOUT * 3 / 2, self.peers.survey(peer)).await;
            matches!(survey, Ok(Ok(reached)) if reached.count_ones() as usize == REPLICAS - 1)
        };
        let (mut turn, mut rest) = (0, HEAD_COUNT);
        loop {
            let followers = pings.answering();
            sleep(HEAD_COUNT).await;
            let is_still_so = || followers.len() == REPLICAS / 2 && pings.answering() == followers;
            if is_still_so()
                && !join_all(followers.iter().copied().map(reaches_all)).await.contains(&false)
                // The two may have come back a moment ago.
                && survey(self.id, &self.peers).await.count_ones() as usize == REPLICAS / 2
                && is_still_so()
            {
                tracing::warn!(
                    "two replicas that the others reach are out of this one's reach, so it hands \
                     over; check its firewall, and what its name leads to on their hosts"
                );
                let _ = self.hand_over(Some(followers[turn])).await;
                sleep(rest).await;
                (turn, rest) = ((turn + 1) % followers.len(), (2 * rest).min(LONGEST_REST));
            }
        }
    }

    async fn choose(&self, wanted: Option<ReplicaId>, last: Position) -> Option<ReplicaId> {
        let heirs = wanted.map_or_else(|| others(self.id).collect(), |heir| vec![heir]);
        let racing = heirs.into_iter().map(|heir| Box::pin(catch_up(&self.peers, heir, last)));
        Some(timeout(CATCHING_UP, select_ok(racing)).await.ok()?.ok()?.0)
    }

    /// Takes a leader's word that it is giving way.
    pub async fn succeed(&self, succession: Succession) -> io::Result<()> {
        if !self.rejoin.is_serving() {
            return Err(io::Error::other("this replica is rejoining, and may not campaign"));
        }
        let request = TransferLeaderRequest::decode(succession)?;
        let taken = self.raft.handle_transfer_leader(request).await;
        taken.map_err(io::Error::other)?.map_err(io::Error::other)
    }
}

/// Waits until `heir` has rejoined and holds the log up to `last`. Fails at once if it is down.
async fn catch_up(peers: &Peers, heir: ReplicaId, last: Position) -> io::Result<ReplicaId> {
    loop {
        let report = peers.report(heir).await?;
        if report.standing == Standing::Open && report.last >= last {
            return Ok(heir);
        }
        sleep(POLL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LocalJudge;

    /// Its disk holds the leader's vote, so Raft alone would find the request in order.
    #[tokio::test]
    async fn an_heir_that_has_restarted_since_it_was_chosen_does_not_campaign() {
        let directory = tempfile::tempdir().unwrap();
        let mut judge =
            LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
        let heir = (judge.ready().await + 1) % REPLICAS as ReplicaId;
        (0..REPLICAS as ReplicaId).for_each(|replica| judge.stop(replica));
        judge.restart(heir).unwrap();
        let replica = judge.replica(heir).unwrap();
        let vote = async || replica.raft.with_raft_state(|it| *it.vote_ref()).await.unwrap();

        let before = vote().await;
        let succession = Succession { vote: Some(before.encode()), heir, last: None };
        let refusal = replica.handover.succeed(succession).await.unwrap_err();
        assert!(refusal.to_string().contains("rejoining"));
        assert_eq!(vote().await, before);
    }
}
