//! More bonded keys than a replica has slots for, beside accounts and strangers that keep dialling.

use tollgate_protocol::Identity;

use super::{Attack, Scenario};
use crate::rng::SharedRng;
use crate::world::Node;

#[derive(Clone, Copy, Debug)]
pub struct Crowd {
    /// How many connections each replica's memory holds. Three eighths of them are slots.
    pub connections: usize,
    /// The longest that a connection waits for its handshake.
    pub handshake_ms: u64,
    /// Bonded keys, each of which wants to be connected to every replica.
    pub keys: usize,
    /// How many of them challenge answers and never move, since a party in a dispute keeps its slot.
    pub disputants: usize,
    /// How many of them want many connections to each replica.
    pub greedy: usize,
    /// How many accounts with no stake dial and hang up again. As many strangers do too.
    pub accounts: usize,
    /// The longest that any of them waits to dial again.
    pub redial_ms: u64,
}

impl Crowd {
    pub const CONNECTIONS_OF_A_GREEDY_KEY: usize = 12;

    /// A second of log time spans two rounds. In each, every key may ask for a turn, wait for it, and be
    /// waited for.
    pub fn longest_freeze_ms(self) -> u64 {
        2 * (2 * 12_000 + 100 * self.keys as u64)
    }
}

impl Scenario {
    pub(super) fn gather_a_crowd(&mut self, rng: &SharedRng) {
        let connections = rng.choose(&[24, 48]);
        let keys = rng.within(connections as u64 / 2..=connections as u64) as usize;
        let crowd = Crowd {
            connections,
            handshake_ms: rng.choose(&[5, 50, 200]),
            keys,
            disputants: rng.choose(&[0, 0, keys / 4, keys]),
            greedy: rng.choose(&[0, 2]),
            accounts: rng.choose(&[0, 12]),
            redial_ms: rng.choose(&[300, 1000, 3000]),
        };
        self.make_room_for_attackers(keys, rng);
        let account = |_| (Node::GATEWAY, Identity::from_secret(rng.bytes()));
        self.identities.extend((0..crowd.accounts).map(account));
        self.attack = Some(Attack::Crowd(crowd));
        self.step_ms = 20;
        // Log time gains a second in each round of 12 s or more, and a run should see several rounds.
        self.trouble_ms *= 6;
        self.errands.iter_mut().for_each(|errand| errand.at_ms *= 6);
    }

    pub fn crowd(&self) -> Option<Crowd> {
        if let Some(Attack::Crowd(crowd)) = self.attack { Some(crowd) } else { None }
    }
}
