//! Gathers the payloads of every replica's bundles, so that a beat's are checked in one job and written
//! with one flush.
//!
//! A quiet replica stores a payload at once. A busy one waits until the [beat](super::beat) has brought all its peers'.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tollgate_segments::Presence;

use super::beat::{Beat, Gathering};
use super::disk::{Incoming, PayloadDisk};
use super::prefixes;
use super::verified::Verified;
use crate::consensus::peer::refuse;
use crate::host::{Job, Pool};
use crate::{ReplicaId, proto};

/// A job is closed once it has this much: about a millisecond of checking.
const JOB_BYTES: usize = 512 << 10;
const JOBS_AT_ONCE: usize = 2;
/// A replica whose disk is this far behind forgets its own parties' payloads, and fetches them later.
const MOST_BYTES: usize = 32 << 20;

pub struct Inbox {
    id: ReplicaId,
    disk: Arc<PayloadDisk>,
    gathering: Gathering,
    waiting: Mutex<Waiting>,
    due: Notify,
}

#[derive(Default)]
struct Waiting {
    parcels: VecDeque<Parcel>,
    bytes: usize,
}

struct Parcel {
    content: Content,
    bytes: usize,
    incoming: Incoming,
}

enum Content {
    Own(Vec<Verified>),
    /// With the way to tell the peer's call that they have been checked.
    Sent(ReplicaId, Vec<proto::Payload>, oneshot::Sender<io::Result<()>>),
}

impl Inbox {
    pub fn new(id: ReplicaId, disk: Arc<PayloadDisk>, beat: Arc<Beat>) -> Arc<Self> {
        let (waiting, due) = Default::default();
        Arc::new(Self { id, disk, gathering: Gathering::new(beat), waiting, due })
    }

    /// Stores payloads that this replica has checked.
    pub fn add_own(&self, payloads: Vec<Verified>) {
        if !payloads.is_empty() && self.waiting.lock().bytes < MOST_BYTES {
            let incoming = Incoming::new(&self.disk, payloads.iter().map(Verified::id).collect());
            let bytes = payloads.iter().map(Verified::len).sum();
            self.add(self.id, Parcel { content: Content::Own(payloads), bytes, incoming });
        }
    }

    /// Ends once those of `peer`'s payloads that the store lacks have been checked, and are being written.
    pub async fn add_sent(
        self: Arc<Self>,
        peer: ReplicaId,
        mut sent: Vec<proto::Payload>,
    ) -> io::Result<()> {
        let store = &self.disk.bindings.store;
        sent.retain(|it| store.presence(&it.stated_id()) != Presence::Flushed);
        if sent.is_empty() {
            return Ok(());
        }
        let incoming = Incoming::new(&self.disk, sent.iter().map(|it| it.stated_id()).collect());
        if sent.iter().any(|it| it.base.is_some()) {
            sent = self.disk.with_store(|store| prefixes::expand(store, sent)).await?;
        }
        let (checked, result) = oneshot::channel();
        let bytes = sent.iter().map(|it| it.packed.len()).sum();
        self.add(peer, Parcel { content: Content::Sent(peer, sent, checked), bytes, incoming });
        result.await.map_err(|_| io::Error::other("payloads cannot be written"))?
    }

    fn add(&self, source: ReplicaId, parcel: Parcel) {
        let mut waiting = self.waiting.lock();
        waiting.bytes += parcel.bytes;
        waiting.parcels.push_back(parcel);
        if self.gathering.is_due_from(source) || waiting.bytes >= JOB_BYTES {
            self.due.notify_one();
        }
    }

    /// Stores what comes. It never returns.
    pub async fn run(self: Arc<Self>) {
        let jobs = Arc::new(Semaphore::new(JOBS_AT_ONCE));
        loop {
            tokio::select! {
                biased;
                () = self.due.notified() => {}
                () = self.gathering.alarm() => {}
            }
            while !self.waiting.lock().parcels.is_empty() {
                let job = jobs.clone().acquire_owned().await;
                let parcels = self.waiting.lock().take();
                let room = self.disk.room_for(parcels.iter().map(|it| it.bytes).sum()).await;
                let disk = self.disk.clone();
                let check = move || {
                    let _job = job;
                    check_for_writing(disk, parcels, room)
                };
                self.disk.cpu.spawn_with_result(Pool::Payloads, Box::new(check));
            }
        }
    }
}

impl Waiting {
    fn take(&mut self) -> Vec<Parcel> {
        let (mut parcels, left_bytes) = (vec![], self.bytes.checked_sub(JOB_BYTES));
        while left_bytes.is_none_or(|left_bytes| self.bytes > left_bytes)
            && let Some(parcel) = self.parcels.pop_front()
        {
            self.bytes -= parcel.bytes;
            parcels.push(parcel);
        }
        parcels
    }
}

/// Checks the peers' parcels. The job that it returns starts to write all that have passed.
fn check_for_writing(
    disk: Arc<PayloadDisk>,
    parcels: Vec<Parcel>,
    room: OwnedSemaphorePermit,
) -> Job {
    let (mut payloads, mut all_incoming) = (vec![], vec![]);
    for Parcel { content, incoming, .. } in parcels {
        all_incoming.push(incoming);
        match content {
            Content::Own(own) => payloads.extend(own),
            Content::Sent(peer, sent, checked) => {
                let verified = sent.into_iter().map(|it| Verified::from_peer(&disk.machine, it));
                let verified = verified.collect::<Result<Vec<_>, _>>();
                let added = verified.map(|verified| payloads.extend(verified));
                let _ = checked.send(added.map_err(|why| refuse(peer, why)));
            }
        }
    }
    Box::new(move || {
        if !payloads.is_empty() {
            drop(disk.start_write(payloads, room, all_incoming));
        }
    })
}
