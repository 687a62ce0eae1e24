//! A leader whose flushes of payloads are slow, and whom it hands over to.

use super::*;

/// Runs `work` while the flushes of `nodes` take up to `flush_ms`.
async fn while_slow(nodes: &[&Node], flush_ms: u64, work: impl Future) {
    let flush_slowly = async {
        loop {
            nodes.iter().for_each(|node| node.cpu.stall(Pool::Flush));
            sleep(Duration::from_millis(flush_ms)).await;
            nodes.iter().for_each(|node| node.cpu.resume());
        }
    };
    tokio::select! {
        biased;
        () = flush_slowly => {}
        _ = work => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_alone_flushes_payloads_slowly_hands_over() {
    for flush_ms in [200, 700] {
        let bench = Bench::new().await;
        let [leader, ..] = bench.roles();
        while_slow(&[leader], flush_ms, bench.sell_many(0..30)).await;
        assert_eq!(leader.replica.status().role, Role::Follower);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_leader_tries_another_heir_if_the_fastest_has_hung() {
    // With a short log, a snapshot would take the hung follower past its entries.
    let bench = Bench::keeping(64 << 20, genesis()).await;
    // Of followers that are equally fast, the first is chosen.
    let [leader, hung, ..] = bench.roles();
    bench.sell_many(0..10).await;
    sleep(5 * SECOND).await;
    hung.cpu.stall(Pool::Entries);
    while_slow(&[leader], 700, bench.sell_many(10..50)).await;
    assert_eq!(leader.replica.status().role, Role::Follower);
}

#[tokio::test(start_paused = true)]
async fn the_lead_does_not_go_to_a_fast_disk_whose_replica_keeps_stalling() {
    let bench = Bench::new().await;
    let [slow @ .., staller] = bench.roles();
    let term = bench.term();
    let stall = async {
        for delay_ms in [400, 0].into_iter().cycle() {
            bench.delays.lock()[staller.id as usize] = Duration::from_millis(delay_ms);
            sleep(Duration::from_millis(1300)).await;
        }
    };
    tokio::select! {
        biased;
        () = stall => {}
        () = while_slow(&slow, 300, bench.sell_many(0..100)) => {}
    }
    assert_eq!(bench.term(), term);
}
