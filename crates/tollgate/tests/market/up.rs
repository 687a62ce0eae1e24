//! Starting, stopping and resuming a local cluster.

use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::Value;
use tollgate_devnet::Layout;

use crate::local::{Local, eventually, get, is_listening, signal, tollgate};

#[test]
fn a_cluster_is_ready_when_it_says_so_and_resumes_with_its_answers_and_its_api_key() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), "--servers 2 --cheaters 1 --challenge-window 7d");
    let first = local.roster.clone();
    let roles: Vec<_> = first.nodes.iter().map(|node| node.role.to_string()).collect();
    assert_eq!(
        roles.join(" "),
        "judge judge judge judge judge mirror server server cheater watcher gateway"
    );
    for node in &first.nodes {
        for probe in ["livez", "readyz", "metrics"] {
            assert_eq!(get(&format!("{}/{probe}", node.http)).unwrap().0, 200, "{}", node.name);
        }
    }
    let id = local.buy("server-1");
    let balance = local.json("balance");
    let refusal =
        |flags| String::from_utf8(tollgate(dir.path(), flags).output().unwrap().stderr).unwrap();
    assert!(refusal("up --port 0").contains("running already"));
    drop(local);
    assert!(!first.nodes.iter().any(is_listening));

    assert!(refusal("up --port 0 --challenge-window 1s").contains("other windows"));
    let local = Local::up(dir.path(), "");
    assert_eq!(
        (&local.roster.api_key, local.roster.nodes.len()),
        (&first.api_key, first.nodes.len())
    );
    assert_eq!(local.json(&format!("answer {id}"))["status"], "pending");
    assert_eq!(local.json("balance"), balance);
    assert_eq!(local.chat("server-1")["provider"], "server-1");
}

#[test]
fn a_cluster_that_is_stopped_the_moment_it_is_ready_leaves_no_roster() {
    let dir = tempfile::tempdir().unwrap();
    let roster = Layout::roster_path(dir.path());
    let mut up = tollgate(dir.path(), "up --port 0 --servers 0 --watchers 0");
    let mut up = up.stdout(Stdio::null()).spawn().unwrap();
    // The moment lasts for one flush of the folder, so a look every few milliseconds would miss it.
    while !roster.exists() {
        assert_eq!(up.try_wait().unwrap(), None);
        std::thread::yield_now();
    }
    signal(up.id(), Signal::TERM);
    assert_eq!((up.wait().unwrap().code(), roster.exists()), (Some(0), false));
}

#[test]
fn a_cluster_that_was_founded_for_other_hosts_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    assert!(tollgate(dir.path(), "operator init a b c d e").output().unwrap().status.success());
    let cluster_file = || std::fs::read(dir.path().join("cluster.toml")).unwrap();
    let before = cluster_file();
    let refusal = tollgate(dir.path(), "demo --model tiny").output().unwrap().stderr;
    assert_eq!(cluster_file(), before);
    assert!(String::from_utf8(refusal).unwrap().contains("did not make"));
}

/// The kernel ends it at the first file that is larger than so many blocks.
#[test]
fn a_first_start_that_is_ended_among_its_writes_can_be_made_again() {
    let dir = tempfile::tempdir().unwrap();
    for blocks in [0, 1] {
        let script =
            format!("ulimit -c 0; ulimit -f {blocks}; exec \"$0\" up --port 0 --dir \"$1\"");
        let mut up = Command::new("sh");
        up.args(["-c", &script, env!("CARGO_BIN_EXE_tollgate")]).arg(dir.path());
        assert_eq!(up.output().unwrap().status.signal(), Some(Signal::XFSZ.as_raw()));
    }
    assert!(dir.path().join("operator.key").exists());
    assert_eq!(Local::up(dir.path(), "").chat("server-0")["provider"], "server-0");
}

#[test]
fn a_key_that_up_did_not_make_is_left_alone_however_often_it_is_run() {
    let dir = tempfile::tempdir().unwrap();
    let key = dir.path().join("operator.key");
    std::fs::write(&key, "precious").unwrap();
    for _ in 0..2 {
        assert!(!tollgate(dir.path(), "up --port 0").output().unwrap().status.success());
    }
    assert_eq!(std::fs::read(key).unwrap(), b"precious");
}

#[test]
fn a_model_that_cannot_be_had_leaves_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    assert!(!tollgate(dir.path(), "up --port 0 --model none").output().unwrap().status.success());
    assert_eq!(dir.path().read_dir().unwrap().count(), 0);
}

#[test]
fn the_demo_goes_on_when_its_reader_has_gone() {
    let (dir, (reader, writer)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    drop(reader);
    let local = Local::start(dir.path(), tollgate(dir.path(), "demo --model tiny").stdout(writer));
    assert_eq!(local.chat("server-0")["provider"], "server-0");
}

#[test]
fn no_node_outlives_a_parent_that_is_killed_not_even_a_paused_one() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "");
    signal(local.node("judge-3").pid, Signal::STOP);
    local.up.kill().unwrap();
    local.up.wait().unwrap();
    eventually("all are gone", || (!local.roster.nodes.iter().any(is_listening)).then_some(()));
}

#[test]
fn the_demo_shows_one_answer_final_and_one_overturned_and_stays_up() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = tollgate(dir.path(), "demo --model tiny --json");
    let mut local = Local::start(dir.path(), demo.stdout(Stdio::piped()));
    let line = BufReader::new(local.up.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let summary: Value = serde_json::from_str(&line).unwrap();
    assert_eq!(
        [&summary["honest"]["status"], &summary["cheater"]["status"]],
        ["final", "overturned"]
    );
    assert_eq!(local.chat("server-0")["provider"], "server-0");
}

/// A copy of a disk may be of any age, so its replicas wait for the operator.
#[test]
fn up_on_a_copy_of_a_market_says_what_its_replicas_wait_for() {
    let dir = tempfile::tempdir().unwrap();
    let [market, copy, said] = ["market", "copy", "said"].map(|name| dir.path().join(name));
    drop(Local::up(&market, "--servers 0 --watchers 0"));
    let copied = Command::new("cp").arg("-a").args([&market, &copy]).status();
    assert!(copied.unwrap().success());
    let mut up = tollgate(&copy, "up --port 0");
    let mut up = up.stderr(std::fs::File::create(&said).unwrap()).spawn().unwrap();
    let said = eventually("it has said something", || {
        std::fs::read_to_string(&said).ok().filter(|said| said.ends_with('\n'))
    });
    up.kill().and_then(|()| up.wait()).unwrap();
    assert!(said.starts_with("waiting for judge-0") && said.contains("salvage"), "{said}");
}

#[test]
fn a_cluster_resumes_whichever_of_its_parties_the_operator_has_kept_from_working() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "");
    let key = |name| tollgate_wire::read_key(&Layout::key_path(dir.path(), name)).unwrap().key();
    let mut resume_after = |decision: &str| {
        local.json(&format!("operator {decision}"));
        signal(local.up.id(), Signal::TERM);
        local.up.wait().unwrap();
        local = Local::up(dir.path(), "");
    };
    resume_after("retire tiny");
    resume_after("retire tiny --undo");
    resume_after(&format!("admit {} --remove", key("watcher-0")));
    assert_eq!(local.chat("server-0")["provider"], "server-0");
}
