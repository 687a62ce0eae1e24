//! One game tracker plays every role, against the real rules and on a real model.

mod absences;
mod liar;
mod privacy;
mod refusals;
mod strangers;
mod world;

use rand::RngExt;
use tollgate_player::{PartyNo, Role, Vouching};
use tollgate_protocol::{
    AnswerNo, AuditStatus, By, Dissection, GameView, LogTime, Move, Refusal, Side, Status,
    Transaction, Verdict,
};

use crate::liar::Liar;
use crate::world::{HONEST, PARAMS, SERVER, World, key};

const WATCHER: u8 = 3;
const RIVAL: u8 = 4;
const STANDBY: u8 = 5;
const CHALLENGERS: Role = Role::Watchers { lot: None };
const VOLUNTEERS: Role = Role::Watchers { lot: Some([7; 16]) };
const FALLS_BY_STEP: Status = Status::Overturned(By::Step);

fn liar(node: u32, step: u32) -> Liar {
    Liar { honest: HONEST.clone(), node, step }
}

fn games(world: &World, answer: AnswerNo, party: u8) -> Vec<GameView> {
    let games = world.answer(answer).games.items;
    games.into_iter().filter(|game| game.party == key(party)).collect()
}

fn has_lost_nothing(world: &World, answer: AnswerNo, party: u8) -> bool {
    let is_loss = |game: &GameView| game.verdict.is_some_and(|it| it.winner != game.side);
    !games(world, answer, party).iter().any(is_loss)
}

fn moves_of(world: &World, process: usize) -> Vec<&Move> {
    let sent = world.processes[process].sent.iter();
    sent.filter_map(|it| if let Transaction::Move(made) = it { Some(made) } else { None }).collect()
}

#[test]
fn whoever_lies_loses_at_the_step_of_its_lie() {
    for (node, step) in [(0, 0), (7, 1), (20, 9), (31, 0)] {
        for is_right in [false, true] {
            let mut world = World::new(0);
            let answer = world.sell(is_right, false);
            let watcher = if is_right {
                world.add(Role::Servers, &[SERVER], HONEST.clone());
                world.add(CHALLENGERS, &[WATCHER], liar(node, step))
            } else {
                world.add(Role::Servers, &[SERVER], liar(node, step));
                world.add(CHALLENGERS, &[WATCHER], HONEST.clone())
            };
            world.challenge(watcher, answer);
            assert_eq!(world.settle(answer), if is_right { Status::Final } else { FALLS_BY_STEP });
            let [game] = games(&world, answer, WATCHER)[..] else { panic!("it has had one game") };
            let winner = if is_right { Side::Server } else { Side::Challenger };
            assert_eq!(game.verdict, Some(Verdict { winner, by: By::Step }));
            assert_eq!(
                game.interval.lone_step().map(|(node, step)| (node.0, step.0)),
                Some((node, step))
            );
            world.assert_idle();
        }
    }
}

#[test]
fn backups_send_no_move_while_the_lead_is_brisk() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let lead = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    let backups = world.add(CHALLENGERS, &[6, 7, 8, 9, 10, 11], HONEST.clone());
    [lead, backups].into_iter().for_each(|process| world.challenge(process, answer));
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    assert_eq!((world.answer(answer).games.items.len(), moves_of(&world, backups).len()), (7, 0));
    world.assert_idle();
}

#[test]
fn backups_work_no_move_out_in_a_game_that_never_stands_still() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let lead = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    let others = world.add(CHALLENGERS, &[RIVAL], HONEST.clone());
    let backups = world.add(CHALLENGERS, &[6, 7], HONEST.clone());
    [lead, others, backups].into_iter().for_each(|process| world.challenge(process, answer));
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    assert_eq!(world.processes[backups].moves_worked_out, 0);
}

#[test]
fn backups_do_not_repeat_a_move_that_their_own_lead_has_on_its_way() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let watchers = world.add(CHALLENGERS, &[6, 7, 8, 9, 10, 11], HONEST.clone());
    world.challenge(watchers, answer);
    world.run_until(|world| world.answer(answer).games.items.len() == 6);
    world.deaf_to = Some(key(6));
    world.run_for(PARAMS.response_window_ms / 2);
    assert!(moves_of(&world, watchers).is_empty());
    // They are still there for a lead that never gets through.
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    assert!(world.rules.now().0 < 3 * PARAMS.response_window_ms, "{:?}", world.rules.now());
}

#[test]
fn a_challenger_sends_its_proof_with_its_pick_of_the_step() {
    let mut together = 0;
    for (node, step) in [(0, 0), (7, 1), (20, 9), (31, 0)] {
        let mut world = World::new(0);
        let answer = world.sell(false, false);
        world.add(Role::Servers, &[SERVER], liar(node, step));
        let watcher = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
        world.challenge(watcher, answer);
        let is_pick = |it: &&Move| it.dissection == Dissection::Stated([].into());
        let has_picked = |world: &World| moves_of(world, watcher).iter().any(is_pick);
        world.run_until(|it| has_picked(it) || it.answer(answer).status != Status::Pending);
        assert_eq!(world.answer(answer).status, FALLS_BY_STEP);
        together += usize::from(has_picked(&world));
        world.assert_idle();
    }
    assert!(together > 0, "the server picked every step");
}

#[test]
fn challenges_that_fall_due_one_by_one_go_out_in_few_transactions() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    let watcher = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    let mut transcript = world.transcript(answer);
    transcript.window_closes_at = LogTime(u64::MAX);
    let (tracker, mut sent) = (world.tracker(watcher), Vec::new());
    for no in 0..500 {
        transcript.answer = AnswerNo(no);
        tracker.challenge(&transcript, &[PartyNo(0)]);
        sent.extend(tracker.poll_transactions().into_iter().flat_map(|(_, it)| it));
    }
    assert!(sent.len() < 30, "{} transactions", sent.len());
    let mut challenged = 0;
    while let Some(transaction) = sent.pop() {
        let Transaction::ChallengeMany { answers, .. } = &transaction else { unreachable!() };
        challenged += answers.count();
        tracker.handle_outcome(PartyNo(0), transaction, Err(Refusal::Late));
        sent.extend(tracker.poll_transactions().into_iter().flat_map(|(_, it)| it));
    }
    assert_eq!(challenged, 500);
}

#[test]
fn a_backup_does_not_wait_for_a_lead_that_has_strayed() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 900));
    let lead = world.add(CHALLENGERS, &[RIVAL], liar(20, 800));
    let backup = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    [lead, backup].into_iter().for_each(|process| world.challenge(process, answer));
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    assert!(world.rules.now().0 < PARAMS.response_window_ms / 2, "{:?}", world.rules.now());
}

#[test]
fn a_backup_steps_in_for_a_lead_that_dies_at_any_move_without_waiting_to_be_called() {
    for moves in 0..3 {
        let mut world = World::new(0);
        let answer = world.sell(false, false);
        world.add(Role::Servers, &[SERVER], liar(20, 9));
        let lead = world.add(CHALLENGERS, &[RIVAL], HONEST.clone());
        let backup = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
        [lead, backup].into_iter().for_each(|process| world.challenge(process, answer));
        world.run_until(|world| world.processes[lead].sent.len() > moves);
        world.kill(lead);
        assert_eq!(world.settle(answer), FALLS_BY_STEP);
        assert!(world.rules.now().0 < PARAMS.response_window_ms, "{:?}", world.rules.now());
        let is_named = |made: &&Move| matches!(made.dissection, Dissection::Named(_));
        assert_eq!(moves_of(&world, backup).into_iter().filter(is_named).count(), moves);
    }
}

#[test]
fn a_backup_whose_own_moves_are_slow_waits_longer_for_its_lead_but_still_steps_in() {
    let mut world = World::new(0);
    let [own, followed] = [(); 2].map(|()| world.sell(false, false));
    let lead = world.add(CHALLENGERS, &[RIVAL], HONEST.clone());
    let backup = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    world.challenge(lead, followed);
    [own, followed].into_iter().for_each(|answer| world.challenge(backup, answer));
    world.run_for(120);
    world.kill(lead);
    world.outcome_delay_ms = PARAMS.response_window_ms;
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let start = world.rules.now();
    world.run_until(|world| moves_of(world, backup).iter().any(|it| it.answer == followed));
    let waited_ms = world.rules.now().since(start);
    let window_ms = PARAMS.response_window_ms;
    assert!((window_ms / 4..window_ms * 2 / 5).contains(&waited_ms), "{waited_ms}");
    assert_eq!(world.settle(followed), FALLS_BY_STEP);
}

#[test]
fn a_watcher_defends_the_right_answer_of_a_lost_server_and_not_the_wrong_one() {
    let mut world = World::new(0);
    let [right, wrong] = [true, false].map(|is_right| world.sell(is_right, false));
    let watcher = world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    let rival = world.add(CHALLENGERS, &[RIVAL], liar(7, 1));
    [right, wrong].into_iter().for_each(|answer| world.challenge(rival, answer));
    world.run_for((PARAMS.response_window_ms + PARAMS.allowance_ms) / 2);
    assert_eq!(world.processes[watcher].replays, 0, "the server is not late yet");
    assert_eq!(world.settle(wrong), Status::Overturned(By::Timeout));
    assert_eq!(world.settle(right), Status::Final);
    let sides = Vec::from_iter(games(&world, wrong, WATCHER).iter().map(|game| game.side));
    assert_eq!(sides, [Side::Challenger]);
    let won = Some(Verdict { winner: Side::Server, by: By::Step });
    assert_eq!(games(&world, right, WATCHER)[0].verdict, won);
    world.assert_idle();
}

#[test]
fn a_watcher_that_starts_while_a_server_is_late_finds_the_orphan() {
    let mut world = World::new(0);
    let answer = world.sell(true, false);
    let rival = world.add(CHALLENGERS, &[RIVAL], liar(7, 1));
    world.challenge(rival, answer);
    world.run_for(PARAMS.response_window_ms + PARAMS.allowance_ms - 400);
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    assert_eq!(world.settle(answer), Status::Final);
}

#[test]
fn a_standby_does_nothing_until_its_server_is_lost_and_then_saves_its_answer() {
    let mut world = World::new(0);
    world.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(STANDBY)) });
    let server = world.add(Role::Servers, &[SERVER], HONEST.clone());
    let standby =
        world.add(Role::Standby([key(SERVER)].into()), &[STANDBY], Vouching(HONEST.clone()));
    let rival = world.add(CHALLENGERS, &[RIVAL], liar(20, 9));
    let answer = world.sell(true, false);
    world.challenge(rival, answer);
    world.run_until(|world| moves_of(world, server).len() == 2);
    world.kill(server);
    world.run_for(PARAMS.response_window_ms);
    assert_eq!((world.processes[standby].replays, world.processes[standby].sent.len()), (0, 0));
    assert_eq!(world.settle(answer), Status::Final);
    assert_eq!(games(&world, answer, RIVAL)[0].verdict.unwrap().by, By::Step);
    world.assert_idle();
}

/// The server can sign for its standby's game too, so a cheater that comes back plays that game itself.
#[test]
fn a_standby_that_has_enrolled_for_a_lie_makes_no_move_whether_or_not_the_cheater_plays_on() {
    for (is_cheater_back, by) in [(false, By::Timeout), (true, By::Step)] {
        let mut world = World::new(0);
        world.must(SERVER, Transaction::NameStandby { version: 1, standby: Some(key(STANDBY)) });
        let answer = world.sell(false, false);
        let watcher = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
        world.challenge(watcher, answer);
        world.run_until(|world| world.rules.next_move(answer).is_some());
        let deadline = world.rules.next_move(answer).unwrap().deadline;
        // A standby that starts while its server is late enrols without waiting for its replay.
        world.run_until(|world| deadline.since(world.rules.now()) < 1000);
        let standby =
            world.add(Role::Standby([key(SERVER)].into()), &[STANDBY], Vouching(HONEST.clone()));
        world.run_until(|world| world.rules.now() > deadline);
        if is_cheater_back {
            world.add(Role::Servers, &[SERVER], liar(20, 9));
        }
        assert_eq!(world.settle(answer), Status::Overturned(By::Timeout));
        assert!(matches!(world.processes[standby].sent[..], [Transaction::StandBy { .. }]));
        let standbys_game = games(&world, answer, SERVER)[0];
        assert_eq!(standbys_game.verdict, Some(Verdict { winner: Side::Challenger, by }));
    }
}

#[test]
fn a_challenger_that_has_timed_out_starts_a_new_game_when_it_is_back() {
    let mut world = World::new(0);
    let answer = world.sell(false, false);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    let watcher = world.add(CHALLENGERS, &[WATCHER], HONEST.clone());
    world.challenge(watcher, answer);
    world.run_until(|world| moves_of(world, watcher).len() == 1);
    world.kill(watcher);
    world.run_until(|world| !has_lost_nothing(world, answer, WATCHER));
    world.restart(watcher);
    assert_eq!(world.settle(answer), FALLS_BY_STEP);
    let verdicts = games(&world, answer, WATCHER).into_iter().map(|game| game.verdict.unwrap().by);
    assert!(verdicts.eq([By::Timeout, By::Step]));
}

#[test]
fn an_auditor_passes_the_right_answer_and_overturns_the_wrong_one() {
    let mut world = World::new(0);
    world.take_seat(WATCHER);
    world.add(Role::Servers, &[SERVER], liar(20, 9));
    world.add(VOLUNTEERS, &[WATCHER], HONEST.clone());
    let [right, wrong] = [true, false].map(|is_right| world.sell(is_right, true));
    assert_eq!(world.settle(wrong), FALLS_BY_STEP);
    assert_eq!(world.settle(right), Status::Final);
    assert_eq!(world.answer(right).audit.unwrap().status, AuditStatus::Passed);
    world.assert_idle();
}

/// The server is lost for good at some point. The honest are restarted at random, and what the judge
/// tells them comes late and out of order.
#[test]
fn every_right_answer_stands_and_every_lie_falls_whatever_the_network_and_the_restarts() {
    for seed in 0..40 {
        let mut world = World::new(seed);
        world.is_rough = true;
        let answers =
            [true, false, true, false].map(|is_right| (world.sell(is_right, false), is_right));
        let server = world.add(Role::Servers, &[SERVER], HONEST.clone());
        let watchers = world.add(VOLUNTEERS, &[WATCHER, 6, 7], HONEST.clone());
        let rivals = [(RIVAL, liar(7, 1)), (8, liar(20, 9))];
        let rivals = rivals.map(|(party, liar)| world.add(CHALLENGERS, &[party], liar));
        for (answer, is_right) in answers {
            rivals.iter().for_each(|&rival| world.challenge(rival, answer));
            if !is_right {
                world.challenge(watchers, answer);
            }
        }
        let lost_in = world.rng.random_range(0..6);
        for turn in 0..20 {
            let ms = world.rng.random_range(0..3000);
            world.run_for(ms);
            match turn.cmp(&lost_in) {
                std::cmp::Ordering::Less => world.restart(server),
                _ => world.kill(server),
            }
            world.restart(watchers);
        }
        for (answer, is_right) in answers {
            assert_eq!(world.settle(answer) == Status::Final, is_right, "seed {seed}, {answer}");
            let is_safe = |party| has_lost_nothing(&world, answer, party);
            assert!([WATCHER, 6, 7].into_iter().all(is_safe), "seed {seed}, {answer}");
        }
        world.assert_idle();
    }
}
