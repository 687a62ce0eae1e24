//! An index of each model's seats.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_meter::{Unit, charge};
use tollgate_protocol::SequenceNo;

use crate::accounts::ledger::Ledger;
use crate::answers::reports::Frontiers;
use crate::audit::auditor::{List, Seat};
use crate::rows::numbers::{AccountNo, ModelNo};

/// The parties that each model's audits are drawn among, in order of account. It mirrors their seats,
/// and is not saved.
#[derive(Default)]
pub(crate) struct Rosters {
    taken: BTreeMap<ModelNo, Vec<AccountNo>>,
    /// By how far each has tried the deferred audits.
    lists: BTreeSet<(List, ModelNo, SequenceNo, AccountNo)>,
}

impl Rosters {
    /// Also tells `frontiers` of each seat.
    pub fn new(ledger: &Ledger, frontiers: &mut Frontiers) -> Self {
        let mut rosters = Self::default();
        for party in ledger.numbers() {
            let seats = ledger[party].auditor.iter().flat_map(|auditor| &auditor.seats);
            for (&model, seat) in seats {
                rosters.set(model, party, &Seat::default(), seat);
                frontiers.mirror((model, party), seat.reports);
            }
        }
        rosters
    }

    pub fn of(&self, model: ModelNo) -> &[AccountNo] {
        self.taken.get(&model).map_or(&[], Vec::as_slice)
    }

    /// The first seat on `list` that has yet to try the audit whose `turn` this is.
    pub fn first(&self, list: List, model: ModelNo, turn: SequenceNo) -> Option<AccountNo> {
        let untried = (list, model, SequenceNo(0), AccountNo(0))..(list, model, turn, AccountNo(0));
        self.lists.range(untried).next().map(|&(.., party)| party)
    }

    pub fn set(&mut self, model: ModelNo, party: AccountNo, old: &Seat, seat: &Seat) {
        for list in old.lists() {
            self.lists.remove(&(list, model, old.tried, party));
        }
        self.lists.extend(seat.lists().map(|list| (list, model, seat.tried, party)));
        let roster = self.taken.entry(model).or_default();
        charge(Unit::CopiedByte, size_of_val(&roster[..]));
        match (roster.binary_search(&party), seat.is_taken()) {
            (Err(place), true) => roster.insert(place, party),
            (Ok(place), false) => _ = roster.remove(place),
            (Ok(_), true) | (Err(_), false) => {}
        }
    }
}
