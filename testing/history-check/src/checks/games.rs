//! Games end, in time, and the right side wins.

use crate::dossier::Dossier;
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{By, Name, Role, Sale, Status};
use crate::time::Micros;
use crate::tree::{Tree, sightings};

/// No honest party loses, unless by being away for longer than it is promised to survive. Even then its
/// answer stands, if any watcher was up.
pub fn right_stands(evidence: &Evidence, finding: &mut Finding) {
    let is_excused = |party: &Name, by| by == Some(By::Timeout) && !evidence.is_protected(party);
    for (answer, dossier) in evidence.answers.iter().filter(|(_, it)| it.receipt().is_some()) {
        if !dossier.is_wrong() {
            let falls = dossier.settlements().filter(|it| it.status == Status::Overturned);
            let fall = falls.min_by_key(|fall| fall.told_us);
            let by = fall.and_then(|fall| fall.by);
            let holds = fall.is_none() || dossier.server().is_some_and(|it| is_excused(&it, by));
            require!(finding, holds, "answer {answer} is right, and was overturned by {by:?}");
            if let Some(fall) = fall.filter(|_| holds) {
                let holds = !has_live_watcher(evidence, dossier, fall.told_us);
                require!(
                    finding,
                    holds,
                    "answer {answer} is right, and fell while a watcher was up"
                );
            }
        }
        let tree = Tree::of(evidence.log, dossier);
        for (game, by) in dossier.losses() {
            let holds = match evidence.role(&game.party) {
                Some(Role::Watcher) => is_excused(&game.party, by),
                Some(Role::Server) if dossier.is_wrong() => true,
                // A standby saves the answer, and not its server's own game.
                Some(Role::Server) if tree.may_be_the_servers(&game) => {
                    by == Some(By::Timeout) && evidence.was_away_too_long(&game.party)
                }
                Some(Role::Server) => is_excused(&game.party, by),
                _ => true,
            };
            require!(finding, holds, "{game} on answer {answer} is honest, and lost by {by:?}");
        }
    }
    for purchase in evidence.log.purchases.iter().filter(|it| matches!(it.result, Sale::Rejected)) {
        let id = purchase.id;
        let is_wrong = evidence.log.contests.get(&id).is_some_and(|it| it.lie.is_some());
        let fell = evidence.dossier_of(&id).and_then(Dossier::settlement);
        let holds = is_wrong || fell.is_some_and(|it| it.status == Status::Overturned);
        require!(finding, holds, "{id} is right, and its user rejected it");
    }
}

/// Whether some watcher was under no fault from the answer's first challenge until `until_us`.
fn has_live_watcher(evidence: &Evidence, dossier: &Dossier, until_us: Micros) -> bool {
    let from_us = dossier.attempts.first().map_or(Micros::MIN, |it| it.batch.span.sent_us);
    evidence.watchers().any(|watcher| {
        let mut absences = evidence.absences_of_party(watcher);
        absences.all(|it| it.until_us < from_us || it.from_us > until_us)
    })
}

/// A wrong answer is overturned if a watcher was to challenge it, whatever anyone else did.
pub fn wrong_falls(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in evidence.answers.iter().filter(|(_, dossier)| dossier.is_wrong()) {
        let mut watchers = dossier.contest.iter().flat_map(|contest| &contest.watchers);
        if watchers.any(|watcher| evidence.is_protected(watcher)) {
            let status = dossier.settlement().map_or(Status::Pending, |it| it.status);
            let holds = status == Status::Overturned;
            require!(finding, holds, "answer {answer} is wrong, and ended {status:?}");
        }
    }
}

/// No game outlasts the bound that the graph and the step counts set, and none is left open.
pub fn rounds(evidence: &Evidence, finding: &mut Finding) {
    let arity = u64::from(evidence.settings.arity.max(2));
    let rounds = |counts: [u32; 3], arity: u64| -> u32 {
        let depth = |count: u32| u64::from(count).saturating_sub(1).checked_ilog(arity);
        counts.map(|count| depth(count).map_or(0, |it| it + 1)).iter().sum()
    };
    // Above 120 the arity is only a limit. A game is as wide as 64, unless more saves the server a move.
    let most_rounds = |counts| match arity {
        ..=120 => rounds(counts, arity),
        _ => rounds(counts, 64).min(rounds(counts, arity) | 1),
    };
    for (answer, dossier) in &evidence.answers {
        let Some(contest) = dossier.contest else { continue };
        let counts =
            [contest.positions, evidence.history.run.nodes_per_position, contest.most_steps];
        // Each round is one move, and the pick of the last step is another.
        let bound = most_rounds(counts) + 1;
        let tree = Tree::of(evidence.log, dossier);
        let made = sightings(dossier).filter_map(|sighting| tree.depth(sighting.assertion));
        for moves in made.chain(dossier.games().map(|game| game.moves)) {
            require!(
                finding,
                moves <= bound,
                "a game on answer {answer} had {moves} of {bound} moves"
            );
        }
    }
    if let Some(open) = evidence.log.overviews.last().map(|totals| totals.open_games) {
        require!(finding, open == 0, "{open} games never ended");
    }
}
