//! The history of `orphans`, with a second seat that is made up. Its window and its allowance are 3 s each.

use serde_json::{Value, json};

use crate::doctor::*;
use crate::orphans::{orphaned, saved};

const TAKEN_MS: u64 = 1000;

fn with_seat(role: &str, allowance_ms: u64) -> History {
    let settings = json!({ "genesis": { "settings": { "allowance_ms": allowance_ms } } });
    let mut history = orphaned().change(kind("run"), settings);
    history.0.extend([
        json!({ "kind": "party", "key": OTHER, "role": role, "client": "other" }),
        json!({ "kind": "seat", "key": OTHER, "taken_by_ms": TAKEN_MS }),
    ]);
    history.repeat(kind("account"), json!({ "key": OTHER, "seat_bonds": 0, "seats_lost": 0 }))
}

impl History {
    /// Leaves one word on finality: that an answer had this status at this log time.
    fn only_read(self, status: &str, at_ms: u64) -> Self {
        let mut last = orphaned().field(saved(), "");
        (last["status"], last["log_time_ms"]) = (status.into(), at_ms.into());
        let mut history = self.without(read("final")).without(event("settled"));
        history
            .0
            .retain(|line| line["kind"] != "read" || line["log_time_ms"].as_u64() < Some(4000));
        history.0.push(last);
        history
    }

    /// The second seat has an act accepted. Log time is about 1.25 s behind `at_ms`.
    fn acting(self, at_ms: u64, act: Value) -> Self {
        let (sent_us, returned_us) = (at_ms * 1000, at_ms * 1000 + 1);
        let batch =
            json!({ "signer": OTHER, "sent_us": sent_us, "returned_us": returned_us, "acts": act });
        self.repeat(transaction("report", "accepted"), batch)
    }

    /// The second seat misses an audit, which then waits for another.
    fn missing_audit(self, deadline_ms: u64) -> Self {
        let news = |after: u64, at_ms: u64, audit: Value| json!({ "after": after, "cursor": after + 1, "log_time_ms": at_ms, "events": audit });
        let owed = json!({ "topics": ["audits"], "events": { "status": "owed" } });
        let its_own = json!({ "auditor": OTHER, "deadline_ms": deadline_ms });
        let waiting = json!({ "status": "waiting", "auditor": null, "deadline_ms": null });
        self.repeat(owed.clone(), news(1, deadline_ms - 1000, its_own))
            .repeat(owed, news(2, deadline_ms + 1, waiting))
            .change(json!({ "kind": "account", "key": OTHER }), json!({ "seats_lost": 1 }))
    }
}

fn seat(is_taken: bool) -> Value {
    json!({ "act": "seat", "taken": is_taken })
}

fn claimed_ms() -> u64 {
    orphaned().field(saved(), "/receipt/claimed_at_ms").as_u64().unwrap()
}

#[test]
fn an_answer_that_waits_for_a_seat_that_was_left_is_caught() {
    let pending = || with_seat("watcher", 30_000).only_read("pending", 12_000);
    assert!(pending().keeps("finality"));
    let left = || pending().acting(2900, seat(false));
    assert!(left().acting(3000, seat(true)).keeps("finality"));
    left().breaks("finality");
    left().acting(6000, seat(true)).breaks("finality");
}

#[test]
fn an_answer_that_waits_for_a_seat_that_has_missed_a_report_is_caught() {
    // A window, an allowance, and a response window of slack.
    let gone_ms = TAKEN_MS + 7000;
    let pending = |at_ms| with_seat("accomplice", 3000).only_read("pending", at_ms);
    assert!(pending(gone_ms).keeps("finality"));
    let report = json!({ "checked_before_ms": TAKEN_MS + 500 });
    assert!(pending(gone_ms + 100).acting(3000, report).keeps("finality"));
    pending(gone_ms + 100).breaks("finality");
}

#[test]
fn an_answer_that_waits_for_a_seat_that_has_missed_an_audit_is_caught() {
    let pending = || with_seat("accomplice", 30_000).only_read("pending", 12_000);
    assert!(pending().missing_audit(11_500).keeps("finality"));
    pending().missing_audit(8000).breaks("finality");
}

#[test]
fn an_answer_that_is_final_before_an_accomplice_can_have_missed_a_report_is_caught() {
    let final_at = |at_ms| with_seat("accomplice", 3000).only_read("final", at_ms);
    let reported = |at_ms, checked_before_ms: u64| {
        final_at(at_ms).acting(4000, json!({ "checked_before_ms": checked_before_ms }))
    };
    assert!(final_at(6001).keeps("finality"));
    assert!(reported(6000, claimed_ms() + 1).keeps("finality"));
    assert!(reported(7501, 1500).keeps("finality"));
    final_at(6000).breaks("finality");
    reported(7500, 1500).breaks("finality");
}

#[test]
fn an_answer_that_is_final_before_an_accomplice_can_have_missed_an_audit_is_caught() {
    let settled = || with_seat("accomplice", 30_000).only_read("final", 12_000);
    assert!(settled().missing_audit(11_999).keeps("finality"));
    let unheard = settled().missing_audit(12_000).without(kind("bulletin"));
    assert!(unheard.keeps("finality"));
    settled().missing_audit(12_000).breaks("finality");
}

#[test]
fn a_timeout_that_forces_no_audit_is_caught_though_only_an_accomplice_sits() {
    let unforced = || {
        orphaned()
            .change(json!({ "role": "watcher" }), json!({ "role": "accomplice" }))
            .change(saved(), json!({ "audit": null }))
    };
    let lapsed = || unforced().without(transaction("report", "accepted"));
    let short_wait = json!({ "genesis": { "terms": { "audit_wait_ms": 3000 } } });
    assert!(lapsed().change(kind("run"), short_wait).keeps("forced-audit"));
    unforced().breaks("forced-audit");
    lapsed().breaks("forced-audit");
}
