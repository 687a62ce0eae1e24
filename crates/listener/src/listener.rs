//! Accepting connections.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

use crate::room::files;
use crate::{CONNECTION_BYTES, Connection, Owner, Room};

/// For the ports that only a few have any business at.
const FEW_CONNECTIONS: usize = 128;
/// How many evicted connections may be still open. Accepting is quicker than closing, so without a
/// limit a flood would take every file that the process has.
const CLOSING_CONNECTIONS: usize = 8;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// A listening socket, and the room that its connections share.
pub struct Listener {
    socket: TcpListener,
    room: Room,
    files: Arc<Semaphore>,
}

impl Listener {
    /// For a role's main port. Its connections hold at most `room_bytes`, and leave half of the
    /// process's files to everything else.
    pub fn for_many(socket: TcpListener, room_bytes: usize) -> Self {
        let room = Room::new(room_bytes, room_bytes / 2);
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

    /// Every connection from now on, as a gRPC server wants them.
    pub fn incoming(self) -> impl Stream<Item = io::Result<Connection>> {
        stream::unfold(self, |listener| async { Some((Ok(listener.admit().await), listener)) })
    }

    /// Runs a task for each connection, which ends when that is evicted. At `stop` it closes the
    /// port, tells each task to `wind_down`, and waits for them.
    pub(crate) async fn serve<F: Future + Send + 'static>(
        self,
        mut serve_one: impl FnMut(Connection) -> F,
        wind_down: fn(Pin<&mut F>),
        stop: impl Future<Output = ()>,
    ) {
        let stopping = watch::Sender::new(());
        let mut stop = pin!(stop);
        loop {
            let connection = tokio::select! {
                connection = self.admit() => connection,
                () = &mut stop => break,
            };
            let (evicted, mut stopping) = (connection.evicted(), stopping.subscribe());
            let serving = serve_one(connection);
            tokio::spawn(async move {
                let (mut serving, mut evicted) = (pin!(serving), pin!(evicted));
                tokio::select! {
                    _ = &mut serving => return,
                    () = &mut evicted => return,
                    _ = stopping.changed() => wind_down(serving.as_mut()),
                }
                futures::future::select(serving, evicted).await;
            });
        }
        drop(self);
        stopping.send_replace(());
        stopping.closed().await;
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
