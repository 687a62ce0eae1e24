//! Replicas that restart before their stores have finished their work.

use super::*;

#[tokio::test(start_paused = true)]
async fn expired_tokens_leave_a_replica_that_restarts_more_than_once_a_minute() {
    let settings =
        GameParams { challenge_window_ms: 40_000, retention_ms: 1000, ..GameParams::default() };
    let mut bench = Bench::with(Genesis { settings, ..genesis() }).await;
    let id = bench.roles()[4].id as usize;
    let stored = |bench: &Bench| {
        bench.nodes[id].state.payloads.list().unwrap().iter().map(|(_, len)| len).sum::<u64>()
    };
    let mut sales = bench.sell_many(0..20).await;
    assert!(stored(&bench) > 100_000);
    for nonce in (20..28).step_by(2) {
        bench.reboot(id, true).await;
        bench.nodes[id].assert_holds(&sales.split_off(sales.len() - 1)).await;
        sales = bench.sell_many(nonce..nonce + 1).await;
        sleep(30 * SECOND).await;
    }
    assert!(stored(&bench) < 10_000, "it still has {} bytes", stored(&bench));
}

/// An empty replica and an old one catch up by snapshot. As soon as both answer, two others are lost. Then the
/// power is cut. The empty one cannot store the tokens that it fetches until `refill_delay` has passed.
async fn lose_two_disks_once_two_others_answer(refill_delay: Duration) {
    let mut bench = Bench::new().await;
    let [a, b, keeper, empty, old] = bench.roles().map(|node| node.id as usize);
    [empty, old].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    let mut sales = bench.sell_many(0..4).await;
    let last = bench.nodes[keeper].log.state().last;
    until(|| [a, b, keeper].iter().all(|&id| bench.nodes[id].log.state().purged > last)).await;

    bench.reboot(old, true).await;
    bench.reboot(empty, false).await;
    let cpu = bench.nodes[empty].cpu.clone();
    cpu.stall(Pool::Segments);
    tokio::spawn(sleep(refill_delay).map(move |()| cpu.resume()));
    for id in [empty, old] {
        bench.nodes[id].until_serving().await;
        assert_ne!(bench.nodes[id].reading("snapshots_installed"), 0);
    }
    [a, b].iter().for_each(|&id| bench.unplug(id as ReplicaId));
    sales.extend(bench.sell_many(4..6).await);
    bench.nodes.iter().for_each(|node| node.replica.stop());
    for id in [a, b, keeper, empty, old] {
        bench.reboot(id, id != a && id != b).await;
    }
    let sold = timeout(60 * SECOND, bench.sell(6)).await;
    let obstacle = bench.nodes[keeper].replica.status().waiting_because.unwrap_or_default();
    assert!(!obstacle.contains("operator salvage"), "a disk that has answered counts as lost");
    sold.unwrap();
    // A replica that has yet to append that last claim may fetch its payload, which is not among `sales`.
    let last = bench.nodes.iter().map(|node| node.log.state().last).max().unwrap();
    until(|| bench.nodes.iter().all(|node| node.log.state().last >= last)).await;
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_refill_promptly_hold_the_only_copies_soon_after_they_answer() {
    lose_two_disks_once_two_others_answer(Duration::ZERO).await;
}

/// Known issue P15. It answers before it has every token.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a disk that has answered counts as lost")]
async fn replicas_that_refill_slowly_hold_the_only_copies_as_soon_as_they_answer() {
    lose_two_disks_once_two_others_answer(100 * SECOND).await;
}

/// No disk has the tokens any more, so only the caches can give them back.
#[tokio::test(start_paused = true)]
async fn tokens_that_rot_on_every_disk_behind_its_cache_are_stored_again_before_a_power_cut() {
    let mut bench = Bench::new().await;
    let sales = bench.sell_many(0..4).await;
    bench.purge_logs().await;
    for files in bench.nodes.iter().map(|node| &node.state.payloads) {
        let segments = files.list().unwrap().into_iter().filter(|it| it.0.ends_with(".fresh"));
        segments.for_each(|(name, len)| files.rot_behind_cache(&name, len / 2));
    }
    sleep(30 * SECOND).await;
    bench.nodes.iter().for_each(|node| node.replica.stop());
    for id in 0..5 {
        bench.reboot(id, true).await;
    }
    for node in &bench.nodes {
        node.assert_holds(&sales).await;
    }
}
