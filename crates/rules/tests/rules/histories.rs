//! What a restore, a salvage or a vouch does to the market.

use tollgate_protocol::{
    Credits, Decision, Expiry, Order, Payment, Query, Reference, Refusal, Reply, Status,
    Transaction,
};

use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

fn transfer(epoch: u64) -> Transaction {
    let expiry = Expiry { epoch, ..Expiry::NEVER };
    Transaction::Transfer(Payment {
        to: RIVAL.key(),
        amount: Credits(1),
        reference: Reference::of("a"),
        expiry,
    })
}

#[test]
fn a_new_history_stands_still_and_takes_only_the_operators_acts_until_it_is_reopened() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::lying(9, 20));
    room.rules.begin_history(2);
    room.restart();
    let closed_at = room.rules.now();
    (0..10_000).for_each(|_| room.rules.tick(u64::MAX));
    assert_eq!((room.rules.now(), room.status(answer)), (closed_at, Status::Pending));
    for transaction in [transfer(2), Transaction::challenge(answer)] {
        assert!(matches!(room.refusal(WATCHER, &transaction), Refusal::Busy { .. }));
    }
    let decision = Decision::Reopen { epoch: 0 }.into();
    let stale = Transaction::Decide { version: u64::MAX, decision };
    assert!(matches!(room.refusal(OPERATOR, &stale), Refusal::Malformed(_)));

    room.decide(Decision::Reopen { epoch: 2 });
    room.rules.begin_history(2);
    room.challenge(WATCHER, answer);
    room.wait(1);
    room.rules.begin_history(4);
    assert!(ask!(room, Charter).is_closed);
}

#[test]
fn nothing_that_was_signed_in_an_earlier_history_is_taken_in_a_new_one() {
    let mut room = Harness::new();
    let decision = Decision::Appoint { key: STRANGER.key(), cap: Credits(9) }.into();
    let appointment = Transaction::Decide { version: 7, decision };
    let order = room.order(task());
    let sale = |epoch| claim(Order { epoch, ..order.clone() }, &OUTPUT, &Run::honest());
    room.rules.begin_history(7);
    room.decide(Decision::Reopen { epoch: 7 });
    for epoch in [0, 5, 6] {
        assert_eq!(room.refusal(SERVER, &sale(epoch)), Refusal::Expired);
        assert_eq!(room.refusal(USER, &transfer(epoch)), Refusal::Late);
    }
    assert_eq!(room.refusal(OPERATOR, &appointment), Refusal::Repeated);
    room.must(SERVER, sale(7));
    room.must(USER, transfer(7));
}
