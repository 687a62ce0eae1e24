//! Replacing a leader that is gone, without waiting for Raft's timeouts.
//!
//! Those must outlast a slow disk and a distant peer, since a leader whose entries are acknowledged
//! too late falls silent. A leader that answers no [ping](crate::leadership::pings) either is plainly gone. Once a
//! quorum finds it so, the follower with the longest log transactions as if it had been
//! [handed the lead](crate::leadership::leader_transfer). That is an ordinary election, so a wrong guess costs only time.
//! Whatever is less plain is left to Raft.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_wire::REPLICAS;

use crate::consensus::peer::others;
use crate::consensus::raft::{self, Wire};
use crate::leadership::leader_transfer::LeaderTransfer;
use crate::leadership::pings::Pings;
use crate::proto::{Candidacy, Succession, Vote};
use crate::{Position, ReplicaId};

/// A leader that has sent anything within this time is not gone. It is over two heartbeats.
const SILENCE: Duration = Duration::from_millis(240);
const POLL: Duration = Duration::from_millis(10);
/// How many other followers make a quorum with this one.
const SECONDERS: usize = REPLICAS / 2;

#[derive(Clone)]
pub(crate) struct FastElection {
    pub handover: LeaderTransfer,
    pub pings: Arc<Pings>,
}

impl FastElection {
    /// Campaigns whenever the leader is gone and this replica is the one to succeed it.
    pub async fn run(self) {
        let heir = self.handover.id;
        let mut is_overdue = self.pings.is_leader_overdue();
        while is_overdue.wait_for(|&is_overdue| is_overdue).await.is_ok() {
            if let Some(vote) = self.lost_leader()
                && self.is_heir(vote).await
                && self.lost_leader() == Some(vote)
            {
                tracing::info!("replica {} is silent to a quorum; campaigning", vote.replica);
                let succession = Succession { vote: Some(vote), heir, last: None };
                let _ = self.handover.succeed(succession).await;
            }
            sleep(POLL).await;
        }
    }

    /// This replica's answer to a peer that finds `leader` gone.
    pub async fn candidacy(&self, leader: Vote) -> io::Result<Candidacy> {
        if !self.handover.rejoin.is_serving() {
            return Err(io::Error::other("this replica is rejoining"));
        }
        let last = raft::log_id(self.handover.rejoin.report().await?.last).encode();
        Ok(Candidacy { last: Some(last), agrees: self.lost_leader() == Some(leader) })
    }

    /// The vote that elected this replica's leader, if that leader is gone.
    fn lost_leader(&self) -> Option<Vote> {
        let metrics = self.handover.raft.metrics();
        let metrics = metrics.borrow_watched();
        let is_silent = metrics.last_leader_contact?.elapsed() >= SILENCE;
        (is_silent && *self.pings.is_leader_overdue().borrow()).then(|| metrics.vote.encode())
    }

    /// Whether a quorum agrees, and no follower would make a better candidate. Every follower ranks
    /// them alike, so only one stands and the vote is not split.
    async fn is_heir(&self, leader: Vote) -> bool {
        let (answers, own) = tokio::join!(self.canvass(leader), self.handover.rejoin.report());
        let Ok(own) = own else { return false };
        let is_ahead_of = |peer: ReplicaId, last: Position| {
            (own.last, Reverse(self.handover.id)) > (last, Reverse(peer))
        };
        answers.iter().all(|&(peer, last, _)| is_ahead_of(peer, last))
            && answers.iter().filter(|&&(.., agrees)| agrees).count() >= SECONDERS
    }

    /// Where each other follower's log ends, and whether it agrees. One of them may be gone too, so
    /// the last is given only about as long again as the others took.
    async fn canvass(&self, leader: Vote) -> Vec<(ReplicaId, Position, bool)> {
        let ask = async |peer| {
            let Candidacy { last, agrees } = self.handover.peers.doubt(peer, leader).await.ok()?;
            Some((peer, raft::position(Wire::required(last).ok()?), agrees))
        };
        let followers = others(self.handover.id).filter(|&peer| peer != leader.replica);
        let mut asking = FuturesUnordered::from_iter(followers.map(ask));
        let (asked_at, mut answers) = (Instant::now(), vec![]);
        while answers.len() < SECONDERS
            && let Some(answer) = asking.next().await
        {
            answers.extend(answer);
        }
        let deadline = Instant::now() + asked_at.elapsed() + 2 * POLL;
        let rest = asking.take_until(sleep_until(deadline)).collect::<Vec<_>>().await;
        answers.extend(rest.into_iter().flatten());
        answers
    }
}
