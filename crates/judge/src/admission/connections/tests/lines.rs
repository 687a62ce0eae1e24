//! Lines at a real port: floods, slow readers, bad frames, and the clock.

use std::sync::Weak;
use std::task::{Context, Poll};

use tokio::io::DuplexStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tollgate_listener::Served;
use tollgate_wire::{Cursor, LINE_PROTOCOL, MAX_REQUEST_BYTES, frames};

use super::*;

const PULSES: u8 = 0;
const SUBMIT: u8 = 1;
const MESSAGE: u8 = 0x10;
const MORE: u8 = 0x12;

fn frame(kind: u8, call: u64, rest: &[u8]) -> Vec<u8> {
    let mut frame = vec![];
    frames::put(&mut frame, kind, |body| body.extend([&call.to_le_bytes(), rest].concat()));
    frame
}

impl Bench {
    /// A connection of `party`'s to the first replica, on which the test speaks for itself.
    async fn shake_hands(&self, party: &Identity, protocols: &[&[u8]]) -> TlsStream<DuplexStream> {
        let key = TicketKey::of_party(party, self.cluster.genesis.replicas[0]).unwrap();
        let mut port = TcpStream::connect(&self.cluster.replicas[0].parties).await.unwrap();
        let (near, mut far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            let mut hello = Vec::with_capacity(2048);
            far.read_buf(&mut hello).await?;
            port.write_all(&key.open_with(0, &hello)).await?;
            tokio::io::copy_bidirectional(&mut far, &mut port).await
        });
        let mut roots = RootCertStore::empty();
        roots
            .add(CertificateDer::from_pem_slice(self.cluster.authority.as_bytes()).unwrap())
            .unwrap();
        let config = ClientConfig::builder_with_provider(tollgate_wire::tls_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap();
        let mut config = config.with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
        let name = "replica-0.tollgate.internal".try_into().unwrap();
        TlsConnector::from(Arc::new(config)).connect(name, near).await.unwrap()
    }
}

/// Reads until the replica hangs up.
async fn read_to_end(mut socket: TlsStream<DuplexStream>) {
    _ = tokio::io::copy(&mut socket, &mut tokio::io::sink()).await;
}

#[tokio::test]
async fn a_key_that_stakes_keeps_its_line_and_then_pays_for_a_quarter_of_a_connection() {
    let (bench, party) = (Bench::new().await, new_identity());
    let follower = (bench.judge.ready().await + 1) % REPLICAS as ReplicaId;
    let port = &bench.ports[follower as usize];
    let mut heartbeats = bench.listen(&party, follower).await;
    assert!(port.memory.held_bytes() > CONNECTION_BYTES);

    bench.bond(std::slice::from_ref(&party)).await;
    until(|| port.gate.slots_taken() == 1 && port.memory.held_bytes() < CONNECTION_BYTES / 3).await;
    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn bonded_parties_that_flood_their_lines_keep_no_other_party_and_no_tick_waiting() {
    let (bench, parties) = (Bench::new().await, [(); 4].map(|()| new_identity()));
    bench.bond(&parties).await;
    let leader = bench.judge.ready().await;
    let dial = async |party| bench.cluster.as_party(party).dial(leader).await.unwrap();
    let [junk, queries, feeds, honest] = &join_all(parties.iter().map(dial)).await[..] else {
        unreachable!()
    };
    let junk = junk.submit(stream::repeat(Submission::new(0, None, vec![0; 8].into())).boxed());
    let queries = stream::repeat_with(|| queries.query(Query::Overview)).buffer_unordered(100);
    let feed = || feeds.feed(Some(Cursor::at(0)), Topics::default()).into_future();
    let feeds = stream::repeat_with(feed).buffer_unordered(100);
    let served = async {
        for _ in 0..20 {
            bench.issue(&**honest).await;
        }
        bench.wait_for_clock().await;
    };
    tokio::select! {
        _ = junk.count() => panic!("a party that keeps to its credit was hung up on"),
        _ = futures::future::join(queries.count(), feeds.count()) => unreachable!(),
        () = served => {}
    }
}

#[tokio::test]
async fn a_bonded_party_that_hoards_or_breaks_the_protocol_loses_its_line_and_nobody_else_does() {
    let (bench, parties) = (Bench::new().await, [(); 2].map(|()| new_identity()));
    bench.bond(&parties).await;
    let [honest, hostile] = &parties;
    let mut heartbeats = bench.listen(honest, 0).await;

    let many_calls = (0..5000).flat_map(|call| frame(PULSES, call, &[])).collect();
    let oversized = frames::header(MESSAGE, MAX_REQUEST_BYTES + 1).to_vec();
    for attack in [many_calls, oversized, frame(0x7f, 0, &[])] {
        let mut line = bench.shake_hands(hostile, &[LINE_PROTOCOL]).await;
        _ = line.write_all(&attack).await;
        read_to_end(line).await;
    }

    // It reads nothing, and says that it has read everything.
    let mut line = bench.shake_hands(hostile, &[LINE_PROTOCOL]).await;
    let junk = [frame(MESSAGE, 0, &[]).repeat(1000), frame(MORE, 0, &[0xff; 8])].concat();
    line.write_all(&frame(SUBMIT, 0, &[])).await.unwrap();
    while line.write_all(&junk).await.is_ok() {}
    until(|| bench.ports[0].gate.slots_taken() == 1).await;
    assert_open(&mut heartbeats).await;
}

#[tokio::test]
async fn a_hello_that_only_mentions_lines_gets_no_grpc_connection_in_a_narrow_slot() {
    let (bench, party) = (Bench::new().await, new_identity());
    bench.bond(std::slice::from_ref(&party)).await;
    let mention = [LINE_PROTOCOL, b"-not"].concat();
    let mut connection = bench.shake_hands(&party, &[&mention, b"h2"]).await;
    assert!(!matches!(connection.read(&mut [0]).await, Ok(1)), "HTTP/2 has sent its settings");
}

/// A line that has a turn's work for as long as its flood lasts.
struct Flooded(Weak<()>);

impl Served for Flooded {
    fn take_turn(&mut self, context: &mut Context, spent_bytes: &mut usize) -> Poll<()> {
        let began_at = std::time::Instant::now();
        while began_at.elapsed() < Duration::from_millis(1) {}
        *spent_bytes += 4 << 20;
        context.waker().wake_by_ref();
        if self.0.strong_count() == 0 { Poll::Ready(()) } else { Poll::Pending }
    }
}

/// Makes each heavy party at `port` wait for 300 ms, until the result is dropped.
fn flood(port: &PartyPort) -> Arc<()> {
    let flood = Arc::default();
    for number in 0..300u32 {
        let party = PartyKey(*blake3::hash(&number.to_le_bytes()).as_bytes());
        port.rounds.serve(party, Box::new(Flooded(Arc::downgrade(&flood))));
    }
    flood
}

fn leads(port: &PartyPort) -> bool {
    port.replica.leadership.borrow().leader == Some(port.replica.id)
}

/// Any of the unread bytes may be a move.
#[tokio::test]
async fn a_leader_that_is_slow_to_read_its_lines_slows_log_time_and_does_not_stop_it() {
    let bench = Bench::new().await;
    // The lead may move meanwhile.
    loop {
        let port = &bench.ports[bench.judge.ready().await as usize];
        let paused_for = || port.replica.clock.governor().paused_for(Pause::QueuedMoves);
        let enough = paused_for() + Duration::from_secs(1);
        let _flood = flood(port);
        until(|| paused_for() > enough || !leads(port)).await;
        if leads(port) {
            return bench.wait_for_clock().await;
        }
    }
}

#[tokio::test]
async fn followers_that_are_slow_to_read_their_lines_tell_the_leader() {
    let bench = Bench::new().await;
    let laggards =
        || bench.ports.iter().map(|it| it.replica.clock.path_probe.laggards().busy).max();
    // The lead may move meanwhile.
    while laggards() <= Some(REPLICAS / 2) {
        let leader = bench.judge.ready().await;
        let followers = bench.ports.iter().filter(|port| port.replica.id != leader);
        let _floods = Vec::from_iter(followers.map(|port| flood(port)));
        until(|| laggards() > Some(REPLICAS / 2) || !leads(&bench.ports[leader as usize])).await;
    }
    until(|| laggards() == Some(0)).await;
    bench.wait_for_clock().await;
}
