//! However the dishonest side plays, it loses.

use tollgate_adversary::{Cheat, Lie, Mob, Play, Plot};
use tollgate_model::Engine;
use tollgate_protocol::{By, Side, Verdict};

use crate::table::{ARITIES, TINY, Table};

/// What decides a game against `play`.
fn end(play: Play) -> By {
    match play {
        Play::Prompt | Play::LastMoment | Play::Scatter | Play::Throw | Play::Vary => By::Step,
        Play::Garbage | Play::Silent => By::Timeout,
    }
}

#[test]
fn an_honest_challenger_beats_every_lie_in_every_play() {
    for arity in ARITIES {
        let mut table = Table::new(arity);
        table.task.stop = vec![table.assignment().truth().output[2]];
        let plots = Lie::ALL.into_iter().flat_map(|lie| Play::ALL.map(|play| Plot { lie, play }));
        for (seed, plot) in (0..).zip(plots) {
            let right_root = table.sell_truth().transcript.root;
            let sales = (seed * 100..).filter_map(|seed| table.cheat(seed, plot).ok());
            // Some draws of this lie put the other tokens only in the stream, for the user to catch.
            let (mut sale, _) = { sales }
                .find(|(sale, _)| plot.lie != Lie::Output || sale.transcript.root != right_root)
                .unwrap();
            let verdict = table.watch(&mut sale).verdict;
            assert_eq!(verdict.winner, Side::Challenger, "{plot:?} at arity {arity}");
            assert_eq!(verdict.by, end(plot.play), "{plot:?} at arity {arity}");
        }
    }
}

#[test]
fn an_honest_server_beats_false_challengers_in_every_play() {
    for arity in ARITIES {
        let mut table = Table::new(arity);
        let mut sale = table.sell_truth();
        let mob = Mob::new(Cheat::new(Engine::single_threaded(TINY.clone()), 5, |_, _| None));
        for play in Play::ALL {
            let mut subgames = Vec::new();
            for member in 0..6 {
                let name = format!("{play:?} {member}");
                let mut attacker = table.duellist(&name, mob.clone(), &sale.transcript, play);
                mob.enrol(attacker.identity.key(), sale.transcript.answer, play);
                let game = table.play(&mut sale, &mut attacker);
                assert_eq!(game.verdict, Verdict { winner: Side::Server, by: end(play) }, "{name}");
                subgames.push(game.end);
            }
            subgames.dedup();
            assert_eq!(
                subgames.len() > 1,
                matches!(play, Play::Scatter | Play::Silent),
                "{play:?}"
            );
        }
    }
}

#[test]
fn garbage_at_any_turn_changes_nothing() {
    let mut table = Table::new(32);
    let (mut sale, _) = table.cheat(3, Plot { lie: Lie::Anywhere, play: Play::Prompt }).unwrap();
    let mut watcher = table.watcher(&sale);
    let (bisection, transcript) = (table.bisection(), &sale.transcript);
    let (arena, answer) = (&mut table.arena, transcript.answer);
    arena.transact(&watcher.identity, tollgate_protocol::Transaction::challenge(answer)).unwrap();
    while let Some(own) = arena.pending_moves(watcher.identity.key(), answer).pop() {
        let (party, pending_move) =
            match arena.pending_moves(sale.server.identity.key(), answer).pop() {
                Some(owed) => (&mut sale.server, owed),
                None => (&mut watcher, own),
            };
        let due = tollgate_player::respond(bisection, party.trace.as_mut(), &pending_move).unwrap();
        arena.litter(&party.identity, &due);
        assert_eq!(
            arena.pending_moves(party.identity.key(), answer),
            std::slice::from_ref(&pending_move)
        );
        assert_eq!(arena.take_turn(transcript, party, &pending_move), Some(due));
    }
    let verdict = arena.story(answer, watcher.identity.key()).unwrap().game.verdict;
    assert_eq!(verdict, Some(crate::table::OVERTURNED));
}
