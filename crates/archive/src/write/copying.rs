//! Copying an answer from the rules' state, because its entries lie in a gap.
//!
//! The state has every answer and its verdict. It has the first root until the retention ends, and the
//! games, assertions and proofs until they are pruned. It has no time for any move, and no dissections
//! once the answer is settled.

use std::sync::Arc;

use tollgate_protocol::{AnswerNo, AssertionNo, GameView, Side, Verdict};
use tollgate_rules::AssertionCopy;

use super::changes::{Changes, Fact, GameFact};
use super::state::{self, State};
use crate::records::{Ending, GameId};

/// Adds all that `state` has on `answer` to `changes`.
pub fn copy(state: &dyn State, answer: AnswerNo, changes: &mut Changes) {
    let Some(mut view) = state::answer(state, answer, 0) else { return };
    let start = state::start(state, &view);
    changes.dropped_texts.extend((view.is_public && start.is_none()).then_some(answer));
    changes.facts.extend(start.map(|fact| (None, fact)));
    let mut note = |fact| changes.facts.push((None, Fact::Game(answer, fact)));
    let read = |no| state.assertion(answer, AssertionNo(no)).map(Arc::new);
    let assertions = Vec::from_iter((0..).map_while(read));
    let is_imported = |no: &AssertionNo| assertions[no.0 as usize].round.roots.is_some();
    for (no, assertion) in (0..).map(AssertionNo).zip(&assertions).filter(|it| !is_imported(&it.0))
    {
        note(GameFact::Asserted(no, assertion.clone()));
        if assertion.proof.is_some() {
            note(GameFact::Proved(no, assertion.clone()));
        }
    }
    loop {
        for game in std::mem::take(&mut view.games.items) {
            let GameView { party, side, serial, .. } = game;
            let id = GameId { party, side, serial };
            let newest = state.newest_assertions(answer, id);
            let at = newest.iter().copied().find(|no| !is_imported(no));
            let moves = at.map_or(0, |no| assertions[no.0 as usize].moves);
            note(GameFact::Entered { id, at, moves });
            if let Some(last) = newest.into_iter().find(is_imported) {
                note(GameFact::Imported(id, path(&assertions, last)));
            }
            ending(game).into_iter().for_each(|ending| note(GameFact::Ended(id, ending)));
        }
        match view.games.next.and_then(|next| state::answer(state, answer, next)) {
            Some(later) => view = later,
            None => break,
        }
    }
    changes.next_moves.push((answer, state.next_move(answer)));
    changes.copies.push(view);
}

/// The assertions from below a claim down to `last`.
fn path(assertions: &[Arc<AssertionCopy>], last: AssertionNo) -> Vec<Arc<AssertionCopy>> {
    let mut path = Vec::new();
    let mut at = &assertions[last.0 as usize];
    while let Some((parent, _)) = at.reply {
        path.push(at.clone());
        at = &assertions[parent.0 as usize];
    }
    path.reverse();
    path
}

/// What the answer's own status does not tell of a game's end.
fn ending(game: GameView) -> Option<Ending> {
    let Verdict { winner, by } = game.verdict?;
    match (game.side, winner) {
        (Side::Challenger, Side::Challenger) => None,
        (Side::Server, Side::Server) => Some(Ending::Defended(by)),
        _ => Some(Ending::Lost(by)),
    }
}
