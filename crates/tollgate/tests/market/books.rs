//! A gateway's books, through new addresses, lost disks and a restored judge.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tollgate_devnet::{Ports, Supervisor};

use crate::local::{Local, eventually, get, signal, tollgate};
use crate::restores::{back_up, restore};

/// The ids that the API key lists, and what it has spent.
fn books(local: &Local) -> (Vec<Value>, Value) {
    let list = local.api("answers", None);
    let ids = list["data"].as_array().unwrap().iter().map(|answer| answer["id"].clone());
    (ids.collect(), local.api("usage", None)["spent"].take())
}

fn books_of(answer: &Value) -> (Vec<Value>, Value) {
    (vec![answer["id"].clone()], answer["receipt"]["price"].clone())
}

#[test]
fn purchases_outlast_a_restart_on_other_ports_with_no_cache_and_an_emptied_data_directory() {
    let (dir, cache) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let up = || {
        let mut up = tollgate(dir.path(), "up --port 0 --watchers 0");
        Local::start(dir.path(), up.env("TOLLGATE_CACHE", cache.path()).stdout(Stdio::null()))
    };
    let mut local = up();
    let answer = local.chat("server-0");
    assert_eq!(books(&local), books_of(&answer));
    local.wipe("gateway");
    drop(local);
    fs::remove_dir_all(cache.path()).unwrap();

    let local = up();
    assert_eq!(books(&local), books_of(&answer));
    let content = local.api(&format!("answers/{}/content", answer["id"].as_str().unwrap()), None);
    assert_eq!(content["tokens"], answer["receipt"]["tokens"]);
}

#[test]
fn an_answer_that_a_restore_has_undone_is_neither_listed_nor_counted() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let kept = local.chat("server-0");
    let backup = back_up(&local);
    let undone = local.buy("server-0");
    assert_eq!(books(&local).0, [json!(undone), kept["id"].clone()]);
    local.kill("gateway");
    // With its outbox, it could claim the order again.
    local.wipe("server-0");
    restore(&mut local, &backup);
    ["server-0", "gateway"].into_iter().for_each(|party| local.restart(party, &[]));
    eventually("the books agree", || (books(&local) == books_of(&kept)).then_some(()));
    assert_eq!(
        local.api("usage", None)["held"],
        0,
        "an order that is void holds a part of a limit"
    );
}

#[test]
fn a_gateway_that_is_stopped_leaves_its_log_in_one_file() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    local.kill("gateway");
    for _ in 0..8 {
        let mut gateway = Supervisor::new(dir.path().join("logs")).unwrap();
        gateway.start(local.node("gateway").clone()).unwrap();
        gateway.wait_ready(Duration::from_secs(300)).unwrap();
        local.chat("server-0");
        signal(gateway.nodes().next().unwrap().pid, Signal::TERM);
        eventually("it has ended", || gateway.reap().pop());
        let mut files = dir.path().join("books").read_dir().unwrap().map(|it| it.unwrap().path());
        assert_eq!(files.find(|it| it.extension().is_some_and(|it| it == "sqlite-wal")), None);
    }
}

/// A gateway with a home of its own, which is killed when this is dropped.
pub struct ByHand(Child);

impl ByHand {
    /// Starts one at the address `api`, and points `local` at it.
    pub fn start(local: &mut Local, api: &str, flags: &[&str]) -> Self {
        let mut ports = Ports::starting_at(0).unwrap();
        let http = ports.take().unwrap().to_string();
        let gateway = Command::new(env!("CARGO_BIN_EXE_tollgate"))
            .args(["gateway", "--cluster", "cluster.toml", "--api-keys", "api-keys.json"])
            .args(["--model", "tiny", "--listen", api, "--http", &http])
            .args(flags)
            .env_clear()
            .env("HOME", local.dir.join("home"))
            .current_dir(local.dir)
            .stderr(Stdio::null())
            .spawn();
        let gateway = Self(gateway.unwrap());
        eventually("it is ready", || {
            get(&format!("http://{http}/readyz")).filter(|it| it.0 == 200)
        });
        local.roster.gateway = format!("http://{api}/v1");
        gateway
    }
}

impl Drop for ByHand {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
fn a_new_data_directory_gets_the_default_books_only_for_the_gateway_that_kept_them() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let mut ports = Ports::starting_at(0).unwrap();
    let [own, other] = [(); 2].map(|()| ports.take().unwrap().to_string());
    let first = ByHand::start(&mut local, &own, &[]);
    let answer = local.chat("server-0");
    assert_eq!(books(&local), books_of(&answer));

    let second = ByHand::start(&mut local, &other, &["--data", "second"]);
    assert_eq!(books(&local), (vec![], json!(0)));

    drop((first, second));
    let _peer = ByHand::start(&mut local, &other, &[]);
    let _moved = ByHand::start(&mut local, &own, &["--data", "moved"]);
    assert_eq!(books(&local), books_of(&answer));
}

#[test]
fn a_running_gateways_books_are_backed_up_and_restored() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), "--watchers 0");
    let succeeds = |verb: &str, data: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        command.args(["books", verb, "--data", data, "backup"]).current_dir(dir.path());
        command.output().unwrap().status.success()
    };
    let answer = local.chat("server-0");
    assert_eq!(books(&local), books_of(&answer));
    assert!(succeeds("backup", "books"));
    assert!(!succeeds("backup", "logs"), "a directory with no books has replaced the backup");
    local.kill("gateway");
    assert!(!succeeds("restore", "books"), "it has replaced the books");
    fs::remove_dir_all(dir.path().join("books")).unwrap();
    assert!(succeeds("restore", "books"));
    local.restart("gateway", &[]);
    assert_eq!(books(&local), books_of(&answer));
}
