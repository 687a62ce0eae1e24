//! What one claim costs a replica, apart from signatures and disks: decoding its payload, checking
//! that, and the rules. Each time is the least of many rounds.
//!
//! `cargo bench -p tollgate-rules --bench claims`

#[path = "../tests/rules/harness.rs"]
#[expect(dead_code, unused_imports, reason = "the tests use the rest")]
mod harness;
#[path = "../tests/rules/toy.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod toy;

use std::hint::black_box;
use std::time::Instant;

use tollgate_protocol::{Filing, Payload, Speed, Task, Transaction, encode, encoded_len};
use tollgate_rules::{Store, Table};
use tollgate_vm::tokens_root;

use crate::harness::{CLUSTER, Harness, SERVER, STAKE, USER, filing};
use crate::toy::{Run, TOY, task};

const ROUNDS: usize = 200;
const EACH_ROUND: usize = 32;

fn least_ns<T>(mut work: impl FnMut() -> T) -> u128 {
    let round = |_| {
        let start = Instant::now();
        (0..EACH_ROUND).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() / EACH_ROUND as u128
    };
    (0..ROUNDS).map(round).min().unwrap()
}

fn main() {
    let mut manifest = TOY.manifest.clone();
    manifest.vocabulary = 49_152;
    manifest.context = 8192;
    for (prompt_len, max_tokens) in [(64, 64), (1020, 129), (6300, 250)] {
        let mut room = Harness::for_model(
            &manifest,
            tollgate_rules::MemoryStore::default(),
            harness::SETTINGS,
            3,
        );
        let total = STAKE.times(1 << 20);
        room.must(harness::OPERATOR, Transaction::Issue { to: SERVER.key(), total });
        room.must(SERVER, Transaction::Stake { total });
        room.must(SERVER, Transaction::Declare { version: 1, speed: Speed::new(1 << 20) });

        let tokens = |len: u32| Vec::from_iter((0..len).map(|at| 10 + at * 7919 % 49_000));
        let prompt = tokens(prompt_len);
        let task = Task { prompt_len, prompt_root: tokens_root(&prompt), max_tokens, ..task() };
        let Filing { mut claim, payload } = filing(
            &manifest,
            room.order(task.clone()),
            &prompt,
            &tokens(max_tokens),
            &Run::honest(),
        );
        let bytes = encode(&payload);
        let decode_ns = least_ns(|| borsh::from_slice::<Payload>(&bytes).unwrap());
        let check_ns = least_ns(|| payload.check(CLUSTER).unwrap());

        // The rules never look at the order's signature, so one serves for all.
        let claims = Vec::from_iter((0..ROUNDS * EACH_ROUND).map(|_| {
            claim.order.body = room.order(task.clone()).header(CLUSTER, USER.key());
            Transaction::from(claim.clone())
        }));
        let mut claims = claims.iter();
        let rules_ns =
            least_ns(|| room.rules.transact(SERVER.key(), claims.next().unwrap()).unwrap());
        let row = room.rules.store().get(Table::Answers, &[0; 8]).unwrap();
        println!("{prompt_len} + {max_tokens} tokens");
        println!("  ns: decode {decode_ns}, check {check_ns}, rules {rules_ns}");
        println!(
            "  bytes: header {}, payload {}, row {}",
            encoded_len(&claim),
            bytes.len(),
            row.len()
        );
    }
}
