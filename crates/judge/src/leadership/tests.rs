//! Real replicas. Tests on a paused clock are in the crate's `tests` folder.

use std::time::Duration;

use tempfile::TempDir;
use tollgate_wire::REPLICAS;

use super::Monitor;
use super::links::PING_PAUSE;
use crate::consensus::raft::{VoteStore, Wire};
use crate::proto::Succession;
use crate::{LocalJudge, ReplicaId};

/// The judge, the replica so many `places` after its leader, and its folder.
async fn start(places: ReplicaId) -> (LocalJudge, ReplicaId, TempDir) {
    let directory = TempDir::new().unwrap();
    let judge = LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    let id = (judge.ready().await + places) % REPLICAS as ReplicaId;
    (judge, id, directory)
}

async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came about");
}

#[tokio::test]
async fn a_follower_that_has_stopped_pinging_lags() {
    let (judge, id, _directory) = start(1).await;
    let follower = judge.replica(id).unwrap();
    let votes = VoteStore::new(follower.host.log.clone(), follower.halt.clone());
    let monitor = Monitor::new(id, follower.machine.clone(), votes);
    tokio::select! {
        () = monitor.clone().ping(follower.leader_transfer.clone(), drop) => {}
        () = until(|| !monitor.links.lock().answering().is_empty()) => {}
    }
    until(|| monitor.lag() > 10 * PING_PAUSE).await;
}

#[tokio::test]
async fn a_replica_whose_raft_hangs_on_its_disk_names_no_leader() {
    for places in [0, 1] {
        let (judge, id, _directory) = start(places).await;
        let hung = judge.replica(id).unwrap();
        let (_hanging, ended) = crossbeam_channel::bounded::<()>(0);
        for _ in 0..hung.host.consensus.metrics().num_workers() {
            let ended = ended.clone();
            hung.host.consensus.spawn(async move { ended.recv() });
        }
        until(|| hung.status().leader.is_none()).await;
    }
}

/// Its disk holds the leader's vote, so Raft alone would find the request in order.
#[tokio::test]
async fn a_successor_that_has_restarted_since_it_was_chosen_does_not_campaign() {
    let (mut judge, heir, _directory) = start(1).await;
    (0..REPLICAS as ReplicaId).for_each(|replica| judge.stop(replica));
    judge.restart(heir).unwrap();
    let replica = judge.replica(heir).unwrap();
    let vote = async || replica.raft.with_raft_state(|it| *it.vote_ref()).await.unwrap();

    let before = vote().await;
    let succession = Succession { vote: Some(before.encode()), heir, last: None };
    let refusal = replica.leader_transfer.take_over(succession).await.unwrap_err();
    assert!(refusal.to_string().contains("rejoining"));
    assert_eq!(vote().await, before);
}
