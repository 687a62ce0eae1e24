//! Gathers the payloads of every replica's bundles, so that a beat's are checked in one job and written
//! with one flush.
//!
//! An idle replica stores a payload at once. A busy one waits until an entry needs some of them, which
//! happens about once a beat.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};
use tollgate_segments::{Id, Presence};

use super::disk::{Incoming, PayloadDisk};
use super::prefixes;
use super::verified::Verified;
use crate::consensus::peer::refuse;
use crate::{ReplicaId, proto};

/// How long a busy replica lets work gather. Timers round it up to about 4 ms.
pub const BEAT: Duration = Duration::from_millis(3);
/// The longest that payloads wait when no entry needs them.
const LONGEST_WAIT: Duration = Duration::from_millis(8);
/// A job is closed once it has this much: about a millisecond of checking.
const JOB_BYTES: usize = 512 << 10;
const JOBS_AT_ONCE: usize = 2;
/// A replica whose disk is this far behind forgets its own parties' payloads, and fetches them later.
const MOST_BYTES: usize = 32 << 20;

pub struct Inbox {
    disk: Arc<PayloadDisk>,
    waiting: Mutex<Waiting>,
    changed: Notify,
    /// Whoever holds a clone waits for a payload that has yet to come, so each that comes is stored at once.
    expected: Arc<()>,
}

#[derive(Default)]
struct Waiting {
    parcels: VecDeque<Parcel>,
    bytes: usize,
    /// How many of the first parcels somebody waits for.
    needed: usize,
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
    pub fn new(disk: Arc<PayloadDisk>) -> Arc<Self> {
        let (waiting, changed, expected) = Default::default();
        Arc::new(Self { disk, waiting, changed, expected })
    }

    /// Stores payloads that this replica has checked.
    pub fn add_own(&self, payloads: Vec<Verified>) {
        if !payloads.is_empty() && self.waiting.lock().bytes < MOST_BYTES {
            let incoming = Incoming::new(&self.disk, payloads.iter().map(Verified::id).collect());
            let bytes = payloads.iter().map(Verified::len).sum();
            self.add(Parcel { content: Content::Own(payloads), bytes, incoming });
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
        let has_bases = sent.iter().any(|it| it.base.is_some());
        if has_bases {
            sent = self.disk.with_store(|store| prefixes::expand(store, sent)).await?;
        }
        let (checked, result) = oneshot::channel();
        let bytes = sent.iter().map(|it| it.packed.len()).sum();
        self.add(Parcel { content: Content::Sent(peer, sent, checked), bytes, incoming });
        // An entry may have come to need them while they were being expanded.
        if has_bases {
            self.hurry();
        }
        result.await.map_err(|_| io::Error::other("payloads cannot be written"))?
    }

    fn add(&self, parcel: Parcel) {
        let mut waiting = self.waiting.lock();
        waiting.bytes += parcel.bytes;
        waiting.parcels.push_back(parcel);
        if Arc::strong_count(&self.expected) > 1 {
            waiting.needed = waiting.parcels.len();
        }
        if waiting.parcels.len() == 1 || waiting.is_due() {
            self.changed.notify_one();
        }
    }

    fn hurry(&self) {
        let mut waiting = self.waiting.lock();
        waiting.needed = waiting.parcels.len();
        if waiting.is_due() {
            self.changed.notify_one();
        }
    }

    /// Somebody waits for `ids`, for as long as it keeps the result.
    pub fn expect(&self, ids: &[Id]) -> Option<Arc<()>> {
        let expecting = self.expected.clone();
        self.hurry();
        ids.iter().any(|id| !self.disk.is_incoming(id)).then_some(expecting)
    }

    /// Stores what comes. It never returns.
    pub async fn run(self: Arc<Self>) {
        let jobs = Arc::new(Semaphore::new(JOBS_AT_ONCE));
        let mut taken_at = Instant::now();
        loop {
            self.until(|waiting| !waiting.parcels.is_empty()).await;
            if taken_at.elapsed() < BEAT {
                let _ = timeout_at(taken_at + LONGEST_WAIT, self.until(Waiting::is_due)).await;
            }
            let job = jobs.clone().acquire_owned().await;
            taken_at = Instant::now();
            let (parcels, disk) = (self.waiting.lock().take(), self.disk.clone());
            tokio::spawn(async move {
                let _job = job;
                let _ = store(disk, parcels).await;
            });
        }
    }

    async fn until(&self, holds: fn(&Waiting) -> bool) {
        while !holds(&self.waiting.lock()) {
            self.changed.notified().await;
        }
    }
}

impl Waiting {
    fn is_due(&self) -> bool {
        self.needed > 0 || self.bytes >= JOB_BYTES
    }

    fn take(&mut self) -> Vec<Parcel> {
        let (mut parcels, left_bytes) = (vec![], self.bytes.checked_sub(JOB_BYTES));
        while left_bytes.is_none_or(|left_bytes| self.bytes > left_bytes)
            && let Some(parcel) = self.parcels.pop_front()
        {
            self.bytes -= parcel.bytes;
            parcels.push(parcel);
        }
        self.needed = self.needed.saturating_sub(parcels.len());
        parcels
    }
}

/// Checks the peers' parcels, and starts to write all that have passed.
async fn store(disk: Arc<PayloadDisk>, parcels: Vec<Parcel>) -> io::Result<()> {
    let (contents, _incoming): (Vec<_>, Vec<_>) =
        parcels.into_iter().map(|it| (it.content, it.incoming)).unzip();
    let machine = disk.machine.clone();
    let is_all_own = contents.iter().all(|it| matches!(it, Content::Own(_)));
    let check = move || {
        let mut payloads = vec![];
        for content in contents {
            match content {
                Content::Own(own) => payloads.extend(own),
                Content::Sent(peer, sent, checked) => {
                    let verified = sent.into_iter().map(|it| Verified::from_peer(&machine, it));
                    let verified = verified.collect::<Result<Vec<_>, _>>();
                    let added = verified.map(|verified| payloads.extend(verified));
                    let _ = checked.send(added.map_err(|why| refuse(peer, why)));
                }
            }
        }
        payloads
    };
    let payloads = if is_all_own { check() } else { disk.check(check).await? };
    if !payloads.is_empty() {
        drop(disk.start_write(payloads).await);
    }
    Ok(())
}
