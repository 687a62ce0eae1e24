//! Redemptions, and what a new history does to a market that takes them.

use tollgate_protocol::{
    Credits, Decision, Expiry, Query, Redemption, Reference, Refusal, Reply, Transaction, Window,
};

use crate::harness::*;
use crate::toy::Run;

fn redemption(amount: u64, reference: &str) -> Box<Redemption> {
    let (amount, reference) = (Credits(amount), Reference::of(reference));
    Redemption { amount, reference, memo: "account 7".into() }.into()
}

fn redeem(amount: u64, reference: &str) -> Transaction {
    Transaction::Redeem { redemption: redemption(amount, reference), expiry: Expiry::NEVER }
}

fn reburn(party: Party, amount: u64, reference: &str) -> Transaction {
    Transaction::Reburn { party: party.key(), redemption: redemption(amount, reference) }
}

fn open() -> Harness {
    let mut room = Harness::new();
    assert_eq!(room.refusal(USER, &redeem(1, "a")), Refusal::NotRedeeming);
    room.decide(Decision::Window { epoch: 0, is_open: true });
    room
}

fn shortfalls(room: &Harness) -> Vec<u64> {
    ask!(room, Redemptions { from: 0 }).items.iter().map(|it| it.short.0).collect()
}

#[test]
fn a_redemption_burns_free_credits_once_and_is_listed_in_order() {
    let mut room = open();
    room.sell(&Run::honest());
    for (party, amount) in [(SERVER, 1), (USER, STAKE.0), (STRANGER, 1)] {
        assert!(matches!(room.refusal(party, &redeem(amount, "a")), Refusal::Unfunded { .. }));
    }
    (1..=600).for_each(|it| _ = room.must(USER, redeem(it, &it.to_string())));
    room.restart();
    assert_eq!(room.refusal(USER, &redeem(7, "7")), Refusal::Repeated);
    assert_eq!(room.refusal(USER, &redeem(8, "7")), Refusal::ReferenceUsed);
    let first = ask!(room, Redemptions { from: 0 });
    let rest = ask!(room, Redemptions { from: first.next.unwrap() });
    let amounts = first.items.iter().chain(&rest.items).map(|it| it.redemption.amount.0);
    assert!(amounts.eq(1..=600));
    assert_eq!(room.overview().redeemed, Credits(600 * 601 / 2));
    room.assert_conserved();
}

#[test]
fn a_new_history_closes_redemptions_until_a_decision_of_its_own_and_voids_those_signed_before() {
    let mut room = open();
    room.rules.begin_history(2);
    room.decide(Decision::Reopen { epoch: 2 });
    assert_eq!(ask!(room, Charter).window, Window::Closed);
    assert_eq!(room.refusal(USER, &redeem(1, "a")), Refusal::NotRedeeming);
    let decision = Decision::Window { epoch: 0, is_open: true }.into();
    let stale = Transaction::Decide { version: u64::MAX, decision };
    assert!(matches!(room.refusal(OPERATOR, &stale), Refusal::Malformed(_)));
    room.decide(Decision::Window { epoch: 2, is_open: true });
    let expiry = Expiry { epoch: 0, ..Expiry::NEVER };
    let undone = Transaction::Redeem { redemption: redemption(1, "a"), expiry };
    assert_eq!(room.refusal(USER, &undone), Refusal::Late);
    room.must(USER, redeem(1, "a"));
}

#[test]
fn burning_again_takes_free_credits_as_they_come_and_never_more_than_was_paid() {
    let mut room = open();
    let answer = room.sell(&Run::honest());
    let collateral = room.answer(answer).collateral;
    room.rules.begin_history(2);
    assert_eq!(room.refusal(WATCHER, &reburn(USER, 1, "a")), Refusal::Busy { retry_after_ms: 500 });
    let paid = [reburn(USER, 5, "a"), reburn(SERVER, STAKE.0, "a"), reburn(STRANGER, 9, "a")];
    for transaction in &paid {
        room.must(OPERATOR, transaction.clone());
        assert_eq!(room.refusal(OPERATOR, transaction), Refusal::Repeated);
    }
    let min_stake = room.overview().terms.min_stake;
    assert_eq!(shortfalls(&room), [0, (collateral + min_stake).0, 9]);
    assert!(room.account(SERVER).is_bonded);

    room.decide(Decision::Reopen { epoch: 2 });
    room.decide(Decision::Window { epoch: 2, is_open: true });
    assert_eq!(room.refusal(WATCHER, &reburn(USER, 1, "b")), Refusal::NotOperator);
    assert_eq!(room.refusal(USER, &redeem(5, "a")), Refusal::Repeated);
    room.wait(SETTINGS.challenge_window_ms + SETTINGS.retention_ms + 2);
    room.must(OPERATOR, Transaction::Issue { to: STRANGER.key(), total: Credits(9) });
    room.must(SERVER, Transaction::Unstake { total: min_stake });
    paid[1..].iter().for_each(|transaction| _ = room.must(OPERATOR, transaction.clone()));
    assert_eq!(shortfalls(&room), [0; 3]);
    assert_eq!(room.overview().redeemed, STAKE + Credits(14));
    room.assert_at_rest();
}

/// It has redeemed the reward for a lie, and the restore has undone that lie's fall.
#[test]
fn burning_again_leaves_a_watcher_the_stake_to_win_its_reward_again() {
    let (mut room, lie) = (crate::least_stake::with_least_stake(WATCHER, 5), Run::lying(4, 4));
    let answer = room.sell(&lie);
    let paid = reburn(WATCHER, room.account(WATCHER).funds.balance.0 + 500, "reward");
    room.rules.begin_history(2);
    room.must(OPERATOR, paid.clone());
    room.decide(Decision::Reopen { epoch: 2 });
    room.challenge(WATCHER, answer);
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &Run::honest())]);
    room.must(OPERATOR, paid);
    assert_eq!(shortfalls(&room), [0]);
}

/// It had unstaked and redeemed everything, and the restore has bonded it again.
#[test]
#[should_panic(expected = "it can redeem its least stake a second time")]
fn burning_again_takes_all_the_stake_of_a_party_that_had_left() {
    let mut room = crate::least_stake::with_least_stake(WATCHER, 5);
    let funds = room.account(WATCHER).funds;
    room.rules.begin_history(2);
    room.must(OPERATOR, reburn(WATCHER, (funds.balance + funds.stake).0, "all"));
    assert_eq!(shortfalls(&room), [0], "it can redeem its least stake a second time");
}
