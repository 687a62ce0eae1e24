//! What one connection is charged.

use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tonic::transport::server::TlsConnectInfo;

use crate::unreceived::{self, Callback};
use crate::usage_table::{UsageNo, UsageTable};
use crate::{Owner, overflow};

/// What a waiting frame costs beyond its bytes.
pub const FRAME_BYTES: usize = 256;

pub(crate) type SharedUsageTable = Arc<Mutex<UsageTable<Arc<Eviction>>>>;

/// A connection's entry in its listener's [`UsageTable`]. Clones are the same entry.
#[derive(Clone)]
pub struct Usage {
    table: SharedUsageTable,
    number: UsageNo,
    ending: Arc<Ending>,
}

/// What it takes to learn how a connection ends.
#[derive(Default)]
struct Ending {
    /// It is here only while it is open.
    socket: Mutex<Option<RawFd>>,
    /// With the number of bytes that had been written when the callback was set.
    on_loss: Mutex<Option<(usize, Callback)>>,
    written_bytes: AtomicUsize,
    /// How many of those the peer had when it closed the connection. A reset does not show that.
    received_bytes: OnceLock<Option<usize>>,
}

impl PartialEq for Usage {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number && Arc::ptr_eq(&self.table, &other.table)
    }
}

impl Usage {
    pub(crate) fn open(table: &SharedUsageTable, owner: Owner) -> (Self, Arc<Eviction>) {
        let eviction = Arc::<Eviction>::default();
        let number = table.lock().open(owner, eviction.clone());
        (Self { table: table.clone(), number, ending: Arc::default() }, eviction)
    }

    /// This must be [closed](Self::close) before `socket` is.
    pub(crate) fn attach(&self, socket: RawFd) {
        *self.ending.socket.lock() = Some(socket);
    }

    pub(crate) fn close(&self) {
        *self.ending.socket.lock() = None;
        self.table.lock().close(self.number);
    }

    /// The usage of whoever made the request that has these extensions.
    pub fn of(extensions: &tonic::Extensions) -> &Self {
        let under_tls = extensions.get::<TlsConnectInfo<Self>>().map(TlsConnectInfo::get_ref);
        under_tls.or_else(|| extensions.get()).expect("it came through a listener")
    }

    /// Who answers for the connection, unless it has ended.
    pub fn owner(&self) -> Option<Owner> {
        self.table.lock().owner(self.number)
    }

    /// The connection has proved whose it is.
    pub fn identify(&self, owner: Owner) {
        self.change(|table| table.transfer(self.number, owner));
    }

    /// Whether the connection has ended, or the kernel has its peer's close or reset. Its task may not know yet.
    pub fn has_hung_up(&self) -> bool {
        self.ending.socket.lock().is_none_or(unreceived::has_hung_up)
    }

    /// Calls `on_loss` if the peer turns out to have received nothing of what is written from now on.
    /// Another request on the connection shows that the peer did receive it.
    pub fn if_unreceived(&self, on_loss: impl FnOnce() + Send + 'static) {
        *self.ending.on_loss.lock() = Some((self.written_bytes(), Box::new(on_loss)));
    }

    /// How many bytes have been written to the connection.
    pub fn written_bytes(&self) -> usize {
        self.ending.written_bytes.load(Ordering::Relaxed)
    }

    /// Whether the connection has been dropped, and its peer had closed it with no more than its first `bytes`.
    pub fn was_closed_within(&self, bytes: usize) -> bool {
        matches!(self.ending.received_bytes.get(), Some(&Some(received)) if received <= bytes)
    }

    pub(crate) fn note_written(&self, bytes: usize) {
        self.ending.written_bytes.fetch_add(bytes, Ordering::Relaxed);
    }

    /// The peer has hung up without the last `unreceived` bytes, if that is known. Only the first call counts.
    pub(crate) fn note_end(&self, unreceived: Option<usize>) {
        _ = self
            .ending
            .received_bytes
            .set(unreceived.map(|it| self.written_bytes().saturating_sub(it)));
    }

    pub(crate) fn take_on_loss(&self) -> Option<(usize, Callback)> {
        self.ending.on_loss.lock().take()
    }

    /// Charges the connection `bytes`. That may evict any connection, this one included.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.adjust(0, bytes);
        Charge { usage: self.clone(), bytes: bytes.into() }
    }

    /// `bytes`, charged for until the last copy of them is dropped. `with` is kept as long.
    pub(crate) fn charge_until_sent(&self, bytes: Bytes, with: impl Send + 'static) -> Bytes {
        let _kept = (self.charge(bytes.len() + FRAME_BYTES), with);
        Bytes::from_owner(Unsent { bytes, _kept })
    }

    pub(crate) fn adjust(&self, from: usize, to: usize) {
        if from != to {
            self.change(|table| table.adjust(self.number, from, to));
        }
    }

    pub(crate) fn begin_upload(&self) {
        self.table.lock().begin_upload(self.number);
    }

    /// Until the result is dropped, the connection neither times out nor gives way to a waiting one.
    pub fn begin_work(&self) -> Work {
        self.change(|table| table.begin_work(self.number));
        Work(self.clone())
    }

    /// Resolves once the connection has had no work for at least `timeout`. It counts looks and reads
    /// no clock, so that a process that was paused first reads the requests that came meanwhile.
    pub async fn until_idle_for(&self, timeout: Duration) {
        const LOOKS: u32 = 8;
        let mut last_seen = None;
        let mut idle_looks = 0;
        while idle_looks < LOOKS {
            tokio::time::sleep(timeout / LOOKS).await;
            let since = self.table.lock().waiting_since(self.number);
            idle_looks = if since.is_some() && since == last_seen { idle_looks + 1 } else { 0 };
            last_seen = since;
        }
    }

    fn change(&self, change: impl FnOnce(&mut UsageTable<Arc<Eviction>>) -> Vec<Arc<Eviction>>) {
        let evicted = change(&mut self.table.lock());
        evict(evicted);
    }
}

/// Tells the connections that their table has given up to end.
pub(crate) fn evict(evicted: Vec<Arc<Eviction>>) {
    for eviction in evicted {
        overflow::EVICTIONS.count();
        eviction.is_due.store(true, Ordering::Release);
        eviction.waker.wake();
        eviction.watcher.wake();
    }
}

/// A request or a call that is being answered.
pub struct Work(Usage);

impl Drop for Work {
    fn drop(&mut self) {
        self.0.table.lock().end_work(self.0.number);
    }
}

/// Some of what a connection is charged, until it is dropped. One task at a time may change it.
pub struct Charge {
    usage: Usage,
    bytes: AtomicUsize,
}

impl Charge {
    /// Changes the amount.
    pub fn set(&self, bytes: usize) {
        self.usage.adjust(self.bytes.swap(bytes, Ordering::Relaxed), bytes);
    }

    /// Whether its connection has neither ended nor been evicted.
    pub(crate) fn is_open(&self) -> bool {
        self.usage.owner().is_some()
    }

    /// For memory that is freed only when the connection ends.
    pub fn raise(&self, bytes: usize) {
        self.set(bytes.max(self.bytes.load(Ordering::Relaxed)));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

struct Unsent<K> {
    bytes: Bytes,
    _kept: K,
}

impl<K> AsRef<[u8]> for Unsent<K> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// How the table tells a connection to end.
#[derive(Default)]
pub(crate) struct Eviction {
    pub is_due: AtomicBool,
    /// Of whoever reads and writes the connection.
    pub waker: AtomicWaker,
    /// Of whoever waits for [`Connection::evicted`](crate::Connection::evicted).
    pub watcher: AtomicWaker,
}
