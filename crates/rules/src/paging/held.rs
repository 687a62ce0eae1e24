//! A dispute that is in memory, in either form: what it weighs, and its row.

use std::cell::Cell;

use tollgate_meter::prepaid;
use tollgate_protocol::AnswerNo;

use super::Paged;
use super::records::answer_key;
use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::disputes::duel::Duel;
use crate::rows::{Pages, ROW_OVERHEAD_BYTES, Rows, Store, Table, Weight, decode};

/// What a duel's row begins with. That of the long form begins with its answer's number, which is never so high.
const DUEL_TAG: [u8; 8] = [u8::MAX; 8];

pub(super) enum Held {
    Short(Box<Duel>),
    Long(Box<HeldDispute>),
}

pub(super) struct HeldDispute {
    /// What it counts for in the dispute cache's weight.
    counted: Cell<Weight>,
    /// Its dispute's [`row_bytes`](Dispute::row_bytes), as of its last change.
    pub row_bytes: usize,
    pub is_unsaved: bool,
    saved_in: Option<Table>,
    pub dispute: Dispute,
}

impl Held {
    /// What a `row` of `table` holds.
    pub fn decode(table: Table, row: &[u8]) -> Self {
        let Some(row) = row.strip_prefix(&DUEL_TAG) else {
            return Self::Long(HeldDispute::new(decode(row), Some(table)));
        };
        let mut duel = Box::new(decode::<Duel>(row));
        duel.saving.has_row = true;
        Self::Short(duel)
    }

    /// The dispute over answer `no`, if the store has one. It is free on the work meter.
    pub fn load(store: &impl Store, no: AnswerNo, is_live: bool) -> Option<Self> {
        let (table, key) = (table(is_live), answer_key(no));
        let row = if is_live { store.get_kept(table, &key) } else { store.get(table, &key) }?;
        Some(prepaid(|| Self::decode(table, &row)))
    }

    pub fn row_bytes(&self) -> usize {
        match self {
            Self::Short(duel) => duel.row_bytes(),
            Self::Long(held) => held.row_bytes,
        }
    }

    /// The answer, if this has just been loaded and the store had no dispute over it.
    pub fn undisputed_answer(&self) -> Option<&Answer> {
        match self {
            Self::Long(held) if held.saved_in.is_none() => Some(&held.dispute.answer),
            Self::Short(_) | Self::Long(_) => None,
        }
    }

    /// What it counts for in the dispute cache's weight.
    pub fn counted(&self) -> Weight {
        match self {
            Self::Short(duel) => duel.weight(),
            Self::Long(held) => held.counted.get(),
        }
    }
}

impl Duel {
    #[inline]
    pub(super) fn row_bytes(&self) -> usize {
        self.own_bytes as usize + self.backups.bytes()
    }

    #[inline]
    pub(super) fn weight(&self) -> Weight {
        let held_bytes = self.row_bytes();
        Weight { held_bytes, unsaved_bytes: if self.saving.is_unsaved { held_bytes } else { 0 } }
    }

    pub(super) fn save(&mut self, store: &mut impl Store) {
        let (is_live, key) = (self.alarm.is_some(), answer_key(self.answer.no));
        if self.saving.has_row && !is_live {
            store.delete(Table::Disputes, &key);
        }
        store.write(table(is_live), &key, &(DUEL_TAG, &*self));
        self.saving.has_row = true;
        self.saving.is_unsaved = false;
    }
}

impl HeldDispute {
    pub fn new(dispute: Dispute, saved_in: Option<Table>) -> Box<Self> {
        Box::new(Self {
            row_bytes: dispute.row_bytes(),
            dispute,
            is_unsaved: false,
            saved_in,
            counted: Cell::default(),
        })
    }

    /// The long form of a duel that is open. It weighs nothing until it is [weighed](Self::weigh).
    pub fn unfolded(duel: &Duel) -> Box<Self> {
        Self::new(duel.unfold(), duel.saving.has_row.then_some(Table::Disputes))
    }

    /// Brings its part of `total` up to date.
    pub fn weigh(&self, total: &Cell<Weight>) {
        let held_bytes = size_of::<Self>() + ROW_OVERHEAD_BYTES + self.dispute.boxed_bytes();
        let own =
            Weight { held_bytes, unsaved_bytes: if self.is_unsaved { held_bytes } else { 0 } };
        let own = own + self.dispute.dissections.weight();
        let weight = self.dispute.lists().iter().fold(own, |weight, list| weight + list.weight());
        total.set(total.get() + weight - self.counted.replace(weight));
    }

    /// Writes about `bytes` of its pages, and its own row if that was all.
    pub fn save(&mut self, store: &mut impl Store, bytes: usize) {
        let dispute = &mut self.dispute;
        if dispute.lists_mut().into_iter().fold(bytes, |bytes, list| list.save(store, bytes)) > 0 {
            let no = dispute.answer.no;
            let (table, key) = (table(dispute.is_live()), answer_key(no));
            if let Some(old) = self.saved_in.replace(table).filter(|&old| old != table) {
                store.delete(old, &key);
            }
            dispute.dissections.save(store, no);
            store.write(table, &key, dispute);
            self.is_unsaved = false;
        }
    }
}

impl Dispute {
    fn lists(&self) -> [&dyn Pages; 3] {
        [&self.assertions, &self.players, &self.stances]
    }

    fn lists_mut(&mut self) -> [&mut dyn Pages; 3] {
        [&mut self.assertions, &mut self.players, &mut self.stances]
    }

    /// Writes all of a dispute that no cache holds, and that has no dissection.
    pub(super) fn write(mut self, store: &mut impl Store) {
        self.lists_mut().into_iter().for_each(|list| _ = list.save(store, usize::MAX));
        store.write(table(self.is_live()), &answer_key(self.answer.no), &self);
    }

    /// How many rows its lists take. It is the same on every replica, so the rules may go by it.
    pub fn pages(&self) -> usize {
        self.lists().iter().map(|list| list.pages()).sum()
    }

    /// About the size of its own row.
    pub(super) fn row_bytes(&self) -> usize {
        let short_lists =
            size_of_val(&self.deposits[..]) + self.tasks.bytes() + self.forfeits.bytes();
        let lists: usize = self.lists().iter().map(|list| list.row_bytes()).sum();
        size_of::<Self>() + short_lists + lists + self.boxed_bytes()
    }

    fn boxed_bytes(&self) -> usize {
        self.backups.bytes() + self.answer.audit.as_deref().map_or(0, size_of_val)
    }
}

impl Paged for Dispute {
    fn load_missed(&self, store: &dyn Store) -> Option<bool> {
        self.lists().iter().find_map(|list| list.load_missed(store))
    }

    fn changes(&self) -> u64 {
        self.lists().iter().map(|list| list.changes()).sum()
    }
}

fn table(is_live: bool) -> Table {
    if is_live { Table::Disputes } else { Table::Stories }
}
