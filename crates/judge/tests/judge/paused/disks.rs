//! What reaches the disks, and what happens when they fail.

use std::io::ErrorKind;

use tollgate_judge::host::LogDisk;
use tollgate_judge::{Peers, Stopped};
use tollgate_protocol::{AnswerRef, Query};

use super::*;

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_until_three_disks_have_flushed_it() {
    let bench = Bench::new().await;
    let [leader, second, third, ..] = bench.roles();
    [leader, second, third].iter().for_each(|node| node.log.stall());
    let mut acks = leader.submit(bench.server.identity(), bench.claim(0), 1);
    assert!(timeout(MOMENT, acks.next()).await.is_err());
    third.log.resume();
    assert!(matches!(acks.next().await.unwrap().response, Response::Outcomes(it) if it[0].is_ok()));
}

#[tokio::test(start_paused = true)]
async fn claims_survive_a_power_cut_between_checkpoints_with_two_disks_lost() {
    let mut bench = Bench::new().await;
    for nonce in 0..100 {
        bench.sell(nonce).await;
    }
    let logs = Vec::from_iter(bench.nodes.iter().map(|node| node.log.after_power_cut()));
    bench.nodes.iter().for_each(|node| node.replica.stop());
    (0..5).for_each(|id| bench.unplug(id));
    for (id, log) in (0..).zip(logs) {
        let kept = (log, bench.nodes[id as usize].state.clone());
        let (log, state) = if id < 2 { Default::default() } else { kept };
        bench.nodes[id as usize] = boot(&bench.switch, id, log, state).await;
    }
    assert_eq!(bench.client.overview().await.counts.claimed, 100);
    assert_eq!(bench.sell(42).await, AnswerNo(42));

    let peers = Peers::new(Arc::new(Cable {
        switch: bench.switch.clone(),
        id: 4,
        is_mute: Arc::default(),
        delays: Arc::default(),
    }));
    sleep(SECOND).await;
    let index = peers.hash_state(bench.roles()[0].replica.status().leader.unwrap()).await.unwrap();
    for id in 1..5 {
        assert_eq!(
            peers.state_hash(id, index).await.unwrap(),
            peers.state_hash(0, index).await.unwrap()
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_its_replica_and_counts_toward_no_commit() {
    let bench = Bench::new().await;
    let [leader, full @ .., _] = bench.roles();
    full.iter().for_each(|node| *node.log.failure.lock() = Some(ErrorKind::StorageFull));
    let ack = leader.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
    assert_eq!(ack.response, Response::Elsewhere { leader: None });
    for node in full {
        assert!(matches!(node.replica.stopped().await, Stopped::DiskFull(_)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_cannot_be_read_is_never_reported_missing() {
    let bench = Bench::new().await;
    let id = bench.test_market.claim(bench.server.key(), 0).claim.id();
    bench.sell(0).await;
    sleep(5 * SECOND).await;
    let [_, follower, ..] = bench.roles();
    *follower.state.failure.lock() = Some(ErrorKind::InvalidData);
    let query = Query::Answer { answer: AnswerRef::Id(id), games_from: 0 };
    assert!(follower.replica.query(query).await.is_err());
    assert!(matches!(follower.replica.stopped().await, Stopped::DiskFailed(_)));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_refuses_its_state_writes_nothing_to_its_log() {
    let (log, state) = (Arc::new(Log::default()), State::default());
    *state.failure.lock() = Some(ErrorKind::InvalidData);
    let (switch, is_mute, delays) = <_>::default();
    let host = Host {
        payloads: Arc::new(MemoryFiles::default()),
        draw_secret: [7; 32],
        log: log.clone(),
        state: Arc::new(state),
        network: Arc::new(Cable { switch, id: 0, is_mute, delays }),
        cpu: Arc::new(Processor::default()),
        consensus: tokio::runtime::Handle::current(),
        boot: Boot(0),
        started_us: 0,
        wall_clock_s: None,
        relocation: None,
    };
    let (genesis, identity) = (genesis(), replica_identity(0));
    let config = Config { id: 0, genesis, identity, log_retention_bytes: RETENTION_BYTES };
    assert!(Replica::start(config, host).await.is_err());
    assert_eq!(log.record(), None);
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_within_its_retention() {
    let bench = Bench::new().await;
    sleep(60 * SECOND).await;
    for state in bench.nodes.iter().map(|node| node.log.state()) {
        assert!(
            state.last.index > 2000 && state.last.index - state.purged.index < 256,
            "{state:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn claims_wait_while_no_quorum_has_room_and_all_else_goes_on() {
    let bench = Bench::new().await;
    let nodes = bench.roles();
    let set_free_bytes = async |nodes: &[&Node], bytes| {
        nodes.iter().for_each(|node| node.state.payloads.set_free_bytes(bytes));
        sleep(3 * SECOND).await;
    };
    set_free_bytes(&nodes[..2], 1 << 20).await;
    assert!(nodes.iter().all(|node| node.reading("claims_paused") == 0));
    timeout(SECOND, bench.sell(0)).await.unwrap();

    set_free_bytes(&nodes, 1 << 20).await;
    let stored_bytes = nodes.map(|node| node.reading("payload_disk_bytes"));
    let mut sale = std::pin::pin!(bench.sell(1));
    assert!(timeout(5 * SECOND, &mut sale).await.is_err());
    timeout(SECOND, bench.test_market.party(&bench.client, 2)).await.unwrap();
    assert_eq!(nodes.map(|node| node.reading("payload_disk_bytes")), stored_bytes);

    set_free_bytes(&nodes, 1 << 30).await;
    timeout(5 * SECOND, sale).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replica_tells_no_log_time_from_a_disk_that_its_peers_have_not_confirmed() {
    let bench = Bench::new().await;
    sleep(10 * SECOND).await;
    let old = &bench.nodes[0];
    let (log, state) = (old.log.after_power_cut(), Arc::new(old.state.copy()));
    let alone = boot(&Switch::default(), 0, log, state).await;
    assert!(alone.now() > LogTime(0));
    let heartbeat = alone.replica.heartbeats(tollgate_wire::Pace::Quick).next().await;
    assert_eq!(heartbeat.unwrap().now, LogTime(0));
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_large_disk_takes_no_claim_that_three_small_ones_lack_the_room_for() {
    let bench = Bench::new().await;
    let [leader, _, small @ ..] = bench.roles();
    for (free_bytes, is_taken) in [(1 << 20, false), (1 << 30, true)] {
        small.iter().for_each(|node| node.state.payloads.set_free_bytes(free_bytes));
        sleep(6 * SECOND).await;
        let ack = leader.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
        assert_eq!(ack.entry.is_some(), is_taken, "{ack:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn claims_still_wait_for_a_third_small_disk_once_two_full_ones_have_stopped_their_replicas() {
    let bench = Bench::new().await;
    let [leader, _, small, full @ ..] = bench.roles();
    for node in full {
        node.replica.stop();
        bench.unplug(node.id);
    }
    for (free_bytes, is_taken) in [(1 << 20, false), (1 << 30, true)] {
        small.state.payloads.set_free_bytes(free_bytes);
        assert_eq!(is_claim_taken(&bench, leader).await, is_taken);
    }
}

async fn is_claim_taken(bench: &Bench, leader: &Node) -> bool {
    sleep(6 * SECOND).await;
    leader.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap().entry.is_some()
}

/// Known issue G13. Games take disk too, and enough of them use up the reserve and stop all five replicas.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a game was opened with no room for it")]
async fn no_game_is_opened_on_disks_that_are_all_but_full() {
    let bench = Bench::new().await;
    let answer = bench.sell(0).await;
    let challenger = bench.test_market.party(&bench.client, 2).await;
    bench.nodes.iter().for_each(|node| node.state.payloads.set_free_bytes(4096));
    sleep(3 * SECOND).await;
    let challenge = challenger.transact(tollgate_protocol::Transaction::challenge(answer));
    let outcome = timeout(5 * SECOND, challenge).await;
    assert!(!matches!(outcome, Ok(Ok(_))), "a game was opened with no room for it");
}

/// Known issue G14. A server takes the refusal for a moment's overload, and goes on giving answers away.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refusal names no cause")]
async fn a_claim_that_waits_for_room_is_told_why() {
    let bench = Bench::new().await;
    bench.nodes.iter().for_each(|node| node.state.payloads.set_free_bytes(1 << 20));
    sleep(3 * SECOND).await;
    let [leader, ..] = bench.roles();
    let ack = leader.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
    let said = format!("{:?}", ack.response);
    assert!(!said.contains("Busy { retry_after_ms: 1000 }"), "the refusal names no cause");
}
