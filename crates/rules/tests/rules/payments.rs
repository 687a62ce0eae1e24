//! Deposits by issuers, and transfers between accounts.

use tollgate_protocol::{
    Credits, Decision, Expiry, Fund, Payment, Query, Reference, Refusal, Reply, Status, Transaction,
};

use crate::harness::*;
use crate::toy::Run;

const ISSUER: Party = Party(77);

fn payment(to: Party, amount: u64, reference: &str) -> Payment {
    Payment {
        to: to.key(),
        amount: Credits(amount),
        reference: Reference::of(reference),
        expiry: Expiry::NEVER,
    }
}

fn deposit(to: Party, amount: u64, reference: &str) -> Transaction {
    Transaction::Deposit(payment(to, amount, reference))
}

pub fn transfer(to: Party, amount: u64, reference: &str) -> Transaction {
    Transaction::Transfer(payment(to, amount, reference))
}

fn appoint(room: &mut Harness, issuer: Party, cap: u64) {
    room.decide(Decision::Appoint { key: issuer.key(), cap: Credits(cap) });
}

#[test]
fn an_issuer_issues_up_to_its_cap_until_it_is_revoked_and_can_do_nothing_else() {
    let mut room = Harness::new();
    assert_eq!(room.refusal(ISSUER, &deposit(RIVAL, 1, "a")), Refusal::NotIssuer);
    appoint(&mut room, ISSUER, 100);
    room.must(ISSUER, deposit(RIVAL, 60, "a"));
    room.restart();
    let short = |needed, available| Refusal::Unfunded {
        fund: Fund::Cap,
        needed: Credits(needed),
        available: Credits(available),
    };
    assert_eq!(room.refusal(ISSUER, &deposit(RIVAL, 41, "b")), short(41, 40));
    let decision = Decision::Appoint { key: ISSUER.key(), cap: Credits(1000) }.into();
    for forbidden in [
        Transaction::Decide { version: 9, decision },
        Transaction::Issue { to: ISSUER.key(), total: Credits(1) },
    ] {
        assert_eq!(room.refusal(ISSUER, &forbidden), Refusal::NotOperator);
    }
    appoint(&mut room, ISSUER, 0);
    assert_eq!(room.refusal(ISSUER, &deposit(RIVAL, 1, "b")), short(1, 0));
    // A new cap counts what was issued under the old one.
    appoint(&mut room, ISSUER, 70);
    assert_eq!(room.refusal(ISSUER, &deposit(RIVAL, 11, "b")), short(11, 10));
    assert_eq!(ask!(room, Charter).issuers[0].issued, Credits(60));
    assert_eq!(room.account(RIVAL).funds.balance, Credits(60));
    room.assert_conserved();
}

#[test]
fn a_deposit_is_made_once_whoever_repeats_it_and_however_much_later() {
    let mut room = Harness::new();
    appoint(&mut room, ISSUER, 5);
    room.must(ISSUER, deposit(STRANGER, 5, "order 1"));
    for number in 0..200 {
        room.must(OPERATOR, deposit(STRANGER, 1, &number.to_string()));
    }
    room.restart();
    for signer in [ISSUER, OPERATOR] {
        assert_eq!(room.refusal(signer, &deposit(STRANGER, 5, "order 1")), Refusal::Repeated);
        for other in [deposit(STRANGER, 6, "order 1"), deposit(RIVAL, 5, "order 1")] {
            assert_eq!(room.refusal(signer, &other), Refusal::ReferenceUsed);
        }
    }
    assert_eq!(room.account(STRANGER).funds.balance, Credits(205));
    for amount in [0, Credits::SUPPLY.0, u64::MAX] {
        let refusal = room.refusal(OPERATOR, &deposit(STRANGER, amount, "new"));
        assert!(matches!(refusal, Refusal::Malformed(_)));
    }
}

#[test]
fn a_transfer_is_made_once_and_is_no_revenue() {
    let mut room = Harness::new();
    room.must(OPERATOR, deposit(RIVAL, 1, "rent"));
    room.must(USER, transfer(RIVAL, STAKE.0, "rent"));
    room.restart();
    assert_eq!(room.refusal(USER, &transfer(RIVAL, STAKE.0, "rent")), Refusal::Repeated);
    assert_eq!(room.refusal(USER, &transfer(WATCHER, STAKE.0, "rent")), Refusal::ReferenceUsed);
    room.must(RIVAL, transfer(USER, 7, "rent"));
    assert_eq!(room.account(USER).funds.balance, Credits(7));
    assert_eq!([USER, RIVAL].map(|party| room.account(party).net_revenue()), [0, 0]);
    room.assert_conserved();
}

#[test]
fn a_transfer_opens_no_account_and_moves_no_stake_or_escrow() {
    let mut room = Harness::new();
    room.sell(&Run::honest());
    assert_eq!(room.refusal(USER, &transfer(STRANGER, 1, "a")), Refusal::NoAccount);
    for (party, amount) in [(SERVER, 1), (USER, STAKE.0 - PRICE.0 + 1), (STRANGER, 1)] {
        let refusal = room.refusal(party, &transfer(RIVAL, amount, "a"));
        assert!(matches!(refusal, Refusal::Unfunded { fund: Fund::Balance, .. }));
    }
    assert!(matches!(room.refusal(USER, &transfer(USER, 1, "a")), Refusal::Malformed(_)));
}

#[test]
fn a_seller_cannot_transfer_what_a_late_contradiction_would_cost_it() {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    let fine = room.answer(answer).collateral.percent(room.overview().terms.burn_percent);
    room.wait(SETTINGS.challenge_window_ms + 1);
    assert_eq!(room.status(answer), Status::Final);
    room.must(SERVER, Transaction::Unstake { total: room.account(SERVER).funds.stake });
    room.restart();
    let free = STAKE - fine;
    let refusal = room.refusal(SERVER, &transfer(RIVAL, free.0 + 1, "a"));
    assert!(matches!(refusal, Refusal::Unfunded { .. }), "{refusal}");
    room.must(SERVER, transfer(RIVAL, free.0, "a"));
    assert_eq!(room.account(SERVER).funds.locked, PRICE + fine);
    room.wait(SETTINGS.retention_ms + 1);
    room.must(SERVER, Transaction::Unstake { total: STAKE });
    room.must(SERVER, transfer(RIVAL, (PRICE + fine).0, "b"));
    room.assert_at_rest();
}

#[test]
fn transfers_fill_the_state_no_faster_than_their_pace() {
    let mut room = Harness::new();
    for number in 0..1024 {
        room.must(USER, transfer(RIVAL, 1, &number.to_string()));
    }
    assert_eq!(room.refusal(USER, &transfer(RIVAL, 1, "a")), Refusal::TooOften);
    room.wait(60_000);
    room.must(USER, transfer(RIVAL, 1, "a"));
    assert_eq!(room.refusal(USER, &transfer(RIVAL, 1, "b")), Refusal::TooOften);
}

#[test]
fn a_refused_payment_cannot_be_made_once_it_has_expired_and_one_that_was_made_stays_made() {
    let mut room = Harness::new();
    let expires_at = room.rules.now().after(2000);
    let brief = |to, reference| Payment {
        expiry: Expiry { at: expires_at, epoch: 0 },
        ..payment(to, 5, reference)
    };
    let refused = [
        (USER, Transaction::Transfer(brief(STRANGER, "a")), Refusal::NoAccount),
        (ISSUER, Transaction::Deposit(brief(RIVAL, "a")), Refusal::NotIssuer),
    ];
    for (signer, transaction, refusal) in &refused {
        assert_eq!(room.refusal(*signer, transaction), *refusal);
    }
    let made = Transaction::Transfer(brief(RIVAL, "b"));
    room.must(USER, made.clone());

    room.wait_until(expires_at);
    appoint(&mut room, ISSUER, 100);
    room.must(OPERATOR, deposit(STRANGER, 1, "opening"));
    for (signer, transaction, _) in &refused {
        assert_eq!(room.refusal(*signer, transaction), Refusal::Late);
    }
    for repeat in [made, transfer(RIVAL, 5, "b")] {
        assert_eq!(room.refusal(USER, &repeat), Refusal::Repeated);
    }
    room.must(USER, transfer(STRANGER, 5, "a"));
}

#[test]
fn a_deposit_that_the_operator_repeats_after_a_restore_counts_against_its_issuers_cap() {
    let mut room = Harness::new();
    appoint(&mut room, ISSUER, 100);
    room.rules.begin_history(2);
    room.must(OPERATOR, deposit(RIVAL, 100, "a"));
    room.decide(Decision::Reopen { epoch: 2 });
    assert_eq!(room.refusal(ISSUER, &deposit(RIVAL, 100, "a")), Refusal::Repeated);
    let refusal = room.refusal(ISSUER, &deposit(RIVAL, 1, "b"));
    assert!(matches!(refusal, Refusal::Unfunded { fund: Fund::Cap, .. }), "{refusal}");
}

#[test]
#[should_panic(expected = "the issuer has room again")]
fn a_repeated_deposit_counts_against_a_cap_that_was_raised_after_the_backup() {
    let mut room = Harness::new();
    appoint(&mut room, ISSUER, 100);
    room.must(ISSUER, deposit(RIVAL, 100, "a"));
    room.rules.begin_history(2);
    room.must(OPERATOR, deposit(RIVAL, 100, "b"));
    room.decide(Decision::Reopen { epoch: 2 });
    appoint(&mut room, ISSUER, 200);
    assert_eq!(ask!(room, Charter).issuers[0].issued, Credits(200), "the issuer has room again");
}
