//! Keeping a retry with no key from overtaking the request that its client has given up.
//!
//! A request holds its purchase until its connection's task finds that the client has gone. On a gateway
//! that is busy or has been paused, the retry may be read first, and would begin another purchase. But the
//! kernel has the close by then. So a request waits for the earlier ones with its body whose clients have
//! hung up, and one whose own client has hung up takes no purchase at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_listener::Usage;

use crate::books::keyless::Fingerprint;

/// A request's fingerprint, and its place in the order of arrival.
type Key = (Fingerprint, u64);

/// The requests with no key that may yet leave an answer unsent.
#[derive(Default)]
pub struct Turns(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Each channel closes when its [`RequestTurn`] is dropped.
    open: BTreeMap<Key, (Usage, watch::Receiver<()>)>,
    arrivals: u64,
}

/// One such request. It must be kept until its answer is known to have gone out, or is free for a retry.
pub struct RequestTurn {
    state: Arc<Mutex<State>>,
    key: Key,
    _open: watch::Sender<()>,
}

impl Turns {
    /// None if the client at `connection` has hung up. Only a request that `may_be_retry` waits.
    pub async fn take(
        &self,
        fingerprint: Fingerprint,
        may_be_retry: bool,
        connection: &Usage,
    ) -> Option<RequestTurn> {
        let (turn, earlier) = self.enter(fingerprint, may_be_retry, connection);
        // This comes after entering. So a retry either finds this request, or was sent after a close that shows here.
        if connection.has_hung_up() {
            return None;
        }
        for (other, mut open) in earlier {
            if other != *connection && other.has_hung_up() {
                _ = open.changed().await;
            }
        }
        Some(turn)
    }

    fn enter(
        &self,
        fingerprint: Fingerprint,
        may_be_retry: bool,
        connection: &Usage,
    ) -> (RequestTurn, Vec<(Usage, watch::Receiver<()>)>) {
        let (sender, receiver) = watch::channel(());
        let mut state = self.0.lock();
        state.arrivals += 1;
        let key = (fingerprint, state.arrivals);
        let earlier = state.open.range((fingerprint, 0)..key).take_while(|_| may_be_retry);
        let earlier = earlier.map(|(_, it)| it.clone()).collect();
        state.open.insert(key, (connection.clone(), receiver));
        (RequestTurn { state: self.0.clone(), key, _open: sender }, earlier)
    }
}

impl Drop for RequestTurn {
    fn drop(&mut self) {
        self.state.lock().open.remove(&self.key);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::TcpStream;
    use std::pin::pin;

    use futures::FutureExt;
    use tokio::net::TcpListener;
    use tollgate_listener::{Connection, MemoryBudget, Owner};

    use super::*;

    const BODY: Fingerprint = [1; 32];

    /// Nothing reads the gateway's end.
    async fn connect() -> (TcpStream, Connection) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, from) = listener.accept().await.unwrap();
        (client, MemoryBudget::new(1 << 30, 1 << 29).admit(stream, Owner::at(from.ip())))
    }

    async fn hang_up(client: TcpStream, connection: &Connection) {
        drop(client);
        while !connection.tab().has_hung_up() {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn a_request_waits_only_for_the_same_request_of_a_client_that_has_hung_up() {
        let turns = Turns::default();
        let (client, first) = connect().await;
        let (_client, second) = connect().await;
        let turn = turns.take(BODY, true, first.tab()).await;
        assert!(
            turns.take(BODY, true, second.tab()).now_or_never().is_some(),
            "two samples take turns"
        );

        hang_up(client, &first).await;
        assert!(turns.take([2; 32], true, second.tab()).now_or_never().is_some());
        let mut retry = pin!(turns.take(BODY, true, second.tab()));
        assert!(retry.as_mut().now_or_never().is_none(), "the retry has overtaken");
        drop(turn);
        assert!(retry.await.is_some());
        assert!(turns.0.lock().open.is_empty());
    }

    /// Its retry may have been read first, and have taken up the purchase.
    #[tokio::test]
    async fn a_request_that_is_read_after_its_client_has_hung_up_buys_nothing() {
        let (client, connection) = connect().await;
        hang_up(client, &connection).await;
        assert!(Turns::default().take(BODY, true, connection.tab()).await.is_none());
    }
}
