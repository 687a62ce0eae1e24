//! From the kernel's queue to a place in line for a handshake.
//!
//! Until its first bytes have been read, a connection could be anyone's. So the lobby does only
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
use tokio::time::sleep;
use tollgate_listener::Owner;
use tollgate_wire::Opening;

use super::PartyPort;
use super::connection::Arrival;

/// How many connections the kernel may keep waiting. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 4096;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

impl PartyPort {
    /// A client speaks as soon as it has connected. Of those that have yet to, the oldest is hung up
    /// on once there have been half as many as the room holds.
    pub(super) async fn accept_all(self: Arc<Self>, socket: AsyncFd<TcpListener>) {
        // The standard library asks for 128, which a flood fills in a millisecond.
        let _ = listen(&socket, BACKLOG);
        let (mut silent, mut buffer) = (VecDeque::new(), [0; Opening::MAX_BYTES]);
        loop {
            coop::consume_budget().await;
            // Each party is sure of a place, so only this keeps a crowd of them from taking every file.
            while self.shares.waiting() > self.room.capacity() / 3 {
                sleep(ACCEPT_PAUSE).await;
            }
            let Ok((stream, from)) = socket.async_io(Interest::READABLE, TcpListener::accept).await
            else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            self.replica.machine.meters.connections.add(1);
            // When the lobby is behind, the bytes are there already, and no task need wait for them.
            let bytes = match recv(&stream, &mut buffer, RecvFlags::DONTWAIT) {
                Err(Errno::AGAIN) => &[],
                Ok((0, _)) | Err(_) => continue,
                Ok((length, _)) => &buffer[..length],
            };
            if let Some(opening) = Opening::parse(bytes) {
                self.line_up(stream, from.ip(), opening);
                continue;
            }
            let waiting = self.clone().wait_for_opening(stream, from.ip(), bytes.to_vec());
            silent.push_back(tokio::spawn(waiting).abort_handle());
            if silent.len() > self.room.capacity() / 2 {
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
        self.line_up(stream.into_std().ok()?, from, opening)
    }

    fn line_up(self: &Arc<Self>, stream: TcpStream, from: IpAddr, opening: Opening) -> Option<()> {
        let (address, meters) = (Owner::at(from), &self.replica.machine.meters);
        let ticket = opening.ticket.as_ref().filter(|it| self.tickets.looks_good(it, address));
        let owner = ticket.and_then(|ticket| self.tickets.owner(ticket.party)).unwrap_or(address);
        let Some(place) = self.shares.place_in_line(owner) else {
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
        let arrival = Arrival { stream, address, opening, place };
        match owner {
            Owner::Holder(_) => tokio::spawn(self.clone().wait_among_holders(arrival)),
            _ => self.runtime.spawn(self.clone().serve(arrival)),
        };
        Some(())
    }

    /// Holders can take each other's places as fast as they can call. So they wait here, where one that
    /// has lost its place is hung up on at once, and costs the parties' threads nothing.
    async fn wait_among_holders(self: Arc<Self>, mut arrival: Arrival) -> Option<()> {
        let place = &mut arrival.place;
        let turn = self.scheduler.wait_in_line(place.share.owner);
        place.turn = place.among_holders.as_mut()?.wait_for(turn).await;
        // A buyer dials again and again while it waits, and must not spend its stint on those that it gave up.
        place.turn.take_if(|_| matches!(arrival.stream.peek(&mut [0]), Ok(0)));
        match place.turn {
            Some(_) => drop(self.runtime.spawn(self.clone().serve(arrival))),
            None => self.replica.machine.meters.strangers_refused.add(1),
        }
        Some(())
    }
}
