//! A challenger's timeout forces an audit, once an answer, out of its bond.

use tollgate_protocol::{AnswerNo, AuditStatus, By, Credits, Refusal, Status, Transaction};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::Run;

/// A judge that draws no audits, in which the watcher has a seat.
fn seated() -> Harness {
    let mut room = Harness::with(LONG_TICKS, 8);
    room.sit(WATCHER);
    room
}

impl Harness {
    /// Sells an answer, and waits until its window is about to close.
    fn sell_and_wait(&mut self, run: &Run) -> AnswerNo {
        let answer = self.sell(run);
        self.wait(SETTINGS.challenge_window_ms - 1);
        answer
    }

    /// `party` challenges, and then is silent.
    fn time_out(&mut self, party: Party, answer: AnswerNo, servers_run: &Run) {
        self.challenge(party, answer);
        self.play_out(answer, &[(SERVER, servers_run)]);
        self.wait_until(self.deadline(party, answer).after(1));
        assert_eq!(self.verdict(party, answer).unwrap().by, By::Timeout);
        self.draw();
    }
}

#[test]
fn a_lie_whose_only_challenger_times_out_after_the_window_falls_to_an_auditor() {
    let mut room = seated();
    let lie = Run::lying(7, 2);
    let answer = room.sell_and_wait(&lie);
    room.time_out(RIVAL, answer, &lie);
    assert_eq!(room.status(answer), Status::Pending);
    assert_eq!(room.refusal(WATCHER, &pass(answer, &Run::honest())), Refusal::BadPass);

    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert_eq!(room.audit_status(answer), AuditStatus::Failed);
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn a_pass_is_paid_out_of_what_would_be_burned_and_costs_nobody_more() {
    let truth = Run::honest();
    let mut unwatched = Harness::with(LONG_TICKS, 8);
    let answer = unwatched.sell_and_wait(&truth);
    unwatched.time_out(RIVAL, answer, &truth);
    assert_eq!((unwatched.status(answer), unwatched.answer(answer).audit), (Status::Final, None));

    let mut room = seated();
    room.sell_and_wait(&truth);
    room.time_out(RIVAL, answer, &truth);
    let audit = room.audit(answer);
    assert_eq!((audit.forced_by, audit.is_ordered), (Some(RIVAL.key()), false));
    room.restart();
    room.must(WATCHER, pass(answer, &truth));
    room.wait(0);
    assert_eq!((room.status(answer), room.gain(WATCHER)), (Status::Final, room.audit_price()));
    for party in [USER, SERVER, RIVAL] {
        assert_eq!(room.gain(party), unwatched.gain(party), "{party:?}");
    }
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn a_pass_never_earns_more_than_would_be_burned() {
    let mut room = seated();
    room.amend(|terms| {
        terms.burn_percent = 1;
        terms.replay_per_work_s = Credits(1_000_000);
    });
    let truth = Run::honest();
    let answer = room.sell(&truth);
    room.time_out(RIVAL, answer, &truth);
    room.must(WATCHER, pass(answer, &truth));
    assert_eq!(room.gain(WATCHER), room.quote().bond.percent(1).0 as i64);
    assert!(room.gain(WATCHER) < room.audit_price());
}

#[test]
fn an_answer_is_audited_once_however_many_challengers_time_out() {
    for is_ordered in [false, true] {
        let mut room = seated();
        let truth = Run::honest();
        let answer =
            if is_ordered { room.sell_with_audit_ordered(&truth) } else { room.sell(&truth) };
        room.time_out(RIVAL, answer, &truth);
        room.must(WATCHER, pass(answer, &truth));
        room.time_out(THIRD, answer, &truth);
        let audit = room.audit(answer);
        assert_eq!((audit.status, audit.is_ordered), (AuditStatus::Passed, is_ordered));
        assert_eq!(room.overview().counts.audits, 1);
    }
}

#[test]
fn a_challenger_that_loses_a_step_forces_no_audit() {
    let mut room = seated();
    let truth = Run::honest();
    let answer = room.sell(&truth);
    room.challenge(RIVAL, answer);
    room.play_out(answer, &[(SERVER, &truth), (RIVAL, &Run::lying(7, 2))]);
    assert_eq!(room.verdict(RIVAL, answer).unwrap().by, By::Step);
    assert_eq!(room.answer(answer).audit, None);
}

#[test]
fn the_audit_waits_for_the_only_watcher_that_timed_out_and_lost_its_seat() {
    let mut room = seated();
    let lie = Run::lying(7, 2);
    let answer = room.sell_and_wait(&lie);
    room.reporting.clear();
    room.time_out(WATCHER, answer, &lie);
    room.wait(10 * SETTINGS.challenge_window_ms);
    assert_eq!((room.staffing().seats, room.status(answer)), (0, Status::Pending));

    room.sit(WATCHER);
    room.draw();
    room.must(WATCHER, Transaction::ChallengeAgain { answer, refunds: false, serial: 1 });
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
}

#[test]
fn the_price_is_burned_after_all_if_no_seat_takes_the_audit() {
    let mut room = seated();
    room.must(OPERATOR, permit(WATCHER, 1, false));
    let truth = Run::honest();
    let answer = room.sell(&truth);
    room.time_out(RIVAL, answer, &truth);
    let burned = room.overview().burned;
    room.wait(room.overview().terms.audit_wait_ms);
    assert_eq!(
        (room.status(answer), room.audit_status(answer)),
        (Status::Final, AuditStatus::Unaudited)
    );
    assert_eq!(room.overview().burned, burned + room.quote().bond.percent(50));
    room.assert_at_rest();
}

#[test]
fn a_challenger_keeps_its_reward_though_anothers_timeout_forces_an_audit() {
    let (mut room, truth, lie) = (seated(), Run::honest(), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(RIVAL, answer);
    room.make_move(SERVER, answer, &lie);
    room.wait_until(room.deadline(RIVAL, answer));
    room.challenge(THIRD, answer);
    room.wait(1);
    room.draw();
    room.play_out(answer, &[(SERVER, &lie), (THIRD, &truth)]);
    room.wait(0);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert_eq!(room.gain(WATCHER), 0, "the reward has gone to an auditor that did nothing");
}

#[test]
fn a_challengers_timeout_holds_up_no_payment_on_a_model_whose_seats_have_all_left() {
    let (mut room, truth) = (seated(), Run::honest());
    room.leave(WATCHER);
    let answer = room.sell(&truth);
    room.time_out(RIVAL, answer, &truth);
    room.wait(room.overview().terms.audit_wait_ms / 2);
    assert_eq!(room.status(answer), Status::Final, "the answer waits for a seat");
}
