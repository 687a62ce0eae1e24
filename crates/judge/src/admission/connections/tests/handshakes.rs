//! Who gets a handshake while others flood the port.

use super::*;

#[tokio::test]
async fn a_party_that_stakes_after_it_has_dialled_outlasts_strangers_handshakes() {
    let (bench, party) = (Bench::new().await, new_identity());
    let mut heartbeats = bench.listen(&party, 0).await;
    let mut unbonded = bench.listen(&new_identity(), 0).await;
    bench.bond(std::slice::from_ref(&party)).await;
    assert_open(&mut heartbeats).await;

    let mut handshakes = vec![];
    for _ in 0..2 * MEMORY_BYTES / CONNECTION_BYTES {
        handshakes.push(bench.begin_handshake(None, 0).await);
    }
    assert_open(&mut heartbeats).await;
    assert_open(&mut unbonded).await;

    // A stranger's call gives way only to other calls.
    let flood = async {
        let mut crowd = vec![];
        loop {
            crowd.push(bench.listen(&new_identity(), 0).await);
        }
    };
    tokio::select! {
        _ = unbonded.count() => {}
        () = flood => {}
    }
    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn a_bonded_party_gets_in_while_strangers_fill_the_queue_for_handshakes() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let stranger = |number| Owner::at(std::net::Ipv4Addr::from_bits(number).into());
    let _queue = Vec::from_iter((0..).map_while(|it| bench.ports[0].gate.queue(stranger(it))));

    assert!(bench.cluster.dial(0).await.is_err());
    assert!(bench.cluster.as_party(&new_identity()).dial(0).await.is_err());
    bench.listen(&party, 0).await.next().await.unwrap();
}

#[tokio::test]
async fn a_buyer_with_no_stake_gets_in_while_strangers_fill_the_queue_and_takes_no_slot() {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let stranger = |number| Owner::at(std::net::Ipv4Addr::from_bits(number).into());
    let _queue = Vec::from_iter((0..).map_while(|it| bench.ports[0].gate.queue(stranger(it))));

    assert!(bench.cluster.as_party(&new_identity()).dial(0).await.is_err());
    let mut heartbeats = bench.listen(&buyer, 0).await;
    heartbeats.next().await.unwrap();
    assert_eq!(bench.ports[0].gate.slots_taken(), 0);
}

#[tokio::test]
async fn a_buyer_gets_in_while_other_accounts_fill_the_queue() {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let place = |number| bench.ports[0].gate.queue(Owner::Holder(PartyKey([number; 32])));
    let _queue = Vec::from_iter((0..200).filter_map(place));
    bench.listen(&buyer, 0).await.next().await.unwrap();
}

#[tokio::test]
async fn a_dial_that_a_buyer_has_given_up_gets_no_handshake() {
    let (bench, buyer) = (Bench::new().await, new_identity());
    let operator = Client::connect(bench.judge.cluster()).party(bench.judge.operator().clone());
    operator.issue(buyer.key(), Credits(1)).await.unwrap();
    bench.judge.ready().await;
    let port = &bench.ports[0];
    let turn = port.scheduler.wait_in_line(Owner::Holder(PartyKey([1; 32]))).await;
    let mut dial = bench.begin_handshake(Some(&buyer), 0).await;
    dial.shutdown().await.unwrap();
    drop(turn);
    let _ = dial.read(&mut [0]).await;
    assert_eq!(port.replica.machine.meters.strangers_refused.get(), 1, "it was let in");
}

#[tokio::test]
async fn endless_handshakes_by_strangers_and_by_one_party_hold_no_clock_and_evict_no_other_party() {
    let (bench, [hostile, honest]) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&[hostile.clone(), honest.clone()]).await;
    let leader = bench.judge.ready().await;
    let mut heartbeats = bench.listen(&honest, leader).await;

    let flood = async |party| {
        let mut crowd = std::collections::VecDeque::new();
        loop {
            crowd.push_front(bench.begin_handshake(party, leader).await);
            crowd.truncate(2 * MEMORY_BYTES / CONNECTION_BYTES);
        }
    };
    let memory = &bench.ports[leader as usize].memory;
    let watch = async {
        until(|| memory.held_bytes() > MEMORY_BYTES - 2 * CONNECTION_BYTES).await;
        bench.wait_for_clock().await;
    };
    tokio::select! {
        _ = join_all([flood(None), flood(Some(&hostile))]) => {}
        () = watch => {}
    }
    assert_eq!(memory.parties_crowded_out(), 0);
    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn a_ticket_that_arrives_in_pieces_counts_against_its_party_s_queue() {
    let bench = Bench::new().await;
    let (port, operator) = (&bench.ports[0], bench.judge.operator());
    let owner = Owner::Party(operator.key());
    let _queue = Vec::from_iter(std::iter::from_fn(|| port.gate.queue(owner)));
    let key = TicketKey::of_party(operator, bench.cluster.genesis.replicas[0]).unwrap();

    let mut stream = TcpStream::connect(&bench.cluster.replicas[0].parties).await.unwrap();
    stream.set_nodelay(true).unwrap();
    for piece in key.open_with(0, HELLO).chunks(7) {
        stream.write_all(piece).await.unwrap();
        tokio::task::yield_now().await;
    }
    until(|| port.replica.machine.meters.parties_refused.get() == 1).await;
}

#[tokio::test]
async fn a_dial_whose_first_attempts_go_unanswered_gets_in_with_a_later_one() {
    let bench = Bench::new().await;
    let flooded = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = flooded.local_addr().unwrap().to_string();
    let port = bench.cluster.replicas[0].parties.clone();
    tokio::spawn(async move {
        let _unanswered = [flooded.accept().await, flooded.accept().await];
        let (mut caller, _) = flooded.accept().await?;
        tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(port).await?).await
    });
    bench
        .cluster
        .dial_at(0, &address, None)
        .await
        .unwrap()
        .heartbeats(Pace::Quick)
        .next()
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_party_whose_handshake_cannot_begin_in_time_is_hung_up_on_while_those_inside_are_served()
{
    let (bench, parties) = (Bench::new().await, [new_identity(), new_identity()]);
    bench.bond(&parties).await;
    let mut inside = bench.listen(&parties[0], 0).await;
    let turns = bench.ports[0].handshakes.acquire_many(HANDSHAKES_A_ROUND as u32).await;
    let mut outside = bench.begin_handshake(Some(&parties[1]), 0).await;
    let began = std::time::Instant::now();
    assert_eq!(outside.read(&mut [0]).await.unwrap(), 0);
    assert!(began.elapsed() < connection::HANDSHAKE_TIMEOUT);
    inside.next().await.unwrap();
    drop(turns);
    let _heartbeats = bench.listen(&parties[1], 0).await;
}

/// In a rush the line is long, and most of those in it have found another replica before their turn.
#[tokio::test]
async fn a_party_that_waits_for_its_handshake_at_a_port_with_room_takes_no_slot() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let port = &bench.ports[follower as usize];
    let _line = port.handshakes.acquire_many(HANDSHAKES_A_ROUND as u32).await.unwrap();
    let _caller = bench.begin_handshake(Some(&party), follower).await;
    until(|| {
        assert_eq!(port.gate.slots_taken(), 0);
        port.replica.machine.meters.parties_refused.get() > 0
    })
    .await;
}
