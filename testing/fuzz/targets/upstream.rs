//! What an upstream sends a mirror. Whatever that is, the mirror accuses nobody, and catches up once
//! it reaches the replicas.
//!
//! A message's first byte says on which stream it is sent.

#![no_main]

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../../../crates/mirror/src/tests/judge.rs"]
mod judge;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use judge::{Scripted, issue};
use libfuzzer_sys::{fuzz_mutator, fuzz_target};
use tokio::time::{sleep, timeout};
use tollgate_fuzz::memory::{Log, Processor, State};
use tollgate_fuzz::{join, paused, split};
use tollgate_judge_state::LocalHost;
use tollgate_mirror::{Config, Directory, Mirror};
use tollgate_protocol::{Query, REPLICAS, Reply, Topics};
use tollgate_wire::fuzzing::Message;
use tollgate_wire::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, ReplicaId,
    Submission, Unavailable,
};

const HEADS: u8 = 0;
const ENTRIES: u8 = 1;
const SNAPSHOT: u8 = 2;

/// It has made a snapshot in the middle of its log.
static JUDGE: LazyLock<Scripted> = LazyLock::new(|| {
    paused(async {
        let mut judge = Scripted::after(1).await;
        judge.snapshot().await;
        judge.second(issue(2)).await;
        judge
    })
});

fuzz_mutator!(|data: &mut [u8], size: usize, most: usize, seed: u32| {
    tollgate_fuzz::fields::mutate(2, data, size, most, seed)
});

fuzz_target!(init: sow(), |input: &[u8]| {
    follow(input);
});

/// Gives the entry that the mirror reached by its upstream alone.
fn follow(input: &[u8]) -> u64 {
    let parts = split(input).filter_map(|bytes| match Message::decode(bytes.get(1..)?)? {
        Message::LogPart(part) => Some((bytes[0], part)),
        _ => None,
    });
    let folder = tempfile::tempdir().unwrap();
    let config = Config {
        genesis: JUDGE.genesis.clone(),
        judge: Arc::new(JUDGE.network()),
        is_admitted: false,
 upstream: Some(Arc::new(Upstream(parts.collect()))),
        seed: 0,
        host: LocalHost {
            log: Arc::new(Log::default()),
            state: Arc::new(State::default()),
            cpu: Arc::new(Processor::default()),
        },
        folder: Arc::new(Directory(folder.path().to_owned())),
        history: None,
    };
    // One replica tells it the epoch, and has nothing else that is of use.
    JUDGE.edit(|script| (script.down, script.garbling) = (1..REPLICAS, 0..1));
    paused(async {
        let mirror = Mirror::open(config).await.unwrap();
        let mut status = mirror.status();
        let watching = async {
            // It waits for the replicas more than once before it takes its upstream's word.
            sleep(Duration::from_secs(24)).await;
            let reached = status.borrow().verified;
            JUDGE.edit(|script| (script.down, script.garbling) = (0..0, 0..0));
            let level = status.wait_for(|it| it.verified == JUDGE.last_index());
            let level = timeout(Duration::from_secs(600), level).await;
            assert_eq!(level.expect("the mirror is kept behind").unwrap().deviation, None);
            reached
        };
        tokio::select! {
            biased;
            end = mirror.run() => panic!("the mirror has stopped: {end:?}"),
            reached = watching => reached,
        }
    })
}

fn sow() {
    let script = JUDGE.script.borrow().clone();
    let (snapshot, rows) = script.snapshot.unwrap();
    let heads = script.signed[..3].concat().into_iter().map(|part| (HEADS, part));
    let entries = (ENTRIES, LogPart::Entries(script.records));
    let signed = |replica| LogPart::Snapshot(judge::sign(replica, snapshot).into());
    let transfer = [LogPart::Start(snapshot.head), LogPart::Rows(rows), signed(0)];
    let mut late = vec![(ENTRIES, LogPart::Compacted)];
    late.extend(transfer.map(|part| (SNAPSHOT, part)));
    let message = |(stream, part)| [vec![stream], Message::LogPart(part).encode()].concat();
    let seeds = [vec![entries], late].map(|rest| join(heads.clone().chain(rest).map(message)));
    let reached = seeds.each_ref().map(|seed| follow(seed));
    assert_eq!(
        reached,
        [JUDGE.last_index(), snapshot.head.index],
        "an honest upstream is believed"
    );
    tollgate_fuzz::sow("upstream", seeds);
}

#[derive(Clone)]
struct Upstream(Arc<[(u8, LogPart)]>);

impl Dial for Upstream {
    fn replicas(&self) -> u64 {
        1
    }

    fn dial(&self, _: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        ready(Ok(Arc::new(self.clone()) as _)).boxed()
    }
}

impl Judge for Upstream {
    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let wanted = match request {
            LogRequest::Heads { .. } => HEADS,
            LogRequest::Entries { .. } => ENTRIES,
            LogRequest::Snapshot => SNAPSHOT,
        };
        let parts = self.0.iter().filter(|(stream, _)| *stream == wanted);
        let parts = Vec::from_iter(parts.map(|(_, part)| part.clone()));
        let silence = stream::pending().take(usize::from(wanted != SNAPSHOT));
        stream::iter(parts).chain(silence).boxed()
    }

    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::pending().boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        unreachable!("a mirror sends no acts")
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        unreachable!("a mirror believes no reply")
    }

    fn feed(&self, _: Option<Cursor>, _: Topics) -> BoxStream<'static, EventBatch> {
        unreachable!("a mirror makes its own feed")
    }
}
