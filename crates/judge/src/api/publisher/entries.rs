//! Committed entries, straight from Raft's log.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use tokio::time::sleep;
use tollgate_protocol::PartyKey;
use tollgate_wire::{LogPart, Record};

use super::{PART_BYTES, Publisher};
use crate::host::{LogEntry, Pool};
use crate::state::withhold_records;

/// A reader that is behind by fewer entries than this has caught up.
const FEW_ENTRIES: u64 = 64;
/// A reader that has caught up waits this long, so that one read serves many entries.
const PAUSE: Duration = Duration::from_millis(20);
/// The most entries in a part. Ticks are tiny, and each may need a disk read of its own.
const PART_ENTRIES: u64 = 1024;

impl Publisher {
    pub(super) fn entries(
        self: Arc<Self>,
        after: u64,
        reader: Option<PartyKey>,
    ) -> impl Stream<Item = LogPart> {
        let last_as_leader = self.last_sent_as_leader(after);
        stream::unfold(Some(after), move |after| {
            let publisher = self.clone();
            async move {
                let after = after?;
                if after >= last_as_leader || !publisher.leads() {
                    publisher.wait_for_entries(after).await?;
                }
                let records = publisher.records(after, reader).await?;
                Some(match records.last().map(|last| last.index) {
                    Some(last) => (LogPart::Entries(records), Some(last)),
                    None => (LogPart::Compacted, None),
                })
            }
        })
    }

    /// How far a leader takes a reader that has the log up to `after`. Usually it leaves that to followers.
    ///
    /// But after a salvage the leader may be the only replica with the entries before the new epoch. A mirror
    /// that lacks some needs them, and those up to a head of that epoch, to see that its own were not undone.
    fn last_sent_as_leader(&self, after: u64) -> u64 {
        let history = self.machine.history();
        let is_needed = history.before_epoch.is_some_and(|last| after <= last.index)
            && self.host.log.state().purged.index <= after;
        if is_needed { history.applied.index } else { 0 }
    }

    /// Returns None if this replica leads. It polls, because a notification for each entry would
    /// make the rules' thread wake every reader.
    async fn wait_for_entries(&self, after: u64) -> Option<()> {
        let mut fewest = FEW_ENTRIES;
        while !self.leads() {
            if self.machine.applied().index.saturating_sub(after) >= fewest {
                return Some(());
            }
            sleep(PAUSE).await;
            fewest = 1;
        }
        None
    }

    /// The entries that follow `after`, as `reader` may have them. They are none if the first has been purged.
    async fn records(self: Arc<Self>, after: u64, reader: Option<PartyKey>) -> Option<Vec<Record>> {
        let (machine, log) = (self.machine.clone(), self.host.log.clone());
        let record = |LogEntry { position, commands }| Record {
            term: position.term,
            index: position.index,
            commands,
        };
        let read = move || {
            // Whatever has been applied is committed.
            let last = machine.applied().index.min(after + PART_ENTRIES);
            if after + PART_ENTRIES < log.state().last.index {
                log.read_ahead(after + 1);
            }
            let entries = log.read(after + 1..last + 1, PART_BYTES)?;
            let follows = entries.first().is_some_and(|first| first.position.index == after + 1);
            let whole = Vec::from_iter(entries.into_iter().filter(|_| follows).map(record));
            let public = withhold_records(&whole);
            Ok((whole, public))
        };
        Some(match self.in_turn(Pool::Log, read).await? {
            (_, Some(public)) if !self.gives_evidence_to(reader).await? => public,
            (whole, _) => whole,
        })
    }
}
