//! The memory that a port's connections share.

use std::os::fd::AsRawFd;
use std::sync::Arc;

use tokio::net::TcpStream;

use crate::open_files::files;
use crate::usage::{SharedUsageTable, evict};
use crate::usage_table::UsageTable;
use crate::{Charge, Connection, Owner, Usage};

/// The buffers of TLS and HTTP/2.
pub const CONNECTION_BYTES: usize = 96 << 10;

/// A [`Listener`](crate::Listener) without its socket, for a port that looks at each connection
/// before it lets it in. Clones are the same budget.
#[derive(Clone)]
pub struct MemoryBudget {
    table: SharedUsageTable,
    bytes: usize,
    connection_bytes: usize,
    capacity: usize,
}

impl MemoryBudget {
    /// Its connections hold at most `bytes`, and take at most half of the process's files.
    /// Strangers can count on `strangers_bytes` of that, and the others on the rest.
    pub fn new(bytes: usize, strangers_bytes: usize) -> Self {
        Self::with_charge(bytes / files() * 2, bytes, strangers_bytes)
    }

    /// The same, for at most so many `connections`.
    pub fn for_connections(connections: usize, bytes: usize, strangers_bytes: usize) -> Self {
        Self::with_charge(bytes / connections.min(files()), bytes, strangers_bytes)
    }

    fn with_charge(connection_bytes: usize, bytes: usize, strangers_bytes: usize) -> Self {
        let connection_bytes = CONNECTION_BYTES.max(connection_bytes);
        let table = Arc::new(UsageTable::new(bytes, strangers_bytes).into());
        Self { table, bytes, connection_bytes, capacity: bytes / connection_bytes }
    }

    /// How many idle connections fit.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// What a connection is charged as it is let in.
    pub fn connection_bytes(&self) -> usize {
        self.connection_bytes
    }

    /// That charge, for a connection which turns out to need less. Take it only once.
    pub fn take_over_charge(&self, usage: &Usage) -> Charge {
        usage.adjust(self.connection_bytes, 0);
        usage.charge(self.connection_bytes)
    }

    /// Whether so many connections would take at most half of the process's files.
    pub fn has_files_for(&self, connections: usize) -> bool {
        connections <= files() / 2
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// See [`UsageTable::set_aside`].
    pub(crate) fn set_aside(&self, bytes: usize) {
        let evicted = self.table.lock().set_aside(bytes);
        evict(evicted);
    }

    /// What the connections and their requests hold.
    pub fn held_bytes(&self) -> usize {
        self.table.lock().held_bytes()
    }

    /// How often a party has lost a connection only because there were too many parties.
    pub fn parties_crowded_out(&self) -> u64 {
        self.table.lock().parties_crowded_out()
    }

    /// Lets `stream` in, which may evict others.
    pub fn admit(&self, stream: TcpStream, owner: Owner) -> Connection {
        // This fails only on a connection that has ended already.
        let _ = stream.set_nodelay(true);
        let (usage, eviction) = Usage::open(&self.table, owner);
        usage.attach(stream.as_raw_fd());
        usage.adjust(0, self.connection_bytes);
        Connection { stream, eviction, usage, file: None, unread: <_>::default(), refusal: None }
    }
}
