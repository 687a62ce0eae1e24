//! One connection, from its handshake on. A gRPC connection and all its calls are one task, which runs
//! in its owner's turns. A [line](super::line) is handed on.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::rustls::{HandshakeKind, ProtocolVersion, ServerConnection};
use tollgate_listener::{Connection, Owner, Turn, charge_tables, in_one_task};
use tollgate_wire::{
    LINE_PROTOCOL, Opening, PADDED_HTTP2, PING_INTERVAL, PING_TIMEOUT, Padded, ReplicaEnd, Ticket,
};

use super::caller::Caller;
use super::gate::HandshakePlace;
use super::line::{Line, LineEnd};
use super::shares::Limits;
use super::{PartyPort, calls};
use crate::clock_driver::Padder;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Half of what a client waits for a dial, so that a handshake which is begun is still wanted.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// A connection as the acceptor hands it over.
pub(super) struct Arrival {
    pub stream: std::net::TcpStream,
    pub address: Owner,
    pub owner: Owner,
    pub opening: Opening,
    pub place: HandshakePlace,
    pub arrived_at: Instant,
    /// A holder has already waited for its turn on the processor.
    pub turn: Option<Turn>,
}

impl PartyPort {
    pub(super) async fn serve(self: Arc<Self>, arrival: Arrival) -> Option<()> {
        let Arrival { stream, address, owner, opening, place, arrived_at, turn } = arrival;
        let Opening { ticket, rest } = opening;
        let slot_lost = Arc::<Notify>::default();
        // The slot is taken before TLS has read the hello. A hello that only mentions lines is found out then.
        let is_line = rest.windows(LINE_PROTOCOL.len()).any(|name| name == LINE_PROTOCOL);
        // In a rush, callers that only wait in line would fill the slots, and the clock would stop for the rest.
        // Once the slots are full, a crowd must be turned away before it can lengthen the line.
        let mut must_queue = !owner.is_stranger();
        if must_queue && self.gate.has_room() {
            self.wait_in_line(&stream, arrived_at).await?;
            must_queue = false;
        }
        let Ok(slot) = self.gate.admit(owner, is_line, &slot_lost).await else {
            let _ = (&stream).write(tollgate_wire::WAIT_ALERT);
            return None;
        };
        if must_queue {
            self.wait_in_line(&stream, arrived_at).await?;
        }
        let admit = async { Some(self.memory.admit(stream.try_into().ok()?, owner)) };
        let mut connection = match turn {
            Some(_) => admit.await?,
            None => self.scheduler.run(|| owner, admit).await?,
        };
        drop((place, turn));
        let key = ticket.as_ref().filter(|_| owner != address).map(|ticket| ticket.party);
        let caller = Arc::new(Caller {
            port: self.clone(),
            tab: connection.tab().clone(),
            origin: self.replica.admission.origin(),
            address,
            is_line,
            key: key.into(),
            process: <_>::default(),
            share: self.shares.get(owner, Limits::default).into(),
            slot: slot.into(),
            slot_lost: slot_lost.clone(),
            sessions: <_>::default(),
        });
        let memory_lost = connection.evicted();
        let mut evicted = async move {
            tokio::select! {
                biased;
                () = memory_lost => {}
                () = slot_lost.notified() => {}
            }
        }
        .boxed();
        connection.put_back(rest);
        let conversation = Box::pin(self.converse(connection, ticket, &caller));
        // An evicted connection's memory is freed at once, and not in its owner's next turn.
        let end = tokio::select! {
            biased;
            () = &mut evicted => None,
            end = self.scheduler.run(|| caller.share().owner, conversation) => end,
        }?;
        Line::new(end, caller, evicted).serve().await;
        Some(())
    }

    /// Starts only a few parties' handshakes in each round of the runtime, so those under way finish
    /// first. Thousands that took turns would all finish too late, and their callers would call again.
    /// Strangers need no such limit, since they have one turn between them.
    async fn wait_in_line(&self, stream: &std::net::TcpStream, since: Instant) -> Option<()> {
        let Ok(_turn) = timeout_at(since + LONGEST_WAIT, self.handshakes.acquire()).await else {
            self.replica.machine.meters.parties_refused.add(1);
            return None;
        };
        yield_now().await;
        let has_hung_up = matches!(stream.peek(&mut [0]), Ok(0));
        (!has_hung_up).then_some(())
    }

    /// Shakes hands, and serves a gRPC connection to its end. A line is returned instead.
    async fn converse(
        &self,
        socket: Connection,
        ticket: Option<Ticket>,
        caller: &Arc<Caller>,
    ) -> Option<LineEnd> {
        let began = Instant::now();
        let stream = timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket)).await.ok()?.ok()?;
        self.replica.machine.meters.handshakes.add(1);
        if let Some(ticket) = ticket {
            is_bound_to_hello(stream.get_ref().1).then_some(())?;
            let mut key = caller.key.lock();
            *key = key.or_else(|| self.tickets.confirm(&ticket));
        }
        let party = *caller.key.lock();
        // The probe shows nothing about the world outside.
        let is_probe = party == Some(self.replica.identity.key());
        let is_counted = !is_probe && self.takes_presence.load(Ordering::Relaxed);
        let protocol = stream.get_ref().1.alpn_protocol();
        let is_line = protocol == Some(LINE_PROTOCOL);
        (is_line || !caller.is_line).then_some(())?;
        let is_padded = is_line || protocol == Some(PADDED_HTTP2);
        let watch = || self.replica.watch_connection(party, began.elapsed(), is_padded);
        let monitor = is_counted.then(watch).flatten();
        monitor.iter().for_each(|it| _ = caller.process.set(it.process.clone()));
        let ping_period = monitor.as_ref().map(|it| it.ping_period);
        let padder = monitor.map(Padder::new);
        if is_line {
            let edge = calls::edge(caller.clone());
            return Some(ReplicaEnd::new(
                stream,
                edge,
                padder,
                ping_period.unwrap_or(PING_INTERVAL),
            ));
        }
        let (stream, open_calls) = charge_tables(stream, &caller.tab);
        let caller = caller.clone();
        let (executor, calls) = in_one_task();
        let mut http2 = tollgate_wire::http2_server(executor.clone());
        let answer = move |call| calls::answer(call, caller.clone(), &open_calls, &executor);
        let service = service_fn(answer);
        if ping_period.is_some() {
            http2.keep_alive_interval(ping_period).keep_alive_timeout(PING_TIMEOUT);
        }
        let stream = Padded::new(stream, padder);
        calls.beside(http2.serve_connection(TokioIo::new(stream), service)).await;
        None
    }
}

/// Whether the key that the client used was in its first hello, which is all that a ticket covers.
fn is_bound_to_hello(tls: &ServerConnection) -> bool {
    tls.protocol_version() == Some(ProtocolVersion::TLSv1_3)
        && tls.handshake_kind() == Some(HandshakeKind::Full)
}
