//! Where a set of challengers stands on one answer.
//!
//! The judge announces dissections, and not games. So the line that the challengers take is kept
//! once, as a chain of places, and each challenger is a seat that follows it at its own pace.

use std::mem;
use std::ops::{Index, IndexMut};

use tollgate_protocol::{Act, Interval, LogTime};

use crate::{Line, PartyNo};

#[derive(Default)]
pub(super) struct Case {
    places: Vec<Place>,
    /// In order of party.
    pub seats: Vec<Seat>,
    /// When its latest move was worked out.
    pub decided_at: LogTime,
    /// The latest interval that the server was heard to owe a dissection of.
    pub demanded: Option<Interval>,
    /// No later than when a seat that stays behind should move.
    pub alarm: Option<LogTime>,
    /// When to ask the judge, if nothing has happened by then.
    pub review_at: LogTime,
    /// The last dissection had to be asked for, so the feed will not bring the next one either if
    /// another game has been there.
    pub is_catching_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PlaceNo(u32);

pub(super) struct Place {
    pub line: Line,
    pub interval: Interval,
    pub round: u8,
    pub way_on: WayOn,
}

pub(super) enum WayOn {
    /// The server's dissection is not known.
    Undissected,
    /// The move is being worked out.
    Undecided,
    /// This pick leads to that place.
    Pick(Act, PlaceNo),
    /// This proof ends the game.
    Proof(Act),
}

#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub party: PartyNo,
    pub place: PlaceNo,
    /// How many games had got to the place before this one.
    pub ahead: u32,
    pub state: SeatState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeatState {
    /// Its challenge has not been acknowledged.
    Challenging,
    /// It has no move to make.
    Waiting,
    /// It has had a move to make since then, and is letting others go first.
    Following(LogTime),
    /// Its next move is in the outbox.
    Queued,
    /// It has sent the moves that lead to this place.
    Moving(PlaceNo),
    /// Only the judge can say where it is, or whether it is still in play.
    Astray,
}

impl Case {
    /// The index of the party's seat, or else where it would go.
    pub fn seat(&self, party: PartyNo) -> Result<usize, usize> {
        // When every party has a seat this reads one cache line, where a search reads half a dozen.
        if self.seats.get(party.index()).is_some_and(|seat| seat.party == party) {
            return Ok(party.index());
        }
        self.seats.binary_search_by_key(&party, |seat| seat.party)
    }

    /// Whether the move at `place` would end the game before all our challenges are in.
    pub fn would_shut_out(&self, place: PlaceNo) -> bool {
        matches!(self[place].way_on, WayOn::Proof(_))
            && self.seats.iter().any(|seat| seat.state == SeatState::Challenging)
    }

    /// The places at `interval`, the latest first. There is at most one for each line.
    pub fn places_at(&self, interval: Interval) -> impl Iterator<Item = PlaceNo> {
        let places = (0..self.places.len() as u32).rev().map(PlaceNo);
        places.filter(move |&place| self[place].interval == interval)
    }

    pub fn find(&self, line: Line, interval: Interval) -> Option<PlaceNo> {
        self.places_at(interval).find(|&place| self[place].line == line)
    }

    pub fn add(&mut self, line: Line, interval: Interval, round: u8) -> PlaceNo {
        self.places.push(Place { line, interval, round, way_on: WayOn::Undissected });
        PlaceNo(self.places.len() as u32 - 1)
    }

    /// Where a game that was at `place` is once its pick in `round` has been accepted.
    pub fn after_pick(&self, mut place: PlaceNo, round: u8) -> PlaceNo {
        while let WayOn::Pick(_, next) = self[place].way_on
            && self[place].round <= round
        {
            place = next;
        }
        place
    }

    /// Whether, as far as is known, the line from `place` ends in a move that no challenger has made.
    pub fn awaits_challengers(&self, place: PlaceNo) -> bool {
        let front = &self[self.after_pick(place, u8::MAX)];
        match front.way_on {
            WayOn::Undissected => self.demanded != Some(front.interval),
            // Someone has got there, and there is nothing yet to add to that.
            WayOn::Undecided => false,
            WayOn::Pick(..) | WayOn::Proof(_) => true,
        }
    }

    /// Appends what a seat can do: its proof, or else the picks that are known, up to `most`.
    pub fn write_moves(&mut self, seat: usize, most: usize, acts: &mut Vec<Act>) {
        let mut place = self.seats[seat].place;
        if let WayOn::Proof(proof) = &self[place].way_on {
            acts.push(proof.clone());
        }
        for _ in 0..most {
            let WayOn::Pick(pick, next) = &self[place].way_on else { break };
            acts.push(pick.clone());
            place = *next;
        }
        self.seats[seat].state = SeatState::Moving(place);
    }

    /// Whose duties would show whatever the case has missed: each seat that is astray, and one of
    /// those at each interval whose dissection has not come.
    pub fn in_doubt(&self) -> impl Iterator<Item = PartyNo> {
        let mut is_covered = vec![false; self.places.len()];
        let doubts = move |seat: &&Seat| match (seat.state, &self[seat.place].way_on) {
            (SeatState::Astray, _) => true,
            (SeatState::Waiting, WayOn::Undissected) => {
                !mem::replace(&mut is_covered[seat.place.0 as usize], true)
            }
            _ => false,
        };
        self.seats.iter().filter(doubts).map(|seat| seat.party)
    }
}

impl Index<PlaceNo> for Case {
    type Output = Place;

    fn index(&self, place: PlaceNo) -> &Place {
        &self.places[place.0 as usize]
    }
}

impl IndexMut<PlaceNo> for Case {
    fn index_mut(&mut self, place: PlaceNo) -> &mut Place {
        &mut self.places[place.0 as usize]
    }
}
