//! The machines of a run, by number.

use std::fmt;

use tollgate_wire::{REPLICAS, ReplicaId};

/// One machine, and the one process on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(u8);

impl Node {
    /// The replicas are two, two and one to a region. The parties are in none of those.
    pub fn region(self) -> Option<u64> {
        self.replica().map(|id| id / 2)
    }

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

    /// Whether the operator admits its keys as readers. The honest servers need that only because the two share
    /// a connection. The cheater, the standby and the gateway read by their own rights.
    pub fn is_admitted(self) -> bool {
        ![Self::GATEWAY, Self::CHEATER, Self::STANDBY, Self::MIRROR].contains(&self)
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
