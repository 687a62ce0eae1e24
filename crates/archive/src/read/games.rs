//! Games, round by round.

use rusqlite::Row;
use tollgate_protocol::{AnswerNo, Bisection, Interval, LogTime, Manifest, PartyKey, Root, encode};
use tollgate_vm::{entry_root, halted_root};

use super::{Archive, party};
use crate::schema::{integer, maybe_by, maybe_decoded, maybe_number, number};
use crate::{Answer, Game, GameHistory, Pick, Result, Round};

const SELECT: &str = "SELECT answer, key, name, started_at, lost_by, resumptions";

impl Archive {
    /// The `most` first games on an answer, or those that come `after` a challenger's.
    pub fn games_on(
        &self,
        answer: AnswerNo,
        after: Option<PartyKey>,
        most: u32,
    ) -> Result<Vec<Game>> {
        let select = format!(
            "{SELECT} FROM games CROSS JOIN accounts ON id = challenger
             WHERE answer = ? AND challenger > ? ORDER BY challenger LIMIT ?"
        );
        let after = after.map_or(Ok(Some(0)), |key| self.account_id(key))?;
        self.with_picks(self.all(&select, (integer(answer.0), after, most), game)?)
    }

    /// The game on an answer that has got furthest, of those that have made a pick and are not lost.
    pub fn leading_game(&self, answer: AnswerNo) -> Result<Option<Game>> {
        let select = format!(
            "{SELECT} FROM games INDEXED BY leading_games CROSS JOIN accounts ON id = challenger
             WHERE answer = ? AND rounds > 0 AND lost_by IS NULL ORDER BY rounds DESC LIMIT 1"
        );
        Ok(self.with_picks(self.all(&select, [integer(answer.0)], game)?)?.pop())
    }

    /// A challenger's `most` newest games on answers whose numbers are below `before`.
    pub fn games_of(&self, challenger: PartyKey, before: AnswerNo, most: u32) -> Result<Vec<Game>> {
        let select = format!(
            "{SELECT} FROM accounts CROSS JOIN games INDEXED BY games_by_challenger ON id = challenger
             WHERE key = ? AND answer < ? ORDER BY answer DESC LIMIT ?"
        );
        self.with_picks(self.all(&select, (challenger.0, integer(before.0), most), game)?)
    }

    /// One game, with every interval that it has reached. `manifest` is that of the answer's model.
    pub fn story(
        &self,
        answer: &Answer,
        manifest: &Manifest,
        challenger: PartyKey,
    ) -> Result<Option<GameHistory>> {
        let no = answer.receipt.answer;
        let select = format!(
            "{SELECT} FROM accounts CROSS JOIN games ON id = challenger WHERE key = ? AND answer = ?"
        );
        let games = self.all(&select, (challenger.0, integer(no.0)), game)?;
        let Some(game) = self.with_picks(games)?.pop() else { return Ok(None) };

        let bisection = Bisection::new(&manifest.graph, self.genesis.settings.arity);
        let start = self.tokens(no)?.map(|it| manifest.image.start_root(&it.task));
        let (top, mut proof) =
            self.round(no, bisection.whole(answer.lengths), [start, Some(answer.receipt.root)])?;
        let mut rounds = vec![top];
        for pick in &game.picks {
            let from = &rounds[rounds.len() - 1];
            let Some(interval) = bisection.segment(from.interval, pick.segment) else { break };
            let ends = ends(from, pick.segment.into(), bisection.segments(from.interval).into());
            let ends = match (from.interval, interval) {
                (Interval::Nodes { .. }, Interval::Steps { node, .. }) => {
                    [ends[0].map(|root| entry_root(node, root)), ends[1].map(halted_root)]
                }
                _ => ends,
            };
            let round;
            (round, proof) = self.round(no, interval, ends)?;
            rounds.push(round);
        }
        Ok(Some(GameHistory { game, rounds, proof }))
    }

    /// What is known of an interval, whose ends have been `derived` as far as they can be, and its proof.
    fn round(
        &self,
        answer: AnswerNo,
        interval: Interval,
        derived: [Option<Root>; 2],
    ) -> Result<(Round, Option<Vec<u8>>)> {
        let select =
            "SELECT at, ends, roots, proof FROM intervals WHERE answer = ? AND interval = ?";
        let read = |row: &Row| {
            let copied: Option<[Root; 2]> = maybe_decoded(row, 1)?;
            Ok((maybe_number(row, 0)?.map(LogTime), copied, maybe_decoded(row, 2)?, row.get(3)?))
        };
        let found = self.first(select, (integer(answer.0), encode(&interval)), read)?;
        let (at, copied, roots, proof) = found.unwrap_or_default();
        let [agreed, disputed] = copied.map_or(derived, |ends| ends.map(Some));
        Ok((Round { interval, agreed, disputed, roots, at }, proof))
    }

    /// Picks end at the first that is missing, as one may be while its answer waits to be copied.
    fn with_picks(&self, mut games: Vec<Game>) -> Result<Vec<Game>> {
        let select = "SELECT round, segment, at FROM accounts CROSS JOIN picks ON id = challenger
                      WHERE key = ? AND answer = ? ORDER BY round";
        for game in &mut games {
            let picks =
                self.all(select, (game.challenger.key.0, integer(game.answer.0)), |row| {
                    let pick =
                        Pick { segment: row.get(1)?, at: maybe_number(row, 2)?.map(LogTime) };
                    Ok((number(row, 0)?, pick))
                })?;
            let in_order = (0..).zip(picks).take_while(|(place, (round, _))| place == round);
            game.picks = in_order.map(|(_, (_, pick))| pick).collect();
        }
        Ok(games)
    }
}

/// The ends of one of the `segments` of `from`.
fn ends(from: &Round, segment: usize, segments: usize) -> [Option<Root>; 2] {
    [segment, segment + 1].map(|mark| match mark {
        0 => from.agreed,
        _ if mark == segments => from.disputed,
        _ => from.roots.as_ref()?.get(mark - 1).copied(),
    })
}

fn game(row: &Row) -> rusqlite::Result<Game> {
    Ok(Game {
        answer: AnswerNo(number(row, 0)?),
        challenger: party(row, 1)?,
        started_at: maybe_number(row, 3)?.map(LogTime),
        picks: Vec::new(),
        lost_by: maybe_by(row, 4)?,
        resumptions: row.get(5)?,
    })
}
