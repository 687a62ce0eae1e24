//! A real history passes, and each check fails on one that has been doctored to break its promise.
//!
//! The history is of 21 answers, five of them wrong, with silent parties on both sides and a pause of
//! all five replicas. Most of the driver's routine reads have been thinned out of it.

use serde_json::{Value, json};
use tollgate_check::{Report, check};

const REAL: &str = include_str!("testdata/history.jsonl");
const OTHER: &str = "abababababababababababababababababababababababababababababababab";

struct History(Vec<Value>);

/// Whether `value` has all that `pattern` has. In a list, any item will do.
fn matches(value: &Value, pattern: &Value) -> bool {
    match (value, pattern) {
        (Value::Array(items), Value::Object(_)) => items.iter().any(|it| matches(it, pattern)),
        (_, Value::Object(fields)) => fields.iter().all(|(name, it)| matches(&value[name], it)),
        _ => value == pattern,
    }
}

/// Overwrites what `changes` names. In a list, it changes every item.
fn overwrite(value: &mut Value, changes: &Value) {
    match (value, changes) {
        (Value::Array(items), Value::Object(_)) => {
            items.iter_mut().for_each(|it| overwrite(it, changes));
        }
        (value, Value::Object(fields)) => {
            fields.iter().for_each(|(name, it)| overwrite(&mut value[name], it));
        }
        (value, _) => *value = changes.clone(),
    }
}

impl History {
    fn real() -> Self {
        Self(REAL.lines().map(|line| serde_json::from_str(line).unwrap()).collect())
    }

    /// The last line that matches.
    fn line(&mut self, pattern: &Value) -> &mut Value {
        let found = self.0.iter_mut().rfind(|line| matches(line, pattern));
        found.unwrap_or_else(|| panic!("no line is like {pattern}"))
    }

    fn change(mut self, pattern: Value, changes: Value) -> Self {
        overwrite(self.line(&pattern), &changes);
        self
    }

    /// Adds a changed copy of a line, as of a second after all the others.
    fn repeat(mut self, pattern: Value, changes: Value) -> Self {
        let at_us =
            self.line(&json!({ "kind": "overview" }))["at_us"].as_i64().unwrap() + 1_000_000;
        let mut copy = self.line(&pattern).clone();
        overwrite(&mut copy, &json!({ "sent_us": at_us, "returned_us": at_us + 1 }));
        overwrite(&mut copy, &changes);
        self.0.push(copy);
        self
    }

    fn without(mut self, pattern: Value) -> Self {
        self.0.retain(|line| !matches(line, &pattern));
        self
    }

    fn report(&self) -> Report {
        let text: String = self.0.iter().map(|line| format!("{line}\n")).collect();
        check(text.as_bytes()).unwrap()
    }

    fn keeps(self, name: &str) -> bool {
        self.report().checks.iter().any(|finding| finding.name == name && finding.broken == 0)
    }

    #[track_caller]
    fn breaks(self, name: &str) {
        let report = self.report();
        let finding = report.checks.iter().find(|finding| finding.name == name).unwrap();
        assert!(finding.broken > 0 && !report.violations.is_empty(), "{report}");
    }
}

fn change(pattern: Value, changes: Value) -> History {
    History::real().change(pattern, changes)
}

fn repeat(pattern: Value, changes: Value) -> History {
    History::real().repeat(pattern, changes)
}

fn field(pattern: Value, pointer: &str) -> Value {
    History::real().line(&pattern).pointer(pointer).unwrap().clone()
}

fn read(status: &str) -> Value {
    json!({ "kind": "read", "status": status })
}

fn act(name: &str, outcome: &str) -> Value {
    json!({ "acts": { "act": name, "outcome": outcome } })
}

fn refusing(why: &str) -> Value {
    json!({ "acts": { "outcome": "refused", "refusal": why, "receipt": null } })
}

fn event(name: &str) -> Value {
    json!({ "events": { "event": name } })
}

fn kind(name: &str) -> Value {
    json!({ "kind": name })
}

fn won_by_step() -> Value {
    json!({ "kind": "read", "by": "step" })
}

#[test]
fn a_real_history_passes_in_any_order_and_puts_the_checks_to_the_test() {
    let mut history = History::real();
    history.0.reverse();
    history.0.push(json!({ "kind": "yet to be invented" }));
    let report = history.report();
    assert!(report.violations.is_empty(), "{report}");
    let idle = report.checks.iter().filter(|it| it.cases == 0).map(|it| it.name);
    assert_eq!(Vec::from_iter(idle), ["refusals-hold"]);
}

#[test]
fn every_check_is_in_the_list_of_promises() {
    let promises = include_str!("../../../docs/promises.md");
    for finding in History::real().report().checks {
        assert!(promises.contains(&format!("`{}`", finding.name)), "{}", finding.name);
    }
}

#[test]
fn a_history_that_is_cut_short_or_mangled_is_an_error_and_not_a_pass() {
    let error = |text: &str| check(text.as_bytes()).unwrap_err().to_string();
    assert!(error("").contains("`run`"));
    assert!(error(&REAL.replace(r#""kind":"end""#, r#""kind":"x""#)).contains("`end`"));
    assert!(error(&format!("{{\n{REAL}")).starts_with("line 1 "));
}

#[test]
fn no_number_however_extreme_makes_the_checker_panic() {
    let text = |line: &Value| format!("{line}\n");
    let names = ["sent_us", "returned_us", "at_us", "done_us", "log_time_ms", "deadline_ms"];
    for (name, extreme) in names.iter().flat_map(|name| [(name, i64::MIN), (name, i64::MAX)]) {
        let mut history = History::real();
        for line in history.0.iter_mut().step_by(2) {
            line[name] = extreme.into();
        }
        check(history.0.iter().map(text).collect::<String>().as_bytes()).unwrap();
    }
}

#[test]
fn a_receipt_that_changes_is_caught() {
    change(read("final"), json!({ "receipt": { "root": OTHER } })).breaks("receipts-agree");
    change(act("claim", "claimed"), json!({ "acts": { "root": OTHER } })).breaks("receipts-agree");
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
fn a_move_that_takes_effect_twice_is_caught() {
    repeat(act("dissect", "accepted"), json!({})).breaks("once-only");
    repeat(act("pick", "arrived"), json!({})).breaks("once-only");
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
    change(act("challenge", "arrived"), refusing("late")).breaks("challenge-window");
    repeat(act("challenge", "arrived"), json!({})).breaks("challenge-window");
}

#[test]
fn an_honest_server_or_watcher_that_loses_is_caught() {
    let id = field(json!({ "kind": "read", "by": "timeout" }), "/id");
    change(json!({ "kind": "contest", "id": id }), json!({ "lie": null })).breaks("right-stands");
    change(json!({ "role": "false_challenger" }), json!({ "role": "watcher" }))
        .breaks("right-stands");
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
    change(act("dissect", "accepted"), refusing("late")).breaks("deadlines");
    let proven = json!({ "events": { "event": "settled", "by": "step" } });
    change(proven, json!({ "events": { "by": "timeout" } })).breaks("deadlines");
}

#[test]
fn a_game_that_goes_on_too_long_is_caught() {
    change(won_by_step(), json!({ "games": { "rounds": 9 } })).breaks("rounds");
    change(kind("overview"), json!({ "open_games": 1 })).breaks("rounds");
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
fn other_tokens_than_were_claimed_are_caught() {
    change(kind("purchase"), json!({ "delivered_root": OTHER })).breaks("delivery");
}

#[test]
fn a_missing_credit_or_refund_is_caught() {
    let user = json!({ "kind": "account", "key": field(read("overturned"), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    change(user.clone(), json!({ "balance": balance - 1 })).breaks("conservation");
    change(user, json!({ "balance": balance - 1 })).breaks("refunds");
}

#[test]
fn an_overcharge_is_caught_though_the_backlog_was_only_sampled() {
    let claimed = field(kind("overview"), "/claimed").as_u64().unwrap();
    let sampled = || {
        change(kind("overview"), json!({ "claimed": claimed + 1 }))
            .change(kind("run"), json!({ "workload": { "backlog": 4 } }))
    };
    let user = json!({ "kind": "account", "key": field(read("overturned"), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let charge = |credits| json!({ "balance": balance - credits, "unread_price": 7 });
    assert!(sampled().change(user.clone(), charge(7)).keeps("refunds"));
    sampled().change(user, charge(8)).breaks("refunds");
}

#[test]
fn a_reward_hides_no_missing_refund() {
    let contest = json!({ "kind": "contest", "id": field(won_by_step(), "/receipt/id") });
    let user = json!({ "kind": "account", "key": field(won_by_step(), "/user") });
    let balance = field(user.clone(), "/balance").as_u64().unwrap();
    let rewarded = |credits| {
        change(won_by_step(), json!({ "by": "contradiction" }))
            .change(contest.clone(), json!({ "collateral": 2000 }))
            .change(user.clone(), json!({ "balance": balance + credits }))
    };
    assert!(rewarded(1000).keeps("refunds"));
    rewarded(999).breaks("refunds");
}
