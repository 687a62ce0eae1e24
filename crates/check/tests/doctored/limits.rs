//! What the judge may refuse, and what it may spend.

use serde_json::json;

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
    change(kind("status"), json!({ "slowest_check_us": 1001 })).breaks("check-time");
}

#[test]
fn long_readings_on_most_replicas_are_caught_unless_a_strobe_explained_them() {
    let slow = |replicas, profiled: bool| {
        (0..replicas).fold(History::real(), |history, replica| {
            let status = json!({ "kind": "status", "replica": replica });
            history.change(status, json!({ "longest_reading_us": 1001, "profiled": profiled }))
        })
    };
    assert!(slow(2, false).keeps("check-readings"));
    slow(3, false).breaks("check-readings");
    assert!(slow(5, true).keeps("check-readings"));
}
