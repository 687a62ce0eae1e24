use std::sync::Arc;

use tollgate_protocol::{
    Bisection, By, Event, GameParams, Interval, NodeIndex, PendingMove, Query, Refusal, Reply,
    Root, Side, Status, StepIndex, Transaction, Verdict,
};
use tollgate_rules::MemoryStore;
use tollgate_vm::{Stage, StepBound, entry_root, halted_root};

use crate::harness::*;
use crate::toy::{LENGTHS, NODES, Run, TOY};

fn every_step() -> impl Iterator<Item = (u32, u32)> {
    let steps = |node| 0..TOY.manifest.graph.steps(NodeIndex(node));
    (0..NODES).flat_map(move |node| steps(node).map(move |step| (node, step)))
}

/// Attack 2 too: most of these nodes halt before their last step, and the rest is padding.
#[test]
fn whoever_lies_at_any_step_loses_at_that_step_within_the_round_bound() {
    let honest = Run::honest();
    for ((node, step), arity) in every_step().zip([2, 3, 32].into_iter().cycle()) {
        let mut room = Harness::with(GameParams { arity, ..SETTINGS }, 5);
        let lie = Run::lying(node, step);
        for (server, challenger, winner) in
            [(&lie, &honest, Side::Challenger), (&honest, &lie, Side::Server)]
        {
            let answer = room.sell(server);
            room.challenge(WATCHER, answer);
            room.play_out(answer, &[(SERVER, server), (WATCHER, challenger)]);
            let game = room.answer(answer).games.items[0];
            assert_eq!(game.verdict, Some(Verdict { winner, by: By::Step }));
            assert_eq!(game.interval.lone_step(), Some((NodeIndex(node), StepIndex(step))));
            assert!(game.rounds <= Bisection::new(&TOY.manifest.graph, arity).round_bound(LENGTHS));
        }
    }
}

/// Attack 1.
#[test]
fn the_judge_derives_the_ends_of_both_phases() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(6, 20));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let node = NodeIndex(6);
    let own_choice = Interval::Steps { node, start: StepIndex(0), end: StepIndex(2) };
    let roots = Arc::from([Root::from([0; 32])]);
    let forged = Transaction::Dissect { answer, interval: own_choice, roots };
    assert_eq!(room.refusal(SERVER, &forged), Refusal::OutOfTurn);
    let step = StepIndex(0);
    let early = Transaction::Prove { answer, node, step, proof: honest.prove(node, step) };
    assert_eq!(room.refusal(WATCHER, &early), Refusal::OutOfTurn);

    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    let rounds = ask!(room, GameHistory { answer, challenger: WATCHER.key() }).unwrap().rounds;
    assert_eq!(rounds[0].agreed, TOY.manifest.image.start_root(&crate::toy::task()));
    assert_eq!(rounds[0].disputed, room.answer(answer).receipt.root);
    let two = rounds.iter().position(|round| matches!(round.interval, Interval::Steps { .. }));
    let (last_of_one, first_of_two) = (rounds[two.unwrap() - 1], rounds[two.unwrap()]);
    let posted = lie.roots(Bisection::new(&TOY.manifest.graph, 4), last_of_one.interval);
    let end = StepIndex(TOY.manifest.graph.steps(node));
    assert_eq!(first_of_two.interval, Interval::Steps { node, start: step, end });
    assert_eq!(first_of_two.agreed, entry_root(node, posted[1]));
    assert_eq!(first_of_two.disputed, halted_root(posted[2]));
}

#[test]
fn one_dissection_serves_every_game_and_the_first_win_ends_them_all() {
    let mut room = Harness::with(SETTINGS, 53);
    let (honest, lie) = (Run::honest(), Run::lying(9, 9));
    let answer = room.sell(&lie);
    let mut players = vec![(SERVER, &lie)];
    for watcher in (3..53).map(Party) {
        room.challenge(watcher, answer);
        players.push((watcher, &honest));
    }
    room.play_out(answer, &players);
    let games = room.answer(answer).games.items;
    assert!(games.iter().all(|game| game.verdict.unwrap().winner == Side::Challenger));
    let events = room.rules.events();
    let dissections = events.iter().filter(|event| matches!(event, Event::Dissected { .. }));
    assert_eq!((games.len(), dissections.count()), (50, games[0].rounds.into()));
    room.assert_at_rest();
}

/// Attack 9.
#[test]
fn an_accomplice_who_loses_first_shields_nothing() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(2, 12));
    let answer = room.sell(&lie);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &lie), (RIVAL, &lie)]);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().winner, Side::Server);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert_eq!(room.verdict(RIVAL, answer).unwrap().winner, Side::Server);
}

/// Attack 11.
#[test]
fn anyone_may_prove_the_step_and_a_bad_proof_changes_nothing() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(5, 15));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let right = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    let Transaction::Prove { node, step, ref proof, .. } = right else { unreachable!() };
    for proof in [Arc::from(&proof[1..]), Arc::from([]), lie.prove(node, StepIndex(16))] {
        let bad = Transaction::Prove { answer, node, step, proof };
        assert_eq!(room.refusal(WATCHER, &bad), Refusal::BadProof);
    }
    room.must(STRANGER, right.clone());
    assert_eq!(room.verdict(WATCHER, answer).unwrap().winner, Side::Challenger);
    assert_eq!(room.refusal(WATCHER, &right), Refusal::Settled(Status::Overturned(By::Step)));
}

#[test]
fn a_step_that_has_been_upheld_defeats_later_games_at_once() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(5, 15));
    let answer = room.sell(&honest);
    for party in [RIVAL, WATCHER] {
        room.challenge(party, answer);
        room.play_out(answer, &[(SERVER, &honest), (party, &lie)]);
        assert_eq!(
            room.verdict(party, answer),
            Some(Verdict { winner: Side::Server, by: By::Step })
        );
        assert_eq!(room.refusal(party, &Transaction::challenge(answer)), Refusal::GameOver);
    }
}

/// Attack 8.
#[test]
fn a_move_counts_only_where_it_was_made_for() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(17, 0));
    let answer = room.sell(&lie);
    let pick = |round, segment| Transaction::Pick { answer, round, segment };
    assert_eq!(room.refusal(WATCHER, &pick(0, 0)), Refusal::OutOfTurn);
    room.challenge(WATCHER, answer);
    assert_eq!(room.refusal(WATCHER, &Transaction::challenge(answer)), Refusal::Repeated);
    assert_eq!(room.refusal(WATCHER, &pick(0, 0)), Refusal::OutOfTurn);

    let dissection = room.next_move(SERVER, answer, &lie).unwrap();
    let Transaction::Dissect { interval, ref roots, .. } = dissection else { unreachable!() };
    let with = |roots: &[Root]| Transaction::Dissect { answer, interval, roots: roots.into() };
    assert_eq!(room.refusal(RIVAL, &dissection), Refusal::OutOfTurn);
    assert!(matches!(room.refusal(SERVER, &with(&roots[1..])), Refusal::Malformed(_)));
    room.must(SERVER, dissection.clone());
    assert_eq!(room.refusal(SERVER, &dissection), Refusal::Repeated);
    assert_eq!(room.refusal(SERVER, &with(&[roots[1], roots[0]])), Refusal::OutOfTurn);

    assert_eq!(room.refusal(RIVAL, &pick(0, 2)), Refusal::OutOfTurn);
    assert!(matches!(room.refusal(WATCHER, &pick(0, 3)), Refusal::Malformed(_)));
    assert_eq!(room.next_move(WATCHER, answer, &honest), Some(pick(0, 2)));
    room.must(WATCHER, pick(0, 2));
    room.make_move(SERVER, answer, &lie);
    assert_eq!(room.refusal(WATCHER, &pick(0, 2)), Refusal::Repeated);
    assert_eq!(room.refusal(WATCHER, &pick(0, 1)), Refusal::OutOfTurn);
    assert_eq!(room.refusal(WATCHER, &pick(2, 0)), Refusal::OutOfTurn);
}

#[test]
fn the_longest_game_at_any_arity_stays_within_its_reserve_and_remembers_every_pick() {
    let mut manifest = TOY.manifest.clone();
    let nodes = vec![StepBound { base: u32::MAX - 1, per_position: 0 }];
    (manifest.context, manifest.graph.stages) = (6, vec![Stage { repeat: u32::MAX / 6, nodes }]);
    let honest = Run::honest();
    for arity in 2..=GameParams::MAX_ARITY {
        let settings = GameParams { arity, ..SETTINGS };
        let mut room = Harness::for_model(&manifest, MemoryStore::default(), settings, 4);
        let (bisection, answer) = (Bisection::new(&manifest.graph, arity), room.sell(&honest));
        room.challenge(WATCHER, answer);
        let mut picks = vec![];
        while let Some(PendingMove { interval, round, .. }) =
            room.pending_moves(SERVER, answer).pop()
        {
            let roots = bisection.cuts(interval).map(|_| Root::from([0; 32])).collect();
            room.must(SERVER, Transaction::Dissect { answer, interval, roots });
            picks.push(Transaction::Pick {
                answer,
                round,
                segment: bisection.segments(interval) - 1,
            });
            room.must(WATCHER, picks[usize::from(round)].clone());
        }
        assert!(picks.iter().all(|pick| room.transact(WATCHER, pick) == Err(Refusal::Repeated)));
        room.wait(SETTINGS.challenge_window_ms);
        room.assert_at_rest();
    }
}

#[test]
fn overturning_thousands_of_games_is_spread_over_ticks() {
    let mut room = Harness::with(SETTINGS, 5003);
    let (honest, lie) = (Run::honest(), Run::lying(0, 0));
    let answer = room.sell(&lie);
    let crowd = || (3..5003).map(Party);
    let repaid =
        |room: &Harness| crowd().filter(|&party| room.account(party).funds.locked.0 == 0).count();
    crowd().for_each(|party| room.challenge(party, answer));
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    room.must(WATCHER, proof);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert!(repaid(&room) <= 128 && room.rules.has_deferred());
    room.restart();
    room.rules.tick(0);
    assert!(repaid(&room) <= 128 + 256);
    room.wait(0);
    room.assert_at_rest();
}

#[test]
fn the_story_of_a_game_has_the_proof_that_decided_it_also_after_a_restart() {
    let (mut room, honest, lie) = (Harness::new(), Run::honest(), Run::lying(9, 20));
    let answer = room.sell(&lie);
    let shown = |room: &Harness| {
        ask!(room, GameHistory { answer, challenger: WATCHER.key() }).unwrap().proof
    };
    room.challenge(WATCHER, answer);
    let transaction = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    assert_eq!(shown(&room), None);
    room.must(WATCHER, transaction.clone());
    room.restart();
    let Transaction::Prove { proof, .. } = transaction else { panic!("the last move is a proof") };
    assert_eq!(shown(&room), Some(proof));
}
