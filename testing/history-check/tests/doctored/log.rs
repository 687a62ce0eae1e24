//! There is one log, which keeps all that it has acknowledged and keeps time.

use serde_json::json;

use crate::doctor::*;

#[test]
fn a_receipt_that_changes_is_caught() {
    change(read("final"), json!({ "receipt": { "root": OTHER } })).breaks("receipts-agree");
    change(transaction("claim", "claimed"), json!({ "acts": { "root": OTHER } }))
        .breaks("receipts-agree");
}

#[test]
fn a_claim_that_is_denied_or_gone_is_caught() {
    repeat(read("final"), json!({ "result": "missing" })).breaks("claims-survive");
    let id = field(kind("purchase"), "/id");
    History::real().without(json!({ "kind": "read", "id": id })).breaks("claims-survive");
}

#[test]
fn a_lost_challenge_pick_or_verdict_is_caught() {
    change(won_by_step(), json!({ "games": [] })).breaks("moves-survive");
    change(won_by_step(), json!({ "games": { "rounds": 0 } })).breaks("moves-survive");
    repeat(won_by_step(), json!({ "games": { "winner": "server" } })).breaks("moves-survive");
}

#[test]
fn a_timeout_is_undone_only_if_its_challenger_has_resumed() {
    let timed_out = json!({ "kind": "read", "games": { "by": "timeout", "winner": "server" } });
    let undone = |resumptions| {
        let games = json!({ "winner": null, "by": null, "resumptions": resumptions });
        repeat(timed_out.clone(), json!({ "games": games }))
    };
    undone(1).breaks("moves-survive");
    let challenger = field(timed_out.clone(), "/games/0/challenger");
    let answer = field(timed_out.clone(), "/receipt/answer");
    let resumed = |count, signer, outcome, refusal| {
        let transactions = json!({
            "act": "resume", "answer": answer, "at_ms": 1, "outcome": outcome, "refusal": refusal,
        });
        undone(count).repeat(
            transaction("challenge", "arrived"),
            json!({ "signer": signer, "acts": transactions }),
        )
    };
    assert!(resumed(1, challenger.clone(), "accepted", None).keeps("moves-survive"));
    resumed(0, challenger.clone(), "accepted", None).breaks("moves-survive");
    let after_the_read = json!({ "sent_us": 1_000_000_000, "returned_us": 1_000_000_001 });
    let history = resumed(1, challenger.clone(), "accepted", None);
    history.change(transaction("resume", "accepted"), after_the_read).breaks("moves-survive");
    resumed(1, challenger, "refused", Some("late")).breaks("moves-survive");
    resumed(1, OTHER.into(), "accepted", None).breaks("moves-survive");
}

#[test]
fn a_move_that_takes_effect_twice_is_caught() {
    repeat(transaction("dissect", "accepted"), json!({})).breaks("once-only");
    repeat(transaction("pick", "arrived"), json!({})).breaks("once-only");
}

#[test]
fn a_stale_read_or_a_reversed_verdict_is_caught() {
    repeat(read("overturned"), json!({ "status": "pending", "by": null })).breaks("status-forward");
    repeat(read("overturned"), json!({ "status": "final", "by": null })).breaks("status-forward");
}

#[test]
fn finality_before_the_window_closes_or_over_an_open_game_is_caught() {
    change(read("final"), json!({ "log_time_ms": 1 })).breaks("finality");
    let open = json!([{ "challenger": OTHER, "rounds": 0, "winner": null, "by": null }]);
    change(read("final"), json!({ "games": open })).breaks("finality");
}

#[test]
fn a_window_that_shuts_early_or_late_is_caught() {
    change(transaction("challenge", "arrived"), refusing("late")).breaks("challenge-window");
    repeat(transaction("challenge", "arrived"), json!({})).breaks("challenge-window");
}

#[test]
fn a_reply_from_a_shorter_log_is_caught() {
    repeat(read("pending"), json!({})).breaks("log-order");
}

#[test]
fn a_clock_that_runs_on_through_a_stall_is_caught() {
    let healed_us = field(kind("heal"), "/at_us").as_i64().unwrap();
    let later = json!({ "at_us": healed_us + 1_500_000 });
    change(kind("heal"), later).breaks("stalls");
    repeat(kind("status"), json!({ "log_time_ms": 60_000 })).breaks("stalls");
}

#[test]
fn two_leaders_in_one_term_are_caught() {
    repeat(json!({ "role": "leader" }), json!({ "replica": 5 })).breaks("one-leader");
}

#[test]
fn a_clock_that_is_too_far_out_to_check_by_is_no_pass() {
    let blurred = change(kind("client"), json!({ "clock_error_us": 1_000_000 }));
    assert_eq!(blurred.report().clock_error_us, 1_000_000);
    blurred.breaks("client-clocks");
}

#[test]
fn a_feed_that_skips_a_claim_is_caught() {
    let skipped = json!({ "events": { "event": "claimed", "answer": 10 } });
    History::real().without(skipped).breaks("feed");
}
