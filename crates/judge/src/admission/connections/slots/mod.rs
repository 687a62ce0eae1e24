//! How many connections bonded parties may keep, and who must wait when there are more. It reads no clock.
//!
//! Each connection takes a **slot**, whose **width** stands for its memory. While none fits, a newcomer is told to wait, before any
//! cryptography has been done for it. There are four exceptions:
//!
//! - A party that is in a dispute always gets in, in place of one that is not.
//! - Whoever has more than a few slots gives one up.
//! - Slots change hands at a slow, steady rate.
//! - Whoever is told to wait is given a **turn**, which is a time. It gets in when it next asks after that.
//!
//! A party that waits may be a watcher or a standby, whose time runs out though it owes no move. So the
//! leader slows log time while anyone is in the [queue](Slots::queue). A party that another
//! connection serves, here or at a sound follower, is not kept out and is not in it.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tollgate_protocol::PartyKey;

use crate::clock_driver::SlotQueue;

/// A key may have a few processes, and connections that have died unnoticed.
const SLOTS_PER_PARTY: usize = 4;
/// How often a slot goes to a party that is in no dispute, while all are taken.
const TURNOVER: Duration = Duration::from_millis(100);
/// A party that has no slot anywhere asks each replica again well within this.
const RETURN: Duration = Duration::from_secs(12);
/// How many occupants are looked up for one newcomer.
const MAX_CANDIDATES: usize = 8;

/// `T` is what it takes to close a connection.
pub struct Slots<T> {
    capacity: usize,
    taken_width: usize,
    /// By number, and so oldest first.
    taken: BTreeMap<u64, Occupant<T>>,
    by_party: BTreeMap<PartyKey, BTreeSet<u64>>,
    /// The parties that have more than [`SLOTS_PER_PARTY`].
    greedy: BTreeSet<PartyKey>,
    issued: u64,
    /// Slots are considered for eviction in sweeps. This is the last that was, and the sweep's end.
    considered: u64,
    sweep_end: u64,
    /// When each party last found no slot, or lost its own to another.
    turned_away_at: BTreeMap<PartyKey, Instant>,
    next_turnover_at: Instant,
    /// Only bonded keys get in here, which bounds it.
    turns: BTreeMap<PartyKey, Instant>,
    last_turn: Instant,
    /// When each party last got a slot after waiting. No dispute evicts it for a while.
    had_turn_at: BTreeMap<PartyKey, Instant>,
}

struct Occupant<T> {
    party: PartyKey,
    width: usize,
    connection: T,
}

/// How far a request for a slot has got.
pub enum Step<T> {
    /// The party may [take](Slots::take) a slot. The connection that made room for it must be closed.
    Admit(Option<T>),
    Wait,
    /// [Resume](Slots::resume) the request, with whether this party is in a dispute.
    LookUp(PartyKey, Request),
}

/// A request for a slot while all are taken.
pub struct Request {
    width: usize,
    party: PartyKey,
    has_turn: bool,
    is_disputing: bool,
    /// The slot whose occupant is being looked up. None while the newcomer itself is.
    candidate: Option<u64>,
    candidates_left: usize,
    /// Whether a slot that it could have had went to another newcomer meanwhile.
    has_lost_a_race: bool,
}

impl<T> Slots<T> {
    pub fn new(capacity: usize, now: Instant) -> Self {
        Self {
            capacity,
            taken_width: 0,
            taken: BTreeMap::new(),
            by_party: BTreeMap::new(),
            greedy: BTreeSet::new(),
            issued: 0,
            considered: 0,
            sweep_end: 0,
            turned_away_at: BTreeMap::new(),
            next_turnover_at: now,
            turns: BTreeMap::new(),
            last_turn: now,
            had_turn_at: BTreeMap::new(),
        }
    }

    pub fn taken(&self) -> usize {
        self.taken.len()
    }

    /// Whether an eighth of the slots is free. Fewer may be free only while they change hands.
    pub fn has_room(&self) -> bool {
        self.taken_width * 8 <= self.capacity * 7
    }

    /// Who is waiting, for the clock. `evictions` is passed through.
    pub fn queue(
        &mut self,
        now: Instant,
        evictions: u64,
        is_served: impl Fn(PartyKey) -> bool,
    ) -> SlotQueue {
        let is_recent = |at: &Instant| now < *at + RETURN;
        // A party that has got in and been heard is free to leave.
        let has_got_in = |party| self.by_party.contains_key(&party) && is_served(party);
        self.turned_away_at.retain(|&party, at| is_recent(at) && !has_got_in(party));
        self.had_turn_at.retain(|_, at| is_recent(at));
        let turns = self.turns.iter().filter(|&(&party, at)| is_recent(at) && !is_served(party));
        SlotQueue {
            evictions,
            is_awaited: self.turned_away_at.keys().any(|&party| !is_served(party)),
            first_turn: turns.map(|(_, &at)| at).min(),
            last_turn: self.last_turn,
            has_room: self.has_room(),
            retry_within: RETURN,
        }
    }

    pub fn request(&mut self, now: Instant, party: PartyKey, width: usize) -> Step<T> {
        if self.taken_width + width <= self.capacity {
            return Step::Admit(None);
        }
        if let Some(evicted) = self.evict_greedy(party) {
            return Step::Admit(Some(evicted));
        }
        self.turned_away_at.insert(party, now);
        let request = Request {
            width,
            party,
            has_turn: self.turns.get(&party).is_some_and(|&turn| turn <= now),
            is_disputing: false,
            candidate: None,
            candidates_left: MAX_CANDIDATES,
            has_lost_a_race: false,
        };
        Step::LookUp(party, request)
    }

    /// A party that must get in does so even if no slot can be freed. If that goes on, the memory
    /// budget evicts connections.
    pub fn resume(&mut self, now: Instant, mut request: Request, is_in_dispute: bool) -> Step<T> {
        let party = request.party;
        match request.candidate {
            None if is_in_dispute => request.is_disputing = true,
            None if request.has_turn || self.take_turnover(now) => {}
            None => return self.give_turn(now, party),
            Some(_) if is_in_dispute => {}
            Some(slot) => match self.taken.get(&slot) {
                Some(&Occupant { party: occupant, .. }) => {
                    self.turned_away_at.insert(occupant, now);
                    let evicted = self.release(slot);
                    return self.admit(now, party, evicted);
                }
                None => request.has_lost_a_race = true,
            },
        }
        while request.candidates_left > 0
            && let Some((slot, occupant)) = self.next_candidate(request.width)
        {
            request.candidates_left -= 1;
            let had_turn = self.had_turn_at.get(&occupant).is_some_and(|&at| now < at + RETURN);
            if !(request.is_disputing && had_turn) {
                return Step::LookUp(occupant, Request { candidate: Some(slot), ..request });
            }
        }
        // The loser of a race keeps its turn and asks again, or a rush would overfill the slots.
        match request.is_disputing || (request.has_turn && !request.has_lost_a_race) {
            true => self.admit(now, party, None),
            false => self.give_turn(now, party),
        }
    }

    /// Gives `party` a slot, free or not, and returns its number.
    pub fn take(&mut self, party: PartyKey, width: usize, connection: T) -> u64 {
        self.turns.remove(&party);
        self.issued += 1;
        self.taken.insert(self.issued, Occupant { party, width, connection });
        self.taken_width += width;
        let own = self.by_party.entry(party).or_default();
        own.insert(self.issued);
        if own.len() > SLOTS_PER_PARTY {
            self.greedy.insert(party);
        }
        self.issued
    }

    /// None if the slot has been released already.
    pub fn release(&mut self, slot: u64) -> Option<T> {
        let Occupant { party, width, connection } = self.taken.remove(&slot)?;
        self.taken_width -= width;
        let own = self.by_party.get_mut(&party).expect("every slot is listed under its party");
        own.remove(&slot);
        if own.len() <= SLOTS_PER_PARTY {
            self.greedy.remove(&party);
        }
        if own.is_empty() {
            self.by_party.remove(&party);
        }
        Some(connection)
    }

    fn admit(&mut self, now: Instant, party: PartyKey, evicted: Option<T>) -> Step<T> {
        if self.turns.remove(&party).is_some() {
            self.had_turn_at.insert(party, now);
        }
        Step::Admit(evicted)
    }

    /// A party has one turn at a time, so nobody waits for more turns than there are keys. Only turns
    /// that are still to come count, or two keys that passed a slot to and fro could put off all others.
    fn give_turn(&mut self, now: Instant, party: PartyKey) -> Step<T> {
        if !self.turns.contains_key(&party) {
            let ahead = self.turns.values().filter(|&&turn| turn > now).count();
            let turn = self.last_turn.clamp(now, now + TURNOVER * ahead as u32) + TURNOVER;
            self.last_turn = self.last_turn.max(turn);
            self.turns.insert(party, turn);
        }
        Step::Wait
    }

    /// Evicts the oldest connection of a party that has too many. The newcomer's own goes first.
    fn evict_greedy(&mut self, newcomer: PartyKey) -> Option<T> {
        let has_enough = self.by_party.get(&newcomer).is_some_and(|it| it.len() >= SLOTS_PER_PARTY);
        let party = has_enough.then_some(newcomer).or(self.greedy.first().copied())?;
        self.release(*self.by_party[&party].first()?)
    }

    fn take_turnover(&mut self, now: Instant) -> bool {
        let is_due = self.next_turnover_at <= now;
        if is_due {
            self.next_turnover_at = now + TURNOVER;
        }
        is_due
    }

    /// Only a slot of at least the newcomer's `width` is given up for it, or the port would fill with wide ones.
    fn next_candidate(&mut self, width: usize) -> Option<(u64, PartyKey)> {
        let after = |slot: u64| self.taken.range(slot + 1..).find(|(_, it)| it.width >= width);
        // A sweep ends with the slots that it began with, so those that were passed over come up again.
        if after(self.considered).is_none_or(|(&slot, _)| slot > self.sweep_end) {
            self.considered = 0;
            self.sweep_end = self.issued;
        }
        let (&slot, &Occupant { party, .. }) = after(self.considered)?;
        self.considered = slot;
        Some((slot, party))
    }
}
