//! Links that are half broken: open one way only, or to small packets only.

use prost::Message;
use tokio::time::Instant;
use tollgate_judge::host::{Link, Network};
use tollgate_judge::{Request, Response};
use tollgate_wire::Pace;

use super::*;

const MTU: usize = 1280;

/// A message of a call, on its way.
#[derive(Clone, Copy)]
pub struct Packet {
    caller: ReplicaId,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub link: Link,
    pub bytes: usize,
    pub called_at: Instant,
}

/// Says which messages are lost.
pub type Loss = Arc<parking_lot::Mutex<Option<Box<dyn Fn(Packet) -> bool + Send>>>>;

/// As with TCP, a message is sent again until it arrives, and those behind it wait.
pub struct Lossy<N> {
    pub network: N,
    pub id: ReplicaId,
    pub loss: Loss,
}

async fn arrival<T>(loss: Loss, packet: Packet, message: T) -> T {
    while loss.lock().as_ref().is_some_and(|is_lost| is_lost(packet)) {
        sleep(MOMENT).await;
    }
    message
}

impl<N: Network> Network for Lossy<N> {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, std::io::Result<Response>> {
        let called_at = Instant::now();
        let there = Packet { caller: self.id, from: self.id, to: peer, link, bytes: 0, called_at };
        let loss = self.loss.clone();
        let requests = requests
            .then(move |it| arrival(loss.clone(), Packet { bytes: it.encoded_len(), ..there }, it));
        let loss = self.loss.clone();
        let back = move |it: std::io::Result<Response>| {
            let bytes = it.as_ref().map_or(0, Response::encoded_len);
            arrival(loss.clone(), Packet { from: peer, to: there.from, bytes, ..there }, it)
        };
        self.network.exchange(peer, link, requests.boxed()).then(back).boxed()
    }
}

impl Bench {
    pub(super) fn lose(&self, is_lost: impl Fn(Packet) -> bool + Copy + Send + 'static) {
        self.nodes.iter().for_each(|node| *node.loss.lock() = Some(Box::new(is_lost)));
    }

    fn latest(&self) -> LogTime {
        self.nodes.iter().map(Node::now).max().unwrap()
    }

    /// Checks that the leader holds the clock and gives way, and may lead again once it is mended.
    async fn replaces_its_leader(&self, is_lost: impl Fn(Packet) -> bool + Copy + Send + 'static) {
        let ([sick, ..], term, began_at) = (self.roles(), self.term(), self.latest());
        self.lose(is_lost);
        tokio::spawn(sick.submit(self.server.identity(), picks(), 1).count());
        sleep(3 * SECOND).await;
        assert!(self.latest().since(began_at) < 1000, "the clock ran");
        sleep(4 * SECOND).await;
        assert!(self.term() > term, "the leader stayed");

        // It does not come back even when the lead is free.
        let heir = self.nodes.iter().find(|it| it.replica.status().role == Role::Leader).unwrap();
        self.unplug(heir.id);
        sleep(3 * SECOND).await;
        let (term, began_at) = (self.term(), self.latest());
        timeout(5 * SECOND, self.sell(0)).await.expect("the others serve");
        sleep(20 * SECOND).await;
        assert!(self.latest().since(began_at) > 19_000);
        assert_eq!(self.term(), term);
        assert!(sick.replica.status().is_cut_off);

        self.lose(|_| false);
        sleep(10 * SECOND).await;
        let leader = self.roles()[0];
        assert_eq!(leader.replica.hand_over(Some(sick.id)).await.unwrap(), sick.id);
        timeout(5 * SECOND, self.sell(1)).await.expect("it serves again");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_nobody_can_call_holds_the_clock_and_gives_way() {
    let bench = Bench::new().await;
    let leader = bench.roles()[0].id;
    bench.replaces_its_leader(move |it| it.to == leader && it.caller != leader).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_gets_no_large_packet_holds_the_clock_and_gives_way() {
    let bench = Bench::new().await;
    let leader = bench.roles()[0].id;
    bench.replaces_its_leader(move |it| it.to == leader && it.bytes > MTU).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_large_packets_are_lost_gives_way() {
    let bench = Bench::new().await;
    let leader = bench.roles()[0].id;
    bench.replaces_its_leader(move |it| it.from == leader && it.bytes > MTU).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_entries_alone_are_lost_gives_way() {
    let bench = Bench::new().await;
    let leader = bench.roles()[0].id;
    bench.replaces_its_leader(move |it| it.caller == leader && it.link == Link::Log).await;
}

#[tokio::test(start_paused = true)]
async fn followers_whose_batches_cannot_reach_the_leader_name_none_and_stop_nobody() {
    let bench = Bench::new().await;
    let ([leader, narrow @ .., _, _], term, began_at) =
        (bench.roles(), bench.term(), bench.latest());
    let (leader, ids) = (leader.id, narrow.map(|node| node.id));
    bench.lose(move |it| ids.contains(&it.from) && it.to == leader && it.bytes > MTU);
    sleep(SECOND).await;
    for node in narrow {
        let heartbeats: Vec<_> = node.replica.heartbeats(Pace::Quick).take(100).collect().await;
        assert!(heartbeats.iter().all(|heartbeat| heartbeat.leader.is_none()), "{heartbeats:?}");
    }
    assert!(bench.latest().since(began_at) > 19_000);
    assert_eq!(bench.term(), term);

    bench.lose(|_| false);
    sleep(SECOND).await;
    assert!(narrow.iter().all(|node| !node.replica.status().is_unheard));
}

#[tokio::test(start_paused = true)]
async fn a_leader_holds_the_clock_and_stays_if_no_other_replica_would_do_better() {
    let bench = Bench::new().await;
    let (term, began_at) = (bench.term(), bench.latest());
    bench.lose(|it| it.bytes > MTU);
    sleep(30 * SECOND).await;
    assert!(bench.latest().since(began_at) < 1000, "the clock ran");
    assert_eq!(bench.term(), term);
}

#[tokio::test(start_paused = true)]
async fn five_slow_disks_cause_no_election_and_no_wait_for_a_quorums_call() {
    for flush_time in [450, 2000, 5000].map(Duration::from_millis) {
        let bench = Bench::new().await;
        let term = bench.term();
        bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = flush_time);
        sleep(60 * SECOND).await;
        assert_eq!(bench.term(), term, "{flush_time:?}");
        assert!(bench.nodes.iter().all(|node| node.reading("uncalled_held_clock_ms") == 0));
    }
}

#[tokio::test(start_paused = true)]
async fn distance_causes_no_election_and_no_wait_for_a_quorums_call() {
    for round_trip in [80, 150].map(Duration::from_millis) {
        let bench = Bench::new().await;
        bench.spread(round_trip);
        sleep(5 * SECOND).await;
        let (term, began_at) = (bench.term(), bench.latest());
        sleep(60 * SECOND).await;
        assert_eq!(bench.term(), term, "{round_trip:?}");
        assert!(bench.nodes.iter().all(|node| node.reading("uncalled_held_clock_ms") == 0));
        let gained_ms = bench.latest().since(began_at);
        assert!(gained_ms > 57_000, "{gained_ms} ms at {round_trip:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fault_that_follows_the_lead_leaves_no_replica_muffled_once_it_is_over() {
    let bench = Bench::new().await;
    for _ in 0..10 {
        let is_leading = |it: &&Node| it.replica.status().leader == Some(it.id);
        let leader = bench.nodes.iter().find(is_leading).expect("somebody leads").id;
        bench.lose(move |it| it.to == leader && it.bytes > MTU);
        sleep(8 * SECOND).await;
        assert_ne!(bench.roles()[0].id, leader);
    }
    // Nobody is better than anybody else.
    bench.lose(|it| it.bytes > MTU);
    sleep(15 * SECOND).await;
    assert!(bench.nodes.iter().all(|node| !node.replica.status().is_cut_off));
    bench.lose(|_| false);
    sleep(5 * SECOND).await;
    let began_at = bench.latest();
    timeout(5 * SECOND, bench.sell(0)).await.expect("it serves again");
    sleep(10 * SECOND).await;
    assert!(bench.latest().since(began_at) > 9000);
}

#[tokio::test(start_paused = true)]
async fn the_lead_finds_the_one_replica_whose_large_packets_reach_a_quorum() {
    for nth in 1..5 {
        let bench = Bench::new().await;
        let hub = bench.roles()[nth].id;
        bench.lose(move |it| it.from != hub && it.to != hub && it.bytes > MTU);
        sleep(40 * SECOND).await;
        assert_eq!(bench.nodes[hub as usize].replica.status().leader, Some(hub));
        let began_at = bench.latest();
        sleep(10 * SECOND).await;
        assert!(bench.latest().since(began_at) > 9000);
    }
}

/// Has the log leave `slow` behind. The leader then hears of each of its installs after `delay`.
async fn install_slowly(bench: &Bench, leader: &Node, slow: &Node, delay: Duration) {
    bench.unplug(slow.id);
    sleep(30 * SECOND).await;
    let (id, due) = (slow.id, std::cell::Cell::new(None));
    *leader.loss.lock() = Some(Box::new(move |it| {
        if it.link != Link::Bulk || it.from != id {
            return false;
        }
        let now = Instant::now();
        due.set(Some(due.get().unwrap_or(now + delay)).filter(|&due| due > now));
        due.get().is_some()
    }));
    bench.switch.send_modify(|plugged| _ = plugged.insert(id, slow.replica.clone()));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_takes_half_a_minute_to_install_each_snapshot_catches_up() {
    let bench = Bench::new().await;
    let [leader, slow, ..] = bench.roles();
    install_slowly(&bench, leader, slow, 30 * SECOND).await;
    sleep(80 * SECOND).await;
    assert!(leader.now().since(slow.now()) < 1000, "it is sent snapshots for ever");
}

/// A slow disk takes that long to make the empty store into which the rows go.
#[tokio::test(start_paused = true)]
async fn a_follower_that_begins_each_snapshot_after_a_whole_retention_catches_up() {
    let bench = Bench::new().await;
    let [leader, slow, ..] = bench.roles();
    install_slowly(&bench, leader, slow, Duration::ZERO).await;
    bench.lose(|it| it.link == Link::Bulk && it.called_at.elapsed() < 18 * SECOND);
    sleep(60 * SECOND).await;
    assert!(leader.now().since(slow.now()) < 1000, "each transfer is given up");
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_was_very_slow_to_install_does_not_hold_the_log_for_twice_as_long() {
    let bench = Bench::new().await;
    let [leader, slow, ..] = bench.roles();
    install_slowly(&bench, leader, slow, 100 * SECOND).await;
    sleep(190 * SECOND).await;
    assert_eq!(slow.reading("snapshots_installed"), 2);
    let log = tollgate_judge::host::LogDisk::state(&*leader.log);
    assert!(log.last.index - log.purged.index < 256, "the log is held: {log:?}");
}

/// The leader hands over to one that reaches everyone, and that one to any that is quicker.
#[tokio::test(start_paused = true)]
async fn a_leader_out_of_reach_and_slow_followers_do_not_pass_the_lead_to_and_fro() {
    // Four minutes would be time for sixty.
    for (slow, seconds, most_elections) in [(1..2, 40, 3), (1..3, 240, 16)] {
        let bench = Bench::new().await;
        bench.roles()[0].replica.hand_over(Some(0)).await.unwrap();
        bench.lose(|it| it.from.min(it.to) == 0 && it.from.max(it.to) > 2);
        let term = || bench.nodes[1].replica.status().term;
        let (slow, first_term) = (&bench.nodes[slow], term());
        for _ in 0..seconds {
            slow.iter().for_each(|node| node.cpu.stall(Pool::Rules));
            sleep(SECOND).await;
            slow.iter().for_each(|node| node.cpu.resume());
            sleep(MOMENT / 10).await;
        }
        let elections = term() - first_term;
        assert!((1..=most_elections).contains(&elections), "{elections} elections");
    }
}
