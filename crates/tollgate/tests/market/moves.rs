//! The replicas move to new addresses, and nobody tells the parties.

use std::fs;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Instant;

use serde_json::Value;
use tollgate_devnet::{Layout, Node, Ports, Roster};
use tollgate_wire::{Cluster, Founding};

use crate::by_hand::Hand;
use crate::explorer::shown;
use crate::failover::Raise;
use crate::games::verdict;
use crate::local::{Local, chat, eventually, get, tollgate};
use crate::monitoring::level;

const PARTIES: [&str; 5] = ["server-0", "cheater-0", "watcher-0", "gateway", "gateway-1"];
const CLOCKS: &str = "--challenge-window 15s --response-window 2s --allowance 10s";
const RIGHT_ANSWERS_PER_LIE: usize = 4;
const LIES_BETWEEN_MOVES: usize = 4;

/// What stands for the machine of the party called `name`.
fn home(local: &Local, name: &str) -> PathBuf {
    local.dir.join("homes").join(name)
}

fn copy_cluster_file(local: &Local, name: &str) {
    let home = home(local, name);
    fs::create_dir_all(&home).unwrap();
    fs::copy(Founding::cluster_path(local.dir), Founding::cluster_path(&home)).unwrap();
}

fn node_mut<'a>(local: &'a mut Local, name: &str) -> &'a mut Node {
    local.roster.nodes.iter_mut().find(|node| node.name == name).unwrap()
}

/// Starts a node that is dead, and waits for it alone: others may be paused.
fn start(local: &mut Local, name: &str) {
    let node = local.node(name).clone();
    let readyz = format!("{}/readyz", node.http);
    local.restarted.start(node).unwrap();
    eventually(&format!("{name} is ready"), || get(&readyz).filter(|(status, _)| *status == 200));
}

/// Gives every role, and the user's commands, a machine of its own.
fn disperse(local: &mut Local, ports: &mut Ports) {
    let [http, api] = [(); 2].map(|()| ports.take().unwrap());
    let name = "gateway-1".to_owned();
    let mut second = Node { name, http: format!("http://{http}"), ..local.node("gateway").clone() };
    second.change_flag("http", http);
    second.change_flag("listen", api);
    local.roster.nodes.push(second);
    start(local, "gateway-1");
    PARTIES.iter().for_each(|party| rehouse(local, party));
    rehouse(local, "mirror-0");
    copy_cluster_file(local, "user");
}

/// Starts a party again with a cluster file and a cache that no other process writes to.
fn rehouse(local: &mut Local, name: &str) {
    copy_cluster_file(local, name);
    let home = home(local, name);
    local.kill(name);
    let node = node_mut(local, name);
    node.change_flag("cluster", Founding::cluster_path(&home).display());
    let cache = format!("TOLLGATE_CACHE={}", home.join("cache").display());
    node.argv.splice(..0, ["env".to_owned(), cache]);
    start(local, name);
}

/// Follows the operator's guide, but for its last step: no party is given the new file.
fn move_replica(local: &mut Local, ports: &mut Ports, replica: usize) {
    let name = format!("judge-{replica}");
    local.wipe(&name);
    local.json(&format!("operator replace {replica} --at {}", ports.take_run(3).unwrap()));
    let cluster = Cluster::read(&Founding::cluster_path(local.dir)).unwrap();
    node_mut(local, &name).http = format!("http://{}", cluster.replicas[replica].http);
    start(local, &name);
    local.json("operator wait");
}

/// Runs a command that ends at once, on a machine whose cluster file is as old as the cluster.
fn balance_is_readable(local: &Local) -> bool {
    let (home, key) = (home(local, "user"), Layout::key_path(local.dir, "user"));
    let mut command = tollgate(&home, &format!("balance --key {}", key.display()));
    command.env("TOLLGATE_CACHE", home.join("cache")).output().unwrap().status.success()
}

fn reaches_all_five(local: &Local, party: &str) {
    let reaches = || (level(local, party, "replicas_reached") == 5.0).then_some(());
    eventually(&format!("{party} reaches all five replicas"), reaches);
}

/// The explorer shows only what the mirror has heard from three replicas.
fn mirror_keeps_up(local: &Local) {
    shown(local, &format!("answers/{}", local.buy("server-0")), |_| true);
}

/// Buys right answers and wrong ones, one after another.
#[derive(Default)]
struct Shopper {
    right: Mutex<Vec<Value>>,
    wrong: Mutex<Vec<Value>>,
    is_done: AtomicBool,
}

impl Shopper {
    fn shop(&self, roster: &Roster) {
        while !self.is_done.load(SeqCst) {
            for _ in 0..RIGHT_ANSWERS_PER_LIE {
                let reply = chat(roster, "server-0");
                self.right.lock().unwrap().push(reply);
            }
            // Its last lie's game is under way, and a server that has owed a move for a second sells nothing.
            let reply = eventually("the cheater has made its moves", || {
                let reply = chat(roster, "cheater-0");
                let refusal = reply["error"]["message"].as_str().unwrap_or_default();
                (!refusal.contains("is defending disputed answers")).then_some(reply)
            });
            self.wrong.lock().unwrap().push(reply);
        }
    }

    fn carries_on(&self) {
        let lies = || self.wrong.lock().unwrap().len();
        let enough = lies() + LIES_BETWEEN_MOVES;
        eventually("more answers are bought", || (lies() >= enough).then_some(()));
    }

    /// Checks that every purchase succeeded, and that every answer ended as it deserved to.
    fn audit(self, local: &Local) {
        for (replies, status) in [(self.right, "final"), (self.wrong, "overturned")] {
            let replies = replies.into_inner().unwrap();
            for reply in &replies {
                let answer =
                    local.settled(reply["id"].as_str().unwrap_or_else(|| panic!("{reply}")));
                assert_eq!(answer["status"], status, "{answer}");
                let mut games = answer["games"].as_array().unwrap().iter();
                assert!(games.all(|game| game["by"] == "step"), "{answer}");
            }
            println!("{} answers are {status}", replies.len());
        }
    }
}

#[test]
fn all_five_replicas_move_under_load_and_no_party_is_touched_or_forfeits() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let mut local = Local::up(dir.path(), &format!("--cheaters 1 {CLOCKS}"));
    disperse(&mut local, &mut ports);
    let (roster, shopper) = (local.roster.clone(), Shopper::default());
    let mut contested = vec![];
    std::thread::scope(|scope| {
        scope.spawn(|| shopper.shop(&roster));
        let _stop_shopping = Raise(&shopper.is_done);
        for replica in 0..5 {
            shopper.carries_on();
            let mut game = Hand::join(&local).challenge(&local.buy("server-0"));
            let pending_move = game.wait_for_turn();
            game.make_move(&pending_move);
            let started = Instant::now();
            move_replica(&mut local, &mut ports, replica);
            println!("replica {replica} moved in {:.2?}", started.elapsed());
            contested.push(game.id.to_string());
            game.play_out();
        }
        assert_eq!(verdict(&local.settled(&contested[4])), ["final", "server", "step"]);
        contested.push(local.buy("server-0"));
        Hand::join(&local).challenge(&contested[5]).play_out();
        shopper.carries_on();
    });

    shopper.audit(&local);
    for id in contested {
        assert_eq!(verdict(&local.settled(&id)), ["final", "server", "step"]);
    }
    for party in PARTIES {
        reaches_all_five(&local, party);
        assert_eq!(level(&local, party, "outdated_addresses"), 5.0);
    }
    mirror_keeps_up(&local);
}

#[test]
fn parties_with_old_cluster_files_find_the_judge_again_after_restarts_and_absences() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let mut local = Local::up(dir.path(), "--cheaters 1");
    disperse(&mut local, &mut ports);
    local.kill("watcher-0");
    local.kill("gateway-1");
    local.restarted.pause("cheater-0").unwrap();
    (0..4).for_each(|replica| move_replica(&mut local, &mut ports, replica));

    // One replica is still where they last knew it to be.
    start(&mut local, "watcher-0");
    local.restarted.resume("cheater-0").unwrap();
    reaches_all_five(&local, "cheater-0");
    assert!(balance_is_readable(&local));
    move_replica(&mut local, &mut ports, 4);
    assert!(balance_is_readable(&local));

    // Either a party's cache or its data is enough to remember by.
    local.wipe("server-0");
    local.wipe("gateway");
    local.kill("watcher-0");
    fs::remove_dir_all(home(&local, "watcher-0").join("cache")).unwrap();
    for party in ["server-0", "gateway", "watcher-0"] {
        start(&mut local, party);
        reaches_all_five(&local, party);
    }

    local.kill("mirror-0");
    start(&mut local, "mirror-0");
    mirror_keeps_up(&local);

    // One that has missed every move needs the new file, but no restart.
    local.restarted.restart("gateway-1").unwrap();
    let log = || fs::read_to_string(local.restarted.log("gateway-1")).unwrap();
    eventually("it says so", || log().contains("reaches 0 of 5 replicas").then_some(()));
    assert_eq!(level(&local, "gateway-1", "replicas_reached"), 0.0);
    copy_cluster_file(&local, "gateway-1");
    reaches_all_five(&local, "gateway-1");
}
