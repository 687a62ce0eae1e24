//! The signed log, for anyone who asks: `entries`, `heads` and `snapshots`.
//!
//! Only a reader that may read every answer gets step proofs and contradictions. The others get their seals.
//!
//! Readers are not trusted. The replica keeps only a position for each, so a slow one delays
//! neither compaction nor log time. The leader sends only its heads, and the entries that lead into a new
//! epoch. A replica reads its disk for one reader at a time, and for at most half of the time.

mod entries;
mod heads;
mod snapshots;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep};
use tollgate_judge_state::errands::Errands;
use tollgate_protocol::{Identity, PartyKey};
use tollgate_wire::{LogPart, LogRequest};

use crate::consensus::raft::Leadership;
use crate::halt::Halt;
use crate::host::Pool;
use crate::recovery::Rejoin;
use crate::state::Machine;
use crate::{Config, Host, ReplicaId};

/// A part ends with the entry or the row that takes it past this.
const PART_BYTES: usize = 256 << 10;

pub(crate) struct Publisher {
    id: ReplicaId,
    identity: Identity,
    host: Host,
    halt: Halt,
    machine: Arc<Machine>,
    rejoin: Arc<Rejoin>,
    leadership: watch::Receiver<Leadership>,
    /// A disk is read for one reader at a time.
    reads: Errands,
    /// The sending of a snapshot, and the wait for it to be made.
    downloads: Errands,
    /// Told for as long as a reader here waits for a snapshot.
    reader_waits: Notify,
    /// Whether a follower has lately asked for a snapshot to be made.
    is_snapshot_wanted: AtomicBool,
}

impl Publisher {
    pub fn new(
        config: &Config,
        host: &Host,
        machine: Arc<Machine>,
        rejoin: Arc<Rejoin>,
        leadership: watch::Receiver<Leadership>,
        halt: Halt,
    ) -> Arc<Self> {
        Arc::new(Self {
            id: config.id,
            identity: config.identity.clone(),
            host: host.clone(),
            halt,
            machine,
            rejoin,
            leadership,
            reads: Errands::new(1),
            downloads: Errands::new(snapshots::DOWNLOADS),
            reader_waits: Notify::new(),
            is_snapshot_wanted: AtomicBool::new(false),
        })
    }

    /// `reader` is the key that the connection has proven.
    pub fn serve(
        self: Arc<Self>,
        request: LogRequest,
        reader: Option<PartyKey>,
    ) -> BoxStream<'static, LogPart> {
        match request {
            // A replica on an old disk has an old head, which a reader would take for a rollback.
            _ if !self.rejoin.is_serving() => stream::empty().boxed(),
            LogRequest::Entries { after } => self.entries(after, reader).boxed(),
            LogRequest::Heads { from } => self.heads(from).boxed(),
            LogRequest::Snapshot => self.snapshot(reader).boxed(),
        }
    }

    /// Whether `reader` may have sealed evidence. It is asked for each part, so a removal holds in a stream that
    /// is open. None if the replica is stopping.
    async fn gives_evidence_to(&self, reader: Option<PartyKey>) -> Option<bool> {
        if self.rejoin.is_closed(self.leadership.borrow().term) {
            return Some(self.machine.progress().borrow().is_public);
        }
        self.machine.with_rules(move |rules| rules.reads_all(reader)).await.ok()
    }

    fn leads(&self) -> bool {
        self.leadership.borrow().leader == Some(self.id)
    }

    /// Runs `read` in its turn. None if the replica is stopping.
    async fn in_turn<T: Send + 'static>(
        &self,
        pool: Pool,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let cpu = self.host.cpu.clone();
        let _place = self.reads.add(async move {
            let began_at = Instant::now();
            let _ = done.send(cpu.run(pool, read).await);
            sleep(began_at.elapsed()).await;
        });
        self.halt.disk(result.await.ok()?.ok()?).ok()
    }
}
