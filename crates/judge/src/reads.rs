//! Linearizable reads, on any replica.
//!
//! A read waits until this replica has applied all that the leader had committed when the read
//! began. Asking the leader costs a round of heartbeats, so reads that arrive together share one.

use std::io;
use std::time::Duration;

use openraft::ReadPolicy;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tollgate_protocol::{Query, Reply};
use tollgate_wire::Unavailable;

use crate::peer::Peers;
use crate::raft::{Leadership, Raft};
use crate::{Replica, ReplicaId};

/// A replica that takes longer is cut off or far behind, and another will do better.
const PATIENCE: Duration = Duration::from_secs(2);
/// Queries share the rules' thread, and an entry waits behind no more than this many.
const RUNNING_QUERIES: usize = 4;
/// Any more are turned away.
const WAITING_QUERIES: usize = 4096;

pub(crate) struct Reads {
    asking: mpsc::Sender<oneshot::Sender<u64>>,
    waiting: Semaphore,
    running: Semaphore,
}

impl Reads {
    /// The reads, and the task that asks the leader for them.
    pub fn new(
        id: ReplicaId,
        raft: Raft,
        peers: Peers,
        mut leadership: watch::Receiver<Leadership>,
    ) -> (Self, impl Future<Output = ()>) {
        let (asking, mut asked) = mpsc::channel::<oneshot::Sender<u64>>(WAITING_QUERIES);
        let task = async move {
            let mut readers = vec![];
            while asked.recv_many(&mut readers, WAITING_QUERIES).await > 0 {
                let leader = leadership.borrow_and_update().leader;
                let asking = async {
                    match leader? {
                        leader if leader == id => lead_read(&raft).await.ok(),
                        leader => peers.read_index(leader).await.ok(),
                    }
                };
                let index = tokio::select! {
                    biased;
                    index = asking => index,
                    _ = leadership.changed() => None,
                };
                for reader in readers.drain(..) {
                    // One that is dropped learns that there is no leader to be had.
                    if let Some(index) = index {
                        let _ = reader.send(index);
                    }
                }
            }
        };
        let (waiting, running) = (Semaphore::new(WAITING_QUERIES), Semaphore::new(RUNNING_QUERIES));
        (Self { asking, waiting, running }, task)
    }
}

/// The index that a read must wait for, once a quorum has confirmed that this replica still leads.
/// No lease is used, so a paused process or a jumping clock cannot make a read stale.
pub(crate) async fn lead_read(raft: &Raft) -> io::Result<u64> {
    let read = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.map_err(io::Error::other)?;
    Ok(read.read_log_id().index())
}

impl Replica {
    /// The reply that the leader would have given at some moment during this call.
    pub(crate) async fn read(&self, query: Query) -> Result<Reply, Unavailable> {
        let unavailable =
            |why: &str| Unavailable(format!("replica {} {why}; ask another replica", self.id));
        if !self.rejoin.is_serving() {
            return Err(unavailable("is rejoining"));
        }
        let _waiting =
            self.reads.waiting.try_acquire().map_err(|_| unavailable("is overloaded"))?;
        let current = tokio::time::timeout(PATIENCE, self.catch_up()).await;
        current
            .map_err(|_| unavailable("is behind"))?
            .ok_or_else(|| unavailable("cannot reach a leader"))?;
        let _running = self.reads.running.acquire().await;
        self.machine.query(query).await.map_err(|_| unavailable("has stopped"))
    }

    async fn catch_up(&self) -> Option<()> {
        let (reader, index) = oneshot::channel();
        self.reads.asking.send(reader).await.ok()?;
        let index = index.await.ok()?;
        self.machine
            .progress()
            .wait_for(|progress| progress.applied.index >= index)
            .await
            .ok()
            .map(drop)
    }
}
