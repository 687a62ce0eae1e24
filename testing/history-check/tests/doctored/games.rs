//! Who wins a game, and when.

use serde_json::json;

use crate::doctor::*;

#[test]
fn an_honest_server_or_watcher_that_loses_is_caught() {
    let id = field(json!({ "kind": "read", "by": "timeout" }), "/id");
    change(json!({ "kind": "contest", "id": id }), json!({ "lie": null })).breaks("right-stands");
    change(json!({ "role": "false_challenger" }), json!({ "role": "watcher" }))
        .breaks("right-stands");
}

#[test]
fn a_watcher_that_has_timed_out_unheard_and_then_won_is_caught_as_a_loser() {
    repeat(won_by_step(), json!({ "games": { "resumptions": 1 } })).breaks("right-stands");
}

#[test]
fn a_forfeit_is_excused_only_by_an_absence_longer_than_was_promised() {
    let away_for = |seconds: i64| {
        let mut history =
            change(json!({ "role": "false_challenger" }), json!({ "role": "watcher" }));
        for (kind, at_us) in [("fault", 0), ("heal", seconds * 1_000_000)] {
            let on = ["challengers-0"];
            history.0.push(
                json!({ "kind": kind, "do": "cut", "on": on, "at_us": at_us, "done_us": at_us }),
            );
        }
        history
    };
    away_for(1).breaks("right-stands");
    assert_eq!(away_for(2).report().violations, [""; 0]);
}

#[test]
fn a_wrong_answer_that_becomes_final_is_caught() {
    let watcher = field(json!({ "role": "watcher" }), "/key");
    let wrong = json!({ "lie": "anywhere", "watchers": [watcher] });
    change(json!({ "kind": "contest", "lie": null }), wrong).breaks("wrong-falls");
}

#[test]
fn a_deadline_that_is_short_or_not_kept_to_is_caught() {
    change(event("demanded"), json!({ "events": { "deadline_ms": 1200 } })).breaks("deadlines");
    change(event("dismissed"), json!({ "log_time_ms": 1200 })).breaks("deadlines");
    change(transaction("dissect", "accepted"), refusing("late")).breaks("deadlines");
    let proven = json!({ "events": { "event": "settled", "by": "step" } });
    change(proven, json!({ "events": { "by": "timeout" } })).breaks("deadlines");
}

#[test]
fn a_dissection_may_be_accepted_after_its_deadline_only_in_a_standbys_grace() {
    let dissect = json!({ "acts": { "act": "dissect", "answer": 3, "outcome": "accepted" } });
    let demand = json!({ "events": { "event": "demanded", "answer": 3 } });
    let server = json!({ "kind": "party", "key": field(dissect.clone(), "/signer") });
    let late = |grace_ms: u64, standby| {
        change(dissect.clone(), json!({ "sent_us": 9_000_000, "returned_us": 9_001_000 }))
            .change(kind("run"), json!({ "genesis": { "settings": { "allowance_ms": 20_000 } } }))
            .change(demand.clone(), json!({ "events": { "grace_ms": grace_ms } }))
            .change(server.clone(), json!({ "standby": standby }))
    };
    let standby = field(json!({ "role": "watcher" }), "/key");
    assert!(late(10_000, standby.clone()).keeps("deadlines"));
    late(1, standby.clone()).breaks("deadlines");
    late(10_001, standby.clone()).breaks("deadlines");
    let lodged = json!({ "acts": { "outcome": "lodged" } });
    late(10_000, standby).change(dissect.clone(), lodged).breaks("deadlines");
    late(10_000, json!(null)).breaks("deadlines");
}

#[test]
fn a_game_that_goes_on_too_long_is_caught() {
    change(won_by_step(), json!({ "games": { "rounds": 9 } })).breaks("rounds");
    change(kind("overview"), json!({ "open_games": 1 })).breaks("rounds");
}

#[test]
fn no_absence_excuses_the_forfeit_of_a_server_that_has_a_standby() {
    let timeout = json!({ "kind": "read", "by": "timeout" });
    let server = json!({ "kind": "party", "key": field(timeout.clone(), "/server") });
    let lost_with = |standby| {
        let contest = json!({ "kind": "contest", "id": field(timeout.clone(), "/id") });
        let mut history = change(contest, json!({ "lie": null }))
            .change(server.clone(), json!({ "standby": standby }));
        let on = [field(server.clone(), "/client")];
        history
            .0
            .push(json!({ "kind": "fault", "do": "lose", "on": on, "at_us": 0, "done_us": 0 }));
        history
    };
    assert!(lost_with(json!(null)).keeps("right-stands"));
    lost_with(field(json!({ "role": "watcher" }), "/key")).breaks("right-stands");
}

#[test]
fn a_standbys_dissection_that_counts_before_any_deadline_is_caught() {
    let signer = field(transaction("dissect", "accepted"), "/signer");
    change(json!({ "kind": "party", "key": signer }), json!({ "role": "standby" }))
        .breaks("deadlines");
}

#[test]
fn an_output_lie_may_become_final_only_if_its_claim_and_its_delivery_were_right() {
    let right = json!({ "kind": "contest", "lie": null });
    let id = field(right.clone(), "/id");
    let purchase = json!({ "kind": "purchase", "id": id });
    let root = field(purchase.clone(), "/delivered_root");
    let watcher = field(json!({ "role": "watcher" }), "/key");
    let lied = |lie: &str, true_root: &serde_json::Value| {
        let mut history = change(right.clone(), json!({ "lie": lie, "watchers": [watcher] }));
        history.0.push(json!({ "kind": "truth", "id": id, "output_root": true_root }));
        history
    };
    assert!(lied("output", &root).keeps("wrong-falls"));
    lied("anywhere", &root).breaks("wrong-falls");
    lied("output", &json!(OTHER)).breaks("wrong-falls");
    let misdelivered = json!({ "delivered_root": OTHER });
    lied("output", &root).change(purchase.clone(), misdelivered.clone()).breaks("wrong-falls");
    lied("output", &json!(OTHER)).change(purchase, misdelivered).breaks("wrong-falls");
}
