//! A node's disk, and one process's hold on it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::MutexGuard;
use tokio::sync::mpsc;
use tollgate_gateway::books::{Books, Memory};
use tollgate_judge::host::{Flushed, MemoryFiles};
use tollgate_protocol::AnswerId;
use tollgate_server::Outbox;

use super::log::Log;
use super::state::State;
use super::{Drive, Node, World};
use crate::rng::SharedRng;

#[derive(Clone, Default)]
pub struct Disk {
    pub(super) log: Log,
    pub(super) state: State,
    pub payloads: PayloadFiles,
    pub(super) files: BTreeMap<String, Vec<u8>>,
    /// Which parties its replica misses.
    pub(super) presence: Vec<u8>,
    outbox: BTreeMap<AnswerId, Vec<u8>>,
    pub books: BookFiles,
    /// Whether it has corrupt blocks. They have checksums, so reading one is an error.
    pub is_damaged: bool,
    /// Whether it has given its present process an error, which is reason enough to stop.
    pub has_failed: bool,
}

/// A gateway's books, which are made when it first starts.
#[derive(Clone, Default)]
pub struct BookFiles {
    memory: Option<Memory>,
    starts: i64,
}

impl BookFiles {
    /// The handle of a gateway that starts now. The buyer's tables use no clock.
    pub fn open(&mut self) -> Books {
        self.starts += 1;
        self.memory.get_or_insert_with(|| Memory::new(|| 0)).books(self.starts)
    }
}

/// A replica's segments. A clone shares nothing with its original.
#[derive(Default)]
pub struct PayloadFiles(pub Arc<MemoryFiles>);

impl Clone for PayloadFiles {
    fn clone(&self) -> Self {
        Self(self.0.fork().into())
    }
}

impl Disk {
    /// The last entry that would survive a power cut.
    pub fn last_flushed(&self) -> tollgate_judge::Position {
        self.log.last_flushed()
    }

    /// What is left of it when its process dies.
    pub fn crash(&mut self, rng: &SharedRng) {
        self.log.crash(rng);
        self.payloads.0.crash(rng.number());
        self.books.memory.iter().for_each(Memory::cut_power);
        self.has_failed = false;
    }
}

impl World {
    /// How long one of `node`'s flushes takes.
    pub(super) fn flush_ms(&self, node: Node) -> u64 {
        self.access_ms(node) + self.conditions.lock()[node].flush_ms
    }

    /// How long any use of its disk takes.
    pub(super) fn access_ms(&self, node: Node) -> u64 {
        let usual_ms = if self.rng.one_in(16) { 40 } else { 3 };
        self.rng.within(1..=usual_ms + self.conditions.lock()[node].disk_delay_ms)
    }

    pub(super) async fn wait_while_disk_hangs(&self, node: Node) {
        while self.conditions.lock()[node].is_disk_hung {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
}

impl Drive {
    pub fn new(world: &Arc<World>, node: Node) -> Arc<Self> {
        let (flushes, mut asked) = mpsc::unbounded_channel::<(u64, Flushed)>();
        let drive = Self { world: world.clone(), node, flushes };
        let world = world.clone();
        tokio::spawn(async move {
            let mut group = vec![];
            while asked.recv_many(&mut group, usize::MAX).await > 0 {
                tokio::time::sleep(Duration::from_millis(world.flush_ms(node))).await;
                world.wait_while_disk_hangs(node).await;
                for (writes, flushed) in group.drain(..) {
                    world.disks[node.index()].lock().log.make_durable(writes);
                    flushed(Ok(()));
                }
            }
        });
        Arc::new(drive)
    }

    pub fn payload_files(&self) -> Arc<MemoryFiles> {
        self.disk().payloads.0.clone()
    }

    pub(super) fn disk(&self) -> MutexGuard<'_, Disk> {
        self.world.disks[self.node.index()].lock()
    }

    pub(super) fn to_read(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let fails = self.disk().is_damaged && self.world.rng.one_in(8);
        self.unless(fails, io::ErrorKind::InvalidData)
    }

    pub(super) fn to_write(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let fails = self.world.conditions.lock()[self.node].is_disk_full;
        self.unless(fails, io::ErrorKind::StorageFull)
    }

    fn unless(&self, fails: bool, how: io::ErrorKind) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk();
        disk.has_failed |= fails;
        if fails { Err(how.into()) } else { Ok(disk) }
    }
}

impl Outbox for Drive {
    fn records(&self) -> BoxFuture<'static, Vec<(AnswerId, Vec<u8>)>> {
        ready(self.disk().outbox.clone().into_iter().collect()).boxed()
    }

    fn put(&self, id: AnswerId, record: Vec<u8>) -> BoxFuture<'static, ()> {
        self.disk().outbox.insert(id, record);
        ready(()).boxed()
    }

    fn remove(&self, id: AnswerId) -> BoxFuture<'static, ()> {
        self.disk().outbox.remove(&id);
        ready(()).boxed()
    }
}
