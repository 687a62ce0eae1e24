//! What the judge may refuse, and what it may spend.

use serde_json::{Value, json};
use tollgate_history_check::Report;

use crate::doctor::*;

#[test]
fn a_request_that_is_dropped_is_caught() {
    let long_run = || change(kind("end"), json!({ "at_us": 60_000_000 })).without(kind("fault"));
    long_run().change(kind("batch"), json!({ "response": "waiting" })).breaks("answered");
    let lost = json!({ "response": "disconnected", "acts": { "outcome": null, "id": OTHER } });
    long_run().change(transaction("claim", "claimed"), lost).breaks("answered");
    change(transaction("claim", "claimed"), json!({ "acts": { "outcome": null } }))
        .breaks("answered");
}

#[test]
fn a_refusal_that_takes_effect_is_caught() {
    change(transaction("challenge", "backed"), refusing("unfunded")).breaks("refusals-hold");
}

#[test]
fn refusing_a_partys_only_batch_is_caught() {
    let mut history = repeat(transaction("move", "backed"), refusing("busy"));
    history.0.retain(|line| line["response"].is_null() || line["response"] == "outcomes");
    history.breaks("guaranteed-batch");
}

fn is_honest_move(line: &&mut Value) -> bool {
    line["acts"][0]["act"] == "move" && line["client"] != "challengers-0"
}

#[test]
fn a_move_that_waits_for_seconds_of_log_time_is_caught() {
    let mut history = History::real();
    let moves = history.0.iter_mut().filter(is_honest_move);
    moves.max_by_key(|line| line["sent_us"].as_i64()).unwrap()["sent_us"] = 0.into();
    let checks = history.report().checks;
    let finding = checks.iter().find(|finding| finding.name == "guaranteed-batch").unwrap();
    assert!(finding.broken > 0, "nothing holds a history to the guaranteed rate");
}

/// The last move is sent at the start, and so many full batches of its client are served meanwhile.
fn with_a_late_move(batches_ahead: usize) -> History {
    let mut history = History::real();
    let moves = history.0.iter_mut().filter(is_honest_move);
    let last = moves.max_by_key(|line| line["sent_us"].as_i64()).unwrap();
    let prompt = last.clone();
    last["sent_us"] = 0.into();
    let mut full = prompt.clone();
    full["acts"][0]["reply_to"] = 99.into();
    full["acts"] = vec![full["acts"][0].clone(); 250].into();
    full["returned_us"] = (prompt["returned_us"].as_i64().unwrap() - 1).into();
    history.0.extend(vec![full; batches_ahead]);
    history
}

#[test]
fn a_move_may_wait_behind_its_partys_own_at_the_guaranteed_rate_and_no_longer() {
    with_a_late_move(1).breaks("guaranteed-batch");
    assert!(with_a_late_move(60).keeps("guaranteed-batch"));
}

#[test]
fn late_moves_are_put_in_doubt_only_if_a_brief_stop_of_one_process_would_explain_them() {
    let with_allowance = |seconds: u64| {
        with_a_late_move(0).change(kind("run"), json!({ "workload": { "max_cutoff_s": seconds } }))
    };
    let is_sure = |history: History| {
        let violations = history.report().violations;
        let late = violations.iter().find(|it| it.starts_with("guaranteed-batch")).unwrap();
        !late.ends_with("could explain that")
    };
    let with_another = |differences: Value| {
        let mut history = with_allowance(60);
        let is_late = |line: &&Value| line["kind"] == "batch" && line["sent_us"] == 0;
        let mut other = history.0.iter().find(is_late).unwrap().clone();
        other.as_object_mut().unwrap().extend(differences.as_object().unwrap().clone());
        history.0.push(other);
        history
    };
    assert!(is_sure(with_allowance(0)) && !is_sure(with_allowance(60)));
    assert!(!is_sure(with_another(json!({ "client": "another" }))));
    assert!(!is_sure(with_another(json!({ "replica": 9 }))));
    assert!(is_sure(with_another(json!({ "client": "another", "replica": 9 }))));
}

#[test]
fn a_check_that_is_too_large_or_too_slow_is_caught() {
    change(transaction("prove", "accepted"), json!({ "acts": { "bytes": 4097 } }))
        .breaks("check-size");
    change(kind("status"), json!({ "largest_check_bytes": 4097 })).breaks("check-size");
    measured(json!({ "metered_check_us": 1001 })).breaks("check-time");
    measured(json!({ "disk_reads_in_checks": 1 })).breaks("check-disk");
    let slow = json!({ "checks_timed": 50_000, "check_p9999_us": 1001, "controls_slow": 99 });
    measured(slow).breaks("check-readings");
}

fn measured(measures: Value) -> History {
    change(kind("status"), json!({ "measures": measures }))
}

/// A history whose replicas' processes had these measures.
fn with_processes(processes: impl IntoIterator<Item = Value>) -> History {
    let add = |history: History, (boot, mut measures): (usize, Value)| {
        measures["boot"] = format!("new-{boot}").into();
        history.repeat(kind("status"), json!({ "measures": measures }))
    };
    let mut history = processes.into_iter().enumerate().fold(History::real(), add);
    let is_old = |boot: &str| !boot.starts_with("new-");
    history.0.retain(|line| !line["measures"]["boot"].as_str().is_some_and(is_old));
    history
}

/// So many slow checks and slow controls, in so many milliseconds of each.
fn counts((checks, controls): (u64, u64), (check_ms, control_ms): (u64, u64)) -> Value {
    json!({
        "checks_timed": 300, "checks_slow": checks, "controls_slow": controls, "slow_checks": [],
        "check_time_us": 1000 * check_ms, "control_time_us": 1000 * control_ms,
    })
}

/// A short run, each of whose processes had so many slow checks and slow controls.
fn with_slow(processes: &[(u64, u64)]) -> History {
    with_processes(processes.iter().map(|&slow| counts(slow, (400, 50))))
}

/// Whether `history` fails, and not only in ways that it says the machine could explain.
fn surely_fails(history: History) -> bool {
    history.report().violations.iter().any(|it| !it.ends_with("could explain that"))
}

#[test]
fn stops_of_the_machine_are_not_taken_for_slow_checks_beyond_doubt() {
    for (slow, times) in
        [((18, 5), (32_000, 23_000)), ((6, 2), (46_000, 31_000)), ((5, 2), (450, 390))]
    {
        assert!(!surely_fails(with_processes([counts(slow, times)])));
    }
    assert!(!surely_fails(measured(json!({ "check_p9999_us": 3000, "checks_slow": 1 }))));
    assert!(surely_fails(with_processes([counts((30, 0), (17_000, 17_000))])));
}

#[test]
fn one_stall_in_a_short_run_is_caught() {
    measured(json!({ "check_p9999_us": 1001, "checks_slow": 1 })).breaks("check-readings");
}

#[test]
fn one_check_that_is_slow_wherever_it_runs_is_caught_on_a_noisy_machine() {
    let at = |place: u64| {
        let mut measures = counts((6, 6), (17_000, 17_000));
        measures["slow_checks"] = json!([[7, place]]);
        measures
    };
    with_processes([0, 0, 0, 0].map(at)).breaks("check-readings");
    assert!(with_processes([0, 0, 0, 1, 2].map(at)).keeps("check-readings"));
}

#[test]
fn stalls_that_do_not_repeat_are_caught_in_a_long_run_or_in_a_set_of_runs() {
    let long = |slow| counts(slow, (17_000, 17_000));
    let set_fails = |runs: usize, measures: Value| {
        let run = with_processes([measures]).report();
        Report::pool(&vec![run; runs]).violations.iter().any(|it| it.starts_with("pooled-readings"))
    };
    with_processes([long((17, 0))]).breaks("check-readings");
    assert!(set_fails(5, counts((1, 0), (120, 110))), "one in each short run");
    assert!(set_fails(4, long((5, 0))), "five in each long run");
    assert!(set_fails(10, long((13, 6))), "seven in each, among the machine's six");
    assert!(!set_fails(50, long((7, 6))));
}

/// The check that stalls is another one each time, and the machine has not stopped the control once.
#[test]
fn five_stalls_that_do_not_repeat_are_caught_in_one_long_run_on_a_quiet_machine() {
    let is_kept = with_processes([counts((5, 0), (17_000, 17_000))]).keeps("check-readings");
    assert!(!is_kept, "the stalls were taken for the machine's");
}

/// A busy host has had ten stops a second. One sound run of `smoke.json` in six is then like this, or worse.
#[test]
#[should_panic(expected = "the machine's stops were taken for stalls")]
fn a_short_run_on_a_busy_machine_is_not_failed_for_its_stops() {
    let is_kept = with_processes([counts((5, 2), (450, 390))]).keeps("check-readings");
    assert!(is_kept, "the machine's stops were taken for stalls");
}

#[test]
fn slow_checks_are_caught_from_five_on_if_they_are_over_twice_as_common_as_the_controls() {
    assert!(with_slow(&[(4, 0)]).keeps("check-readings"));
    with_slow(&[(5, 0)]).breaks("check-readings");
    with_slow(&[(3, 0), (2, 0)]).breaks("check-readings");
    assert!(with_slow(&[(15, 1)]).keeps("check-readings"));
    with_slow(&[(17, 1)]).breaks("check-readings");
}
