//! Accepting connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;

use crate::books::Books;
use crate::tab::SharedBooks;
use crate::{Connection, Owner, Tab};

/// The buffers of TLS and HTTP/2.
pub const CONNECTION_BYTES: usize = 96 << 10;
/// For the ports that only a few have any business at.
const FEW_CONNECTIONS: usize = 128;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// A listening socket, and the room that its connections share.
pub struct Listener {
    socket: TcpListener,
    books: SharedBooks,
    connection_bytes: usize,
}

impl Listener {
    /// For a role's main port. Its connections hold at most `room_bytes`, and leave half of the
    /// process's files to everything else.
    pub fn for_many(socket: TcpListener, room_bytes: usize) -> Self {
        let most = getrlimit(Resource::Nofile).maximum;
        // Where this is not allowed, there is merely room for fewer.
        let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        Self::new(socket, room_bytes, CONNECTION_BYTES.max(room_bytes / files * 2))
    }

    /// For a port that only peers or operators have any business at.
    pub fn for_few(socket: TcpListener) -> Self {
        Self::new(socket, FEW_CONNECTIONS * CONNECTION_BYTES, CONNECTION_BYTES)
    }

    fn new(socket: TcpListener, room_bytes: usize, connection_bytes: usize) -> Self {
        Self { socket, books: Arc::new(Books::new(room_bytes).into()), connection_bytes }
    }

    /// A way to read what the connections hold, for as long as anyone likes.
    pub fn held_bytes(&self) -> impl Fn() -> usize + Send + Sync + use<> {
        let books = self.books.clone();
        move || books.lock().held_bytes()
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
        // This fails only on a connection that has ended already.
        let _ = stream.set_nodelay(true);
        let (tab, eviction) = Tab::open(&self.books, Owner::at(from.ip()));
        tab.adjust(0, self.connection_bytes);
        (Connection { stream, eviction, tab }, from)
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
