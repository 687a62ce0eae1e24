//! The parties' port. Anyone may call, bonded parties come first, and log time waits for them.
//!
//! ```text
//! lobby (a thread of its own) -> connection (TLS, HTTP/2) -> calls -> the replica
//! ```
//!
//! | Module | Its part |
//! |---|---|
//! | `lobby` | accepts every connection, and learns from its first bytes whose it is |
//! | `tickets` | checks those bytes |
//! | `shares` | divides handshakes and queries among owners |
//! | `holders` | says which accounts must wait for a handshake when there are too many |
//! | `seats` | says which parties must wait when there are too many |
//! | `connection`, `calls` | serve one connection, and charge it for the memory that it holds |
//! | `hearing` | tells the clock what arrives on each connection |
//! | `probe` | lets the clock try this port as a party would |

mod acceptor;
mod caller;
mod calls;
mod connection;
#[cfg(test)]
mod crowding;
mod hearing;
mod holders;
mod probe;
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
use tollgate_listener::{MemoryBudget, Scheduler};
use tollgate_wire::{Directory, Encodings, ReplicaSecrets};

use self::probe::Probes;
use self::shares::Shares;
use self::slots::Slots;
use self::tickets::Tickets;
use crate::Replica;

/// Half of a replica's gibibyte.
pub(crate) const PARTIES_ROOM_BYTES: usize = 512 << 20;
/// Strangers can count on one part in so many, and may use whatever bonded parties leave.
const STRANGERS_PART: usize = 8;
/// Parties have seats for this many eighths of the connections that would fit if they made no calls.
/// That is 2,047, which leaves a third of the room for those that are busy and for strangers.
const SEATS_EIGHTHS: usize = 3;
const HANDSHAKES_A_ROUND: usize = 8;
const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// What all of the port's connections share.
pub(crate) struct PartyPort {
    replica: Replica,
    directory: Directory,
    encodings: Encodings,
    tls: TlsAcceptor,
    room: MemoryBudget,
    shares: Shares,
    seats: Slots,
    scheduler: Scheduler,
    /// Turns to begin a party's handshake.
    handshakes: Semaphore,
    tickets: Tickets,
    takes_presence: AtomicBool,
    /// Where connections are served.
    runtime: Handle,
}

impl PartyPort {
    /// A door whose connections hold at most `room_bytes`, and are served on the calling runtime.
    pub fn new(
        replica: &Replica,
        directory: Directory,
        secrets: &ReplicaSecrets,
        room_bytes: usize,
    ) -> io::Result<Arc<Self>> {
        let room = MemoryBudget::new(room_bytes, room_bytes / STRANGERS_PART);
        let id = replica.id;
        let leadership = replica.leadership.clone();
        Ok(Arc::new(Self {
            replica: replica.clone(),
            directory,
            encodings: Encodings::default(),
            tls: secrets.party_tls()?,
            shares: Shares::new(room.capacity()),
            seats: Slots::new(room.capacity() * SEATS_EIGHTHS / 8),
            scheduler: Scheduler::new(move || leadership.borrow().leader == Some(id)),
            handshakes: Semaphore::new(HANDSHAKES_A_ROUND),
            room,
            tickets: Tickets::new(replica),
            takes_presence: false.into(),
            runtime: Handle::current(),
        }))
    }

    /// Serves whoever comes to `socket`, until the replica stops. Connections are accepted on the
    /// runtime `lobby`, which should have nothing else to do.
    pub fn open(self: &Arc<Self>, socket: TcpListener, lobby: &Handle) -> io::Result<()> {
        let halt = &self.replica.halt;
        halt.spawn(self.clone().report());
        self.replica.watch_port(Probes::new(self.clone(), socket.local_addr()?));
        socket.set_nonblocking(true)?;
        let _lobby = lobby.enter();
        #[expect(deprecated, reason = "it is sound for a socket that owns its descriptor")]
        let socket = AsyncFd::new(socket)?;
        halt.spawn(self.clone().accept_all(socket));
        Ok(())
    }

    /// Makes this the door by whose lines the replica knows that parties can get in. It has one such,
    /// since silence is counted on the runtime that reads the lines.
    pub fn take_presence(self: &Arc<Self>) {
        self.takes_presence.store(true, Ordering::Relaxed);
        self.replica.track_presence();
    }

    /// Keeps the replica told of what the connections hold.
    async fn report(self: Arc<Self>) {
        let meters = &self.replica.machine.meters;
        loop {
            meters.connection_bytes.set(self.room.held_bytes() as u64);
            meters.seats_taken.set(self.seats.taken() as u64);
            meters.parties_crowded_out.set(self.room.parties_crowded_out());
            tokio::time::sleep(REPORT_PAUSE).await;
        }
    }
}
