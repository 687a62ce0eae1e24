//! The log and the feed, for other mirrors and for watchers.
//!
//! Readers are strangers. They read the disk one at a time, so the mirror's own work waits for at
//! most one of them. In a private market they get only the seals of step proofs and contradictions.

use std::io;
use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use tokio::sync::{Semaphore, oneshot};
use tollgate_judge_state::errands::Errands;
use tollgate_judge_state::host::Pool;
use tollgate_judge_state::state::{withhold_records, withhold_rows};
use tollgate_protocol::{Query, Reply, Topics};
use tollgate_wire::{
    Ack, Cursor, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace, Submission, Unavailable,
};

use crate::frames;
use crate::log::Stored;
use crate::parts::Parts;

/// Ticks are tiny, and each may be a read of its own.
const PART_ENTRIES: u64 = 1024;
/// Each holds a file, which may be one that has been replaced.
const DOWNLOADS: usize = 4;

#[derive(Clone)]
pub struct Relay {
    parts: Arc<Parts>,
    reads: Errands,
    downloads: Arc<Semaphore>,
}

impl Judge for Relay {
    fn heartbeats(&self, _: Pace) -> BoxStream<'static, Heartbeat> {
        stream::pending().boxed()
    }

    fn submit(&self, _: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        stream::empty().boxed()
    }

    fn query(&self, _: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        ready(Err(Unavailable("this is a mirror; ask a replica".to_owned()))).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.parts.log_replayer.feed(after, topics)
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let relay = self.clone();
        match request {
            LogRequest::Entries { after } => relay.entries(after).boxed(),
            LogRequest::Heads { from } => {
                stream::select(relay.clone().heads(from), relay.base_signatures()).boxed()
            }
            LogRequest::Snapshot => {
                stream::once(relay.base()).flat_map(stream::iter).flatten().boxed()
            }
        }
    }
}

impl Relay {
    pub fn new(parts: Arc<Parts>) -> Self {
        Self { parts, reads: Errands::new(1), downloads: Semaphore::new(DOWNLOADS).into() }
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let cpu = self.parts.host.cpu.clone();
        let _place = self.reads.add(async move { drop(done.send(cpu.run(Pool::Log, read).await)) });
        result.await.ok()?.ok()?.ok()
    }

    /// The next signed entries, once there are any. They are none if the first is no longer kept.
    async fn after(&self, after: u64) -> Option<Vec<Stored>> {
        let last = self.parts.tip.subscribe().wait_for(|tip| tip.index > after).await.ok()?.index;
        let log = self.parts.log.clone();
        self.in_turn(move || log.read(after, last.min(after + PART_ENTRIES))).await
    }

    fn entries(self, after: u64) -> impl Stream<Item = LogPart> {
        stream::unfold((self, Some(after)), |(relay, after)| async move {
            let mut records =
                Vec::from_iter(relay.after(after?).await?.into_iter().map(|it| it.record));
            if !relay.parts.log_replayer.is_public() {
                records = withhold_records(&records).unwrap_or(records);
            }
            let last = records.last().map(|last| last.index);
            let part = if last.is_some() { LogPart::Entries(records) } else { LogPart::Compacted };
            Some((part, (relay, last)))
        })
    }

    /// Those that are in the log, so at least three on each head that it has.
    fn heads(self, from: u64) -> impl Stream<Item = LogPart> {
        stream::unfold((self, None), move |(relay, after): (Self, Option<u64>)| async move {
            let mut after = match after {
                Some(after) => after,
                None => relay.find(from).await?,
            };
            loop {
                after = after.max(relay.parts.log.purged());
                let entries = relay.after(after).await.filter(|it| !it.is_empty())?;
                after += entries.len() as u64;
                let heads = Vec::from_iter(entries.into_iter().flat_map(|it| it.signatures));
                if !heads.is_empty() {
                    return Some((LogPart::Heads(heads), (relay, Some(after))));
                }
            }
        })
    }

    /// The index before that of the first head from `number` on, or of the last head.
    async fn find(&self, number: u64) -> Option<u64> {
        let (log, tip) = (self.parts.log.clone(), self.parts.tip());
        let found =
            self.in_turn(move || log.signed_from(number.min(tip.number), tip.index)).await?;
        Some(found.map_or(tip.index, |signatures| signatures[0].body.index - 1))
    }

    fn base_signatures(self) -> impl Stream<Item = LogPart> {
        let mut signatures = self.parts.base_signatures.subscribe();
        signatures.mark_changed();
        let each_base = stream::unfold(signatures, |mut signatures| async move {
            signatures.changed().await.ok()?;
            let latest = signatures.borrow_and_update().clone();
            Some((stream::iter(latest), signatures))
        });
        each_base.flatten().map(|signed| LogPart::Snapshot(signed.into()))
    }

    /// None until a base has been signed. The log since the start of the chain is then here.
    async fn base(self) -> Option<impl Stream<Item = LogPart>> {
        let place = self.downloads.clone().try_acquire_owned().ok()?;
        // A reader that waited for the lock could be left holding it.
        let base = self.parts.base.try_lock().ok()?.clone();
        let (signatures, folder) = (base.signatures.clone(), self.parts.folder.clone());
        let head = signatures.first()?.body.head;
        let file = self.in_turn(move || base.rows(&*folder)).await??;
        let rows = stream::unfold((self, file, place), |(relay, mut file, place)| async move {
            let read = move || frames::read_rows(&mut file).map(|rows| (file, rows));
            let (file, rows) = relay.in_turn(read).await?;
            let mut rows = rows?;
            if !relay.parts.log_replayer.is_public() {
                withhold_rows(&mut rows);
            }
            Some((LogPart::Rows(rows), (relay, file, place)))
        });
        let signatures = signatures.into_iter().map(|signed| LogPart::Snapshot(signed.into()));
        Some(stream::iter([LogPart::Start(head)]).chain(rows).chain(stream::iter(signatures)))
    }
}
