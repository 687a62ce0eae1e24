//! Accepting connections.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::open_files::files;
use crate::{CONNECTION_BYTES, Connection, MemoryBudget, Owner, RequestBudget, Scheduler, Usage};

/// For the ports that only a few have any business at.
const FEW_CONNECTIONS: usize = 128;
/// How many evicted connections may be still open. Accepting is quicker than closing, so without a
/// limit a flood would take every file that the process has.
const CLOSING_CONNECTIONS: usize = 8;
/// How many connections the kernel may keep waiting. It lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 4096;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// Longer than proxies and SDKs keep an idle connection, so that they close first and lose no request.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How long an idle connection has to close in good order.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(8);

/// A listening socket, and the room that its connections share.
pub struct Listener {
    socket: TcpListener,
    room: MemoryBudget,
    files: Arc<Semaphore>,
}

/// Tells a connection when to end: once its listener is stopping, or it has been idle for too long.
pub(crate) struct Stopping {
    listener: watch::Receiver<()>,
    usage: Usage,
}

impl Stopping {
    /// Runs `work`, unless the connection is to end first.
    pub async fn unless_due<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            result = work => Some(result),
            _ = self.listener.changed() => None,
            () = self.usage.until_idle_for(IDLE_TIMEOUT) => None,
        }
    }

    /// Runs `connection` to its end, and tells it when to `wind_down`.
    pub async fn drive<F: Future>(mut self, connection: F, wind_down: fn(Pin<&mut F>)) {
        let mut connection = pin!(connection);
        if self.unless_due(&mut connection).await.is_some() {
            return;
        }
        wind_down(connection.as_mut());
        tokio::select! {
            biased;
            _ = connection => {}
            () = self.usage.until_idle_for(CLOSING_TIMEOUT) => {}
        }
    }
}

impl Listener {
    /// For a role's main port. Its connections hold at most `room_bytes`, and leave half of the
    /// process's files to everything else.
    pub fn for_many(socket: TcpListener, room_bytes: usize) -> Self {
        Self::within(socket, MemoryBudget::new(room_bytes, room_bytes / 2))
    }

    /// One whose connections share this `room`.
    pub fn within(socket: TcpListener, room: MemoryBudget) -> Self {
        // The standard library asks for 128, which a flood fills in a millisecond.
        let _ = rustix::net::listen(&socket, BACKLOG);
        let files = Semaphore::new(room.capacity() + CLOSING_CONNECTIONS).into();
        Self { socket, room, files }
    }

    /// For a port that only peers or operators have any business at. It takes a sixteenth of the
    /// process's files, within limits.
    pub fn for_few(socket: TcpListener) -> Self {
        Self::for_many(
            socket,
            (files() / 16).clamp(FEW_CONNECTIONS / 4, FEW_CONNECTIONS) * CONNECTION_BYTES,
        )
    }

    /// A way to read what the connections hold, for as long as anyone likes.
    pub fn held_bytes(&self) -> impl Fn() -> usize + Send + Sync + use<> {
        let room = self.room.clone();
        move || room.held_bytes()
    }

    /// Room for requests that are not charged to their connections. A port must have only one.
    pub fn request_budget(&self) -> RequestBudget {
        RequestBudget::within(self.room.clone())
    }

    /// Every connection from now on.
    pub fn incoming(self) -> impl Stream<Item = Connection> {
        stream::unfold(self, |listener| async { Some((listener.admit().await, listener)) })
    }

    /// Runs a task for each connection, in its owner's turns, until it is evicted. At `stop` this
    /// closes the port, and waits for the tasks.
    pub(crate) async fn serve<F: Future<Output = ()> + Send + 'static>(
        self,
        serve_one: impl Fn(Connection, Stopping) -> F,
        stop: impl Future<Output = ()>,
    ) {
        let scheduler = Arc::<Scheduler>::default();
        let stopping = watch::Sender::new(());
        let mut stop = pin!(stop);
        loop {
            let connection = tokio::select! {
                connection = self.admit() => connection,
                () = &mut stop => break,
            };
            let (evicted, usage) = (connection.evicted(), connection.tab().clone());
            let Some(address) = usage.owner() else { continue };
            let ending = Stopping { listener: stopping.subscribe(), usage: usage.clone() };
            let serving = Box::pin(serve_one(connection, ending));
            let scheduler = scheduler.clone();
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = evicted => {}
                    () = scheduler.run(|| usage.owner().unwrap_or(address), serving) => {}
                }
            });
        }
        drop(self);
        stopping.send_replace(());
        stopping.closed().await;
    }

    /// The same, for each connection whose TLS handshake succeeds.
    pub(crate) async fn serve_tls<F: Future<Output = ()> + Send + 'static>(
        self,
        tls: TlsAcceptor,
        serve_one: impl FnOnce(Usage, TlsStream<Connection>, Stopping) -> F + Clone + Send + 'static,
        stop: impl Future<Output = ()>,
    ) {
        let shake_hands = move |connection: Connection, mut stopping: Stopping| {
            let usage = connection.tab().clone();
            let serve_one = serve_one.clone();
            let handshake = tls.accept(connection);
            async move {
                if let Some(Ok(socket)) = stopping.unless_due(handshake).await {
                    serve_one(usage, socket, stopping).await;
                }
            }
        };
        self.serve(shake_hands, stop).await;
    }

    async fn admit(&self) -> Connection {
        let file = self.files.clone().acquire_owned().await.ok();
        let (stream, from) = loop {
            match self.socket.accept().await {
                Ok(accepted) => break accepted,
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        };
        let mut connection = self.room.admit(stream, Owner::at(from.ip()));
        connection.file = file;
        connection
    }
}
