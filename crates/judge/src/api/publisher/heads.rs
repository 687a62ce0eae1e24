//! This replica's signatures on heads and on snapshots.

use std::sync::Arc;

use futures::{Stream, stream};
use tokio::task::yield_now;
use tollgate_protocol::Snapshot;
use tollgate_wire::LogPart;

use super::Publisher;

/// Signing this many heads takes less than half a millisecond.
const PART_HEADS: usize = 16;

/// How many of the snapshots from before its call a reader is told of.
const FIRST_SNAPSHOTS: usize = 8;

impl Publisher {
    pub(super) fn heads(self: Arc<Self>, from: u64) -> impl Stream<Item = LogPart> {
        let from = from.min(self.machine.heads().borrow().latest());
        stream::select(self.clone().heads_from(from), self.snapshots())
    }

    fn heads_from(self: Arc<Self>, from: u64) -> impl Stream<Item = LogPart> {
        stream::unfold((self, from), |(publisher, from)| async move {
            yield_now().await;
            let mut heads = publisher.machine.heads();
            let heads = heads.wait_for(|heads| heads.from(from).next().is_some()).await.ok()?;
            let kept = Vec::from_iter(heads.from(from).take(PART_HEADS).cloned());
            drop(heads);
            let cluster = publisher.machine.genesis.cluster;
            let signed = kept.iter().map(|kept| kept.signed(cluster, &publisher.identity));
            let part = LogPart::Heads(signed.collect());
            Some((part, (publisher, kept.last()?.head.number + 1)))
        })
    }

    /// Signed snapshots in the order of the log, even if a later one is hashed first.
    fn snapshots(self: Arc<Self>) -> impl Stream<Item = LogPart> {
        let hashes = self.machine.hashes();
        let first = hashes.borrow().snapshots.keys().nth_back(FIRST_SNAPSHOTS - 1).copied();
        stream::unfold((self, first.unwrap_or(0)), |(publisher, from)| async move {
            let mut hashes = publisher.machine.hashes();
            let snapshot = loop {
                let next =
                    hashes.borrow_and_update().snapshots.range(from..).next().map(|it| *it.1);
                match next.flatten() {
                    Some(snapshot) => break snapshot,
                    None => hashes.changed().await.ok()?,
                }
            };
            Some((publisher.sign(snapshot), (publisher, snapshot.head.index + 1)))
        })
    }

    pub(super) fn sign(&self, snapshot: Snapshot) -> LogPart {
        LogPart::Snapshot(Box::new(self.identity.sign(self.machine.genesis.cluster, snapshot)))
    }
}
