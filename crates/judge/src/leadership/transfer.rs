//! Passes the lead to another replica, in one round of votes and with no timeout.
//!
//! Raft would let the successor campaign even with elections switched off. But it may have restarted
//! on an old disk since it was chosen, so it first checks that it has recovered.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use openraft::raft::TransferLeaderRequest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::consensus::peer::others;
use crate::consensus::raft::{Leadership, Raft, Wire};
use crate::proto::Succession;
use crate::recovery::Rejoin;
use crate::{Peers, Position, ReplicaId, Standing};

/// How long a successor has to catch up. Writes go on meanwhile.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// Long enough for an ordinary election as well, which follows if the successor fails.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct LeaderTransfer {
    pub id: ReplicaId,
    pub raft: Raft,
    pub peers: Peers,
    pub rejoin: Arc<Rejoin>,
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
        let heir = self.first_to_catch_up(heir, own.last).await.ok_or_else(|| {
            io::Error::other("no heir is up, has rejoined and keeps pace; the leader stays")
        })?;
        tracing::info!(heir, "handing over");
        self.raft.trigger().transfer_leader(heir).await.map_err(io::Error::other)?;
        let mut leadership = self.leadership.clone();
        let elected = leadership.wait_for(|now| now.term > own.term && now.leader.is_some());
        let leader = timeout(ELECTION_TIMEOUT, elected).await.ok().and_then(|now| now.ok()?.leader);
        leader.ok_or_else(|| io::Error::other("the heir did not take over, nor has anyone else"))
    }

    /// Campaigns at once, because the leader has asked for that or is gone.
    pub async fn take_over(&self, succession: Succession) -> io::Result<()> {
        if !self.rejoin.is_serving() {
            return Err(io::Error::other("this replica is rejoining, and may not campaign"));
        }
        let request = TransferLeaderRequest::decode(succession)?;
        let taken = self.raft.handle_transfer_leader(request).await;
        taken.map_err(io::Error::other)?.map_err(io::Error::other)
    }

    /// `wanted`, or else any peer, once it has recovered and holds the log up to `last`.
    async fn first_to_catch_up(
        &self,
        wanted: Option<ReplicaId>,
        last: Position,
    ) -> Option<ReplicaId> {
        let catch_up = async |peer| loop {
            let report = self.peers.report(peer).await?;
            if report.standing == Standing::Open && report.last >= last {
                return io::Result::Ok(peer);
            }
            sleep(POLL).await;
        };
        let peers = wanted.map_or_else(|| others(self.id).collect(), |peer| vec![peer]);
        let racing = select_ok(peers.into_iter().map(|peer| Box::pin(catch_up(peer))));
        Some(timeout(CATCH_UP_TIMEOUT, racing).await.ok()?.ok()?.0)
    }
}
