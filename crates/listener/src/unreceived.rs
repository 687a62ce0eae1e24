//! Finding out that a peer had hung up before any of a response reached it.
//!
//! A write succeeds though the peer's close is on its way. But that close acknowledges all that the peer
//! had received, and whatever comes later is answered by a reset. So bytes that are still unacknowledged
//! after both never reached the program at the other end.
//!
//! A reset alone proves nothing: a peer may read everything and reset before it has acknowledged it.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, RawFd};
use std::sync::LazyLock;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::open_files::files;

/// Several round trips on any network.
const LINGER: Duration = Duration::from_secs(2);
/// Nothing wakes a task when bytes are acknowledged.
const POLL: Duration = Duration::from_millis(10);

/// Sockets that linger have files of their own. A full listener has only a few to spare, and would accept nobody.
static FILES: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*MOST_FILES));
static MOST_FILES: LazyLock<usize> = LazyLock::new(|| (files() / 16).min(1024));

pub(crate) type Callback = Box<dyn FnOnce() + Send>;

/// Calls `on_loss` if the peer of a connection that is being dropped has received none of the last `response_bytes`.
/// It may keep the socket for a moment.
///
/// This side's close is acknowledged as a byte is, so the peer may have had one byte. That byte is only framing.
pub(crate) fn watch(socket: &impl AsFd, response_bytes: usize, on_loss: Callback) {
    if response_bytes == 0 {
        return on_loss();
    }
    if unacknowledged_bytes(socket) < response_bytes {
        return;
    }
    let Ok(runtime) = Handle::try_current() else { return };
    let Ok(socket) = socket.as_fd().try_clone_to_owned().map(TcpStream::from) else { return };
    _ = socket.shutdown(Shutdown::Write);
    let mut fate = Fate { socket, response_bytes, has_closed: false };
    match fate.is_lost() {
        Some(true) => on_loss(),
        Some(false) => {}
        None => {
            let Ok(file) = FILES.try_acquire() else { return };
            runtime.spawn(timeout(LINGER, async move {
                let _file = file;
                loop {
                    sleep(POLL).await;
                    if let Some(is_lost) = fate.is_lost() {
                        return is_lost.then(on_loss);
                    }
                }
            }));
        }
    }
}

/// How many of the bytes written the peer had not acknowledged by its close. None unless that has come.
/// A reset is an error, and the socket does not tell it again.
pub(crate) fn bytes_after_close(socket: &impl AsFd) -> io::Result<Option<usize>> {
    Ok(has_closed(socket)?.then(|| unacknowledged_bytes(socket)))
}

/// Whether the peer's close has come. This discards what it sent last, such as the goodbye of TLS, which would hide that.
fn has_closed(socket: &impl AsFd) -> io::Result<bool> {
    for (bytes, flags) in [(&mut [0; 1024][..], RecvFlags::empty()), (&mut [0], RecvFlags::PEEK)] {
        match recv(socket, bytes, flags | RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Ok(true),
            Ok(_) => {}
            Err(Errno::WOULDBLOCK) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}

/// Waits for the fates of the connections that have been dropped, and a moment for what is done about them.
pub(crate) async fn until_none_lingers() {
    let wait = async {
        while FILES.available_permits() < *MOST_FILES {
            sleep(POLL).await;
        }
    };
    sleep(POLL).await;
    _ = timeout(LINGER, wait).await;
    sleep(POLL).await;
}

struct Fate {
    socket: TcpStream,
    response_bytes: usize,
    has_closed: bool,
}

impl Fate {
    /// None while it is too early to say.
    fn is_lost(&mut self) -> Option<bool> {
        let has_ended = self.socket.peer_addr().is_err();
        // The end of the stream is told ahead of any reset that followed it.
        let Ok(has_closed) = has_closed(&self.socket) else { return Some(false) };
        self.has_closed |= has_closed;
        match unacknowledged_bytes(&self.socket) >= self.response_bytes {
            true => has_ended.then_some(self.has_closed),
            false => Some(false),
        }
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn unacknowledged_bytes(socket: &impl AsFd) -> usize {
    use std::os::fd::AsRawFd;

    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is open, and this request writes one `c_int` or nothing.
    unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

/// Other systems are not asked, and all that is written counts as received.
#[cfg(not(target_os = "linux"))]
fn unacknowledged_bytes(_: &impl AsFd) -> usize {
    0
}

/// Unlike a read, this sees a close behind unread bytes, and leaves a reset to be told.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(crate) fn has_hung_up(socket: RawFd) -> bool {
    let mut request = libc::pollfd { fd: socket, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: this writes only to the one `pollfd`, and does not wait.
    unsafe { libc::poll(&raw mut request, 1, 0) > 0 }
}

/// Other systems are not asked, and only the connection's task finds out.
#[cfg(not(target_os = "linux"))]
pub(crate) fn has_hung_up(_: RawFd) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::{Read, Write};
    use std::sync::Arc;

    use axum::body::Body;
    use axum::{Extension, Router};
    use futures::{StreamExt, stream};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::sync::oneshot;

    use super::*;
    use crate::{Listener, MemoryBudget, Owner, Usage};

    const RESPONSE: [u8; 100] = [1; _];
    /// More than a peer with the least buffer can acknowledge.
    const FILLER: [u8; 8 << 10] = [0; _];

    type Step = fn(&mut Option<TcpStream>);

    /// The peer takes one step before the response is written, and one after it.
    async fn is_lost(before: Step, after: Step, is_read_to_end: bool) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = Some(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let (stream, from) = listener.accept().await.unwrap();
        let mut connection =
            MemoryBudget::new(1 << 30, 1 << 29).admit(stream, Owner::at(from.ip()));
        before(&mut peer);
        let (report, loss) = oneshot::channel();
        connection.tab().if_unreceived(|| _ = report.send(()));
        connection.write_all(&RESPONSE).await.unwrap();
        after(&mut peer);
        if is_read_to_end {
            _ = connection.read(&mut [0]).await;
        }
        drop(connection);
        loss.await.is_ok()
    }

    #[tokio::test]
    async fn a_peer_that_acknowledges_nothing_keeps_none_of_the_listeners_files() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let peer = TcpSocket::new_v4().unwrap();
        peer.set_recv_buffer_size(1).unwrap();
        let _peer = peer.connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, from) = listener.accept().await.unwrap();
        let mut connection =
            MemoryBudget::new(1 << 30, 1 << 29).admit(stream, Owner::at(from.ip()));
        let files = Arc::new(Semaphore::new(1));
        connection.file = files.clone().try_acquire_owned().ok();
        connection.write_all(&FILLER).await.unwrap();
        let (in_doubt, mut settled) = oneshot::channel::<()>();
        connection.tab().if_unreceived(|| drop(in_doubt));
        connection.write_all(&RESPONSE).await.unwrap();
        drop(connection);
        assert_eq!(settled.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        assert_eq!(files.available_permits(), 1);
    }

    /// The peer reads one byte, so the rest stays unacknowledged for as long as its socket lingers.
    #[tokio::test]
    async fn a_listener_that_stops_waits_for_the_fate_of_its_last_responses() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(1 << 20).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        let in_doubt = Arc::new(());
        let doubt = Arc::downgrade(&in_doubt);
        let respond = async move |Extension(tab): Extension<Usage>| {
            let doubt = doubt.upgrade();
            let response = async move {
                while tab.written_bytes() < FILLER.len() {
                    tokio::task::yield_now().await;
                }
                tab.if_unreceived(|| drop(doubt));
                &RESPONSE[..]
            };
            let pieces = stream::iter([&FILLER[..]]).chain(stream::once(response));
            Body::from_stream(pieces.map(io::Result::Ok))
        };
        let peer = TcpSocket::new_v4().unwrap();
        peer.set_recv_buffer_size(1).unwrap();
        let listener = Listener::for_few(socket.listen(1).unwrap());
        let mut peer = peer.connect(address).await.unwrap();
        peer.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        let stop = async { drop(peer.read_u8().await) };
        crate::http::serve(listener, Router::new().fallback(respond), stop).await;
        assert_eq!(Arc::strong_count(&in_doubt), 1, "the process would end with that in doubt");
    }

    fn read(peer: &mut Option<TcpStream>) {
        peer.as_mut().unwrap().read_exact(&mut { RESPONSE }).unwrap();
    }

    fn close(peer: &mut Option<TcpStream>) {
        *peer = None;
    }

    #[tokio::test]
    async fn only_a_response_that_came_after_its_peers_close_counts_as_lost() {
        let read_and_close: Step = |peer| {
            read(peer);
            close(peer);
        };
        let half_close: Step = |peer| peer.as_ref().unwrap().shutdown(Shutdown::Write).unwrap();
        let delay_acknowledgements: Step = |peer| {
            rustix::net::sockopt::set_tcp_quickack(peer.as_ref().unwrap(), false).unwrap();
        };
        let read_and_reset: Step = |peer| {
            read(peer);
            let peer = peer.take().unwrap();
            rustix::net::sockopt::set_socket_linger(peer, Some(Duration::ZERO)).unwrap();
        };
        // As the alert with which TLS says goodbye does, this hides the close from a read of one byte.
        let write_and_close: Step = |peer| peer.take().unwrap().write_all(&[0; 24]).unwrap();
        for is_read_to_end in [false, true] {
            assert!(is_lost(write_and_close, |_| {}, is_read_to_end).await);
            assert!(is_lost(close, |_| {}, is_read_to_end).await);
            assert!(!is_lost(delay_acknowledgements, read_and_close, is_read_to_end).await);
            assert!(!is_lost(half_close, read_and_close, is_read_to_end).await);
            assert!(!is_lost(delay_acknowledgements, read_and_reset, is_read_to_end).await);
        }
    }
}
