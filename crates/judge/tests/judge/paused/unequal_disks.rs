//! One replica's disk is far slower than its peers', and they come to need it.

use tokio::time::Instant;

use super::payloads::until;
use super::*;

const SLOW_FLUSHES: [Duration; 3] =
    [Duration::from_millis(500), Duration::from_millis(700), SECOND];
/// How soon sales resume after two replicas are lost.
const RESUMED: Duration = Duration::from_secs(10);

impl Node {
    fn slow_down(&self, flush_time: Duration) {
        *self.log.flush_time.lock() = flush_time;
        *self.cpu.flush_time.lock() = flush_time;
    }
}

impl Bench {
    /// Begins `per_second` sales in each second of `time`, and waits for none of them.
    async fn keep_selling(&self, per_second: u32, time: Duration) {
        let nonces = stream::iter(1000..).then(|it| sleep(SECOND / per_second).map(move |()| it));
        let sales = nonces.for_each_concurrent(None, |nonce| self.sell(nonce).map(drop));
        let _ = timeout(time, sales).await;
    }
}

#[tokio::test(start_paused = true)]
async fn three_replicas_soon_elect_a_leader_though_one_of_them_flushes_slowly() {
    for (round, flush_time) in (0..12).zip(SLOW_FLUSHES.into_iter().cycle()) {
        let bench = Bench::keeping(64 << 20, genesis()).await;
        let [leader, mut followers @ ..] = bench.roles();
        bench.spread(Duration::from_millis(2));
        followers.rotate_left(round % 4);
        followers[0].slow_down(flush_time);
        bench.keep_selling(3, SECOND + round as u32 * MOMENT / 7).await;
        let term = bench.term();
        [leader, followers[1 + round / 4]].iter().for_each(|it| bench.unplug(it.id));
        timeout(RESUMED, bench.sell(0)).await.expect("no leader is elected");
        // One vote may be split. Each further term would have been cut short by the next.
        assert!(bench.term() <= term + 2, "term {} at {flush_time:?}", bench.term());
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_has_long_flushed_slowly_has_no_backlog_when_it_is_needed() {
    let bench = Bench::keeping(64 << 20, genesis()).await;
    let [_, slow, _, lost @ ..] = bench.roles();
    slow.slow_down(SECOND);
    bench.keep_selling(30, 30 * SECOND).await;
    lost.iter().for_each(|node| bench.unplug(node.id));
    timeout(RESUMED, bench.sell(0)).await.expect("the follower is far behind");
}

#[tokio::test(start_paused = true)]
async fn replicas_rejoin_by_a_roll_call_that_waits_for_one_slow_disk() {
    for flush_time in [600, 3000].map(Duration::from_millis) {
        let mut bench = Bench::new().await;
        let [restarted @ .., _, slow] = bench.roles().map(|node| node.id as usize);
        bench.nodes[slow].slow_down(flush_time);
        restarted.iter().for_each(|&id| bench.unplug(id as ReplicaId));
        for id in restarted {
            bench.reboot(id, true).await;
        }
        timeout(RESUMED + 3 * flush_time, bench.sell(0)).await.expect("they stay out");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_rejoins_by_a_barrier_that_waits_for_one_slow_disk() {
    for flush_time in [1200, 3000].map(Duration::from_millis) {
        let mut bench = Bench::new().await;
        let [.., slow, down, restarted] = bench.roles().map(|node| node.id as usize);
        bench.nodes[slow].slow_down(flush_time);
        bench.unplug(down as ReplicaId);
        bench.reboot(restarted, true).await;
        let rejoining = bench.nodes[restarted].until_serving();
        timeout(RESUMED + 3 * flush_time, rejoining).await.expect("it stays out");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hand_over_among_slow_disks_says_who_has_taken_over() {
    for flush_time in [900, 2500].map(Duration::from_millis) {
        let bench = Bench::new().await;
        let [leader, heir, ..] = bench.roles();
        bench.nodes.iter().for_each(|node| node.slow_down(flush_time));
        sleep(3 * flush_time).await;
        let term = bench.term();
        let named = leader.replica.hand_over(Some(heir.id)).await.unwrap();
        let status = leader.replica.status();
        assert!(status.term > term && status.leader == Some(named), "{status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_refilled_at_the_pace_at_which_a_peer_can_read() {
    const ANSWERS: u32 = 500;
    for read_time in [10, 400].map(Duration::from_millis) {
        let mut bench = Bench::new().await;
        let file = |nonce| bench.server.file(bench.filing(nonce, 8));
        futures::future::try_join_all((0..ANSWERS.into()).map(file)).await.unwrap();
        bench.purge_logs().await;
        bench.nodes.iter().for_each(|node| *node.cpu.read_time.lock() = read_time);
        let emptied = bench.roles()[4].id as usize;
        bench.reboot(emptied, false).await;
        let began = Instant::now();
        let node = &bench.nodes[emptied];
        until(|| !node.replica.status().is_refilling).await;
        assert_eq!(node.reading("payloads_refilled"), u64::from(ANSWERS));
        assert!(began.elapsed() < RESUMED + ANSWERS * read_time * 5 / 4, "{:?}", began.elapsed());
    }
}
