//! A real history in which a server is lost for good, and its four right answers are then challenged. The one
//! watcher has a seat, and defends them all. Three challenges time out, and so force audits.

use serde_json::{Value, json};

use crate::doctor::*;

pub fn orphaned() -> History {
    History::parse(include_str!("../testdata/orphaned.jsonl"))
}

pub fn saved() -> Value {
    json!({ "kind": "read", "status": "final", "games": { "side": "server", "by": "timeout" } })
}

#[test]
fn a_real_history_with_a_volunteer_passes_and_has_forced_audits() {
    let report = orphaned().report();
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.checks.iter().any(|it| it.name == "forced-audit" && it.cases == 3));
}

#[test]
fn a_right_answer_that_falls_is_caught_unless_the_watcher_was_away_during_its_contest() {
    let fallen = |watcher_is_back_us: i64| {
        let mut history = orphaned().without(event("settled"));
        for read in
            history.0.iter_mut().filter(|it| it["status"] == "final" && it["games"] != json!([]))
        {
            read["status"] = "overturned".into();
            read["by"] = "timeout".into();
        }
        for (kind, at_us) in [("fault", 0), ("heal", watcher_is_back_us)] {
            let on = ["watchers-0"];
            let line =
                json!({ "kind": kind, "do": "cut", "on": on, "at_us": at_us, "done_us": at_us });
            history.0.push(line);
        }
        history
    };
    fallen(1).breaks("right-stands");
    assert!(fallen(60_000_000).keeps("right-stands"));
}

#[test]
fn a_volunteer_that_loses_or_is_forgotten_is_caught() {
    let volunteer = orphaned().field(saved(), "/games/0");
    let challenger = orphaned().field(saved(), "/games/1");
    let with = |name: &str, value: Value| {
        let mut changed = volunteer.clone();
        changed[name] = value;
        orphaned().change(saved(), json!({ "games": [changed, challenger] }))
    };
    with("winner", json!("challenger")).breaks("right-stands");
    with("winner", json!(null)).breaks("moves-survive");
    with("moves", json!(1)).breaks("moves-survive");
    orphaned().change(saved(), json!({ "games": [challenger] })).breaks("moves-survive");
    orphaned().repeat(transaction("volunteer", "accepted"), json!({})).breaks("once-only");
}

#[test]
fn a_game_against_volunteers_that_is_back_at_an_older_assertion_is_caught() {
    let at = |newest: u32| orphaned().change(saved(), json!({ "games": { "newest": newest } }));
    assert!(at(1000).keeps("moves-survive"));
    at(2).breaks("moves-survive");
}

#[test]
fn an_answer_that_falls_by_timeout_with_a_volunteer_in_play_is_caught() {
    let mut volunteer = orphaned().field(saved(), "/games/0");
    let mut fallen = |winner: Value| {
        volunteer["winner"] = winner;
        let changes = json!({ "status": "overturned", "by": "timeout", "games": [volunteer] });
        orphaned().change(saved(), changes)
    };
    assert!(fallen(json!("challenger")).keeps("finality"));
    fallen(json!(null)).breaks("finality");
}

#[test]
fn a_volunteer_that_takes_more_than_a_replays_price_is_caught() {
    let contest = json!({ "kind": "contest", "id": orphaned().field(saved(), "/id") });
    orphaned().change(contest, json!({ "replay_price": 0 })).breaks("collateral");
}

#[test]
fn an_answer_that_is_final_before_the_seats_have_reported_is_caught() {
    orphaned().without(json!({ "acts": { "act": "report" } })).breaks("finality");
}

#[test]
fn an_answer_waits_past_its_window_and_a_seat_may_challenge_it_only_until_the_seats_have_reported()
{
    let reports = json!({ "acts": { "act": "report" } });
    let pending_at =
        |ms: u64| orphaned().change(saved(), json!({ "status": "pending", "log_time_ms": ms }));
    let closes_at_ms = orphaned().field(saved(), "/receipt/window_closes_at_ms");
    let end_of_allowance_ms = closes_at_ms.as_u64().unwrap() + 3000;
    let pending = || pending_at(60_000);
    pending().breaks("finality");
    let unreported = |at_ms| {
        pending_at(at_ms).without(reports.clone()).without(read("final")).without(event("settled"))
    };
    assert!(unreported(end_of_allowance_ms).keeps("finality"));
    unreported(60_000).breaks("finality");

    let unaudited = json!({ "kind": "read", "audit": null, "games": { "by": "step" } });
    let answer = orphaned().field(unaudited, "/receipt/answer");
    let challenged_by = |role: &str| {
        let signer = orphaned().field(json!({ "role": role }), "/key");
        let challenge = json!({ "signer": signer, "acts": { "answer": answer } });
        pending().repeat(transaction("challenge", "backed"), challenge)
    };
    challenged_by("watcher").breaks("challenge-window");
    let silent = || challenged_by("watcher").without(reports.clone());
    let ample = json!({ "genesis": { "settings": { "allowance_ms": 60_000 } } });
    assert!(silent().change(kind("run"), ample).keeps("challenge-window"));
    silent().breaks("challenge-window");
    challenged_by("false_challenger").without(reports).breaks("challenge-window");
}

#[test]
fn a_timeout_that_forces_no_audit_or_an_audit_forced_on_another_party_is_caught() {
    orphaned().change(saved(), json!({ "audit": null })).breaks("forced-audit");
    orphaned().change(saved(), json!({ "audit": { "forced_by": OTHER } })).breaks("forced-audit");
}
