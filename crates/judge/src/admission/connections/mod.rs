//! The port for parties. Anyone may call, bonded parties come first, and log time waits for them.
//!
//! ```text
//! acceptor (a thread of its own) -> connection (TLS, then a line or HTTP/2) -> calls -> the replica
//! ```
//!
//! | Module | Its part |
//! |---|---|
//! | `handshakes` | which new connections may wait for a handshake (pure) |
//! | `slots` | which bonded parties may stay connected when there are too many (pure) |
//! | `gate` | applies those two policies, without a socket |
//! | `acceptor`, `tickets` | accept every connection, and learn from its first bytes whose it is |
//! | `connection`, `caller`, `calls` | serve one connection, and charge it for the memory that it holds |
//! | `line` | hands a bonded party's line to the one loop that serves them all |
//! | `shares` | limits each owner's queries and streams |
//! | `probe` | lets the clock try this port as a party would |

mod acceptor;
mod caller;
mod calls;
mod connection;
mod gate;
mod handshakes;
mod line;
mod probe;
mod sessions;
mod shares;
mod slots;
#[cfg(test)]
mod tests;
mod tickets;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tollgate_listener::{ByOwner, CONNECTION_BYTES, MemoryBudget, Rounds, Scheduler};
use tollgate_wire::{Directory, ReplicaSecrets};

pub use self::gate::{Gate, HandshakePlace, MustWait, Slot};
use self::probe::Probes;
use self::shares::Limits;
use self::tickets::Tickets;
use crate::Replica;
use crate::clock::presence::MOST_LINES;

/// Half of a replica's gibibyte.
pub(crate) const PARTIES_MEMORY_BYTES: usize = 512 << 20;
/// Strangers can count on an eighth of that, and may use whatever bonded parties leave.
const STRANGERS_PART: usize = 8;
/// A line holds a quarter of the memory that a gRPC connection does.
const LINES_PER_SLOT: usize = 4;
const _: () = assert!(
    Gate::slots(PARTIES_MEMORY_BYTES / CONNECTION_BYTES) * LINES_PER_SLOT == MOST_LINES,
    "the clock must be able to remember every party that has a slot"
);
const HANDSHAKES_A_ROUND: usize = 8;
const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// What all of the port's connections share.
pub(crate) struct PartyPort {
    replica: Replica,
    directory: Directory,
    tls: TlsAcceptor,
    memory: MemoryBudget,
    gate: Gate,
    shares: ByOwner<Limits>,
    /// Shares the processor among the connections that have a task.
    scheduler: Scheduler,
    /// Serves bonded parties' lines.
    rounds: Rounds,
    /// Turns to begin a party's handshake.
    handshakes: Semaphore,
    tickets: Tickets,
    takes_presence: AtomicBool,
    /// Where connections are served.
    runtime: Handle,
}

impl PartyPort {
    /// A port whose connections hold at most `memory_bytes`, and are served on the calling runtime.
    pub fn new(
        replica: &Replica,
        directory: Directory,
        secrets: &ReplicaSecrets,
        memory_bytes: usize,
    ) -> io::Result<Arc<Self>> {
        let memory = MemoryBudget::new(memory_bytes, memory_bytes / STRANGERS_PART);
        let id = replica.id;
        let leadership = replica.leadership.clone();
        let (rounds, serving) = Rounds::new();
        replica.halt.spawn(serving);
        let has_files = memory.has_files_for(Gate::slots(memory.capacity()) * LINES_PER_SLOT);
        let lines_per_slot = if has_files { LINES_PER_SLOT } else { 1 };
        Ok(Arc::new(Self {
            replica: replica.clone(),
            directory,
            tls: secrets.party_tls()?,
            gate: Gate::new(replica, memory.capacity(), lines_per_slot),
            rounds,
            shares: ByOwner::default(),
            scheduler: Scheduler::new(move || leadership.borrow().leader == Some(id)),
            handshakes: Semaphore::new(HANDSHAKES_A_ROUND),
            memory,
            tickets: Tickets::new(replica),
            takes_presence: false.into(),
            runtime: Handle::current(),
        }))
    }

    /// Serves whoever comes to `socket`, until the replica stops. Connections are accepted on the
    /// runtime `acceptor`, which should have nothing else to do.
    pub fn open(self: &Arc<Self>, socket: TcpListener, acceptor: &Handle) -> io::Result<()> {
        let halt = &self.replica.halt;
        halt.spawn(self.clone().report());
        self.replica.watch_port(Probes::new(self.clone(), socket.local_addr()?));
        socket.set_nonblocking(true)?;
        let _lobby = acceptor.enter();
        #[expect(deprecated, reason = "it is sound for a socket that owns its descriptor")]
        let socket = AsyncFd::new(socket)?;
        halt.spawn(self.clone().accept_all(socket));
        Ok(())
    }

    /// Makes the replica judge by this port's connections whether parties can get in. Only one port
    /// may, since silence is timed on the runtime that reads the connections.
    pub fn take_presence(self: &Arc<Self>) {
        self.takes_presence.store(true, Ordering::Relaxed);
        self.replica.track_presence();
    }

    /// Keeps the metrics of connections current.
    async fn report(self: Arc<Self>) {
        let meters = &self.replica.machine.meters;
        loop {
            meters.connection_bytes.set(self.memory.held_bytes() as u64);
            meters.seats_taken.set(self.gate.slots_taken() as u64);
            meters.parties_crowded_out.set(self.memory.parties_crowded_out());
            tokio::time::sleep(REPORT_PAUSE).await;
        }
    }
}
