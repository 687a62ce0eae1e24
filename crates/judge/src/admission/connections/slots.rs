//! How many connections bonded parties may keep, and who must wait when there are more.
//!
//! Each takes a **seat**. While all are taken a newcomer is told to wait, before any cryptography has
//! been done for it, and those who are seated go undisturbed. There are four exceptions:
//!
//! - A party that is in a dispute always gets in, in place of one that is not.
//! - Whoever has more than a few seats gives one up.
//! - Seats change hands at a slow, steady rate.
//! - Whoever is told to wait is given a **turn**, and gets in when it next asks after that.
//!
//! A party that waits may be a watcher or a standby, whose time is running out though it owes no move.
//! So the leader slows log time while it turns anyone away. Purchases and moves go on meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tollgate_protocol::PartyKey;

use crate::clock_driver::SlotQueue;

/// A key may have a few processes, and connections that have died without a word.
const SEATS_PER_PARTY: usize = 4;
/// How often a seat goes to a party that is in no dispute, while all are taken.
const TURNOVER: Duration = Duration::from_millis(100);
/// A party that has no seat anywhere asks each replica again well within this.
pub(super) const RETURN: Duration = Duration::from_secs(12);
/// How many seated parties are looked up for one newcomer.
const CANDIDATES: usize = 8;

pub(super) struct Slots {
    count: usize,
    hall: Arc<Mutex<Hall>>,
}

struct Hall {
    /// Oldest first, with the way to tell each connection to end.
    taken: BTreeMap<u64, (PartyKey, Arc<Notify>)>,
    by_party: BTreeMap<PartyKey, BTreeSet<u64>>,
    /// The parties that have more than [`SEATS_PER_PARTY`].
    greedy: BTreeSet<PartyKey>,
    /// When a party was last told to wait, or lost its seat to another.
    turned_away_at: Option<Instant>,
    issued: u64,
    /// The last seat that was considered for giving up. They are taken in turn.
    considered: u64,
    round_end: u64,
    turnover_at: Instant,
    /// When each party that waits has its turn. Only bonded keys get in here.
    turns: BTreeMap<PartyKey, Instant>,
    last_turn: Instant,
    /// When each party last got a seat after waiting. No dispute takes that from it for a while.
    had_turns: BTreeMap<PartyKey, Instant>,
}

/// It is given up when it is dropped.
pub(super) struct Slot {
    hall: Arc<Mutex<Hall>>,
    number: u64,
}

impl Slots {
    pub fn new(count: usize) -> Self {
        let (taken, by_party, greedy) = Default::default();
        let turnover_at = Instant::now();
        let hall = Hall {
            taken,
            by_party,
            greedy,
            turned_away_at: None,
            issued: 0,
            considered: 0,
            round_end: 0,
            turnover_at,
            turns: BTreeMap::new(),
            last_turn: turnover_at,
            had_turns: BTreeMap::new(),
        };
        Self { count, hall: Arc::new(hall.into()) }
    }

    pub fn taken(&self) -> usize {
        self.hall.lock().taken.len()
    }

    /// Who waits for a slot, for the clock. So many parties' connections have ever been evicted.
    pub fn queue(&self, evictions: u64) -> SlotQueue {
        let hall = self.hall.lock();
        let awaited_turns = hall.turns.values().filter(|turn| turn.elapsed() < RETURN);
        SlotQueue {
            evictions,
            is_awaited: hall.turned_away_at.is_some_and(|at| at.elapsed() < RETURN),
            first_turn: awaited_turns.min().map(|turn| turn.into_std()),
            last_turn: hall.last_turn.into_std(),
            retry_within: RETURN,
        }
    }

    /// A seat for `party`, free or not. `unseated` is told if it must be given up.
    pub fn take(&self, party: PartyKey, unseated: &Arc<Notify>) -> Slot {
        let mut hall = self.hall.lock();
        hall.turns.remove(&party);
        hall.issued += 1;
        let number = hall.issued;
        hall.taken.insert(number, (party, unseated.clone()));
        let own = hall.by_party.entry(party).or_default();
        own.insert(number);
        if own.len() > SEATS_PER_PARTY {
            hall.greedy.insert(party);
        }
        Slot { hall: self.hall.clone(), number }
    }

    /// Frees a seat for `party` if need be, or says that it must wait.
    ///
    /// One that must get in does so even if no seat can be freed. If that goes on, the room overflows.
    pub async fn make_room<F: Future<Output = bool>>(
        &self,
        party: PartyKey,
        is_in_dispute: impl Fn(PartyKey) -> F,
    ) -> bool {
        if self.taken() < self.count || self.hall.lock().unseat_greedy(party) {
            return true;
        }
        self.hall.lock().turned_away_at = Some(Instant::now());
        let has_turn = self.hall.lock().is_due(party);
        let is_disputing = is_in_dispute(party).await;
        let mut are_all_kept = true;
        if is_disputing || has_turn || self.hall.lock().take_turnover() {
            for _ in 0..CANDIDATES {
                let Some((number, seated)) = self.hall.lock().next_candidate() else { break };
                let is_spared = is_disputing && self.hall.lock().has_just_had_turn(seated);
                if is_spared || is_in_dispute(seated).await {
                    continue;
                }
                if self.hall.lock().unseat(number) {
                    self.hall.lock().handle_entry(party);
                    return true;
                }
                are_all_kept = false;
            }
        }
        // One that has only lost a race for a seat keeps its turn, or a rush would overfill the room.
        let must_get_in = is_disputing || (has_turn && are_all_kept);
        match must_get_in {
            true => self.hall.lock().handle_entry(party),
            false => self.hall.lock().give_turn(party),
        }
        must_get_in
    }
}

impl Hall {
    /// A party has one turn at a time, so nobody waits for more turns than there are keys. Turns that
    /// were not needed, or are past, do not count: keys that pass a seat to and fro could put off all others.
    fn give_turn(&mut self, party: PartyKey) {
        if !self.turns.contains_key(&party) {
            let now = Instant::now();
            let ahead = self.turns.values().filter(|&&turn| turn > now).count();
            let turn = self.last_turn.clamp(now, now + TURNOVER * ahead as u32) + TURNOVER;
            self.last_turn = self.last_turn.max(turn);
            self.turns.insert(party, turn);
        }
    }

    fn is_due(&self, party: PartyKey) -> bool {
        self.turns.get(&party).is_some_and(|&turn| turn <= Instant::now())
    }

    /// `party` has got into a full hall.
    fn handle_entry(&mut self, party: PartyKey) {
        if self.turns.remove(&party).is_some() {
            self.had_turns.insert(party, Instant::now());
        }
    }

    fn has_just_had_turn(&self, party: PartyKey) -> bool {
        self.had_turns.get(&party).is_some_and(|at| at.elapsed() < RETURN)
    }

    /// A party that would have too many itself gives up its own oldest.
    fn unseat_greedy(&mut self, newcomer: PartyKey) -> bool {
        let has_enough = self.by_party.get(&newcomer).is_some_and(|it| it.len() >= SEATS_PER_PARTY);
        let party = has_enough.then_some(newcomer).or(self.greedy.first().copied());
        let oldest = party.and_then(|party| self.by_party[&party].first().copied());
        oldest.is_some_and(|number| self.unseat(number))
    }

    fn take_turnover(&mut self) -> bool {
        let is_due = self.turnover_at <= Instant::now();
        if is_due {
            self.turnover_at = Instant::now() + TURNOVER;
        }
        is_due
    }

    fn next_candidate(&mut self) -> Option<(u64, PartyKey)> {
        // A round ends with the seats that it began with, so those that were passed over come up again.
        if self.taken.range(self.considered + 1..).next().is_none_or(|(&it, _)| it > self.round_end)
        {
            (self.considered, self.round_end) = (0, self.issued);
        }
        let mut seats = self.taken.range(self.considered + 1..);
        let (&number, &(party, _)) = seats.next()?;
        self.considered = number;
        Some((number, party))
    }

    /// False if the seat has been given up already.
    fn unseat(&mut self, number: u64) -> bool {
        let Some((party, unseated)) = self.taken.remove(&number) else { return false };
        unseated.notify_one();
        let own = self.by_party.get_mut(&party).expect("every seat is listed under its party");
        own.remove(&number);
        if own.len() <= SEATS_PER_PARTY {
            self.greedy.remove(&party);
        }
        if own.is_empty() {
            self.by_party.remove(&party);
        }
        true
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.hall.lock().unseat(self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::ready;

    use super::*;

    const SEATS: u8 = 20;

    struct Guest {
        _seat: Slot,
        unseated: Arc<Notify>,
    }

    impl Guest {
        fn has_lost_its_seat(&self) -> bool {
            self.unseated.notified().now_or_never().is_some()
        }
    }

    /// Parties with odd numbers are in disputes.
    fn enter(seats: &Slots, number: u8) -> Option<Guest> {
        let (party, unseated) = (PartyKey([number; 32]), Arc::default());
        let has_room = seats.make_room(party, |party| ready(party.0[0] % 2 == 1)).now_or_never()?;
        has_room.then(|| Guest { _seat: seats.take(party, &unseated), unseated })
    }

    fn lost(guests: &[Guest]) -> Vec<usize> {
        (0..guests.len()).filter(|&place| guests[place].has_lost_its_seat()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_in_a_dispute_gets_in_at_once_and_others_take_slow_turns() {
        let seats = Slots::new(SEATS.into());
        let seated = Vec::from_iter((0..SEATS).filter_map(|number| enter(&seats, number)));
        let idle = Vec::from_iter((50..60).filter_map(|number| enter(&seats, 2 * number)));
        assert_eq!((idle.len(), lost(&seated)), (1, vec![0]));

        let disputing = [101, 103].map(|number| enter(&seats, number).unwrap());
        assert_eq!(lost(&seated), [2, 4]);
        tokio::time::sleep(TURNOVER).await;
        let later = enter(&seats, 200).unwrap();
        assert_eq!((lost(&seated), seats.taken()), (vec![6], SEATS.into()));

        drop((seated, idle, disputing, later));
        assert!(seats.hall.lock().by_party.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn one_party_s_many_connections_keep_nobody_out_and_unseat_nobody() {
        let seats = Slots::new(SEATS.into());
        let modest = enter(&seats, 2).unwrap();
        let _greedy = Vec::from_iter((0..1000).map(|_| enter(&seats, 1).unwrap()));
        let others = Vec::from_iter((2..17).map(|number| enter(&seats, 2 * number).unwrap()));
        let _more = Vec::from_iter((0..1000).map(|_| enter(&seats, 1).unwrap()));
        assert!(!modest.has_lost_its_seat() && lost(&others).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn no_party_in_a_dispute_is_unseated_or_kept_out_by_the_others() {
        let seats = Slots::new(SEATS.into());
        let all = Vec::from_iter((0..2 * SEATS).map(|it| enter(&seats, 2 * it + 1).unwrap()));
        assert!(enter(&seats, 0).is_none() && lost(&all).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_watcher_that_parties_in_disputes_keep_out_is_waited_for_as_long_as_it_asks() {
        let seats = Slots::new(SEATS.into());
        let _crowd = Vec::from_iter((0..SEATS).map(|it| enter(&seats, 2 * it + 1).unwrap()));
        assert!(!seats.queue(0).is_awaited);
        // A hundred others are in line before it, and keep asking.
        let ask_all = || Vec::from_iter((1..=100).filter_map(|it| enter(&seats, 2 * it)));
        assert!(ask_all().is_empty() && enter(&seats, 0).is_none());
        let last = seats.queue(0).last_turn;
        for _ in 0..100 {
            tokio::time::sleep(TURNOVER).await;
            drop(ask_all());
            assert!(enter(&seats, 0).is_none());
            assert!(
                seats.queue(0).is_awaited && seats.queue(0).first_turn.is_some_and(|it| it <= last)
            );
        }
        tokio::time::sleep(TURNOVER).await;
        let watcher = enter(&seats, 0).expect("its turn has come");
        assert!(seats.queue(0).first_turn.is_none_or(|it| it > last));

        let _more = Vec::from_iter((30..100).map(|it| enter(&seats, 2 * it + 1).unwrap()));
        assert!(!watcher.has_lost_its_seat());
        tokio::time::sleep(RETURN).await;
        assert!(!seats.queue(0).is_awaited);
    }
}
