//! How soon a leader is replaced, and when it is not.

use tokio::time::Instant;

use super::*;

const GOAL: Duration = Duration::from_millis(300);
const HOUR: Duration = Duration::from_secs(3600);

impl Bench {
    /// Holds up all that goes to or from `node`, as if its process were stopped.
    fn pause(&self, node: &Node) {
        self.delays.lock()[node.id as usize] = HOUR;
    }

    /// Checks that the next sale is soon made, under the next leader.
    async fn resumes_within(&self, limit: Duration) {
        let (term, began_at) = (self.term(), Instant::now());
        self.sell(0).await;
        assert!(began_at.elapsed() <= limit, "{:?}", began_at.elapsed());
        assert_eq!(self.term(), term + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn receipts_resume_soon_after_the_leader_is_lost_alone_or_with_any_follower() {
    for (second, is_paused) in (0..5).flat_map(|second| [(second, false), (second, true)]) {
        let bench = Bench::new().await;
        sleep(MOMENT * second as u32 / 15).await;
        let nodes = bench.roles();
        for node in [nodes[0], nodes[second]] {
            if is_paused { bench.pause(node) } else { bench.unplug(node.id) }
        }
        bench.resumes_within(GOAL + MOMENT / 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_follower_with_the_longest_log_takes_over() {
    let bench = Bench::new().await;
    let [leader, behind, ..] = bench.roles();
    bench.unplug(behind.id);
    sleep(MOMENT / 5).await;
    bench.unplug(leader.id);
    bench.switch.send_modify(|plugged| _ = plugged.insert(behind.id, behind.replica.clone()));
    bench.resumes_within(GOAL).await;
    assert_ne!(behind.replica.status().role, Role::Leader);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_lately_been_slow_to_answer_is_given_longer() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    for delay_ms in [60, 170, 60, 170] {
        bench.delays.lock()[leader.id as usize] = Duration::from_millis(delay_ms);
        sleep(MOMENT).await;
        bench.spread(Duration::ZERO);
        sleep(MOMENT).await;
    }
    assert_eq!(bench.term(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_only_waits_for_disks_is_not_taken_for_gone() {
    let bench = Bench::new().await;
    bench.nodes.iter().for_each(|node| node.log.stall());
    sleep(MOMENT).await;
    bench.nodes.iter().for_each(|node| node.log.resume());
    bench.sell(0).await;
    assert_eq!(bench.term(), 1);
}
