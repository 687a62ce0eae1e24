//! A replica's port for parties, as far as the clock can see it.
//!
//! Most parties dial [lines](super::line). The others stand for parties of users' own, which speak gRPC. Each
//! of their connections has one call beside its others, which carries what the real transport slips in
//! between its frames: pings, padding and goodbyes. Both ends run the shipped code.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use futures::stream::BoxStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_judge::{Gate, Padder, PortProbes, Reader, Replica, SlotQueue};
use tollgate_listener::Rounds;
use tollgate_protocol::PartyKey;
use tollgate_wire::{Echo, End, Judge, Pace, Sign};

use super::attendance::{OpenVisit, Visit};
use super::gate::wait_until_accepting;
use super::network::Broken;
use super::{Node, World};

const POLL: Duration = Duration::from_millis(50);
const SAVING_PERIOD: Duration = Duration::from_millis(500);
/// How long a party takes to notice that a connection has broken, and to dial again.
const REDIAL: Duration = Duration::from_millis(100);
/// How often each end is driven while nothing arrives.
const IDLE_POLL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) enum Frame {
    Ping,
    Sign(Sign),
}

impl Frame {
    pub fn bytes(&self) -> usize {
        if matches!(self, Self::Sign(Sign::FirstPadding | Sign::Padding)) { 1500 } else { 17 }
    }
}

pub struct Port {
    world: Arc<World>,
    node: Node,
    replica: Replica,
    gate: Option<Arc<Gate>>,
}

impl Port {
    /// Makes `replica`'s clock watch its port and its parties, as a daemon does.
    pub fn open(world: &Arc<World>, node: Node, replica: &Replica) {
        replica.restore_presence(&world.disks[node.index()].lock().presence);
        replica.track_presence();
        let (rounds, serving) = Rounds::new();
        tokio::spawn(serving);
        world.rounds.lock()[node.index()] = Some(rounds);
        let gate = world.open_gate(node, replica);
        replica.watch_port(Self { world: world.clone(), node, replica: replica.clone(), gate });
        let (world, replica) = (world.clone(), replica.clone());
        tokio::spawn(async move {
            loop {
                sleep(SAVING_PERIOD).await;
                world.wait_while_disk_hangs(node).await;
                world.disks[node.index()].lock().presence = replica.save_presence();
            }
        });
    }
}

impl PortProbes for Port {
    async fn dial_self(&self) -> bool {
        self.world.wait_while_port_is_jammed(self.node).await;
        if let Some(gate) = &self.gate {
            wait_until_accepting(gate).await;
        }
        self.replica.heartbeats(Pace::Quick).next().await.is_some()
    }

    async fn wait_for_turn(&self, reader: Reader) {
        let turn_ms = self.world.conditions.lock()[self.node].buyers_turn_ms;
        if reader == Reader::Bonded {
            self.world.rounds_at(self.node).stand_in().await;
        } else if turn_ms > 0 {
            sleep(Duration::from_millis(turn_ms)).await;
        }
    }

    fn favour_buyers(&self, _: bool) {}

    fn slot_queue(&self) -> SlotQueue {
        self.gate.as_ref().map(|gate| gate.slot_queue(0)).unwrap_or(SlotQueue {
            evictions: 0,
            is_awaited: false,
            first_turn: None,
            last_turn: Instant::now().into_std(),
            has_room: true,
            retry_within: Duration::ZERO,
        })
    }
}

impl World {
    pub(super) fn rounds_at(&self, replica: Node) -> Rounds {
        self.rounds.lock()[replica.index()]
            .clone()
            .expect("a replica opens its port before it listens")
    }

    pub(super) async fn wait_while_port_is_jammed(&self, replica: Node) {
        while self.conditions.lock()[replica].is_port_jammed {
            sleep(POLL).await;
        }
    }
}

/// A party's hold on a connection.
pub(super) struct Connection {
    pub is_unheard: Arc<AtomicBool>,
    _open: oneshot::Sender<()>,
}

/// Runs the party's end of a connection until the result is dropped. `call` opens the call that carries
/// its frames. Whenever that breaks, the party connects again.
pub(super) fn keep_connected(
    call: impl Fn(BoxStream<'static, Frame>) -> BoxStream<'static, Result<Frame, Broken>>
    + Send
    + 'static,
) -> Connection {
    let (_open, mut closed) = oneshot::channel();
    let is_unheard = Arc::new(AtomicBool::new(false));
    let connection = Connection { is_unheard: is_unheard.clone(), _open };
    tokio::spawn(async move {
        loop {
            let (outgoing, frames) = mpsc::unbounded();
            let mut incoming = call(frames.boxed());
            let mut echo = Echo::default();
            let send = |frame| _ = outgoing.unbounded_send(frame);
            loop {
                let (frame, is_closed) = tokio::select! {
                    biased;
                    _ = &mut closed => (None, true),
                    frame = timeout(IDLE_POLL, incoming.next()) => match frame {
                        Ok(Some(Ok(frame))) => (Some(frame), false),
                        Ok(_) => break,
                        Err(_) => (None, false),
                    },
                };
                frame.inspect(|_| echo.handle_bytes());
                match frame {
                    Some(Frame::Ping) => send(Frame::Ping),
                    Some(Frame::Sign(sign)) => echo.handle_sign(sign),
                    None => {}
                }
                is_unheard.store(echo.is_unheard(), Relaxed);
                std::iter::from_fn(|| echo.poll_sign()).map(Frame::Sign).for_each(send);
                if is_closed {
                    send(Frame::Sign(Sign::Goodbye));
                    // The goodbye must be on its way before the call is reset.
                    return sleep(Duration::from_millis(1)).await;
                }
            }
            if timeout(REDIAL, &mut closed).await.is_ok() {
                return;
            }
        }
    });
    connection
}

/// Runs the replica's end of a connection, on which `owner`'s ticket has been shown.
pub(super) fn serve_connection(
    world: Arc<World>,
    [party, node]: [Node; 2],
    replica: &Replica,
    owner: Option<PartyKey>,
    mut incoming: BoxStream<'static, Frame>,
) -> BoxStream<'static, Frame> {
    let (outgoing, frames) = mpsc::unbounded();
    let round_trip = Duration::from_millis(2 * world.scenario.step_ms);
    let replica = replica.clone();
    tokio::spawn(async move {
        world.wait_while_port_is_jammed(node).await;
        let Some(monitor) = replica.watch_connection(owner, round_trip, true) else {
            while incoming.next().await.is_some() {}
            return;
        };
        let visit =
            owner.and_then(|key| OpenVisit::new(&world, Visit { key, host: party, replica: node }));
        let mut padder = Padder::new(monitor.clone());
        let mut ping_at = Some(Instant::now() + monitor.ping_period);
        loop {
            padder.poll_sign().inspect(|&sign| _ = outgoing.unbounded_send(Frame::Sign(sign)));
            let frame = tokio::select! {
                biased;
                frame = incoming.next() => frame,
                // The real end is driven by every heartbeat that it sends.
                () = sleep(IDLE_POLL), if ping_at.is_none() => continue,
                () = sleep_until(ping_at.unwrap_or_else(Instant::now)), if ping_at.is_some() => {
                    let _ = outgoing.unbounded_send(Frame::Ping);
                    ping_at = None;
                    continue;
                }
            };
            // A call that ends while nothing gets through has timed out, and was not reset.
            if frame.is_some() || world.conditions.lock().can_reset(party, node) {
                monitor.handle_bytes();
            }
            match frame {
                Some(Frame::Sign(sign)) => padder.handle_sign(sign),
                Some(Frame::Ping) => {}
                None => return visit.into_iter().for_each(OpenVisit::end),
            }
            ping_at = Some(Instant::now() + monitor.ping_period);
        }
    });
    frames.boxed()
}
