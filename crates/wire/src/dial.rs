//! From a host's name to a TCP connection.
//!
//! A name server can be slow, and one of a name's addresses can drop packets. Neither may keep a caller from an address
//! that works. So a lookup outlives the call that began it, and the addresses are tried side by side.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A name that has moved is followed at once if its lookup is this quick. Otherwise the next call follows it.
const FRESH_LOOKUP: Duration = Duration::from_millis(100);
/// An address has this long alone, before the next is tried beside it.
const HEAD_START: Duration = Duration::from_millis(150);

type Found = Result<Arc<[SocketAddr]>, Arc<io::Error>>;

/// The names that this process's own settings give it. A stranger's name must not be kept here.
static NAMES: Mutex<BTreeMap<String, Arc<Name>>> = Mutex::new(BTreeMap::new());

/// A host and a port, with what its lookups have found.
#[derive(Default)]
struct Name {
    known: Mutex<Option<Arc<[SocketAddr]>>>,
    lookup: Mutex<Option<Shared<BoxFuture<'static, Found>>>>,
}

/// The addresses of `address`, which is a host and a port. It waits long only for the first lookup that succeeds.
pub(crate) async fn resolve(address: &str) -> io::Result<Arc<[SocketAddr]>> {
    if let Ok(literal) = address.parse() {
        return Ok([literal].into());
    }
    let name =
        NAMES.lock().expect("no holder panics").entry(address.to_owned()).or_default().clone();
    let address = address.to_owned();
    name.addresses(move || address.to_socket_addrs().map(Arc::from_iter)).await
}

impl Name {
    async fn addresses(
        self: &Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Arc<[SocketAddr]>> + Send + 'static,
    ) -> io::Result<Arc<[SocketAddr]>> {
        let lookup = self.lookup(look_up)?;
        let known = self.known.lock().expect("no holder panics").clone();
        match known {
            Some(known) => {
                Ok(timeout(FRESH_LOOKUP, lookup).await.ok().and_then(Result::ok).unwrap_or(known))
            }
            None => lookup.await.map_err(|error| io::Error::new(error.kind(), error)),
        }
    }

    /// The lookup that is under way, or else a new one. Its thread is its own, since a runtime waits for its threads to end.
    fn lookup(
        self: &Arc<Self>,
        look_up: impl FnOnce() -> io::Result<Arc<[SocketAddr]>> + Send + 'static,
    ) -> io::Result<Shared<BoxFuture<'static, Found>>> {
        let mut current = self.lookup.lock().expect("no holder panics");
        if let Some(lookup) = &*current {
            return Ok(lookup.clone());
        }
        let (sender, receiver) = oneshot::channel();
        let name = self.clone();
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = look_up().map_err(Arc::new);
            if let Ok(addresses) = &found {
                *name.known.lock().expect("no holder panics") = Some(addresses.clone());
            }
            *name.lookup.lock().expect("no holder panics") = None;
            _ = sender.send(found);
        })?;
        let found =
            receiver.map(|found| found.unwrap_or_else(|gone| Err(io::Error::other(gone).into())));
        Ok(current.insert(found.boxed().shared()).clone())
    }
}

/// A connection to whichever of `addresses` takes it first. None if there is no address.
pub(crate) async fn connect_to_any(
    addresses: impl IntoIterator<Item = SocketAddr>,
) -> Option<io::Result<TcpStream>> {
    let mut tries = FuturesUnordered::new();
    let mut last = None;
    for address in addresses {
        tries.push(TcpStream::connect(address));
        match timeout(HEAD_START, tries.next()).await {
            Ok(Some(Ok(stream))) => return Some(stream.set_nodelay(true).map(|()| stream)),
            Ok(failure) => last = failure,
            Err(_) => {}
        }
    }
    while let Some(ended) = tries.next().await {
        match ended {
            Ok(stream) => return Some(stream.set_nodelay(true).map(|()| stream)),
            failure => last = Some(failure),
        }
    }
    last
}

/// The same for the `addresses` of a name.
pub(crate) async fn connect(addresses: Arc<[SocketAddr]>) -> io::Result<TcpStream> {
    // A race costs further wake-ups, which add up in a process that has thousands of dials under way.
    if let [only] = addresses[..] {
        let stream = TcpStream::connect(only).await?;
        return stream.set_nodelay(true).map(|()| stream);
    }
    let connected = connect_to_any(addresses.iter().copied()).await;
    connected
        .unwrap_or_else(|| Err(io::Error::new(io::ErrorKind::NotFound, "the name has no address")))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn at(port: u16) -> Arc<[SocketAddr]> {
        [SocketAddr::from(([127, 0, 0, 1], port))].into()
    }

    #[tokio::test]
    async fn a_slow_lookup_outlives_its_caller_and_holds_up_no_later_one() {
        let name = Arc::<Name>::default();
        let (answer, answers) = mpsc::channel();
        assert!(name.addresses(move || Ok(answers.recv().unwrap())).now_or_never().is_none());
        let joined = name.lookup(|| unreachable!("one is under way")).unwrap();
        answer.send(at(1)).unwrap();
        assert_eq!(joined.await.unwrap(), at(1));

        let (answer, answers) = mpsc::channel();
        assert_eq!(name.addresses(move || Ok(answers.recv().unwrap())).await.unwrap(), at(1));
        let joined = name.lookup(|| unreachable!("one is under way")).unwrap();
        answer.send(at(2)).unwrap();
        joined.await.unwrap();
        assert_eq!(name.addresses(|| Err(io::ErrorKind::TimedOut.into())).await.unwrap(), at(2));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // The kernel drops a request to connect while the port's queue is full.
        let full = TcpSocket::new_v4().unwrap();
        full.bind(at(0)[0]).unwrap();
        let full = full.listen(0).unwrap();
        let silent = full.local_addr().unwrap();
        let _queued = TcpStream::connect(silent).await.unwrap();
        let open = TcpListener::bind(at(0)[0]).await.unwrap();
        let open = open.local_addr().unwrap();
        let connected = timeout(Duration::from_secs(60), connect([silent, open].into())).await;
        assert_eq!(connected.expect("it waits for the first").unwrap().peer_addr().unwrap(), open);
    }
}
