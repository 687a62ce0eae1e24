//! What the judge may refuse, and what it may spend.

use serde_json::{Value, json};

use crate::doctor::*;

#[test]
fn a_request_that_is_dropped_is_caught() {
    let long_run = || change(kind("end"), json!({ "at_us": 60_000_000 })).without(kind("fault"));
    long_run().change(kind("batch"), json!({ "response": "waiting" })).breaks("answered");
    let lost = json!({ "response": "disconnected", "acts": { "outcome": null, "id": OTHER } });
    long_run().change(act("claim", "claimed"), lost).breaks("answered");
    change(act("claim", "claimed"), json!({ "acts": { "outcome": null } })).breaks("answered");
}

#[test]
fn a_refusal_that_takes_effect_is_caught() {
    change(act("challenge", "arrived"), refusing("unfunded")).breaks("refusals-hold");
}

#[test]
fn refusing_a_partys_only_batch_is_caught() {
    let mut history = repeat(act("pick", "arrived"), refusing("busy"));
    history.0.retain(|line| line["response"].is_null() || line["response"] == "outcomes");
    history.breaks("guaranteed-batch");
}

#[test]
fn a_check_that_is_too_large_or_too_slow_is_caught() {
    change(act("prove", "accepted"), json!({ "acts": { "bytes": 4097 } })).breaks("check-size");
    change(kind("status"), json!({ "largest_check_bytes": 4097 })).breaks("check-size");
    measured(json!({ "metered_check_us": 1001 })).breaks("check-time");
    measured(json!({ "disk_reads_in_checks": 1 })).breaks("check-disk");
    measured(json!({ "check_p9999_us": 1001, "controls_slow": 99 })).breaks("check-readings");
}

fn measured(measures: Value) -> History {
    change(kind("status"), json!({ "measures": measures }))
}

/// A history with more processes, each of which had so many slow checks and slow controls.
fn with_slow(processes: &[(u64, u64)]) -> History {
    let add = |history: History, (boot, (checks, controls)): (usize, &(u64, u64))| {
        let measures = json!({
            "boot": boot.to_string(), "checks_slow": checks, "controls_slow": controls,
            "check_time_us": 8_000_000_000u64, "control_time_us": 1_000_000_000,
        });
        history.repeat(kind("status"), json!({ "measures": measures }))
    };
    processes.iter().enumerate().fold(History::real(), add)
}

#[test]
fn slow_checks_are_caught_from_five_on_if_they_are_over_twice_as_common_as_the_controls() {
    assert!(with_slow(&[(4, 0)]).keeps("check-readings"));
    with_slow(&[(5, 0)]).breaks("check-readings");
    with_slow(&[(3, 0), (2, 0)]).breaks("check-readings");
    assert!(with_slow(&[(15, 1)]).keeps("check-readings"));
    with_slow(&[(17, 1)]).breaks("check-readings");
}
