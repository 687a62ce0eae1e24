//! What one connection is charged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tonic::transport::server::TlsConnectInfo;

use crate::Owner;
use crate::books::{Books, TabNo};
use crate::grpc::FRAME_BYTES;

pub(crate) type SharedBooks = Arc<Mutex<Books<Arc<Eviction>>>>;

/// A connection's page in its listener's books. Clones are the same tab.
#[derive(Clone)]
pub struct Tab {
    books: SharedBooks,
    number: TabNo,
}

impl PartialEq for Tab {
    fn eq(&self, other: &Self) -> bool {
        self.number == other.number && Arc::ptr_eq(&self.books, &other.books)
    }
}

impl Tab {
    pub(crate) fn open(books: &SharedBooks, owner: Owner) -> (Self, Arc<Eviction>) {
        let eviction = Arc::<Eviction>::default();
        let number = books.lock().open(owner, eviction.clone());
        (Self { books: books.clone(), number }, eviction)
    }

    pub(crate) fn close(&self) {
        self.books.lock().close(self.number);
    }

    /// The tab of whoever made the request that has these extensions.
    pub fn of(extensions: &tonic::Extensions) -> &Self {
        let under_tls = extensions.get::<TlsConnectInfo<Self>>().map(TlsConnectInfo::get_ref);
        under_tls.or_else(|| extensions.get()).expect("it came through a listener")
    }

    /// Who answers for the connection, unless it has ended.
    pub fn owner(&self) -> Option<Owner> {
        self.books.lock().owner(self.number)
    }

    /// The connection has proved whose it is.
    pub fn identify(&self, owner: Owner) {
        self.books.lock().transfer(self.number, owner);
    }

    /// Puts `bytes` on the tab. That may evict any connection, this one included.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.adjust(0, bytes);
        Charge { tab: self.clone(), bytes: bytes.into() }
    }

    /// `bytes`, charged for until the last copy of them is dropped. `with` is kept as long.
    pub(crate) fn charge_until_sent(&self, bytes: Bytes, with: impl Send + 'static) -> Bytes {
        let _kept = (self.charge(bytes.len() + FRAME_BYTES), with);
        Bytes::from_owner(Unsent { bytes, _kept })
    }

    pub(crate) fn adjust(&self, from: usize, to: usize) {
        if from == to {
            return;
        }
        let evicted = self.books.lock().adjust(self.number, from, to);
        for eviction in evicted {
            eviction.is_due.store(true, Ordering::Release);
            eviction.waker.wake();
            eviction.watcher.wake();
        }
    }
}

/// Some of what is on a tab, until it is dropped. One task at a time may change it.
pub struct Charge {
    tab: Tab,
    bytes: AtomicUsize,
}

impl Charge {
    /// Changes the amount.
    pub fn set(&self, bytes: usize) {
        self.tab.adjust(self.bytes.swap(bytes, Ordering::Relaxed), bytes);
    }

    /// Whether its connection has neither ended nor been evicted.
    pub(crate) fn is_open(&self) -> bool {
        self.tab.owner().is_some()
    }

    /// For a buffer, which grows and never shrinks.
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

/// How the books tell a connection to end.
#[derive(Default)]
pub(crate) struct Eviction {
    pub is_due: AtomicBool,
    /// Of whoever reads and writes the connection.
    pub waker: AtomicWaker,
    /// Of whoever waits for [`Connection::evicted`](crate::Connection::evicted).
    pub watcher: AtomicWaker,
}
