//! One connection, from its handshake on. It and all its calls are one task, which runs in its
//! owner's turns.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, stream};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::timeout;
use tokio_rustls::rustls::{HandshakeKind, ProtocolVersion, ServerConnection};
use tollgate_listener::{Connection, Owner, Tab};
use tollgate_protocol::PartyKey;
use tollgate_wire::{Opening, Ticket};

use super::shares::{Place, Share, poll_turn, within_turns};
use super::{Door, calls};
use crate::Replica;
use crate::intake::Origin;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection as the lobby hands it over.
pub(super) struct Arrival {
    pub stream: std::net::TcpStream,
    pub address: Owner,
    pub opening: Opening,
    pub place: Place,
}

/// Whoever is at the other end of a connection.
pub(super) struct Caller {
    pub door: Arc<Door>,
    pub tab: Tab,
    pub origin: Arc<Origin>,
    address: Owner,
    /// Whose ticket it has shown.
    key: Mutex<Option<PartyKey>>,
    share: Mutex<Arc<Share>>,
}

impl Caller {
    pub fn replica(&self) -> &Replica {
        &self.door.replica
    }

    /// Its present owner's share. The owner changes when the key stakes, and when it stops being bonded.
    pub fn share(&self) -> Arc<Share> {
        let party = self.key.lock().filter(|&key| self.door.tickets.has_priority(key));
        party.inspect(|&party| self.origin.assign(party));
        let (owner, mut share) = (party.map_or(self.address, Owner::Party), self.share.lock());
        if share.owner != owner {
            *share = self.door.shares.of(owner);
            self.tab.identify(owner);
        }
        share.clone()
    }
}

impl Door {
    pub(super) async fn serve(self: Arc<Self>, arrival: Arrival) -> Option<()> {
        let Arrival { stream, address, opening: Opening { ticket, rest }, place } = arrival;
        let share = place.share.clone();
        let admit = async { Some(self.room.admit(stream.try_into().ok()?, share.owner)) };
        let connection = self.shares.take_turns(|| share.clone(), admit).await?;
        drop(place);
        let key = ticket.as_ref().filter(|_| !share.is_strangers()).map(|ticket| ticket.party);
        let caller = Arc::new(Caller {
            door: self.clone(),
            tab: connection.tab().clone(),
            origin: self.replica.intake.origin(),
            address,
            key: key.into(),
            share: share.into(),
        });
        let evicted = connection.evicted();
        let socket = Socket { unread: rest.into(), connection };
        let conversation = Box::pin(self.converse(socket, ticket, &caller));
        // An evicted connection's memory is freed at once, and not in its owner's next turn.
        tokio::select! {
            biased;
            () = evicted => None,
            ended = self.shares.take_turns(|| caller.share(), conversation) => ended,
        }
    }

    async fn converse(
        &self,
        socket: Socket,
        ticket: Option<Ticket>,
        caller: &Arc<Caller>,
    ) -> Option<()> {
        let stream = timeout(HANDSHAKE_TIMEOUT, self.tls.accept(socket)).await.ok()?.ok()?;
        self.replica.machine.meters.handshakes.add(1);
        if let Some(ticket) = ticket {
            is_bound_to_hello(stream.get_ref().1).then_some(())?;
            let mut key = caller.key.lock();
            *key = key.or_else(|| self.tickets.confirm(&ticket));
        }
        let (executor, calls) = mpsc::unbounded();
        let caller = caller.clone();
        let service = hyper::service::service_fn(move |call| calls::answer(call, caller.clone()));
        let http2 = tollgate_wire::http2_server(Executor(executor))
            .serve_connection(TokioIo::new(stream), service);
        let mut tasks = side_by_side(http2.map(|_| Ended::Connection).boxed(), calls);
        while let Ended::Call = tasks.next().await? {}
        Some(())
    }
}

type Task = BoxFuture<'static, Ended>;

fn side_by_side(first: Task, others: mpsc::UnboundedReceiver<Task>) -> BoxStream<'static, Ended> {
    stream::iter([first]).chain(others).map(within_turns).buffer_unordered(usize::MAX).boxed()
}

/// Whether the key that the client used was in its first hello, which is all that a ticket covers.
fn is_bound_to_hello(tls: &ServerConnection) -> bool {
    tls.protocol_version() == Some(ProtocolVersion::TLSv1_3)
        && tls.handshake_kind() == Some(HandshakeKind::Full)
}

enum Ended {
    Call,
    Connection,
}

/// Hands each call to its connection's task.
#[derive(Clone)]
struct Executor(mpsc::UnboundedSender<Task>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, call: F) {
        // This fails only while the connection is being dropped.
        let _ = self.0.unbounded_send(call.map(|()| Ended::Call).boxed());
    }
}

/// A connection that is read only while its turn lasts.
struct Socket {
    /// What the lobby read beyond the ticket.
    unread: Bytes,
    connection: Connection,
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        if !self.unread.is_empty() {
            let length = self.unread.len().min(into.remaining());
            into.put_slice(&self.unread.split_to(length));
            return Poll::Ready(Ok(()));
        }
        std::task::ready!(poll_turn(cx));
        Pin::new(&mut self.connection).poll_read(cx, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        Pin::new(&mut self.connection).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        Pin::new(&mut self.connection).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.connection).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        Pin::new(&mut self.connection).poll_shutdown(cx)
    }
}
