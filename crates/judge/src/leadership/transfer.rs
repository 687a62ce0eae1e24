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

/// How long a successor has to catch up, beyond two of its own flushes. Writes go on meanwhile.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A successor whose disk is slower than this gets no more time for that.
const LONGEST_FLUSH: Duration = Duration::from_secs(5);
/// The election goes on after this, and only its caller stops waiting.
const LONGEST_ELECTION: Duration = Duration::from_secs(25);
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
        // An election takes several flushes in a row, on disks of any speed. An ordinary one follows if the heir fails.
        let leader = timeout(LONGEST_ELECTION, elected).await.ok().and_then(|now| now.ok()?.leader);
        leader.ok_or_else(|| {
            io::Error::other(
                "the leader has given way, and the election is not over yet; see who wins it in \
                 `tollgate operator status`",
            )
        })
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
        let catch_up = async |peer| {
            let flush_wait = self.peers.flush_wait(peer).await?.min(LONGEST_FLUSH);
            timeout(CATCH_UP_TIMEOUT + 2 * flush_wait, self.wait_for_log(peer, last)).await??;
            io::Result::Ok(peer)
        };
        let peers = wanted.map_or_else(|| others(self.id).collect(), |peer| vec![peer]);
        let racing = select_ok(peers.into_iter().map(|peer| Box::pin(catch_up(peer))));
        Some(racing.await.ok()?.0)
    }

    /// A report waits for the peer's disk if that has yet to flush news of a process. So the caller sets the limit.
    async fn wait_for_log(&self, peer: ReplicaId, last: Position) -> io::Result<()> {
        loop {
            match self.peers.report(peer).await {
                Ok(it) if it.standing == Standing::Open && it.last >= last => return Ok(()),
                Err(why) if why.kind() != io::ErrorKind::TimedOut => return Err(why),
                _ => sleep(POLL).await,
            }
        }
    }
}
