//! A real history in which every answer is drawn. One is wrong, and only its auditor challenges it.

use serde_json::{Value, json};

use crate::doctor::*;

fn audited() -> History {
    History::parse(include_str!("../testdata/audited.jsonl"))
}

fn audit(status: &str) -> Value {
    json!({ "audit": { "status": status } })
}

fn passed_and_final() -> Value {
    json!({ "status": "final", "audit": { "status": "passed" } })
}

#[test]
fn a_real_history_with_audits_passes_and_puts_their_checks_to_the_test() {
    let report = audited().report();
    assert!(report.violations.is_empty(), "{report}");
    let on_audits = ["audit-share", "drawn-falls", "audit-finality", "audit-seats", "audit-pay"];
    let tested = report.checks.iter().filter(|it| it.cases > 0 && on_audits.contains(&it.name));
    assert_eq!(tested.count(), on_audits.len());
}

#[test]
fn another_share_than_the_operators_is_caught() {
    audited().change(passed_and_final(), json!({ "audit": null })).breaks("audit-share");
    for share in [0.0, 0.05] {
        let run = json!({ "workload": { "audit_share": share } });
        audited().change(kind("run"), run).breaks("audit-share");
    }
}

#[test]
fn a_drawn_lie_that_passes_or_stands_is_caught() {
    audited().change(audit("failed"), audit("passed")).breaks("drawn-falls");
    let never_fell = audited().without(json!({ "status": "overturned" })).without(event("settled"));
    never_fell.breaks("drawn-falls");
}

#[test]
fn a_lie_may_pass_only_if_it_was_in_the_delivery_and_its_user_has_contradicted_it() {
    let ended = |lie: &str, by: &str| {
        let mut history =
            audited().without(event("settled")).change(kind("contest"), json!({ "lie": lie }));
        for read in history.0.iter_mut().filter(|line| line["status"] == "overturned") {
            (read["by"], read["audit"]["status"]) = (by.into(), "passed".into());
        }
        history
    };
    assert!(ended("output", "contradiction").keeps("drawn-falls"));
    ended("output", "step").breaks("drawn-falls");
    ended("anywhere", "contradiction").breaks("drawn-falls");
}

#[test]
fn an_answer_that_is_settled_ahead_of_its_audit_is_caught() {
    for status in ["waiting", "owed", "challenged", "failed"] {
        audited().change(passed_and_final(), audit(status)).breaks("audit-finality");
    }
    audited().change(audit("failed"), audit("challenged")).breaks("audit-finality");
}

#[test]
fn only_an_audit_that_has_been_drawn_keeps_an_answer_pending_past_its_window_and_the_frontier() {
    let pending =
        |audit| json!({ "status": "pending", "log_time_ms": 60_000, "audit": { "status": audit } });
    assert!(audited().change(passed_and_final(), pending("owed")).keeps("finality"));
    audited().change(passed_and_final(), pending("undrawn")).breaks("finality");
}

#[test]
fn an_audit_that_is_forgotten_or_given_up_on_early_is_caught() {
    audited().change(passed_and_final(), json!({ "audit": null })).breaks("audit-finality");
    let given_up = |wait_ms: u64| {
        let terms = json!({ "genesis": { "terms": { "audit_wait_ms": wait_ms } } });
        let mut history = audited().without(kind("bulletin")).change(kind("run"), terms);
        for read in history.0.iter_mut().filter(|line| line["audit"]["status"] == "passed") {
            read["audit"]["status"] = "unaudited".into();
        }
        history
    };
    assert!(given_up(0).keeps("audit-finality"));
    given_up(60_000).breaks("audit-finality");
}

#[test]
fn a_pass_by_another_party_a_short_deadline_or_a_lost_seat_is_caught() {
    audited()
        .change(transaction("pass", "accepted"), json!({ "signer": OTHER }))
        .breaks("audit-seats");
    let owed = json!({ "events": { "status": "owed" } });
    audited().change(owed, json!({ "events": { "deadline_ms": 1 } })).breaks("audit-seats");
    let watcher =
        json!({ "kind": "account", "key": audited().field(audit("failed"), "/audit/auditor") });
    audited().change(watcher, json!({ "seats_lost": 1 })).breaks("audit-seats");
}

#[test]
fn a_pass_that_earned_less_than_its_price_or_cost_its_server_more_is_caught() {
    let one_less = |pointer: &str| {
        let account =
            json!({ "kind": "account", "key": audited().field(passed_and_final(), pointer) });
        let stake = audited().field(account.clone(), "/stake").as_u64().unwrap();
        audited().change(account, json!({ "stake": stake - 1 }))
    };
    one_less("/server").breaks("collateral");
    let dearer = json!({ "audit": { "price": 1_000_000 } });
    audited().change(passed_and_final(), dearer).breaks("audit-pay");
}

#[test]
fn only_a_seats_bond_may_stay_locked() {
    let watcher =
        json!({ "kind": "account", "key": audited().field(audit("failed"), "/audit/auditor") });
    audited().change(watcher, json!({ "seat_bonds": 0 })).breaks("conservation");
}
