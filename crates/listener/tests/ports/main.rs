//! Ports with little room, under attack over real sockets.

mod http;
mod http2;
mod tls;

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tollgate_listener::Listener;

const ROOM_BYTES: usize = 8 << 20;

async fn listen() -> (Listener, SocketAddr) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap();
    (Listener::for_many(socket, ROOM_BYTES), address)
}

/// Waits for `event`, failing only after far longer than it can rightly take, but before an
/// unanswered ping would end a connection.
async fn eventually<T>(what: &str, event: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(50), event).await.expect(what)
}

/// Reads until the other end hangs up, and gives what it said.
async fn until_hung_up(stream: &mut TcpStream) -> String {
    let mut said = Vec::new();
    // A reset is a way to hang up too.
    let _ = eventually("it is hung up on", stream.read_to_end(&mut said)).await;
    String::from_utf8_lossy(&said).into_owned()
}

/// Lets `time` pass at once on the runtime's clock.
async fn pass(time: Duration) {
    tokio::time::pause();
    tokio::time::sleep(time).await;
    tokio::time::resume();
}
