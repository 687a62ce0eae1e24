//! Who owns each name among the servers of a model.
//!
//! A key takes a name by offering under it, and keeps it while it is away, until it offers under another. Of the keys
//! that have one name, the first owns it. Nobody is refused: gateways choose the others only by their keys.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{LogTime, Offer, Root};

use crate::rows::numbers::AccountNo;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct TakenName {
    model: Root,
    name: String,
    since: LogTime,
}

/// Every account's name. Those that are alike are together, the oldest first.
#[derive(Default)]
pub(crate) struct Names(BTreeSet<(TakenName, AccountNo)>);

impl TakenName {
    pub fn new(offer: &Offer, since: LogTime) -> Self {
        Self { model: offer.model, name: offer.name.clone(), since }
    }

    pub fn is_of(&self, offer: &Offer) -> bool {
        self.model == offer.model && self.name == offer.name
    }
}

impl Names {
    pub fn insert(&mut self, name: TakenName, account: AccountNo) {
        self.0.insert((name, account));
    }

    pub fn remove(&mut self, name: TakenName, account: AccountNo) {
        self.0.remove(&(name, account));
    }

    /// Whether no key had this name before it was taken.
    pub fn is_first(&self, name: TakenName) -> bool {
        let earliest = (TakenName { since: LogTime(0), ..name.clone() }, AccountNo(0));
        self.0.range(earliest..(name, AccountNo(0))).next().is_none()
    }
}
