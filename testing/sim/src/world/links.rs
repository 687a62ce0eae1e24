//! The system's three ways onto a network, over the simulated one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::{BoxFuture, Shared, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use prost::Message;
use tollgate_judge::host::{Caller, Link, Network};
use tollgate_judge::{Replica, Request, Response};
use tollgate_protocol::{
    Delivery, EndPermit, Identity, PartyKey, PlacedOrder, Query, Reply, Signed, Token, Topics,
};
use tollgate_server::Server;
use tollgate_wire::market::{OrderTaker, Seller, Sellers};
use tollgate_wire::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, REPLICAS,
    ReplicaId, Submission, Unavailable,
};

use super::network::Broken;
use super::port::{Connection, Frame, keep_connected, serve_connection};
use super::served::ServedJudge;
use super::{Node, World, line};
use crate::checks::Tap;
use crate::scenario::Kind;

/// The largest message that passes a narrow link.
const MTU: usize = 1280;
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// One node's way to all the others.
#[derive(Clone)]
pub struct Interface {
    world: Arc<World>,
    node: Node,
    /// Whose tickets its connections show.
    owner: Option<PartyKey>,
}

/// One node's way to one other.
#[derive(Clone)]
struct Line {
    world: Arc<World>,
    ends: [Node; 2],
    owner: Option<PartyKey>,
    /// If it was dialled, the connection stays open until the last clone is dropped.
    connection: Option<Arc<Connection>>,
    /// If it was dialled as a line, that carries all its calls.
    framed: Option<Arc<dyn Judge>>,
    admission: Option<Admission>,
}

/// A connection that has passed a gate.
#[derive(Clone)]
struct Admission {
    /// Ends when the connection is evicted or reset, and its calls end with it.
    ended: Shared<BoxFuture<'static, ()>>,
    /// Each new call sends a packet here. A machine that has lost power since resets the connection.
    packets: mpsc::UnboundedSender<()>,
}

impl Interface {
    pub fn new(world: &Arc<World>, node: Node) -> Self {
        let owner = world.scenario.identities(node).first().map(Identity::key);
        Self { world: world.clone(), node, owner }
    }

    /// The same with the tickets of `owner`, in place of those of the node's first identity.
    pub fn with_tickets_of(self, owner: PartyKey) -> Self {
        Self { owner: Some(owner), ..self }
    }

    /// A replica as a party sees it. All that passes is checked.
    pub fn judge(&self, replica: Node) -> Arc<dyn Judge> {
        self.line(replica).tapped()
    }

    fn line(&self, to: Node) -> Line {
        Line {
            world: self.world.clone(),
            ends: [self.node, to],
            owner: self.owner,
            connection: None,
            framed: None,
            admission: None,
        }
    }
}

impl Line {
    fn tapped(self) -> Arc<dyn Judge> {
        Arc::new(Tap::new(&self.world.clone(), self.ends, Arc::new(self)))
    }

    /// The same with a connection of its own, by which the replica knows that the party is there.
    fn connected(self) -> Self {
        // One party in four speaks gRPC, and the seed says which.
        let speaks_grpc = self.world.scenario.seed % 4 == self.ends[0].index() as u64 % 4;
        if let Some(owner) = self.owner.filter(|_| !speaks_grpc) {
            let Line { world, ends, .. } = self.clone();
            let serve =
                move |replica: &Replica, packets| line::serve(world, ends, replica, owner, packets);
            let framed = line::dial(|packets| {
                let packets = self.narrowed(ends, packets, Bytes::len);
                self.until_evicted(until_broken(self.world.call(ends, packets, serve)))
            });
            return Self { framed: Some(framed), ..self };
        }
        let line = self.clone();
        let call = move |frames| {
            let Line { world, ends, owner, .. } = line.clone();
            let frames = line.narrowed(ends, frames, Frame::bytes);
            line.world.call(ends, frames, move |replica: &Replica, frames| {
                serve_connection(world, ends, replica, owner, frames)
            })
        };
        Self { connection: Some(Arc::new(keep_connected(call))), ..self }
    }

    /// The same once it has been let in by the replica's gate.
    async fn admitted(self) -> Result<Self, Unavailable> {
        let Line { world, ends, owner, .. } = self.clone();
        let (packets, sent) = mpsc::unbounded();
        let serve = move |_: &Replica, _| world.pass_gate(ends, owner);
        let mut connection = until_broken(self.world.call(ends, sent.boxed(), serve));
        only(&mut connection).await?;
        let ended = connection.collect().boxed().shared();
        Ok(Self { admission: Some(Admission { ended, packets }), ..self })
    }

    fn until_evicted<T: 'static>(&self, items: BoxStream<'static, T>) -> BoxStream<'static, T> {
        let Some(Admission { ended, packets }) = &self.admission else { return items };
        _ = packets.unbounded_send(());
        items.take_until(ended.clone()).boxed()
    }

    /// A large message waits until neither end is narrow, and those behind it wait too.
    fn narrowed<T: Send + 'static>(
        &self,
        [from, to]: [Node; 2],
        messages: BoxStream<'static, T>,
        bytes: fn(&T) -> usize,
    ) -> BoxStream<'static, T> {
        if !matches!(self.world.scenario.kind, Kind::Links | Kind::Hangs) {
            return messages;
        }
        let world = self.world.clone();
        let is_narrow = move || {
            let conditions = world.conditions.lock();
            conditions[from].is_narrow_out
                || conditions[to].is_narrow_in
                || (conditions[to].is_narrow_for_parties && from.replica().is_none())
        };
        let carry = move |message| {
            let is_narrow = is_narrow.clone();
            async move {
                while bytes(&message) > MTU && is_narrow() {
                    tokio::time::sleep(RETRANSMISSION).await;
                }
                message
            }
        };
        messages.then(carry).boxed()
    }

    /// A call whose one request is in `serve`.
    fn ask<S: 'static, A: Send + 'static>(
        &self,
        serve: impl FnOnce(&S) -> BoxStream<'static, A> + Send + 'static,
    ) -> BoxStream<'static, A> {
        let responses =
            self.world.call(self.ends, stream::empty::<()>().boxed(), |it, _| serve(it));
        self.until_evicted(until_broken(responses))
    }

    /// A call in which a noisy network repeats some requests, up to seconds later.
    fn converse<Q: Clone + Send + 'static, A: Send + 'static>(
        &self,
        requests: BoxStream<'static, Q>,
        serve: impl Fn(&Replica, BoxStream<'static, Q>) -> BoxStream<'static, A> + Copy + Send + 'static,
    ) -> BoxStream<'static, Result<A, Broken>> {
        self.until_evicted(self.world.call(self.ends, self.repeated(requests, serve), serve))
    }

    /// The same `requests`, of which a noisy network repeats some in calls of their own.
    fn repeated<Q: Clone + Send + 'static, A: Send + 'static>(
        &self,
        requests: BoxStream<'static, Q>,
        serve: impl Fn(&Replica, BoxStream<'static, Q>) -> BoxStream<'static, A> + Copy + Send + 'static,
    ) -> BoxStream<'static, Q> {
        let line = Self { framed: None, ..self.clone() };
        let echo = move |request: &Q| {
            if line.world.conditions.lock().is_noisy && line.world.rng.one_in(16) {
                let (Line { world, ends, .. }, again) =
                    (line.clone(), stream::iter([request.clone()]));
                tokio::spawn(async move {
                    tokio::time::sleep(Duration::from_millis(world.rng.within(0..=4000))).await;
                    world.call(ends, again.boxed(), serve).count().await
                });
            }
        };
        requests.inspect(echo).boxed()
    }

    /// One call to the judge: on the line if there is one, and otherwise by itself.
    fn ask_judge<A: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Judge) -> BoxStream<'static, A> + Send + 'static,
    ) -> BoxStream<'static, A> {
        if let Some(framed) = &self.framed {
            return call(&**framed);
        }
        let Self { world, ends, owner, .. } = self.clone();
        self.ask(move |replica: &Replica| call(&ServedJudge::new(&world, ends, replica, owner)))
    }
}

fn until_broken<A: Send + 'static>(
    responses: BoxStream<'static, Result<A, Broken>>,
) -> BoxStream<'static, A> {
    responses.filter_map(|response| ready(response.ok())).boxed()
}

async fn only<A>(mut responses: impl Stream<Item = A> + Unpin) -> Result<A, Unavailable> {
    responses.next().await.ok_or_else(|| Unavailable("the connection broke".to_owned()))
}

impl Network for Interface {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let line = self.line(Node::REPLICAS[peer as usize]);
        let caller = self.node.replica().map_or(Caller::Operator, Caller::Replica);
        let serve = move |replica: &Replica, requests| replica.exchange(caller, requests);
        let requests = line.narrowed(line.ends, requests, Request::encoded_len);
        let responses = match link {
            // A part of a snapshot means nothing without those before it.
            Link::Bulk => self.world.call(line.ends, requests, serve),
            _ => line.converse(requests, serve),
        };
        let responses =
            responses.map(|it| it.unwrap_or(Err(io::ErrorKind::ConnectionReset.into())));
        let bytes = |it: &io::Result<Response>| it.as_ref().map_or(0, Response::encoded_len);
        line.narrowed([line.ends[1], line.ends[0]], responses.boxed(), bytes)
    }
}

impl Dial for Interface {
    fn replicas(&self) -> u64 {
        REPLICAS as u64
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let replica = Node::REPLICAS[replica as usize];
        let (line, world) = (self.line(replica), self.world.clone());
        if world.scenario.crowd().is_some() {
            return line.admitted().map(|line| Ok(line?.connected().tapped())).boxed();
        }
        let accepted = async move { world.wait_while_port_is_jammed(replica).await };
        let greeting = line.ask(|_: &Replica| accepted.into_stream().boxed());
        only(greeting).map(|greeted| greeted.map(|()| line.connected().tapped())).boxed()
    }
}

impl Judge for Line {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.ask_judge(move |judge| judge.heartbeats(pace))
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let owner = self.owner;
        let serve = move |replica: &Replica, submissions| match owner {
            Some(owner) => replica.as_party(owner).submit(submissions),
            None => replica.submit(submissions),
        };
        if let Some(framed) = &self.framed {
            return framed.submit(self.repeated(submissions, serve));
        }
        let submissions =
            self.narrowed(self.ends, submissions, |it| it.batch.len() + it.payloads.0.len());
        until_broken(self.converse(submissions, serve))
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let replies = self.ask_judge(move |judge| judge.query(query).into_stream().boxed());
        only(replies).map(Result::flatten).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.ask_judge(move |judge| judge.feed(after, topics))
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        self.ask_judge(move |judge| judge.log(request))
    }

    fn is_unheard(&self) -> bool {
        self.framed.as_ref().is_some_and(|it| it.is_unheard())
            || self.connection.as_ref().is_some_and(|it| it.is_unheard.load(Relaxed))
    }
}

impl Sellers for Interface {
    fn at(&self, _: PartyKey, endpoint: &str) -> Arc<dyn Seller> {
        let server = Node::all().find(|node| node.to_string() == endpoint);
        Arc::new(self.line(server.expect("an endpoint is a node's name")))
    }
}

impl Seller for Line {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        // A line lasts for one order. On three seeds in four, all count as one connection that has had a
        // sale, so runs begin before their reads.
        let sponsor = (self.world.scenario.seed % 4 != 3).then_some(PartyKey([0; 32]));
        self.ask(move |server: &Server| server.take(order, prompt, sponsor).deliveries)
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        let replies = self.ask(|server: &Server| server.shorten(permit).into_stream().boxed());
        only(replies).map(|reply| reply.is_ok()).boxed()
    }
}
