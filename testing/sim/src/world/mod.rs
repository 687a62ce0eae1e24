//! The machines that a market runs on.

mod conditions;
mod cores;
mod cpu;
mod disk;
mod folder;
mod gate;
mod links;
mod log;
mod network;
mod port;
mod process;
mod state;
mod weak_cpu;

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tollgate_wire::{REPLICAS, ReplicaId};

pub use self::conditions::{Conditions, Obstacle, Outage};
pub use self::cores::{Cores, compute};
pub use self::cpu::Processor;
pub use self::disk::{Disk, Drive};
use self::gate::Gates;
pub use self::links::Interface;
pub use self::network::Network;
pub use self::port::Port;
pub use self::process::Process;
pub use self::weak_cpu::WeakProcessor;
use crate::checks::History;
use crate::rng::SharedRng;
use crate::scenario::Scenario;

/// One machine, and the one process on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(u8);

impl Node {
    pub const REPLICAS: [Self; REPLICAS] = [Self(0), Self(1), Self(2), Self(3), Self(4)];
    /// The operator, who also reads from every replica. No fault touches it.
    pub const AUDITOR: Self = Self(5);
    pub const GATEWAY: Self = Self(6);
    pub const SERVER: Self = Self(7);
    pub const CHEATER: Self = Self(8);
    pub const WATCHERS: [Self; 2] = [Self(9), Self(10)];
    pub const HONEST_PLAYERS: [Self; 3] = [Self::SERVER, Self::WATCHERS[0], Self::WATCHERS[1]];
    pub const MOB: Self = Self(11);
    /// A schemer or a flood, in the runs that have one.
    pub const ATTACKER: Self = Self(12);
    /// Honest or lying, in the runs that have one.
    pub const STANDBY: Self = Self(13);
    pub const MIRROR: Self = Self(14);
    pub const COUNT: usize = 15;

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT as u8).map(Self)
    }

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn replica(self) -> Option<ReplicaId> {
        (self < Self::AUDITOR).then_some(self.0.into())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parties = [
            "auditor",
            "gateway",
            "server",
            "cheater",
            "watcher-0",
            "watcher-1",
            "mob",
            "attacker",
            "standby",
            "mirror",
        ];
        match self.replica() {
            Some(id) => write!(f, "judge-{id}"),
            None => f.write_str(parties[self.index() - REPLICAS]),
        }
    }
}

/// All that outlives a process. Its locks are never contended: they are there because the system's
/// traits ask for `Sync`.
pub struct World {
    pub scenario: Scenario,
    /// For latencies and the like.
    pub rng: SharedRng,
    pub network: Network,
    pub gates: Gates,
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
