//! An answer keeps the terms of its claim, and an order bounds what its buyer pays.

use tollgate_protocol::{
    AnswerNo, Credits, Economics, Entropy, Order, Refusal, Status, Tariff, Transaction,
};
use tollgate_rules::audit_price;

use crate::auditing::{audited, entropy, pass};
use crate::harness::*;
use crate::least_stake::contradict;
use crate::toy::{LENGTHS, OUTPUT, Run, TOY, task};

/// Every amount that concerns an answer is another.
fn upheaval(terms: &mut Economics) {
    *terms = Economics {
        bond: terms.bond.times(7),
        collateral_multiple: 3,
        replay_per_work_s: terms.replay_per_work_s.times(10_000),
        fee_per_work_ms: Credits(5),
        burn_percent: 93,
        audit_share_ppm: 0,
        audit_wait_ms: 0,
        ..*terms
    };
}

/// What each party gains by `story`, which must be the same if the terms change after the claim.
fn assert_keeps_its_terms(
    open: fn() -> Harness,
    run: &Run,
    story: impl Fn(&mut Harness, AnswerNo),
) {
    let gains = |is_changed| {
        let mut room = open();
        let answer = room.sell(run);
        let locks = room.answer(answer).challenge_locks;
        if is_changed {
            // More amendments than it takes to forget those that nothing needs.
            for _ in 0..2 {
                room.amend(|terms| terms.bond += Credits(1));
            }
            room.amend(upheaval);
            room.restart();
        }
        assert_eq!(room.answer(answer).challenge_locks, locks);
        story(&mut room, answer);
        assert_ne!(room.status(answer), Status::Pending);
        [USER, SERVER, WATCHER, RIVAL].map(|party| (room.gain(party), room.account(party).funds))
    };
    assert_eq!(gains(true), gains(false));
}

#[test]
fn the_watcher_that_overturns_a_lie_gains_what_the_claims_terms_give() {
    let lie = Run::lying(4, 4);
    assert_keeps_its_terms(Harness::new, &lie, |room, answer| {
        let locks = room.answer(answer).challenge_locks;
        room.challenge(WATCHER, answer);
        assert!(room.account(WATCHER).funds.stake == STAKE - locks);
        room.challenge(RIVAL, answer);
        room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    });
}

#[test]
fn a_false_challenger_and_a_volunteer_lose_and_gain_what_the_claims_terms_give() {
    let truth = Run::honest();
    assert_keeps_its_terms(Harness::new, &truth, |room, answer| {
        room.challenge(RIVAL, answer);
        let contest = tollgate_protocol::AssertionNo(0);
        room.must(WATCHER, Transaction::Defend { answer, contest });
        room.time_server_out(answer);
        room.play_out(answer, &[(WATCHER, &truth), (RIVAL, &Run::lying(4, 4))]);
        room.wait(SETTINGS.challenge_window_ms);
        assert!(room.gain(WATCHER) > 0);
    });
}

#[test]
fn a_contradiction_burns_what_the_claims_terms_say_before_finality_and_after() {
    for wait_ms in [0, SETTINGS.challenge_window_ms + 1] {
        assert_keeps_its_terms(Harness::new, &Run::honest(), |room, answer| {
            room.wait(wait_ms);
            contradict(room, answer);
            room.assert_at_rest();
        });
    }
}

#[test]
fn an_answer_is_drawn_at_the_share_of_its_claim() {
    let truth = Run::honest();
    let open = || audited(&[WATCHER]);
    assert_keeps_its_terms(open, &truth, |room, answer| {
        room.draw();
        room.must(WATCHER, pass(answer, &truth));
        room.wait(2 * SETTINGS.challenge_window_ms);
    });
}

#[test]
fn terms_are_kept_while_an_answer_needs_them_however_often_they_change() {
    let mut room = Harness::new();
    let mut open = Vec::new();
    for round in 0..40 {
        let answer = room.sell(&Run::honest());
        open.push((answer, room.answer(answer).challenge_locks));
        room.amend(|terms| terms.bond += Credits(100));
        room.wait([1, 30_000, 700_000][round % 3]);
        room.amend(|terms| terms.burn_percent = 10 + round as u8);
        open.retain(|&(answer, _)| room.status(answer) == Status::Pending);
        assert!(open.iter().all(|&(answer, locks)| room.answer(answer).challenge_locks == locks));
    }
    room.wait(SETTINGS.challenge_window_ms);
    room.assert_at_rest();
}

fn audited_order(room: &mut Harness, replay_price: Option<Credits>) -> Transaction {
    claim(Order { audit: true, replay_price, ..room.order(task()) }, &OUTPUT, &Run::honest())
}

#[test]
fn an_ordered_audit_costs_no_more_than_its_order_allows() {
    let mut room = Harness::new();
    room.amend(|terms| terms.replay_per_work_s = Credits(100_000));
    let signed_under = room.overview().terms;
    let allowed = Some(signed_under.replay_per_work_s);
    let [under_way, unbounded] = [allowed, None].map(|it| audited_order(&mut room, it));
    room.amend(|terms| terms.replay_per_work_s = Credits(100_000_000));
    room.must(SERVER, under_way);
    let escrowed = room.account(USER).funds.escrowed;
    assert_eq!(escrowed, PRICE + audit_price(signed_under, &TOY.manifest, LENGTHS));
    assert_eq!(room.refusal(SERVER, &unbounded), Refusal::Expired);

    // Nor does a buyer get a cheap audit by naming a price that is long gone.
    room.draw();
    room.wait(10 * 60_000);
    let stale = audited_order(&mut room, allowed);
    assert_eq!(room.refusal(SERVER, &stale), Refusal::Expired);
}

/// A cached answer is sold for less than its audit costs, though for more than the share that is drawn.
#[test]
fn audits_that_cost_more_than_their_answers_wear_no_stake_away() {
    let (mut room, truth) = (audited(&[WATCHER]), Run::honest());
    room.amend(|terms| (terms.replay_per_work_s, terms.min_stake) = (Credits(100_000), STAKE));
    room.amend(|terms| terms.audit_share_ppm = 1000);
    let sell = |room: &mut Harness, output_token| {
        let tariff = Tariff { prompt_token: Credits::ZERO, output_token: Credits(output_token) };
        let (order, answer) = (Order { tariff, ..room.order(task()) }, room.rules.next_answer());
        room.must(SERVER, claim(order, &OUTPUT, &truth));
        let is_drawing = |it: &Entropy| it.draws(answer, room.overview().terms.audit_share_ppm);
        let entropy = (0..).map(entropy).find(is_drawing).unwrap();
        room.rules.draw(answer.next(), entropy);
        room.must(WATCHER, pass(answer, &truth));
        room.wait(2 * SETTINGS.challenge_window_ms);
        let server = room.account(SERVER);
        assert!(server.is_bonded && room.status(answer) == Status::Final);
        (server.funds.stake + server.funds.locked, room.audit(answer).price)
    };
    let (staked, audit) = sell(&mut room, 5);
    assert_eq!(staked, STAKE - audit + Credits(5).times(LENGTHS.output.into()));
    assert_eq!(sell(&mut room, 10 * audit.0).0, STAKE, "the next price repays it");
    assert_eq!(sell(&mut room, 5).0, STAKE, "so do earlier takings");
}
