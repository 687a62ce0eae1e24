//! A challenger that has timed out takes its game up again.

use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::{
    AnswerNo, AuditStatus, By, GameParams, LogTime, Refusal, Status, Transaction,
};

use crate::auditing::audited;
use crate::harness::*;
use crate::scatterers::Dearest;
use crate::toy::Run;

const LONG_WINDOW: GameParams = GameParams { challenge_window_ms: 86_400_000, ..SETTINGS };

fn resume(room: &Harness, answer: AnswerNo) -> Transaction {
    Transaction::Resume { answer, refunds: true, at: room.rules.now() }
}

fn time_out(room: &mut Harness, party: Party, answer: AnswerNo) {
    room.wait_until(room.deadline(party, answer).after(1));
    assert_eq!(room.verdict(party, answer).unwrap().by, By::Timeout);
}

#[test]
fn a_lie_falls_though_its_challenger_times_out_before_every_move() {
    let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let mut losses = 0;
    while room.status(answer) == Status::Pending {
        room.make_move(SERVER, answer, &lie);
        time_out(&mut room, WATCHER, answer);
        losses += 1;
        room.restart();
        room.must(WATCHER, resume(&room, answer));
        assert_eq!(room.verdict(WATCHER, answer), None);
        assert!(room.make_move(WATCHER, answer, &Run::honest()));
    }
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    assert!(losses > 2);
    assert_eq!(u64::from(room.answer(answer).games.items[0].resumptions), losses);
    assert_eq!(room.account(WATCHER).record.challenges_lost, losses);
    room.wait(1);
    room.assert_at_rest();
}

#[test]
fn nobody_can_spend_another_bond_of_an_absent_challenger_by_replaying_its_transactions() {
    let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &lie);
    assert_eq!(room.refusal(WATCHER, &resume(&room, answer)), Refusal::Repeated);
    time_out(&mut room, WATCHER, answer);
    let early = Transaction::Resume { answer, refunds: true, at: LogTime(u64::MAX) };
    assert_eq!(room.refusal(WATCHER, &early), Refusal::OutOfTurn);
    let transaction = resume(&room, answer);
    assert_eq!(room.refusal(RIVAL, &transaction), Refusal::OutOfTurn);
    room.must(WATCHER, transaction.clone());
    assert_eq!(room.refusal(WATCHER, &transaction), Refusal::Repeated);
    time_out(&mut room, WATCHER, answer);
    assert_eq!(room.refusal(WATCHER, &transaction), Refusal::Repeated);
    assert_eq!(room.refusal(WATCHER, &Transaction::challenge(answer)), Refusal::GameOver);
}

#[test]
fn a_false_challenger_pays_a_bond_each_time_and_cannot_resume_after_the_window() {
    let (mut room, truth) = (Harness::with(LONG_WINDOW, 5), Run::honest());
    let answer = room.sell(&truth);
    room.challenge(RIVAL, answer);
    room.make_move(SERVER, answer, &truth);
    time_out(&mut room, RIVAL, answer);
    let (first, damages) = (room.gain(RIVAL), room.gain(SERVER));
    room.wait_until(LogTime(room.answer(answer).receipt.window_closes_at.0 - 1));
    let transaction = Transaction::Resume { answer, refunds: false, at: room.rules.now() };
    room.must(RIVAL, transaction);
    time_out(&mut room, RIVAL, answer);
    assert_eq!(room.gain(RIVAL), first - room.quote().bond.0 as i64);
    assert_eq!(room.gain(SERVER), 2 * damages + PRICE.0 as i64);
    assert_eq!(room.refusal(RIVAL, &resume(&room, answer)), Refusal::Settled(Status::Final));
    room.assert_at_rest();
}

#[test]
fn a_game_that_has_no_hope_is_not_resumed_and_does_not_disturb_the_others_at_its_step() {
    for resumes_first in [false, true] {
        let (mut room, truth) = (Harness::with(LONG_WINDOW, 5), Run::honest());
        let (answer, lie) = (room.sell(&truth), Run::lying(7, 2));
        room.stop_following();
        room.challenge(RIVAL, answer);
        room.play_to_proof(answer, &truth, (RIVAL, &lie));
        time_out(&mut room, RIVAL, answer);
        room.challenge(WATCHER, answer);
        let proof = room.play_to_proof(answer, &truth, (WATCHER, &lie));
        if resumes_first {
            room.must(RIVAL, resume(&room, answer));
        }
        room.must(WATCHER, proof);
        for party in [RIVAL, WATCHER] {
            assert_eq!(room.refusal(party, &resume(&room, answer)), Refusal::GameOver);
        }
        let by = if resumes_first { By::Step } else { By::Timeout };
        assert_eq!(room.verdict(RIVAL, answer).unwrap().by, by);
        room.wait_until(room.answer(answer).receipt.window_closes_at.after(1));
        room.assert_at_rest();
    }
}

#[test]
fn the_only_seat_overturns_a_lie_that_it_timed_out_on_though_the_window_has_closed() {
    let (mut room, lie) = (audited(&[WATCHER]), Run::lying(7, 2));
    let answer = room.sell_and_draw(&lie);
    room.challenge(WATCHER, answer);
    room.make_move(SERVER, answer, &lie);
    time_out(&mut room, WATCHER, answer);
    room.close_windows();
    assert_eq!(room.refusal(WATCHER, &resume(&room, answer)), Refusal::Late);
    room.sit(WATCHER);
    room.draw();
    assert_eq!(room.audit_status(answer), AuditStatus::Owed);
    room.must(WATCHER, resume(&room, answer));
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!(room.status(answer), Status::Overturned(By::Step));
    room.wait(1);
    room.leave(WATCHER);
    room.assert_at_rest();
}

/// The later challenger has the older account, which would break a tie.
#[test]
fn a_game_that_starts_or_is_resumed_later_does_not_take_the_reward_of_one_that_was_resumed() {
    for is_resumed in [false, true] {
        let (mut room, lie) = (Harness::with(LONG_WINDOW, 5), Run::lying(7, 2));
        let (answer, first, later) = (room.sell(&lie), RIVAL, WATCHER);
        room.challenge(first, answer);
        room.make_move(SERVER, answer, &lie);
        time_out(&mut room, first, answer);
        if is_resumed {
            room.challenge(later, answer);
            time_out(&mut room, later, answer);
        }
        let before = room.gain(later);
        room.must(first, resume(&room, answer));
        room.must(
            later,
            if is_resumed { resume(&room, answer) } else { Transaction::challenge(answer) },
        );
        room.play_out(answer, &[(SERVER, &lie), (first, &Run::honest())]);
        room.wait(1);
        assert_eq!(room.gain(later), before, "the later challenger has the reward");
        room.assert_at_rest();
    }
}

/// Their games are on many pages, at every depth and in one step's queue, and none is ever in memory.
#[test]
fn a_crowd_that_times_out_and_resumes_twice_gets_the_same_from_a_judge_that_keeps_nothing() {
    let (lie, truth) = (Run::lying(7, 2), Run::honest());
    let crowd = Vec::from_iter((3..900).map(Party));
    let [steady, forgetful] = [false, true].map(|forgets| {
        let mut room = Harness::with(LONG_WINDOW, 900);
        let answer = room.sell(&truth);
        let forget = |room: &mut Harness| {
            if forgets {
                room.rules.save();
                room.rules.shed(0);
            }
        };
        for &party in &crowd {
            room.challenge(party, answer);
            for _ in 0..party.0 % 12 {
                room.make_move(SERVER, answer, &truth);
                match room.next_move(party, answer, &lie) {
                    Some(pick @ Transaction::Pick { .. }) => _ = room.must(party, pick),
                    _ => break,
                }
            }
        }
        room.make_move(SERVER, answer, &truth);
        for _ in 0..2 {
            while room.overview().counts.open_games > 0 {
                room.wait(10_000);
            }
            for &party in crowd.iter().rev() {
                forget(&mut room);
                let (transaction, mut dearest) =
                    (resume(&room, answer), Dearest(Meter::start(), 0));
                room.rules.transact_observed(party.key(), &transaction, &mut dearest).unwrap();
                assert!(dearest.1 <= LIMIT_NS, "a check costs {} ns", dearest.1);
            }
        }
        forget(&mut room);
        room.play_out(answer, &[(SERVER, &truth), (Party(11), &lie)]);
        room.wait_until(room.answer(answer).receipt.window_closes_at.after(1));
        assert_eq!(room.status(answer), Status::Final);
        room.assert_at_rest();
        assert!(crowd.iter().all(|&party| room.account(party).record.challenges_lost == 3));
        Vec::from_iter(crowd.iter().map(|&party| (room.gain(party), room.verdict(party, answer))))
    });
    assert_eq!(steady, forgetful);
    assert!(steady.iter().filter(|(_, verdict)| verdict.unwrap().by == By::Step).count() > 64);
}
