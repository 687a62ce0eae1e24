//! Backups' bonds are booked and released in sums. Nothing may show that they are.

use tollgate_protocol::{
    AnswerNo, Answers, Credits, Effect, GameParams, Manifest, Order, Refusal, Side, Speed,
    Transaction,
};
use tollgate_rules::MemoryStore;
use tollgate_vm::Image;

use crate::deadlines::{FLOOR, SLOW};
use crate::harness::*;
use crate::toy::{LENGTHS, OUTPUT, PROMPT, Run, TOY, task};

/// Two answers on one model, and then two on another, in turn. `RIVAL` leads on each.
fn led_on_two_models(answers: u64, challenges_in_cap: u64) -> Harness {
    let first = Manifest { floor: FLOOR, context: 10, ..TOY.manifest.clone() };
    let image = Image { root: tollgate_vm::tokens_root(&[1]), ..first.image };
    let second = Manifest { name: "other".into(), image, ..first.clone() };
    let horizon_ms = challenges_in_cap * first.worst_move(Side::Challenger, LENGTHS).ms();
    let settings = GameParams { horizon_ms, ..SLOW };
    let mut room = Harness::for_model(&first, MemoryStore::default(), settings, 6);
    room.amend(|terms| terms.min_stake = Credits(1));
    room.must(OPERATOR, Transaction::Register(second.clone().into()));
    let speed = Speed::new(answers);
    room.must(SERVER, Transaction::Declare { version: 1, speed });
    for no in 0..answers {
        let manifest = if no / 2 % 2 == 0 { &first } else { &second };
        let order = Order { model: manifest.root(), ..room.order(task()) };
        let claim = admitted(filing(manifest, order, &PROMPT, &OUTPUT, &Run::honest()));
        room.must(SERVER, claim.unwrap());
        room.challenge(RIVAL, AnswerNo(no));
        room.wait(1);
    }
    room
}

#[test]
fn a_transactions_backups_come_to_what_each_would_alone_as_stake_cap_and_balance_run_out() {
    const ANSWERS: u64 = 9;
    const POOR: Party = Party(1000);
    for (in_stake, in_cap, in_balance) in [(9, 9, 9), (1, 9, 0), (5, 3, 1), (6, 5, 3), (9, 2, 7)] {
        let [mut summed, mut alone] = [(); 2].map(|()| {
            let mut room = led_on_two_models(ANSWERS, in_cap);
            let stake = Credits((STAKE - room.account(RIVAL).funds.stake).0 / ANSWERS * in_stake);
            let total = stake + PRICE.times(in_balance);
            room.must(OPERATOR, Transaction::Issue { to: POOR.key(), total });
            room.must(POOR, Transaction::Stake { total: stake });
            room
        });
        let answers = Answers::pack([0, 1, 1, 2, 3, 4, 5, 6, 7, 8].map(AnswerNo)).remove(0);
        let transaction = Transaction::ChallengeMany { answers, refunds: true };
        let parts = transaction.parts().unwrap();
        let outcomes = Vec::from_iter(parts.map(|part| alone.transact(POOR, &part)));
        let follows = |it: &&Result<_, _>| matches!(it, Ok(Effect::Following { .. }));
        assert_eq!(outcomes.iter().filter(follows).count() as u64, in_stake);
        assert_eq!(summed.must(POOR, transaction), Effect::Each(outcomes));
        assert!(summed.rules.news() == alone.rules.news() && summed.rows() == alone.rows());
    }
}

/// A dispute knows its backups by a filter, in which accounts that are 128 apart share a bit.
#[test]
fn every_backup_of_a_crowd_is_taken_once_and_has_its_own_bond_and_fee_back() {
    let (honest, lie) = (Run::honest(), Run::lying(9, 20));
    let mut room = Harness::with(SETTINGS, 300);
    let answer = room.sell(&lie);
    room.challenge(WATCHER, answer);
    let crowd = || (RIVAL.0..300).rev().map(Party);
    for (party, ahead) in crowd().zip(1..) {
        let effect = room.must(party, Transaction::challenge(answer));
        assert!(matches!(effect, Effect::Following { ahead: it, .. } if it == ahead));
    }
    for _ in 0..2 {
        for party in crowd() {
            let again = room.transact(party, &Transaction::challenge(answer));
            assert_eq!(again, Err(Refusal::Repeated));
        }
        room.restart();
    }
    room.play_out(answer, &[(SERVER, &lie), (WATCHER, &honest)]);
    room.assert_at_rest();
    let first = room.account(RIVAL);
    assert!(first.funds.stake > STAKE - room.quote().fee && room.gain(WATCHER) > 0);
    for account in crowd().map(|party| room.account(party)) {
        assert_eq!((account.funds.stake, account.record.challenges_won), (first.funds.stake, 1));
    }
}
