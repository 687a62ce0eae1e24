//! What a storm costs the rules alone: 8,000 wrong answers with 50 watchers each, of whom the
//! first plays and the rest follow.
//!
//! `cargo bench -p tollgate-rules`

#[path = "../tests/rules/harness.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod harness;
#[path = "../tests/rules/toy.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod toy;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tollgate_protocol::{AnswerNo, Answers, GameParams, Move, Transaction, encoded_len};

use crate::harness::{Harness, Party, SERVER, SETTINGS, WATCHER};
use crate::toy::Run;

const ANSWERS: u64 = 8000;
const WATCHERS: u32 = 50;

#[derive(Default)]
struct Tally {
    transactions: u64,
    bytes: usize,
    time: Duration,
}

fn main() {
    for arity in [2, 32] {
        let mut room = Harness::with(GameParams { arity, ..SETTINGS }, 3 + WATCHERS);
        let (honest, lie) = (Run::honest(), Run::lying(9, 20));
        (0..ANSWERS).for_each(|_| _ = room.sell(&lie));
        let mut tallies = BTreeMap::<_, Tally>::new();
        let mut next = Some(Transaction::challenge(AnswerNo(0)));
        while let Some(transaction) = next {
            let is_servers = room.account(SERVER).owed_moves > 0;
            let (kind, party) = match transaction {
                Transaction::Challenge { .. } => ("challenge", WATCHER),
                Transaction::Move(_) => ("move", if is_servers { SERVER } else { WATCHER }),
                _ => ("prove", WATCHER),
            };
            for_every_answer(&mut room, party, transaction, tallies.entry(kind).or_default());
            if kind == "challenge" {
                follow(&mut room, tallies.entry("follow").or_default());
            }
            next = room.next_move(SERVER, AnswerNo(0), &lie);
            next = next.or_else(|| room.next_move(WATCHER, AnswerNo(0), &honest));
        }
        assert_eq!(room.overview().counts.overturned, ANSWERS);
        for (kind, Tally { transactions, bytes, time }) in tallies {
            let each_ns = time.as_nanos() / u128::from(transactions);
            println!(
                "arity {arity:2} {kind:9} {transactions:7} acts {bytes:9} bytes {each_ns:6} ns each"
            );
        }
    }
}

fn follow(room: &mut Harness, tally: &mut Tally) {
    let challenge = |answers| Transaction::ChallengeMany { answers, refunds: true };
    let transactions =
        Vec::from_iter(Answers::pack((0..ANSWERS).map(AnswerNo)).into_iter().map(challenge));
    let started = Instant::now();
    for key in (WATCHER.0 + 1..WATCHER.0 + WATCHERS).map(|party| Party(party).key()) {
        transactions.iter().for_each(|transaction| _ = room.rules.transact(key, transaction));
        tally.transactions += ANSWERS;
        tally.bytes += transactions.iter().map(encoded_len).sum::<usize>();
    }
    tally.time += started.elapsed();
}

fn for_every_answer(
    room: &mut Harness,
    party: Party,
    mut transaction: Transaction,
    tally: &mut Tally,
) {
    let (key, started) = (party.key(), Instant::now());
    for no in 0..ANSWERS {
        if let Transaction::Challenge { answer, .. }
        | Transaction::Move(Move { answer, .. })
        | Transaction::Prove { answer, .. } = &mut transaction
        {
            *answer = AnswerNo(no);
        }
        room.rules.transact(key, &transaction).expect("every answer is at the same place");
    }
    room.rules.events();
    tally.time += started.elapsed();
    tally.transactions += ANSWERS;
    tally.bytes += encoded_len(&transaction) * ANSWERS as usize;
}
