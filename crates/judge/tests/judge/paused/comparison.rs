//! A replica whose state is not its peers', though its disk reports nothing.

use tollgate_judge::{Peers, Stopped};
use tollgate_rules::Table;

use super::*;

fn operator(bench: &Bench) -> Peers {
    Peers::new(Arc::new(Cable {
        switch: bench.switch.clone(),
        id: 4,
        is_mute: Arc::default(),
        delays: Arc::default(),
    }))
}

/// A judge that has sold an answer, and written it to its disks.
async fn settled() -> Bench {
    let bench = Bench::new().await;
    bench.sell(0).await;
    sleep(10 * SECOND).await;
    bench
}

fn lose_purchases(node: &Node) {
    node.state.alter(|rows| rows.retain(|(table, _), _| *table != Table::Purchases as u8));
}

async fn is_stopped_as_deviant(node: &Node) -> bool {
    matches!(timeout(5 * SECOND, node.replica.stopped()).await, Ok(Stopped::Deviant(_)))
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_comes_to_other_results_than_a_quorum_stops_and_the_rest_go_on() {
    for rank in [0, 1] {
        let bench = settled().await;
        let nodes = bench.roles();
        lose_purchases(nodes[rank]);
        // It alone takes this for a new claim.
        let _ = nodes[2].submit(bench.server.identity(), bench.claim(0), 1).next().await;
        assert!(is_stopped_as_deviant(nodes[rank]).await);
        bench.unplug(nodes[rank].id);
        assert_eq!(bench.sell(1).await, AnswerNo(1));
        assert!(!is_stopped_as_deviant(nodes[2]).await);
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_whose_rows_have_another_hash_than_a_quorums_stop() {
    let bench = settled().await;
    let [leader, one, other, right, _] = bench.roles();
    [one, other].into_iter().for_each(lose_purchases);
    operator(&bench).hash_state(leader.id).await.unwrap();
    assert!(is_stopped_as_deviant(one).await && is_stopped_as_deviant(other).await);
    assert!(!is_stopped_as_deviant(right).await);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_writes_a_row_wrongly_stops_though_nobody_asks_for_a_hash() {
    let bench = settled().await;
    let [_, wrong, right, ..] = bench.roles();
    *wrong.state.spoiled.lock() = Some(Table::Purchases as u8);
    bench.sell(1).await;
    assert!(is_stopped_as_deviant(wrong).await && !is_stopped_as_deviant(right).await);
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_made_only_of_rows_whose_hash_three_replicas_have() {
    let bench = settled().await;
    let (peers, [leader, wrong, right, ..]) = (operator(&bench), bench.roles());
    for source in [leader, right] {
        let before = leader.replica.status().applied;
        assert!(
            peers.back_up(source.id, genesis().cluster, vec![]).await.unwrap().position.index
                > before
        );
    }
    lose_purchases(wrong);
    let refusal = peers.back_up(wrong.id, genesis().cluster, vec![]).await.unwrap_err();
    assert!(refusal.to_string().contains("only 1 of the replicas"), "{refusal}");
}

/// Two right replicas are too few to stop the leader, and its copies would outnumber them.
#[tokio::test(start_paused = true)]
async fn a_snapshot_that_peers_contradict_and_no_quorum_bears_out_is_not_installed() {
    let bench = settled().await;
    let [leader, right, _, lost @ ..] = bench.roles();
    for node in lost {
        node.replica.stop();
        bench.unplug(node.id);
    }
    lose_purchases(leader);
    let _ = right.submit(bench.server.identity(), bench.claim(0), 1).next().await;
    sleep(20 * SECOND).await;
    let empty = boot(&bench.switch, lost[0].id, Log::default(), Arc::default()).await;
    sleep(20 * SECOND).await;
    assert_eq!(leader.replica.status().role, Role::Leader);
    assert_eq!(empty.reading("snapshots_installed"), 0);

    leader.replica.hand_over(Some(right.id)).await.unwrap();
    sleep(20 * SECOND).await;
    assert_eq!(empty.reading("snapshots_installed"), 0, "two against one are no quorum either");
    leader.replica.stop();
    bench.unplug(leader.id);
    sleep(20 * SECOND).await;
    assert_eq!(empty.reading("snapshots_installed"), 1);
}

/// No result has shown the loss yet, and this store has no digests to show it.
#[tokio::test(start_paused = true)]
async fn a_snapshot_whose_head_is_right_and_whose_rows_are_not_a_quorums_is_not_installed() {
    let bench = settled().await;
    let [leader, lost, ..] = bench.roles();
    lost.replica.stop();
    bench.unplug(lost.id);
    lose_purchases(leader);
    sleep(20 * SECOND).await;
    let empty = boot(&bench.switch, lost.id, Log::default(), Arc::default()).await;
    sleep(20 * SECOND).await;
    let mut has_purchases = false;
    empty.state.alter(|rows| {
        has_purchases = rows.keys().any(|(table, _)| *table == Table::Purchases as u8);
    });
    let is_installed = empty.reading("snapshots_installed") > 0;
    assert!(has_purchases || !is_installed, "a wrong snapshot was installed");
}

#[tokio::test(start_paused = true)]
async fn backups_that_wait_for_their_turns_to_hash_all_succeed() {
    let bench = settled().await;
    let peers = operator(&bench);
    let backups = (0..10).map(|nth| peers.back_up(nth % 5, genesis().cluster, vec![]));
    timeout(60 * SECOND, futures::future::try_join_all(backups)).await.unwrap().unwrap();
}
