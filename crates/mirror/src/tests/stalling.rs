//! An upstream that is never silent, and yet would keep a mirror behind until the judge has purged its log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use tollgate_protocol::{Query, Reply, Topics};
use tollgate_wire::{
    Ack, Cursor, Dial, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, Row, Submission,
    Unavailable,
};

use super::Running;
use super::judge::{Scripted, filler, issue};
use crate::snapshots::UPSTREAM_BYTES;
use crate::{Directory, Draft, Folder};

const UPSTREAM_MIB: u64 = UPSTREAM_BYTES >> 20;
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Trick {
    /// Sends the true entries, at a little over the megabyte a second that a mirror asks for.
    Drip,
    /// Sends two megabytes of junk for each entry.
    Bloat,
    /// Sends a mebibyte of rows again and again, in place of a snapshot. Only those are counted.
    Pad,
}

struct Staller {
    replica: Arc<dyn Judge>,
    trick: Trick,
    entries_sent: Arc<AtomicU64>,
}

impl Judge for Staller {
    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let (trick, entries_sent) = (self.trick, self.entries_sent.clone());
        let alter = move |mut part| {
            let entries_sent = entries_sent.clone();
            async move {
                let LogPart::Entries(records) = &mut part else { return part };
                for record in records {
                    let bytes = record.commands.len() as u64;
                    match trick {
                        Trick::Drip => sleep(Duration::from_nanos(900 * bytes)).await,
                        Trick::Bloat => record.commands = vec![0; 2 << 20].into(),
                        Trick::Pad => continue,
                    }
                    entries_sent.fetch_add(1, Ordering::Relaxed);
                }
                part
            }
        };
        let parts = self.replica.log(request);
        match request {
            LogRequest::Snapshot if matches!(trick, Trick::Pad) => {
                let row = Row { table: 0, key: vec![].into(), value: vec![0; 1 << 20].into() };
                let sent = self.entries_sent.clone();
                let rows = stream::repeat(LogPart::Rows(vec![row])).take(2 * UPSTREAM_MIB as usize);
                let rows = rows.inspect(move |_| _ = sent.fetch_add(1, Ordering::Relaxed));
                parts.take(1).chain(rows).boxed()
            }
            // One head, again and again, keeps its connection from being given up.
            LogRequest::Heads { .. } => {
                let again = |head| stream::repeat(head).then(|it| sleep(PAUSE).map(|()| it));
                parts.take(1).flat_map(again).boxed()
            }
            _ => parts.then(alter).boxed(),
        }
    }

    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::pending().boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.replica.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.replica.query(query)
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.replica.feed(after, topics)
    }
}

/// How many entries a mirror takes from such an upstream before it is level with the judge.
async fn entries_taken(judge: &Scripted, trick: Trick) -> u64 {
    let (replica, entries_sent) = (judge.network().dial(0).await.unwrap(), Arc::default());
    let upstream = Arc::new(Staller { replica, trick, entries_sent: Arc::clone(&entries_sent) });
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), judge, Some(upstream)).await;
    let status = mirror.until_level_with(judge).await;
    assert_eq!((status.skipped, status.deviation), (0, None));
    entries_sent.load(Ordering::Relaxed)
}

#[tokio::test]
async fn an_upstream_that_is_slower_than_the_log_is_left() {
    let mut judge = Scripted::new().await;
    for _ in 0..6 {
        judge.second(filler(2 << 20)).await;
    }
    assert!(entries_taken(&judge, Trick::Drip).await < judge.last_index());
}

#[tokio::test]
async fn an_upstream_that_sends_more_than_lies_between_two_heads_is_left_at_once() {
    let mut judge = Scripted::new().await;
    for _ in 0..40 {
        judge.commit(vec![], [vec![], vec![]]).await;
    }
    judge.second(issue(1)).await;
    let taken = entries_taken(&judge, Trick::Bloat).await;
    assert!(taken <= 4, "{taken}");
}

/// A directory that always has so many mebibytes free.
struct Disk(Directory, u64);

impl Folder for Disk {
    fn create(&self, name: &str) -> io::Result<Box<dyn Draft>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Option<Box<dyn io::Read + Send>>> {
        self.0.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.1 << 20)
    }
}

#[tokio::test]
async fn an_upstream_whose_snapshot_goes_on_and_on_is_left_for_the_replicas() {
    let mut judge = Scripted::after(3).await;
    let at = judge.snapshot().await.head.index;
    judge.edit(|script| script.compacted = at);
    judge.second(issue(100)).await;

    for (free_mib, most_mib) in [(1 << 20, UPSTREAM_MIB), (16, 8)] {
        let replica = judge.network().dial(0).await.unwrap();
        let mib_sent = Arc::<AtomicU64>::default();
        let upstream = Staller { replica, trick: Trick::Pad, entries_sent: mib_sent.clone() };
        let data = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk(Directory(data.path().to_owned()), free_mib));
        let mirror = Running::start_on(disk, data, &judge, Some(Arc::new(upstream))).await;
        assert_eq!(mirror.until_level_with(&judge).await.skipped, at);
        assert!(mib_sent.load(Ordering::Relaxed) <= most_mib);
    }
}

/// Replicas keep their heads for only so long.
fn forget_all_heads_but_the_last(judge: &Scripted) {
    judge.edit(|script| script.signed.iter_mut().for_each(|it| drop(it.drain(..it.len() - 1))));
}

/// Cutting a log frees nothing, so each lie would be added to those before it.
#[tokio::test]
async fn false_entries_never_reach_the_log_nor_fill_the_disk() {
    const FREE_MIB: u64 = 32;
    for seconds in [1, 20] {
        let judge = Scripted::after(seconds).await;
        forget_all_heads_but_the_last(&judge);
        let (replica, sent) = (judge.network().dial(0).await.unwrap(), Arc::<AtomicU64>::default());
        let upstream = Staller { replica, trick: Trick::Bloat, entries_sent: sent.clone() };
        let data = tempfile::tempdir().unwrap();
        let disk = Arc::new(Disk(Directory(data.path().to_owned()), FREE_MIB));
        let mirror = Running::start_on(disk, data, &judge, Some(Arc::new(upstream))).await;
        assert_eq!(mirror.until_level_with(&judge).await.skipped, 0);

        let log_bytes = mirror.mirror.parts.host.log.size_bytes();
        assert!(log_bytes < 1 << 20, "the log has {log_bytes} bytes");
        assert!((1..FREE_MIB).contains(&(2 * sent.load(Ordering::Relaxed))));
        assert!(!has_a_stretch_aside(&mirror));
    }
}

#[tokio::test]
async fn a_true_stretch_that_is_too_long_for_memory_is_taken() {
    let mut judge = Scripted::new().await;
    for _ in 0..5 {
        judge.second(filler(2 << 20)).await;
    }
    forget_all_heads_but_the_last(&judge);
    let mirror = Running::start(&judge).await;
    let status = mirror.until_level_with(&judge).await;
    assert_eq!((status.skipped, status.deviation), (0, None));
    assert!(!has_a_stretch_aside(&mirror));
}

fn has_a_stretch_aside(mirror: &Running) -> bool {
    let mut files = std::fs::read_dir(mirror.data.path()).unwrap();
    files.any(|file| file.unwrap().file_name().to_string_lossy().starts_with("stretch"))
}
