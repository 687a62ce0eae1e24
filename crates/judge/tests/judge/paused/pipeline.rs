//! How much a leader puts in the log ahead of its rules. Nothing can overtake that, so it should be
//! only what keeps them busy for a round trip.

use tollgate_judge::host::LogDisk;

use super::*;

/// The four entries that every leader may have in flight, a tick, and one that is not full.
const NARROW: u64 = 6;
const LONG_TRIP: Duration = Duration::from_millis(80);

impl Bench {
    /// Replaces the leader. The new one has proposed nothing, and its first tick is not yet due.
    async fn elect(&self) -> &Node {
        let deposed = self.roles()[0].replica.status();
        self.unplug(deposed.leader.unwrap());
        let has_taken_over = |node: &&Node| {
            let status = node.replica.status();
            status.role == Role::Leader && status.term > deposed.term && node.unapplied() == 0
        };
        loop {
            sleep(MOMENT / 100).await;
            if let Some(leader) = self.nodes.iter().find(has_taken_over) {
                return leader;
            }
        }
    }

    /// Gives `leader` more than any pipeline holds, on enough sessions that their first credit will do.
    fn flood(&self, leader: &Node) {
        let sessions = (0..1000).map(|_| leader.submit(self.server.identity(), picks(), 2));
        tokio::spawn(stream::select_all(sessions).count());
    }

    /// The entries that `leader` has in flight once nothing more commits.
    async fn pipeline(&self, leader: &Node) -> u64 {
        self.nodes.iter().for_each(|node| node.log.stall());
        self.flood(leader);
        sleep(MOMENT / 3).await;
        leader.unapplied()
    }
}

impl Node {
    fn unapplied(&self) -> u64 {
        self.log.state().last.index - self.replica.status().applied
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_leader_starts_with_a_narrow_pipeline() {
    let bench = Bench::new().await;
    let entries = bench.pipeline(bench.elect().await).await;
    assert!((4..=NARROW).contains(&entries), "{entries} entries are in flight");
}

#[tokio::test(start_paused = true)]
async fn waiting_for_its_own_rules_does_not_widen_a_leaders_pipeline() {
    let bench = Bench::new().await;
    let leader = bench.elect().await;
    leader.cpu.stall(Pool::Rules);
    let mut acks = leader.submit(bench.server.identity(), bench.claim(0), 1);
    assert!(timeout(LONG_TRIP, acks.next()).await.is_err() && leader.unapplied() == 1);
    leader.cpu.resume();
    acks.next().await;
    let entries = bench.pipeline(leader).await;
    assert!((4..=NARROW).contains(&entries), "{entries} entries are in flight");
}

#[tokio::test(start_paused = true)]
async fn a_long_round_trip_widens_the_pipeline_of_a_leader_that_has_never_been_idle() {
    let bench = Bench::new().await;
    let leader = bench.elect().await;
    bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = LONG_TRIP);
    bench.flood(leader);
    sleep(3 * LONG_TRIP / 2).await;
    let entries = bench.pipeline(leader).await;
    // The rules take 2 ms over an entry.
    assert!((35..=50).contains(&entries), "{entries} entries are in flight");
}

#[tokio::test(start_paused = true)]
async fn a_long_round_trip_does_not_widen_the_pipeline_of_a_leader_whose_rules_are_as_slow() {
    let bench = Bench::new().await;
    let leader = bench.elect().await;
    bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = LONG_TRIP);
    leader.cpu.stall(Pool::Rules);
    let mut acks = leader.submit(bench.server.identity(), bench.claim(0), 1);
    assert!(timeout(5 * LONG_TRIP / 2, acks.next()).await.is_err());
    leader.cpu.resume();
    acks.next().await;
    let entries = bench.pipeline(leader).await;
    assert!((4..=NARROW).contains(&entries), "{entries} entries are in flight");
}
