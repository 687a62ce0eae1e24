//! No number that a party or the operator can send trips an assertion or an overflow check.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tollgate_protocol::{
    AnswerNo, AnswerRef, AssertionNo, Credits, Dissection, Economics, Fingerprint, FloorSpeed,
    Move, Order, Query, Refusal, Scope, StepProof, Tariff, Transaction,
};

use crate::deadlines::room_at;
use crate::harness::*;
use crate::toy::{OUTPUT, Run, task};

fn extreme() -> impl Strategy<Value = u64> {
    let large = vec![u32::MAX.into(), 1 << 40, 1 << 58, 1 << 62, 1 << 63, u64::MAX - 1, u64::MAX];
    prop_oneof![2 => 0..3_u64, 1 => select(large)]
}

/// One thing that `party` does with these numbers. Most of it is refused.
fn attempt(room: &mut Harness, party: Party, kind: u8, [a, b, c, d]: [u64; 4]) {
    let (lie, answer) = (Run::lying(6, 9), AnswerNo(a));
    let assertion = AssertionNo(b as u32);
    let reply = |dissection| {
        Transaction::Move(Move { answer, reply_to: assertion, segment: c as u8, dissection })
    };
    let stated = Dissection::Stated(vec![Fingerprint([0; 16]); d as usize % 5].into());
    let (signer, transaction) = match kind {
        0 => {
            let terms = Economics {
                min_stake: Credits(a),
                bond: Credits(b),
                replay_per_work_s: Credits(a ^ c),
                fee_per_work_ms: Credits(c),
                collateral_multiple: d as u32,
                burn_percent: (d as u8).clamp(1, 99),
                offer_lifetime_ms: d.max(1000),
                ..Economics::default()
            };
            return room.amend(|current| *current = terms);
        }
        1 | 2 => {
            let tariff = Tariff { prompt_token: Credits(a), output_token: Credits(b) };
            let order = Order { tariff, ..room.order(task()) };
            (SERVER, claim(order, &OUTPUT, &lie))
        }
        3 | 4 => (party, Transaction::challenge(answer)),
        5 => (party, Transaction::Stake { total: STAKE + Credits(a) }),
        6 => (party, Transaction::Unstake { total: Credits(a) }),
        7 => (party, reply(stated)),
        8 => (
            party,
            Transaction::Prove {
                answer,
                assertion,
                proof: StepProof::of_no_step(&[0xff; 3000]).into(),
            },
        ),
        9 => (SERVER, reply(if d == 0 { Dissection::Named(stated.hash()) } else { stated })),
        13 => (party, Transaction::Defend { answer, contest: assertion }),
        14 => (party, Transaction::ChallengeAgain { answer, refunds: false, serial: b as u32 }),
        10 => return room.wait(a.min(45_000)),
        _ => {
            let belief = if b == 0 { lie.clone() } else { Run::honest() };
            let mut is_accepted = |party, run| {
                let Some(transaction) = room.next_move(party, answer, run) else { return false };
                let outcome = room.transact(party, &transaction);
                // After a stray pick, even an honest proof may start from the wrong state.
                assert!(
                    matches!(outcome, Ok(_) | Err(Refusal::BadProof)),
                    "{outcome:?}: {transaction:?}"
                );
                room.wait(0);
                outcome.is_ok()
            };
            while is_accepted(SERVER, &lie) | (c != 0 && is_accepted(party, &belief)) {}
            return;
        }
    };
    _ = room.transact(signer, &transaction);
    room.rules.kept_claims(&Scope::From(answer));
    for query in [
        Query::Offers { from: a },
        Query::Answer { answer: AnswerRef::No(answer), games_from: b },
        Query::Overturned(answer),
        Query::Refunds(answer),
        Query::LateServers(answer),
        Query::PendingMoves { party: party.key(), scope: Scope::From(answer) },
        Query::Account(party.key()),
    ] {
        room.rules.query(&query);
    }
}

proptest! {
    #[test]
    fn extreme_numbers_in_any_field_panic_nothing_and_conserve_credits(
        [prefill_ns, decode_ns, attention_ns, steer_ns, step_ns, move_ns] in [(); 6].map(|()| extreme()),
        steps in vec((1..5_u32, 0..15_u8, [(); 4].map(|()| extreme())), 60),
    ) {
        let mut room = room_at(FloorSpeed { prefill_ns, decode_ns, attention_ns, steer_ns, step_ns, move_ns });
        for party in [USER, SERVER, WATCHER] {
            room.must(OPERATOR, Transaction::Issue { to: party.key(), total: Credits(1 << 60) });
            room.must(party, Transaction::Stake { total: Credits(1 << 59) });
        }
        for (party, kind, numbers) in steps {
            attempt(&mut room, Party(party), kind, numbers);
        }
        room.assert_conserved();
    }
}
