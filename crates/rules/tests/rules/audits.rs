//! The way of an audit: the draw, the auditor's move, who pays, and when the answer is final.

use tollgate_protocol::{
    AnswerNo, AuditStatus, By, Credits, Effect, Equivocation, Event, Fund, GameParams,
    LONGEST_AUDIT_WAIT_MS, PassLock, Refusal, SignedTokens, Speed, Status, Transaction, Turn,
};

use crate::auditing::*;
use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, Run, SALT, TOY, task};

const PRICE_PAID: i64 = PRICE.0 as i64;
/// Windows close before any deadline.
const SHORT_WINDOW: GameParams = GameParams { challenge_window_ms: 1000, ..SETTINGS };

fn contradiction(room: &Harness, answer: AnswerNo) -> Transaction {
    let excerpt = SignedTokens { id: room.answer(answer).receipt.id, start: 0, tokens: vec![1] };
    let evidence =
        Equivocation::find(answer, &SERVER.identity().sign(CLUSTER, excerpt), &OUTPUT, SALT);
    Transaction::Contradict(evidence.unwrap().into())
}

/// What is left of an answer's collateral after the burn.
fn reward(room: &Harness, answer: AnswerNo) -> i64 {
    let collateral = room.answer(answer).collateral;
    (collateral - collateral.percent(room.overview().terms.burn_percent)).0 as i64
}

#[test]
fn with_a_share_of_zero_no_claim_waits_for_a_draw() {
    let mut room = Harness::new();
    room.sit(WATCHER);
    let answer = room.sell(&Run::honest());
    assert_eq!((room.rules.awaits_draw(), room.answer(answer).audit), (None, None));
}

#[test]
fn the_share_that_is_drawn_is_the_setting_and_seats_are_drawn_evenly() {
    let mut room = audited(&[WATCHER, RIVAL, THIRD]);
    room.amend(|terms| terms.audit_share_ppm = 200_000);
    let run = Run::honest();
    let answers = Vec::from_iter((0..3000).map(|_| room.sell(&run)));
    room.draw();
    let drawn = answers.iter().filter(|&&answer| room.answer(answer).audit.is_some()).count();
    assert!((520..680).contains(&drawn), "{drawn}");
    assert_eq!(room.overview().counts.audits, drawn as u64);
    for party in [WATCHER, RIVAL, THIRD] {
        assert!((150..250).contains(&room.seat(party).unwrap().audits), "{party:?}");
    }
}

#[test]
fn a_draw_leaves_alone_the_claims_that_its_leader_had_not_seen_committed() {
    let mut room = audited(&[WATCHER]);
    let [first, second] = [(); 2].map(|()| room.sell(&Run::honest()));
    room.rules.draw(second, entropy(0));
    assert_eq!(room.audit_status(first), AuditStatus::Owed);
    assert_eq!(room.audit_status(second), AuditStatus::Undrawn);
    assert_eq!(room.rules.awaits_draw(), Some(second.next()));
}

#[test]
fn no_window_closes_before_its_draw() {
    let mut room = audited_with(SHORT_WINDOW, &[WATCHER]);
    let answer = room.sell(&Run::lying(3, 1));
    (0..100).for_each(|_| room.rules.tick(40));
    assert_eq!(room.rules.now().after(1), room.answer(answer).receipt.window_closes_at);
    room.draw();
    room.close_windows();
    assert_eq!(room.status(answer), Status::Pending);
}

#[test]
fn an_audit_is_an_owed_move_with_a_sequence_number_and_a_challengers_deadline() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell(&Run::honest());
    room.rules.events();
    room.draw();
    let (audit, pending_move) = (room.audit(answer), room.pending_moves(WATCHER, answer).remove(0));
    let id = room.answer(answer).receipt.id;
    assert_eq!(room.rules.events(), [Event::Audit { answer, id, audit: Box::new(audit) }]);
    assert_eq!(
        (pending_move.turn, pending_move.sequence, pending_move.deadline),
        (Turn::Audit, audit.sequence, audit.deadline)
    );
    assert!(
        room.pending_moves(RIVAL, answer).is_empty()
            && room.pending_moves(SERVER, answer).is_empty()
    );
    let account = room.account(WATCHER);
    assert_eq!((account.owed_moves, account.obligations[0].games), (1, 1));

    let mut other = Harness::new();
    let disputed = other.sell(&Run::honest());
    other.challenge(WATCHER, disputed);
    other.make_move(SERVER, disputed, &Run::honest());
    assert!(other.deadline(WATCHER, disputed).0.abs_diff(audit.deadline.unwrap().0) <= 1);
}

#[test]
fn a_pass_is_paid_by_the_server_if_the_audit_was_drawn() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.must(WATCHER, pass(answer, &Run::honest()));
    assert_eq!((room.gain(WATCHER), room.status(answer)), (room.audit_price(), Status::Pending));
    assert_eq!(room.refusal(WATCHER, &pass(answer, &Run::honest())), Refusal::Repeated);
    assert_eq!(room.refusal(RIVAL, &pass(answer, &Run::honest())), Refusal::OutOfTurn);
    room.close_windows();
    assert_eq!(
        (room.status(answer), room.audit_status(answer)),
        (Status::Final, AuditStatus::Passed)
    );
    assert_eq!(
        (room.gain(SERVER), room.gain(USER)),
        (PRICE_PAID - room.audit_price(), -PRICE_PAID)
    );
    assert_eq!(
        (room.account(WATCHER).record.audits_passed, room.overview().counts.audits_passed),
        (1, 1)
    );
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn a_pass_is_paid_by_the_user_if_the_audit_was_ordered_even_with_a_share_of_zero() {
    let mut room = Harness::new();
    room.sit(WATCHER);
    let answer = room.sell_with_audit_ordered(&Run::honest());
    let price = room.audit_price();
    room.amend(|terms| terms.replay_per_work_s = Credits(1 << 40));
    room.draw();
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.close_windows();
    let gains = [WATCHER, SERVER, USER].map(|party| room.gain(party));
    assert_eq!(gains, [price, PRICE_PAID, -PRICE_PAID - price]);
}

#[test]
fn a_user_that_cannot_pay_for_its_audit_has_its_claim_refused() {
    let mut room = audited(&[WATCHER]);
    room.must(USER, Transaction::Stake { total: STAKE - PRICE });
    let claim = room.audited_claim(&Run::honest());
    let needed = PRICE + Credits(room.audit_price() as u64);
    let unfunded = Refusal::Unfunded { fund: Fund::Balance, needed, available: PRICE };
    assert_eq!(room.refusal(SERVER, &claim), unfunded);
    room.sell(&Run::honest());
}

#[test]
fn the_collateral_holds_the_price_of_an_audit_only_while_audits_are_drawn() {
    let mut room = Harness::new();
    let plain = room.sell(&Run::honest());
    room.amend(|terms| terms.audit_share_ppm = 1);
    let drawable = room.sell(&Run::honest());
    let more = room.answer(drawable).collateral - room.answer(plain).collateral;
    assert_eq!(more.0 as i64, room.audit_price());
}

#[test]
fn finality_waits_for_the_pass_and_the_tokens_are_kept_for_it() {
    let mut room = audited_with(SHORT_WINDOW, &[WATCHER]);
    let answer = room.sell_and_draw(&Run::honest());
    room.wait_until(room.deadline(WATCHER, answer));
    room.restart();
    assert_eq!((room.status(answer), room.gain(SERVER)), (Status::Pending, 0));
    let scope = tollgate_protocol::Scope::From(answer);
    assert_eq!(room.rules.kept_claims(&scope).items.len(), 1);
    room.must(WATCHER, pass(answer, &Run::honest()));
    assert_eq!((room.status(answer), room.account(SERVER).record.paid), (Status::Final, 1));
    assert_eq!(room.account(WATCHER).allowance_ms, 0);
}

#[test]
fn the_auditors_challenge_needs_neither_window_nor_cap_nor_stake() {
    let settings = GameParams { horizon_ms: 400, ..SHORT_WINDOW };
    let mut room = audited_with(settings, &[WATCHER]);
    room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(1000) });
    room.amend(|terms| terms.min_stake = Credits(1));
    room.must(WATCHER, Transaction::Unstake { total: STAKE - room.seat_bond() });
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answers = Vec::from_iter((0..100).map(|_| room.sell_and_draw(&lie)));
    room.close_windows();
    room.amend(|terms| terms.min_stake = STAKE);
    assert_eq!(room.refusal(RIVAL, &Transaction::challenge(answers[0])), Refusal::Late);
    answers.iter().for_each(|&answer| room.challenge(WATCHER, answer));
    let funds = room.account(WATCHER).funds;
    assert_eq!((funds.stake, funds.locked), (Credits::ZERO, room.seat_bond()));
    assert_eq!(room.audit_status(answers[0]), AuditStatus::Challenged);
    assert_eq!(room.refusal(WATCHER, &pass(answers[0], &lie)), Refusal::OutOfTurn);

    for &answer in &answers {
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &truth)]);
        assert_eq!(room.status(answer), Status::Overturned(By::Step));
        assert_eq!(room.audit_status(answer), AuditStatus::Failed);
    }
    assert_eq!(room.gain(WATCHER), 100 * reward(&room, answers[0]));
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn the_auditor_is_the_finder_whoever_overturns_the_answer_and_however() {
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    for has_challenged in [false, true] {
        let mut room = audited(&[WATCHER]);
        let answer = room.sell_and_draw(&lie);
        room.challenge(RIVAL, answer);
        if has_challenged {
            assert!(matches!(
                room.must(WATCHER, Transaction::challenge(answer)),
                Effect::Backed { .. }
            ));
        }
        room.play_out(answer, &[(SERVER, &lie), (RIVAL, &truth)]);
        let fees =
            room.answer(answer).games.items.iter().map(|game| game.fees.0 as i64).sum::<i64>();
        assert_eq!((room.gain(WATCHER), room.gain(RIVAL)), (reward(&room, answer) - fees, 0));
        room.leave(WATCHER);
        room.assert_at_rest();
    }

    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&lie);
    room.must(USER, contradiction(&room, answer));
    assert_eq!((room.gain(WATCHER), room.gain(USER)), (reward(&room, answer), 0));
    room.leave(WATCHER);
    room.assert_at_rest();
}

#[test]
fn an_ordered_audits_price_goes_back_to_the_user_when_the_answer_falls_before_or_after_the_draw() {
    for is_drawn in [false, true] {
        let mut room = audited(&[WATCHER]);
        let answer = room.sell_with_audit_ordered(&Run::lying(7, 2));
        if is_drawn {
            room.draw();
        }
        room.challenge(RIVAL, answer);
        room.must(USER, contradiction(&room, answer));
        room.wait(0);
        assert_eq!(
            (room.audit_status(answer), room.rules.awaits_draw()),
            (AuditStatus::Failed, None)
        );
        assert_eq!(room.account(USER).funds.balance, STAKE);
        room.leave(WATCHER);
        room.assert_at_rest();
    }
}

#[test]
fn an_answer_that_falls_before_its_draw_has_no_audit() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell(&Run::lying(7, 2));
    room.must(USER, contradiction(&room, answer));
    assert_eq!((room.answer(answer).audit, room.rules.awaits_draw()), (None, None));
}

#[test]
fn a_seat_that_has_challenged_before_its_draw_has_made_its_move() {
    let mut room = audited(&[WATCHER]);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answer = room.sell(&lie);
    room.challenge(RIVAL, answer);
    room.challenge(WATCHER, answer);
    room.draw();
    assert_eq!(
        (room.audit_status(answer), room.account(WATCHER).owed_moves),
        (AuditStatus::Challenged, 0)
    );
    room.play_out(answer, &[(SERVER, &lie), (RIVAL, &truth)]);
    assert!(room.gain(WATCHER) > 0 && room.gain(RIVAL) == 0);
}

#[test]
fn a_seat_that_has_lost_its_game_on_an_answer_is_not_given_its_audit() {
    let mut room = audited(&[]);
    let truth = Run::honest();
    let answer = room.sell_and_draw(&truth);
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &truth), (WATCHER, &Run::lying(7, 2))]);
    room.sit(WATCHER);
    room.draw();
    assert_eq!(room.audit_status(answer), AuditStatus::Waiting);

    room.sit(RIVAL);
    while !room.is_auditor(RIVAL, answer) {
        assert_eq!(room.audit_status(answer), AuditStatus::Waiting);
        room.wait(SETTINGS.response_window_ms);
        room.draw();
    }
    assert_eq!(room.account(WATCHER).record.seats_lost, 0);
}

#[test]
fn an_audit_that_only_beaten_seats_could_take_is_given_up_within_a_response_window_of_its_time() {
    let mut room = audited(&[]);
    room.amend(|terms| terms.audit_wait_ms = 0);
    let answer = room.sell_and_draw(&Run::honest());
    for party in [WATCHER, RIVAL] {
        room.challenge(party, answer);
        room.play_out(answer, &[(SERVER, &Run::honest()), (party, &Run::lying(7, 2))]);
        room.sit(party);
    }
    room.draw();
    room.wait(SETTINGS.challenge_window_ms - 1);
    assert_eq!(room.audit_status(answer), AuditStatus::Waiting);
    room.wait(SETTINGS.response_window_ms);
    assert_eq!(room.audit_status(answer), AuditStatus::Unaudited);
    assert_eq!(room.status(answer), Status::Final);
}

#[test]
fn beaten_accomplices_with_seats_cannot_have_a_lie_given_up_beside_an_honest_seat() {
    let mut room = audited(&[]);
    room.amend(|terms| terms.audit_wait_ms = 0);
    let lie = Run::lying(7, 2);
    let lies = Vec::from_iter((0..10).map(|_| room.sell_and_draw(&lie)));
    for party in [WATCHER, RIVAL] {
        for &answer in &lies {
            room.challenge(party, answer);
            room.play_out(answer, &[(SERVER, &lie), (party, &Run::lying(2, 1))]);
        }
        room.sit(party);
    }
    room.sit(THIRD);
    room.close_windows();
    while lies.iter().any(|&answer| room.status(answer) == Status::Pending) {
        room.draw();
        for &answer in &lies {
            if room.audit_status(answer) == AuditStatus::Owed {
                room.challenge(THIRD, answer);
                room.play_out(answer, &[(SERVER, &lie), (THIRD, &Run::honest())]);
            }
        }
        room.wait(SETTINGS.response_window_ms);
    }
    assert_eq!(room.overview().counts.overturned, 10);
}

#[test]
fn with_no_seat_an_answer_waits_seven_days_and_is_then_final_and_marked() {
    let mut room = audited_with(LONG_TICKS, &[]);
    let drawn = room.sell_and_draw(&Run::honest());
    let ordered = room.sell_with_audit_ordered(&Run::honest());
    room.draw();
    assert_eq!((room.staffing().seats, room.staffing().waiting), (0, 2));
    room.wait(LONGEST_AUDIT_WAIT_MS - 1);
    room.restart();
    assert_eq!(
        (room.status(drawn), room.audit_status(drawn)),
        (Status::Pending, AuditStatus::Waiting)
    );
    room.wait(1);
    for answer in [drawn, ordered] {
        assert_eq!(
            (room.status(answer), room.audit_status(answer)),
            (Status::Final, AuditStatus::Unaudited)
        );
    }
    assert_eq!((room.gain(SERVER), room.gain(USER)), (2 * PRICE_PAID, -2 * PRICE_PAID));
    assert_eq!((room.overview().counts.unaudited, room.staffing().waiting), (2, 0));
    room.assert_at_rest();
}

#[test]
fn a_window_of_days_is_waited_out_for_a_seat_and_still_takes_other_challenges() {
    let settings = GameParams { challenge_window_ms: 2 * LONGEST_AUDIT_WAIT_MS, ..LONG_TICKS };
    let mut room = audited_with(settings, &[]);
    let answer = room.sell_and_draw(&Run::honest());
    room.wait(settings.challenge_window_ms - 1);
    room.sit(WATCHER);
    room.draw();
    room.must(WATCHER, pass(answer, &Run::honest()));
    room.challenge(RIVAL, answer);
}

#[test]
fn a_seat_that_is_taken_at_the_last_moment_gets_the_audit_though_the_draw_is_later() {
    let mut room = audited(&[]);
    room.amend(|terms| terms.audit_wait_ms = 2 * SETTINGS.challenge_window_ms);
    let answer = room.sell_and_draw(&Run::lying(7, 2));
    room.wait(2 * SETTINGS.challenge_window_ms - 1);
    room.sit(WATCHER);
    room.wait(1000);
    room.draw();
    assert!(room.is_auditor(WATCHER, answer));
}

#[test]
fn a_challenge_at_the_audits_deadline_is_taken_and_spends_the_allowance() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::lying(7, 2));
    room.wait_until(room.deadline(WATCHER, answer));
    room.challenge(WATCHER, answer);
    assert_eq!(room.account(WATCHER).allowance_ms, 0);
}

#[test]
fn one_draw_serves_only_some_hundreds_of_audits_and_the_oldest_first() {
    for is_seated_first in [true, false] {
        let mut room = audited(if is_seated_first { &[WATCHER] } else { &[] });
        let run = Run::honest();
        let answers = Vec::from_iter((0..1000).map(|_| room.sell(&run)));
        if !is_seated_first {
            room.draw();
            room.sit(WATCHER);
        }
        room.rules.draw(AnswerNo(u64::MAX), entropy(0));
        let served = room.seat(WATCHER).unwrap().audits as usize;
        assert!((100..300).contains(&served), "{served}");
        assert!(answers[..served].iter().all(|&answer| room.is_auditor(WATCHER, answer)));
    }
}

#[test]
fn an_audit_whose_game_is_the_last_of_a_crowds_to_be_lost_is_drawn_again_after_a_restart() {
    let mut room = Harness::with(SETTINGS, 1000);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answer = room.sell_with_audit_ordered(&truth);
    (RIVAL.0..1000).for_each(|party| room.challenge(Party(party), answer));
    room.make_move(SERVER, answer, &truth);
    while room.overview().counts.open_games > 0 {
        room.draw();
        room.wait(1000);
    }
    room.sit(WATCHER);
    room.draw();
    room.challenge(WATCHER, answer);
    let proof = room.play_to_proof(answer, &truth, (WATCHER, &lie));
    room.must(WATCHER, proof);
    assert_eq!((room.staffing().seats, room.staffing().waiting), (1, 0), "steps are left");
    room.restart();
    room.wait(0);
    assert_eq!((room.staffing().seats, room.staffing().waiting), (0, 1));
}

#[test]
fn a_lost_seats_audits_are_all_drawn_again_though_the_judge_restarts_before_every_tick() {
    let mut room = Harness::new();
    room.sit(WATCHER);
    let (truth, lie) = (Run::honest(), Run::lying(7, 2));
    let answers = [(); 200].map(|()| room.sell_with_audit_ordered(&truth));
    room.draw();
    room.challenge(WATCHER, answers[0]);
    let proof = room.play_to_proof(answers[0], &truth, (WATCHER, &lie));
    room.must(WATCHER, proof);
    assert_eq!((room.staffing().seats, room.staffing().waiting), (0, 1), "steps are left");
    for _ in answers {
        room.restart();
        room.rules.tick(0);
    }
    assert_eq!(room.staffing().waiting, 200);
}

#[test]
fn a_false_lock_cannot_keep_an_auditor_from_passing_a_right_answer() {
    let mut room = audited(&[WATCHER]);
    let run = Run::honest();
    let mut filing = filing(&TOY.manifest, room.order(task()), &PROMPT, &OUTPUT, &run);
    filing.claim.pass_lock = PassLock([1; 16]);
    room.must(SERVER, admitted(filing.clone()).unwrap());
    room.draw();
    let answer = AnswerNo(0);
    assert_eq!(room.refusal(WATCHER, &run.pass(answer)), Refusal::BadPass);
    let transcript = room.rules.kept_claim(answer).unwrap().join((*filing.payload).clone());
    room.must(WATCHER, transcript.pass(run.cache_children()));
    assert_eq!(room.audit_status(answer), AuditStatus::Passed);
}
