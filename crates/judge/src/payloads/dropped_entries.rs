//! Saves the entries that a new epoch drops, in a file beside the payloads, before they are written over.
//!
//! A replica stops if it knows that they were committed. But it learns of a commit
//! after a party may have, and it cannot stop for every entry that is dropped, since a leader that was cut off
//! leaves some. So it keeps a copy of those, and goes on. The copy has no tokens, which must not outlast
//! their retention.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde_json::json;
use tollgate_protocol::TERMS_PER_EPOCH;
use tollgate_rules::Entry;

use crate::halt::Halt;
use crate::host::{Cpu, Files, LogDisk, LogEntry, Pool};
use crate::state::Command;
use crate::{Host, Position};

const READ_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct DroppedEntries {
    log: Arc<dyn LogDisk>,
    files: Arc<dyn Files>,
    cpu: Arc<dyn Cpu>,
    halt: Halt,
    /// Where the log ended when a snapshot last showed exactly what it drops. Raft then cuts off more than that.
    saved_for_snapshot: Arc<Mutex<Option<Position>>>,
}

impl DroppedEntries {
    pub fn new(host: &Host, halt: &Halt) -> Self {
        Self {
            log: host.log.clone(),
            files: host.payloads.clone(),
            cpu: host.cpu.clone(),
            halt: halt.clone(),
            saved_for_snapshot: Arc::default(),
        }
    }

    /// The entries from `first` on are about to be cut off.
    pub async fn save_before_truncation(&self, first: u64) -> io::Result<()> {
        let state = self.log.state();
        let epoch = state.vote.map_or(0, |vote| vote.term / TERMS_PER_EPOCH);
        if state.purged.epoch() < epoch && *self.saved_for_snapshot.lock() != Some(state.last) {
            self.save(first, move |entry| entry.epoch() < epoch).await?;
        }
        Ok(())
    }

    /// A snapshot is about to replace the entries from `first` on, and lacks those that are `is_dropped`.
    pub async fn save_before_snapshot(
        &self,
        first: u64,
        is_dropped: impl Fn(Position) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let last = self.log.state().last;
        if is_dropped(last) {
            self.save(first, is_dropped).await?;
            *self.saved_for_snapshot.lock() = Some(last);
        }
        Ok(())
    }

    async fn save(
        &self,
        first: u64,
        is_dropped: impl Fn(Position) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let this = self.clone();
        self.halt.disk(self.cpu.run(Pool::Log, move || this.write(first, is_dropped)).await?)
    }

    /// A crash leaves the log as it was, and the same file is then written again.
    fn write(&self, mut next: u64, is_dropped: impl Fn(Position) -> bool) -> io::Result<()> {
        let last = self.log.state().last;
        let name = format!("undone-{}-{}.jsonl", last.term, last.index);
        let mut written = 0;
        loop {
            let entries = self.log.read(next..last.index + 1, READ_BYTES)?;
            let Some(end) = entries.last() else { break };
            next = end.position.index + 1;
            for line in entries.iter().filter(|it| is_dropped(it.position)).filter_map(describe) {
                self.files.write(&name, written, line.as_bytes())?;
                written += line.len() as u64;
            }
        }
        if written > 0 {
            self.files.sync(&name)?;
            tracing::warn!(
                "a new epoch drops transactions that may have been acknowledged; they are saved in \
                 payloads/{name}"
            );
        }
        Ok(())
    }
}

/// A line of JSON, unless no party has a transaction in `entry`.
fn describe(LogEntry { position, commands }: &LogEntry) -> Option<String> {
    let batches = Vec::from_iter(Command::all_in(commands).filter_map(|command| match command {
        Ok(Command::Rules(Entry::Transactions { batch, .. })) => Some(json!({
            "signer": batch.signer.to_string(),
            "transactions": format!("{:?}", batch.body.transactions),
        })),
        _ => None,
    }));
    batches.first()?;
    let Position { term, index } = position;
    let commands = hex::encode(commands);
    let line = json!({"term": term, "index": index, "batches": batches, "commands": commands});
    Some(format!("{line}\n"))
}
