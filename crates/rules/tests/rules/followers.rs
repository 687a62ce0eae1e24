//! Challengers behind the first: each has its own bond, and can always play for itself.

use tollgate_protocol::{
    AnswerNo, Answers, AssertionNo, By, Effect, Event, FIRST_CHALLENGERS, GameParams, Insider,
    LogTime, Move, Refusal, Side, Status, Transaction, Turn, Verdict,
};

use crate::counting::Inspector;
use crate::deadlines::{FLOOR, room_at};
use crate::harness::*;
use crate::toy::Run;

const WINDOW_MS: u64 = SETTINGS.response_window_ms;

/// What a leader does once it stops playing for the truth.
#[derive(Clone, Copy, Debug)]
enum Betrayal {
    Silence,
    /// It heads for a step that is right, and proves that.
    Throw,
    /// It does the same, but makes each move at its deadline.
    SlowThrow,
}

/// Plays the leader's true moves for `rounds`, and then betrays. False if the game is shorter.
fn lead_astray(room: &mut Harness, answer: AnswerNo, lie: &Run, rounds: u8, how: Betrayal) -> bool {
    let honest = Run::honest();
    for _ in 0..rounds {
        room.make_move(SERVER, answer, lie);
        match room.next_move(RIVAL, answer, &honest).unwrap() {
            Transaction::Prove { .. } => return false,
            pick => room.must(RIVAL, pick),
        };
    }
    room.make_move(SERVER, answer, lie);
    let truth = room.next_move(RIVAL, answer, &honest).unwrap();
    match (how, truth) {
        (Betrayal::Silence, _) => {}
        (_, Transaction::Move(Move { segment, .. })) => {
            let astray = room.next_pick(RIVAL, answer, lie, |_| u8::from(segment == 0));
            room.must(RIVAL, astray.unwrap());
        }
        _ => return false,
    }
    true
}

/// The watcher moves only when it owes a move, and then at its deadline.
#[test]
fn a_follower_wins_with_its_own_bond_in_whichever_round_the_leader_throws_the_game() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for how in [Betrayal::Silence, Betrayal::Throw, Betrayal::SlowThrow] {
        for rounds in 0.. {
            let mut room = Harness::new();
            let answer = room.sell(&lie);
            let quote = room.quote();
            // Nobody could challenge afresh.
            room.wait(SETTINGS.challenge_window_ms - 1);
            room.challenge(RIVAL, answer);
            assert_eq!(
                room.must(WATCHER, Transaction::challenge(answer)),
                Effect::Following { challenge: AssertionNo(1), ahead: 1 }
            );
            let at_risk = room.account(WATCHER).funds.locked;
            assert_eq!(at_risk, quote.bond + quote.reserve - quote.fee);
            if !lead_astray(&mut room, answer, &lie, rounds, how) {
                assert!(rounds >= 3, "{how:?}");
                break;
            }

            while room.status(answer) == Status::Pending {
                let is_due = |room: &Harness, party| {
                    let deadline = room
                        .pending_moves(party, answer)
                        .pop()
                        .and_then(|pending_move| pending_move.deadline);
                    deadline.is_some_and(|deadline| deadline <= room.rules.now().after(40))
                };
                room.make_move(SERVER, answer, &lie);
                match how {
                    Betrayal::Throw => _ = room.make_move(RIVAL, answer, &lie),
                    Betrayal::SlowThrow if is_due(&room, RIVAL) => {
                        room.make_move(RIVAL, answer, &lie);
                    }
                    Betrayal::Silence | Betrayal::SlowThrow => {}
                }
                if is_due(&room, WATCHER) {
                    room.make_move(WATCHER, answer, &honest);
                }
                room.wait(40);
            }
            let won = Verdict { winner: Side::Challenger, by: By::Step };
            assert_eq!(room.verdict(WATCHER, answer), Some(won), "{how:?} after {rounds}");
            assert!(room.gain(WATCHER) > 0 && room.gain(RIVAL) < 0, "{how:?} after {rounds}");
            room.assert_at_rest();
        }
    }
}

#[test]
fn a_follower_may_leave_the_leaders_path_in_any_round_without_waiting_to_be_called() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    for rounds in 0..3 {
        let mut room = Harness::new();
        let answer = room.sell(&lie);
        [RIVAL, WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
        assert!(lead_astray(&mut room, answer, &lie, rounds, Betrayal::Throw));
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        assert_eq!(room.rules.now(), LogTime(0));
        room.assert_at_rest();
    }
}

#[test]
fn a_follower_owes_nothing_while_the_leader_is_brisk_however_slow_the_server_is() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let mut room = Harness::new();
    let answer = room.sell(&lie);
    [WATCHER, RIVAL].into_iter().for_each(|party| room.challenge(party, answer));
    while room.status(answer) == Status::Pending {
        if let Some(pending_move) = room.pending_moves(SERVER, answer).pop() {
            room.wait_until(pending_move.deadline.unwrap());
            room.make_move(SERVER, answer, &lie);
        }
        room.wait(WINDOW_MS);
        let pending_move = room.pending_moves(RIVAL, answer).remove(0);
        assert!(
            pending_move.following.is_some()
                && pending_move.sequence.is_none()
                && matches!(pending_move.turn, Turn::Reply(_))
        );
        assert_eq!(room.account(RIVAL).owed_moves, 0);
        room.make_move(WATCHER, answer, &honest);
    }
    assert_eq!((room.gain(RIVAL), room.account(RIVAL).record.challenges_won), (0, 1));
    room.assert_at_rest();
}

/// Each keeps still until it must move, and then takes all the time that it has.
#[test]
fn followers_are_called_together_so_a_crowd_keeps_a_right_answer_open_no_longer_than_two_do() {
    let honest = Run::honest();
    let [by_two, by_many] = [2, 600].map(|crowd| {
        let mut room = Harness::with(SETTINGS, 3 + crowd);
        let answer = room.sell(&honest);
        (3..3 + crowd).for_each(|party| room.challenge(Party(party), answer));
        room.make_move(SERVER, answer, &honest);
        room.wait(WINDOW_MS);
        room.restart();
        while room.overview().counts.open_games > 0 {
            room.wait(40);
        }
        let calls = room.rules.events().into_iter().filter(|it| matches!(it, Event::Called { .. }));
        assert_eq!(calls.count(), 1);
        assert_eq!(room.gain(Party(4)), room.gain(Party(3)), "each loses its own bond");
        room.rules.now().0
    });
    assert!(by_two < 2 * WINDOW_MS + SETTINGS.allowance_ms + 1000, "{by_two}");
    assert!(by_many <= by_two + 40, "{by_many}");
}

#[test]
fn the_first_follower_is_the_finder_once_the_leader_has_lost_whoever_plays_on() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let (first, player) = (Party(5), WATCHER);
    let mut room = Harness::with(SETTINGS, 6);
    let answer = room.sell(&lie);
    [RIVAL, first, player].into_iter().for_each(|party| room.challenge(party, answer));
    room.play_out(answer, &[(SERVER, &lie), (RIVAL, &Run::lying(2, 2))]);
    room.play_out(answer, &[(SERVER, &lie), (player, &honest)]);
    assert!(room.gain(RIVAL) < 0 && room.gain(first) > 0);
    assert!(room.gain(player) <= 0);
    room.assert_at_rest();
}

#[test]
fn a_challenge_of_many_answers_is_the_same_as_a_challenge_of_each_and_as_many_checks() {
    let [mut each, mut many] = [(); 2].map(|()| {
        let mut room = Harness::new();
        (0..4).for_each(|_| _ = room.sell(&Run::honest()));
        room.challenge(RIVAL, AnswerNo(1));
        room.challenge(WATCHER, AnswerNo(2));
        room
    });
    let answers = Answers::pack([0, 1, 2, 3, 3, 9].map(AnswerNo)).remove(0);
    let transaction = Transaction::ChallengeMany { answers, refunds: true };
    let outcomes =
        Vec::from_iter(transaction.parts().unwrap().map(|part| each.transact(WATCHER, &part)));
    assert_eq!(outcomes[4..], [Err(Refusal::Repeated), Err(Refusal::UnknownAnswer)]);

    let mut inspector = Inspector::start();
    let outcome = many.rules.transact_observed(WATCHER.key(), &transaction, &mut inspector);
    assert_eq!((outcome, inspector.costs_ns.len()), (Ok(Effect::Each(outcomes)), 6));
    assert!(each.rows() == many.rows() && each.rules.events() == many.rules.events());
}

/// The judge gets to a follower's clock some time after the call, and demands its move then.
#[test]
fn a_follower_at_floor_speed_has_time_for_all_the_picks_that_it_is_called_to_at_once() {
    let settings = GameParams { response_window_ms: 400, allowance_ms: 0, ..SETTINGS };
    let mut room = Harness::with(settings, 200);
    let (honest, lie) = (Run::honest(), Run::lying(7, 7));
    let answers = [(); 100].map(|()| room.sell(&lie));
    for party in (RIVAL.0..200).map(Party).chain([WATCHER]) {
        answers.iter().for_each(|&answer| room.challenge(party, answer));
    }
    answers.iter().for_each(|&answer| assert!(room.make_move(SERVER, answer, &lie)));
    let each_us = room.account(RIVAL).owed_work.0 / 100;
    room.rules.events();

    let (mut free_at_us, mut calls) = (0, std::collections::VecDeque::new());
    let mut picks = 0;
    while picks < 100 {
        room.rules.tick(1);
        let now_us = room.rules.now().0 * 1000;
        for event in room.rules.events() {
            if let Event::Demanded { answer, party, .. } = event
                && party == WATCHER.key()
            {
                free_at_us = free_at_us.max(now_us) + each_us;
                calls.push_back((free_at_us, answer));
            }
        }
        while let Some((_, answer)) = calls.pop_front_if(|(done_at_us, _)| *done_at_us <= now_us) {
            assert!(
                room.make_move(WATCHER, answer, &honest),
                "{:?}",
                room.verdict(WATCHER, answer)
            );
            picks += 1;
        }
    }
}

#[test]
fn a_challenge_is_taken_however_many_before_it_in_the_same_transaction_were_refused() {
    let mut room = Harness::new();
    (0..40).for_each(|_| _ = room.sell(&Run::honest()));
    room.wait(SETTINGS.challenge_window_ms);
    let open = room.sell(&Run::honest());
    let answers = Answers::pack((0..=open.0).map(AnswerNo)).remove(0);
    let outcome = room.must(WATCHER, Transaction::ChallengeMany { answers, refunds: false });
    let mut expected = vec![Err(Refusal::Settled(Status::Final)); 40];
    expected.push(Ok(Effect::Backed { assertion: AssertionNo(1), ahead: 0 }));
    assert_eq!(outcome, Effect::Each(expected));
}

#[test]
fn a_challenger_is_told_that_it_follows_until_its_leader_is_a_millisecond_late() {
    let mut room = room_at(FLOOR);
    let answer = room.sell(&Run::honest());
    let follows = |room: &Harness| {
        [RIVAL, WATCHER].map(|party| room.pending_moves(party, answer)[0].following.is_some())
    };
    room.challenge(RIVAL, answer);
    room.challenge(WATCHER, answer);
    assert_eq!(follows(&room), [false, true]);

    room.make_move(SERVER, answer, &Run::honest());
    room.wait(WINDOW_MS + room.account(RIVAL).owed_work.ms());
    // Any transaction on the answer does the deferred steps that are due.
    room.challenge(Party(5), answer);
    assert_eq!(follows(&room), [false, true]);
    room.wait(1);
    assert_eq!(follows(&room), [false, false]);
}

#[test]
fn the_feed_is_told_of_the_first_challengers_and_of_each_game_until_the_followers_are_called() {
    let parties = Vec::from_iter((0..FIRST_CHALLENGERS + 3).map(|place| Party(WATCHER.0 + place)));
    let (first, &[follower, player, late]) = parties.split_last_chunk().unwrap();
    let (mut room, honest) = (Harness::with(SETTINGS, late.0 + 1), Run::honest());
    let answer = room.sell(&honest);
    let insider =
        |party: Party| Insider { answer, challenger: party.key(), is_leader: party == WATCHER };
    first.iter().chain([&follower]).for_each(|&party| room.challenge(party, answer));
    assert_eq!(room.rules.news().1, Vec::from_iter(first.iter().copied().map(insider)));

    room.make_move(SERVER, answer, &honest);
    room.make_move(follower, answer, &honest);
    room.stop_following();
    room.challenge(player, answer);
    assert_eq!(room.rules.news().1, [follower, player].map(insider));

    room.wait(2 * WINDOW_MS);
    room.challenge(late, answer);
    assert_eq!(room.rules.news().1, []);
}

#[test]
fn a_leader_that_has_been_slow_cannot_take_that_back_by_moving_before_the_call() {
    let mut room = Harness::new();
    let lie = Run::lying(9, 20);
    let answers = [(); 200].map(|()| room.sell(&lie));
    for answer in answers {
        [RIVAL, WATCHER].into_iter().for_each(|party| room.challenge(party, answer));
        room.make_move(SERVER, answer, &lie);
    }
    let each_ms = room.account(RIVAL).owed_work.ms().div_ceil(200);
    room.wait(WINDOW_MS + each_ms - 2);
    room.rules.tick(10);
    let last = answers[199];
    assert!(room.pending_moves(WATCHER, last)[0].following.is_some(), "the ticks are behind");
    room.make_move(RIVAL, last, &Run::honest());
    assert!(room.pending_moves(WATCHER, last)[0].following.is_none());
}
