//! Every check is measured, on the replica that makes it, whatever its peers read.

use super::*;

const SLOW: Duration = Duration::from_millis(3);

#[tokio::test(start_paused = true)]
async fn a_check_that_is_slow_on_one_replica_alone_counts_as_it_was_read() {
    let bench = Bench::new().await;
    let [leader, .., follower] = bench.roles();
    *follower.cpu.step.lock() = SLOW;
    leader.submit(bench.server.identity(), bench.claim(0), 1).next().await;
    sleep(SECOND).await;
    assert_eq!(follower.reading("check_max_us"), 3000);
    assert_eq!(leader.reading("checks_slow"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_tick_is_timed_too() {
    let bench = Bench::new().await;
    let [.., follower] = bench.roles();
    sleep(SECOND).await;
    let transactions = follower.reading("acts");
    *follower.cpu.step.lock() = SLOW;
    sleep(SECOND).await;
    assert_eq!(follower.reading("acts"), transactions);
    assert!(follower.reading("checks_slow") > 0);
}

#[tokio::test(start_paused = true)]
async fn a_check_before_the_log_is_timed_and_metered() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    // It is refused before the log, and the rules' clock is kept out of it.
    let forged = vec![header_of(bench.test_market.claim(identity(9).key(), 1))];
    follower.cpu.stall(Pool::Rules);
    *follower.cpu.step.lock() = SLOW;
    let metered_us = follower.reading("metered_check_us");
    follower.submit(bench.server.identity(), forged, 1).next().await;
    assert_eq!(
        follower.reading("checks_slow"),
        5,
        "two digests, the decoding and the sum of the signatures, and the claim"
    );
    assert!((metered_us + 1..=1000).contains(&follower.reading("metered_check_us")));
}

#[tokio::test(start_paused = true)]
async fn a_claim_reads_the_disk_only_before_its_check() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let loaded = leader.reading("rows_loaded");
    leader.submit(bench.server.identity(), bench.claim(0), 1).next().await;
    assert!(leader.reading("rows_loaded") > loaded);
    assert_eq!(leader.reading("disk_reads_in_checks"), 0);
}
