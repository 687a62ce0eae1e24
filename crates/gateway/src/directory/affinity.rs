//! Keeping a conversation on the server that has its prefix.
//!
//! Each conversation ranks the servers by a hash of the two, weighted as a draw by lot is (rendezvous hashing). So every
//! gateway with the same offers finds the same server, with nothing to remember or share. A server that comes or goes
//! moves only the conversations that rank it first.

use std::collections::BTreeMap;

use tollgate_protocol::PartyKey;

use super::Entry;
use super::draw::Draw;

/// So many orders of one conversation may be in flight at one server. More go to its next server.
const ORDERS_AT_A_SERVER: u32 = 4;
/// A server counts as full with this many orders in flight, if that is also [`OVER_ITS_SHARE`].
const FULL_ORDERS: f64 = 16.0;
const OVER_ITS_SHARE: f64 = 2.0;

/// Names the requests that begin alike. It must be secret from servers, which could otherwise choose keys that rank first.
pub type Conversation = [u8; 32];

/// How many orders of each conversation are in flight at each server.
#[derive(Debug, Default)]
pub struct Affinities(BTreeMap<(Conversation, PartyKey), u32>);

/// A number from 0 to 1, exclusive, that `conversation` fixes for a `subject`.
pub fn fixed_draw(conversation: &Conversation, subject: &[u8]) -> f64 {
    let hash = blake3::keyed_hash(conversation, subject);
    let bits = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
    (f64::from(bits) + 0.5) / 2_f64.powi(32)
}

impl Affinities {
    /// The server of the `pool` that `conversation` ranks first, among those that have room for it.
    pub fn server(
        &self,
        conversation: &Conversation,
        pool: &[&Entry],
        draw: &Draw,
    ) -> Option<PartyKey> {
        let orders: f64 = pool.iter().map(|it| f64::from(it.reputation.in_flight)).sum();
        let total_weight: f64 = pool.iter().map(|it| draw.weight_when_idle(it)).sum();
        let ranked = pool.iter().filter_map(|entry| {
            let server = entry.listing.server;
            let weight = draw.weight_when_idle(entry);
            let most = FULL_ORDERS.max(OVER_ITS_SHARE * orders * weight / total_weight);
            let has_room = f64::from(entry.reputation.in_flight) < most
                && self.0.get(&(*conversation, server)).is_none_or(|&it| it < ORDERS_AT_A_SERVER);
            has_room.then(|| (-fixed_draw(conversation, &server.0).ln() / weight, server))
        });
        ranked.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, server)| server)
    }

    pub fn begin_order(&mut self, conversation: Conversation, server: PartyKey) {
        *self.0.entry((conversation, server)).or_default() += 1;
    }

    pub fn end_order(&mut self, conversation: Conversation, server: PartyKey) {
        if let Some(orders @ 2..) = self.0.remove(&(conversation, server)) {
            self.0.insert((conversation, server), orders - 1);
        }
    }
}
