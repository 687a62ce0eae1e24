//! Where a set of challengers stands on one answer.
//!
//! The judge announces dissections, and not games. So the line that the challengers take is kept
//! once, as a chain of places, and each challenger's game follows it at its own pace.

use std::mem;
use std::ops::{Index, IndexMut};

use tollgate_protocol::{AnswerNo, Interval, LogTime, SequenceNo, Transaction};

use crate::{Line, PartyNo};

#[derive(Default)]
pub(super) struct Dispute {
    pub answer: AnswerNo,
    places: Vec<Place>,
    /// In order of party.
    pub games: Vec<Game>,
    /// Whether the judge has accepted one of our challenges.
    pub has_begun: bool,
    /// How many of them have yet to be accepted, or refused for good.
    pub unanswered_challenges: u32,
    /// Whether a line has been worked out to its end.
    pub has_proof: bool,
    /// The sequence number of its followers' picks, once they have been called.
    pub called: Option<SequenceNo>,
    /// When its latest move was worked out.
    pub decided_at: LogTime,
    /// The latest interval that the server was heard to owe a dissection of.
    pub demanded: Option<Interval>,
    /// No later than when a game that stays behind should move.
    pub alarm: Option<LogTime>,
    /// When to ask the judge, if nothing has happened by then.
    pub review_at: LogTime,
    /// Until then the feed may be keeping its dissections from our followers.
    pub public_by: LogTime,
    /// The last dissection had to be asked for, so the feed will not bring the next one either if
    /// another game has been there.
    pub is_catching_up: bool,
    /// The judge has not been asked about it since a gap in the feed, in which it may have ended.
    pub is_in_doubt: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct PlaceNo(u32);

pub(super) struct Place {
    pub line: Line,
    pub interval: Interval,
    pub round: u8,
    pub next_move: NextMove,
    /// When the first of our games got here, if one has. Zero stands for any time before the
    /// dissection.
    pub reached: Option<SequenceNo>,
    /// When the dissection was made, if that is known and there is one. A pending move shows only
    /// that it was no later than the pending move's own number.
    pub dissected: SequenceNo,
}

impl Place {
    /// The sequence number of its move. That is owed once both a game and the dissection are here.
    pub fn sequence(&self) -> Option<SequenceNo> {
        self.reached.map(|reached| reached.max(self.dissected))
    }
}

pub(super) enum NextMove {
    /// The server's dissection is not known.
    Undissected,
    /// The move is being worked out.
    Undecided,
    /// This pick leads to that place.
    Pick(Transaction, PlaceNo),
    /// This proof ends the game.
    Proof(Transaction),
}

impl NextMove {
    pub fn is_decided(&self) -> bool {
        matches!(self, Self::Pick(..) | Self::Proof(_))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Game {
    pub party: PartyNo,
    pub place: PlaceNo,
    /// How many games had got to the place before this one.
    pub ahead: u32,
    pub state: GameState,
    /// Whether the judge holds it as a follower, which owes nothing until it moves or is called.
    pub is_follower: bool,
    /// Its clock was running before we knew of it, so it may have no time left for letting others go first.
    pub is_pressed: bool,
    /// It has timed out, so its challenge is sent as a resumption.
    pub resumes: bool,
    /// The judge has refused its proof, so more time would not help it.
    pub is_hopeless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum GameState {
    /// Its challenge has not been acknowledged.
    Challenging,
    /// It has no move to make.
    Waiting,
    /// It has had a move to make since then, and is letting others go first.
    Holding(LogTime),
    /// Its next move is in the outbox.
    Queued,
    /// It has sent the moves that lead to this place.
    Moving(PlaceNo),
    /// Only the judge can say where it is, or whether it is still in play.
    Astray,
}

impl Dispute {
    pub fn new(answer: AnswerNo) -> Self {
        Self { answer, ..Self::default() }
    }

    /// The index of the party's game, or else where it would go.
    pub fn game_of(&self, party: PartyNo) -> Result<usize, usize> {
        // When every party has a game this reads one cache line, where a search reads half a dozen.
        if self.games.get(party.index()).is_some_and(|game| game.party == party) {
            return Ok(party.index());
        }
        self.games.binary_search_by_key(&party, |game| game.party)
    }

    /// Whether the line from `place` would end the dispute before all our challenges are in.
    pub fn would_shut_out(&self, place: PlaceNo) -> bool {
        let is_proof = |place| matches!(self[place].next_move, NextMove::Proof(_));
        self.has_proof
            && self.unanswered_challenges > 0
            && is_proof(self.after_pick(place, u8::MAX))
    }

    /// Whether the move at `place` is to be worked out as soon as the dissection is known. Working
    /// ahead keeps a follower ready to lead, but a challenge that was refused may never be afforded.
    pub fn wants_dissection(&self, place: PlaceNo) -> bool {
        self.has_begun && matches!(self[place].next_move, NextMove::Undissected)
    }

    /// The places at `interval`, the latest first. There is at most one for each line.
    pub fn places_at(&self, interval: Interval) -> impl Iterator<Item = PlaceNo> {
        let places = (0..self.places.len() as u32).rev().map(PlaceNo);
        places.filter(move |&place| self[place].interval == interval)
    }

    pub fn find_place(&self, line: Line, interval: Interval) -> Option<PlaceNo> {
        self.places_at(interval).find(|&place| self[place].line == line)
    }

    pub fn add_place(&mut self, line: Line, interval: Interval, round: u8) -> PlaceNo {
        self.places.push(Place {
            line,
            interval,
            round,
            next_move: NextMove::Undissected,
            reached: None,
            dissected: SequenceNo(0),
        });
        PlaceNo(self.places.len() as u32 - 1)
    }

    /// Where a game that was at `place` is once its pick in `round` has been accepted.
    pub fn after_pick(&self, mut place: PlaceNo, round: u8) -> PlaceNo {
        while let NextMove::Pick(_, next) = self[place].next_move
            && self[place].round <= round
        {
            place = next;
        }
        place
    }

    /// Whether, as far as is known, the line from `place` ends in a move that no challenger has made.
    pub fn awaits_challengers(&self, place: PlaceNo) -> bool {
        let front = &self[self.after_pick(place, u8::MAX)];
        match front.next_move {
            NextMove::Undissected => self.demanded != Some(front.interval),
            // Someone has got there, and there is nothing yet to add to that.
            NextMove::Undecided => false,
            NextMove::Pick(..) | NextMove::Proof(_) => true,
        }
    }

    /// Appends what a game can do: its proof, or else the picks that are known, up to `most`.
    pub fn write_moves(&mut self, index: usize, most: usize, transactions: &mut Vec<Transaction>) {
        let mut place = self.games[index].place;
        if let NextMove::Proof(proof) = &self[place].next_move {
            transactions.push(proof.clone());
        }
        for _ in 0..most {
            let NextMove::Pick(pick, next) = &self[place].next_move else { break };
            transactions.push(pick.clone());
            place = *next;
        }
        self.games[index].state = GameState::Moving(place);
        self.games[index].is_follower = false;
        self.games[index].is_pressed = false;
    }

    /// Whether there is something that only the judge can say, however well the line moves on.
    pub fn needs_review(&self) -> bool {
        self.is_in_doubt || self.games.iter().any(|game| game.state == GameState::Astray)
    }

    /// Whose pending moves would show whatever the dispute has missed: each game that is astray,
    /// and one of those at each interval whose dissection has not come, or whose move may be
    /// needless. If the feed `is_stale`, a follower's move may be owed by now.
    pub fn parties_to_ask(&self, now: LogTime, is_stale: bool) -> impl Iterator<Item = PartyNo> {
        let mut is_covered = vec![false; self.places.len()];
        let is_unsure =
            |place: &Place| self.is_in_doubt || matches!(place.next_move, NextMove::Undissected);
        let may_be_private = now < self.public_by && !is_stale && !self.is_in_doubt;
        let doubts = move |game: &&Game| match game.state {
            GameState::Astray => true,
            GameState::Waiting if game.is_follower && may_be_private => false,
            GameState::Waiting
                if is_unsure(&self[game.place]) || (is_stale && game.is_follower) =>
            {
                !mem::replace(&mut is_covered[game.place.0 as usize], true)
            }
            _ => false,
        };
        self.games.iter().filter(doubts).map(|game| game.party)
    }
}

impl Index<PlaceNo> for Dispute {
    type Output = Place;

    fn index(&self, place: PlaceNo) -> &Place {
        &self.places[place.0 as usize]
    }
}

impl IndexMut<PlaceNo> for Dispute {
    fn index_mut(&mut self, place: PlaceNo) -> &mut Place {
        &mut self.places[place.0 as usize]
    }
}
