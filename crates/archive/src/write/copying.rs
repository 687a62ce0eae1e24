//! Copying an answer from the rules' state, because its entries lie in a gap.
//!
//! The state has every answer and its verdict. It has the tokens until their retention ends, and the
//! games and proofs until they are pruned. It has no time for any move, and no dissections to give.

use tollgate_protocol::{AnswerNo, Bisection, GameHistory, GameView, HistoryRound, Manifest, Side};

use super::changes::{Changes, Fact};
use super::state::{self, State};

/// Adds all that `state` has on `answer` to `changes`.
pub fn copy(
    state: &dyn State,
    (models, arity): (&[Manifest], u8),
    answer: AnswerNo,
    changes: &mut Changes,
) {
    let Some(mut view) = state::answer(state, answer, 0) else { return };
    let Some(manifest) = models.iter().find(|it| it.root() == view.model) else { return };
    let bisection = Bisection::new(&manifest.graph, arity);
    let mut note = |fact| changes.facts.push((None, fact));
    if let Some(transcript) = state::transcript(state, answer) {
        note(Fact::Claimed(transcript.into()));
    }
    loop {
        for GameView { challenger, rounds, verdict, resumptions, .. } in
            std::mem::take(&mut view.games.items)
        {
            note(Fact::Challenged { answer, challenger });
            if resumptions > 0 {
                note(Fact::Resumed { answer, challenger, count: Some(resumptions) });
            }
            if let Some(verdict) = verdict.filter(|it| it.winner == Side::Server) {
                note(Fact::Lost { answer, challenger, by: verdict.by });
            }
            if rounds > 0
                && let Some(story) = state::story(state, answer, challenger)
            {
                copy_story(bisection, answer, &story, &mut note);
            }
        }
        match view.games.next.and_then(|next| state::answer(state, answer, next)) {
            Some(later) => view = later,
            None => break,
        }
    }
    changes.copies.push(view);
}

fn copy_story(
    bisection: Bisection,
    answer: AnswerNo,
    story: &GameHistory,
    note: &mut impl FnMut(Fact),
) {
    let challenger = story.game.challenger;
    for &HistoryRound { interval, agreed, disputed } in &story.rounds {
        note(Fact::Reached { answer, interval, ends: Box::new([agreed, disputed]) });
    }
    for (round, [from, to]) in (0..).zip(story.rounds.array_windows()) {
        let leads_there = |&it: &u8| bisection.segment(from.interval, it) == Some(to.interval);
        if let Some(segment) = (0..bisection.segments(from.interval)).find(leads_there) {
            note(Fact::Picked { answer, challenger, round, segment });
        }
    }
    if let Some(proof) = story.proof.clone() {
        note(Fact::Proved { answer, interval: story.game.interval, proof });
    }
}
