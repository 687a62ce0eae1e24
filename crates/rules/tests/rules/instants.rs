//! Each boundary in time, from the millisecond on either side of it.

use tollgate_protocol::{AnswerNo, GameParams, LogTime, Refusal, Side, Status, Transaction};

use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

fn just_before(time: LogTime) -> LogTime {
    LogTime(time.0 - 1)
}

#[test]
fn an_order_can_be_claimed_until_the_instant_at_which_it_expires() {
    let mut room = Harness::new();
    let [first, second] = [(); 2].map(|()| room.order(task()));
    let expires_at = first.expires_at;
    let claim_of = |order| claim(order, &OUTPUT, &Run::honest());
    room.wait_until(just_before(expires_at));
    room.must(SERVER, claim_of(first));
    room.wait(1);
    assert_eq!(room.refusal(SERVER, &claim_of(second)), Refusal::Expired);
}

#[test]
fn a_window_closes_to_new_challengers_on_time_though_a_game_is_open() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.challenge(WATCHER, answer);
    room.wait(1);
    assert_eq!(room.refusal(RIVAL, &Transaction::challenge(answer)), Refusal::Late);
}

#[test]
fn a_server_is_paid_at_the_instant_at_which_the_window_closes() {
    let mut room = Harness::new();
    room.sell(&Run::honest());
    room.wait(SETTINGS.challenge_window_ms - 1);
    assert_eq!(room.gain(SERVER), 0);
    room.wait(1);
    assert_eq!(room.gain(SERVER), PRICE.0 as i64);
}

#[test]
fn an_answer_is_final_when_its_window_closes_though_its_payment_is_still_to_come() {
    let (mut room, honest) = (Harness::new(), Run::honest());
    let [.., last] = [(); 200].map(|()| room.sell(&honest));
    room.wait(SETTINGS.challenge_window_ms - 1);
    room.rules.tick(1);
    assert!(room.overview().counts.paid < 200, "one tick was meant to be too few");
    assert_eq!(room.status(last), Status::Final);
}

/// So many games, each awaiting a move by `party`'s side, that one tick cannot forfeit them all.
/// The last is against [`RIVAL`].
fn backlog(party: Party) -> (Harness, [AnswerNo; 200]) {
    let mut room = Harness::with(GameParams { max_tick_ms: 1000, ..SETTINGS }, RIVAL.0 + 200);
    let honest = Run::honest();
    let answers = [(); 200].map(|()| room.sell(&honest));
    for (challenger, answer) in (RIVAL.0..RIVAL.0 + 200).rev().zip(answers) {
        room.challenge(Party(challenger), answer);
        if party == RIVAL {
            room.make_move(SERVER, answer, &honest);
        }
    }
    (room, answers)
}

#[test]
fn a_move_is_in_time_at_its_deadline_and_late_a_millisecond_after() {
    for party in [SERVER, RIVAL] {
        for (late_ms, outcome) in [(0, Ok(())), (1, Err(Refusal::Late))] {
            let (mut room, [.., last]) = backlog(party);
            let due = room.next_move(party, last, &Run::honest()).unwrap();
            let time = room.deadline(party, last).after(late_ms);
            room.wait_until(LogTime(time.0 - 1000));
            room.rules.tick(1000);
            assert_eq!(room.transact(party, &due).map(drop), outcome, "{party:?}");
        }
    }
}

#[test]
fn a_game_is_forfeited_a_millisecond_after_its_deadline_and_no_sooner() {
    for (party, winner) in [(SERVER, Side::Challenger), (RIVAL, Side::Server)] {
        let mut room = Harness::new();
        let answer = room.sell(&Run::honest());
        room.challenge(RIVAL, answer);
        if party == RIVAL {
            room.make_move(SERVER, answer, &Run::honest());
        }
        room.wait_until(room.deadline(party, answer));
        // Any transaction in a dispute has the judge look for what is overdue in it.
        room.challenge(WATCHER, answer);
        assert_eq!(room.verdict(RIVAL, answer), None);
        room.wait(1);
        assert_eq!(room.verdict(RIVAL, answer).unwrap().winner, winner);
        assert_eq!(room.account(party).allowance_ms, 0);
    }
}
