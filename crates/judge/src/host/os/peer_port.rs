//! Who gets a TLS handshake at the peers' port.
//!
//! The port is served by the threads that run Raft, and a handshake is expensive for them and free to
//! ask for. So a replica opens with a ticket under its own key, which the genesis lists.
//! The operator opens with one under the operator's key, so that a key file cannot crowd it out.
//! Either must be signed, since this replica's own key file can make any ticket's MAC.
//! Anyone else gets one of a few handshakes a second, enough to be told what is wrong.

use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tollgate_listener::{Connection, Listener, Owner};
use tollgate_protocol::Identity;
use tollgate_wire::{Cluster, Opening, ReplicaSecrets, Ticket, TicketKey};

use crate::ReplicaId;

/// The least time between two handshakes for callers without a ticket.
const STRANGERS_PAUSE: Duration = Duration::from_millis(20);

pub(super) fn ticket_key(
    cluster: &Cluster,
    caller: &Identity,
    peer: ReplicaId,
) -> Option<TicketKey> {
    TicketKey::of_party(caller, cluster.genesis.replicas[peer as usize])
}

/// The connections that may go on to a handshake.
pub(super) fn admitted(
    listener: Listener,
    cluster: &Cluster,
    secrets: &ReplicaSecrets,
) -> impl Stream<Item = io::Result<Connection>> + use<> {
    let key = |&peer| TicketKey::of_replica(&secrets.identity(), peer);
    let gate = Arc::new(Gate {
        keys: cluster
            .genesis
            .replicas
            .iter()
            .chain([&cluster.genesis.operator])
            .filter_map(key)
            .collect(),
        replica: secrets.replica,
        next_stranger_at: Instant::now().into(),
    });
    // The listener's room bounds how many are being read.
    let openings = listener.incoming().map(move |connection| gate.clone().admit(connection));
    openings.buffer_unordered(usize::MAX).filter_map(|admitted| ready(admitted.map(Ok)))
}

struct Gate {
    keys: Vec<TicketKey>,
    replica: ReplicaId,
    next_stranger_at: Mutex<Instant>,
}

impl Gate {
    async fn admit(self: Arc<Self>, mut connection: Connection) -> Option<Connection> {
        let Opening { ticket, rest } = Opening::read(&mut connection).await?;
        connection.put_back(rest);
        let ticket = ticket.filter(|it| self.keys.iter().any(|key| key.accepts(it, self.replica)));
        match ticket.filter(Ticket::is_signed) {
            // Not yet as a peer, or copies of a ticket could evict those who have finished a handshake.
            Some(ticket) => connection.tab().identify(Owner::Party(ticket.party)),
            None => {
                let (mut next, now) = (self.next_stranger_at.lock(), Instant::now());
                (now >= *next).then(|| *next = now + STRANGERS_PAUSE)?;
            }
        }
        Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tollgate_wire::{Addresses, Founding};

    use super::*;

    fn founding() -> Founding {
        let at = |n| Addresses {
            parties: format!("a:{n}"),
            peers: format!("b:{n}"),
            http: format!("c:{n}"),
        };
        tollgate_wire::found((1..=5).map(at).collect(), <_>::default(), <_>::default()).unwrap()
    }

    #[tokio::test]
    async fn strangers_get_few_handshakes_and_every_replica_gets_its_own() {
        let Founding { cluster, replicas, .. } = founding();
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        let listener = Listener::for_few(socket);

        let began = Instant::now();
        let connections = admitted(listener, &cluster, &replicas[0]);
        tokio::spawn(connections.for_each(async |connection| {
            let mut connection = connection.unwrap();
            let first = connection.read_u8().await.unwrap();
            connection.write_u8(first).await.unwrap();
        }));
        let is_admitted = async |opening: &[u8]| {
            let mut stream = TcpStream::connect(address).await.unwrap();
            stream.write_all(opening).await.unwrap();
            stream.read_u8().await.is_ok_and(|echo| echo == b'h')
        };
        let (key, mut strangers) = (ticket_key(&cluster, &replicas[1].identity(), 0).unwrap(), 0);
        for _ in 0..100 {
            strangers += u32::from(is_admitted(b"hello").await);
            strangers += u32::from(is_admitted(&key.open_with(3, b"hello")).await);
            assert!(is_admitted(&key.open_with(0, b"hello")).await);
        }
        assert!(strangers > 0 && STRANGERS_PAUSE * (strangers - 1) <= began.elapsed());
    }

    #[tokio::test]
    async fn a_key_file_that_fills_the_port_does_not_have_the_operator_hung_up_on() {
        let Founding { cluster, replicas, operator } = founding();
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        let connections = admitted(Listener::for_few(socket), &cluster, &replicas[0]);
        tokio::spawn(connections.for_each_concurrent(None, async |connection| {
            let (mut from, mut to) = tokio::io::split(connection.unwrap());
            let _ = tokio::io::copy(&mut from, &mut to).await;
        }));
        let open = async |caller: &Identity| {
            let mut stream = TcpStream::connect(address).await.unwrap();
            let opening = ticket_key(&cluster, caller, 0).unwrap().open_with(0, b"h");
            stream.write_all(&opening).await.unwrap();
            stream.read_u8().await.unwrap();
            stream
        };
        let (mut operators, mut thiefs) = (open(&operator).await, vec![]);
        for _ in 0..150 {
            thiefs.push(open(&replicas[1].identity()).await);
        }
        assert!(thiefs[0].read_u8().await.is_err());
        operators.write_u8(7).await.unwrap();
        assert_eq!(operators.read_u8().await.unwrap(), 7);
    }

    /// A ticket's MAC rests on a secret that the replica shares.
    #[tokio::test]
    async fn a_replicas_key_does_not_pass_for_the_operator_at_that_replica() {
        let Founding { cluster, replicas, operator } = founding();
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = TcpStream::connect(socket.local_addr().unwrap()).await.unwrap();
        let forged = TicketKey::of_replica(&replicas[0].identity(), operator.key()).unwrap();
        stream.write_all(&forged.open_with(0, b"h")).await.unwrap();
        let connections = admitted(Listener::for_few(socket), &cluster, &replicas[0]);
        let connection = std::pin::pin!(connections).next().await.unwrap().unwrap();
        let is_operator = connection.tab().owner() == Some(Owner::Party(operator.key()));
        assert!(!is_operator, "the thief passed for the operator");
    }
}
