//! Elections in which the voters must first get a snapshot from the candidate.

use tollgate_judge::host::{Link, LogDisk};

use super::links::Packet;
use super::*;

impl Bench {
    /// Leaves two replicas behind the kept log, and cuts the power. Only `holders` of the other three keep their
    /// disks. Gives those first.
    async fn after_power_cut(holders: usize, answers: u64) -> (Self, [usize; 5]) {
        let bench = Self::new().await;
        futures::future::join_all((2..answers).map(|nonce| bench.sell(nonce))).await;
        let (mut bench, ids) = bench.leave_behind(2).await;
        bench.nodes.iter().for_each(|node| node.replica.stop());
        (0..5).for_each(|id| bench.unplug(id));
        for (place, id) in ids.into_iter().enumerate() {
            bench.restart_on_same_links(id, (holders..3).contains(&place)).await;
        }
        (bench, ids)
    }

    async fn restart_on_same_links(&mut self, id: usize, is_wiped: bool) {
        let old = &self.nodes[id];
        old.replica.stop();
        self.unplug(old.id);
        let kept = (old.log.after_power_cut(), old.state.clone());
        let (log, state) = if is_wiped { <_>::default() } else { kept };
        let new = boot(&self.switch, old.id, log, state).await;
        *new.loss.lock() = old.loss.lock().take();
        self.nodes[id] = new;
    }

    /// Fails unless a sale is confirmed within `limit`.
    async fn sells_within(&self, limit: Duration) -> Result<(), String> {
        let sale = timeout(limit, self.sell(1)).await;
        sale.map(drop).map_err(|_| format!("nothing is sold, in term {}", self.term()))
    }

    /// Gives the term of the campaign.
    async fn wait_for_campaign(&self) -> u64 {
        let term = self.term();
        sleep(3 * SECOND).await;
        assert!(self.term() > term, "nobody campaigns");
        self.term()
    }
}

/// Each snapshot takes `time`, as a large one would.
fn slow_snapshots(time: Duration) -> impl Fn(Packet) -> bool + Copy {
    move |it| it.link == Link::Bulk && it.called_at.elapsed() < time
}

#[tokio::test(start_paused = true)]
async fn voters_on_slow_disks_get_their_snapshots_and_elect_a_leader() {
    let mut failures = vec![];
    for flush_ms in [100, 300, 500, 900, 2000, 5000] {
        for (holders, answers, transfer_s) in [(1, 0, 0), (1, 1500, 3), (2, 0, 3), (2, 0, 15)] {
            let (bench, ids) = Bench::after_power_cut(holders, answers).await;
            let (flush, transfer) = (Duration::from_millis(flush_ms), transfer_s * SECOND);
            ids[holders..].iter().for_each(|&id| *bench.nodes[id].log.flush_time.lock() = flush);
            bench.lose(slow_snapshots(transfer));
            let sold = bench.sells_within(10 * SECOND + 2 * transfer + 30 * flush).await;
            let case =
                format!("{holders} holders, flushes of {flush:?}, transfers of {transfer:?}");
            failures.extend(sold.err().map(|why| format!("{case}: {why}")));
            bench.nodes.iter().for_each(|node| node.replica.stop());
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_keeps_restarting_ends_no_other_voters_transfer() {
    let (mut bench, [.., restarting]) = Bench::after_power_cut(2, 0).await;
    bench.lose(slow_snapshots(15 * SECOND));
    let term = bench.wait_for_campaign().await;
    for _ in 0..5 {
        bench.restart_on_same_links(restarting, false).await;
        sleep(2 * SECOND).await;
    }
    assert_eq!(bench.term(), term);
    bench.sells_within(10 * SECOND).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn voters_leave_a_candidate_that_falls_silent_or_cannot_send_its_snapshot() {
    for is_silent in [true, false] {
        let (bench, ids) = Bench::after_power_cut(2, 0).await;
        bench.lose(|it| it.link == Link::Bulk);
        bench.wait_for_campaign().await;
        let is_candidate = |id: &&usize| {
            bench.nodes[ids[4]].log.state().vote.unwrap().replica == bench.nodes[**id].id
        };
        let candidate = *ids.iter().find(is_candidate).unwrap() as ReplicaId;
        bench.lose(move |it| {
            (it.from == candidate || it.to == candidate) && (is_silent || it.link == Link::Bulk)
        });
        bench.sells_within(if is_silent { 15 * SECOND } else { 60 * SECOND }).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn two_voters_whose_installs_hang_do_not_hold_up_the_other_two() {
    let (mut bench, [_, hung, also_hung, late, also_late]) = Bench::after_power_cut(1, 0).await;
    bench.lose(slow_snapshots(5 * SECOND));
    bench.wait_for_campaign().await;
    [hung, also_hung].iter().for_each(|&id| bench.nodes[id].cpu.stall(Pool::Rules));
    bench.restart_on_same_links(late, false).await;
    bench.restart_on_same_links(also_late, false).await;
    bench.sells_within(60 * SECOND).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_candidate_that_falls_silent_now_and_then_keeps_its_transfers() {
    let (bench, [holder, ..]) = Bench::after_power_cut(1, 0).await;
    let began = tokio::time::Instant::now();
    let is_silent = move || began.elapsed().as_millis() % 7300 >= 5000;
    bench.lose(move |it| {
        slow_snapshots(15 * SECOND)(it)
            || (it.from == holder as ReplicaId && is_silent() && began.elapsed() < 60 * SECOND)
    });
    bench.sells_within(40 * SECOND).await.unwrap();
}

/// On disks that flush in 200 ms, an install takes 45 s, in which the candidate sees no gain. Each of the two
/// holders may lose one campaign before it knows how slow the voters are.
#[tokio::test(start_paused = true)]
async fn slow_installs_finish_though_a_third_voter_keeps_restarting() {
    let (mut bench, [.., restarting]) = Bench::after_power_cut(2, 0).await;
    // The last part has no rows, and the candidate takes it for sent.
    bench.lose(|it| slow_snapshots(45 * SECOND)(it) && it.bytes < 200);
    bench.wait_for_campaign().await;
    for _ in 0..4 {
        if bench.sells_within(30 * SECOND).await.is_ok() {
            return;
        }
        bench.restart_on_same_links(restarting, false).await;
    }
    panic!("new terms keep ending the installs, and this is term {}", bench.term());
}

/// A third replica could store the next entry, and is slow to get the last few. The candidate must not wait for
/// an entry at which all would hash their rows, since only a leader can commit one.
#[tokio::test(start_paused = true)]
async fn a_candidate_sends_its_snapshot_at_once_though_a_quorum_could_store_entries() {
    let (mut bench, ids @ [_, _, third, ..]) = Bench::new().await.leave_behind(2).await;
    bench.lose(move |it| it.to == third as ReplicaId && it.link == Link::Log);
    sleep(MOMENT).await;
    bench.nodes.iter().for_each(|node| node.replica.stop());
    (0..5).for_each(|id| bench.unplug(id));
    for id in ids {
        bench.restart_on_same_links(id, false).await;
    }
    bench.sells_within(2 * SECOND).await.unwrap();
}
