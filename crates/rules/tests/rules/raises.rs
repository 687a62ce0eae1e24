//! Exact amounts, from senders that overlap and repeat themselves.

use tollgate_protocol::{Credits, Refusal, Total, Transaction};

use crate::harness::*;

/// A raise of `total` from where it stands.
fn raise(room: &Harness, total: Total, amount: u64, id: u64) -> Transaction {
    let from = total.of(room.account(RIVAL).funds);
    Transaction::Raise { total, from, to: from + Credits(amount), id }
}

/// Each of the rival's totals, and who may raise it. In this order, each pays for the next.
fn totals() -> [(Party, Total); 3] {
    [(OPERATOR, Total::Issued(RIVAL.key())), (RIVAL, Total::Staked), (RIVAL, Total::Unstaked)]
}

#[test]
fn of_raises_from_one_total_only_the_first_is_taken_and_only_its_copies_are_repeats() {
    let mut room = Harness::new();
    for (signer, total) in totals() {
        let before = total.of(room.account(RIVAL).funds);
        let [first, others @ ..] = [(700, 1), (700, 2), (1000, 3), (1, 4)]
            .map(|(amount, id)| raise(&room, total, amount, id));
        room.must(signer, first.clone());
        room.must(signer, raise(&room, total, 5, 5));
        room.restart();
        assert_eq!(room.refusal(signer, &first), Refusal::Repeated);
        for other in others {
            assert_eq!(room.refusal(signer, &other), Refusal::Overtaken);
        }
        assert_eq!(total.of(room.account(RIVAL).funds), before + Credits(705));
    }
    room.assert_conserved();
}

#[test]
fn a_raise_that_was_taken_is_never_called_overtaken_however_many_follow() {
    let mut room = Harness::new();
    for (signer, total) in totals() {
        let mut pairs = vec![];
        for id in 0..100 {
            let [taken, lost] = [id, id + 100].map(|id| raise(&room, total, 1, id));
            room.must(signer, taken.clone());
            pairs.push([taken, lost]);
        }
        for (age, pair) in pairs.into_iter().rev().enumerate() {
            let known = [Refusal::Repeated, Refusal::Overtaken];
            let expected = if age < 64 { known } else { [const { Refusal::Forgotten }; 2] };
            assert_eq!(pair.map(|transaction| room.refusal(signer, &transaction)), expected);
        }
    }
}

#[test]
fn a_party_cannot_make_the_judge_forget_what_was_issued_to_it() {
    let mut room = Harness::new();
    let issue = raise(&room, Total::Issued(RIVAL.key()), 1000, 0);
    room.must(OPERATOR, issue.clone());
    for id in 0..100 {
        room.must(RIVAL, raise(&room, Total::Staked, 1, id));
        room.must(RIVAL, raise(&room, Total::Unstaked, 1, id));
    }
    assert_eq!(room.refusal(OPERATOR, &issue), Refusal::Repeated);
}

#[test]
fn an_absolute_total_overtakes_a_raise_to_the_same_total_and_repeats_one_that_came_first() {
    let mut room = Harness::new();
    let issue = |total| Transaction::Issue { to: RIVAL.key(), total: STAKE + Credits(total) };
    let late = raise(&room, Total::Issued(RIVAL.key()), 5, 0);
    room.must(OPERATOR, issue(5));
    assert_eq!(room.refusal(OPERATOR, &late), Refusal::Overtaken);
    room.must(OPERATOR, raise(&room, Total::Issued(RIVAL.key()), 5, 0));
    assert_eq!(room.refusal(OPERATOR, &issue(10)), Refusal::Repeated);
}

#[test]
fn a_raise_needs_all_that_the_plain_transaction_would_and_a_total_that_has_been_reached() {
    let mut room = Harness::new();
    let transaction =
        |total, from, to| Transaction::Raise { total, from: Credits(from), to: Credits(to), id: 0 };
    let issued = Total::Issued(STRANGER.key());
    for total in [Total::Staked, Total::Unstaked] {
        assert!(matches!(
            room.refusal(STRANGER, &transaction(total, 0, 1)),
            Refusal::Unfunded { .. }
        ));
        let too_much = raise(&room, total, STAKE.0 + 1, 0);
        assert!(matches!(room.refusal(RIVAL, &too_much), Refusal::Unfunded { .. }));
    }
    for malformed in [transaction(issued, 0, 0), transaction(issued, 0, u64::MAX)] {
        assert!(matches!(room.refusal(OPERATOR, &malformed), Refusal::Malformed(_)));
    }
    assert_eq!(room.refusal(OPERATOR, &transaction(issued, 1, 2)), Refusal::Forgotten);
    assert_eq!(room.refusal(STRANGER, &transaction(issued, 0, 1)), Refusal::NotOperator);
    room.must(OPERATOR, transaction(issued, 0, 1));
    assert_eq!(room.account(STRANGER).funds.balance, Credits(1));
}
