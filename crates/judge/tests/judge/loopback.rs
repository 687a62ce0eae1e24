//! What needs real files, sockets and TLS.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tollgate_client::{Client, Party};
use tollgate_judge::{Daemon, Listeners, LocalJudge, Peers, Setup, Stopped};
use tollgate_protocol::{
    AnswerNo, AnswerRef, Batch, ClusterId, Economics, Event, GameParams, Identity, Query, Receipt,
    Refusal, Reply, Scope, Topics, Transaction, encode,
};
use tollgate_wire::{
    Addresses, Dial, Directory, Judge, PayloadList, ReplicaId, Response, Submission, TicketKey,
};

use crate::test_market::{OUTPUT, TestMarket};

struct Bench {
    judge: LocalJudge,
    client: Client,
    test_market: TestMarket,
    server: Party,
    _directory: TempDir,
}

impl Bench {
    async fn new() -> Self {
        Self::opened_by(TestMarket::open).await
    }

    async fn opened_by(open: impl AsyncFnOnce(&Client, &Identity) -> TestMarket) -> Self {
        let (directory, settings, terms) =
            (TempDir::new().unwrap(), GameParams::default(), Economics::default());
        let judge =
            LocalJudge::start_with_retention(directory.path(), settings, terms, 1 << 20).unwrap();
        judge.ready().await;
        let client = Client::connect(judge.cluster());
        let test_market = open(&client, judge.operator()).await;
        let server = test_market.party(&client, 1).await;
        Self { judge, client, test_market, server, _directory: directory }
    }

    async fn sell(&self, nonce: u64) -> Receipt {
        let claim = self.test_market.claim(self.server.key(), nonce);
        self.server.claim(&claim).await.unwrap().body
    }

    async fn sell_all(&self, nonces: std::ops::Range<u64>) {
        stream::iter(nonces)
            .for_each_concurrent(64, async |nonce| _ = self.sell(nonce).await)
            .await;
    }

    fn reading(&self, id: ReplicaId, name: &str) -> u64 {
        let readings = self.judge.replica(id).unwrap().status().readings;
        readings.iter().find(|reading| reading.name == name).unwrap().value
    }

    async fn get(&self, id: usize, path: &str) -> (u16, String) {
        let address = &self.judge.cluster().replicas[id].http;
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    async fn assert_same_state(&self) {
        let peers = Peers::dial(self.judge.cluster(), self.judge.secrets(0)).unwrap();
        let index = peers.hash_state(self.judge.ready().await).await.unwrap();
        for id in 1..5 {
            assert_eq!(
                peers.state_hash(id, index).await.unwrap(),
                peers.state_hash(0, index).await.unwrap()
            );
        }
    }
}

#[tokio::test]
async fn no_replica_denies_a_claim_that_another_has_acknowledged() {
    let bench = Bench::new().await;
    for nonce in 0..50 {
        let receipt = bench.sell(nonce).await;
        let query = Query::Answer { answer: AnswerRef::Id(receipt.id), games_from: 0 };
        // A replica may decline to answer, as during an election; it may not be wrong.
        if let Ok(reply) = bench.judge.replica(nonce % 5).unwrap().query(query).await {
            assert!(matches!(reply, Reply::Answer(Some(view)) if view.receipt == receipt));
        }
    }
}

#[tokio::test]
async fn bad_input_gets_a_typed_refusal_and_stays_out_of_the_log() {
    let bench = Bench::new().await;
    let (server, cluster) = (bench.server.identity(), bench.client.cluster());
    let filing = bench.test_market.claim(server.key(), 0);
    let transactions = [Transaction::challenge(AnswerNo(0))];
    let signed = |cluster, transactions: &[Transaction]| {
        encode(&server.sign_batch(cluster, Batch { transactions: transactions.to_vec() }))
    };
    let refusal = async |bytes: Vec<u8>| bench.client.submit(bytes).await.unwrap_err();
    assert!(matches!(refusal(vec![]).await, Refusal::Malformed(_)));
    assert!(matches!(refusal(vec![0xff; 4000]).await, Refusal::Malformed(_)));
    assert!(matches!(refusal(signed(cluster, &[])).await, Refusal::Malformed(_)));
    assert_eq!(refusal(vec![0; Batch::MAX_SIGNED_BYTES + 1]).await, Refusal::Oversized);
    assert_eq!(refusal(signed(ClusterId([0; 32]), &transactions)).await, Refusal::BadSignature);

    let mut forged = bench.test_market.claim(server.key(), 1);
    std::sync::Arc::make_mut(&mut forged.payload).prompt = OUTPUT.to_vec();
    let unknown = Transaction::challenge(AnswerNo(u64::MAX));
    let payloads = PayloadList::new([encode(&forged.payload), encode(&filing.payload)]);
    let batch = signed(cluster, &[forged.claim.into(), filing.claim.into(), unknown]);
    let submission = Submission::new(0, None, batch.into()).with_payloads(payloads);
    let outcomes = loop {
        let Ok(judge) = bench.judge.cluster().dial(bench.judge.ready().await).await else {
            continue;
        };
        let ack = judge.submit(stream::iter([submission.clone()]).boxed()).next().await;
        match ack.map(|ack| ack.response) {
            Some(Response::Outcomes(outcomes)) => break outcomes,
            Some(Response::Refused(refusal)) => assert!(matches!(refusal, Refusal::Busy { .. })),
            _ => {}
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    };
    assert!(matches!(
        outcomes[..],
        [Err(Refusal::BadPayload(_)), Ok(_), Err(Refusal::UnknownAnswer)]
    ));
    assert_eq!(bench.client.overview().await.counts.claimed, 1);
}

#[tokio::test]
async fn a_feed_resumes_on_any_replica_with_nothing_missed_or_repeated() {
    let bench = Bench::new().await;
    let follow = async |id, after| {
        let topics = Topics { claims: true, ..Topics::default() };
        bench.judge.cluster().dial(id).await.unwrap().feed(after, topics).next().await.unwrap()
    };
    let start = follow(0, None).await;
    assert!(start.gap);
    let reading = async {
        let (mut cursor, mut answers) = (start.cursor, vec![]);
        for id in (0..5).cycle() {
            let event_batch = follow(id, Some(cursor)).await;
            assert!(!event_batch.gap && event_batch.cursor > cursor);
            cursor = event_batch.cursor;
            answers.extend(event_batch.events.iter().map(|event| match event {
                Event::Claimed(transcript) => transcript.answer.0,
                other => panic!("{other:?} was not asked for"),
            }));
            if answers.len() >= 500 {
                break;
            }
        }
        answers
    };
    let (answers, ()) = tokio::join!(reading, bench.sell_all(0..500));
    assert_eq!(answers, Vec::from_iter(0..500));
}

#[tokio::test]
async fn a_wiped_replica_takes_a_snapshot_under_load_and_restarts_from_it() {
    let mut bench = Bench::new().await;
    // Whoever leads next sends a snapshot only if it has purged its log. How many claims that takes
    // depends on how many share an entry.
    let has_purged = async |id| {
        let status: Value = serde_json::from_str(&bench.get(id, "/v1/status").await.1).unwrap();
        status["purged"].as_u64().unwrap() > 0
    };
    let mut sold = 3000;
    bench.sell_all(0..sold).await;
    while !stream::iter(0..5).all(&has_purged).await {
        assert!(sold < 15_000, "a log has outgrown its retention several times over");
        bench.sell_all(sold..sold + 500).await;
        sold += 500;
    }
    let wiped = bench.judge.ready().await;
    bench.judge.stop(wiped);
    fs::remove_dir_all(bench.judge.data(wiped)).unwrap();
    bench.judge.restart(wiped).unwrap();
    tokio::join!(bench.sell_all(sold..sold + 500), bench.judge.ready());
    assert!(bench.reading(wiped, "snapshots_installed") > 0);
    bench.assert_same_state().await;

    (0..5).for_each(|id| bench.judge.stop(id));
    (0..5).for_each(|id| bench.judge.restart(id).unwrap());
    bench.assert_same_state().await;
    assert_eq!(bench.client.overview().await.counts.claimed, sold + 500);
}

#[tokio::test]
async fn a_damaged_log_keeps_its_replica_from_starting_and_says_what_to_do() {
    let mut bench = Bench::new().await;
    bench.sell(0).await;
    bench.judge.ready().await;
    bench.judge.stop(0);
    let files =
        fs::read_dir(bench.judge.data(0).join("log")).unwrap().map(|file| file.unwrap().path());
    let file: PathBuf = files.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&file).unwrap();
    let claim = encode(&bench.test_market.claim(bench.server.key(), 0).claim);
    let place = bytes.windows(claim.len()).position(|window| window == claim).unwrap();
    bytes[place] ^= 1;
    fs::write(&file, bytes).unwrap();
    let why = bench.judge.restart(0).unwrap_err();
    assert!(
        matches!(why, Stopped::DiskFailed(_))
            && why.to_string().contains("move the data directory aside and keep it")
    );
}

#[tokio::test]
async fn nothing_of_another_cluster_is_accepted() {
    let (mut ours, mut theirs) = (Bench::new().await, Bench::new().await);
    assert!(
        Peers::dial(ours.judge.cluster(), ours.judge.secrets(1)).unwrap().report(0).await.is_ok()
    );
    assert!(
        Peers::dial(ours.judge.cluster(), theirs.judge.secrets(1))
            .unwrap()
            .report(0)
            .await
            .is_err()
    );

    ours.judge.stop(0);
    theirs.judge.stop(0);
    fs::remove_dir_all(ours.judge.data(0)).unwrap();
    fs::rename(theirs.judge.data(0), ours.judge.data(0)).unwrap();
    assert!(matches!(ours.judge.restart(0), Err(Stopped::Misconfigured(_))));
}

#[tokio::test]
async fn http_tells_of_answers_and_refuses_to_guess_without_a_quorum() {
    let mut bench = Bench::new().await;
    let (receipt, watcher) = (bench.sell(0).await, bench.test_market.party(&bench.client, 2).await);
    // On a busy machine the client sends it twice, and may hear only of the second.
    let outcome = watcher.transact(Transaction::challenge(receipt.answer)).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    let path = format!("/v1/answers/{}", receipt.id);
    let answer: Value = serde_json::from_str(&bench.get(0, &path).await.1).unwrap();
    assert_eq!(
        (&answer["status"], &answer["root"]),
        (&"pending".into(), &receipt.root.to_string().into())
    );
    assert_eq!(answer["games"][0]["challenger"], watcher.key().to_string());
    assert!(answer["games"][0]["winner"].is_null() && answer["window_closes_at_ms"].is_u64());
    assert_eq!(bench.get(0, &format!("/v1/answers/{}", "0".repeat(64))).await.0, 404);
    assert_eq!(bench.get(0, "/readyz").await.0, 200);
    assert!(bench.get(0, "/metrics").await.1.contains("tollgate_judge_log_bytes_total"));

    (1..4).for_each(|id| bench.judge.stop(id));
    assert_eq!(bench.get(0, &path).await.0, 503);
    bench.judge.restart(0).unwrap();
    let statuses = [
        bench.get(0, "/livez").await.0,
        bench.get(0, "/readyz").await.0,
        bench.get(0, &path).await.0,
    ];
    assert_eq!(statuses, [200, 503, 503]);
    assert!(bench.get(0, "/v1/status").await.1.contains(r#""role":"rejoining""#));
}

#[tokio::test]
async fn the_status_and_the_metrics_say_why_log_time_is_paused() {
    let bench = Bench::new().await;
    (0..5).for_each(|id| bench.judge.replica(id).unwrap().watch_port(JammedPort));
    let paused_seconds = |metrics: &str| {
        let name = r#"tollgate_judge_clock_paused_seconds_total{reason="port_unreachable"} "#;
        metrics.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok())
    };
    let shown = async {
        for id in (0..5).cycle() {
            let status = bench.get(id, "/v1/status").await.1;
            if status.contains(r#""clock_paused_because":"port_unreachable""#)
                && paused_seconds(&bench.get(id, "/metrics").await.1) > Some(1.0)
            {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), shown)
        .await
        .expect("no reason was shown");
}

/// A port for parties to which no connection can be made.
struct JammedPort;

impl tollgate_judge::PortProbes for JammedPort {
    async fn dial_self(&self) -> bool {
        false
    }

    async fn wait_for_turn(&self, _: tollgate_judge::Reader) {}

    fn favour_buyers(&self, _: bool) {}

    fn slot_queue(&self) -> tollgate_judge::SlotQueue {
        tollgate_judge::SlotQueue {
            evictions: 0,
            is_awaited: false,
            first_turn: None,
            last_turn: std::time::Instant::now(),
            has_room: true,
            retry_within: std::time::Duration::ZERO,
        }
    }
}

/// A partition tells neither end, and what is sent into one may be held for long after it heals.
#[tokio::test]
async fn a_connection_to_a_peer_that_goes_dead_while_idle_is_replaced_before_it_is_needed() {
    let bench = Bench::new().await;
    let (relay, mut cluster) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), bench.judge.cluster().clone());
    let relayed = relay.local_addr().unwrap().to_string();
    let direct = std::mem::replace(&mut cluster.replicas[0].peers, relayed);
    let peers = Peers::dial(&cluster, bench.judge.secrets(1)).unwrap();
    for _ in 0..2 {
        let mut asking = std::pin::pin!(peers.report(0));
        let (mut near, _) = tokio::select! {
            accepted = relay.accept() => accepted.unwrap(),
            answer = &mut asking => panic!("no new connection was made: {answer:?}"),
        };
        let mut far = TcpStream::connect(&direct).await.unwrap();
        tokio::select! {
            answer = asking => assert!(answer.is_ok(), "{answer:?}"),
            ended = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
        }
        let (mut nowhere, patience) = (tokio::io::sink(), Duration::from_secs(30));
        let hung_up = tokio::time::timeout(patience, tokio::io::copy(&mut near, &mut nowhere));
        let _ = hung_up.await.expect("the dead connection is given up");
    }
}

#[tokio::test]
async fn a_key_file_that_leaves_many_calls_open_is_hung_up_on() {
    let bench = Bench::new().await;
    let thief = Peers::dial(bench.judge.cluster(), bench.judge.secrets(1)).unwrap();
    // No replica ever gets so far.
    let calls = (0..500).map(|_| thief.state_hash(0, u64::MAX));
    let mut calls = stream::FuturesUnordered::from_iter(calls);
    let ended = tokio::time::timeout(Duration::from_secs(60), calls.next()).await;
    assert!(ended.expect("they are all held").unwrap().is_err());
    drop(calls);
    bench.sell(0).await;
}

#[tokio::test]
async fn only_the_operators_key_exports_the_state() {
    let bench = Bench::new().await;
    bench.sell(0).await;
    let (cluster, secrets) = (bench.judge.cluster(), bench.judge.secrets(3));
    let back_up = async |peers: &Peers, replica| {
        peers.back_up(replica, cluster.genesis.cluster, std::io::sink()).await
    };
    let thief = Peers::dial(cluster, secrets).unwrap();
    for replica in 0..5 {
        assert!(back_up(&thief, replica).await.is_err(), "a key file has exported the state");
    }
    let operator = Peers::dial_as(cluster, secrets, bench.judge.operator()).unwrap();
    // On a busy machine the lead may move meanwhile.
    let saving = async { while back_up(&operator, bench.judge.ready().await).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(120), saving).await.unwrap();
}

/// The replica's key file can make the MAC of anybody's ticket for that replica.
#[tokio::test]
async fn a_key_file_reads_no_prompt_in_the_name_of_an_admitted_reader() {
    let bench = Bench::opened_by(TestMarket::open_in_private).await;
    let (cluster, reader) = (bench.judge.cluster(), tollgate_wire::new_identity());
    let operator = Client::connect(cluster).party(bench.judge.operator().clone());
    operator.admit(reader.key(), true).await.unwrap();
    bench.sell(0).await;
    let reads_with = async |key: Option<TicketKey>| loop {
        let query = Query::Transcripts(Scope::Only(vec![AnswerNo(0)]));
        if let Ok(judge) = cluster.dial_at(3, &cluster.replicas[3].parties, key.clone()).await
            && let Ok(reply) = judge.query(query).await
        {
            return matches!(reply, Reply::Transcripts(page) if !page.items.is_empty());
        }
    };
    let forged = TicketKey::of_replica(&bench.judge.secrets(3).identity(), reader.key());
    assert!(!reads_with(forged).await, "a key file has read a prompt");
    assert!(reads_with(TicketKey::of_party(&reader, cluster.genesis.replicas[3])).await);
}

#[tokio::test]
async fn only_the_operators_key_moves_the_lead() {
    let Bench { judge, _directory, .. } = Bench::new().await;
    let leader = judge.ready().await;
    let secrets = judge.secrets((leader + 1) % 5);
    let thief = Peers::dial(judge.cluster(), secrets).unwrap();
    for replica in 0..5 {
        assert!(thief.hand_over(replica, None).await.is_err());
    }
    let operator = Peers::dial_as(judge.cluster(), secrets, judge.operator()).unwrap();
    // On a busy machine the lead may move by itself.
    let moving = async { while operator.hand_over(judge.ready().await, None).await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(120), moving).await.unwrap();
}

/// L26. Its peers find another process at its address, so they never show it their roster.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_that_is_turned_away_and_hears_that_it_was_replaced_in_place_is_shut_out() {
    let root = TempDir::new().unwrap();
    let judge = LocalJudge::start(root.path(), <_>::default(), <_>::default()).unwrap();
    judge.ready().await;
    let any = || "127.0.0.1:0".to_owned();
    let listeners = Listeners::bind(&Addresses { parties: any(), peers: any(), http: any() }, None);
    let mut cluster = judge.cluster().clone();
    let directory = Directory::from(cluster.clone());
    let setup = Setup {
        directory: directory.clone(),
        secrets: judge.secrets(0).clone(),
        data: root.path().join("old"),
        log_retention_bytes: 1 << 20,
        cache: None,
        time_checks: true,
        release_freed_memory: None,
    };
    let old = Daemon::start(setup, listeners.unwrap()).unwrap();
    let answers_a_call = async || {
        let call = stream::iter([<_>::default()]).boxed();
        let answer =
            old.replica().exchange(tollgate_judge::host::Caller::Operator, call).next().await;
        !format!("{answer:?}").contains("another process has taken")
    };

    let at = cluster.replicas[0].clone();
    cluster.relocate(judge.operator(), 0, at, std::time::UNIX_EPOCH).unwrap();
    directory.hear(&Directory::from(cluster).tell());
    let shut_out = async {
        while answers_a_call().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let shut_out = tokio::time::timeout(Duration::from_secs(60), shut_out).await;
    assert!(shut_out.is_ok(), "it may yet vote");
    assert!(old.replica().status().waiting_because.unwrap().contains("shut out"));
}

/// L26. Its peers find nobody at its address, and only their rosters say that it has a successor.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_process_that_was_replaced_in_place_is_shut_out_though_its_successor_is_down() {
    let root = TempDir::new().unwrap();
    let mut judge = LocalJudge::start(root.path(), <_>::default(), <_>::default()).unwrap();
    judge.ready().await;
    judge.stop(0);
    let any = || "127.0.0.1:0".to_owned();
    let anywhere = Addresses { parties: any(), peers: any(), http: any() };
    let [named, unnamed] = [(); 2].map(|()| Listeners::bind(&anywhere, None).unwrap());
    let mut cluster = judge.cluster().clone();
    let [earlier, later] = ["old", "new"].map(|data| {
        let at = named.addresses().unwrap();
        cluster.relocate(judge.operator(), 0, at, std::time::UNIX_EPOCH).unwrap();
        Setup {
            directory: cluster.clone().into(),
            secrets: judge.secrets(0).clone(),
            data: root.path().join(data),
            log_retention_bytes: 1 << 20,
            cache: None,
            time_checks: true,
            release_freed_memory: None,
        }
    });
    let pause = || tokio::time::sleep(Duration::from_millis(10));
    let successor = Daemon::start(later, named).unwrap();
    while successor.replica().query(Query::Overview).await.is_err() {
        pause().await;
    }
    drop(successor);

    let old = Daemon::start(earlier, unnamed).unwrap();
    let answers_a_call = async || {
        let call = stream::iter([<_>::default()]).boxed();
        let answer =
            old.replica().exchange(tollgate_judge::host::Caller::Operator, call).next().await;
        !format!("{answer:?}").contains("another process has taken")
    };
    let shut_out = async {
        while answers_a_call().await {
            pause().await;
        }
    };
    let shut_out = tokio::time::timeout(Duration::from_secs(60), shut_out).await;
    assert!(shut_out.is_ok(), "it may yet vote");
}
