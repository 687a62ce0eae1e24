//! From the kernel's queue to a place in the queue for a handshake.
//!
//! Until its first bytes have been read, a connection could be anyone's. So the acceptor does only
//! that, on a thread of its own, at about what it cost the caller to connect. A stranger for whom
//! there is no place is hung up on, before any cryptography has been done for it.

use std::collections::VecDeque;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{RecvFlags, listen, recv};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, Interest};
use tokio::task::coop;
use tokio::time::{Instant, sleep};
use tollgate_listener::Owner;
use tollgate_wire::Opening;

use super::PartyPort;
use super::connection::Arrival;

/// How many connections the kernel may keep waiting. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 4096;
/// Accepting fails for want of file descriptors or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

impl PartyPort {
    /// A client speaks as soon as it has connected. Silent connections may number half of those that
    /// fit in memory, and beyond that the oldest is closed.
    pub(super) async fn accept_all(self: Arc<Self>, socket: AsyncFd<TcpListener>) {
        // The standard library asks for 128, which a flood fills in a millisecond.
        let _ = listen(&socket, BACKLOG);
        let (mut silent, mut buffer) = (VecDeque::new(), [0; Opening::MAX_BYTES]);
        loop {
            coop::consume_budget().await;
            while self.gate.is_backed_up() {
                sleep(ACCEPT_PAUSE).await;
            }
            let Ok((stream, from)) = socket.async_io(Interest::READABLE, TcpListener::accept).await
            else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            self.replica.machine.meters.connections.add(1);
            // When the acceptor is behind, the bytes are there already, and no task need wait for them.
            let bytes = match recv(&stream, &mut buffer, RecvFlags::DONTWAIT) {
                Err(Errno::AGAIN) => &[],
                Ok((0, _)) | Err(_) => continue,
                Ok((length, _)) => &buffer[..length],
            };
            if let Some(opening) = Opening::parse(bytes) {
                self.enqueue(stream, from.ip(), opening);
                continue;
            }
            let waiting = self.clone().wait_for_opening(stream, from.ip(), bytes.to_vec());
            silent.push_back(tokio::spawn(waiting).abort_handle());
            if silent.len() > self.memory.capacity() / 2 {
                silent.pop_front().inspect(|oldest| oldest.abort());
            }
        }
    }

    async fn wait_for_opening(
        self: Arc<Self>,
        stream: TcpStream,
        from: IpAddr,
        bytes: Vec<u8>,
    ) -> Option<()> {
        stream.set_nonblocking(true).ok()?;
        let mut stream = tokio::net::TcpStream::from_std(stream).ok()?;
        stream.readable().await.ok()?;
        let opening = Opening::read(&mut bytes.as_slice().chain(&mut stream)).await?;
        self.enqueue(stream.into_std().ok()?, from, opening)
    }

    fn enqueue(self: &Arc<Self>, stream: TcpStream, from: IpAddr, opening: Opening) -> Option<()> {
        let (address, meters) = (Owner::at(from), &self.replica.machine.meters);
        let ticket = opening.ticket.as_ref().filter(|it| self.tickets.looks_good(it, address));
        let owner = ticket.and_then(|ticket| self.gate.owner(ticket.party)).unwrap_or(address);
        let Some(place) = self.gate.queue(owner) else {
            if owner.is_stranger() { &meters.strangers_refused } else { &meters.parties_refused }
                .add(1);
            return None;
        };
        // Only now, so that a party has no more signatures checked than it gets handshakes.
        if let Some(forged) = ticket.filter(|ticket| self.tickets.admit(ticket).is_none()) {
            self.tickets.handle_forgery(forged, address);
            return None;
        }
        ticket.inspect(|ticket| self.tickets.handle_admission(ticket, address));
        stream.set_nonblocking(true).ok()?;
        let arrived_at = Instant::now();
        let arrival = Arrival { stream, address, owner, opening, place, arrived_at, turn: None };
        match owner {
            Owner::Holder(_) => drop(tokio::spawn(self.clone().wait_among_holders(arrival))),
            _ => drop(self.runtime.spawn(self.clone().serve(arrival))),
        }
        Some(())
    }

    /// Holders can take each other's places as fast as they can call. So they wait here, where one that
    /// has lost its place is hung up on at once, and costs the parties' threads nothing.
    async fn wait_among_holders(self: Arc<Self>, mut arrival: Arrival) {
        arrival.turn = arrival.place.wait_for(self.scheduler.wait_in_line(arrival.owner)).await;
        // A buyer dials again and again while it waits, and must not spend its quantum on those that it gave up.
        arrival.turn.take_if(|_| matches!(arrival.stream.peek(&mut [0]), Ok(0)));
        match arrival.turn {
            Some(_) => drop(self.runtime.spawn(self.clone().serve(arrival))),
            None => self.replica.machine.meters.strangers_refused.add(1),
        }
    }
}
