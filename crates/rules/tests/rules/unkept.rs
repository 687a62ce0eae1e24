//! Promises that the documents make and the rules do not keep yet. Each is in the README's known issues.

use tollgate_protocol::{Act, AnswerNo, AuditStatus, Credits, Settings};

use crate::auditing::*;
use crate::courtroom::*;
use crate::toy::Run;

/// W27. A gateway gives a refunded answer up, and buys another with an audit of its own.
#[test]
#[should_panic(expected = "the user has paid for the audit of an answer that was refunded")]
fn a_refunded_answer_costs_its_user_nothing_though_its_audit_is_passed() {
    let (mut room, truth) = (audited(&[WATCHER]), Run::honest());
    let answer = room.sell_with_audit_ordered(&truth);
    room.draw();
    room.must(RIVAL, Act::Unstake { total: Credits(1_000_000) });
    room.must(RIVAL, Act::Challenge { answer, refunds: true });
    room.must(WATCHER, pass(answer, &truth));
    assert!(room.answer(answer).is_refunded() && room.audit_status(answer) == AuditStatus::Passed);
    assert!(
        room.account(USER).funds.balance == STAKE,
        "the user has paid for the audit of an answer that was refunded"
    );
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
