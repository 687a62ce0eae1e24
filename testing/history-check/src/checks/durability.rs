//! What the judge has acknowledged stays so.

use std::collections::BTreeMap;

use crate::dossier::Dossier;
use crate::evidence::Evidence;
use crate::finding::{Finding, require};
use crate::line::{AssertionNo, Deed, Demand, Game, GameId, News, Refusal, Reply, Side, Verdict};
use crate::time::Micros;
use crate::tree::{Tree, sightings};

/// One number has one receipt, one id has one number, and a receipt is for what was claimed. Three replicas
/// sign it, under the one root that its entry has.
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
    for event in evidence.log.event_batches.iter().flat_map(|it| &it.events) {
        let News::Noted { notes } = &event.news else { continue };
        for (answer, id) in notes {
            if let Some(receipt) = evidence.answers.get(answer).and_then(|it| it.receipt()) {
                require!(
                    finding,
                    receipt.id.starts_with(*id),
                    "the feed has {id:016x} as answer {answer}"
                );
            }
        }
    }
    let mut roots = BTreeMap::new();
    for attempt in evidence.attempts() {
        if let Some(certificate) = &attempt.transaction.certificate {
            let (entry, signers) = (certificate.entry, &certificate.signers);
            require!(finding, signers.range(..5).count() >= 3, "{signers:?} signed entry {entry}");
            let root = *roots.entry(entry).or_insert(certificate.root);
            require!(finding, root == certificate.root, "entry {entry} has two roots of receipts");
            let is_its = attempt.batch.signer == Some(certificate.server);
            require!(finding, is_its, "a receipt of entry {entry} names another server");
        }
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
    /// The fewest moves that a read may show from then on.
    moves: u32,
    /// An assertion that it has come to. On any branch, the number of its newest only grows.
    reached: Option<AssertionNo>,
    verdict: Option<Verdict>,
}

/// No read shows a game as less far on than anyone had been told before the read was sent, or with
/// another verdict.
pub fn moves_survive(evidence: &Evidence, finding: &mut Finding) {
    let end_us = evidence.history.end_us;
    for (answer, dossier) in &evidence.answers {
        let facts = facts(evidence, dossier);
        let mut hold = |games: &BTreeMap<GameId, Game>, is_all: bool, read_us| {
            let due = if is_all { Vec::from_iter(facts.keys()) } else { games.keys().collect() };
            for id in due {
                let seen = games.get(id).map(|game| (game.moves, game.verdict()));
                let earlier = facts[id].iter().filter(|fact| fact.told_us < read_us);
                let newest = games.get(id).and_then(|game| game.newest);
                for Fact { told_us, moves, reached, verdict } in earlier {
                    if let Some((newest, reached)) = newest.zip(*reached) {
                        require!(
                            finding,
                            newest >= reached,
                            "{id} on answer {answer} was at assertion {reached} at {told_us} us, \
                             and back at {newest} at {read_us} us"
                        );
                    }
                    require!(
                        finding,
                        seen.is_some_and(
                            |it| it.0 >= *moves && (verdict.is_none() || it.1 == *verdict)
                        ),
                        "{id} on answer {answer} had {moves} moves and verdict {verdict:?} at \
                         {told_us} us, and was read as {seen:?} at {read_us} us"
                    );
                }
            }
        };
        for (span, view) in &dossier.views {
            let games = view.games.iter().map(|game| (game.id, *game)).collect();
            hold(&games, view.lists_every_game(), span.sent_us);
        }
        if let Some(games) = dossier.last_games(end_us) {
            hold(&games, true, end_us);
        }
    }
}

fn facts(evidence: &Evidence, dossier: &Dossier) -> BTreeMap<GameId, Vec<Fact>> {
    let tree = Tree::of(evidence.log, dossier);
    let is_recorded = dossier.games().all(|game| {
        Some(game.id.party) == dossier.server() || evidence.is_fully_recorded(&game.id.party)
    });
    // A read counts the moves to a game's newest assertion. Against the server alone, that only goes deeper.
    // With volunteers a game has several branches, and a newer assertion may be on a shorter one.
    let least_from = |moves: u32, after: Option<AssertionNo>| match after {
        _ if !tree.has_volunteers => moves,
        Some(after) if is_recorded => {
            tree.least_depth_after(after).map_or(moves, |depth| moves.min(depth.max(1)))
        }
        _ => moves.min(1),
    };
    let mut facts = BTreeMap::<_, Vec<_>>::new();
    let mut add = |game, told_us, moves, reached, verdict| {
        facts.entry(game).or_default().push(Fact { told_us, moves, reached, verdict });
    };
    for attempt in dossier.attempts.iter().filter(|attempt| attempt.is_acknowledged()) {
        if let Some(game) = tree.game_of(attempt).filter(|game| !tree.may_be_the_servers(game)) {
            let moves = match attempt.transaction.deed {
                Deed::Move { reply_to, .. } => least_from(
                    tree.depth(reply_to).map_or(1, |depth| depth + 1),
                    attempt.transaction.backs.or(Some(reply_to)),
                ),
                _ => 0,
            };
            add(game, attempt.batch.span.returned_us, moves, attempt.transaction.backs, None);
        }
    }
    for (event_batch, news) in &dossier.news {
        if let News::Dismissed { game, by } = news
            && !tree.may_be_the_servers(game)
        {
            let verdict = Verdict::WonBy(game.side.opponent(), Some(*by));
            add(*game, event_batch.returned_us, 0, None, Some(verdict));
        }
    }
    for (span, view) in &dossier.views {
        for game in &view.games {
            let moves = least_from(game.moves, None);
            add(game.id, span.returned_us, moves, game.newest, game.verdict());
        }
    }
    // An answer can be read thousands of times; only the first telling of each fact matters.
    for facts in facts.values_mut() {
        facts.sort_by_key(|fact| fact.told_us);
        facts.dedup_by_key(|fact| (fact.moves, fact.reached, fact.verdict));
    }
    facts
}

/// A move that takes effect a second time had been forgotten in between, and so had an assertion whose
/// number goes to another. Reads do not show the server's moves, so this is how the loss of one comes to light.
pub fn once_only(evidence: &Evidence, finding: &mut Finding) {
    for (answer, dossier) in &evidence.answers {
        let tree = Tree::of(evidence.log, dossier);
        let mut accepted = BTreeMap::new();
        for attempt in dossier.attempts.iter().filter(|attempt| attempt.is_accepted()) {
            let Some(signer) = attempt.batch.signer else { continue };
            let deed = &attempt.transaction.deed;
            let span = attempt.batch.span;
            let turn = match *deed {
                Deed::Challenge { serial, .. } => Turn::Enter(Side::Challenger, serial),
                Deed::Volunteer { contest, .. } => Turn::Enter(Side::Server, contest),
                Deed::Move { reply_to, .. } if !tree.has_played_again(&signer) => {
                    Turn::Reply(reply_to, 0)
                }
                Deed::Move { reply_to, .. } => {
                    let Some(game) = tree.game_of(attempt) else { continue };
                    Turn::Reply(reply_to, game.serial)
                }
                _ => continue,
            };
            // Two copies that are in flight together may be told the same.
            let (first, first_span) = *accepted.entry((signer, turn)).or_insert((deed, span));
            let is_same = first == deed && first_span.overlaps(span);
            let at = span.sent_us;
            require!(finding, is_same, "{deed:?} took effect at {at} us after {first:?}");
        }
        let mut assertions = BTreeMap::new();
        for sighting in sightings(dossier) {
            let number = sighting.assertion;
            let is_same = *assertions.entry(number).or_insert(sighting.reply) == sighting.reply;
            require!(finding, is_same, "answer {answer} has had two assertions numbered {number}");
        }
        let mut deadlines = BTreeMap::<_, Vec<_>>::new();
        for demand in dossier.demands() {
            let Demand { party, standbys, assertion, deadline_ms, .. } = *demand;
            let heard = deadlines.entry((party, standbys, assertion)).or_default();
            if !heard.contains(&deadline_ms) {
                heard.push(deadline_ms);
            }
            require!(
                finding,
                heard.len() <= tree.games_of(&party),
                "{party}'s move at assertion {assertion} of answer {answer} was demanded twice"
            );
        }
    }
}

/// What a party can do only once on an answer. The last number is its game's serial.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Enter(Side, u32),
    Reply(AssertionNo, u32),
}
