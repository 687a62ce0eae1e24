//! The metrics, the alerts and the dashboard, as Prometheus sees them.

use std::fs::{self, File};
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tollgate_devnet::Ports;

use crate::by_hand::Hand;
use crate::local::{Local, eventually, get, signal};
use crate::newcomers::join;
use crate::source;
use crate::standbys::stand_by;

fn promtool(arguments: &str) -> Command {
    let mut command = Command::new("promtool");
    command.args(arguments.split(' ')).current_dir(source("deploy"));
    command
}

fn assert_passes(command: &mut Command) {
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}: {said}");
}

fn metrics(local: &Local, node: &str) -> String {
    get(&format!("{}/metrics", local.node(node).http)).unwrap().1
}

/// Each query of the dashboard as a recording rule, which `promtool` can check.
fn dashboard_as_rules() -> String {
    let dashboard = fs::read(source("deploy/dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_slice(&dashboard).unwrap();
    let charts = dashboard["panels"].as_array().unwrap().iter().filter(|it| it["type"] != "row");
    let rules = Vec::from_iter(charts.map(|chart| {
        json!({"record": format!("panel_{}", chart["id"]), "expr": chart["targets"][0]["expr"]})
    }));
    assert!(!rules.is_empty());
    json!({"groups": [{"name": "dashboard", "rules": rules}]}).to_string()
}

pub fn level(local: &Local, node: &str, name: &str) -> f64 {
    let (metrics, start) = (metrics(local, node), format!("tollgate_{name} "));
    metrics.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
}

#[test]
fn promtool_accepts_every_roles_metrics_and_the_alerts_and_the_dashboard_use_no_others() {
    if promtool("--version").output().is_err() {
        return crate::skip("promtool is missing; it is in Debian's package prometheus");
    }
    assert_passes(&mut promtool("check rules alerts.yml"));
    assert_passes(&mut promtool("test rules alerts.test.yml"));

    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let local = Local::up(dir.path(), "--servers 1 --watchers 1");
    local.chat("server-0");
    join(dir.path(), "standby.key");
    let mut standby = stand_by(dir.path(), &mut ports, "server-0");
    standby.wait_until("not named");
    let standby = get(&format!("http://{}/metrics", standby.http)).unwrap().1;
    let (scrape, mut all) = (dir.path().join("scrape"), String::new());
    for metrics in local.roster.nodes.iter().map(|it| metrics(&local, &it.name)).chain([standby]) {
        fs::write(&scrape, &metrics).unwrap();
        assert_passes(promtool("check metrics").stdin(File::open(&scrape).unwrap()));
        all += &metrics;
    }
    let queries = dir.path().join("dashboard.yml");
    fs::write(&queries, dashboard_as_rules()).unwrap();
    assert_passes(promtool("check rules").arg(&queries));
    let used = fs::read_to_string(source("deploy/alerts.yml")).unwrap() + &dashboard_as_rules();
    let words = used.split(|c: char| !c.is_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("tollgate_")) {
        let name = name.trim_end_matches("_bucket");
        assert!(all.contains(&format!("# TYPE {name} ")), "no role publishes {name}");
    }
}

#[test]
fn a_server_that_is_late_with_a_move_shows_its_allowance_spent() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0 --response-window 1s --allowance 1h");
    let server = |name| level(&local, "server-0", name);
    assert_eq!((server("allowance_seconds"), server("deadline_seconds")), (3600.0, f64::INFINITY));

    let id = local.buy("server-0");
    signal(local.node("server-0").pid, Signal::STOP);
    let game = Hand::join(&local).challenge(&id);
    let log_time = || level(&local, "judge-0", "judge_log_time_seconds");
    let late = log_time() + 3.0;
    eventually("the server is late", || (log_time() > late).then_some(()));
    signal(local.node("server-0").pid, Signal::CONT);
    game.wait_for_turn();
    eventually("it shows", || (server("allowance_seconds") < 3600.0).then_some(()));
    assert!(server("locked_stake_credits") > 0.0);
}

#[test]
fn a_server_that_sits_on_a_move_shows_its_deadline_coming() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--servers 0 --cheaters 1 --response-window 1h");
    local.wipe("cheater-0");
    local.restart("cheater-0", &["--play", "last_moment"]);
    local.chat("cheater-0");
    let left = || level(&local, "cheater-0", "deadline_seconds");
    let first = eventually("it owes a move", || Some(left()).filter(|it| it.is_finite()));
    eventually("the deadline draws nearer", || (left() < first).then_some(()));
}

#[test]
fn a_watcher_that_is_late_with_a_report_shows_its_seats_allowance_spent() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--challenge-window 2s --allowance 1h");
    eventually("it has a seat", || {
        (level(&local, "watcher-0", "watcher_seated") == 1.0).then_some(())
    });
    local.kill("watcher-0");
    let log_time = |local: &Local| level(local, "judge-0", "judge_log_time_seconds");
    let late = log_time(&local) + 6.0;
    eventually("its report is late", || (log_time(&local) > late).then_some(()));
    local.restart("watcher-0", &[]);
    let allowance = || level(&local, "watcher-0", "allowance_seconds");
    eventually("it shows", || (allowance() < 3597.0).then_some(()));
}

#[test]
fn the_first_scrape_after_a_quiet_spell_shows_the_account_as_it_is() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--watchers 0 --challenge-window 1h");
    // What is tested is the age of a reading. The start asks for readings for up to 10 s, and each is fresh for 5.
    let quiet_spell = || std::thread::sleep(std::time::Duration::from_secs(11));
    quiet_spell();
    local.json("ask Hello --max-tokens 2");
    quiet_spell();
    assert_eq!(level(&local, "server-0", "pending_answers"), 1.0);
}

#[test]
fn the_program_the_status_and_every_roles_metrics_name_the_release() {
    let (dir, release) = (tempfile::tempdir().unwrap(), env!("CARGO_PKG_VERSION"));
    let local = Local::up(dir.path(), "--servers 1 --watchers 1");
    let printed = |command| String::from_utf8(local.run(command).stdout).unwrap();
    assert_eq!(printed("--version"), format!("tollgate {release}\n"));
    assert_eq!(printed("operator status").matches(&format!("  {release}  ")).count(), 5);
    for node in &local.roster.nodes {
        let line = format!("tollgate_build_info{{version=\"{release}\"}} 1");
        assert!(metrics(&local, &node.name).contains(&line), "{}", node.name);
    }
}
