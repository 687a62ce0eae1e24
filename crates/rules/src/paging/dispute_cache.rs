//! Where disputes are kept: in the store, with those in use also in memory.
//!
//! Nothing that the rules decide may depend on what is in memory, for that differs between replicas.
//! So there is no such thing as a full judge, and nobody can fill one to keep a watcher out.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::RangeBounds;

use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, Refusal, Status};

use super::by_answer::ByAnswer;
use super::records::answer_key;
use super::{Observer, Paged, Pager};
use crate::answers::answer::Answer;
use crate::answers::status::pending;
use crate::disputes::dispute::Dispute;
use crate::rows::{
    MISS, Pages, ROW_OVERHEAD_BYTES, Rows, Store, Table, Weight, charge_cached_row, prefetch,
    prefetch_bytes, prefetch_line,
};
use crate::state::State;

#[derive(Default)]
pub(crate) struct DisputeCache {
    /// The disputes that have an alarm: a game or an audit is open, or deferred steps are left.
    /// Others cost no memory.
    live: BTreeSet<AnswerNo>,
    held: ByAnswer<Held>,
    unsaved: BTreeSet<AnswerNo>,
    /// Those of the unsaved that have stopped being live. Nothing is gained by saving them later.
    ended: BTreeSet<AnswerNo>,
    /// The weight of all disputes in memory. A query can add to it, by reading their pages.
    weight: Cell<Weight>,
    /// Saving and shedding go round from here, so that the busiest are not dealt with again and again.
    hand: AnswerNo,
}

/// A dispute that is in memory. What a new backup changes comes first.
#[repr(C, align(64))]
struct Held {
    /// What it counts for in the dispute cache's weight.
    counted: Cell<Weight>,
    /// Its dispute's [`row_bytes`](Dispute::row_bytes), as of its last change.
    row_bytes: usize,
    is_unsaved: bool,
    saved_in: Option<Table>,
    dispute: Dispute,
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
    fn row_bytes(&self) -> usize {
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

impl Held {
    fn new(dispute: Dispute, saved_in: Option<Table>) -> Self {
        Self {
            row_bytes: dispute.row_bytes(),
            dispute,
            is_unsaved: false,
            saved_in,
            counted: Cell::default(),
        }
    }

    /// Brings its part of `total` up to date.
    fn weigh(&self, total: &Cell<Weight>) {
        let held_bytes = size_of::<Self>() + ROW_OVERHEAD_BYTES + self.dispute.boxed_bytes();
        let own =
            Weight { held_bytes, unsaved_bytes: if self.is_unsaved { held_bytes } else { 0 } };
        let own = own + self.dispute.dissections.weight();
        let weight = self.dispute.lists().iter().fold(own, |weight, list| weight + list.weight());
        total.set(total.get() + weight - self.counted.replace(weight));
    }
}

impl DisputeCache {
    pub(super) fn open(store: &impl Store, state: &mut State) -> Self {
        let mut live = BTreeSet::new();
        store.each(Table::Disputes, |dispute: Dispute| {
            // The state may then lack the model or the account that the dispute names.
            if store.has_failed() {
                return;
            }
            state.agenda.extend(dispute.alarm.map(|alarm| (alarm, dispute.answer.no)));
            state.open_audits.insert(&dispute.answer);
            live.insert(dispute.answer.no);
        });
        Self { live, ..Self::default() }
    }

    pub(super) fn weight(&self) -> Weight {
        self.weight.get() + Weight { held_bytes: self.held.bytes(), unsaved_bytes: 0 }
    }

    pub fn live(&self, range: impl RangeBounds<AnswerNo>) -> impl Iterator<Item = AnswerNo> {
        self.live.range(range).copied()
    }

    pub fn is_live(&self, no: AnswerNo) -> bool {
        self.live.contains(&no)
    }

    /// The dispute over answer `no`, if it is in memory. To find it touches none of it.
    #[inline]
    pub(super) fn resident(&self, no: AnswerNo) -> Option<&Dispute> {
        self.held.get(no).map(|held| &held.dispute)
    }

    /// Asks the processor for that dispute, but for what it points to.
    #[inline]
    pub(super) fn prefetch(&self, no: AnswerNo) {
        self.held.get(no).into_iter().for_each(|held| prefetch(std::slice::from_ref(held)));
    }

    /// The same, but it asks only for what a new backup needs.
    #[inline]
    pub(super) fn prefetch_head(&self, no: AnswerNo) {
        let Some(held) = self.held.get(no) else { return };
        prefetch_bytes(held, std::mem::offset_of!(Held, dispute.answer));
        let answer = &held.dispute.answer;
        prefetch_line(&answer.audit);
        prefetch_line(&answer.window_closes_at);
        prefetch_line(&answer.worst_moves[1]);
        prefetch_line(&answer.model);
        prefetch_line(&answer.refunded_by);
    }

    /// Reads the dispute over answer `no`, if that has ever been challenged or drawn.
    pub fn read<T>(
        &self,
        store: &impl Store,
        no: AnswerNo,
        read: impl FnOnce(&Dispute) -> T,
    ) -> Option<T> {
        charge_cached_row(0);
        let read = |held: &Held| {
            charge_cached_row(held.row_bytes);
            read(&held.dispute)
        };
        let Some(held) = self.held.get(no) else {
            return prepaid(|| load(store, no, self.is_live(no))).as_ref().map(read);
        };
        let found = read(held);
        held.weigh(&self.weight);
        Some(found)
    }

    /// See [`Rules::change`](crate::Rules::change).
    pub(super) fn change<S: Store, O: Observer, T>(
        &mut self,
        pager: &mut Pager<S, O>,
        state: &mut State,
        no: AnswerNo,
        change: impl FnOnce(&mut Pager<S, O>, &mut State, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        charge_cached_row(size_of::<Answer>());
        let held = match self.held.get_mut(no) {
            Some(held) => held,
            None => {
                let held =
                    prepaid(|| load_to_change(pager.store, state, no, self.live.contains(&no)));
                pager.observer.loaded();
                self.held.insert(no, held?)
            }
        };
        let dispute = &mut held.dispute;
        let was_live = dispute.is_live();
        if was_live || dispute.answer.settled == Status::Pending {
            charge_cached_row(held.row_bytes);
        }
        let changed = change(pager, state, dispute);
        let is_live = dispute.is_live();
        held.row_bytes = dispute.row_bytes();
        if changed.is_ok() && !dispute.is_empty() && !std::mem::replace(&mut held.is_unsaved, true)
        {
            self.unsaved.insert(no);
        }
        held.weigh(&self.weight);
        match (was_live, is_live) {
            (false, true) => _ = self.live.insert(no),
            (true, false) => {
                self.live.remove(&no);
                self.ended.extend(held.is_unsaved.then_some(no));
            }
            (false, false) if !held.is_unsaved => self.forget(no),
            _ => {}
        }
        changed
    }

    /// Lets `add` [add a backup](State::add_backup) to a dispute that is in memory and unsaved, at the same cost on
    /// the meter as [`change`](Self::change) has. The time of such a check is in waiting for memory, so it touches only
    /// what [`prefetch_head`](Self::prefetch_head) does.
    #[inline]
    pub fn add_backup<T>(
        &mut self,
        no: AnswerNo,
        add: impl FnOnce(&mut Dispute) -> Option<T>,
    ) -> Option<T> {
        let held = self.held.get_mut(no).filter(|held| held.is_unsaved)?;
        let before = held.dispute.backups.bytes();
        let outcome = add(&mut held.dispute)?;
        charge_cached_row(size_of::<Answer>());
        charge_cached_row(held.row_bytes);
        let bytes = held.dispute.backups.bytes() - before;
        held.row_bytes += bytes;
        for weight in [&held.counted, &self.weight] {
            weight.update(|weight| weight + Weight { held_bytes: bytes, unsaved_bytes: bytes });
        }
        Some(outcome)
    }

    /// Saves disputes until no more than `left_bytes` are unsaved.
    pub(super) fn save(&mut self, store: &mut impl Store, left_bytes: usize) {
        while let bytes @ 1.. = self.weight().unsaved_bytes.saturating_sub(left_bytes) {
            let next = self.unsaved.range(self.hand..).chain(&self.unsaved).next();
            self.hand = *next.expect("only unsaved disputes have unsaved bytes");
            self.save_one(store, self.hand, bytes);
        }
    }

    /// Moves disputes out of memory: those that have ended, and others until no more than `most_bytes`
    /// are held. It stops early if one has been saved for `portion_bytes` and is still not done.
    pub(super) fn shed(&mut self, store: &mut impl Store, most_bytes: usize, portion_bytes: usize) {
        while let Some(&no) = self.ended.first() {
            self.save_one(store, no, portion_bytes);
            if self.ended.contains(&no) {
                return;
            }
        }
        while self.weight().held_bytes > most_bytes {
            let next =
                self.held.first_from(self.hand).or_else(|| self.held.first_from(AnswerNo(0)));
            self.hand = next.expect("only held disputes have held bytes");
            self.save_one(store, self.hand, portion_bytes);
            if self.unsaved.contains(&self.hand) {
                return;
            }
            self.forget(self.hand);
        }
    }

    /// Writes about `bytes` of its pages, and its own row if that was all.
    fn save_one(&mut self, store: &mut impl Store, no: AnswerNo, bytes: usize) {
        let Some(held) = self.held.get_mut(no).filter(|held| held.is_unsaved) else { return };
        let dispute = &mut held.dispute;
        if dispute.lists_mut().into_iter().fold(bytes, |bytes, list| list.save(store, bytes)) > 0 {
            let (table, key) = (table(dispute.is_live()), answer_key(no));
            if let Some(old) = held.saved_in.replace(table).filter(|&old| old != table) {
                store.delete(old, &key);
            }
            dispute.dissections.save(store, no);
            store.write(table, &key, dispute);
            held.is_unsaved = false;
            self.unsaved.remove(&no);
            self.ended.remove(&no);
        }
        held.weigh(&self.weight);
        if !held.is_unsaved && !held.dispute.is_live() {
            self.forget(no);
        }
    }

    fn forget(&mut self, no: AnswerNo) {
        if let Some(held) = self.held.remove(no) {
            self.weight.update(|weight| weight - held.counted.get());
        }
    }
}

fn table(is_live: bool) -> Table {
    if is_live { Table::Disputes } else { Table::Stories }
}

fn load(store: &impl Store, no: AnswerNo, is_live: bool) -> Option<Held> {
    let (table, key) = (table(is_live), answer_key(no));
    let dispute = if is_live { store.read_kept(table, &key) } else { store.read(table, &key) }?;
    Some(Held::new(dispute, Some(table)))
}

/// Loads an answer's dispute, or makes an empty one. One that is settled and fully paid out is refused unread.
fn load_to_change(
    store: &impl Store,
    state: &State,
    no: AnswerNo,
    is_live: bool,
) -> Result<Held, Refusal> {
    if is_live {
        return load(store, no, true).ok_or(MISS);
    }
    let answer = store.read(Table::Answers, &answer_key(no)).ok_or(Refusal::UnknownAnswer)?;
    let answer = state.up_to_date(answer);
    pending(answer.settled)?;
    match load(store, no, false) {
        Some(held) => Ok(held),
        // The row that could not be read may say that the purchase has been bought already.
        None if store.has_failed() => Err(MISS),
        None => Ok(Held::new(Dispute::new(answer), None)),
    }
}
