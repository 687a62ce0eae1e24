//! Games, and the trees that they are played on.

use rusqlite::Row;
use tollgate_protocol::{AnswerNo, AssertionNo, HistoryRound, LogTime, PartyKey, Sealed, Side};

use super::{Archive, party};
use crate::error::Result;
use crate::records::{Assertion, Branch, Ending, Game, GameId, Proof, Turn};
use crate::schema::{decoded, integer, maybe_by, maybe_number, number};

const SELECT: &str =
    "SELECT answer, key, name, defends, serial, started_at, newest, moves, lost_by,
                          won_by, resumptions";

impl Archive {
    /// The `most` first games on an answer, or those that come `after` one. Challengers' come first.
    pub fn games_on(
        &self,
        answer: AnswerNo,
        after: Option<GameId>,
        most: u32,
    ) -> Result<Vec<Game>> {
        let select = format!(
            "{SELECT} FROM games CROSS JOIN accounts ON id = party
             WHERE answer = ? AND (defends, party, serial) > (?, ?, ?)
             ORDER BY defends, party, serial LIMIT ?"
        );
        let (defends, party, serial) = match after {
            Some(id) => (id.side == Side::Server, self.account_id(id.party)?, id.serial),
            None => (false, Some(0), 0),
        };
        self.all(&select, (integer(answer.0), defends, party, serial, most), game)
    }

    /// The party's last game on that side whose serial is at most that of `id`.
    pub fn game(&self, answer: AnswerNo, id: GameId) -> Result<Option<Game>> {
        let select = format!(
            "{SELECT} FROM accounts CROSS JOIN games ON id = party
             WHERE key = ? AND answer = ? AND defends = ? AND serial <= ? ORDER BY serial DESC"
        );
        self.first(
            &select,
            (id.party.0, integer(answer.0), id.side == Side::Server, id.serial),
            game,
        )
    }

    /// The game on one `side` of an answer that has got furthest, of those that have moved and are not lost.
    pub fn leading_game(&self, answer: AnswerNo, side: Side) -> Result<Option<Game>> {
        let select = format!(
            "{SELECT} FROM games INDEXED BY leading_games CROSS JOIN accounts ON id = party
             WHERE answer = ? AND defends = ? AND moves > 0 AND lost_by IS NULL ORDER BY moves DESC"
        );
        self.first(&select, (integer(answer.0), side == Side::Server), game)
    }

    /// A party's `most` newest games, of those `before` its game with this answer, side and serial.
    pub fn games_of(
        &self,
        party: PartyKey,
        before: (AnswerNo, Side, u32),
        most: u32,
    ) -> Result<Vec<Game>> {
        let select = format!(
            "{SELECT} FROM accounts CROSS JOIN games INDEXED BY games_by_party ON id = party
             WHERE key = ? AND (answer, defends, serial) < (?, ?, ?)
             ORDER BY answer DESC, defends DESC, serial DESC LIMIT ?"
        );
        let (answer, side, serial) = before;
        self.all(&select, (party.0, integer(answer.0), side == Side::Server, serial, most), game)
    }

    /// The move that an answer's server owes, or else one that another player owes.
    pub fn turn(&self, answer: AnswerNo) -> Result<Option<Turn>> {
        let select =
            "SELECT key, name, defends, due_at FROM turns CROSS JOIN accounts ON id = party
                      WHERE answer = ?";
        self.first(select, [integer(answer.0)], |row| {
            Ok(Turn {
                party: party(row, 0)?,
                side: side(row, 2)?,
                deadline: LogTime(number(row, 3)?),
            })
        })
    }

    /// One assertion. Claims are not kept, since they say no more than their answer.
    pub fn assertion(&self, answer: AnswerNo, no: AssertionNo) -> Result<Option<Assertion>> {
        let select = "SELECT parent, segment, moves, moves % 2, span, end_is_defenders, dissection,
                          key, name, at
                      FROM assertions CROSS JOIN accounts ON id = poster
                      WHERE answer = ? AND number = ?";
        self.first(select, (integer(answer.0), no.0), |row| {
            Ok(Assertion {
                no,
                parent: AssertionNo(row.get(0)?),
                segment: row.get(1)?,
                moves: row.get(2)?,
                round: HistoryRound {
                    side: side(row, 3)?,
                    span: decoded(row, 4)?,
                    end_asserted_by: side(row, 5)?,
                    roots: None,
                },
                dissection: decoded(row, 6)?,
                poster: party(row, 7)?,
                at: maybe_number(row, 9)?.map(LogTime),
            })
        })
    }

    /// The path from its challenge down to assertion `last`.
    pub fn branch(&self, answer: AnswerNo, last: AssertionNo) -> Result<Branch> {
        let mut assertions = Vec::new();
        let mut next = last;
        while let Some(assertion) = self.assertion(answer, next)? {
            next = assertion.parent;
            assertions.push(assertion);
        }
        assertions.reverse();
        let select = "SELECT start_root, proof, at FROM proofs WHERE answer = ? AND assertion = ?";
        let proof = self.first(select, (integer(answer.0), last.0), |row| {
            let at = maybe_number(row, 2)?.map(LogTime);
            let bytes = Sealed::from_stored(row.get_ref(1)?.as_blob()?);
            Ok(Proof { start_root: decoded(row, 0)?, bytes, at })
        })?;
        Ok(Branch { assertions, proof })
    }

    /// The `most` newest assertions on an answer whose steps have been proven.
    pub fn proven_steps(&self, answer: AnswerNo, most: u32) -> Result<Vec<AssertionNo>> {
        let select =
            "SELECT assertion FROM proofs WHERE answer = ? ORDER BY assertion DESC LIMIT ?";
        self.all(select, (integer(answer.0), most), |row| row.get(0).map(AssertionNo))
    }
}

/// A column that is true for the defenders' side.
fn side(row: &Row, column: usize) -> rusqlite::Result<Side> {
    Ok(if row.get(column)? { Side::Server } else { Side::Challenger })
}

fn game(row: &Row) -> rusqlite::Result<Game> {
    Ok(Game {
        answer: AnswerNo(number(row, 0)?),
        party: party(row, 1)?,
        side: side(row, 3)?,
        serial: row.get(4)?,
        started_at: maybe_number(row, 5)?.map(LogTime),
        newest: row.get::<_, Option<u32>>(6)?.map(AssertionNo),
        moves: row.get(7)?,
        ending: maybe_by(row, 8)?.map(Ending::Lost).or(maybe_by(row, 9)?.map(Ending::Defended)),
        resumptions: row.get(10)?,
    })
}
