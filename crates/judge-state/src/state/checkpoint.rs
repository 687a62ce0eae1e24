//! The moments at which the rows on disk are the whole state, and what is done with them: they are
//! restarted from, sent as snapshots and hashed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::Head;
use tollgate_rules::Rules;
use tollgate_segments::Live;

use super::bindings::live_answers;
use super::chain::Chain;
use super::schedule::{Applied, Memory};
use super::{Buffer, Machine, Progress, open_rules};
use crate::Position;
use crate::host::{Changes, Export, LogEntry, Pool, Staged};

/// The writes since the last checkpoint, which leave the rows equal to the state at `position`.
pub struct Checkpoint {
    pub(super) changes: Arc<Changes>,
    position: Position,
    /// The head at that position, if the rows are to be hashed.
    hash: Option<Head>,
    /// Whether every replica makes one there.
    is_common: bool,
    /// The answers whose payloads it needs.
    live: Live,
}

impl Machine {
    /// The process may grow by so many bytes, or must shrink if they are negative. Disputes make way for the rest.
    pub fn note_spare_memory(&self, bytes: isize) {
        *self.spare_memory.lock() = Some(bytes);
    }

    pub(super) fn checkpoint_if_due(
        &self,
        rules: &mut Rules<Buffer>,
        entry: &LogEntry,
        time: Duration,
        hash: Option<Head>,
        is_common: bool,
    ) -> Option<Checkpoint> {
        let mut schedule = self.schedule.lock();
        let frozen_bytes = rules.store().frozen_bytes();
        let row_bytes = rules.store().fresh_bytes() + frozen_bytes;
        if let Some(spare_bytes) = self.spare_memory.lock().take() {
            schedule.handle_spare_memory(spare_bytes, rules.held_bytes(), row_bytes);
        }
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
        if let Some(headroom) = &self.headroom {
            headroom.lock().adjust(rules.pending_answers(), rules.held_bytes(), schedule.is_calm());
        }
        left_bytes.inspect(|&left_bytes| rules.save_ahead(left_bytes));
        if !is_common && left_bytes != Some(0) {
            return None;
        }
        schedule.handle_checkpoint();
        if is_common {
            self.note_common_checkpoint(entry.position.index);
        }
        if hash.is_some() {
            self.record_snapshot(entry.position.index, None);
        }
        let (changes, live) = (self.freeze(rules), live_answers(rules));
        Some(Checkpoint { changes, position: entry.position, hash, is_common, live })
    }

    /// The writes that leave the rows equal to the state as it is.
    pub(super) fn freeze(&self, rules: &mut Rules<Buffer>) -> Arc<Changes> {
        rules.save();
        self.chain.lock().save(rules.store_mut());
        rules.store_mut().freeze()
    }

    /// Makes a checkpoint durable. They must be written one at a time, in order.
    pub async fn write(self: Arc<Self>, checkpoint: Checkpoint) -> io::Result<()> {
        // A follower applies entries that a quorum has flushed, whether or not it has itself. After
        // a power cut, its state must not be ahead of a stale end that its log then still has.
        self.halt.disk(self.host.log.sync().await)?;
        let _rewriting = self.rewriting.lock().await;
        self.write_in_turn(checkpoint).await
    }

    /// Makes a checkpoint of all that has been applied, unless that is past `limit`. It must run to
    /// its end, or the next checkpoint would lack these rows.
    pub(super) async fn write_applied(self: Arc<Self>, limit: Position) -> io::Result<()> {
        loop {
            let rewriting = self.rewriting.lock().await;
            let (machine, mut written) = (self.clone(), self.checkpoints());
            let freeze = move || {
                let (mut rules, position) = (machine.rules(), machine.applied());
                if position.index > limit.index {
                    return Err(io::Error::other("the state is past that entry"));
                }
                Ok((rules.store().frozen_bytes() == 0).then(|| {
                    machine.schedule.lock().handle_checkpoint();
                    let changes = machine.freeze(&mut rules);
                    let live = live_answers(&rules);
                    Checkpoint { changes, position, hash: None, is_common: false, live }
                }))
            };
            if let Some(checkpoint) = self.host.cpu.run(Pool::Rules, freeze).await?? {
                self.halt.disk(self.host.log.sync().await)?;
                return self.write_in_turn(checkpoint).await;
            }
            // An earlier one is on its way.
            drop(rewriting);
            tokio::select! {
                biased;
                _ = self.halt.stopped() => return self.halt.check(),
                _ = written.changed() => {}
            }
        }
    }

    /// The log has been flushed, and `rewriting` is held.
    async fn write_in_turn(self: &Arc<Self>, checkpoint: Checkpoint) -> io::Result<()> {
        let machine = self.clone();
        let write = move || {
            let Checkpoint { changes, position, hash, is_common, live } = checkpoint;
            machine.halt.check()?;
            // No restart will apply these entries again, and bind their claims to their payloads.
            machine.bindings.iter().try_for_each(|it| it.store.sync())?;
            machine.host.state.checkpoint(&changes, position)?;
            if let Some(bindings) = &machine.bindings {
                bindings.handle_durable(position.index, live);
            }
            machine.rules().store_mut().release();
            if is_common {
                machine.add_candidate()?;
            }
            machine.durable.send_replace(position);
            machine.meters.checkpoints.add(1);
            hash.map(|head| machine.export_hashed_rows(head).map(|export| (head, export)))
                .transpose()
        };
        if let Some((head, export)) = self.halt.disk(self.host.cpu.run(Pool::Disk, write).await?)? {
            self.halt.spawn(self.clone().hash(head, export));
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
        let _rewriting = self.rewriting.lock().await;
        let machine = self.clone();
        let install = move || {
            let Self { host, halt, .. } = &*machine;
            // Held throughout: the old rules must not read the new rows.
            let mut rules = machine.rules();
            let next_answer = rules.next_answer();
            let skipped = host.log.state().last.index.saturating_sub(machine.applied().index);
            halt.disk(staged.install(position))?;
            if machine.anchoring.borrow().anchor.is_some() {
                halt.disk(machine.anchor_here())?;
            }
            *rules = open_rules(&machine.genesis, host, halt).map_err(|why| {
                halt.stop(why.clone());
                io::Error::other(why)
            })?;
            let chain = Chain::open(rules.store(), &machine.genesis);
            let heads = chain.heads(rules.store());
            halt.check()?;
            if let Some(bindings) = &machine.bindings {
                halt.disk(bindings.handle_snapshot(&rules, next_answer, skipped))?;
                bindings.handle_durable(position.index, live_answers(&rules));
            }
            machine.heads.send_replace(heads);
            machine.feed.recall(chain.milestones());
            let history = chain.lineage.history(position);
            *machine.chain.lock() = chain;
            machine.schedule.lock().handle_checkpoint();
            machine.hints.reset_bonds(rules.bonded_parties());
            machine.hints.reset_accounts(&rules);
            *machine.history.lock() = history;
            machine.feed.restart(machine.chain.lock().cursor(position.index), rules.now());
            machine.progress.send_replace(Progress::of(&rules, position));
            machine.durable.send_replace(position);
            machine.meters.snapshots_installed.add(1);
            tracing::info!("installed a snapshot of {position}");
            Ok(())
        };
        self.host.cpu.run(Pool::Rules, install).await?
    }
}
