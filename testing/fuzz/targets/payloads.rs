//! The payload of a claim, from any server.

#![no_main]

use libfuzzer_sys::fuzz_target;
use tollgate_fuzz::harness::{CLUSTER, Harness, filing};
use tollgate_fuzz::toy::{OUTPUT, PROMPT, Run, TOY, task};
use tollgate_protocol::{Payload, encode};

fuzz_target!(init: tollgate_fuzz::sow("payloads", [seed()]), |bytes: &[u8]| check(bytes));

fn check(bytes: &[u8]) {
    let Ok(payload) = borsh::from_slice::<Payload>(bytes) else { return };
    assert_eq!(encode(&payload), bytes);
    if payload.check(CLUSTER).is_ok() {
        assert!(payload.context.task.has_input(&payload.prompt));
        assert!(payload.output.iter().all(|&token| token < payload.context.vocabulary));
    }
}

fn seed() -> Vec<u8> {
    let order = Harness::new().order(task());
    encode(&filing(&TOY.manifest, order, &PROMPT, &OUTPUT, &Run::honest()).payload)
}
