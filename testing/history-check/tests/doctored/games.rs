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
    let game = |serial, winner, by| {
        json!({
            "party": field(json!({ "role": "watcher" }), "/key"), "side": "challenger",
            "serial": serial, "moves": 1, "winner": winner, "by": by, "excused": false,
        })
    };
    let games = [game(0, "server", "timeout"), game(1, "challenger", "step")];
    repeat(won_by_step(), json!({ "games": games })).breaks("right-stands");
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
    assert!(away_for(2).keeps("right-stands"));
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
    change(
        json!({ "events": { "event": "dismissed", "side": "challenger", "by": "timeout" } }),
        json!({ "log_time_ms": 1200 }),
    )
    .breaks("deadlines");
    let servers_move = json!({ "client": "storm-0", "acts": { "act": "move" } });
    change(servers_move, refusing("late")).breaks("deadlines");
    let proven = json!({ "events": { "event": "settled", "by": "step" } });
    change(proven, json!({ "events": { "by": "timeout" } })).breaks("deadlines");
}

#[test]
fn a_move_that_is_accepted_after_its_deadline_is_caught() {
    let mut history = History::real();
    let moves = history.0.iter_mut().filter(|line| line["acts"][0]["act"] == "move");
    for late in moves.filter(|line| line["client"] == "storm-0") {
        late["sent_us"] = 60_000_000.into();
        late["returned_us"] = 60_001_000.into();
    }
    let violations = history.report().violations.join("\n");
    assert!(violations.contains("ms, was accepted after"), "{violations}");
    let violations = history.without(event("demanded")).report().violations.join("\n");
    assert!(!violations.contains("ms, was accepted after"), "{violations}");
}

#[test]
fn a_challengers_timeout_needs_an_overdue_demand_unless_its_feed_had_a_gap() {
    let demand = json!({ "client": "challengers-0", "events": { "event": "demanded" } });
    let undemanded = || History::real().without(demand.clone());
    undemanded().breaks("deadlines");

    // A gap hides nothing if it is over before any game begins, or is in the feed of claims.
    let gap = |topic: &str, until_ms: u64| {
        let mut history = undemanded();
        history.0.push(json!({
            "kind": "bulletin", "client": "challengers-0", "topics": [topic], "after": 0,
            "cursor": 1_000_000, "gap": true, "log_time_ms": until_ms, "events": [],
            "returned_us": 99_000_000,
        }));
        history
    };
    assert!(gap("games", 10_000).keeps("deadlines"));
    gap("games", 100).breaks("deadlines");
    gap("claims", 10_000).breaks("deadlines");
}

#[test]
fn a_game_that_goes_on_too_long_is_caught() {
    change(won_by_step(), json!({ "games": { "moves": 9 } })).breaks("rounds");
    change(kind("overview"), json!({ "open_games": 1 })).breaks("rounds");
}

#[test]
fn a_lost_servers_right_answer_may_fall_only_with_no_standby_and_no_watcher_up() {
    let timeout = json!({ "kind": "read", "by": "timeout" });
    let server = json!({ "kind": "party", "key": field(timeout.clone(), "/server") });
    let lost_with = |standby, others: &str| {
        let contest = json!({ "kind": "contest", "id": field(timeout.clone(), "/id") });
        let mut history = change(contest, json!({ "lie": null }))
            .change(server.clone(), json!({ "standby": standby }));
        let on = [field(server.clone(), "/client"), others.into()];
        history
            .0
            .push(json!({ "kind": "fault", "do": "lose", "on": on, "at_us": 0, "done_us": 0 }));
        history
    };
    assert!(lost_with(json!(null), "watchers-0").keeps("right-stands"));
    lost_with(json!(null), "users-0").breaks("right-stands");
    let standby = field(json!({ "role": "false_challenger" }), "/key");
    lost_with(standby, "watchers-0").breaks("right-stands");
}

#[test]
fn a_standbys_or_a_volunteers_move_that_counts_before_any_deadline_is_caught() {
    let defence = json!({ "client": "storm-0", "acts": { "act": "move", "reply_to": 1 } });
    for role in ["standby", "watcher"] {
        let mut history = change(defence.clone(), json!({ "signer": OTHER }));
        history.0.push(json!({ "kind": "party", "key": OTHER, "role": role, "client": "other" }));
        let violations = history.report().violations.join("\n");
        assert!(violations.contains("deadlines: a volunteer's"), "{violations}");
    }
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

/// The parties' moves were as prompt as ever, but their deadlines say that little of a long allowance was left.
#[test]
fn an_honest_party_that_spends_its_allowance_with_no_fault_is_caught() {
    let long = json!({ "genesis": { "settings": { "allowance_ms": 60_000 } } });
    change(json!({ "kind": "run" }), long).breaks("allowance");
}
