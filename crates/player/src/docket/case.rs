//! Where a set of challengers stands on one answer.
//!
//! Each has its own game, but those on one line that are told the same story make the same move, so
//! a move is worked out once. One who follows others holds its move while the leading game goes on.

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_protocol::{Act, Interval, LogTime, Root};

use crate::{Line, PartyNo};

#[derive(Default)]
pub(super) struct Case {
    /// In order of party.
    pub seats: Vec<Seat>,
    pub questions: Vec<Question>,
    /// The furthest question on the true line, whoever's game has got there.
    pub front: Option<usize>,
    /// Whether that game has made its pick, and waits for the server.
    pub awaits_server: bool,
    /// Intervals that the front has not come to: demanded, or dissected like this.
    pub overheard: BTreeMap<Interval, Option<Arc<[Root]>>>,
    /// No later than when a seat that stays behind should move.
    pub alarm: Option<LogTime>,
}

/// A move to work out.
pub(super) struct Question {
    pub line: Line,
    pub interval: Interval,
    pub round: u8,
    /// None at a single step.
    pub roots: Option<Arc<[Root]>>,
    /// With the time that it was worked out.
    pub act: Option<(Act, LogTime)>,
}

#[derive(Clone, Copy)]
pub(super) struct Seat {
    pub party: PartyNo,
    pub line: Line,
    pub round: u8,
    /// How many games had got to the interval before this one.
    pub ahead: u32,
    pub state: SeatState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeatState {
    /// Its challenge has not been acknowledged.
    Challenging,
    /// The feed or the judge has yet to say what comes next.
    Waiting,
    /// It has owed the move for this question since then.
    Owing(usize, LogTime),
    /// That move is in the outbox.
    Queued(usize, LogTime),
    /// That move has been sent.
    Moving(usize),
}

impl Case {
    /// The index of the party's seat, or else where it would go.
    pub fn seat(&self, party: PartyNo) -> Result<usize, usize> {
        self.seats.binary_search_by_key(&party, |seat| seat.party)
    }

    /// The oldest question there that has no move yet. Only that one is being worked on.
    pub fn undecided(&self, line: Line, interval: Interval) -> Option<usize> {
        let is_it = |it: &Question| (it.line, it.interval) == (line, interval) && it.act.is_none();
        self.questions.iter().position(is_it)
    }

    /// Until when a seat that has owed a move `since` then lets the others go on without it.
    pub fn holds_until(&self, since: LogTime, stagger_ms: u64, window_ms: u64) -> LogTime {
        let limit = since.after(window_ms / 5 * 2);
        let decided = self.front.map(|front| &self.questions[front].act);
        match decided {
            _ if stagger_ms == 0 => LogTime(0),
            None => limit.min(since.after(stagger_ms)),
            Some(Some((_, at))) if !self.awaits_server => limit.min(at.after(stagger_ms)),
            Some(_) => limit,
        }
    }
}
