//! There is one log, which keeps all that it has acknowledged and keeps time.

use serde_json::{Value, json};

use crate::doctor::*;

#[test]
fn a_receipt_that_changes_is_caught() {
    change(read("final"), json!({ "receipt": { "root": OTHER } })).breaks("receipts-agree");
    change(transaction("claim", "claimed"), json!({ "acts": { "root": OTHER } }))
        .breaks("receipts-agree");
}

#[test]
fn a_receipt_with_two_signers_or_another_server_or_a_second_root_for_its_entry_is_caught() {
    let claim = || transaction("claim", "claimed");
    let with = |certificate| json!({ "acts": { "certificate": certificate } });
    let server = field(claim(), "/signer");
    let sound = json!({ "server": server, "entry": 7, "root": server, "signers": [0, 2, 4] });
    let certified = || change(claim(), with(sound.clone()));
    assert!(certified().repeat(claim(), json!({})).keeps("receipts-agree"));
    for changes in
        [json!({ "signers": [0, 2, 2] }), json!({ "server": OTHER }), json!({ "root": OTHER })]
    {
        certified().repeat(claim(), with(changes)).breaks("receipts-agree");
    }
}

#[test]
fn a_claim_that_is_denied_or_gone_is_caught() {
    repeat(read("final"), json!({ "result": "missing" })).breaks("claims-survive");
    let id = field(kind("purchase"), "/id");
    History::real().without(json!({ "kind": "read", "id": id })).breaks("claims-survive");
}

#[test]
fn a_lost_challenge_move_or_verdict_is_caught() {
    change(won_by_step(), json!({ "games": [] })).breaks("moves-survive");
    change(won_by_step(), json!({ "games": { "moves": 0 } })).breaks("moves-survive");
    repeat(won_by_step(), json!({ "games": { "winner": "server" } })).breaks("moves-survive");
}

#[test]
fn a_timeout_stands_even_if_its_challenger_plays_again() {
    let timed_out = json!({ "kind": "read", "status": "final", "games": { "by": "timeout" } });
    let lost = field(timed_out.clone(), "/games/0");
    let open = |serial: u32| {
        let mut game = lost.clone();
        game["serial"] = serial.into();
        game["winner"].take();
        game["by"].take();
        game
    };
    let again = json!({
        "signer": lost["party"], "sent_us": 0,
        "acts": { "answer": field(timed_out.clone(), "/receipt/answer"), "serial": 1 },
    });
    let read_as = |games: Value| {
        repeat(transaction("challenge", "backed"), again.clone())
            .repeat(timed_out.clone(), json!({ "games": games }))
    };
    assert!(read_as(json!([lost, open(1)])).keeps("moves-survive"));
    read_as(json!([open(0)])).breaks("moves-survive");
    read_as(json!([open(1)])).breaks("moves-survive");
}

#[test]
fn a_move_that_takes_effect_twice_is_caught() {
    for client in ["storm-0", "watchers-0"] {
        let made = json!({ "client": client, "acts": { "act": "move", "outcome": "backed" } });
        repeat(made, json!({})).breaks("once-only");
    }
}

#[test]
fn an_assertion_or_a_deadline_that_is_replaced_is_caught() {
    let dissection = json!({ "events": { "event": "asserted", "side": "server" } });
    repeat(dissection, json!({ "events": { "dissection": 1 } })).breaks("once-only");
    repeat(event("demanded"), json!({ "events": { "deadline_ms": 99_999 } })).breaks("once-only");
}

#[test]
fn a_stale_read_or_a_reversed_verdict_is_caught() {
    repeat(read("overturned"), json!({ "status": "pending", "by": null })).breaks("status-forward");
    repeat(read("overturned"), json!({ "status": "final", "by": null })).breaks("status-forward");
}

#[test]
fn finality_before_the_window_closes_or_over_an_open_game_is_caught() {
    change(read("final"), json!({ "log_time_ms": 1 })).breaks("finality");
    let open = json!([{ "party": OTHER, "side": "challenger", "serial": 0, "moves": 0, "excused": false }]);
    change(read("final"), json!({ "games": open })).breaks("finality");
}

#[test]
fn a_window_that_shuts_early_or_late_is_caught() {
    change(transaction("challenge", "backed"), refusing("late")).breaks("challenge-window");
    repeat(transaction("challenge", "backed"), json!({})).breaks("challenge-window");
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

#[test]
fn notes_that_skip_a_claim_or_give_it_another_id_are_caught() {
    let note = |answer: u64| {
        let id = field(json!({ "kind": "read", "receipt": { "answer": answer } }), "/receipt/id");
        (answer, u64::from_str_radix(&id.as_str().unwrap()[..16], 16).unwrap())
    };
    let told = |notes: [(u64, u64); 2]| {
        let events = json!([{ "event": "noted", "answer": notes[0].0, "notes": notes }]);
        repeat(kind("bulletin"), json!({ "topics": ["claim_notes"], "events": events }))
    };
    assert!(["feed", "receipts-agree"].iter().all(|check| told([note(9), note(10)]).keeps(check)));
    told([note(9), note(11)]).breaks("feed");
    told([note(9), (10, note(11).1)]).breaks("receipts-agree");
}
