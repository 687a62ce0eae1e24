//! Replicas on distant sites.

use super::*;

const ROUND_TRIP: Duration = Duration::from_millis(80);

async fn distant_bench() -> Bench {
    let bench = Bench::new().await;
    bench.spread(ROUND_TRIP);
    bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = Duration::from_millis(5));
    // The quick round trips of the start are forgotten.
    sleep(7 * SECOND).await;
    bench
}

#[tokio::test(start_paused = true)]
async fn log_time_keeps_up_with_real_time_and_the_leader_stays() {
    let bench = distant_bench().await;
    let [leader, ..] = bench.roles();
    let began_at = leader.now();
    sleep(10 * SECOND).await;
    let passed_ms = leader.now().since(began_at);
    assert!((9900..=10_040).contains(&passed_ms), "{passed_ms} ms");
    assert_eq!(bench.term(), 1);
}

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_a_move_though_several_ticks_are_in_flight() {
    let bench = distant_bench().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Signatures);
    let (sent_at, mut acks) = (leader.now(), leader.submit(bench.server.identity(), picks(), 1));
    assert!(timeout(5 * SECOND, acks.next()).await.is_err());
    // Those in flight count time from before the move was sent.
    let most_ms = ROUND_TRIP.as_millis() as u64 + 2 * GameParams::default().max_tick_ms;
    assert!(leader.now().since(sent_at) <= most_ms);
}

#[tokio::test(start_paused = true)]
async fn ticks_go_singly_while_the_rules_are_slow() {
    let bench = distant_bench().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Rules);
    let mut gains_ms = vec![];
    for _ in 0..20 {
        let before = leader.now();
        sleep(MOMENT).await;
        bench.nodes.iter().for_each(|node| node.cpu.resume());
        sleep(MOMENT / 100).await;
        bench.nodes.iter().for_each(|node| node.cpu.stall(Pool::Rules));
        gains_ms.push(leader.now().since(before));
    }
    // Two batches get through in each turn, and each pays for a tick.
    let most_ms = 2 * GameParams::default().max_tick_ms;
    assert!(gains_ms[1..].iter().all(|&gain_ms| gain_ms <= most_ms), "{gains_ms:?}");
}

/// Ticks are then too rare to renew the lease, which is left to heartbeats.
async fn assert_leader_stays_with_long_ticks(round_trip: Duration) {
    let settings = GameParams { max_tick_ms: 1000, ..GameParams::default() };
    let bench = Bench::with(Genesis { settings, ..genesis() }).await;
    let term = bench.term();
    bench.spread(round_trip);
    sleep(30 * SECOND).await;
    assert_eq!(bench.term(), term, "the leader does not stay");
}

#[tokio::test(start_paused = true)]
async fn with_long_ticks_a_leader_stays_140_ms_from_the_others() {
    assert_leader_stays_with_long_ticks(Duration::from_millis(140)).await;
}

#[tokio::test(start_paused = true)]
async fn with_long_ticks_a_leader_stays_240_ms_from_the_others() {
    assert_leader_stays_with_long_ticks(Duration::from_millis(240)).await;
}

#[tokio::test(start_paused = true)]
async fn a_claim_commits_in_one_round_trip_however_long_its_payload() {
    let (bench, round_trip) = (Bench::new().await, Duration::from_millis(150));
    bench.spread(round_trip);
    sleep(10 * SECOND).await;
    let [leader, ..] = bench.roles();
    for (nonce, prompt_len) in (0..).zip([50, 6000]) {
        let claim = header_of(bench.filing(nonce, prompt_len));
        let before = leader.reading("acts");
        tokio::spawn(leader.submit(bench.server.identity(), vec![claim], 1).count());
        sleep(round_trip + Duration::from_millis(10)).await;
        assert_eq!(leader.reading("acts"), before + 1);
    }
}

#[tokio::test(start_paused = true)]
async fn distant_replicas_recover_from_a_power_cut_and_then_from_the_loss_of_two() {
    for (round_trip_ms, max_tick_ms) in [(150, 40), (150, 1000), (240, 40), (300, 40), (300, 1000)]
    {
        let settings = GameParams { max_tick_ms, ..GameParams::default() };
        let genesis = Genesis { settings, ..genesis() };
        let mut bench = Bench::with(genesis.clone()).await;
        bench.spread(Duration::from_millis(round_trip_ms));
        bench.nodes.iter().for_each(|node| node.replica.stop());
        for node in &mut bench.nodes {
            let (log, state) = (node.log.after_power_cut(), node.state.clone());
            *node =
                boot_at(genesis.clone(), bench.delays.clone(), &bench.switch, node.id, log, state)
                    .await;
        }
        for (nonce, lost) in (0..).zip([0, 2]) {
            let roles = bench.roles();
            roles[..lost].iter().for_each(|node| bench.unplug(node.id));
            timeout(20 * SECOND, bench.sell(nonce)).await.expect("the judge recovers");
            sleep(3 * SECOND).await;
            let (term, began_at) = (bench.term(), roles[4].now());
            sleep(10 * SECOND).await;
            let passed_ms = roles[4].now().since(began_at);
            // Beyond 200 ms the clock runs slow by design.
            let least_ms = if round_trip_ms <= 200 { 9000 } else { 4000 };
            assert!(passed_ms >= least_ms, "{passed_ms} ms at a round trip of {round_trip_ms}");
            assert_eq!(bench.term(), term);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_distant_follower_does_not_wait_for_the_one_before_it() {
    let (bench, round_trip) = (Bench::new().await, Duration::from_millis(150));
    bench.spread(round_trip);
    sleep(5 * SECOND).await;
    let follower = &bench.roles()[1].replica;
    let read = async |number| {
        sleep(round_trip / 7 * number).await;
        let reply = follower.query(tollgate_protocol::Query::Overview);
        matches!(timeout(round_trip * 5 / 2, reply).await, Ok(Ok(_)))
    };
    assert_eq!(futures::future::join_all((0..30).map(read)).await, [true; 30]);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_link_has_grown_too_slow_to_take_entries_is_replaced() {
    for round_trip_ms in [400, 440, 500, 560] {
        let bench = Bench::new().await;
        let [leader, follower, ..] = bench.roles();
        for step_ms in [140, 260, round_trip_ms] {
            bench.delays.lock()[leader.id as usize] = Duration::from_millis(step_ms / 2);
            sleep(3 * SECOND).await;
        }
        let began_at = follower.now();
        sleep(10 * SECOND).await;
        let passed_ms = follower.now().since(began_at);
        assert!(passed_ms >= 9000, "{passed_ms} ms at a round trip of {round_trip_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn credit_grows_at_a_distant_follower_after_the_same_wait_as_at_the_leader() {
    let (bench, round_trip) = (Bench::new().await, Duration::from_millis(150));
    bench.spread(round_trip);
    sleep(10 * SECOND).await;
    for node in &bench.roles()[..2] {
        node.cpu.stall(Pool::Signatures);
        let mut acks = node.submit(bench.server.identity(), picks()[..1].to_vec(), 1);
        assert!(timeout(round_trip, acks.next()).await.is_err());
        node.cpu.resume();
        let credit = acks.next().await.unwrap().credit.unwrap();
        assert!(credit > tollgate_wire::MIN_CREDIT, "replica {} gives {credit}", node.id);
    }
}
