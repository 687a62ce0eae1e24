//! `tollgate load`, as a script would run it.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_judge::LocalJudge;
use tollgate_protocol::{Economics, GameParams};
use tollgate_wire::Founding;

/// A directory for one run. Each run is a dozen processes with deadlines, so they take turns.
struct Bench {
    dir: TempDir,
    _turn: MutexGuard<'static, ()>,
}

fn workload(name: &str) -> Value {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads").join(name);
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn smoke_with(changes: Value) -> Value {
    let mut smoke = workload("smoke.json");
    smoke.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    smoke
}

impl Bench {
    fn new() -> Self {
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        Self { dir: TempDir::new().unwrap(), _turn }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn tollgate(&self) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate-lab"));
        command.current_dir(self.dir.path()).env("TMPDIR", self.dir.path());
        command
    }

    fn load(&self, workload: &Value) -> Command {
        // The tests share their machine, which may hold up five disks for seconds.
        let mut workload = workload.clone();
        workload.as_object_mut().unwrap().entry("max_freeze_s").or_insert(20.into());
        fs::write(self.path("workload.json"), workload.to_string()).unwrap();
        let mut command = self.tollgate();
        command.args("load workload.json --report report.json --history history.jsonl".split(' '));
        command
    }

    fn report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.path("report.json")).unwrap()).unwrap()
    }

    /// Runs a workload that must pass, with every wrong answer overturned.
    fn pass(&self, workload: &Value) -> Value {
        self.succeed(&mut self.load(workload));
        let report = self.report();
        assert_eq!(report["answers"]["overturned"], report["answers"]["wrong"]);
        report
    }

    /// Runs a driver that must keep every promise, and returns its progress.
    fn succeed(&self, load: &mut Command) -> String {
        self.assert_promises_kept(load.output().unwrap())
    }

    /// A busy host bills a run this short for five stops now and then, while the control meets none. So
    /// a few slow checks pass if chance could explain them. One that is slow wherever it runs never does.
    /// Late batches pass likewise, if a brief stop of one process could explain them all.
    fn assert_promises_kept(&self, output: Output) -> String {
        const BY_THE_CLOCK: [&str; 3] =
            ["check: p99.99", "check: too many were slow", "check-readings:"];
        let [said, summary] =
            [output.stderr, output.stdout].map(|it| String::from_utf8(it).unwrap());
        let has_report = fs::metadata(self.path("report.json")).is_ok_and(|it| it.len() > 0);
        assert!(has_report, "{said}{summary}");
        let violations: Vec<String> =
            serde_json::from_value(self.report()["violations"].take()).unwrap();
        for readings in ["check_us", "control_us"] {
            assert_ne!(self.report()["judge"][readings]["count"], 0, "checks must be timed");
        }
        let slow = |name: &str| self.report()["judge"][name]["slow"].as_u64().unwrap();
        let are_few = slow("check_us") < 100 + 16 * slow("control_us");
        let may_be_the_host = |it: &String| {
            let is_a_reading = BY_THE_CLOCK.iter().any(|start| it.starts_with(start));
            (are_few && is_a_reading || it.starts_with("guaranteed-batch:"))
                && it.ends_with("the machine's own stops could explain that")
        };
        assert!(violations.iter().all(may_be_the_host), "{said}{summary}");
        assert_eq!(
            output.status.code(),
            Some(i32::from(!violations.is_empty())),
            "{said}{summary}"
        );
        said
    }
}

/// Reads the driver's progress until a line has `words` in it, and returns those so far.
fn read_until(driver: &mut Child, words: &str) -> Vec<String> {
    let mut lines = vec![];
    for line in BufReader::new(driver.stderr.as_mut().unwrap()).lines() {
        lines.push(line.unwrap());
        if lines.last().unwrap().contains(words) {
            return lines;
        }
    }
    panic!("the driver ended: {lines:?}");
}

#[test]
fn the_smoke_workload_keeps_every_promise_and_its_history_reads_back_every_receipt() {
    let bench = Bench::new();
    let report = bench.pass(&workload("smoke.json"));
    let count = |name: &str| report["answers"][name].as_u64().unwrap();
    assert_eq!((count("overturned"), count("final")), (15, count("acknowledged") - 15));
    assert_eq!(
        (&report["verdict_s"]["count"], &report["clearing_s"]["count"]),
        (&json!(15), &json!(5))
    );
    assert_eq!(report["refund_s"]["count"], 15);
    assert!(report["refund_s"]["p50"].as_f64() < report["verdict_s"]["p50"].as_f64());
    assert!(report["judge"]["term"].as_u64() > Some(1), "the leader was not paused");

    let history = fs::read_to_string(bench.path("history.jsonl")).unwrap();
    let history: Vec<Value> = history.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    let of_kind = |kind: &'static str| history.iter().filter(move |line| line["kind"] == kind);
    let end_us = of_kind("end").next().unwrap()["at_us"].as_u64();
    let receipt = |line: &Value| line["receipt"].to_string();
    let given: BTreeSet<_> = of_kind("purchase").chain(of_kind("backlog")).map(receipt).collect();
    let final_reads = of_kind("read").filter(|read| read["sent_us"].as_u64() > end_us);
    assert_eq!(given, final_reads.filter(|read| read["result"] == "found").map(receipt).collect());
}

#[test]
fn the_shipped_roles_keep_every_promise_through_a_restart_of_the_judge_and_of_a_cheater() {
    let bench = Bench::new();
    let faults = json!([
        { "at_s": 2, "do": "kill", "on": "storm_servers", "for_s": 0.2 },
        { "at_s": 4, "do": "kill", "on": "judges", "for_s": 1 },
    ]);
    let mut workload = smoke_with(json!({
        "servers": 3, "users": 10, "watchers": 2, "backlog": 10, "rate": [[2, 10]],
        "challenge_window_s": 600, "max_cutoff_s": 30, "limit_s": 120, "faults": faults,
    }));
    workload["storms"][0]["honest_challengers"] = 2.into();
    workload["storms"][0]["standby"] = true.into();
    bench.succeed(bench.load(&workload).arg("--shipped"));
    let report = bench.report();
    assert_eq!(report["answers"]["overturned"], 15);
    assert!(report["reconnect_s"]["count"].as_u64() >= Some(5), "{report}");
    assert!(report["shares"]["watcher-1"]["replays"].as_u64() > Some(0), "{report}");
}

#[test]
fn every_drawn_lie_falls_to_its_auditor_though_nobody_is_planned_to_challenge() {
    let faults = json!([{ "at_s": 1, "do": "kill", "on": "watchers", "for_s": 1 }]);
    let mut workload = smoke_with(json!({
        "servers": 3, "users": 10, "watchers": 2, "backlog": 10, "rate": [[2, 10]],
        "challenge_window_s": 1, "max_cutoff_s": 30, "limit_s": 120, "faults": faults,
        "audit_share": 1,
    }));
    workload["storms"][0]["honest_challengers"] = 0.into();
    workload["storms"][0]["false_challengers"] = 0.into();
    for flags in [&[][..], &["--shipped"]] {
        let bench = Bench::new();
        bench.succeed(bench.load(&workload).args(flags));
        let report = bench.report();
        let acknowledged = report["answers"]["acknowledged"].as_u64().unwrap();
        let audits = json!({
            "drawn": acknowledged, "passed": acknowledged - 15, "wrong": 15, "overturned": 15,
        });
        assert_eq!((&report["audits"], &report["verdict_s"]["count"]), (&audits, &json!(15)));
        assert!(report["gains"]["cheaters"].as_i64() < Some(0), "{report}");
    }
}

#[test]
fn a_backlog_takes_none_of_the_room_under_a_horizon() {
    let mut workload = smoke_with(json!({
        "backlog": 3000, "horizon_s": 1, "faults": [], "rate": [[1, 20]], "challenge_window_s": 60,
    }));
    workload["storms"][0]["challenge_s"] = json!([0, 2]);
    Bench::new().pass(&workload);
}

#[test]
fn watchers_pass_over_a_made_up_surge_and_still_catch_every_lie_among_conversations() {
    let mut workload = smoke_with(json!({
        "faults": [], "rate": [[1, 20]], "challenge_window_s": 60, "repeat_share": 0.5,
        "surge": { "rate": [[1, 100], [2, 200]], "made_up": true },
    }));
    workload["storms"][0]["challenge_s"] = json!([0, 2]);
    let report = Bench::new().pass(&workload);
    assert!(report["answers"]["acknowledged"].as_u64() > Some(500), "{report}");
}

#[test]
fn a_transfer_moves_the_lead_and_is_no_fault_that_could_excuse_anything() {
    let bench = Bench::new();
    let faults = json!([{ "at_s": 4.5, "do": "transfer", "on": "leader" }]);
    let workload = smoke_with(json!({ "faults": faults, "challenge_window_s": 60 }));
    bench.succeed(bench.load(&workload).args(["--mob-connections", "2"]));
    let report = bench.report();
    assert_eq!(report["transfers"], json!({ "tried": 1, "moved": 1 }));
    assert!(report["longest_freeze_s"].is_f64());
    let history = fs::read_to_string(bench.path("history.jsonl")).unwrap();
    let lines = |kind| history.matches(&format!(r#""kind":"{kind}""#)).count();
    assert_eq!((lines("transfer"), lines("fault")), (1, 0));
}

#[test]
fn every_promise_holds_while_tokens_are_pruned_and_replicas_come_back_on_any_disk() {
    let bench = Bench::new();
    // The backlog is pruned at 10 s, and later answers from then until the end.
    let faults = json!([
        { "at_s": 9, "do": "restore", "on": "followers", "for_s": 3 },
        { "at_s": 11, "do": "kill", "on": "followers", "for_s": 0.5 },
        { "at_s": 15, "do": "wipe", "on": "leader", "for_s": 0.5 },
    ]);
    // One more than the history has lines for.
    let changes = json!({ "backlog": 10_001, "faults": faults, "payments_per_s": 10 });
    let mut load = bench.load(&smoke_with(changes));
    let said = bench.succeed(load.args(["--retention", "100ms"]));
    assert!(said.contains("10001 answers have outlasted their tokens"), "{said}");
    let history = fs::read_to_string(bench.path("history.jsonl")).unwrap();
    assert!(history.contains(r#""kind":"payment""#));
}

#[test]
fn a_run_that_misses_its_limit_fails_and_its_verdicts_take_for_ever() {
    let bench = Bench::new();
    let output = bench.load(&smoke_with(json!({ "limit_s": 1 }))).output().unwrap();
    assert!(!output.status.success());
    let report = bench.report();
    assert!(report["violations"].to_string().contains("limit"), "{report}");
    assert_eq!(report["verdict_s"]["p50"], json!(f64::MAX));
}

#[test]
fn a_run_that_is_interrupted_fails_with_a_report_that_names_what_was_stuck() {
    let bench = Bench::new();
    let mut workload =
        smoke_with(json!({ "challenge_window_s": 3600, "limit_s": 3000, "faults": [] }));
    workload["storms"][0]["challenge_s"] = json!([2000, 2000]);
    let mut load = bench.load(&workload);
    let mut driver = load.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    read_until(&mut driver, "receipts");
    kill_process(Pid::from_child(&driver), Signal::TERM).unwrap();
    assert_eq!(driver.wait_with_output().unwrap().status.code(), Some(1));
    let violations = bench.report()["violations"].to_string();
    for words in [
        "it was interrupted;",
        "were unsettled, such as Storm",
        "before every answer was read back",
    ] {
        assert!(violations.contains(words), "{violations}");
    }
}

#[test]
fn a_run_in_which_log_time_freezes_for_too_long_fails() {
    let bench = Bench::new();
    // No new leader is elected so soon.
    let faults = json!([{ "at_s": 0.5, "do": "pause", "on": "leader", "for_s": 2 }]);
    let workload = smoke_with(json!({
        "faults": faults, "storms": [], "rate": [[3, 10]], "challenge_window_s": 60, "max_freeze_s": 1,
    }));
    assert!(!bench.load(&workload).output().unwrap().status.success());
    let report = bench.report();
    assert!(report["violations"].to_string().contains("freeze: log time"), "{report}");
}

#[test]
#[cfg(target_os = "linux")]
fn no_process_outlives_a_driver_that_is_killed_outright_not_even_a_paused_one() {
    let bench = Bench::new();
    let faults = json!([{ "at_s": 0, "do": "pause", "on": "judges", "for_s": 20 }]);
    let mut load = bench.load(&smoke_with(json!({ "faults": faults })));
    let mut driver = load.stderr(Stdio::piped()).spawn().unwrap();
    read_until(&mut driver, "fault");
    let running_here = || {
        let processes = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().path());
        let here = bench.dir.path().canonicalize().ok();
        processes.filter(|process| fs::read_link(process.join("cwd")).ok() == here).count()
    };
    assert!(running_here() > 10);
    driver.kill().unwrap();
    driver.wait().unwrap();
    let all_gone = (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        running_here() == 0
    });
    assert!(all_gone);
}

#[test]
fn a_running_judge_can_be_driven_with_shares_that_are_started_by_hand() {
    let bench = Bench::new();
    let mut workload =
        smoke_with(json!({ "faults": [], "rate": [[1, 20]], "challenge_window_s": 60 }));
    workload["storms"][0]["challenge_s"] = json!([0, 2]);
    let (challenge_window_ms, response_window_ms, allowance_ms) = (60_000, 2000, 3000);
    let settings = GameParams {
        challenge_window_ms,
        response_window_ms,
        allowance_ms,
        ..GameParams::default()
    };
    let keys = bench.path("judge");
    let _judge = LocalJudge::start(&keys, settings, Economics::default()).unwrap();

    let mut load = bench.load(&workload);
    load.arg("--cluster").arg(Founding::cluster_path(&keys));
    load.arg("--operator").arg(Founding::operator_path(&keys));
    load.args("--listen 127.0.0.1:0 --user-shares 2 --watcher-shares 2".split(' '));
    let mut driver = load.stderr(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let start = |line: &String| {
        let command = line.split_once("waiting for: tollgate ")?.1.replace("HOST", "127.0.0.1");
        Some(bench.tollgate().args(command.split(' ')).spawn().unwrap())
    };
    let shares: Vec<_> =
        read_until(&mut driver, "challengers-0").iter().filter_map(start).collect();
    assert_eq!(shares.len(), 7);
    bench.assert_promises_kept(driver.wait_with_output().unwrap());
    assert_eq!(bench.report()["answers"]["overturned"], 15);
    assert!(shares.into_iter().all(|mut share| share.wait().unwrap().success()));
}

#[test]
#[ignore = "half a minute of waiting for deadlines"]
fn every_lie_is_overturned_against_every_play() {
    Bench::new().pass(&workload("every-play.json"));
}

#[test]
#[ignore = "a minute of faults"]
fn every_promise_holds_through_every_kind_of_fault() {
    Bench::new().pass(&workload("every-fault.json"));
}

#[test]
fn every_right_answer_of_a_besieged_server_that_is_lost_for_good_becomes_final() {
    let bench = Bench::new();
    // Watchers would otherwise cover for a standby that fails.
    bench.succeed(bench.load(&workload("lost-server.json")).arg("--no-volunteers"));
    let report = bench.report();
    let count = |name: &str| report["answers"][name].as_u64().unwrap();
    assert_eq!(count("overturned"), count("wrong"));
    assert_eq!(count("final") + count("wrong"), count("acknowledged"));
    let history = fs::read_to_string(bench.path("history.jsonl")).unwrap();
    let is_standbys_move = |line: &str| {
        line.contains(r#""client":"standby-0""#) && line.contains(r#""outcome":"backed""#)
    };
    assert!(history.lines().any(is_standbys_move));
    let checked = bench.tollgate().args(["check", "history.jsonl"]).output().unwrap();
    let violations = report["violations"].to_string();
    let is_broken =
        violations.contains("check-readings") || violations.contains("guaranteed-batch");
    assert_eq!(
        checked.status.success(),
        !is_broken,
        "{}",
        String::from_utf8_lossy(&checked.stdout)
    );
}

/// `orphaned.json` with a tenth of its answers, and a shorter window.
fn few_orphans() -> Value {
    let mut orphaned = workload("orphaned.json");
    orphaned["rate"] = json!([[1, 20], [1, 0]]);
    orphaned["challenge_window_s"] = 12.into();
    for (storm, answers) in [30, 6].into_iter().enumerate() {
        orphaned["storms"][storm]["answers"] = answers.into();
        orphaned["storms"][storm]["buy_s"] = json!([0, 0.5]);
        orphaned["storms"][storm]["challenge_s"] = json!([3, 6]);
        orphaned["faults"][storm]["at_s"] = 4.into();
    }
    orphaned
}

#[test]
fn watchers_save_every_right_answer_of_a_lost_server_that_has_no_standby() {
    for flags in [&[][..], &["--shipped"]] {
        let bench = Bench::new();
        bench.succeed(bench.load(&few_orphans()).args(flags));
        let report = bench.report();
        let count = |name: &str| report["answers"][name].as_u64().unwrap();
        assert_eq!((count("overturned"), count("final")), (3, count("acknowledged") - 3));
    }
}

#[test]
fn both_the_driver_and_the_history_check_fail_a_run_whose_watchers_let_right_answers_fall() {
    let bench = Bench::new();
    let output = bench.load(&few_orphans()).arg("--no-volunteers").output().unwrap();
    assert!(!output.status.success());
    let violations: Vec<String> =
        serde_json::from_value(bench.report()["violations"].take()).unwrap();
    for finder in ["wrong verdict:", "right-stands:"] {
        let is_found = |it: &String| it.starts_with(finder) && it.ends_with("a watcher was up");
        assert!(violations.iter().any(is_found), "{violations:?}");
    }
}

#[test]
fn a_viewer_of_the_explorer_is_served_during_a_run() {
    let bench = Bench::new();
    let said = bench.succeed(bench.load(&workload("smoke.json")).arg("--explorer"));
    assert!(said.contains("the explorer served") && !said.contains("served 0 "), "{said}");
}

#[test]
fn false_volunteers_false_seats_and_varied_dissections_save_no_lie() {
    let mut workload = smoke_with(json!({
        "rate": [[2, 10]], "backlog": 10, "max_cutoff_s": 6, "limit_s": 120, "faults": [],
        "audit_share": 0.01,
    }));
    let storm = &mut workload["storms"][0];
    storm["server_play"] = json!(["silent"]);
    storm["false_challengers"] = 3.into();
    storm["false_play"] = json!(["vary"]);
    storm["accomplices"] = json!([
        { "volunteer": "throw" }, { "volunteer": "last_moment" },
        { "seat": "late" }, { "seat": "falsely" },
    ]);
    let bench = Bench::new();
    bench.pass(&workload);
    let history = fs::read_to_string(bench.path("history.jsonl")).unwrap();
    let sent = Vec::from_iter(history.lines().filter(|line| line.contains(r#""accomplices-0""#)));
    for deed in [r#""volunteer""#, r#""move""#, r#""report""#] {
        assert!(sent.iter().any(|line| line.contains(deed)), "no accomplice sent a {deed}");
    }
}
