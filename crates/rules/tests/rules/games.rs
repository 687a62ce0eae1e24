use tollgate_protocol::{
    AssertionNo, Bisection, By, Dissection, Effect, Event, Fingerprint, GameParams, Interval, Move,
    NodeIndex, Query, Refusal, Reply, Side, Span, Status, StepIndex, StepProof, Transaction,
    Verdict,
};
use tollgate_rules::MemoryStore;
use tollgate_vm::{Stage, StepBound};

use crate::harness::*;
use crate::made_up::{Charade, Place};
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
            assert!(game.moves < Bisection::new(&TOY.manifest.graph, arity).move_bound(LENGTHS));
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
    let step = StepIndex(0);
    for assertion in [0, 1, 2].map(AssertionNo) {
        let early = Transaction::Prove { answer, assertion, proof: honest.prove(node, step) };
        assert_eq!(room.refusal(WATCHER, &early), Refusal::OutOfTurn);
    }

    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    let rounds = ask!(room, GameHistory { answer, challenger: WATCHER.key() }).unwrap().rounds;
    let start_root = TOY.manifest.image.start_root(&crate::toy::task());
    let claimed = room.answer(answer).receipt.root;
    assert_eq!(rounds[0].span, Span::of_run(NodeIndex(NODES), start_root, claimed));
    let two = rounds.iter().position(|round| matches!(round.span.interval, Interval::Steps { .. }));
    let (last_of_one, first_of_two) = (rounds[two.unwrap() - 1], rounds[two.unwrap()]);
    let dissector = if last_of_one.side == Side::Server { &lie } else { &honest };
    let posted = dissector.fingerprints(room.bisection(), last_of_one.span.interval);
    let end = StepIndex(TOY.manifest.graph.steps(node));
    let interval = Interval::Steps { node, start: step, end };
    assert_eq!(first_of_two.span, Span { interval, start: posted[1], end: posted[2] });
    assert_eq!(first_of_two.end_asserted_by, last_of_one.side);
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
    let dissections = events.iter().filter(|event| matches!(event, Event::Asserted { .. }));
    assert_eq!((games.len(), dissections.count()), (50, 1 + usize::from(games[0].moves)));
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
    let Transaction::Prove { assertion, ref proof, .. } = right else { unreachable!() };
    let with_bytes = |bytes: &[u8]| Box::new(StepProof::new(proof.step, bytes.into()));
    for proof in [
        with_bytes(&proof.bytes.stored()[1..]),
        with_bytes(&[]),
        lie.prove(NodeIndex(5), StepIndex(16)),
    ] {
        let bad = Transaction::Prove { answer, assertion, proof };
        assert_eq!(room.refusal(WATCHER, &bad), Refusal::BadProof);
    }
    room.must(STRANGER, right.clone());
    assert_eq!(room.verdict(WATCHER, answer).unwrap().winner, Side::Challenger);
    assert_eq!(room.refusal(WATCHER, &right), Refusal::Settled(Status::Overturned(By::Step)));
}

#[test]
fn a_challenger_that_has_lost_a_step_gets_no_other_game() {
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
        let again = Transaction::ChallengeAgain { answer, refunds: false, serial: 1 };
        assert_eq!(room.refusal(party, &again), Refusal::GameOver);
    }
}

/// Attack 8.
#[test]
fn a_move_counts_only_where_it_was_made_for() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(17, 0));
    let answer = room.sell(&lie);
    let reply = |to, segment, stated: &[Fingerprint]| {
        let dissection = Dissection::Stated(stated.into());
        Transaction::Move(Move { answer, reply_to: AssertionNo(to), segment, dissection })
    };
    let whole = room.bisection().whole(LENGTHS);
    let stated = lie.fingerprints(room.bisection(), whole);
    let own = honest.fingerprints(room.bisection(), room.bisection().segment(whole, 2).unwrap());
    assert_eq!(room.refusal(WATCHER, &reply(0, 0, &stated)), Refusal::OutOfTurn);
    room.challenge(WATCHER, answer);
    assert_eq!(room.refusal(WATCHER, &Transaction::challenge(answer)), Refusal::Repeated);
    for to in 0..3 {
        assert_eq!(room.refusal(WATCHER, &reply(to, 0, &stated)), Refusal::OutOfTurn);
    }

    let dissection = reply(1, 0, &stated);
    assert_eq!(room.next_move(SERVER, answer, &lie), Some(dissection.clone()));
    assert_eq!(room.refusal(RIVAL, &dissection), Refusal::OutOfTurn);
    assert!(matches!(room.refusal(SERVER, &reply(1, 0, &stated[1..])), Refusal::Malformed(_)));
    assert!(matches!(room.refusal(SERVER, &reply(1, 1, &stated)), Refusal::Malformed(_)));
    room.must(SERVER, dissection.clone());
    assert_eq!(room.refusal(SERVER, &dissection), Refusal::Repeated);
    assert_eq!(room.refusal(SERVER, &reply(1, 0, &[stated[1], stated[0]])), Refusal::OutOfTurn);

    assert_eq!(room.refusal(RIVAL, &reply(2, 2, &own)), Refusal::OutOfTurn);
    assert!(matches!(room.refusal(WATCHER, &reply(2, 3, &own)), Refusal::Malformed(_)));
    assert_eq!(room.next_move(WATCHER, answer, &honest), Some(reply(2, 2, &own)));
    room.must(WATCHER, reply(2, 2, &own));
    room.make_move(SERVER, answer, &lie);
    assert_eq!(room.refusal(WATCHER, &reply(2, 2, &own)), Refusal::Repeated);
    assert_eq!(room.refusal(WATCHER, &reply(2, 1, &own)), Refusal::OutOfTurn);
    assert_eq!(room.refusal(WATCHER, &reply(5, 0, &own)), Refusal::OutOfTurn);
}

#[test]
fn a_move_may_name_a_dissection_that_has_been_stated_even_if_its_assertion_has_died() {
    let mut room = Harness::with(SETTINGS, 6);
    let (honest, lie) = (Run::honest(), Run::lying(17, 0));
    let answer = room.sell(&lie);
    [RIVAL, WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
    room.make_move(SERVER, answer, &lie);
    let Some(Transaction::Move(stated)) = room.next_move(RIVAL, answer, &honest) else { panic!() };
    let dissection = Dissection::Named(stated.dissection.hash());
    let named = Transaction::Move(Move { dissection, ..stated.clone() });
    assert_eq!(room.refusal(WATCHER, &named), Refusal::UnknownDissection);
    room.must(RIVAL, Transaction::Move(stated));
    assert_eq!(room.refusal(RIVAL, &named), Refusal::Repeated);
    let backed = |no, ahead| Effect::Backed { assertion: AssertionNo(no), ahead };
    assert_eq!(room.must(WATCHER, named.clone()), backed(3, 1));

    room.make_move(SERVER, answer, &lie);
    room.wait_until(room.deadline(WATCHER, answer));
    room.challenge(Party(5), answer);
    room.wait(1);
    room.restart();
    assert_eq!(room.overview().counts.open_games, 1);
    assert_eq!(room.must(Party(5), named), backed(5, 0));
    room.play_out(answer, &[(SERVER, &lie), (Party(5), &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    room.assert_at_rest();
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
        let bisection = Bisection::new(&manifest.graph, arity).fitted_to(LENGTHS);
        let answer = room.sell(&honest);
        room.challenge(WATCHER, answer);
        let mut moves = vec![];
        let mut make = |party, made: Transaction| {
            moves.push((party, made.clone()));
            room.must(party, made)
        };
        let mut charade = Charade::new(bisection, answer);
        let mut at = charade.defend(Place::of_challenge(bisection.whole(LENGTHS)), &mut make);
        while !at.is_step() {
            at = charade.pick(WATCHER, at, at.segments - 1, &mut make);
            at = charade.defend(at, &mut make);
        }
        let demands = moves.iter().filter(|(party, _)| *party == SERVER).count() as u64;
        assert!(demands <= bisection.defender_move_bound(LENGTHS).into());
        let fees = room.answer(answer).games.items[0].fees;
        assert_eq!(room.overview().burned, fees);
        assert!(fees.0.is_multiple_of(demands));
        assert!(
            moves.iter().all(|(party, it)| room.transact(*party, it) == Err(Refusal::Repeated))
        );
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
    assert_eq!(shown(&room), Some(proof.bytes));
}
