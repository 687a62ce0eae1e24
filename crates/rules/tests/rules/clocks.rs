use tollgate_protocol::{By, GameParams, LogTime, Refusal, Side, Status, Transaction, Verdict};

use crate::harness::*;
use crate::toy::{Run, TOY};

const GRACE_MS: u64 = SETTINGS.response_window_ms + SETTINGS.allowance_ms;

#[test]
fn a_tick_moves_log_time_by_no_more_than_its_cap() {
    let mut room = Harness::new();
    room.rules.tick(u64::MAX);
    assert_eq!(room.rules.now(), LogTime(SETTINGS.max_tick_ms));
}

#[test]
fn an_unchallenged_answer_is_final_when_its_window_closes_and_no_sooner() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.wait(SETTINGS.challenge_window_ms - 1);
    assert_eq!(room.status(answer), Status::Pending);
    room.wait(1);
    assert_eq!(
        room.refusal(WATCHER, &Transaction::challenge(answer)),
        Refusal::Settled(Status::Final)
    );
    room.assert_at_rest();
}

#[test]
fn an_open_game_keeps_an_answer_pending_past_its_window() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(1, 1));
    let answer = room.sell(&lie);
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.challenge(WATCHER, answer);
    room.wait(GRACE_MS);
    assert_eq!(room.status(answer), Status::Pending);
    assert_eq!(room.refusal(RIVAL, &Transaction::challenge(answer)), Refusal::Late);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
}

#[test]
fn a_final_answer_stays_final_even_if_a_winning_proof_turns_up() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(1, 1));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &lie, (WATCHER, &honest));
    room.wait(SETTINGS.challenge_window_ms);
    assert_eq!(
        room.verdict(WATCHER, answer),
        Some(Verdict { winner: Side::Server, by: By::Timeout })
    );
    assert_eq!(room.refusal(WATCHER, &proof), Refusal::Settled(Status::Final));
}

#[test]
fn a_silent_server_loses_just_after_its_deadline() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.challenge(WATCHER, answer);
    let deadline = room.deadline(SERVER, answer);
    let least_ms = GRACE_MS + TOY.manifest.longest_stretch().ms();
    assert!((least_ms..least_ms + 50).contains(&deadline.0));
    room.wait_until(deadline);
    assert_eq!(room.status(answer), Status::Pending);
    room.wait(1);
    assert_eq!(room.status(answer), Status::Overturned(By::Timeout));
    assert_eq!(room.account(SERVER).allowance_ms, 0);
    room.assert_at_rest();
}

#[test]
fn a_late_move_is_refused_even_if_the_judge_has_not_yet_got_to_its_forfeit() {
    let honest = Run::honest();
    for party in [SERVER, RIVAL] {
        let mut room = Harness::with(GameParams { max_tick_ms: 1000, ..SETTINGS }, 5);
        let answers = [(); 60].map(|()| room.sell(&honest));
        let owe = |room: &mut Harness, answer| {
            room.challenge(RIVAL, answer);
            if party == RIVAL {
                room.make_move(SERVER, answer, &honest);
            }
        };
        // One move is made for each that comes to be owed, so that all sixty fall due together.
        let earlier = [(); 60].map(|()| room.sell(&honest));
        earlier.into_iter().for_each(|answer| owe(&mut room, answer));
        for (earlier, answer) in earlier.into_iter().zip(answers) {
            room.make_move(party, earlier, &honest);
            owe(&mut room, answer);
        }
        room.wait_until(room.deadline(party, answers[0]));
        room.rules.tick(1000);
        let late = room.next_move(party, answers[59], &honest).unwrap();
        assert_eq!(room.refusal(party, &late), Refusal::Late);
    }
}

/// Attack 7.
#[test]
fn stalling_buys_one_allowance_and_takes_no_time_from_the_other_side() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(7, 7));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let mut rounds = 0;
    while !room.pending_moves(SERVER, answer).is_empty() {
        room.wait_until(room.deadline(SERVER, answer));
        room.make_move(SERVER, answer, &lie);
        assert!(room.deadline(WATCHER, answer).since(room.rules.now()) > GRACE_MS);
        room.make_move(WATCHER, answer, &honest);
        rounds += 1;
    }
    assert!(
        room.rules.now().0
            < SETTINGS.allowance_ms
                + rounds * (SETTINGS.response_window_ms + TOY.manifest.longest_stretch().ms() + 50)
    );
}

#[test]
fn a_server_that_stalls_on_wrong_answers_keeps_the_whole_allowance_for_a_right_one() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(7, 7));
    let [late, missed, right] = [&lie, &lie, &honest].map(|run| room.sell(run));
    room.challenge(WATCHER, late);
    room.challenge(WATCHER, missed);
    room.wait_until(room.deadline(SERVER, late));
    room.play_out(late, &[(SERVER, &lie), (WATCHER, &honest)]);
    room.wait(1000);
    assert_eq!(room.status(missed), Status::Overturned(By::Timeout));

    room.challenge(RIVAL, right);
    room.wait(GRACE_MS);
    room.play_out(right, &[(SERVER, &honest), (RIVAL, &lie)]);
    assert_eq!(room.verdict(RIVAL, right), Some(Verdict { winner: Side::Server, by: By::Step }));
}

#[test]
fn a_challenger_that_joins_a_contest_brings_a_stalling_server_no_fresh_allowance() {
    let mut room = Harness::new();
    let (honest, lie) = (Run::honest(), Run::lying(7, 7));
    let answer = room.sell(&lie);
    room.challenge(RIVAL, answer);
    room.wait_until(room.deadline(SERVER, answer));
    room.make_move(SERVER, answer, &lie);
    room.wait(GRACE_MS);
    room.challenge(WATCHER, answer);
    room.wait(1000);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().by, By::Timeout);
    room.make_move(WATCHER, answer, &honest);
    let given_ms = room.deadline(SERVER, answer).since(room.rules.now());
    assert!(given_ms < SETTINGS.response_window_ms + 1000);
}

#[test]
fn the_allowance_grows_back_slowly() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.challenge(RIVAL, answer);
    room.wait_until(LogTime(room.deadline(SERVER, answer).0 - 12_000));
    room.make_move(SERVER, answer, &Run::honest());
    assert_eq!(room.account(SERVER).allowance_ms, 12_000);
    room.wait(100_000);
    assert_eq!(room.account(SERVER).allowance_ms, 13_000);
}

/// Attack 10.
#[test]
fn a_besieged_server_at_floor_speed_survives_being_cut_off_for_its_whole_allowance() {
    let mut room = Harness::new();
    let honest = Run::honest();
    let answers: Vec<_> = (0..4000).map(|_| room.sell(&honest)).collect();
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    let each_us = room.account(SERVER).owed_work.0 / 4000;
    assert!(each_us * 4 > SETTINGS.response_window_ms, "a window alone would not be enough");
    let (mut cut_offs_ms, mut done_us) = (0, 0);
    for (made, &answer) in answers.iter().enumerate() {
        cut_offs_ms += if made % 2000 == 0 { SETTINGS.allowance_ms / 2 } else { 0 };
        done_us += each_us;
        room.wait_until(LogTime(cut_offs_ms + done_us / 1000));
        assert!(room.make_move(SERVER, answer, &honest));
    }
    assert_eq!(room.account(SERVER).record.overturned, 0);
}

/// Attack 22. The judge may get to a watcher's clock late, and demands its move only then.
#[test]
fn a_watcher_at_floor_speed_has_time_for_the_picks_that_a_crowd_keeps_off_its_clock() {
    let settings = GameParams { response_window_ms: 400, allowance_ms: 0, ..SETTINGS };
    let mut room = Harness::with(settings, 200);
    let (honest, lie) = (Run::honest(), Run::lying(7, 7));
    let answers = [(); 100].map(|()| room.sell(&lie));
    let [decoys @ .., _] = answers;
    answers.iter().for_each(|&answer| room.challenge(WATCHER, answer));
    room.stop_following();
    for accomplice in (RIVAL.0..200).map(Party) {
        decoys.iter().for_each(|&answer| room.challenge(accomplice, answer));
    }
    decoys.iter().for_each(|&answer| assert!(room.make_move(SERVER, answer, &lie)));
    room.restart();
    room.make_move(SERVER, answers[99], &lie);
    room.wait(0);

    let each_us = room.account(WATCHER).owed_work.0 / 100;
    let mut answers = answers;
    answers.sort_by_key(|&answer| room.pending_moves(WATCHER, answer)[0].sequence);
    for (made, answer) in (1..).zip(answers) {
        room.wait_until(LogTime(made * each_us / 1000));
        assert!(room.make_move(WATCHER, answer, &honest), "{:?}", room.verdict(WATCHER, answer));
    }
}
