//! Histories, read and then put through every check.

#![no_main]

use std::collections::BTreeMap;

use libfuzzer_sys::fuzz_target;
use serde_json::Value;

const HISTORY: &str = include_str!("../../history-check/tests/testdata/history.jsonl");

fuzz_target!(init: tollgate_fuzz::sow("histories", [1, 3, 10].map(seed)), |bytes: &[u8]| {
    _ = tollgate_history_check::check(bytes);
});

/// The first `count` lines of each kind. A whole history is too long to mutate to any effect.
fn seed(count: u32) -> String {
    let mut seen = BTreeMap::<_, u32>::new();
    let is_early = |line: &&str| {
        let kind = serde_json::from_str::<Value>(line).unwrap()["kind"].to_string();
        *seen.entry(kind).and_modify(|seen| *seen += 1).or_default() < count
    };
    HISTORY.split_inclusive('\n').filter(is_early).collect()
}
