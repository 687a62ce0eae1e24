//! Accepting connections.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::net::TcpListener;

use crate::{CONNECTION_BYTES, Connection, Owner, Room};

/// For the ports that only a few have any business at.
const FEW_CONNECTIONS: usize = 128;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// A listening socket, and the room that its connections share.
pub struct Listener {
    socket: TcpListener,
    room: Room,
}

impl Listener {
    /// For a role's main port. Its connections hold at most `room_bytes`, and leave half of the
    /// process's files to everything else.
    pub fn for_many(socket: TcpListener, room_bytes: usize) -> Self {
        Self { socket, room: Room::new(room_bytes, room_bytes / 2) }
    }

    /// For a port that only peers or operators have any business at.
    pub fn for_few(socket: TcpListener) -> Self {
        Self::for_many(socket, FEW_CONNECTIONS * CONNECTION_BYTES)
    }

    /// A way to read what the connections hold, for as long as anyone likes.
    pub fn held_bytes(&self) -> impl Fn() -> usize + Send + Sync + use<> {
        let room = self.room.clone();
        move || room.held_bytes()
    }

    /// Every connection from now on, as a gRPC server wants them.
    pub fn incoming(self) -> impl Stream<Item = io::Result<Connection>> {
        stream::unfold(self, |listener| async { Some((Ok(listener.admit().await.0), listener)) })
    }

    async fn admit(&self) -> (Connection, SocketAddr) {
        let (stream, from) = loop {
            match self.socket.accept().await {
                Ok(accepted) => break accepted,
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        };
        (self.room.admit(stream, Owner::at(from.ip())), from)
    }
}

impl axum::serve::Listener for Listener {
    type Io = Connection;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Connection, SocketAddr) {
        self.admit().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }
}
