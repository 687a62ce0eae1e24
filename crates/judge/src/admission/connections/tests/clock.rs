//! Log time waits while the port keeps parties waiting.

use super::*;

in_either_speech!(
    of_too_many_parties_the_excess_is_told_to_wait_but_never_one_that_owes_a_move,
    log_time_stands_still_while_there_is_no_memory_for_all_parties_that_are_in_disputes,
);

#[tokio::test]
async fn log_time_waits_while_a_buyer_would_get_no_turn_at_the_leader() {
    let bench = Bench::new().await;
    let holder = Owner::Holder(PartyKey([1; 32]));
    let turns = join_all(bench.ports.iter().map(|it| it.scheduler.wait_in_line(holder))).await;
    bench.assert_clock_stands_still().await;
    drop(turns);
    bench.wait_for_clock().await;
}

/// Any of the unread bytes may be the move of a party that cannot reach the leader.
#[tokio::test]
async fn log_time_waits_for_what_the_followers_have_yet_to_read() {
    let bench = Bench::new().await;
    let party = Owner::Party(PartyKey([1; 32]));
    let turns = join_all(bench.ports.iter().map(|it| it.scheduler.wait_in_line(party))).await;
    let laggards =
        || bench.ports.iter().map(|it| it.replica.clock.path_probe.laggards().busy).max();
    until(|| laggards() > Some(REPLICAS / 2)).await;
    drop(turns);
    until(|| laggards() == Some(0)).await;
    bench.wait_for_clock().await;
}

#[tokio::test]
async fn log_time_stands_still_while_the_leader_accepts_no_connection() {
    let acceptor = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (handle, (resume, resumed)) = (acceptor.handle().clone(), std::sync::mpsc::channel());
    let (_running, ended) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || resumed.recv().map(|()| acceptor.block_on(ended)));
    let bench = Bench::with_acceptor(&handle).await;

    bench.assert_clock_stands_still().await;
    resume.send(()).unwrap();
    bench.wait_for_clock().await;
}

async fn of_too_many_parties_the_excess_is_told_to_wait_but_never_one_that_owes_a_move(
    speech: Speech,
) {
    let bench = Bench::new().await;
    let client = Client::connect(bench.judge.cluster());
    let test_market = TestMarket::open(&client, bench.judge.operator()).await;
    let (server, watcher) =
        (test_market.party(&client, 1).await, test_market.party(&client, 2).await);
    let receipt = server.claim(&test_market.claim(server.key(), 0)).await.unwrap();
    open_game(&watcher, receipt.body.answer).await;
    let parties = Vec::from_iter((0..speech.full_port()).map(|_| new_identity()));
    bench.bond(&parties).await;

    let is_told_to_wait = AtomicBool::new(false);
    let stay_connected = async |party, replica| loop {
        match speech.directory(&bench.cluster, party).dial(replica).await {
            Ok(connection) => _ = connection.heartbeats(Pace::Resting).count().await,
            Err(why) => _ = is_told_to_wait.fetch_or(why.0.contains("told to wait"), Relaxed),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let everywhere = |party| (0..REPLICAS as ReplicaId).map(move |replica| (party, replica));
    let crowd = parties.iter().flat_map(everywhere).map(|(party, id)| stay_connected(party, id));
    // On a starved machine a handshake may not begin in time, and a client then dials again.
    let get_in = async |(party, replica)| loop {
        match speech.directory(&bench.cluster, party).dial(replica).await {
            Ok(connection) => break connection.heartbeats(Pace::Quick),
            Err(why) => assert!(!why.0.contains("told to wait"), "{why:?}"),
        }
    };
    let disputants = async {
        let waits = |port: &Arc<PartyPort>| port.replica.machine.meters.parties_told_to_wait.get();
        until(|| is_told_to_wait.load(Relaxed) && bench.ports.iter().all(|it| waits(it) > 0)).await;
        let both = [&server, &watcher].into_iter().flat_map(|party| everywhere(party.identity()));
        let mut connections = join_all(both.map(get_in)).await;
        join_all(connections.iter_mut().map(assert_open)).await;
        // By then every slot has come up for changing hands.
        let port = &bench.ports[0];
        let handshakes = || port.replica.machine.meters.handshakes.get();
        let enough = handshakes() + 2 * port.gate.slots_taken() as u64;
        until(|| handshakes() > enough).await;
        bench.assert_clock_stands_still_between_rounds().await;
        join_all(connections.iter_mut().map(assert_open)).await;
    };
    tokio::select! {
        _ = join_all(crowd) => {}
        () = disputants => {}
    }
    assert!(bench.ports.iter().all(|port| port.memory.parties_crowded_out() == 0));
    until(|| bench.ports[0].gate.slots_taken() == 0).await;
    get_in((&parties[0], 0)).await.next().await.unwrap();
    bench.wait_for_clock().await;
}

async fn log_time_stands_still_while_there_is_no_memory_for_all_parties_that_are_in_disputes(
    speech: Speech,
) {
    let bench = Bench::new().await;
    let client = Client::connect(bench.judge.cluster());
    let test_market = TestMarket::open(&client, bench.judge.operator()).await;
    let server = test_market.party(&client, 0).await;
    let receipt = server.claim(&test_market.claim(server.key(), 0)).await.unwrap();
    let challenge = async |number| {
        let party = test_market.party(&client, number as u32).await;
        open_game(&party, receipt.body.answer).await;
        party.identity().clone()
    };
    let parties = join_all((1..=speech.full_port()).map(challenge)).await;
    bench.judge.ready().await;
    let stay_connected = async |party, replica| loop {
        if let Ok(connection) = speech.directory(&bench.cluster, party).dial(replica).await {
            connection.heartbeats(Pace::Quick).count().await;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    let everywhere = |party| (0..REPLICAS as ReplicaId).map(move |replica| (party, replica));
    let crowd = parties.iter().flat_map(everywhere).map(|(party, id)| stay_connected(party, id));
    tokio::select! {
        _ = join_all(crowd) => {}
        () = bench.assert_clock_stands_still_between_rounds() => {}
    }
    bench.wait_for_clock().await;
}
