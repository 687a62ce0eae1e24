//! Whether a follower may append an entry without its payloads.
//!
//! It may if the entry is committed, since a quorum has then checked and flushed them. It must, since
//! the payloads of refused and expired claims are soon deleted everywhere. But a faulty leader could call
//! any entry committed, and so have a claim accepted that nobody can check. So the other replicas are asked.
//!
//! A replica that does without a payload cannot hand it on with the entry, and may be the last that holds
//! the entry. So it must be able to say that the entry is committed, also after a restart: see [`CommitMark`].

use std::io;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::consensus::peer::{Peers, QUORUM, others};
use crate::proto::{Extent, Nothing, request, response};

/// An index up to which the log is known to be committed, kept on the log's own disk.
///
/// Raft forgets its commit index at a restart. The mark covers every entry after the checkpoint whose
/// payloads may not be found here by their ids: those that were skipped, and those that a repair has
/// stored under their answers' numbers.
pub(crate) trait CommitMark: Send + Sync {
    fn index(&self) -> u64;

    /// The new mark is durable no later than anything that the log is given afterwards.
    fn raise(&self, index: u64) -> io::Result<()>;

    /// The log is being cut back to `index`. A later epoch may have undone what came after.
    fn lower(&self, index: u64) -> io::Result<()>;

    /// Waits until the mark would survive a power cut.
    fn sync(&self) -> BoxFuture<'_, io::Result<()>>;
}

pub struct CommitCheck {
    id: ReplicaId,
    peers: Peers,
    /// The log is known to be committed up to here. It is locked while the peers are asked.
    committed: Mutex<u64>,
}

impl CommitCheck {
    pub fn new(id: ReplicaId, peers: Peers) -> Self {
        Self { id, peers, committed: Mutex::default() }
    }

    /// Whether the entry at `index` is committed. `leader` has `said` in its append that those up to
    /// another are. A new leader says that of none until it has committed one itself, so it is asked too.
    pub async fn is_committed(
        &self,
        index: u64,
        leader: ReplicaId,
        mut said: u64,
        own: Extent,
    ) -> bool {
        let mut committed = self.committed.lock().await;
        *committed = own.committed.max(*committed);
        let ask =
            async |peer| (peer, self.peers.ask(peer, request::Kind::Extent(Nothing {})).await);
        let mut answers = FuturesUnordered::from_iter(others(self.id).map(ask));
        let mut extents = vec![own];
        while *committed < index {
            match answers.next().await {
                Some((peer, Ok(response::Kind::Extent(extent)))) if peer == leader => {
                    said = extent.committed.max(said);
                }
                Some((_, Ok(response::Kind::Extent(extent)))) => {
                    *committed = extent.committed.max(*committed);
                    extents.push(extent);
                }
                Some(_) => {}
                None => {
                    *committed = said.min(most_committed(&extents)).max(*committed);
                    break;
                }
            }
        }
        *committed >= index
    }
}

/// The last entry that a quorum can have held. The leader, and any replica that is silent or has lost
/// entries, may have held them all. So when it is the last holder, its word is enough.
fn most_committed(extents: &[Extent]) -> u64 {
    let mut ends = Vec::from_iter(extents.iter().filter_map(|it| it.last));
    ends.sort_unstable();
    ends.get(REPLICAS - QUORUM).copied().unwrap_or(u64::MAX)
}

#[test]
fn three_replicas_that_never_held_an_entry_show_that_it_is_not_committed() {
    let most = |ends: &[Option<u64>]| {
        most_committed(&Vec::from_iter(ends.iter().map(|&last| Extent { committed: 0, last })))
    };
    assert_eq!(most(&[Some(5), Some(9), Some(7), Some(6)]), 7);
    assert_eq!(most(&[Some(5), Some(9), Some(7)]), 9);
    assert_eq!(most(&[Some(5), Some(9), None]), u64::MAX);
}
