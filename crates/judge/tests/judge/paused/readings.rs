//! Checks that read slow, and what that counts for.

use tollgate_judge::host::ThreadTime;

use super::*;

const SLOW: Duration = Duration::from_millis(3);

/// The slowest check and the longest reading of the one profiled follower whose clock bills [`SLOW`] for
/// each check of a claim, and which feels `strobes` meanwhile.
async fn readings(strobes: Option<u64>) -> [u64; 2] {
    let bench = Bench::new().await;
    let [leader, .., follower] = bench.roles();
    *follower.cpu.is_profiled.lock() = true;
    *follower.cpu.steps.lock() = [ThreadTime { billed: SLOW, strobes }].into();
    leader.submit(bench.server.identity(), bench.claim(0), 1).next().await;
    sleep(SECOND).await;
    ["slowest_check_us", "longest_reading_us"].map(|name| follower.reading(name))
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_slow_on_one_profiled_replica_alone_is_a_slow_check() {
    assert_eq!(readings(Some(12)).await, [3000, 3000]);
    assert_eq!(readings(Some(4)).await, [1250, 3000]);
}

#[tokio::test(start_paused = true)]
async fn a_stopped_processor_makes_a_long_reading_but_no_slow_check() {
    assert_eq!(readings(Some(1)).await, [500, 3000]);
}

#[tokio::test(start_paused = true)]
async fn without_a_strobe_every_reading_counts_as_it_is() {
    assert_eq!(readings(None).await, [3000, 3000]);
}

#[tokio::test(start_paused = true)]
async fn a_check_before_the_log_is_profiled_too() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    // It is refused before the log, and the rules' clock is kept out of it.
    let forged = bench.booth.claim(bench.server.key(), 1).pieces(&OUTPUT, &PROMPT);
    follower.cpu.stall(Pool::Rules);
    *follower.cpu.is_profiled.lock() = true;
    *follower.cpu.steps.lock() = [ThreadTime { billed: SLOW, strobes: Some(12) }].into();
    follower.submit(bench.server.identity(), forged, 1).next().await;
    assert_eq!(follower.reading("slowest_check_us"), 3000);
}

fn billed(billed: Duration) -> ThreadTime {
    ThreadTime { billed, strobes: None }
}

/// Has the clocks of the last `slow` replicas read long over one claim, which the first screens.
async fn slowest_checks(bench: &Bench, slow: usize) -> Vec<u64> {
    let nodes = bench.roles();
    let signer = bench.server.identity();
    nodes[5 - slow..].iter().for_each(|node| *node.cpu.steps.lock() = [billed(SLOW)].into());
    nodes[0].submit(signer, bench.claim(0), 1).next().await;
    sleep(3 * SECOND).await;
    nodes.iter().map(|node| node.reading("slowest_check_us")).collect()
}

#[tokio::test(start_paused = true)]
async fn a_long_reading_is_reported_but_is_no_slow_check_if_most_peers_were_quick() {
    let bench = Bench::new().await;
    assert_eq!(slowest_checks(&bench, 2).await, [0; 5]);
    assert!(bench.roles()[4].reading("longest_reading_us") >= 3000);
}

#[tokio::test(start_paused = true)]
async fn two_quick_replicas_do_not_excuse_three_slow_ones() {
    let bench = Bench::new().await;
    assert!(slowest_checks(&bench, 3).await[2..].iter().all(|&us| us >= 3000));
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_slow_on_every_replica_that_is_up_is_a_slow_check() {
    let bench = Bench::new().await;
    let [leader, down @ .., _, _] = bench.roles();
    down.iter().for_each(|node| bench.unplug(node.id));
    let slowest = slowest_checks(&bench, 5).await;
    assert!(slowest[3..].iter().chain([&leader.reading("slowest_check_us")]).all(|&us| us >= 3000));
}

#[tokio::test(start_paused = true)]
async fn a_check_before_the_log_is_slow_only_if_it_is_slow_again() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    // It is refused before the log, and the rules' clock is kept out of it.
    let forged = bench.booth.claim(bench.server.key(), 1).pieces(&OUTPUT, &PROMPT);
    follower.cpu.stall(Pool::Rules);
    for (steps, is_slow) in [(vec![SLOW, SLOW, Duration::ZERO], false), (vec![SLOW], true)] {
        *follower.cpu.steps.lock() = steps.into_iter().map(billed).collect();
        follower.submit(bench.server.identity(), forged.clone(), 1).next().await;
        assert!(follower.reading("longest_reading_us") >= 3000);
        assert_eq!(follower.reading("slowest_check_us") >= 3000, is_slow);
    }
}
