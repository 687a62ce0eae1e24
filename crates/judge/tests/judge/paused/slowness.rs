//! Parts of a machine that hang, and checks that read slow.

use tollgate_judge::host::ThreadTime;

use super::*;

const SLOW: Duration = Duration::from_millis(3);

#[tokio::test(start_paused = true)]
async fn a_leader_whose_state_hangs_is_replaced_and_later_catches_up() {
    for pool in [Pool::Rules, Pool::Disk] {
        let bench = Bench::new().await;
        let [hung, ..] = bench.roles();
        hung.cpu.stall(pool);
        for nonce in 0..300 {
            timeout(5 * SECOND, bench.sell(nonce)).await.expect("the judge goes on");
        }
        assert_ne!(hung.replica.status().role, Role::Leader);
        hung.cpu.resume();
        let now = bench.roles()[0].now();
        sleep(5 * SECOND).await;
        assert!(hung.now() > now);
    }
}

#[tokio::test(start_paused = true)]
async fn five_disks_that_flush_slower_than_an_election_times_out_still_elect_a_leader() {
    for flush_time in [450, 900, 2000].map(Duration::from_millis) {
        let bench = Bench::new().await;
        bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = flush_time);
        bench.unplug(bench.roles()[0].replica.status().leader.unwrap());
        timeout(120 * SECOND, bench.sell(0)).await.expect("a leader is elected");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_state_is_slow_hands_over_unless_every_peer_is_as_slow() {
    for (slow, is_replaced) in [(1, true), (5, false)] {
        let bench = Bench::new().await;
        let nodes = bench.roles();
        let term = nodes[0].replica.status().term;
        // Never for so long that it counts as stuck.
        for _ in 0..10 {
            nodes[..slow].iter().for_each(|node| node.cpu.stall(Pool::Rules));
            sleep(SECOND).await;
            nodes[..slow].iter().for_each(|node| node.cpu.resume());
            sleep(MOMENT / 10).await;
        }
        assert_eq!(nodes[0].replica.status().role != Role::Leader, is_replaced);
        assert_eq!(nodes[0].replica.status().term, term + u64::from(is_replaced));
    }
}

#[tokio::test(start_paused = true)]
async fn full_batches_of_claims_get_little_more_of_a_busy_replica_than_lone_claims_do() {
    let bench = Bench::new().await;
    let [_, one, other, ..] = bench.roles();
    let claim = bench.claim(0).remove(0);
    let full = Batch::ROOM / encode(&claim).len();
    let waiting = async |node: &Node, claims: usize| {
        node.cpu.stall(Pool::Signatures);
        let before = node.reading("batches");
        let mut acks = node.submit(bench.server.identity(), vec![claim.clone(); claims], 100);
        assert!(timeout(MOMENT, acks.next()).await.is_err());
        claims as u64 * (node.reading("batches") - before)
    };
    let (in_full_batches, alone) = (waiting(one, full).await, waiting(other, 1).await);
    assert!(in_full_batches <= 4 * alone, "{in_full_batches} claims wait, against {alone}");
}

#[tokio::test(start_paused = true)]
async fn a_leader_goes_on_while_it_waits_for_a_lagging_peers_entries() {
    let bench = Bench::new().await;
    let [leader, lagging, ..] = bench.roles();
    let id = bench.nodes.iter().position(|node| std::ptr::eq(node, lagging)).unwrap() as u64;
    bench.unplug(id);
    leader.cpu.stall(Pool::Log);
    let left_at = lagging.replica.status().applied;
    while leader.replica.status().applied < left_at + 80 {
        sleep(MOMENT / 30).await;
    }
    bench.switch.send_modify(|plugged| _ = plugged.insert(id, lagging.replica.clone()));
    sleep(MOMENT).await;
    bench.sell(0).await;
    assert!(lagging.replica.status().applied < left_at + 80);
    leader.cpu.resume();
    sleep(2 * SECOND).await;
    assert!(lagging.replica.status().applied > left_at + 80);
    assert_eq!(leader.replica.status().role, Role::Leader);
}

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
    let forged = bench.stall.claim(bench.server.key(), 1).pieces(&OUTPUT, &PROMPT);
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
    let is_down = |id: &u64| down.iter().any(|it| std::ptr::eq(*it, &bench.nodes[*id as usize]));
    (0..5).filter(is_down).for_each(|id| bench.unplug(id));
    let slowest = slowest_checks(&bench, 5).await;
    assert!(slowest[3..].iter().chain([&leader.reading("slowest_check_us")]).all(|&us| us >= 3000));
}

#[tokio::test(start_paused = true)]
async fn a_check_before_the_log_is_slow_only_if_it_is_slow_again() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    // It is refused before the log, and the rules' clock is kept out of it.
    let forged = bench.stall.claim(bench.server.key(), 1).pieces(&OUTPUT, &PROMPT);
    follower.cpu.stall(Pool::Rules);
    for (steps, is_slow) in [(vec![SLOW, SLOW, Duration::ZERO], false), (vec![SLOW], true)] {
        *follower.cpu.steps.lock() = steps.into_iter().map(billed).collect();
        follower.submit(bench.server.identity(), forged.clone(), 1).next().await;
        assert!(follower.reading("longest_reading_us") >= 3000);
        assert_eq!(follower.reading("slowest_check_us") >= 3000, is_slow);
    }
}
