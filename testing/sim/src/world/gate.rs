//! The shipped gate of a replica's port, in runs with a crowd. It has room for few connections, so a
//! dial may be refused and a connection may be evicted.

use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::channel::mpsc;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_judge::{Gate, Replica};
use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;

use super::{Node, World};

const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// How soon a connection is found to be that of a party which has since staked.
const OWNER_POLL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Gates {
    gates: Mutex<[Weak<Gate>; Node::REPLICAS.len()]>,
    /// The host of each connection that a replica has let in, and still holds.
    connections: Mutex<Vec<Node>>,
}

impl Gates {
    pub fn at(&self, replica: Node) -> Option<Arc<Gate>> {
        self.gates.lock()[replica.index()].upgrade()
    }

    pub fn is_inside(&self, party: Node) -> bool {
        self.connections.lock().contains(&party)
    }
}

/// Counts one connection until it is dropped.
struct Counted(Arc<World>, Node);

impl Drop for Counted {
    fn drop(&mut self) {
        let mut connections = self.0.gates.connections.lock();
        let place = connections.iter().position(|it| *it == self.1);
        connections.swap_remove(place.expect("it was counted"));
    }
}

impl World {
    /// None unless the run has a crowd. The gate serves until it is dropped.
    pub(super) fn open_gate(&self, node: Node, replica: &Replica) -> Option<Arc<Gate>> {
        let gate = Arc::new(Gate::new(replica, self.scenario.crowd()?.connections, 1));
        self.gates.gates.lock()[node.index()] = Arc::downgrade(&gate);
        Some(gate)
    }

    /// The replica's end of a dial. It sends one item if the caller gets in, and ends if that is
    /// refused or evicted.
    pub(super) fn pass_gate(
        self: Arc<Self>,
        ends: [Node; 2],
        key: Option<PartyKey>,
    ) -> BoxStream<'static, ()> {
        let (greeting, greetings) = mpsc::unbounded();
        let connection = self.hold_connection(ends, key, greeting).into_stream();
        stream::select(greetings, connection.filter_map(async |_| None)).boxed()
    }

    /// Takes the same steps as the real port does.
    async fn hold_connection(
        self: Arc<Self>,
        [party, replica]: [Node; 2],
        key: Option<PartyKey>,
        greeting: mpsc::UnboundedSender<()>,
    ) -> Option<()> {
        let gate = self.gates.at(replica)?;
        let count = |what| self.history.lock().story.count(what);
        let turn_away = |what| {
            count(what);
            let times = &mut self.attendance.lock().turned_away_at_ms;
            times.extend(key.map(|key| ((replica, key), self.now_ms())));
        };
        wait_until_accepting(&gate).await;
        let address = Owner::at(Ipv4Addr::new(10, 0, 0, party.index() as u8).into());
        let owner = || key.and_then(|key| gate.owner(key)).unwrap_or(address);
        let Some(mut place) = gate.queue(owner()) else {
            count("handshakes refused");
            return None;
        };
        let evicted = Arc::default();
        let Ok(mut slot) = gate.admit(owner(), true, &evicted).await else {
            turn_away("parties told to wait");
            return None;
        };
        let turn = Duration::from_millis(self.rng.within(0..=self.scenario.crowd()?.handshake_ms));
        if place.wait_for(sleep(turn)).await.is_none() {
            count("accounts displaced");
            return None;
        }
        drop(place);
        self.gates.connections.lock().push(party);
        let _counted = Counted(self.clone(), party);
        greeting.unbounded_send(()).ok()?;
        while timeout(OWNER_POLL, evicted.notified()).await.is_err() {
            if let (Owner::Party(key), None) = (owner(), &slot)
                && party != Node::AUDITOR
            {
                slot = Some(gate.take_slot(key, true, &evicted));
            }
        }
        turn_away(if party == Node::ATTACKER { "evictions" } else { "evictions of players" });
        None
    }
}

pub(super) async fn wait_until_accepting(gate: &Gate) {
    while gate.is_backed_up() {
        sleep(ACCEPT_PAUSE).await;
    }
}
