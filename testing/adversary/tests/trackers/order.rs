//! A game tracker asks for each move under the number that the judge gave it, and for no needless
//! move.

use std::iter;

use tollgate_adversary::made_up_reply;
use tollgate_player::{PartyNo, Request};
use tollgate_protocol::{
    AnswerNo, Bisection, Equivocation, Identity, PendingMove, Query, Reply, Scope, SequenceNo,
    SignedTokens, Transaction,
};

use crate::world::{Side, TINY, WINDOW_MS, World};
use crate::{step, watchers};

/// The server's first move, with fingerprints that mean nothing.
fn dissect(world: &mut World, answer: usize) {
    let bisection = Bisection::new(TINY.graph(), world.arena.genesis.settings.arity);
    let owed = world.arena.pending_moves(world.server.key(), world.transcripts[answer].answer);
    let transaction = made_up_reply(bisection, &owed[0], &mut world.rng);
    world.arena.transact(&world.server.clone(), transaction).unwrap();
}

/// Lets the time go by after which the first backup begins to work its moves out.
fn stand_still(world: &mut World, watcher: &mut Side) {
    let until = world.now().after(WINDOW_MS / 40);
    while world.now() < until {
        watcher.hear(&world.tick());
        watcher.tracker.handle_feed_time(world.now());
        watcher.tracker.handle_time(world.now());
    }
}

fn contradict(world: &mut World, answer: usize) {
    let (server, transcript) = (world.server.clone(), &world.transcripts[answer]);
    let excerpt =
        SignedTokens { id: transcript.id, start: 0, tokens: vec![transcript.output[0] + 1] };
    let excerpt = server.sign(world.arena.genesis.cluster, excerpt);
    let evidence =
        Equivocation::find(transcript.answer, &excerpt, &transcript.output, transcript.task.salt)
            .unwrap();
    world.arena.transact(&server, Transaction::Contradict(evidence.into())).unwrap();
}

fn pending_moves(world: &World, party: &Identity, scope: &Scope) -> Vec<PendingMove> {
    let query = Query::PendingMoves { party: party.key(), scope: scope.clone() };
    let Reply::PendingMoves(page) = world.arena.rules.query(&query) else { unreachable!() };
    page.items
}

/// Answers a lone party's queries, and gives its other requests.
fn requests(world: &World, side: &mut Side) -> Vec<Request> {
    let mut rest = vec![];
    while let Some(request) = side.tracker.poll_request() {
        match request {
            Request::Reread(party, scope) => {
                side.tracker.handle_pending_moves(
                    party,
                    &scope,
                    pending_moves(world, &side.parties[0], &scope),
                );
            }
            request => rest.push(request),
        }
    }
    rest
}

fn picks_asked_for(world: &World, side: &mut Side) -> Vec<(u64, Option<SequenceNo>)> {
    let pick = |request| match request {
        Request::Respond(_, pending_move) => Some((pending_move.answer.0, pending_move.sequence)),
        _ => None,
    };
    let mut picks: Vec<_> = requests(world, side).into_iter().filter_map(pick).collect();
    picks.sort_by_key(|&(_, sequence)| sequence);
    picks
}

/// A watcher whose challenges of every answer have been acknowledged.
fn in_play(world: &mut World) -> Side {
    let mut watcher = watchers(world, 1);
    watcher.challenge(&world.transcripts);
    watcher.step(world, &[]);
    watcher
}

#[test]
fn picks_have_the_same_order_by_the_feed_as_after_a_restart() {
    let mut world = World::new(0, 4, 0);
    let mut watcher = in_play(&mut world);
    [3, 1, 2, 0].into_iter().for_each(|answer| dissect(&mut world, answer));
    watcher.hear(&world.tick());
    let heard = picks_asked_for(&world, &mut watcher);
    assert_eq!(Vec::from_iter(heard.iter().map(|pick| pick.0)), [3, 1, 2, 0]);
    let mut restarted = watchers(&mut world, 1);
    assert_eq!(picks_asked_for(&world, &mut restarted), heard);
}

#[test]
fn a_latecomers_pick_is_counted_from_its_challenge_in_whatever_order_the_news_comes() {
    for is_acknowledgement_lost in [false, true] {
        let mut world = World::new(0, 3, 0);
        let mut watcher = watchers(&mut world, 1);
        watcher.challenge(&world.transcripts[1..]);
        watcher.step(&mut world, &[]);
        let (accomplice, answer) = (world.arena.enlist("accomplice"), AnswerNo(0));
        world.arena.transact(&accomplice, Transaction::challenge(answer)).unwrap();
        world.stop_following();
        dissect(&mut world, 0);
        dissect(&mut world, 2);
        watcher.challenge(&world.transcripts[..1]);
        let (party, mut transactions) = watcher.tracker.poll_transactions().unwrap();
        let mut outcome = world.arena.rules.transact(watcher.parties[0].key(), &transactions[0]);
        if is_acknowledgement_lost {
            outcome = world.arena.rules.transact(watcher.parties[0].key(), &transactions[0]);
        }
        dissect(&mut world, 1);

        watcher.hear(&world.tick());
        let seal =
            |done: tollgate_protocol::Effect| done.seal(world.arena.genesis.cluster, &accomplice);
        watcher.tracker.handle_outcome(party, transactions.remove(0), outcome.map(seal));
        watcher.tracker.handle_time(world.now().after(200));
        let picks = picks_asked_for(&world, &mut watcher);
        assert_eq!(Vec::from_iter(picks.iter().map(|pick| pick.0)), [2, 0, 1]);
    }
}

#[test]
fn a_pick_that_is_worked_out_ahead_of_its_game_has_no_number_until_the_game_gets_there() {
    let mut world = World::new(0, 1, 0);
    let (mut server, mut leader) = (world.defence(), watchers(&mut world, 1));
    let mut late = world.challenger("late", 1, leader.strategy.clone());
    leader.challenge(&world.transcripts);
    while server.sent.len() < 3 {
        step(&mut world, &mut server, &mut [&mut leader, &mut late]);
    }
    world.stop_following();
    late.challenge(&world.transcripts);
    late.step(&mut world, &[]);
    // The feed now brings the dissections that were made before its challenge.
    let missed = world.tick();
    late.step(&mut world, &missed);
    let is_owed = |request: &Request| match request {
        Request::Respond(_, pending_move) => Some(pending_move.sequence.is_some()),
        _ => None,
    };
    let asked: Vec<_> = late.served.iter().filter_map(is_owed).collect();
    assert_eq!(asked[..2], [true, false]);
}

#[test]
fn a_followers_pick_has_no_number_until_it_is_called_in_whatever_order_the_news_comes() {
    for is_acknowledged_first in [true, false] {
        let mut world = World::new(0, 1, 0);
        let (accomplice, answer) = (world.arena.enlist("accomplice"), AnswerNo(0));
        world.arena.transact(&accomplice, Transaction::challenge(answer)).unwrap();
        let mut watcher = watchers(&mut world, 1);
        requests(&world, &mut watcher);
        watcher.challenge(&world.transcripts);
        let (party, mut transactions) = watcher.tracker.poll_transactions().unwrap();
        let outcome = world.arena.rules.transact(watcher.parties[0].key(), &transactions[0]);
        let outcome = outcome.map(|done| done.seal(world.arena.genesis.cluster, &accomplice));
        let mut acknowledgement = Some((transactions.remove(0), outcome));
        dissect(&mut world, 0);
        watcher.hear(&world.tick());
        if let Some((transaction, outcome)) = acknowledgement.take_if(|_| is_acknowledged_first) {
            watcher.tracker.handle_outcome(party, transaction, outcome);
            stand_still(&mut world, &mut watcher);
            let asked = requests(&world, &mut watcher);
            assert!(
                matches!(&asked[..], [Request::Respond(_, pending_move)] if pending_move.sequence.is_none())
            );
        }

        while world.now().0 < WINDOW_MS * 11 / 10 {
            watcher.hear(&world.tick());
        }
        if let Some((transaction, outcome)) = acknowledgement {
            watcher.tracker.handle_outcome(party, transaction, outcome);
        }
        let counted = pending_moves(&world, &watcher.parties[0], &Scope::From(answer))[0].sequence;
        let told = match requests(&world, &mut watcher).pop() {
            Some(Request::Promote(.., sequence)) => Some(sequence),
            Some(Request::Respond(_, pending_move)) => pending_move.sequence,
            _ => None,
        };
        assert!(told.is_some() && told == counted);
    }
}

#[test]
fn a_follower_whose_feed_has_skipped_still_gives_its_pick_the_number_of_a_later_call() {
    let mut world = World::new(0, 1, 0);
    let (accomplice, answer) = (world.arena.enlist("accomplice"), AnswerNo(0));
    world.arena.transact(&accomplice, Transaction::challenge(answer)).unwrap();
    let mut watcher = in_play(&mut world);
    dissect(&mut world, 0);
    watcher.hear(&world.tick());
    stand_still(&mut world, &mut watcher);
    watcher.tracker.handle_gap(world.now().after(200));
    assert_eq!(picks_asked_for(&world, &mut watcher), [(0, None)]);

    while world.now().0 < WINDOW_MS * 11 / 10 {
        watcher.hear(&world.tick());
    }
    let counted = pending_moves(&world, &watcher.parties[0], &Scope::From(answer))[0].sequence;
    let told = requests(&world, &mut watcher);
    assert!(matches!(told[..], [Request::Promote(.., it)] if Some(it) == counted), "{told:?}");
}

#[test]
fn work_on_answers_that_were_settled_in_a_gap_is_dropped_on_both_sides() {
    let mut world = World::new(0, 3, 0);
    let (mut watcher, mut server) = (in_play(&mut world), world.defence());
    dissect(&mut world, 0);
    let events = world.tick();
    watcher.hear(&events);
    server.hear(&events);
    assert_eq!(picks_asked_for(&world, &mut watcher).len(), 1);
    requests(&world, &mut server);

    [0, 1].into_iter().for_each(|answer| contradict(&mut world, answer));
    let now = world.now().after(200);
    watcher.tracker.handle_gap(now);
    server.tracker.handle_gap(now);
    assert!(requests(&world, &mut watcher).contains(&Request::Close(AnswerNo(0), None)));
    let of_server = requests(&world, &mut server);
    assert!(of_server.contains(&Request::Close(AnswerNo(1), None)));
    assert!(!of_server.contains(&Request::Close(AnswerNo(2), None)));
}

#[test]
fn a_reply_that_a_verdict_has_overtaken_brings_no_work_on_either_side() {
    let mut world = World::new(0, 2, 0);
    in_play(&mut world);
    dissect(&mut world, 0);
    let (mut watcher, mut server) = (watchers(&mut world, 1), world.defence());
    let scope = Scope::From(AnswerNo(0));
    let [picks, dissections] =
        [&watcher.parties[0], &world.server].map(|it| pending_moves(&world, it, &scope));
    world.tick();
    [0, 1].into_iter().for_each(|answer| contradict(&mut world, answer));
    let events = world.tick();
    watcher.hear(&events);
    server.hear(&events);
    watcher.tracker.handle_pending_moves(PartyNo(0), &scope, picks);
    server.tracker.handle_pending_moves(PartyNo(0), &scope, dissections);
    let mut all = iter::chain(requests(&world, &mut watcher), requests(&world, &mut server));
    assert!(!all.any(|request| matches!(request, Request::Respond(..))));
}

#[test]
fn games_that_are_found_on_the_clock_after_a_restart_do_not_wait_for_each_other() {
    let mut world = World::new(0, 1, 0);
    let mut before = watchers(&mut world, 4);
    before.tracker.challenge(&world.transcripts[0], &[PartyNo(0)]);
    before.step(&mut world, &[]);
    world.stop_following();
    before.challenge(&world.transcripts);
    before.step(&mut world, &[]);
    dissect(&mut world, 0);
    world.tick();

    let mut restarted = watchers(&mut world, 4);
    (0..3).for_each(|_| restarted.step(&mut world, &[]));
    let rounds = Vec::from_iter(world.view(0).games.items.iter().map(|game| game.moves / 2));
    assert_eq!(rounds, [1; 4]);
}

#[test]
fn after_a_restart_a_pick_that_two_games_owe_has_the_earlier_number_whichever_is_heard_first() {
    let mut world = World::new(0, 1, 0);
    let parties = watchers(&mut world, 2).parties;
    world.arena.transact(&parties[0], Transaction::challenge(AnswerNo(0))).unwrap();
    dissect(&mut world, 0);
    world.stop_following();
    world.arena.transact(&parties[1], Transaction::challenge(AnswerNo(0))).unwrap();
    world.tick();
    let scope = Scope::From(AnswerNo(0));
    let owed = [0, 1].map(|party| pending_moves(&world, &parties[party], &scope));
    assert!(owed[0][0].sequence < owed[1][0].sequence);

    for order in [[0, 1], [1, 0]] {
        let mut tracker = watchers(&mut world, 2).tracker;
        for party in order {
            tracker.handle_pending_moves(PartyNo(party), &scope, owed[party as usize].clone());
        }
        let numbers =
            iter::from_fn(|| tracker.poll_request()).filter_map(|request| match request {
                Request::Respond(_, pending_move) => pending_move.sequence,
                Request::Promote(.., sequence) => Some(sequence),
                _ => None,
            });
        assert_eq!(numbers.last(), owed[0][0].sequence);
    }
}

#[test]
fn a_game_that_is_found_on_the_clock_does_not_wait_for_its_challenge_to_be_repeated() {
    let mut world = World::new(0, 1, 0);
    in_play(&mut world);
    dissect(&mut world, 0);
    world.tick();

    // It finds the lie again before it hears of its game, and that challenge is stuck in a queue.
    let mut restarted = watchers(&mut world, 1);
    restarted.challenge(&world.transcripts);
    assert!(restarted.tracker.poll_transactions().is_some());
    (0..3).for_each(|_| restarted.step(&mut world, &[]));
    assert_eq!(world.view(0).games.items[0].moves, 2);
}
