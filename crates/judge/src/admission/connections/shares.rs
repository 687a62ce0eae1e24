//! What each owner may use of the port, however many connections and calls it opens.
//!
//! An owner is a bonded party, or else the holder of an account, or else an address. The processor is shared out by the listener's
//! [`Scheduler`](tollgate_listener::Scheduler).

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tollgate_listener::{ByOwner, OfOwner, Owner, Turn};
use tollgate_protocol::Query;

use super::holders::{Holders, HoldersPlace};

/// How many of a party's connections may wait for their handshake to begin.
const PARTY_HANDSHAKES: usize = 8;
/// The same for an address, which many may be behind.
const ADDRESS_HANDSHAKES: usize = 64;
/// All parties, all holders and all addresses may each have one waiting for every so many that the room holds.
const CONNECTIONS_PER_HANDSHAKE: usize = 12;
/// The weight of an owner's queries that may be in line for the rules, or have a reply that it has
/// yet to take.
const QUERIES: usize = 4 * Query::PAGE_WEIGHT as usize;
/// How many streams of entries or of a snapshot an owner may have. A mirror needs two.
pub(super) const LOG_STREAMS: usize = 16;

pub(super) struct Shares {
    by_owner: ByOwner<Places>,
    parties_handshakes: Arc<Semaphore>,
    holders_handshakes: Holders,
    strangers_handshakes: Arc<Semaphore>,
    /// Each place has a clone.
    places: Arc<()>,
}

/// One owner's part. It lasts for as long as anything of the owner's does.
pub(super) type Share = OfOwner<Places>;

pub(super) struct Places {
    pub queries: Semaphore,
    pub log_streams: Arc<Semaphore>,
    handshakes: Arc<Semaphore>,
}

/// A place in line for a handshake.
pub(super) struct Place {
    pub share: Arc<Share>,
    pub since: Instant,
    pub among_holders: Option<HoldersPlace>,
    /// A holder comes from the lobby with its turn.
    pub turn: Option<Turn>,
    _own: OwnedSemaphorePermit,
    _of_side: Option<OwnedSemaphorePermit>,
    _counted: Arc<()>,
}

impl Shares {
    /// For a room that holds so many `connections`.
    pub fn new(connections: usize) -> Self {
        let length = connections.div_ceil(CONNECTIONS_PER_HANDSHAKE);
        let line = || Arc::new(Semaphore::new(length));
        Self {
            by_owner: ByOwner::default(),
            parties_handshakes: line(),
            holders_handshakes: Holders::new(length),
            strangers_handshakes: line(),
            places: Arc::default(),
        }
    }

    /// How many connections are in line for a handshake.
    pub fn waiting(&self) -> usize {
        Arc::strong_count(&self.places) - 1
    }

    pub fn of(&self, owner: Owner) -> Arc<Share> {
        let is_address = matches!(owner, Owner::Stranger(_));
        let handshakes = if is_address { ADDRESS_HANDSHAKES } else { PARTY_HANDSHAKES };
        self.by_owner.get(owner, || Places {
            queries: Semaphore::new(QUERIES),
            log_streams: Semaphore::new(LOG_STREAMS).into(),
            handshakes: Semaphore::new(handshakes).into(),
        })
    }

    /// None if the owner, or its whole side, has too many waiting already. But there is always one
    /// place for each party, so none is ever turned away for what others do.
    pub fn place_in_line(&self, owner: Owner) -> Option<Place> {
        let is_address = matches!(owner, Owner::Stranger(_) | Owner::Peer);
        // Most of a flood ends here, before a share is made for its address.
        (!is_address || self.strangers_handshakes.available_permits() > 0).then_some(())?;
        let share = self.of(owner);
        let is_first = share.handshakes.available_permits() == PARTY_HANDSHAKES;
        let _own = share.handshakes.clone().try_acquire_owned().ok()?;
        let take = |side: &Arc<Semaphore>| side.clone().try_acquire_owned().ok();
        let (_of_side, among_holders) = match owner {
            Owner::Party(_) if is_first => (None, None),
            Owner::Party(_) => (Some(take(&self.parties_handshakes)?), None),
            Owner::Holder(holder) => (None, Some(self.holders_handshakes.join(holder)?)),
            Owner::Stranger(_) | Owner::Peer => (Some(take(&self.strangers_handshakes)?), None),
        };
        let (since, _counted) = (Instant::now(), self.places.clone());
        Some(Place { share, since, among_holders, turn: None, _own, _of_side, _counted })
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tollgate_protocol::PartyKey;

    use super::*;

    fn stranger(number: u32) -> Owner {
        Owner::at(Ipv4Addr::from_bits(number).into())
    }

    fn party(number: u8) -> Owner {
        Owner::Party(PartyKey([number; 32]))
    }

    #[test]
    fn a_full_line_of_strangers_or_of_parties_takes_no_other_party_s_place() {
        let shares = Shares::new(1200);
        let one_address = Vec::from_iter(std::iter::from_fn(|| shares.place_in_line(stranger(0))));
        let others = Vec::from_iter((1..).map_while(|it| shares.place_in_line(stranger(it))));
        let one_party = Vec::from_iter(std::iter::from_fn(|| shares.place_in_line(party(0))));
        assert_eq!([one_address.len(), others.len(), one_party.len()], [64, 36, 8]);
        assert!(shares.place_in_line(party(1)).is_some());
        let all_places =
            |number| Vec::from_iter((0..8).filter_map(|_| shares.place_in_line(party(number))));
        let many_parties = Vec::from_iter((1..=200).map(all_places));
        assert!(many_parties.iter().all(|places| !places.is_empty()));
        assert_eq!(many_parties[199].len(), 1);
        drop((one_address, others, one_party, many_parties));
        assert!(shares.by_owner.is_empty());
    }

    #[test]
    fn it_takes_an_account_for_nearly_every_place_to_fill_the_line_of_holders() {
        let shares = Shares::new(1200);
        let place = |number| shares.place_in_line(Owner::Holder(PartyKey([number; 32])));
        let _flood = Vec::from_iter((1..=80).flat_map(|it| std::iter::from_fn(move || place(it))));
        assert!(place(0).is_some());
    }

    /// W11.
    #[test]
    fn no_number_of_accounts_keeps_another_out_of_line() {
        let shares = Shares::new(1200);
        let place = |number| shares.place_in_line(Owner::Holder(PartyKey([number; 32])));
        let _flood = Vec::from_iter((1..=200).filter_map(place));
        assert!(place(0).is_some(), "the buyer is kept out");
    }
}
