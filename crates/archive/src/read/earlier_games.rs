//! The rounds of the games that releases before the game tree played.

use rusqlite::Row;
use tollgate_protocol::{AnswerNo, Bisection, Interval, LogTime, Manifest, PartyKey, Root, encode};
use tollgate_vm::{entry_root, halted_root};

use super::Archive;
use crate::error::Result;
use crate::records::{Answer, EarlierGame, Game, Pick, Round};
use crate::schema::{integer, maybe_decoded, maybe_number, number};

impl Archive {
    /// Every interval that a challenger's game reached under an earlier release. `manifest` is that of
    /// the answer's model.
    pub fn earlier_game(
        &self,
        answer: &Answer,
        manifest: &Manifest,
        game: &Game,
    ) -> Result<EarlierGame> {
        let no = answer.receipt.answer;
        let mut picks = self.picks(no, game.party.key)?;
        // A timeout that was resumed is a game of its own, without the picks that came later.
        if game.newest.is_none() {
            picks.truncate(game.moves.into());
        }
        let bisection = Bisection::new(&manifest.graph, self.genesis.settings.arity);
        let start = self.tokens(no)?.map(|it| manifest.image.start_root(&it.task));
        let (top, mut proof) =
            self.round(no, bisection.whole(answer.lengths), [start, Some(answer.receipt.root)])?;
        let mut rounds = vec![top];
        for pick in &picks {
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
        Ok(EarlierGame { picks, rounds, proof })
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
    fn picks(&self, answer: AnswerNo, challenger: PartyKey) -> Result<Vec<Pick>> {
        let select = "SELECT round, segment, at FROM accounts CROSS JOIN picks ON id = challenger
                      WHERE key = ? AND answer = ? ORDER BY round";
        let picks = self.all(select, (challenger.0, integer(answer.0)), |row| {
            let pick = Pick { segment: row.get(1)?, at: maybe_number(row, 2)?.map(LogTime) };
            Ok((number(row, 0)?, pick))
        })?;
        let in_order = (0..).zip(picks).take_while(|(place, (round, _))| place == round);
        Ok(in_order.map(|(_, (_, pick))| pick).collect())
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
