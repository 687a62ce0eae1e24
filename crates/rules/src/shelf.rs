//! Where disputes are kept: in the store, with those in use also in memory.
//!
//! Nothing that the rules decide may depend on what is in memory, for that differs between replicas.
//! So there is no such thing as a full judge, and nobody can fill one to keep a watcher out.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, Refusal, Status, Work};

use crate::answer::Answer;
use crate::court::Court;
use crate::dispute::Dispute;
use crate::game::pending;
use crate::roll::Weight;
use crate::store::{Rows, Store, Table, charge_cached_row};

#[derive(Default)]
pub(crate) struct Shelf {
    /// The disputes that have an alarm: a game is open, or chores are left. Others cost no memory.
    live: BTreeSet<AnswerNo>,
    held: BTreeMap<AnswerNo, Box<Dispute>>,
    unsaved: BTreeSet<AnswerNo>,
    /// Of all that are held. A query can add to it, by reading their pages.
    weight: Cell<Weight>,
    /// Saving and shedding go round from here, so that the busiest are not dealt with again and again.
    hand: AnswerNo,
}

impl Shelf {
    pub fn open(court: &mut Court<impl Store>) -> Self {
        let (mut live, mut agenda, mut unclocked_work) =
            (BTreeSet::new(), BTreeSet::new(), Work(0));
        court.store.each(Table::Disputes, |dispute: Dispute| {
            agenda.extend(dispute.alarm.map(|alarm| (alarm, dispute.answer.no)));
            unclocked_work.0 += court.unclocked(&dispute).0;
            live.insert(dispute.answer.no);
        });
        (court.agenda, court.unclocked_work) = (agenda, unclocked_work);
        Self { live, ..Self::default() }
    }

    pub fn weight(&self) -> Weight {
        self.weight.get()
    }

    pub fn live(&self, range: impl RangeBounds<AnswerNo>) -> impl Iterator<Item = AnswerNo> {
        self.live.range(range).copied()
    }

    pub fn is_live(&self, no: AnswerNo) -> bool {
        self.live.contains(&no)
    }

    /// Reads the dispute over answer `no`, if that has ever been challenged.
    pub fn read<T>(
        &self,
        store: &impl Store,
        no: AnswerNo,
        read: impl FnOnce(&Dispute) -> T,
    ) -> Option<T> {
        charge_cached_row(0);
        let read = |dispute: &Dispute| {
            charge_cached_row(dispute.row_bytes());
            read(dispute)
        };
        let Some(dispute) = self.held.get(&no) else {
            return prepaid(|| load(store, no, self.is_live(no))).as_ref().map(read);
        };
        let (before, found) = (dispute.weight(), read(dispute));
        self.weight.update(|weight| weight + dispute.weight() - before);
        Some(found)
    }

    /// Works on the dispute over answer `no`, which is empty if there has been no challenge. One that
    /// is over and done with is not read for that.
    pub fn change<S: Store, T>(
        &mut self,
        court: &mut Court<S>,
        no: AnswerNo,
        change: impl FnOnce(&mut Court<S>, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        charge_cached_row(size_of::<Answer>());
        let dispute = match self.held.entry(no) {
            Entry::Occupied(held) => held.into_mut(),
            Entry::Vacant(place) => {
                let dispute = prepaid(|| take_down(court, no, self.live.contains(&no)))?;
                self.weight.update(|weight| weight + dispute.weight());
                place.insert(Box::new(dispute))
            }
        };
        let (before, was_live, was_unsaved) =
            (dispute.weight(), dispute.is_live(), dispute.unsaved);
        if was_live || dispute.answer.settled == Status::Pending {
            charge_cached_row(dispute.row_bytes());
        }
        court.unclocked_work.0 -= court.unclocked(dispute).0;
        let changed = change(court, dispute);
        court.unclocked_work.0 += court.unclocked(dispute).0;
        self.weight.update(|weight| weight + dispute.weight() - before);
        if dispute.unsaved && !was_unsaved {
            self.unsaved.insert(no);
        }
        match (was_live, dispute.is_live()) {
            (false, true) => _ = self.live.insert(no),
            (true, false) => _ = self.live.remove(&no),
            (false, false) if !dispute.unsaved => self.forget(no),
            _ => {}
        }
        changed
    }

    /// Saves disputes until no more than `left_bytes` are unsaved.
    pub fn save(&mut self, store: &mut impl Store, left_bytes: usize) {
        while let bytes @ 1.. = self.weight().unsaved_bytes.saturating_sub(left_bytes) {
            let next = self.unsaved.range(self.hand..).chain(&self.unsaved).next();
            self.hand = *next.expect("only unsaved disputes have unsaved bytes");
            self.save_at_hand(store, bytes);
        }
    }

    /// Moves disputes out of memory until no more than `most_bytes` are held, or until one has been
    /// saved for `portion_bytes` and is still not done.
    pub fn shed(&mut self, store: &mut impl Store, most_bytes: usize, portion_bytes: usize) {
        while self.weight().held_bytes > most_bytes {
            let next = self.held.range(self.hand..).chain(&self.held).next();
            self.hand = *next.expect("only held disputes have held bytes").0;
            self.save_at_hand(store, portion_bytes);
            if self.unsaved.contains(&self.hand) {
                return;
            }
            self.forget(self.hand);
        }
    }

    /// Writes about `bytes` of its pages, and its own row if that was all.
    fn save_at_hand(&mut self, store: &mut impl Store, bytes: usize) {
        let no = self.hand;
        let Some(dispute) = self.held.get_mut(&no).filter(|dispute| dispute.unsaved) else {
            return;
        };
        let before = dispute.weight();
        let bytes = dispute.spots.save(store, bytes);
        if dispute.games.save(store, bytes) > 0 {
            let (table, key) = (table(dispute.is_live()), dispute.answer.key());
            if let Some(old) = dispute.saved_in.replace(table).filter(|&old| old != table) {
                store.delete(old, &key);
            }
            dispute.dissections.save(store, no);
            store.write(table, &key, dispute);
            dispute.unsaved = false;
            self.unsaved.remove(&no);
        }
        self.weight.update(|weight| weight + dispute.weight() - before);
        if !dispute.unsaved && !dispute.is_live() {
            self.forget(no);
        }
    }

    fn forget(&mut self, no: AnswerNo) {
        if let Some(dispute) = self.held.remove(&no) {
            self.weight.update(|weight| weight - dispute.weight());
        }
    }
}

fn table(is_live: bool) -> Table {
    if is_live { Table::Disputes } else { Table::Stories }
}

fn load(store: &impl Store, no: AnswerNo, is_live: bool) -> Option<Dispute> {
    let (table, key) = (table(is_live), no.0.to_be_bytes());
    let dispute = if is_live { store.read_kept(table, &key) } else { store.read(table, &key) };
    dispute.map(|dispute| Dispute { saved_in: Some(table), ..dispute })
}

fn take_down(court: &Court<impl Store>, no: AnswerNo, is_live: bool) -> Result<Dispute, Refusal> {
    if is_live {
        return load(&court.store, no, true).ok_or(Refusal::OutOfTurn);
    }
    let answer = court.answer(no)?;
    pending(answer.settled)?;
    Ok(load(&court.store, no, false).unwrap_or_else(|| Dispute::new(answer)))
}
