//! What a server sends a buyer. The server signs whatever the fuzzer makes it say.

#![no_main]

#[path = "../../../crates/gateway/src/buyer/buying/received.rs"]
mod received;

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use libfuzzer_sys::fuzz_target;
use tollgate_fuzz::harness::*;
use tollgate_fuzz::toy::{OUTPUT, Run, TOY, task};
use tollgate_protocol::{CertifiedReceipt, Decline, Delivery, Equivocation, Genesis, Logprob, Order, Receipt, Refusal, SignedTokens, WantedLogprobs, encode, Contradiction};
use tollgate_wire::fuzzing::Message;

/// The part of a purchase's plan that `received` reads.
struct Plan<'a> {
    genesis: &'a Genesis,
    manifest: &'a tollgate_protocol::Manifest,
    is_certified: &'a dyn Fn(&CertifiedReceipt) -> bool,
    id: tollgate_protocol::AnswerId,
    task: &'a tollgate_protocol::Task,
    prompt: &'a [tollgate_protocol::Token],
    logprobs: Option<WantedLogprobs>,
}

static SALE: LazyLock<(Genesis, Order, Receipt)> = LazyLock::new(|| {
    let mut room = Harness::new();
    let answer = room.sell(&Run::honest());
    (room.genesis.clone(), Harness::new().order(task()), room.answer(answer).receipt)
});

fuzz_target!(init: tollgate_fuzz::sow("deliveries", [seed()]), |stream: &[u8]| hear(stream));

fn hear(mut stream: &[u8]) {
    let (genesis, order, receipt) = &*SALE;
    let plan = &Plan {
        genesis,
        manifest: &TOY.manifest,
        is_certified: &|_| true,
        id: receipt.id,
        task: &order.task,
        prompt: &[0],
        logprobs: Some(WantedLogprobs { rivals: 1, with_prompt: false }),
    };
    let mut received = received::Received::new(order);
    while let Ok(bytes) = Vec::<u8>::deserialize(&mut stream) {
        match Message::decode(&bytes) {
            Some(Message::Delivery(Delivery::Excerpt(excerpt))) => {
                let excerpt = SERVER.identity().sign(CLUSTER, excerpt.body);
                let evidence = Equivocation::find(receipt.answer, &excerpt, &OUTPUT, task().salt);
                let is_evidence =
                    evidence.is_some_and(|it| Box::<Contradiction>::from(it).discrepancy.holds(receipt.output_root, 3, false));
                let was_true = OUTPUT.starts_with(&received.output);
                if received.accept(plan, &excerpt) && was_true {
                    assert_eq!(is_evidence, !OUTPUT.starts_with(&received.output));
                }
            }
            Some(Message::Delivery(Delivery::Receipt(signed))) => {
                assert!(!received.is_confirmed_by(plan, &signed) || received.output == OUTPUT);
                assert!(received.cached_tokens(order, &signed) <= order.task.prompt_len);
                let lists = received.take_logprobs(plan);
                assert!(lists.is_empty() || lists.len() == received.output.len());
            }
            Some(Message::Delivery(Delivery::Logprobs(lists))) => {
                _ = received.accept_logprobs(plan, &lists);
            }
            Some(Message::Delivery(Delivery::Cached(prefix))) => {
                _ = received.accept_cached(plan, prefix);
            }
            Some(Message::Delivery(Delivery::Declined(decline))) => {
                _ = (decline.to_string(), decline.retry_after());
            }
            _ => {}
        }
    }
}

fn seed() -> Vec<u8> {
    let receipt = &SALE.2;
    let excerpt = |start, tokens: &[_]| {
        let excerpt = SignedTokens { id: receipt.id, start, tokens: tokens.to_vec() };
        Delivery::Excerpt(SERVER.identity().sign(CLUSTER, excerpt))
    };
    let (key, server) = (OPERATOR.identity(), SERVER.identity().key());
    let certified = CertifiedReceipt::signed_by([&key; 3], CLUSTER, receipt.clone(), server);
    let deliveries = [
        excerpt(0, &OUTPUT[..1]),
        excerpt(1, &OUTPUT[1..]),
        Delivery::Logprobs(OUTPUT.map(|token| vec![Logprob { token, surprise_q16: 1 }]).to_vec()),
        Delivery::Receipt(certified),
        Delivery::Declined(Decline::Refused(Refusal::malformed("no"))),
    ];
    deliveries.into_iter().flat_map(|it| encode(&Message::Delivery(it).encode())).collect()
}
