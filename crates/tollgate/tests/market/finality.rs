//! Finality waits for the only watcher, on a running cluster.

use rustix::process::Signal;
use serde_json::Value;
use tollgate_client::Client;
use tollgate_devnet::Layout;
use tollgate_protocol::Speed;
use tollgate_wire::{Cluster, Founding, read_key};

use crate::local::{Local, eventually, get, signal};
use crate::monitoring::level;

const WATCHER: &str = "watcher-0";
const FLAGS: &str = "--cheaters 1 --challenge-window 4s --allowance 10m --horizon 10m";

fn read(local: &Local, id: &str) -> Value {
    let url = format!("{}/v1/answers/{id}", local.node("judge-0").http);
    let (_, body) = eventually("the judge answers", || get(&url).filter(|it| it.0 == 200));
    serde_json::from_str(&body).unwrap()
}

/// What was sold while the watcher was away.
struct Unwatched {
    lies: Vec<String>,
    truth: String,
}

impl Unwatched {
    /// Buys 40 lies and a right answer, and waits until all their windows have closed.
    fn buy(local: &Local) -> Self {
        let lies = Vec::from_iter((0..40).map(|_| local.buy("cheater-0")));
        let truth = local.buy("server-0");
        eventually("the last window has closed", || {
            let answer = read(local, &truth);
            (answer["log_time_ms"].as_u64() > answer["window_closes_at_ms"].as_u64()).then_some(())
        });
        for id in lies.iter().chain([&truth]) {
            assert_eq!(read(local, id)["status"], "pending");
        }
        Self { lies, truth }
    }

    fn assert_rightly_settled(&self, local: &Local) {
        for id in &self.lies {
            assert_eq!(local.settled(id)["status"], "overturned");
        }
        assert_eq!(local.settled(&self.truth)["status"], "final");
        assert_eq!(level(local, WATCHER, "watcher_missed_total"), 0.0);
    }
}

#[test]
fn every_lie_falls_though_the_only_watcher_is_paused_for_longer_than_the_window() {
    let dir = tempfile::tempdir().unwrap();
    let local = Local::up(dir.path(), FLAGS);
    signal(local.node(WATCHER).pid, Signal::STOP);
    let unwatched = Unwatched::buy(&local);
    signal(local.node(WATCHER).pid, Signal::CONT);
    unwatched.assert_rightly_settled(&local);
}

#[test]
fn every_lie_falls_though_the_only_watcher_returns_after_the_window_with_an_empty_disk() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), FLAGS);
    local.wipe(WATCHER);
    let unwatched = Unwatched::buy(&local);
    local.restart(WATCHER, &[]);
    unwatched.assert_rightly_settled(&local);
}

#[test]
fn every_lie_falls_though_the_only_watcher_is_stopped_in_good_order_for_longer_than_the_window() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), FLAGS);
    signal(local.node(WATCHER).pid, Signal::TERM);
    let alive = format!("{}/livez", local.node(WATCHER).http);
    eventually("it has stopped", || get(&alive).is_none().then_some(()));
    let unwatched = Unwatched::buy(&local);
    local.restart(WATCHER, &[]);
    unwatched.assert_rightly_settled(&local);
}

/// A watcher that is slower than it has declared takes no audits, which must not let the lies through.
#[test]
fn every_lie_falls_though_the_only_watcher_returns_after_the_window_on_a_slower_machine() {
    let dir = tempfile::tempdir().unwrap();
    let mut local = Local::up(dir.path(), &format!("{FLAGS} --audit-share 0.5"));
    local.kill(WATCHER);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&Cluster::read(&Founding::cluster_path(local.dir)).unwrap());
        let watcher = client.party(read_key(&Layout::key_path(local.dir, WATCHER)).unwrap());
        watcher.declare(Speed::new(u64::MAX)).await.unwrap();
    });
    let unwatched = Unwatched::buy(&local);
    // The open games of its audits keep it from declaring a lower speed.
    signal(local.node("cheater-0").pid, Signal::STOP);
    local.restart(WATCHER, &[]);
    signal(local.node("cheater-0").pid, Signal::CONT);
    unwatched.assert_rightly_settled(&local);
}
