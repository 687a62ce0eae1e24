//! A challenger buys the purchase.

use tollgate_protocol::{
    AnswerNo, AuditStatus, Credits, Event, LONGEST_AUDIT_WAIT_MS, Status, Transaction,
};

use crate::auditing::{LONG_TICKS, THIRD, audited, audited_with, pass, permit};
use crate::harness::*;
use crate::least_stake::{contradict, with_least_stake};
use crate::toy::Run;

fn balance(room: &Harness, party: Party) -> Credits {
    room.account(party).funds.balance
}

/// `party` challenges with `purse` in its balance, and offers a refund.
fn offer(room: &mut Harness, party: Party, purse: Credits, answer: AnswerNo) {
    room.must(party, Transaction::Unstake { total: purse });
    room.must(party, Transaction::Challenge { answer, refunds: true });
}

#[test]
fn the_user_has_the_price_back_with_the_challenge_and_the_challenger_when_the_answer_falls() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::lying(4, 4));
    assert!(!room.answer(answer).is_refunded());
    offer(&mut room, WATCHER, PRICE, answer);
    let id = room.answer(answer).receipt.id;
    assert!(room.rules.events().contains(&Event::Refunded {
        answer,
        id,
        challenger: WATCHER.key()
    }));
    room.restart();
    let view = room.answer(answer);
    assert_eq!((view.status, view.refunded_by), (Status::Pending, Some(WATCHER.key())));
    assert_eq!([USER, WATCHER].map(|party| balance(&room, party)), [STAKE, Credits::ZERO]);

    room.time_server_out(answer);
    assert_eq!([USER, WATCHER].map(|party| balance(&room, party)), [STAKE, PRICE]);
    assert_eq!(room.answer(answer).refunded_by, Some(WATCHER.key()));
    room.assert_at_rest();
}

#[test]
fn a_right_server_is_paid_as_ever_and_by_the_false_challenger() {
    let gains = |refunds| {
        let (mut room, honest) = (Harness::new(), Run::honest());
        let answer = room.sell(&honest);
        room.must(RIVAL, Transaction::Unstake { total: PRICE });
        room.must(RIVAL, Transaction::Challenge { answer, refunds });
        room.play_out(answer, &[(SERVER, &honest), (RIVAL, &Run::lying(4, 4))]);
        room.restart();
        room.wait(SETTINGS.challenge_window_ms);
        let view = room.answer(answer);
        assert_eq!((view.status, view.is_refunded()), (Status::Final, refunds));
        room.assert_at_rest();
        [SERVER, USER, RIVAL].map(|party| room.gain(party))
    };
    let ([server, user, rival], price) = (gains(false), PRICE.0 as i64);
    assert_eq!(gains(true), [server, user + price, rival - price]);
}

#[test]
fn only_the_first_that_offers_and_can_afford_it_pays() {
    let mut room = Harness::with(SETTINGS, 7);
    let (unwilling, poor, late) = (RIVAL, Party(5), Party(6));
    let answer = room.sell(&Run::lying(4, 4));
    room.must(unwilling, Transaction::Unstake { total: PRICE });
    room.challenge(unwilling, answer);
    offer(&mut room, poor, PRICE - Credits(1), answer);
    offer(&mut room, WATCHER, PRICE, answer);
    offer(&mut room, late, PRICE, answer);
    let left = [unwilling, poor, WATCHER, late, USER].map(|party| balance(&room, party));
    assert_eq!(left, [PRICE, PRICE - Credits(1), Credits::ZERO, PRICE, STAKE]);
}

#[test]
fn a_challenge_that_is_refused_refunds_nobody() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::lying(4, 4));
    room.must(RIVAL, Transaction::Unstake { total: STAKE });
    room.refusal(RIVAL, &Transaction::Challenge { answer, refunds: true });
}

#[test]
fn a_user_who_challenges_does_not_shut_out_its_own_refund() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::lying(4, 4));
    room.must(USER, Transaction::Stake { total: STAKE.percent(50) });
    room.must(USER, Transaction::Challenge { answer, refunds: true });
    offer(&mut room, WATCHER, PRICE, answer);
    assert_eq!(room.answer(answer).refunded_by, Some(WATCHER.key()));
}

/// Attack 29.
#[test]
fn a_cheater_who_buys_its_own_lies_gets_no_credit_from_a_watcher_and_ties_up_no_stake() {
    let mut room = with_least_stake(WATCHER, 5);
    let (before, lie) = (room.account(WATCHER).funds, Run::lying(4, 4));
    let quote = room.quote();
    let answers = [(); 3].map(|()| room.sell(&lie));
    for answer in answers {
        room.must(WATCHER, Transaction::Challenge { answer, refunds: true });
    }
    let free = room.account(WATCHER).funds.stake;
    assert_eq!(free, before.stake - (quote.bond + quote.reserve).times(3));

    contradict(&mut room, answers[0]);
    room.play_out(answers[1], &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    room.wait_until(room.deadline(SERVER, answers[2]).after(1));
    assert_eq!((balance(&room, WATCHER), room.gain(USER)), (before.balance, 0));
    assert!(room.account(WATCHER).funds.stake > before.stake);
    room.assert_at_rest();
}

#[test]
fn a_challenger_that_loses_its_game_still_owns_the_escrow() {
    let mut room = Harness::new();
    let lie = Run::lying(4, 4);
    let answer = room.sell(&lie);
    offer(&mut room, RIVAL, PRICE, answer);
    room.make_move(SERVER, answer, &lie);
    room.wait_until(room.deadline(RIVAL, answer).after(1));
    offer(&mut room, WATCHER, PRICE, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    assert_eq!([USER, RIVAL, WATCHER].map(|party| balance(&room, party)), [STAKE, PRICE, PRICE]);
    room.assert_at_rest();
}

/// The false auditor challenges once it is drawn, or just before.
#[test]
fn a_refunded_answer_costs_its_user_nothing_though_its_audit_is_passed() {
    for is_drawn_first in [true, false] {
        let (mut room, truth) = (audited(&[RIVAL]), Run::honest());
        let answer = room.sell_with_audit_ordered(&truth);
        if is_drawn_first {
            room.draw();
        }
        offer(&mut room, RIVAL, Credits(100_000), answer);
        room.draw();
        room.restart();
        room.sit(WATCHER);
        room.play_out(answer, &[(SERVER, &truth), (RIVAL, &Run::lying(2, 1))]);
        room.wait(1);
        room.draw();
        room.must(WATCHER, pass(answer, &truth));
        let audit = room.audit(answer);
        assert!(room.answer(answer).is_refunded() && audit.status == AuditStatus::Passed);
        assert_eq!(balance(&room, USER), STAKE, "the user has paid for a refunded answer's audit");
        assert_eq!((audit.refunded_by, balance(&room, WATCHER)), (Some(RIVAL.key()), audit.price));
        room.assert_conserved();
    }
}

#[test]
fn an_auditor_that_can_buy_a_lies_audit_has_that_price_back_when_it_falls() {
    for can_pay in [true, false] {
        let mut room = audited(&[WATCHER]);
        let answer = room.sell_with_audit_ordered(&Run::lying(4, 4));
        room.draw();
        let purse = PRICE + room.audit(answer).price - Credits((!can_pay).into());
        offer(&mut room, WATCHER, purse, answer);
        assert_eq!(room.audit(answer).refunded_by, can_pay.then_some(WATCHER.key()));
        assert_eq!(balance(&room, USER) == STAKE, can_pay);
        room.time_server_out(answer);
        assert_eq!([USER, WATCHER].map(|party| balance(&room, party)), [STAKE, purse]);
        room.assert_conserved();
    }
}

#[test]
fn an_accomplice_cannot_pass_a_lie_at_the_cost_of_the_watcher_that_refunded_it() {
    let (mut room, lie) = (audited(&[RIVAL]), Run::lying(4, 4));
    let answer = room.sell_with_audit_ordered(&lie);
    room.draw();
    room.sit(WATCHER);
    offer(&mut room, WATCHER, Credits(100_000), answer);
    room.must(RIVAL, pass(answer, &lie));
    room.time_server_out(answer);
    assert_eq!(balance(&room, WATCHER), Credits(100_000));
}

const PURSE: Credits = Credits(100_000);

/// `RIVAL` has refunded a purchase of `run` and its audit.
fn refunded_by_its_auditor(run: &Run) -> (Harness, AnswerNo) {
    let mut room = audited_with(LONG_TICKS, &[RIVAL]);
    let answer = room.sell_with_audit_ordered(run);
    room.draw();
    offer(&mut room, RIVAL, PURSE, answer);
    assert_eq!(balance(&room, USER), STAKE);
    (room, answer)
}

#[test]
fn a_refunded_audit_that_lapses_goes_back_to_the_auditor_that_bought_it() {
    let truth = Run::honest();
    // A seat that it takes anew can only defer the audit.
    for sits_again in [false, true] {
        let (mut room, answer) = refunded_by_its_auditor(&truth);
        room.play_out(answer, &[(SERVER, &truth), (RIVAL, &Run::lying(2, 1))]);
        room.wait(1);
        if sits_again {
            room.sit(RIVAL);
            room.draw();
        }
        room.restart();
        room.wait(2 * LONGEST_AUDIT_WAIT_MS);
        assert_eq!(room.audit_status(answer), AuditStatus::Unaudited);
        assert_eq!([USER, RIVAL].map(|party| balance(&room, party)), [STAKE, PURSE - PRICE]);
        if sits_again {
            room.leave(RIVAL);
        }
        room.assert_at_rest();
    }
}

#[test]
fn an_audit_is_refunded_once_though_its_auditor_is_barred_and_the_next_offers_too() {
    let lie = Run::lying(4, 4);
    for is_contradicted in [false, true] {
        let (mut room, answer) = refunded_by_its_auditor(&lie);
        room.sit(WATCHER);
        room.must(OPERATOR, permit(RIVAL, 1, false));
        room.wait(0);
        room.draw();
        offer(&mut room, WATCHER, PURSE, answer);
        assert_eq!(room.audit(answer).refunded_by, Some(RIVAL.key()));
        if is_contradicted {
            contradict(&mut room, answer);
        } else {
            room.play_out(answer, &[(SERVER, &lie), (RIVAL, &Run::honest())]);
        }
        room.wait(1);
        let balances = [USER, RIVAL, WATCHER].map(|party| balance(&room, party));
        assert_eq!(balances, [STAKE, PURSE, PURSE]);
        room.leave(WATCHER);
        room.assert_at_rest();
    }
}

#[test]
fn an_auditor_does_not_buy_an_audit_that_nobody_ordered() {
    let mut room = audited(&[WATCHER]);
    let answer = room.sell_and_draw(&Run::lying(4, 4));
    offer(&mut room, WATCHER, PURSE, answer);
    assert_eq!([USER, WATCHER].map(|party| balance(&room, party)), [STAKE, PURSE - PRICE]);
}

/// A gateway buys another answer once this one has fallen, with an audit of its own.
#[test]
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

/// The burn and the finder's reward are what they would have been with no pass, so an accomplice's gains nothing.
#[test]
fn the_cheater_pays_for_the_pass_of_a_lie_whoever_had_paid_and_however_it_falls() {
    let lie = Run::lying(4, 4);
    for (audit_share_ppm, is_contradicted) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut room = audited(&[RIVAL]);
        room.amend(|terms| terms.audit_share_ppm = audit_share_ppm);
        let answer = room.sell_with_audit_ordered(&lie);
        room.draw();
        offer(&mut room, RIVAL, PURSE, answer);
        room.sit(THIRD);
        room.must(OPERATOR, permit(RIVAL, 1, false));
        room.wait(0);
        room.draw();
        room.must(THIRD, pass(answer, &lie));
        let passed = room.audit(answer);
        if is_contradicted {
            contradict(&mut room, answer);
        } else {
            room.play_out(answer, &[(SERVER, &lie), (RIVAL, &Run::honest())]);
        }
        room.wait(1);
        assert_eq!([USER, RIVAL].map(|party| balance(&room, party)), [STAKE, PURSE]);
        assert_eq!(room.gain(THIRD), room.audit_price());
        assert_eq!(room.audit(answer), passed, "an audit that has ended never changes");
        room.amend(|terms| terms.audit_share_ppm = 0);
        let plain = room.quote().collateral(PRICE);
        assert_eq!(room.answer(answer).collateral, plain);
        assert_eq!(room.gain(SERVER), -(plain.0 as i64) - room.audit_price());
        room.leave(THIRD);
        room.assert_at_rest();
    }
}
