//! Where disputes are kept: in the store, with those in use also in memory.
//!
//! Nothing that the rules decide may depend on what is in memory, for that differs between replicas.
//! So there is no such thing as a full judge, and nobody can fill one to keep a watcher out.

use std::cell::Cell;

use tollgate_meter::prepaid;
use tollgate_protocol::{AnswerNo, Refusal, Status};

use super::answer_set::AnswerSet;
use super::by_answer::ByAnswer;
use super::held::{Held, HeldDispute};
use super::records::answer_key;
use super::{Observer, Pager};
use crate::answers::answer::Answer;
use crate::answers::status::pending;
use crate::disputes::dispute::Dispute;
use crate::disputes::duel::Duel;
use crate::disputes::players::account;
use crate::rows::{Key, MISS, NEVER, Rows, Store, Table, Weight, charge_cached_row};
use crate::state::State;

#[derive(Default)]
pub(crate) struct DisputeCache {
    /// The disputes that have an alarm: a game or an audit is open, or deferred steps are left.
    /// Others cost no memory.
    live: AnswerSet,
    held: ByAnswer<Held>,
    unsaved: AnswerSet,
    /// Those of the unsaved that have stopped being live. Nothing is gained by saving them later.
    ended: AnswerSet,
    /// The weight of all disputes in memory. A query can add to it, by reading their pages.
    weight: Cell<Weight>,
    /// Saving and shedding go round from here, so that the busiest are not dealt with again and again.
    hand: AnswerNo,
    /// See [`Rules::without_duels`](crate::Rules::without_duels).
    pub opens_no_duels: bool,
}

impl DisputeCache {
    pub(super) fn open(store: &impl Store, state: &mut State) -> Self {
        let mut live = AnswerSet::default();
        let mut long = Vec::new();
        store.scan(Table::Disputes, |row| {
            let held = Held::decode(Table::Disputes, row);
            // The state may then lack the model or the account that the dispute names.
            if store.has_failed() {
                return;
            }
            let (answer, alarm) = match &held {
                Held::Short(duel) => (&duel.answer, duel.alarm),
                Held::Long(held) => (&held.dispute.answer, held.dispute.alarm),
            };
            state.agenda.extend(alarm.map(|alarm| (alarm, answer.no)));
            state.open_audits.insert(answer);
            state.demands.insert_audit(answer);
            live.insert(answer.no);
            match &held {
                Held::Short(duel) => {
                    if let Some((_, sequence)) = duel.owed.demand.filter(|_| alarm.is_some()) {
                        let (debtor, at) = (account(duel.path.owing()), duel.path.tip().no);
                        state.demands.insert(debtor, sequence, answer.no, at);
                    }
                }
                Held::Long(held) if held.dispute.stances.earliest() < NEVER => long.push(answer.no),
                Held::Long(_) => {}
            }
        });
        for no in long {
            let Some(Held::Long(held)) = Held::load(store, no, true) else { continue };
            for stance in held.dispute.stances.iter_owing(store, 0..=Key::MAX) {
                if let Some((_, sequence)) = stance.debt.and_then(|owed| owed.demand) {
                    state.demands.insert(account(stance.player), sequence, no, stance.assertion);
                }
            }
        }
        Self { live, ..Self::default() }
    }

    pub(super) fn weight(&self) -> Weight {
        self.weight.get() + Weight { held_bytes: self.held.bytes(), unsaved_bytes: 0 }
    }

    /// The live ones from `first` on, in order.
    pub fn live(&self, first: AnswerNo) -> impl Iterator<Item = AnswerNo> {
        self.live.iter_from(first)
    }

    pub fn is_live(&self, no: AnswerNo) -> bool {
        self.live.contains(no)
    }

    /// The dispute over answer `no`, if it is a duel and in memory. To find it touches none of it.
    #[inline]
    pub fn resident_duel(&self, no: AnswerNo) -> Option<&Duel> {
        if let Held::Short(duel) = self.held.get(no)? { Some(duel) } else { None }
    }

    /// Reads the dispute over answer `no`, if that has ever been challenged or drawn.
    pub fn read<T>(
        &self,
        store: &impl Store,
        no: AnswerNo,
        read: impl FnOnce(&Dispute) -> T,
    ) -> Option<T> {
        self.read_if(store, no, |_| true, read)
    }

    /// The same, but it does not unfold a duel that is of no interest.
    pub fn read_if<T>(
        &self,
        store: &impl Store,
        no: AnswerNo,
        is_of_interest: impl FnOnce(&Duel) -> bool,
        read: impl FnOnce(&Dispute) -> T,
    ) -> Option<T> {
        self.look_at(store, no, |held| match held {
            Held::Short(duel) => is_of_interest(duel).then(|| read(&duel.unfold())),
            Held::Long(held) => Some(read(&held.dispute)),
        })?
    }

    /// Whether answer `no` has ever been challenged or drawn.
    pub fn has(&self, store: &impl Store, no: AnswerNo) -> bool {
        self.look_at(store, no, |_| ()).is_some()
    }

    fn look_at<T>(
        &self,
        store: &impl Store,
        no: AnswerNo,
        look: impl FnOnce(&Held) -> T,
    ) -> Option<T> {
        charge_cached_row(0);
        let look = |held: &Held| {
            charge_cached_row(held.row_bytes());
            look(held)
        };
        let Some(held) = self.held.get(no) else {
            return Held::load(store, no, self.is_live(no)).as_ref().map(look);
        };
        let found = look(held);
        if let Held::Long(held) = held {
            held.weigh(&self.weight);
        }
        Some(found)
    }

    /// Brings the dispute over answer `no` into memory, or an empty one.
    fn hold(
        &mut self,
        pager: &mut Pager<impl Store, impl Observer>,
        state: &State,
        no: AnswerNo,
    ) -> Result<&mut Held, Refusal> {
        if self.held.get(no).is_none() {
            let held = prepaid(|| load_to_change(pager.store, state, no, self.is_live(no)));
            pager.observer.loaded();
            return Ok(self.keep(no, held?));
        }
        Ok(self.held.get_mut(no).expect("it has just been found"))
    }

    fn keep(&mut self, no: AnswerNo, held: Held) -> &mut Held {
        match &held {
            Held::Short(duel) => self.weight.update(|weight| weight + duel.weight()),
            Held::Long(held) => held.weigh(&self.weight),
        }
        self.held.insert(no, held)
    }

    /// See [`Rules::change`](crate::Rules::change). A duel is unfolded for it, and stays so unless it is refused.
    pub(super) fn change<S: Store, O: Observer, T>(
        &mut self,
        pager: &mut Pager<S, O>,
        state: &mut State,
        no: AnswerNo,
        change: impl FnOnce(&mut Pager<S, O>, &mut State, &mut Dispute) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        charge_cached_row(size_of::<Answer>());
        self.hold(pager, state, no)?;
        let slot = self.held.get_mut(no).expect("it is held");
        let (was_live, changed) = match slot {
            Held::Short(duel) => {
                charge_cached_row(duel.row_bytes());
                let mut long = HeldDispute::unfolded(duel);
                charge_cached_row(long.row_bytes);
                let changed = change(pager, state, &mut long.dispute)?;
                self.weight.update(|weight| weight - duel.weight());
                *slot = Held::Long(long);
                (true, Ok(changed))
            }
            Held::Long(held) => {
                let was_live = held.dispute.is_live();
                if was_live || held.dispute.answer.settled == Status::Pending {
                    charge_cached_row(held.row_bytes);
                }
                (was_live, change(pager, state, &mut held.dispute))
            }
        };
        let Held::Long(held) = slot else { unreachable!("it has been unfolded") };
        let dispute = &held.dispute;
        let is_live = dispute.is_live();
        held.row_bytes = dispute.row_bytes();
        if changed.is_ok() && !dispute.is_empty() && !std::mem::replace(&mut held.is_unsaved, true)
        {
            self.unsaved.insert(no);
        }
        held.weigh(&self.weight);
        match (was_live, is_live) {
            (false, true) => self.live.insert(no),
            (true, false) => {
                self.live.remove(no);
                if held.is_unsaved {
                    self.ended.insert(no);
                }
            }
            (false, false) if !held.is_unsaved => self.forget(no),
            _ => {}
        }
        changed
    }

    /// See [`Rules::duel`](crate::Rules::duel). One that ends goes to the store at once.
    #[inline(always)]
    pub(super) fn duel<T>(
        &mut self,
        pager: &mut Pager<impl Store, impl Observer>,
        state: &mut State,
        no: AnswerNo,
        play: impl FnOnce(&mut State, &mut Duel) -> Option<T>,
    ) -> Option<T> {
        let held = match self.held.get_mut(no) {
            Some(held) => held,
            None => {
                self.hold_if_live(pager, state, no)?;
                self.held.get_mut(no)?
            }
        };
        let Held::Short(duel) = held else { return None };
        let before = duel.weight();
        charge_cached_row(before.held_bytes);
        let outcome = play(state, duel)?;
        if !std::mem::replace(&mut duel.saving.is_unsaved, true) {
            self.unsaved.insert(no);
        }
        self.weight.update(|weight| weight + duel.weight() - before);
        if duel.alarm.is_none() {
            self.end_duel(pager.store, state, no);
        }
        Some(outcome)
    }

    #[cold]
    fn hold_if_live(
        &mut self,
        pager: &mut Pager<impl Store, impl Observer>,
        state: &State,
        no: AnswerNo,
    ) -> Option<()> {
        self.is_live(no).then(|| self.hold(pager, state, no).ok())?.map(drop)
    }

    fn end_duel(&mut self, store: &mut impl Store, state: &mut State, no: AnswerNo) {
        state.rows.hand_over(store);
        self.live.remove(no);
        self.save_one(store, no, usize::MAX);
    }

    /// See [`Rules::open_duel`](crate::Rules::open_duel).
    pub(super) fn open_duel(
        &mut self,
        pager: &mut Pager<impl Store, impl Observer>,
        state: &mut State,
        no: AnswerNo,
        open: impl FnOnce(&mut State, &Answer) -> Option<Box<Duel>>,
    ) -> Option<()> {
        if self.opens_no_duels || self.is_live(no) || self.held.get(no).is_some() {
            return None;
        }
        let held = prepaid(|| load_to_change(pager.store, state, no, false));
        pager.observer.loaded();
        let held = held.ok()?;
        let Some(answer) = held.undisputed_answer() else {
            // The long form takes the challenge next, and may not read these rows again.
            self.keep(no, held);
            return None;
        };
        let mut duel = open(state, answer)?;
        charge_cached_row(size_of::<Answer>());
        charge_cached_row(duel.row_bytes());
        duel.saving.is_unsaved = true;
        self.weight.update(|weight| weight + duel.weight());
        self.held.insert(no, Held::Short(duel));
        self.unsaved.insert(no);
        self.live.insert(no);
        Some(())
    }

    /// Saves disputes until no more than `left_bytes` are unsaved.
    pub(super) fn save(&mut self, store: &mut impl Store, left_bytes: usize) {
        while let bytes @ 1.. = self.weight().unsaved_bytes.saturating_sub(left_bytes) {
            let next =
                self.unsaved.first_from(self.hand).or_else(|| self.unsaved.first_from(AnswerNo(0)));
            self.hand = next.expect("only unsaved disputes have unsaved bytes");
            self.save_one(store, self.hand, bytes);
        }
    }

    /// Moves disputes out of memory: those that have ended, and others until no more than `most_bytes`
    /// are held. It stops early if one has been saved for `portion_bytes` and is still not done.
    pub(super) fn shed(&mut self, store: &mut impl Store, most_bytes: usize, portion_bytes: usize) {
        while let Some(no) = self.ended.first_from(AnswerNo(0)) {
            self.save_one(store, no, portion_bytes);
            if self.ended.contains(no) {
                return;
            }
        }
        while self.weight().held_bytes > most_bytes {
            let next =
                self.held.first_from(self.hand).or_else(|| self.held.first_from(AnswerNo(0)));
            self.hand = next.expect("only held disputes have held bytes");
            self.save_one(store, self.hand, portion_bytes);
            if self.unsaved.contains(self.hand) {
                return;
            }
            self.forget(self.hand);
        }
    }

    /// Writes about `bytes` of its pages, and its own row if that was all.
    fn save_one(&mut self, store: &mut impl Store, no: AnswerNo, bytes: usize) {
        let is_live = match self.held.get_mut(no) {
            Some(Held::Short(duel)) if duel.saving.is_unsaved => {
                let before = duel.weight();
                duel.save(store);
                self.weight.update(|weight| weight + duel.weight() - before);
                duel.alarm.is_some()
            }
            Some(Held::Long(held)) if held.is_unsaved => {
                held.save(store, bytes);
                held.weigh(&self.weight);
                if held.is_unsaved {
                    return;
                }
                self.ended.remove(no);
                held.dispute.is_live()
            }
            Some(Held::Short(_) | Held::Long(_)) | None => return,
        };
        self.unsaved.remove(no);
        if !is_live {
            self.forget(no);
        }
    }

    fn forget(&mut self, no: AnswerNo) {
        if let Some(held) = self.held.remove(no) {
            self.weight.update(|weight| weight - held.counted());
        }
    }
}

/// Loads an answer's dispute, or makes an empty one. One that is settled and fully paid out is refused unread.
fn load_to_change(
    store: &impl Store,
    state: &State,
    no: AnswerNo,
    is_live: bool,
) -> Result<Held, Refusal> {
    if is_live {
        return Held::load(store, no, true).ok_or(MISS);
    }
    let answer = load_pending(store, state, no)?;
    match Held::load(store, no, false) {
        Some(held) => Ok(held),
        // The row that could not be read may say that the purchase has been bought already.
        None if store.has_failed() => Err(MISS),
        None => Ok(Held::Long(HeldDispute::new(Dispute::new(answer), None))),
    }
}

fn load_pending(store: &impl Store, state: &State, no: AnswerNo) -> Result<Answer, Refusal> {
    let answer = store.read(Table::Answers, &answer_key(no)).ok_or(Refusal::UnknownAnswer)?;
    let answer = state.up_to_date(answer);
    pending(answer.settled).map(|()| answer)
}
