//! Only the operator founds a judge, and a replica refuses settings that cannot work.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use tollgate_devnet::{Layout, Ports, Supervisor};
use tollgate_protocol::{AnswerId, Economics};

use crate::judges::{ALL, Disk, Judges, PROGRAM, get, name, operate, settings};
use crate::traffic::Traffic;
use crate::until;

const ALL_EMPTY: &str = "all five data directories are empty";

fn copy_files(from: &Path, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.file_type().unwrap().is_file() {
            fs::copy(entry.path(), to.join(entry.file_name())).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn five_replicas_whose_volumes_are_unmounted_wait_and_say_why() {
    let copy = tempfile::tempdir().unwrap();
    // The guide has the operator copy its directory before any replica has started.
    let mut judges = Judges::start_with(|_, node| {
        copy_files(node.data.ancestors().nth(2).unwrap(), copy.path());
        node
    })
    .await;
    let traffic = Traffic::start(&judges).await;
    traffic.flows().await;
    judges.kill(&ALL);
    let unmounted = ALL.map(|replica| judges.data(replica).with_extension("unmounted"));
    for replica in ALL {
        fs::rename(judges.data(replica), &unmounted[replica]).unwrap();
        judges.boot(replica, Disk::Intact);
    }
    for replica in ALL {
        let http = &judges.cluster().replicas[replica].http;
        let says_why = async || get(http, "/readyz").filter(|(_, why)| why.contains(ALL_EMPTY));
        assert_eq!(until("/readyz to say why", says_why).await.0, 503);
        let has_logged = async || judges.log(replica).contains(ALL_EMPTY).then_some(());
        until("the log to say why", has_logged).await;
    }
    let mut status = Command::new(PROGRAM);
    let status = status.args(["operator", "status", "--dir"]).arg(judges.layout.dir()).output();
    assert!(String::from_utf8(status.unwrap().stdout).unwrap().contains(ALL_EMPTY));

    let wait = ["wait", "--timeout=60s"];
    assert!(operate(copy.path(), &wait).unwrap_err().contains("not the directory"));
    // Only the hosts can tell that copy of the founding.
    assert!(operate(copy.path(), &["found"]).unwrap_err().contains("has served"));
    // Even with the copy's files put back over the originals.
    copy_files(copy.path(), judges.layout.dir());
    for command in [&wait[..], &["found"]] {
        assert!(judges.operate(command).unwrap_err().contains("has been founded before"));
    }
    let unknown = format!("/v1/answers/{}", AnswerId([0; 32]));
    assert_eq!(ALL.map(|replica| judges.code(replica, &unknown)), [Some(503); 5]);

    judges.kill(&ALL);
    for replica in ALL {
        fs::remove_dir_all(judges.data(replica)).unwrap();
        fs::rename(&unmounted[replica], judges.data(replica)).unwrap();
        judges.boot(replica, Disk::Intact);
    }
    judges.operate(&wait).unwrap();
    traffic.audit(&mut judges, &ALL).await;
}

fn lay_out(dir: &Path) -> (Layout, Ports) {
    let mut ports = Ports::starting_at(0).unwrap();
    let layout = Layout::open(dir, PROGRAM.into(), &mut ports, settings(), Economics::default());
    (layout.unwrap(), ports)
}

#[test]
fn a_new_cluster_is_founded_from_a_copy_of_its_directory_by_an_explicit_command() {
    let [dir, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (layout, _ports) = lay_out(dir.path());
    copy_files(dir.path(), copy.path());
    let mut supervisor = Supervisor::new(dir.path().join("logs")).unwrap();
    layout.judges().into_iter().for_each(|node| supervisor.start(node).unwrap());

    assert!(operate(copy.path(), &["wait"]).unwrap_err().contains("tollgate operator found"));
    operate(copy.path(), &["found"]).unwrap();
    operate(copy.path(), &["wait"]).unwrap();
    assert!(operate(dir.path(), &["found"]).unwrap_err().contains("founded already"));

    // The original has now seen the judge serve, so it founds no second one.
    operate(dir.path(), &["status"]).unwrap();
    for replica in ALL {
        supervisor.kill(&name(replica)).unwrap();
        fs::remove_dir_all(layout.data(&name(replica))).unwrap();
    }
    ALL.into_iter().for_each(|replica| supervisor.restart(&name(replica)).unwrap());
    let refusal = layout.wait_for_judge(&mut supervisor, crate::TIMEOUT).unwrap_err().to_string();
    assert!(refusal.contains("has been founded before"), "{refusal}");
}

#[test]
fn a_setting_that_cannot_work_stops_a_replica_at_its_start_and_is_named() {
    let dir = tempfile::tempdir().unwrap();
    let (layout, _ports) = lay_out(dir.path());
    let refusal = |change: &dyn Fn(&mut tollgate_devnet::Node)| {
        let mut node = layout.judges().swap_remove(0);
        change(&mut node);
        let ended = Command::new(PROGRAM).args(&node.argv[1..]).output().unwrap();
        assert!(!ended.status.success());
        String::from_utf8(ended.stderr).unwrap()
    };
    for interface in ["::1", "224.0.0.1", "192.0.2.1"] {
        let said = refusal(&|node| node.argv.extend(["--bind".into(), interface.into()]));
        assert!(said.contains(&format!("--bind {interface}")), "{said}");
    }
    let file = dir.path().join("file");
    fs::write(&file, "kept").unwrap();
    let said = refusal(&|node| node.change_flag("data", file.display()));
    assert!(said.contains("--data") && !said.contains("disk has failed"), "{said}");

    let _taken = TcpListener::bind(&layout.cluster().replicas[0].http).unwrap();
    assert!(refusal(&|_| {}).contains("cannot listen at"));
}

/// A proxy could make this interface work, so it cannot be refused at the start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_listens_where_its_peers_do_not_call_blames_its_own_address() {
    let mut judges = Judges::start().await;
    judges.kill(&[0]);
    let node = judges.layout.judges().swap_remove(0).flag("bind", "127.0.0.2");
    judges.supervisor.start(node).unwrap();
    let has_logged = async || judges.log(0).contains("check this replica's --bind").then_some(());
    until("the log to say why", has_logged).await;
}
