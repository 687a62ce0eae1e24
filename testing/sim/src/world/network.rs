//! Calls between processes, each a stream of messages either way, as over HTTP/2.
//!
//! Within a call nothing is lost or overtaken unless the call breaks. A partition holds messages
//! until it heals or the call's keep-alive gives up, and what a process has sent outlives it.

use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, future};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

use super::{Conditions, Node, Outage, World};

/// How long TCP goes on sending when nothing comes back. Between replicas it goes on for good, as
/// it would through a proxy, because that is harder on Raft.
const UNACKNOWLEDGED_MS: u64 = 1000;

const CALLER: usize = 0;
const CALLEE: usize = 1;

#[derive(Default)]
pub struct Network {
    calls: Mutex<Calls>,
    listeners: Mutex<BTreeMap<Node, Listener>>,
}

/// A process, and what it serves.
type Listener = (Handle, Arc<dyn Any + Send + Sync>);

#[derive(Default)]
struct Calls {
    open: BTreeMap<u64, Call>,
    made: u64,
}

struct Call {
    ends: [End; 2],
    /// Starts the callee's side, when the first packet reaches it.
    accept: Option<Accept>,
    /// How long it has been unable to carry a ping.
    stuck_ms: u64,
    _hang_up: oneshot::Sender<()>,
}

type Accept = Box<dyn FnOnce(&Handle, &dyn Any) + Send>;

struct End {
    node: Node,
    is_dead: bool,
    /// What it has sent, each with the time from which it can arrive.
    sent: VecDeque<(u64, Packet)>,
    inbox: mpsc::UnboundedSender<Packet>,
}

enum Packet {
    Open,
    Message(Box<dyn Any + Send>),
    Finish,
    Reset,
}

/// The call has ended before the callee finished.
pub struct Broken;

impl Network {
    /// Has the current process take the calls to `node`.
    pub fn listen(&self, node: Node, service: impl Any + Send + Sync) {
        self.listeners.lock().insert(node, (Handle::current(), Arc::new(service)));
    }

    /// What `node` serves, if it is listening.
    pub fn service<S: Any + Clone>(&self, node: Node) -> Option<S> {
        self.listeners.lock().get(&node)?.1.downcast_ref().cloned()
    }

    /// The process on `node` is about to be dropped.
    pub fn handle_death(&self, node: Node, outage: Outage) {
        self.listeners.lock().remove(&node);
        for call in self.calls.lock().open.values_mut() {
            let ends = if call.accept.is_some() { &mut call.ends[..1] } else { &mut call.ends[..] };
            for end in ends.iter_mut().filter(|end| end.node == node && !end.is_dead) {
                end.is_dead = true;
                end.sent.extend((outage == Outage::Killed).then_some((0, Packet::Reset)));
            }
        }
    }

    /// Ends every call, since each holds on to the world.
    pub fn close(&self) {
        let _calls = std::mem::take(&mut self.calls.lock().open);
    }

    pub(super) fn deliver(&self, world: &World) {
        let (conditions, mut calls) = (world.conditions.lock(), self.calls.lock());
        calls.open.retain(|_, call| {
            [CALLER, CALLEE].into_iter().all(|from| self.carry(call, from, world, &conditions))
                && call.is_kept_alive(&conditions, world.scenario.step_ms)
        });
    }

    /// Delivers what is due from one end, and says whether the call goes on.
    fn carry(&self, call: &mut Call, from: usize, world: &World, conditions: &Conditions) -> bool {
        let (now_ms, to) = (world.now_ms(), 1 - from);
        let (sender, receiver) = (call.ends[from].node, call.ends[to].node);
        while call.ends[from].sent.front().is_some_and(|(due_ms, _)| *due_ms <= now_ms)
            && !conditions.is_deaf_to(call.ends[CALLEE].node, call.ends[CALLER].node)
            && gets_through(sender, receiver, conditions, now_ms)
            && let Some((_, packet)) = call.ends[from].sent.pop_front()
        {
            let is_last = from == CALLEE && matches!(packet, Packet::Finish);
            match packet {
                Packet::Open => match (self.listeners.lock().get(&receiver), call.accept.take()) {
                    (Some((process, service)), Some(accept)) => accept(process, &**service),
                    _ => return false,
                },
                Packet::Reset => return false,
                _ if call.ends[to].is_dead => return false,
                packet => drop(call.ends[to].inbox.unbounded_send(packet)),
            }
            if is_last {
                return false;
            }
        }
        true
    }
}

fn gets_through(from: Node, to: Node, conditions: &Conditions, now_ms: u64) -> bool {
    let way_back = conditions[to].cut_at_ms[from.index()];
    let has_stalled = from.max(to).replica().is_none()
        && way_back.is_some_and(|cut_at_ms| now_ms > cut_at_ms + UNACKNOWLEDGED_MS);
    !conditions.is_cut(from, to) && !has_stalled && conditions[to].outage != Some(Outage::PowerCut)
}

impl Call {
    fn is_kept_alive(&mut self, conditions: &Conditions, step_ms: u64) -> bool {
        let [caller, callee] = &self.ends;
        let is_clear =
            !caller.is_dead && !callee.is_dead && conditions.can_talk(caller.node, callee.node);
        let is_clear = is_clear && !conditions.is_deaf_to(callee.node, caller.node);
        self.stuck_ms = if is_clear { 0 } else { self.stuck_ms + step_ms };
        // A ping's interval and its timeout, as each service sets them.
        let patience_ms = match (caller.node.replica(), callee.node.replica()) {
            (Some(_), _) => 4000,
            (None, None) => 6000,
            (None, Some(_)) => 60_000,
        };
        self.stuck_ms < patience_ms
    }
}

impl World {
    /// Calls the service of type `S` on `to`, where `serve` turns the requests into responses.
    pub(super) fn call<S: Any, Q: Send + 'static, A: Send + 'static>(
        self: &Arc<Self>,
        [from, to]: [Node; 2],
        requests: BoxStream<'static, Q>,
        serve: impl FnOnce(&S, BoxStream<'static, Q>) -> BoxStream<'static, A> + Send + 'static,
    ) -> BoxStream<'static, Result<A, Broken>> {
        let end = |node| {
            let (inbox, packets) = mpsc::unbounded();
            (End { node, is_dead: false, sent: VecDeque::new(), inbox }, packets)
        };
        let ((caller, responses), (callee, asked)) = (end(from), end(to));
        let (_hang_up, hung_up) = oneshot::channel();
        let mut calls = self.network.calls.lock();
        calls.made += 1;
        let socket = |end| Socket { world: self.clone(), call: calls.made, end };
        let (near, far) = (socket(CALLER), socket(CALLEE));
        let accept: Accept = Box::new(move |process, service| {
            let _inside = process.enter();
            let service = service.downcast_ref().expect("each node has one kind of service");
            let asked = messages(asked).filter_map(|request| future::ready(request.ok()));
            let serving = far.pump(serve(service, asked.boxed()));
            tokio::spawn(async { drop(future::select(std::pin::pin!(serving), hung_up).await) });
        });
        let call = Call { ends: [caller, callee], accept: Some(accept), stuck_ms: 0, _hang_up };
        calls.open.insert(near.call, call);
        drop(calls);

        near.send(Packet::Open);
        let receiver = Receiver(near.clone(), tokio::spawn(near.pump(requests)).abort_handle());
        let keep = move |_: &_| {
            let _until_dropped = &receiver;
        };
        messages(responses).inspect(keep).boxed()
    }
}

fn messages<T: Send + 'static>(
    packets: mpsc::UnboundedReceiver<Packet>,
) -> BoxStream<'static, Result<T, Broken>> {
    let next = async |packets: Option<mpsc::UnboundedReceiver<Packet>>| {
        let mut packets = packets?;
        match packets.next().await {
            Some(Packet::Message(message)) => Some((
                Ok(*message.downcast().expect("a call has one type each way")),
                Some(packets),
            )),
            Some(Packet::Finish) => None,
            _ => Some((Err(Broken), None)),
        }
    };
    stream::unfold(Some(packets), next).fuse().boxed()
}

/// One end's hold on a call.
#[derive(Clone)]
struct Socket {
    world: Arc<World>,
    call: u64,
    end: usize,
}

impl Socket {
    async fn pump<T: Send + 'static>(self, mut messages: BoxStream<'static, T>) {
        while let Some(message) = messages.next().await {
            self.send(Packet::Message(Box::new(message)));
        }
        self.send(Packet::Finish);
    }

    fn send(&self, packet: Packet) {
        let World { rng, network, conditions, .. } = &*self.world;
        let mut calls = network.calls.lock();
        let is_far = |call: &Call| call.ends[0].node.region() != call.ends[1].node.region();
        let is_far = calls.open.get(&self.call).is_some_and(is_far);
        let distance_ms = if is_far { self.world.scenario.distance_ms } else { 0 };
        let end = calls.open.get_mut(&self.call).map(|call| &mut call.ends[self.end]);
        // A dying process drops its tasks in no fixed order, so it must not draw.
        let Some(end) = end.filter(|end| !end.is_dead) else { return };
        let (latency_ms, packet) = match (conditions.lock().is_noisy, rng.within(0..=99)) {
            (true, 0..2) => (1, Packet::Reset),
            (true, 2..10) => (rng.within(1..=300), packet),
            (_, 90..) => (rng.within(1..=25), packet),
            _ => (1, packet),
        };
        end.sent.push_back((self.world.now_ms() + distance_ms + latency_ms, packet));
    }
}

/// Hangs up when the caller drops its responses.
struct Receiver(Socket, AbortHandle);

impl Drop for Receiver {
    fn drop(&mut self) {
        self.1.abort();
        self.0.send(Packet::Reset);
    }
}
