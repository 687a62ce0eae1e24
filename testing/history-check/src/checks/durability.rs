//! What the judge has acknowledged stays so.

use std::collections::BTreeMap;

use crate::dossier::Dossier;
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{AnswerNo, By, Deed, Game, Name, News, Refusal, Reply, Side};
use crate::time::{Micros, Span};

/// One number has one receipt, one id has one number, and a receipt is for what was claimed.
pub fn receipts_agree(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in &evidence.answers {
        let Some(first) = dossier.receipt() else { continue };
        for (_, receipt) in &dossier.receipts {
            require!(finding, *receipt == first, "answer {answer} has two different receipts");
        }
        let other = evidence.numbers[&first.id];
        require!(finding, other == *answer, "{} is both answer {answer} and {other}", first.id);
        for (_, news) in &dossier.news {
            if let News::Claimed { id } = news {
                require!(finding, *id == first.id, "the feed has {id} as answer {answer}");
            }
        }
    }
    for attempt in evidence.attempts() {
        if let (Deed::Claim { id, root }, Some(receipt)) =
            (&attempt.transaction.deed, &attempt.transaction.receipt)
        {
            let is_for_it = (**id, **root) == (receipt.id, receipt.root);
            require!(finding, is_for_it, "claim {id} got the receipt of something else");
        }
    }
}

/// Once anyone knows of a claim, no replica denies it, and it is there at the end.
pub fn claims_survive(evidence: &Evidence, finding: &mut Finding) {
    let (log, end_us) = (evidence.log, evidence.history.end_us);
    for read in log.reads.iter().filter(|read| !matches!(read.result, Reply::Unavailable)) {
        let Some(answer) = read.answer.or_else(|| evidence.numbers.get(&read.id?).copied()) else {
            continue;
        };
        let is_denied = matches!(read.result, Reply::Missing)
            && evidence.answers.get(&answer).is_some_and(|it| is_known(it, read.span.sent_us));
        let (replica, at) = (read.replica, read.span.sent_us);
        require!(finding, !is_denied, "replica {replica} denied answer {answer} at {at} us");
    }
    for (answer, dossier) in &evidence.answers {
        for attempt in &dossier.attempts {
            if attempt.refusal() == Some(Refusal::UnknownAnswer) {
                let at = attempt.batch.span.sent_us;
                require!(finding, !is_known(dossier, at), "answer {answer} was unknown at {at} us");
            }
        }
    }
    for receipt in log.bought().map(|(_, receipt)| receipt).chain(&log.backlog) {
        let answer = receipt.answer;
        let is_there = evidence.answers[&answer].last_views(end_us).next().is_some();
        require!(finding, is_there, "answer {answer} has a receipt, and was not found at the end");
    }
    // This speaks for the answers that were not read back.
    let newest = evidence.answers.iter().rfind(|(_, dossier)| is_known(dossier, end_us));
    if let (Some((answer, _)), Some(totals)) = (newest, log.overviews.first()) {
        let (claimed, holds) = (totals.claimed, totals.claimed > *answer);
        require!(finding, holds, "answer {answer} is not among the {claimed} at the end");
    }
}

fn is_known(dossier: &Dossier, at_us: Micros) -> bool {
    dossier.known_us().is_some_and(|known_us| known_us < at_us)
}

/// Something that a client was told of a game, and that every later read must therefore show.
#[derive(Clone, Copy)]
struct Fact {
    told_us: Micros,
    rounds: u32,
    verdict: Option<(Side, Option<By>)>,
}

/// No read shows a game as less far on than anyone had been told before the read was sent.
pub fn moves_survive(evidence: &Evidence, finding: &mut Finding) {
    let end_us = evidence.history.end_us;
    for (&answer, dossier) in &evidence.answers {
        let facts = facts(dossier);
        let mut hold = |games: &BTreeMap<Name, Game>, is_all: bool, read: Span| {
            let due = if is_all { Vec::from_iter(facts.keys()) } else { games.keys().collect() };
            for challenger in due {
                let (game, facts) = (games.get(challenger), &facts[challenger]);
                let resumes = dossier.resumptions().any(|it| {
                    it.batch.signer == Some(*challenger)
                        && it.batch.span.sent_us <= read.returned_us
                });
                hold_game(finding, (answer, challenger), (game, resumes), facts, read.sent_us);
            }
        };
        for (span, view) in &dossier.views {
            let games = view.games.iter().map(|game| (game.challenger, *game)).collect();
            hold(&games, view.lists_every_game(), *span);
        }
        if let Some(games) = dossier.last_games(end_us) {
            hold(&games, true, Span { sent_us: end_us, returned_us: Micros::MAX });
        }
    }
}

fn facts(dossier: &Dossier) -> BTreeMap<Name, Vec<Fact>> {
    let mut facts = BTreeMap::<_, Vec<_>>::new();
    let mut add = |challenger, told_us, rounds, verdict| {
        facts.entry(challenger).or_default().push(Fact { told_us, rounds, verdict });
    };
    for attempt in dossier.attempts.iter().filter(|attempt| attempt.is_acknowledged()) {
        if let Some((challenger, rounds)) = attempt.progress() {
            add(challenger, attempt.batch.span.returned_us, rounds, None);
        }
    }
    for (event_batch, news) in &dossier.news {
        if let News::Dismissed { challenger, by } = news {
            add(*challenger, event_batch.returned_us, 0, Some((Side::Server, Some(*by))));
        }
    }
    for (span, view) in &dossier.views {
        for game in &view.games {
            add(game.challenger, span.returned_us, game.rounds, verdict(game));
        }
    }
    // An answer can be read thousands of times; only the first telling of each fact matters.
    for facts in facts.values_mut() {
        facts.sort_by_key(|fact| fact.told_us);
        facts.dedup_by(|later, kept| (later.rounds, later.verdict) == (kept.rounds, kept.verdict));
    }
    facts
}

fn verdict(game: &Game) -> Option<(Side, Option<By>)> {
    game.winner.map(|winner| (winner, game.by))
}

fn hold_game(
    finding: &mut Finding,
    (answer, challenger): (AnswerNo, &Name),
    (game, resumes): (Option<&Game>, bool),
    facts: &[Fact],
    read_us: Micros,
) {
    for Fact { told_us, rounds, verdict: told } in facts.iter().filter(|it| it.told_us < read_us) {
        let seen = game.map(|game| (game.rounds, verdict(game)));
        // Only its own challenger can have a lost game go on, if it timed out. That loss must still show.
        let resumes = resumes && game.is_some_and(|game| game.resumptions > 0);
        let told = &told.filter(|&it| !(resumes && it == (Side::Server, Some(By::Timeout))));
        require!(
            finding,
            seen.is_some_and(|seen| seen.0 >= *rounds && (told.is_none() || seen.1 == *told)),
            "{challenger}'s game on answer {answer} had {rounds} rounds and verdict {told:?} at \
             {told_us} us, and was read as {seen:?} at {read_us} us"
        );
    }
}

/// A move that takes effect a second time had been forgotten in between. Reads do not show
/// dissections, so this is how the loss of one comes to light.
pub fn once_only(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in &evidence.answers {
        let mut accepted = BTreeMap::new();
        for attempt in dossier.attempts.iter().filter(|attempt| attempt.is_accepted()) {
            let (deed, span) = (&attempt.transaction.deed, attempt.batch.span);
            let turn = match deed {
                Deed::Dissect { interval, .. } if attempt.is_lodged() => {
                    (attempt.batch.signer.map(|standby| (standby, 0)), Some(*interval))
                }
                Deed::Dissect { interval, .. } => (None, Some(*interval)),
                Deed::Challenge { .. } | Deed::Pick { .. } => (attempt.progress(), None),
                _ => continue,
            };
            // Two copies that are in flight together may be told the same.
            let (first, first_span) = *accepted.entry(turn).or_insert((deed, span));
            let is_same = first == deed && first_span.overlaps(span);
            require!(
                finding,
                is_same,
                "{deed:?} took effect at {} us after {first:?}",
                span.sent_us
            );
        }
        let mut deadlines = BTreeMap::new();
        for (interval, deadline_ms) in dossier.demands() {
            let is_same = *deadlines.entry(interval).or_insert(deadline_ms) == deadline_ms;
            require!(finding, is_same, "{interval:?} of answer {answer} was demanded twice");
        }
    }
}
