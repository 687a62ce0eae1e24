//! Replicas move while others hold cluster files of any age.

use tollgate_wire::Cluster;

use crate::judges::{ALL, Disk, Judges, get, name};
use crate::traffic::Traffic;
use crate::until;

/// Starts `replica` again, on its disk as it is, with `cluster` in a file of its own.
fn boot_with(judges: &mut Judges, replica: usize, cluster: &Cluster) {
    let file = judges.layout.dir().join(format!("{}.toml", name(replica)));
    judges.kill(&[replica]);
    cluster.write(&file).unwrap();
    let mut node = judges.layout.judges().swap_remove(replica);
    node.change_flag("cluster", file.display());
    judges.supervisor.start(node).unwrap();
}

/// Signs a new address for `replica`, which has been stopped.
fn relocate(judges: &mut Judges, replica: usize) {
    let at = judges.ports.take_run(3).unwrap().to_string();
    judges.operate(&["replace", &replica.to_string(), "--at", &at]).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_are_never_given_the_new_file_or_restart_with_the_old_one_keep_up() {
    let mut judges = Judges::start().await;
    let (traffic, first) = (Traffic::start(&judges).await, judges.cluster());
    boot_with(&mut judges, 4, &first);
    for replica in 0..4 {
        judges.serving(&ALL).await;
        judges.kill(&[replica]);
        relocate(&mut judges, replica);
        let latest = judges.cluster();
        boot_with(&mut judges, replica, &latest);
    }
    judges.serving(&ALL).await;

    // It knows the address of none of its peers, and must be told by them.
    judges.boot(4, Disk::Empty);
    judges.serving(&ALL).await;
    traffic.flows().await;

    // Now no file knows of any move, and the disks must.
    judges.kill(&ALL);
    ALL.into_iter().for_each(|replica| boot_with(&mut judges, replica, &first));
    judges.serving(&ALL).await;
    traffic.audit(&mut judges, &ALL).await;
}

/// With `--bind` it could listen anywhere, and would pass for its successor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replaced_process_that_hears_of_its_successor_never_takes_that_address_for_its_own() {
    let mut judges = Judges::start().await;
    let first = judges.cluster();
    judges.kill(&[0]);
    relocate(&mut judges, 0);
    for boots in 1..=2 {
        boot_with(&mut judges, 0, &first);
        let times = |words| judges.log(0).matches(words).count();
        let has_heard = async || (times("replica 0 has moved") == boots).then_some(());
        until("it to hear of its successor", has_heard).await;
        let is_told = async || (times("has been replaced") == boots).then_some(());
        until("it to be turned away", is_told).await;
        assert_eq!(get(&first.replicas[0].http, "/readyz").unwrap().0, 503);
        assert_eq!(judges.status(0), None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replacement_at_the_same_address_outranks_a_process_with_the_earlier_file() {
    let mut judges = Judges::start().await;
    let first = judges.cluster();
    judges.copy_disk(0);
    judges.operate(&["replace", "0"]).unwrap();
    judges.boot(0, Disk::Empty);
    judges.serving(&ALL).await;

    judges.restore_disk(0);
    boot_with(&mut judges, 0, &first);
    let is_shut_out = async || {
        let (code, why) = get(&first.replicas[0].http, "/readyz")?;
        (code == 503 && why.contains("another process has taken")).then_some(())
    };
    until("it to find that it is shut out", is_shut_out).await;
}
