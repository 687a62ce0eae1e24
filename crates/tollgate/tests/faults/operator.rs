//! The operator's commands, as an operator would use them.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::SystemTime;

use tollgate_client::Client;
use tollgate_devnet::{Node, Ports, Role, Supervisor};
use tollgate_protocol::GameParams;
use tollgate_wire::{Cluster, Founding, new_identity, write_key};

use crate::judges::{ALL, Disk, Judges, PROGRAM, get, name, operate};
use crate::losses::ELECTIONS;
use crate::traffic::Traffic;
use crate::{TIMEOUT, until};

/// Starts the replicas that `init` has made in `dir`, and waits until they serve.
fn found(dir: &Path) -> Supervisor {
    let mut supervisor = Supervisor::new(dir.join("logs")).unwrap();
    let cluster_path = Founding::cluster_path(dir);
    let cluster = Cluster::read(&cluster_path).unwrap();
    for (replica, at) in cluster.replicas.iter().enumerate() {
        let (argv, data) = (vec![PROGRAM.into(), "judge".into()], dir.join(name(replica)));
        let http = format!("http://{}", at.http);
        let node =
            Node { name: name(replica), role: Role::Judge, pid: 0, argv, data: data.clone(), http };
        let secrets = Founding::replica_path(dir, replica as u64);
        let node = node.flag("cluster", cluster_path.display()).flag("secrets", secrets.display());
        supervisor.start(node.flag("data", data.display())).unwrap();
    }
    operate(dir, &["wait"]).unwrap();
    supervisor.wait_ready(TIMEOUT).unwrap();
    supervisor
}

#[tokio::test]
async fn a_market_is_public_only_if_it_was_founded_so() {
    for flag in [None, Some("--public")] {
        let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
        let hosts = ALL.map(|_| ports.take_run(3).unwrap().to_string());
        let init = ["init"].into_iter().chain(flag).chain(hosts.iter().map(String::as_str));
        operate(dir.path(), &Vec::from_iter(init)).unwrap();
        let _replicas = found(dir.path());
        let client = Client::connect(&Cluster::read(&Founding::cluster_path(dir.path())).unwrap());
        assert_eq!(client.access(new_identity().key()).await.reads_all(), flag.is_some());
    }
}

#[test]
fn a_founded_cluster_comes_up_and_takes_the_operators_transactions_only_with_the_operators_key() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let (dir, hosts) = (dir.path(), ALL.map(|_| ports.take_run(3).unwrap().to_string()));
    let hosts = hosts.iter().map(String::as_str);
    let init: Vec<_> = ["init", "--retention=90s"].into_iter().chain(hosts).collect();
    assert!(operate(dir, &init[..5]).unwrap_err().contains("5 replicas"));
    operate(dir, &init).unwrap();
    assert!(operate(dir, &init).unwrap_err().contains("already"));
    assert!(operate(dir, &["status"]).unwrap_err().contains("not serving"));

    let cluster = Cluster::read(&Founding::cluster_path(dir)).unwrap();
    assert_eq!(cluster.genesis.settings.retention_ms, 90_000);
    assert_eq!(cluster.genesis.terms.seat_ration, 0);
    let _replicas = found(dir);
    assert!(operate(dir, &["status"]).unwrap()["leader"].is_u64());

    let party = new_identity();
    let key = party.key().to_string();
    for (flag, amount, balance) in [("--add", "5", 5), ("--add", "5", 10), ("--total", "10", 10)] {
        assert_eq!(operate(dir, &["issue", &key, flag, amount]).unwrap()["balance"], balance);
    }
    let register = ["register", "--model", "tiny"];
    assert_eq!(operate(dir, &register).unwrap(), operate(dir, &register).unwrap());
    operate(dir, &["hashes"]).unwrap();

    let GameParams { challenge_window_ms, horizon_ms, .. } = cluster.genesis.settings;
    assert_eq!((challenge_window_ms, horizon_ms), (3_600_000, 7_200_000));
    let audits = operate(dir, &["audits"]).unwrap();
    assert_eq!((&audits["share"], &audits["models"][0]["seats"]), (&0.05.into(), &0.into()));
    let audits = operate(dir, &["audits", "--share", "0.5", "--ration", "0"]).unwrap();
    assert_eq!((&audits["share"], &audits["ration"]), (&0.5.into(), &0.into()));
    assert!(operate(dir, &["audits", "--wait", "8days"]).unwrap_err().contains("at most 7 days"));
    assert_eq!(operate(dir, &["permit", &key]).unwrap()["granted"], true);
    assert_eq!(operate(dir, &["permit", &key, "--deny"]).unwrap()["granted"], false);

    fs::remove_file(Founding::operator_path(dir)).unwrap();
    assert!(operate(dir, &register).unwrap_err().contains("needs the operator's key"));
    write_key(&Founding::operator_path(dir), &party).unwrap();
    assert!(operate(dir, &["issue", &key, "--add", "5"]).unwrap_err().contains("not the key"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn overlapping_commands_each_issue_stake_or_unstake_their_whole_amount() {
    let (judges, party) = (Judges::start().await, new_identity());
    let (dir, key) = (judges.layout.dir(), party.key().to_string());
    write_key(&dir.join("party.key"), &party).unwrap();
    let amounts = ["700", "700", "1000", "700", "1000", "700", "100", "100"];
    for (arguments, balance) in [
        (["operator", "issue", &key, "--add"].as_slice(), 20_000),
        (&["stake", "--key", "party.key"], 0),
        (&["unstake", "--key", "party.key"], 20_000),
    ] {
        for _ in 0..4 {
            let start = |amount| {
                let mut command = Command::new(PROGRAM);
                command.current_dir(dir).env("TOLLGATE_DIR", dir).stdout(Stdio::null());
                command.args(arguments).arg(amount).spawn().unwrap()
            };
            for mut command in amounts.map(start) {
                assert!(command.wait().unwrap().success());
            }
        }
        let report = judges.operate(&["issue", &key, "--total", "1"]).unwrap();
        assert_eq!(report["balance"], balance, "after {arguments:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_two_replicas_gone_a_third_that_restarts_waits_until_it_is_vouched_for() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [three @ .., a, b] = judges.by_rank(ALL).await;
    judges.kill(&[a, b]);
    traffic.flows().await;
    let [_, follower, restarted] = three;
    judges.boot(restarted, Disk::Intact);
    judges.stuck(restarted).await;
    traffic.is_held_for(ELECTIONS).await;

    assert!(judges.operate(&["status"]).unwrap_err().contains("operator vouch"));
    assert!(judges.operate(&["vouch", &follower.to_string()]).unwrap_err().contains("needs no"));
    judges.operate(&["vouch", &restarted.to_string()]).unwrap();
    traffic.audit(&mut judges, &three).await;
}

/// One of the replaced processes is only paused, and wakes with the old cluster file.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_lost_replicas_are_replaced_at_new_addresses_and_one_that_wakes_is_shut_out() {
    let mut judges = Judges::start().await;
    let traffic = Traffic::start(&judges).await;
    let [sleeper, dead, a, b, c] = judges.by_rank(ALL).await;
    assert!(judges.operate(&["replace", &dead.to_string()]).unwrap_err().contains("still running"));

    // On a host of its own, the sleeper would never have been sent the new cluster file.
    let old_file = judges.layout.dir().join("old.toml");
    let old_cluster = judges.cluster();
    old_cluster.write(&old_file).unwrap();
    let mut old = judges.layout.judges().swap_remove(sleeper);
    old.change_flag("cluster", old_file.display());
    old.change_flag("data", judges.layout.data("old").display());
    judges.kill(&[sleeper]);
    judges.supervisor.start(Node { name: "old".to_owned(), ..old }).unwrap();
    judges.serving(&ALL).await;
    judges.supervisor.pause("old").unwrap();
    judges.kill(&[dead]);
    traffic.flows().await;

    for replica in [sleeper, dead] {
        let at = judges.ports.take_run(3).unwrap().to_string();
        judges.operate(&["replace", &replica.to_string(), "--at", &at]).unwrap();
    }
    [sleeper, dead].into_iter().for_each(|replica| judges.boot(replica, Disk::Empty));
    judges.serving(&ALL).await;

    judges.supervisor.resume("old").unwrap();
    let log = judges.supervisor.log("old");
    // A peer may show it its successor before any has refused a call. It makes no more calls then.
    let told = async || {
        let log = fs::read_to_string(&log).ok()?;
        (log.contains("I know of no replica") || log.contains("so it is shut out")).then_some(())
    };
    until("the replaced process to be turned away", told).await;
    let newest = traffic.newest();
    let code = |path: &str| get(&old_cluster.replicas[sleeper].http, path).unwrap().0;
    // It wakes to old heartbeats in its socket, and must not take them for a leader's.
    let is_shut_out = || {
        assert_eq!(code("/readyz"), 503);
        assert_eq!(code(&format!("/v1/answers/{newest}")), 503);
    };
    is_shut_out();

    // Only with both newcomers is there still a majority.
    judges.kill(&[a, b]);
    traffic.flows().await;
    is_shut_out();
    [a, b].into_iter().for_each(|replica| judges.boot(replica, Disk::Intact));
    judges.serving(&[a, b, c]).await;
    traffic.audit(&mut judges, &ALL).await;
    is_shut_out();
}

#[test]
fn no_two_replicas_are_founded_on_one_port() {
    let dir = tempfile::tempdir().unwrap();
    let init = |last| {
        let hosts = ["127.0.0.1:10", "127.0.0.1:20", "127.0.0.1:30", "127.0.0.1:40", last];
        operate(dir.path(), &[&["init"], &hosts[..]].concat())
    };
    for last in ["127.0.0.1:20", "127.0.0.1:22", "127.0.0.1:18", "localhost:20"] {
        assert!(init(last).unwrap_err().contains("shares a port with replica 1"), "{last}");
    }
    init("127.0.0.1:23").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_is_not_moved_to_anothers_address() {
    let mut judges = Judges::start().await;
    judges.kill(&[1]);
    let cluster = judges.cluster();
    let replace = |at: &str| judges.operate(&["replace", "1", "--at", at]).unwrap_err();
    assert!(replace(&cluster.replicas[2].parties).contains("shares a port with replica 2"));
    assert_eq!(judges.cluster(), cluster);

    // The operator's copy of the file does not know where replica 2 is.
    let (copy, mut stale) = (tempfile::tempdir().unwrap(), cluster.clone());
    stale.replicas[2] = cluster.replicas[1].clone();
    stale.write(&Founding::cluster_path(copy.path())).unwrap();
    fs::copy(Founding::operator_path(judges.layout.dir()), Founding::operator_path(copy.path()))
        .unwrap();
    let (_, port) = cluster.replicas[2].http.rsplit_once(':').unwrap();
    let at = format!("127.0.0.1:{}", port.parse::<u16>().unwrap() - 2);
    let refusal = operate(copy.path(), &["replace", "1", "--at", &at]).unwrap_err();
    assert!(refusal.contains("replica 2 answers at"), "{refusal}");

    // Nor do its replicas count for a cluster that was founded at the same addresses.
    let genesis = &cluster.genesis;
    let other = tollgate_wire::found(cluster.replicas.clone(), genesis.settings, genesis.terms);
    other.unwrap().cluster.write(&Founding::cluster_path(copy.path())).unwrap();
    assert!(operate(copy.path(), &["status"]).unwrap_err().contains("other_cluster"));
}

/// An earlier release signed such a move, and a host's name can come to the same.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_whose_address_is_anothers_too_counts_once_and_still_rejoins() {
    let mut judges = Judges::start().await;
    judges.kill(&[1]);
    let (mut cluster, operator) = (judges.cluster(), judges.layout.operator().unwrap());
    cluster.relocate(&operator, 1, cluster.replicas[2].clone(), SystemTime::now()).unwrap();
    cluster.write(&Founding::cluster_path(judges.layout.dir())).unwrap();
    for replica in [0, 3, 4] {
        let has_heard = async || judges.log(replica).contains("replica 1 is now at").then_some(());
        until("the move to be taken up", has_heard).await;
    }
    judges.kill(&[2]);
    judges.boot(2, Disk::Intact);
    judges.serving(&[0, 2, 3, 4]).await;

    let status = until("a leader", async || judges.operate(&["status"]).ok()).await;
    assert!(status["replicas"][1]["status"].is_null(), "replica 2 was counted twice");
    assert_eq!(status["replicas"][1]["occupant"]["replica"], 2);
    assert!(judges.operate(&["wait", "--timeout", "1s"]).unwrap_err().contains("stop none"));

    let at = judges.ports.take_run(3).unwrap().to_string();
    judges.operate(&["replace", "1", "--at", &at]).unwrap();
    judges.boot(1, Disk::Empty);
    judges.operate(&["wait", "--timeout", "60s"]).unwrap();
}

#[test]
fn of_two_replacements_at_once_both_are_kept() {
    let (dir, mut ports) = (tempfile::tempdir().unwrap(), Ports::starting_at(0).unwrap());
    let hosts = [(); 7].map(|()| ports.take_run(3).unwrap().to_string());
    let (dir, hosts) = (dir.path(), hosts.each_ref().map(String::as_str));
    operate(dir, &[&["init"], &hosts[..5]].concat()).unwrap();
    let read = || Cluster::read(&Founding::cluster_path(dir)).unwrap();
    // A lost host that never answers holds each command between its read and its write.
    let _silent = std::net::TcpListener::bind(&read().replicas[0].http).unwrap();
    std::thread::scope(|scope| {
        for (replica, at) in [("3", hosts[5]), ("4", hosts[6])] {
            scope.spawn(move || operate(dir, &["replace", replica, "--at", at]).unwrap());
        }
    });
    let moved = read().relocations.into_iter().map(|it| it.to.parties);
    assert_eq!(Vec::from_iter(moved), hosts[5..]);
}

/// Stand-ins play distant replicas, of which only the new leader has yet heard of the election.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_waits_for_a_majority_to_hear_of_the_new_leader() {
    let mut judges = Judges::start().await;
    judges.kill(&ALL);
    for (replica, at) in judges.cluster().replicas.iter().enumerate() {
        crate::releases::listen(&at.http, move |call, _, stream| {
            let role = if replica == 1 { "leader" } else { "follower" };
            let leader = (replica == 1 || call > 0).then_some(1);
            let status = serde_json::json!({
                "replica": replica, "role": role, "term": 2, "leader": leader, "applied": 1, "log_time_ms": 1
            });
            let response = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{status}");
            let _ = std::io::Write::write_all(stream, response.as_bytes());
        });
    }
    assert_eq!(judges.operate(&["status"]).unwrap()["leader"], 1);
}

/// Stand-ins first tell of a leader that has lost the lead by the time that it is called, and then the truth.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_finds_the_leader_again_if_the_one_that_it_called_no_longer_leads() {
    let mut judges = Judges::start().await;
    let [_, deposed, ..] = judges.by_rank(ALL).await;
    let mut cluster = judges.cluster();
    for (replica, at) in cluster.replicas.iter_mut().enumerate() {
        let real = std::mem::replace(&mut at.http, judges.ports.take_run(1).unwrap().to_string());
        crate::releases::listen(&at.http, move |call, _, stream| {
            let Some((_, status)) = get(&real, "/v1/status") else { return };
            let mut status: serde_json::Value = serde_json::from_str(&status).unwrap();
            if call == 0 {
                status["leader"] = deposed.into();
                status["role"] = if replica == deposed { "leader" } else { "follower" }.into();
            }
            let response = format!("HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{status}");
            let _ = std::io::Write::write_all(stream, response.as_bytes());
        });
    }
    let office = tempfile::tempdir().unwrap();
    cluster.write(&Founding::cluster_path(office.path())).unwrap();
    let [from, to] = [judges.layout.dir(), office.path()].map(|it| Founding::replica_path(it, 0));
    std::fs::copy(from, to).unwrap();
    // On a busy machine a replica may miss the survey, which is reported once the leader has been found.
    if let Err(why) = operate(office.path(), &["hashes"]) {
        assert!(why.contains("not every replica gave a hash"), "{why}");
    }
}
