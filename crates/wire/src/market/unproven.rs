//! Keeps offers from making a scanner of a buyer.
//!
//! A buyer learns whose address it has been given only by dialling it. So each server's key may send it to just a
//! few addresses at which that key has not answered, however its offers or its name's records change.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::PartyKey;

/// Enough for all the addresses of a server that is down.
const ADDRESSES_PER_KEY: usize = 16;
const COUNTED_FOR: Duration = Duration::from_secs(600);

/// Each key's addresses, and when they were first dialled.
#[derive(Default)]
pub struct Unproven {
    keys: BTreeMap<PartyKey, BTreeMap<SocketAddr, Instant>>,
    swept_at: Option<Instant>,
}

impl Unproven {
    /// Whether `address` may be dialled for `server`. If so, it counts until it is [proved](Self::prove).
    pub fn admit(&mut self, server: PartyKey, address: SocketAddr) -> bool {
        if self.swept_at.is_none_or(|at| at.elapsed() > COUNTED_FOR / 10) {
            self.swept_at = Some(Instant::now());
            self.keys.retain(|_, addresses| {
                addresses.retain(|_, at| at.elapsed() < COUNTED_FOR);
                !addresses.is_empty()
            });
        }
        let addresses = self.keys.entry(server).or_default();
        if addresses.len() < ADDRESSES_PER_KEY {
            addresses.entry(address).or_insert_with(Instant::now);
        }
        addresses.contains_key(&address)
    }

    /// `server` has signed a handshake at `address`.
    pub fn prove(&mut self, server: PartyKey, address: SocketAddr) {
        self.keys.entry(server).and_modify(|addresses| _ = addresses.remove(&address));
    }
}
