//! A party's line to a replica. Both ends and the port's loop run the shipped code, and only TLS is left out.
//!
//! All of a line's calls share one stream of packets. So a packet that is late or lost holds up every call.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::stream::BoxStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::sleep;
use tollgate_judge::{Padder, Replica};
use tollgate_listener::Served;
use tollgate_protocol::PartyKey;
use tollgate_wire::{Cluster, Judge, PING_INTERVAL, ReplicaEnd, over_line, service};

use super::attendance::{OpenVisit, Visit};
use super::served::ServedJudge;
use super::{Node, World};

type Packets = BoxStream<'static, Bytes>;

/// The network has room for all that is sent.
const SOCKET_BYTES: usize = 1 << 30;

/// The party's end. `call` carries its packets, and gives the replica's.
pub(super) fn dial(call: impl FnOnce(Packets) -> Packets) -> Arc<dyn Judge> {
    let (socket, wire) = duplex(SOCKET_BYTES);
    let (outgoing, packets) = mpsc::unbounded();
    let mut incoming = call(packets.boxed());
    tokio::spawn(async move {
        if carry(wire, &outgoing, &mut incoming).await == Closer::ThisEnd {
            // The goodbye must be on its way before the call is reset.
            sleep(Duration::from_millis(1)).await;
        }
    });
    over_line(socket)
}

/// The replica's end of a line on which `owner`'s ticket has been shown.
pub(super) fn serve(
    world: Arc<World>,
    ends @ [party, node]: [Node; 2],
    replica: &Replica,
    owner: PartyKey,
    mut incoming: Packets,
) -> Packets {
    let (outgoing, packets) = mpsc::unbounded();
    let replica = replica.clone();
    tokio::spawn(async move {
        world.wait_while_port_is_jammed(node).await;
        let round_trip = Duration::from_millis(2 * world.scenario.step_ms);
        let monitor = replica.watch_connection(Some(owner), round_trip, true);
        let visit = OpenVisit::new(&world, Visit { key: owner, host: party, replica: node });
        let genesis = world.scenario.genesis.clone();
        let cluster =
            Cluster { authority: String::new(), genesis, replicas: vec![], relocations: vec![] };
        let judge = ServedJudge::new(&world, ends, &replica, Some(owner));
        let edge = service(Arc::new(judge), cluster.into());
        let (socket, wire) = duplex(SOCKET_BYTES);
        let ping_period = monitor.as_ref().map_or(PING_INTERVAL, |it| it.ping_period);
        let end = ReplicaEnd::new(socket, edge, monitor.map(Padder::new), ping_period);
        let (timeout, timed_out) = oneshot::channel();
        world.rounds_at(node).serve(owner, Box::new(InRounds { end, timed_out }));
        carry(wire, &outgoing, &mut incoming).await;
        // A call that ends while nothing gets through has timed out, and was not reset.
        if !world.conditions.lock().can_reset(party, node) {
            _ = timeout.send(());
        }
        visit.into_iter().for_each(OpenVisit::end);
    });
    packets.boxed()
}

struct InRounds {
    end: ReplicaEnd<DuplexStream, Padder>,
    /// Ends it without a read, which would find the socket closed.
    timed_out: oneshot::Receiver<()>,
}

impl Served for InRounds {
    fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> Poll<()> {
        let has_ended = self.timed_out.try_recv() == Ok(Some(()))
            || self.end.take_turn(context, spent_bytes).is_err();
        if has_ended { Poll::Ready(()) } else { Poll::Pending }
    }
}

#[derive(PartialEq)]
enum Closer {
    ThisEnd,
    OtherEnd,
}

/// Turns what is written to a socket into packets, and packets into what is read from it.
async fn carry(
    mut wire: DuplexStream,
    outgoing: &mpsc::UnboundedSender<Bytes>,
    incoming: &mut Packets,
) -> Closer {
    let mut written = BytesMut::new();
    loop {
        written.reserve(64 << 10);
        tokio::select! {
            biased;
            length = wire.read_buf(&mut written) => {
                let Ok(1..) = length else { return Closer::ThisEnd };
                _ = outgoing.unbounded_send(Bytes::copy_from_slice(&written));
                written.clear();
            }
            packet = incoming.next() => {
                let Some(packet) = packet else { return Closer::OtherEnd };
                _ = wire.write_all(&packet).await;
            }
        }
    }
}
