//! From the kernel's queue to a place in line for a handshake.
//!
//! Until its first bytes have been read, a connection could be anyone's. So the lobby does only
//! that, on a thread of its own, at about what it cost the caller to connect. A stranger for whom
//! there is no place is hung up on, before any cryptography has been done for it.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tollgate_listener::Owner;
use tollgate_wire::Opening;

use super::Door;
use super::connection::Arrival;

/// How many connections the kernel may keep waiting. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 4096;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

impl Door {
    /// A client speaks as soon as it has connected. One that has not, by the time that half as many
    /// again as the room holds have come after it, is hung up on.
    pub(super) async fn accept_all(self: Arc<Self>, socket: TcpListener) {
        // The standard library asks for 128, which a flood fills in a millisecond.
        let _ = rustix::net::listen(&socket, BACKLOG);
        let mut latest = VecDeque::new();
        loop {
            let Ok((stream, from)) = socket.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            self.replica.machine.meters.connections.add(1);
            latest.push_back(tokio::spawn(self.clone().greet(stream, from.ip())).abort_handle());
            if latest.len() > self.room.capacity() / 2 {
                latest.pop_front().inspect(|oldest| oldest.abort());
            }
        }
    }

    async fn greet(self: Arc<Self>, mut stream: TcpStream, from: IpAddr) -> Option<()> {
        stream.readable().await.ok()?;
        let opening = Opening::read(&mut stream).await?;
        let party = opening.ticket.as_ref().and_then(|ticket| self.tickets.admit(ticket));
        let address = Owner::at(from);
        let Some(place) = self.shares.place_in_line(party.map_or(address, Owner::Party)) else {
            let meters = &self.replica.machine.meters;
            let refused =
                if party.is_some() { &meters.parties_refused } else { &meters.strangers_refused };
            refused.add(1);
            return None;
        };
        let arrival = Arrival { stream: stream.into_std().ok()?, address, opening, place };
        self.runtime.spawn(self.clone().serve(arrival));
        Some(())
    }
}
