//! Who may keep a connection open.
//!
//! Anyone may connect, and no limit on one connection bounds them all. Nor would a limit on their
//! number do: whoever came first could keep everyone else out. So nobody is turned away. Each
//! connection is charged for what it makes the replica hold, and when the room is used up, the
//! [books](books) say whom to hang up on.

mod books;
mod calls;
#[cfg(test)]
mod tests;

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use futures::{Stream, stream};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tonic::transport::server::{Connected, TlsConnectInfo};

pub(crate) use self::books::Owner;
use self::books::{Books, TabNo};
pub(crate) use self::calls::serve_parties;
use crate::Replica;

/// Half of a replica's gibibyte: some 3,300 parties that each have a connection of their own.
const PARTIES_ROOM_BYTES: usize = 512 << 20;
/// The buffers of TLS and HTTP/2.
const CONNECTION_BYTES: usize = 96 << 10;
/// For the ports that only a few have any business at.
const FEW_CONNECTIONS: usize = 128;
/// Accepting fails for want of files or memory, which takes a moment to pass.
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// A listening socket, and the room that its connections share.
pub(crate) struct Door {
    listener: TcpListener,
    books: Arc<Mutex<Books<Arc<Eviction>>>>,
    connection_bytes: usize,
}

impl Door {
    /// Leaves half of the process's files to the stores, which stop the replica if they get none.
    pub fn for_parties(listener: TcpListener) -> Self {
        let most = getrlimit(Resource::Nofile).maximum;
        // Where this is not allowed, there is merely room for fewer.
        let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let connection_bytes = CONNECTION_BYTES.max(PARTIES_ROOM_BYTES / files * 2);
        Self::new(listener, PARTIES_ROOM_BYTES, connection_bytes)
    }

    /// A door that only counts connections.
    pub fn for_few(listener: TcpListener) -> Self {
        Self::new(listener, FEW_CONNECTIONS * CONNECTION_BYTES, CONNECTION_BYTES)
    }

    fn new(listener: TcpListener, room_bytes: usize, connection_bytes: usize) -> Self {
        Self { listener, books: Arc::new(Books::new(room_bytes).into()), connection_bytes }
    }

    /// Keeps `replica` told of what the connections hold.
    fn report_to(&self, replica: &Replica) {
        let (books, machine) = (self.books.clone(), replica.machine.clone());
        replica.halt.spawn(async move {
            loop {
                machine.meters.connection_bytes.set(books.lock().held_bytes() as u64);
                tokio::time::sleep(REPORT_PAUSE).await;
            }
        });
    }

    pub fn incoming(self) -> impl Stream<Item = io::Result<Socket>> {
        stream::unfold(self, |door| async { Some((Ok(door.admit().await.0), door)) })
    }

    async fn admit(&self) -> (Socket, SocketAddr) {
        let (stream, from) = loop {
            match self.listener.accept().await {
                Ok(accepted) => break accepted,
                Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
            }
        };
        // This fails only on a connection that has ended already.
        let _ = stream.set_nodelay(true);
        let eviction = Arc::<Eviction>::default();
        let tab = self.books.lock().open(Owner::at(from.ip()), eviction.clone());
        let guest = Guest { books: self.books.clone(), tab };
        guest.adjust(0, self.connection_bytes);
        (Socket { stream, eviction, guest }, from)
    }
}

impl axum::serve::Listener for Door {
    type Io = Socket;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Socket, SocketAddr) {
        self.admit().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

/// A connection's tab.
#[derive(Clone)]
pub(crate) struct Guest {
    books: Arc<Mutex<Books<Arc<Eviction>>>>,
    tab: TabNo,
}

impl Guest {
    /// Whoever made the request that has these extensions.
    pub fn of(extensions: &tonic::Extensions) -> &Self {
        extensions.get::<TlsConnectInfo<Self>>().expect("it came through a door").get_ref()
    }

    /// The connection has proved whose it is.
    pub fn identify(&self, owner: Owner) {
        self.books.lock().transfer(self.tab, owner);
    }

    fn charge(&self, bytes: usize) -> Charge {
        self.adjust(0, bytes);
        Charge { guest: self.clone(), bytes: bytes.into() }
    }

    fn adjust(&self, from: usize, to: usize) {
        if from == to {
            return;
        }
        let evicted = self.books.lock().adjust(self.tab, from, to);
        for eviction in evicted {
            eviction.is_due.store(true, Ordering::Release);
            eviction.waker.wake();
        }
    }
}

/// Some of what is on a tab, until it is dropped. One task at a time may change it.
struct Charge {
    guest: Guest,
    bytes: AtomicUsize,
}

impl Charge {
    fn set(&self, bytes: usize) {
        self.guest.adjust(self.bytes.swap(bytes, Ordering::Relaxed), bytes);
    }

    /// For a buffer, which grows and never shrinks.
    fn raise(&self, bytes: usize) {
        self.set(bytes.max(self.bytes.load(Ordering::Relaxed)));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[derive(Default)]
struct Eviction {
    is_due: AtomicBool,
    waker: AtomicWaker,
}

/// A connection that fails once it has been evicted, whatever it was waiting for.
pub(crate) struct Socket {
    stream: TcpStream,
    eviction: Arc<Eviction>,
    guest: Guest,
}

impl Socket {
    fn stream(&mut self, context: &Context) -> io::Result<Pin<&mut TcpStream>> {
        self.eviction.waker.register(context.waker());
        match self.eviction.is_due.load(Ordering::Acquire) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.guest.books.lock().close(self.guest.tab);
    }
}

impl Connected for Socket {
    type ConnectInfo = Guest;

    fn connect_info(&self) -> Guest {
        self.guest.clone()
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        self.stream(cx)?.poll_read(cx, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.stream(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        self.stream(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.stream(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.stream(cx)?.poll_shutdown(cx)
    }
}
