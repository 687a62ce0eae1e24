//! Promises that the documents make and the rules do not keep yet. Each is in the README's known issues.

use tollgate_protocol::{AnswerNo, LONGEST_AUDIT_WAIT_MS, Settings, Status};

use crate::auditing::*;
use crate::courtroom::*;
use crate::toy::Run;

/// W27. A gateway buys another answer once this one has fallen, with an audit of its own.
#[test]
#[should_panic(expected = "the user has paid for the audit of a lie")]
fn a_lie_costs_its_user_nothing_though_an_accomplice_has_passed_it() {
    let (mut room, lie) = (audited(&[RIVAL]), Run::lying(7, 2));
    let answer = room.sell_with_audit_ordered(&lie);
    room.draw();
    room.must(RIVAL, pass(answer, &lie));
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert!(room.answer(answer).is_refunded());
    assert!(room.account(USER).funds.balance == STAKE, "the user has paid for the audit of a lie");
}

/// X8. An ordinary challenger pays a credit for each millisecond that it adds to a server's deadlines.
#[test]
#[should_panic(expected = "a seat has bought delay below its price")]
fn delay_costs_a_seat_what_it_costs_any_other_challenger() {
    let settings = Settings { horizon_ms: Settings::default().horizon_ms, ..SETTINGS };
    let (mut room, truth) = (audited_with(settings, &[RIVAL]), Run::honest());
    let answers = Vec::from_iter((0..20_000).map(|_| room.sell_and_draw(&truth)));
    answers.iter().for_each(|&answer| room.challenge(RIVAL, answer));
    let bought_ms = room.account(SERVER).owed_work.ms();
    room.play_out(AnswerNo(0), &[(SERVER, &truth), (RIVAL, &Run::lying(2, 1))]);
    let paid = room.gain(RIVAL).unsigned_abs();
    assert!(
        paid >= bought_ms,
        "a seat has bought delay below its price: {bought_ms} ms for {paid}"
    );
}

/// X9. The only seat has lost a game on the answer, and takes its seat only for the draws of other answers.
#[test]
#[should_panic(expected = "a seat that cannot audit an answer has held it for four weeks")]
fn an_audit_does_not_wait_for_a_seat_that_can_never_take_it() {
    let hour_ms = 3_600_000;
    let settings = Settings { response_window_ms: 10 * hour_ms, ..LONG_TICKS };
    let (mut room, truth) = (audited_with(settings, &[]), Run::honest());
    let answer = room.sell_and_draw(&truth);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &truth), (RIVAL, &Run::lying(7, 2))]);
    while room.status(answer) == Status::Pending {
        assert!(
            room.rules.now().0 < 4 * LONGEST_AUDIT_WAIT_MS,
            "a seat that cannot audit an answer has held it for four weeks"
        );
        room.sit(RIVAL);
        let other = room.sell_and_draw(&truth);
        room.leave(RIVAL);
        room.wait(9 * hour_ms);
        room.must(RIVAL, pass(other, &truth));
    }
}
