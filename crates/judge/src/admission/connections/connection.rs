//! One connection, from its handshake on. It and all its calls are one task, which runs in its
//! owner's turns.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::rustls::{HandshakeKind, ProtocolVersion, ServerConnection};
use tollgate_listener::{Connection, Owner, charge_tables, in_one_task};
use tollgate_protocol::{PartyKey, Query, Reply};
use tollgate_wire::{Opening, PADDED_HTTP2, Padded, Ticket};

use super::caller::Caller;
use super::hearing::Heard;
use super::shares::Place;
use super::slots::Slot;
use super::{PartyPort, calls};
use crate::clock_driver::Padder;
use crate::consensus::reads::Asker;
use crate::state::Machine;

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A party that is paused for less keeps its connections.
const PING_TIMEOUT: Duration = Duration::from_secs(60);

/// Half of what a client waits for a dial, so that a handshake which is begun is still wanted.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// A connection as the lobby hands it over.
pub(super) struct Arrival {
    pub stream: std::net::TcpStream,
    pub address: Owner,
    pub opening: Opening,
    pub place: Place,
}

impl PartyPort {
    pub(super) async fn serve(self: Arc<Self>, arrival: Arrival) -> Option<()> {
        let Arrival { stream, address, opening: Opening { ticket, rest }, place } = arrival;
        let (share, unseated) = (place.share.clone(), Arc::default());
        let seat = match share.owner {
            Owner::Party(party) => self.seat(party, &stream, &unseated).await?,
            _ => None,
        };
        if !share.owner.is_stranger() {
            self.wait_in_line(&stream, place.since).await?;
        }
        let admit = async { Some(self.room.admit(stream.try_into().ok()?, share.owner)) };
        let mut connection = match place.turn {
            Some(_) => admit.await?,
            None => self.scheduler.run(|| share.owner, admit).await?,
        };
        drop(place);
        let key = ticket.as_ref().filter(|_| share.owner != address).map(|ticket| ticket.party);
        let caller = Arc::new(Caller {
            door: self.clone(),
            tab: connection.tab().clone(),
            origin: self.replica.admission.origin(),
            address,
            key: key.into(),
            share: share.into(),
            seat: seat.into(),
            unseated,
        });
        let evicted = connection.evicted();
        connection.put_back(rest);
        let conversation = Box::pin(self.converse(connection, ticket, &caller));
        // An evicted connection's memory is freed at once, and not in its owner's next turn.
        tokio::select! {
            biased;
            () = evicted => None,
            () = caller.unseated.notified() => None,
            ended = self.scheduler.run(|| caller.share().owner, conversation) => ended,
        }
    }

    /// None if `party` has been told to wait. The judge's own probe and the operator need no seat.
    async fn seat(
        &self,
        party: PartyKey,
        mut stream: &std::net::TcpStream,
        unseated: &Arc<Notify>,
    ) -> Option<Option<Slot>> {
        let Machine { genesis, meters, .. } = &*self.replica.machine;
        let needs_seat = !genesis.replicas.contains(&party) && party != genesis.operator;
        if needs_seat && !self.seats.make_room(party, |party| self.is_in_dispute(party)).await {
            meters.parties_told_to_wait.add(1);
            let _ = stream.write(tollgate_wire::WAIT_ALERT);
            return None;
        }
        Some(needs_seat.then(|| self.seats.take(party, unseated)))
    }

    /// Whether `party` owes a move, or has a game in which it may at any moment. If this replica is
    /// behind it may say no, but the party keeps asking them all.
    async fn is_in_dispute(&self, party: PartyKey) -> bool {
        let reply = self.replica.reads.ask_rules(Query::Account(party), Asker::Party(None)).await;
        let Ok(Reply::Account(Some(account))) = reply else { return false };
        account.owed_moves > 0 || account.obligations.iter().any(|on| on.games > 0)
    }

    /// Starts only a few parties' handshakes in each round of the runtime, so those under way finish
    /// first. Thousands that took turns would all finish too late, and their callers would call again.
    /// Strangers need no line, since they have one turn between them.
    async fn wait_in_line(&self, stream: &std::net::TcpStream, since: Instant) -> Option<()> {
        let Ok(_turn) = timeout_at(since + LONGEST_WAIT, self.handshakes.acquire()).await else {
            self.replica.machine.meters.parties_refused.add(1);
            return None;
        };
        yield_now().await;
        let has_hung_up = matches!(stream.peek(&mut [0]), Ok(0));
        (!has_hung_up).then_some(())
    }

    async fn converse(
        &self,
        socket: Connection,
        ticket: Option<Ticket>,
        caller: &Arc<Caller>,
    ) -> Option<()> {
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
        let is_padded = stream.get_ref().1.alpn_protocol() == Some(PADDED_HTTP2);
        let watch = || self.replica.watch_connection(party, began.elapsed(), is_padded);
        let line = is_counted.then(watch).flatten();
        let ping_period = line.as_ref().map(|line| line.ping_period);
        let ((stream, open_calls), caller) = (charge_tables(stream, &caller.tab), caller.clone());
        let service = service_fn(move |call| calls::answer(call, caller.clone(), &open_calls));
        let (executor, calls) = in_one_task();
        let mut http2 = tollgate_wire::http2_server(executor);
        if ping_period.is_some() {
            http2.keep_alive_interval(ping_period).keep_alive_timeout(PING_TIMEOUT);
        }
        let padder = line.clone().filter(|_| is_padded).map(Padder::new);
        let stream = Padded::new(Heard { socket: stream, monitor: line }, padder);
        calls.beside(http2.serve_connection(TokioIo::new(stream), service)).await;
        Some(())
    }
}

/// Whether the key that the client used was in its first hello, which is all that a ticket covers.
fn is_bound_to_hello(tls: &ServerConnection) -> bool {
    tls.protocol_version() == Some(ProtocolVersion::TLSv1_3)
        && tls.handshake_kind() == Some(HandshakeKind::Full)
}
