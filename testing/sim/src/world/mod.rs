//! The machines that a market runs on.

mod attendance;
mod conditions;
mod cores;
mod cpu;
mod disk;
mod folder;
mod gate;
mod line;
pub mod links;
mod log;
mod network;
mod node;
mod port;
mod process;
mod served;
mod state;
mod weak_cpu;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tollgate_judge::host::Flushed;
use tollgate_listener::Rounds;

use self::attendance::Attendance;
pub use self::conditions::{Conditions, Obstacle, Outage};
pub use self::cores::{Cores, compute};
pub use self::cpu::Processor;
pub use self::disk::Disk;
use self::gate::Gates;
pub use self::network::Network;
pub use self::node::Node;
pub use self::port::Port;
pub use self::process::Process;
pub use self::weak_cpu::WeakProcessor;
use crate::checks::History;
use crate::rng::SharedRng;
use crate::scenario::Scenario;

/// All that outlives a process. Its locks are never contended: they are there because the system's
/// traits ask for `Sync`.
pub struct World {
    pub scenario: Scenario,
    /// For latencies and the like.
    pub rng: SharedRng,
    pub network: Network,
    pub gates: Gates,
    /// The loop of each replica's latest process.
    rounds: Mutex<[Option<Rounds>; Node::REPLICAS.len()]>,
    pub attendance: Mutex<Attendance>,
    pub conditions: Mutex<Conditions>,
    pub disks: [Mutex<Disk>; Node::COUNT],
    pub history: Mutex<History>,
    now_ms: AtomicU64,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        Self {
            rng: SharedRng::new(scenario.seed, "timing"),
            network: Network::default(),
            gates: Gates::default(),
            rounds: Mutex::default(),
            attendance: Mutex::default(),
            conditions: Mutex::default(),
            disks: Default::default(),
            history: History::new(&scenario).into(),
            now_ms: AtomicU64::new(0),
            scenario,
        }
    }

    /// True time, which no process can read.
    pub fn now_ms(&self) -> u64 {
        self.now_ms.load(Relaxed)
    }

    /// Moves true time on by one step, and delivers what is then due.
    pub fn advance(&self) {
        self.now_ms.fetch_add(self.scenario.step_ms, Relaxed);
        self.history.lock().story.now_ms = self.now_ms();
        self.network.deliver(self);
    }
}

/// A disk in use. It belongs to one process, and must be made there.
#[derive(Clone)]
pub struct Drive {
    world: Arc<World>,
    node: Node,
    /// Each with how many writes must be durable first.
    flushes: mpsc::UnboundedSender<(u64, Flushed)>,
}
