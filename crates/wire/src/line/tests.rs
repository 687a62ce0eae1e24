//! Both ends of a line, against each other and against a hostile other end.

use std::future::poll_fn;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWriteExt, BufReader, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tollgate_protocol::{AnswerNo, Event, LogTime, PartyKey, Query, Reply, Scope, Topics};

use super::*;
use crate::convert::Convert;
use crate::frames::Decoder;
use crate::service::Method;
use crate::{
    Ack, Addresses, Cursor, End, EventBatch, Heartbeat, Judge, MAX_REQUEST_BYTES, PING_TIMEOUT,
    Pace, REPLICAS, Response, Submission, Unavailable, found, over_line, proto, service,
};

const PING_PERIOD: Duration = Duration::from_secs(1);
const SOCKET_BYTES: usize = 16 << 10;

/// A judge whose feed never runs dry, and which counts what it is asked for.
#[derive(Default)]
struct Fountain {
    event_batches: AtomicUsize,
    submissions: AtomicUsize,
    is_deaf_to_submissions: bool,
}

impl Judge for Arc<Fountain> {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        let heartbeat = Heartbeat {
            term: 7,
            leader: None,
            now: LogTime(1),
            lag_ms: 0,
            history: None,
            pause: None,
        };
        stream::repeat(()).then(move |()| sleep(PING_PERIOD).map(move |()| heartbeat)).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        if self.is_deaf_to_submissions {
            return stream::pending().chain(submissions).map(|_| unreachable!()).boxed();
        }
        let fountain = self.clone();
        let answer = move |Submission { id, .. }| {
            fountain.submissions.fetch_add(1, Relaxed);
            Ack { id, credit: None, response: Response::Outcomes(vec![]), entry: None }
        };
        submissions.map(answer).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let reply = (query == Query::Models).then_some(Reply::Models(vec![]));
        ready(reply.ok_or_else(|| Unavailable("ask another".to_owned()))).boxed()
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        let fountain = self.clone();
        let event_batch = move |index| {
            fountain.event_batches.fetch_add(1, Relaxed);
            let events =
                vec![Event::Cleared { answer: AnswerNo(1), server: PartyKey([1; 32]) }; 1000];
            EventBatch { cursor: Cursor::at(index), now: LogTime(1), gap: false, events }
        };
        stream::iter(0..).map(event_batch).boxed()
    }
}

/// Sends one padding, and keeps the signs that come.
#[derive(Default)]
struct Recorder {
    has_padded: bool,
    signs: Arc<Mutex<Vec<Sign>>>,
}

impl End for Recorder {
    const IS_PARTY: bool = false;

    fn handle_sign(&mut self, sign: Sign) {
        self.signs.lock().unwrap().push(sign);
    }

    fn poll_sign(&mut self) -> Option<Sign> {
        (!std::mem::replace(&mut self.has_padded, true)).then_some(Sign::Padding)
    }
}

struct Replica {
    judge: Arc<Fountain>,
    signs: Arc<Mutex<Vec<Sign>>>,
    most_held_bytes: Arc<AtomicUsize>,
    most_spent_bytes: Arc<AtomicUsize>,
    ended: JoinHandle<io::Error>,
}

fn edge_of(judge: &Arc<Fountain>) -> crate::Edge {
    let at = |port| {
        let address = format!("127.0.0.1:{port}");
        Addresses { parties: address.clone(), peers: address.clone(), http: address }
    };
    let cluster = found(vec![at(1); REPLICAS], <_>::default(), <_>::default()).unwrap().cluster;
    service(Arc::new(judge.clone()), cluster.into())
}

/// A replica's end, and the socket that leads to it.
fn serve(judge: Fountain, socket_bytes: usize) -> (Replica, DuplexStream) {
    let (near, far) = duplex(socket_bytes);
    let judge = Arc::new(judge);
    let recorder = Recorder::default();
    let signs = recorder.signs.clone();
    let mut end = ReplicaEnd::new(far, edge_of(&judge), Some(recorder), PING_PERIOD);
    let [most_held_bytes, most_spent_bytes] = [(); 2].map(|()| Arc::<AtomicUsize>::default());
    let (held, spent) = (most_held_bytes.clone(), most_spent_bytes.clone());
    let ended = tokio::spawn(poll_fn(move |context| {
        let mut spent_bytes = 0;
        let outcome = end.take_turn(context, &mut spent_bytes);
        held.fetch_max(end.held_bytes(), Relaxed);
        spent.fetch_max(spent_bytes, Relaxed);
        outcome.map_or_else(Poll::Ready, |()| Poll::Pending)
    }));
    (Replica { judge, signs, most_held_bytes, most_spent_bytes, ended }, near)
}

fn frame(kind: u8, call: u64, rest: &[u8]) -> Vec<u8> {
    let mut unsent = Unsent::default();
    unsent.put(kind, call, rest);
    unsent.bytes
}

fn feed_request() -> Vec<u8> {
    let topics = Topics::default().to_proto();
    proto::FeedRequest { after: None, after_seal: 0, topics }.encode_to_vec()
}

fn submission(bytes: usize) -> Submission {
    Submission::new(5, None, vec![0; bytes].into())
}

fn submission_frame(call: u64, bytes: usize) -> Vec<u8> {
    frame(
        MESSAGE,
        call,
        &Convert::<proto::Submission>::to_proto(&submission(bytes)).encode_to_vec(),
    )
}

/// Time is paused, so this returns once every task has nothing to do.
async fn settle() {
    sleep(Duration::from_millis(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_line_carries_every_kind_of_call_echoes_padding_and_ends_with_a_goodbye() {
    let (replica, socket) = serve(Fountain::default(), SOCKET_BYTES);
    let judge = over_line(socket);
    assert_eq!(judge.heartbeats(Pace::Quick).next().await.unwrap().term, 7);
    assert_eq!(judge.query(Query::Models).await, Ok(Reply::Models(vec![])));
    assert_eq!(judge.query(Query::Overview).await, Err(Unavailable("ask another".to_owned())));
    let submissions = stream::iter([10, 1 << 20, 0]).map(submission).boxed();
    assert_eq!(judge.submit(submissions).map(|ack| ack.id).collect::<Vec<_>>().await, [5; 3]);
    judge.introduce(1).await;

    drop(judge);
    assert_eq!(replica.ended.await.unwrap().kind(), io::ErrorKind::UnexpectedEof);
    assert_eq!(*replica.signs.lock().unwrap(), [Sign::Padding, Sign::Goodbye]);
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_nobody_reads_stops_at_its_window_and_holds_up_no_other_call() {
    let (replica, socket) = serve(Fountain::default(), SOCKET_BYTES);
    let judge = over_line(socket);
    let feed = judge.feed(None, Topics::default());
    settle().await;
    let made = replica.judge.event_batches.load(Relaxed);
    assert!((50..150).contains(&made), "{made} batches of about 40 KB");
    assert!(judge.query(Query::Models).await.is_ok());

    let cursors = feed.take(5 * made).map(|it| it.cursor.index).collect::<Vec<_>>().await;
    assert_eq!(cursors, Vec::from_iter(0..5 * made as u64));
    settle().await;
    let made = replica.judge.event_batches.load(Relaxed);
    sleep(10 * PING_PERIOD).await;
    assert_eq!(replica.judge.event_batches.load(Relaxed), made, "the call was cancelled");
}

#[tokio::test(start_paused = true)]
async fn a_party_that_reads_nothing_holds_little_and_its_submissions_still_go_in() {
    let (replica, mut socket) = serve(Fountain::default(), SOCKET_BYTES);
    for call in 0..20 {
        socket.write_all(&frame(Method::Feed as u8, call, &feed_request())).await.unwrap();
    }
    settle().await;
    socket.write_all(&frame(Method::Submit as u8, 20, &[])).await.unwrap();
    socket.write_all(&submission_frame(20, 100)).await.unwrap();
    settle().await;
    assert_eq!(replica.judge.submissions.load(Relaxed), 1);
    assert!(replica.most_held_bytes.load(Relaxed) < 512 << 10);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_ignores_its_credit_is_no_longer_read_and_is_charged_for_its_backlog() {
    let judge = Fountain { is_deaf_to_submissions: true, ..<_>::default() };
    let (replica, mut socket) = serve(judge, SOCKET_BYTES);
    socket.write_all(&frame(Method::Submit as u8, 0, &[])).await.unwrap();
    let mut sent_bytes = 0;
    while socket.write_all(&submission_frame(0, 1000)).await.is_ok() {
        sent_bytes += 1000;
    }
    assert_eq!(replica.ended.await.unwrap().kind(), io::ErrorKind::TimedOut);
    assert!((1 << 20..3 << 20).contains(&sent_bytes));
    assert!(replica.most_held_bytes.load(Relaxed) > sent_bytes - SOCKET_BYTES);
}

#[tokio::test(start_paused = true)]
async fn no_flood_of_frames_or_of_replies_makes_a_turn_long() {
    let floods = [
        frames::header(PING, 0).repeat(1 << 20),
        (0..50_000).flat_map(|call| frame(Method::Pulses as u8, call, &[])).collect(),
        (0..50).flat_map(|call| frame(Method::Feed as u8, call, &feed_request())).collect(),
    ];
    for flood in floods {
        let (replica, mut socket) = serve(Fountain::default(), 64 << 20);
        socket.write_all(&flood).await.unwrap();
        settle().await;
        assert!((256 << 10..2 << 20).contains(&replica.most_spent_bytes.load(Relaxed)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_breaks_the_protocol_ends_the_line() {
    let pulses = frame(Method::Pulses as u8, 0, &[]);
    let breaches = [
        frames::header(MESSAGE, MAX_REQUEST_BYTES + 1).to_vec(),
        frame(0x7f, 0, &[]),
        frames::header(CANCEL, 0).to_vec(),
        pulses.repeat(2),
        [pulses.clone(), submission_frame(0, 1)].concat(),
        [pulses, frame(MORE, 0, &[1])].concat(),
    ];
    for breach in breaches {
        let (replica, mut socket) = serve(Fountain::default(), SOCKET_BYTES);
        socket.write_all(&breach).await.unwrap();
        assert_eq!(replica.ended.await.unwrap().kind(), io::ErrorKind::InvalidData, "{breach:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_would_be_huge_once_decoded_fails_alone() {
    let (_replica, socket) = serve(Fountain::default(), SOCKET_BYTES);
    let judge = over_line(socket);
    let query = Query::Transcripts(Scope::Only(vec![AnswerNo(0); 1_000_000]));
    assert!(judge.query(query).await.unwrap_err().0.contains("too many items"));
    assert!(judge.query(Query::Models).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_quiet_party_keeps_its_line_only_if_it_answers_pings() {
    let (answered, socket) = serve(Fountain::default(), SOCKET_BYTES);
    let _judge = over_line(socket);
    let (unanswered, _socket) = serve(Fountain::default(), SOCKET_BYTES);
    let began_at = Instant::now();
    assert_eq!(unanswered.ended.await.unwrap().kind(), io::ErrorKind::TimedOut);
    assert!((PING_TIMEOUT..PING_TIMEOUT + 2 * PING_PERIOD).contains(&began_at.elapsed()));
    sleep(3 * PING_TIMEOUT).await;
    assert!(!answered.ended.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_party_hangs_up_on_a_replica_that_overruns_a_window() {
    let (near, far) = duplex(SOCKET_BYTES);
    let judge = over_line(near);
    let _unread = judge.feed(None, Topics::default());
    let mut far = BufReader::new(far);
    assert_eq!(Decoder::new(100).read(&mut far).await.unwrap().kind, Method::Feed as u8);
    let mut sent = 0;
    while far.write_all(&frame(MESSAGE, 0, &[])).await.is_ok() {
        sent += 1;
    }
    assert!(sent < 2 * WINDOW_BYTES / window_bytes(&[]));
    assert_eq!(
        judge.query(Query::Models).await,
        Err(Unavailable("the connection broke".to_owned()))
    );
}

#[tokio::test(start_paused = true)]
async fn an_idle_party_speaks_up_once_its_replica_has_fallen_silent() {
    let (near, far) = duplex(SOCKET_BYTES);
    let _judge = over_line(near);
    let (mut far, mut decoder) = (BufReader::new(far), Decoder::new(10_000));
    far.write_all(&frames::header(Sign::Padding.kind(), 0)).await.unwrap();
    for sign in [Sign::Padding, Sign::Deaf] {
        let frame = tokio::time::timeout(2 * PING_PERIOD, decoder.read(&mut far)).await;
        assert_eq!(frame.unwrap().unwrap().kind, sign.kind());
    }
}

/// A socket whose thread loses the processor for a millisecond in each read. It counts what has been read.
struct Starved(DuplexStream, Arc<AtomicUsize>);

impl AsyncRead for Starved {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut tokio::io::ReadBuf,
    ) -> Poll<io::Result<()>> {
        std::thread::sleep(Duration::from_millis(1));
        let outcome = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.fetch_add(buffer.filled().len(), Relaxed);
        outcome
    }
}

#[tokio::test]
async fn a_turn_of_a_starved_thread_still_reads_the_moves_that_the_clock_counts_on() {
    let (mut near, far) = duplex(1 << 20);
    near.write_all(&frame(Method::Submit as u8, 1, &[])).await.unwrap();
    for _ in 0..8 {
        near.write_all(&submission_frame(1, tollgate_protocol::Batch::ROOM)).await.unwrap();
    }
    let read_bytes = Arc::<AtomicUsize>::default();
    let socket = tokio::io::join(Starved(far, read_bytes.clone()), tokio::io::sink());
    let edge = edge_of(&Arc::default());
    let mut end = ReplicaEnd::new(socket, edge, None::<Recorder>, PING_PERIOD);
    poll_fn(|context| Poll::Ready(end.take_turn(context, &mut 0))).await.unwrap();
    // A turn pays for 100 ms, in which two and a half full batches are guaranteed.
    let read_bytes = read_bytes.load(Relaxed);
    assert!(read_bytes >= tollgate_protocol::Batch::ROOM * 5 / 2, "it has read {read_bytes} bytes");
}
