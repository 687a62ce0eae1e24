//! What connections are charged for, and who is evicted when memory runs out.

use super::*;

in_either_speech!(a_connection_is_not_charged_for_a_long_submission_once_that_has_been_answered,);

#[tokio::test]
async fn a_crowd_of_idle_connections_evicts_no_bonded_party_and_keeps_nobody_out() {
    let bench = Bench::new().await;
    let bonded = bench.cluster.as_party(bench.judge.operator()).dial(0).await.unwrap();
    bench.issue(&*bonded).await;
    let mut heartbeats = bonded.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();

    let mut crowd = vec![];
    for _ in 0..2 * MEMORY_BYTES / CONNECTION_BYTES {
        crowd.push(TcpStream::connect(&bench.cluster.replicas[0].parties).await.unwrap());
    }
    for oldest in &mut crowd[..MEMORY_BYTES / CONNECTION_BYTES] {
        assert_eq!(oldest.read(&mut [0]).await.unwrap(), 0);
    }
    bench.issue(&*bench.dial().await).await;
    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn whoever_holds_too_much_is_hung_up_on_and_nobody_else() {
    let bench = Bench::new().await;
    let modest = bench.dial().await;
    let mut heartbeats = modest.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();

    let many_calls = bench.dial().await;
    hung_up((0..1000).map(|_| many_calls.heartbeats(Pace::Quick))).await;

    let servers = (0..25_000u32).map(|n| PartyKey(*blake3::hash(&n.to_le_bytes()).as_bytes()));
    let (long_requests, topics) =
        (bench.dial().await, Topics { servers: servers.collect(), ..Topics::default() });
    hung_up((0..10).map(|_| long_requests.feed(None, topics.clone()))).await;

    let (deaf, junk) = (bench.dial().await, Submission::new(0, None, vec![0; 8].into()));
    let mut unread = deaf.submit(stream::repeat(junk).boxed());
    unread.next().await;
    hung_up([deaf.heartbeats(Pace::Quick)].into_iter()).await;

    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn a_request_is_charged_for_what_it_becomes_and_not_for_its_length() {
    let bench = Bench::new().await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let connection = bench.cluster.dial(follower).await.unwrap();
    let mut heartbeats = connection.heartbeats(Pace::Quick);
    heartbeats.next().await.unwrap();
    let ask =
        |answers| connection.query(Query::Transcripts(Scope::Only(vec![AnswerNo(0); answers])));
    while ask(100_000).await.is_err() {}

    // A megabyte on the wire, and as large as the whole memory once it is decoded.
    assert!(ask(1_048_000).await.is_err());
    hung_up([heartbeats].into_iter()).await;
}

#[tokio::test]
async fn a_batch_is_charged_for_what_its_transactions_become() {
    let bench = Bench::new().await;
    let replica = bench.judge.replica(bench.judge.ready().await).unwrap();
    let client = Client::connect(bench.judge.cluster());
    TestMarket::open(&client, bench.judge.operator()).await;
    let mut manifest = client.models().await.remove(0);
    manifest.graph.stages = vec![tollgate_vm::Stage { repeat: 0, nodes: vec![] }; 450];
    let transactions = vec![Transaction::Register(Box::new(manifest)); 8];
    let batch = new_identity().sign_batch(bench.cluster.genesis.cluster, Batch { transactions });
    let submission = Submission::new(0, None, encode(&batch).into());

    let submissions = stream::iter([submission]).boxed();
    let session = Session::new(replica.admission.clone(), replica.admission.origin(), submissions);
    let (held_bytes, mut acks) = (session.held_bytes(), session.acks().boxed());
    assert!(acks.next().now_or_never().is_none());
    assert!(held_bytes() > 8 * 450 * size_of::<tollgate_vm::Stage>());
    acks.next().await.unwrap();
    assert_eq!(held_bytes(), 0);
}

#[tokio::test]
async fn a_connection_stays_charged_for_the_tables_that_its_calls_have_grown() {
    const CALLS: usize = 200;
    let bench = Bench::new().await;
    // The leader's memory has its probes in it too.
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let (connection, memory) =
        (bench.cluster.dial(follower).await.unwrap(), &bench.ports[follower as usize].memory);
    let mut calls = Vec::from_iter((0..CALLS).map(|_| connection.heartbeats(Pace::Quick)));
    join_all(calls.iter_mut().map(StreamExt::next)).await;
    drop(calls);

    until(|| memory.held_bytes() < CONNECTION_BYTES + CALLS * CALL_BYTES / 4).await;
    let mut heartbeats = connection.heartbeats(Pace::Quick);
    // By the second of these, the replica has had the time to end every other call.
    heartbeats.by_ref().take(2).count().await;
    assert!(memory.held_bytes() > CONNECTION_BYTES + CALLS * 1000);
}

async fn a_connection_is_not_charged_for_a_long_submission_once_that_has_been_answered(
    speech: Speech,
) {
    const LENGTH: usize = 500_000;
    let bench = Bench::new().await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let party = speech.directory(&bench.cluster, bench.judge.operator());
    let connection = party.dial(follower).await.unwrap();
    let submission = Submission::new(0, None, vec![0; LENGTH].into());
    let mut acks = connection.submit(stream::iter([submission]).chain(stream::pending()).boxed());
    acks.next().await.unwrap();
    until(|| bench.ports[follower as usize].memory.held_bytes() < LENGTH).await;
    assert_open(&mut connection.heartbeats(Pace::Quick)).await;
    assert!(acks.next().now_or_never().is_none(), "the call has ended");
}

#[tokio::test]
async fn a_call_with_more_headers_than_it_is_charged_for_is_refused() {
    let bench = Bench::new().await;
    let (address, tls) = (&bench.cluster.replicas[0].parties, bench.cluster.party_tls(0));
    let channel = tollgate_wire::endpoint(address, tls).unwrap().connect().await.unwrap();
    let status_with = async |headers| {
        let call = Request::post("/tollgate.v1.Judge/Pulses");
        let call = (0..headers).fold(call, |call, _| call.header("a", ""));
        channel.clone().oneshot(call.body(Body::empty()).unwrap()).await.map(|it| it.status()).ok()
    };
    assert_eq!(status_with(20).await, Some(StatusCode::OK));
    assert_ne!(status_with(400).await, Some(StatusCode::OK));
}

#[tokio::test]
async fn an_address_gets_few_streams_of_the_log_and_each_is_charged_for_a_part() {
    let bench = Bench::new().await;
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let (replica, secrets) =
        (bench.judge.replica(follower).unwrap(), bench.judge.secrets(follower));
    let port = PartyPort::new(replica, bench.cluster.clone().into(), secrets, PARTIES_MEMORY_BYTES)
        .unwrap();
    port.open(socket, &Handle::current()).unwrap();

    let mut streams = vec![];
    let open = async || {
        let connection = bench.cluster.dial_at(follower, &address, None).await.unwrap();
        let mut parts = connection.log(tollgate_wire::LogRequest::Entries { after: 0 });
        parts.next().await.map(|_| (connection, parts))
    };
    for _ in 0..shares::LOG_STREAMS {
        streams.push(open().await.unwrap());
    }
    assert!(port.memory.held_bytes() > shares::LOG_STREAMS * (512 << 10));
    assert!(open().await.is_none());
    streams.pop();
    while open().await.is_none() {}
}
