//! Nothing public depends on a prompt, an output or a seed, unless it depends on the salt too.

use std::collections::BTreeSet;

use tollgate_merkle::parent;
use tollgate_protocol::{
    AnswerNo, AuditStatus, Filing, Salt, Sampling, Task, Token, Transaction, encode,
};
use tollgate_rules::{Store, Table};
use tollgate_vm::tokens_root;

use crate::auditing::audited;
use crate::harness::*;
use crate::toy::{OUTPUT, PROMPT, SALT, TOY, task};

/// The transactions, the receipt, the events and every row, of an answer that passes its audit.
fn public_bytes(prompt: [Token; 3], output: [Token; 3], seed: u32, salt: Salt) -> Vec<u8> {
    let mut room = audited(&[WATCHER]);
    let sampling = Sampling { seed: seed.into(), ..Sampling::GREEDY };
    let task = Task { prompt_root: tokens_root(&prompt), sampling, salt, ..task() };
    let order = USER.identity().sign(CLUSTER, room.order(task));
    // As in a real run, the cache follows from all but the salt.
    let children = [tokens_root(&[prompt, output].concat()), tokens_root(&[seed])];
    let cache_root = parent(&children[0], &children[1]);
    let filing = Filing::new(CLUSTER, &order, &TOY.manifest, &prompt, &output, cache_root)
        .with_pass_lock(&children);

    let claim = admitted(filing.clone()).unwrap();
    let receipt = room.must(SERVER, claim.clone());
    room.draw();
    let kept = room.rules.kept_claim(AnswerNo(0)).unwrap();
    let pass: Transaction = kept.join((*filing.payload).clone()).pass(children);
    room.must(WATCHER, pass.clone());
    assert_eq!(room.audit_status(AnswerNo(0)), AuditStatus::Passed);

    let mut bytes = encode(&(claim, receipt, pass, kept.payload_id, room.rules.events()));
    let store = room.rows();
    Table::ALL.into_iter().for_each(|table| store.scan(table, |row| bytes.extend(row)));
    bytes
}

#[test]
fn every_public_byte_that_a_guess_could_be_held_against_is_salted() {
    let real = public_bytes(PROMPT, OUTPUT, 1, SALT);
    let changed = |other: Vec<u8>| {
        assert_eq!(other.len(), real.len());
        BTreeSet::from_iter((0..real.len()).filter(|&at| real[at] != other[at]))
    };
    // With several salts, no byte of a hash stays the same by chance.
    let salts = (1..=6).map(|salt| public_bytes(PROMPT, OUTPUT, 1, Salt([salt; 16])));
    let salted = BTreeSet::from_iter(salts.flat_map(changed));

    for (prompt, output, seed) in
        [([5, 6, 8], OUTPUT, 1), (PROMPT, [0, 8, 0], 1), (PROMPT, OUTPUT, 2)]
    {
        let telling = changed(public_bytes(prompt, output, seed, SALT));
        assert!(!telling.is_empty());
        assert_eq!(&telling - &salted, BTreeSet::new());
    }
    assert!(!real.windows(SALT.0.len()).any(|bytes| bytes == SALT.0));
}
