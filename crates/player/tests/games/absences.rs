//! A party that is away for longer than its allowance loses its game. That costs no right answer, and saves no lie.

use std::iter;

use tollgate_player::{PartyNo, Request, Role};
use tollgate_protocol::{AnswerNo, By, Scope, Side, Status, Transaction, Verdict};

use crate::world::{HONEST, PARAMS, SERVER, World, seal};
use crate::{
    CHALLENGERS, FALLS_BY_STEP, RIVAL, VOLUNTEERS, WATCHER, games, has_lost_nothing, liar, moves_of,
};

const DEADLINE_MS: u64 = PARAMS.response_window_ms + PARAMS.allowance_ms;

/// A right answer that is falsely challenged beside an honest watcher, and its server's process.
fn besieged() -> (World, AnswerNo, usize) {
    let mut world = World::new(0);
    let answer = world.sell(true, false);
    let server = world.add(Role::Servers, &[SERVER], HONEST.clone());
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    let rival = world.add(CHALLENGERS, &[RIVAL], liar(20, 9));
    world.challenge(rival, answer);
    (world, answer, server)
}

fn assert_saved_by_the_watcher(mut world: World, answer: AnswerNo) {
    assert_eq!(world.settle(answer), Status::Final);
    let game = games(&world, answer, WATCHER)[0];
    assert_eq!(game.verdict, Some(Verdict { winner: Side::Server, by: By::Step }));
    assert!(game.moves > 0, "the server was meant to miss a deadline");
}

#[test]
fn a_right_answer_stands_though_its_server_is_cut_off_past_its_allowance_at_any_move() {
    for moves in 0..4 {
        let (mut world, answer, server) = besieged();
        world.run_until(|world| moves_of(world, server).len() == moves);
        world.kill(server);
        world.run_until(|world| games(world, answer, WATCHER).iter().any(|game| game.moves > 0));
        world.restart(server);
        assert_saved_by_the_watcher(world, answer);
    }
}

#[test]
fn a_right_answer_stands_though_its_server_keeps_crashing_before_it_has_made_a_move() {
    let (mut world, answer, server) = besieged();
    while world.rules.now().0 < 2 * DEADLINE_MS {
        world.run_for(2 * PARAMS.max_tick_ms);
        world.restart(server);
    }
    assert_saved_by_the_watcher(world, answer);
}

/// Each move is in time by itself, as on the way through a slow follower. Together they use the allowance up.
#[test]
fn a_right_answer_stands_though_each_move_of_its_server_is_held_up() {
    let (mut world, answer, server) = besieged();
    for _ in 0..2 {
        world.kill(server);
        world.run_for(PARAMS.response_window_ms + PARAMS.allowance_ms * 3 / 4);
        world.restart(server);
        world.run_until(|world| !moves_of(world, server).is_empty());
    }
    assert_saved_by_the_watcher(world, answer);
}

#[test]
fn a_lie_falls_though_the_only_watcher_times_out_and_is_back_only_after_the_window() {
    let mut world = World::new(0);
    world.take_seat(WATCHER);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.challenge(watcher, answer);
    world.run_until(|world| moves_of(world, watcher).len() == 1);
    world.kill(watcher);
    world.run_for(PARAMS.challenge_window_ms + 2 * DEADLINE_MS);
    assert!(!has_lost_nothing(&world, answer, WATCHER));
    world.take_seat(WATCHER);
    world.restart(watcher);
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
}

#[test]
fn a_lie_falls_though_its_window_closes_while_the_only_watcher_is_starting() {
    let mut world = World::new(0);
    world.take_seat(WATCHER);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    world.run_for(PARAMS.challenge_window_ms + PARAMS.allowance_ms / 2);
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    world.challenge(watcher, answer);
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
}

#[test]
fn a_watcher_that_missed_a_call_for_volunteers_would_report_past_it_only_once_it_has_enrolled() {
    let (mut world, answer, server) = besieged();
    let watcher = server + 1;
    world.take_seat(WATCHER);
    [server, watcher].into_iter().for_each(|process| world.kill(process));
    world.run_for(DEADLINE_MS + PARAMS.allowance_ms / 4);
    world.restart(watcher);
    while world.tracker(watcher).answered_calls_before().0 == 0 {
        assert_eq!(world.answer(answer).status, Status::Pending);
        world.run_for(PARAMS.max_tick_ms);
    }
    assert_eq!(games(&world, answer, WATCHER).len(), 1);
    assert_saved_by_the_watcher(world, answer);
}

#[test]
fn a_lie_that_is_replayed_for_its_late_server_falls_though_its_challenger_times_out() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.must(RIVAL, Transaction::challenge(answer));
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    let deadline = world.rules.next_move(answer).unwrap().deadline;
    world.run_until(|world| deadline.since(world.rules.now()) <= PARAMS.allowance_ms / 8);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
}

#[test]
fn a_listing_that_is_older_than_a_challenge_does_not_end_its_game() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    let watcher = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    world.challenge(watcher, answer);
    // The feed starts, and the judge lists the watcher's games, before the challenge is in the log.
    world.cut_off(watcher, |_| {});
    let (party, mut sent) = world.tracker(watcher).poll_transactions().unwrap();
    let challenge = sent.remove(0);
    let effect = seal(world.must(WATCHER, challenge.clone()));

    let tracker = world.tracker(watcher);
    tracker.handle_outcome(party, challenge, Ok(effect));
    tracker.handle_pending_moves(PartyNo(0), &Scope::From(AnswerNo(0)), vec![]);
    assert_eq!(tracker.open_challenges(), [answer]);
    assert!(iter::from_fn(|| tracker.poll_request()).all(|it| !matches!(it, Request::Close(..))));
}
