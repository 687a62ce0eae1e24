//! The moments at which the rows on disk are the whole state, and what is done with them: they are
//! restarted from, sent as snapshots and hashed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::Root;
use tollgate_rules::Rules;

use super::schedule::{Applied, Memory};
use super::{Buffer, Machine, Progress, open_rules};
use crate::Position;
use crate::host::{Changes, Export, LogEntry, Pool, Staged};

/// The latest state hashes by index, with no value while one is being made.
pub type Hashes = BTreeMap<u64, Option<Root>>;
const KEPT_HASHES: usize = 8;
/// How many rows are hashed in one job, so that checkpoints get a turn in between.
const HASHED_AT_ONCE: usize = 4096;

/// The writes since the last checkpoint, which leave the rows equal to the state at `position`.
pub struct Checkpoint {
    changes: Arc<Changes>,
    position: Position,
    hash: bool,
}

impl Machine {
    pub(super) fn checkpoint_if_due(
        &self,
        rules: &mut Rules<Buffer>,
        entry: &LogEntry,
        time: Duration,
        hash: bool,
    ) -> Option<Checkpoint> {
        let mut schedule = self.schedule.lock();
        let frozen_bytes = rules.store().frozen_bytes();
        let row_bytes = rules.store().fresh_bytes() + frozen_bytes;
        rules.shed(schedule.poll_room(self.meters.connection_bytes.get() as usize, row_bytes));
        self.meters.dispute_bytes.set(rules.held_bytes() as u64);
        let memory = Memory {
            fresh_bytes: rules.store().fresh_bytes(),
            frozen_bytes,
            unsaved_bytes: rules.unsaved_bytes(),
            dispute_bytes: rules.unsaved_dispute_bytes(),
        };
        let applied = Applied { bytes: entry.commands.len(), time, now: rules.now() };
        let left_bytes = schedule.handle_entry(applied, memory);
        left_bytes.inspect(|&left_bytes| rules.save_ahead(left_bytes));
        if !hash && left_bytes != Some(0) {
            return None;
        }
        schedule.handle_checkpoint();
        if hash {
            self.record_hash(entry.position.index, None);
        }
        rules.save();
        Some(Checkpoint { changes: rules.store_mut().freeze(), position: entry.position, hash })
    }

    /// Makes a checkpoint durable. They must be written one at a time, in order.
    pub async fn write(self: Arc<Self>, checkpoint: Checkpoint) -> io::Result<()> {
        // A follower applies entries that a quorum has flushed, whether or not it has itself. After
        // a power cut, its state must not be ahead of a stale end that its log then still has.
        self.halt.disk(self.host.log.sync().await)?;
        let machine = self.clone();
        let write = move || {
            let Checkpoint { changes, position, hash } = checkpoint;
            machine.halt.check()?;
            machine.host.state.checkpoint(&changes, position)?;
            machine.rules().store_mut().release();
            machine.durable.send_replace(position);
            machine.meters.checkpoints.add(1);
            hash.then(|| machine.host.state.export()).transpose()
        };
        if let Some(export) = self.halt.disk(self.host.cpu.run(Pool::Disk, write).await?)? {
            self.halt.spawn(self.clone().hash(export));
        }
        Ok(())
    }

    /// The rows of the last checkpoint. Waits if one is being written.
    pub async fn export(&self) -> io::Result<Export> {
        let disk = self.host.state.clone();
        self.halt.disk(self.host.cpu.run(Pool::Disk, move || disk.export()).await?)
    }

    /// Replaces the state with a snapshot. No checkpoint may be under way.
    pub async fn install(
        self: &Arc<Self>,
        staged: Box<dyn Staged>,
        position: Position,
    ) -> io::Result<()> {
        let machine = self.clone();
        let install = move || {
            let Self { host, halt, .. } = &*machine;
            // Held throughout: the old rules must not read the new rows.
            let mut rules = machine.rules();
            halt.disk(staged.install(position))?;
            *rules = open_rules(&machine.genesis, host, halt).map_err(|why| {
                halt.stop(why.clone());
                io::Error::other(why)
            })?;
            machine.schedule.lock().handle_checkpoint();
            machine.hints.reset_bonds(rules.bonded_parties());
            machine.feed.restart(position.index, rules.now());
            machine.progress.send_replace(Progress::of(&rules, position));
            machine.durable.send_replace(position);
            machine.meters.snapshots_installed.add(1);
            tracing::info!("installed a snapshot of {position}");
            Ok(())
        };
        self.host.cpu.run(Pool::Rules, install).await?
    }

    /// The hash made at `index`, once it is there.
    pub async fn hash_at(&self, index: u64) -> io::Result<Root> {
        let _ = self.progress().wait_for(|progress| progress.applied.index >= index).await;
        let mut hashes = self.hashes.subscribe();
        let hashes = hashes.wait_for(|hashes| hashes.get(&index) != Some(&None)).await;
        hashes.ok().and_then(|hashes| *hashes.get(&index)?).ok_or_else(|| {
            io::Error::other("this replica restarted or took a snapshot meanwhile; hash again")
        })
    }

    async fn hash(self: Arc<Self>, mut export: Export) {
        let mut hasher = Box::new(blake3::Hasher::new_derive_key("tollgate 1 state"));
        let mut more = true;
        while more {
            let absorb =
                move || absorb(&mut export, &mut hasher).map(|more| (export, hasher, more));
            let Ok(absorbed) = self.host.cpu.run(Pool::Disk, absorb).await else { return };
            let Ok(absorbed) = self.halt.disk(absorbed) else { return };
            (export, hasher, more) = absorbed;
        }
        self.record_hash(export.position.index, Some(Root::from(*hasher.finalize().as_bytes())));
    }

    fn record_hash(&self, index: u64, hash: Option<Root>) {
        self.hashes.send_modify(|hashes| {
            hashes.insert(index, hash);
            if hashes.len() > KEPT_HASHES {
                hashes.pop_first();
            }
        });
    }
}

/// Hashes some rows, and says whether there may be more.
fn absorb(export: &mut Export, hasher: &mut blake3::Hasher) -> io::Result<bool> {
    let mut bytes = vec![];
    for row in export.rows.by_ref().take(HASHED_AT_ONCE) {
        let row = row?;
        borsh::to_writer(&mut bytes, &(row.table, &row.key[..], &row.value[..]))?;
    }
    hasher.update(&bytes);
    Ok(!bytes.is_empty())
}
