//! Raft's view of the state.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{
    EntryResponder, RaftSnapshotBuilder, RaftStateMachine, Snapshot, SnapshotMeta,
};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use tokio::task::JoinHandle;

use super::convert::{log_id, members, position, stored_entry};
use super::types::Types;
use crate::Position;
use crate::consensus::receipts::Receipts;
use crate::host::Staged;
use crate::state::{AppliedEntry, Machine};

/// Small entries share a trip to the rules' thread, up to this much. Queries wait for one trip.
const GROUP_BYTES: usize = 64 << 10;
const GROUP_ENTRIES: usize = 256;

/// A test that locks this holds each build up just after it has read the checkpoint, as a busy machine can.
#[cfg(test)]
pub(super) static BUILDS: tokio::sync::RwLock<()> = tokio::sync::RwLock::const_new(());

/// A snapshot is no file of its own. Its rows are [chosen](super::choosing) when a peer needs them.
pub enum SnapshotData {
    Incoming(Box<dyn Staged>),
    /// Raft only wants to know where the last checkpoint is.
    Unread,
}

pub struct Applier {
    machine: Arc<Machine>,
    receipts: Arc<Receipts>,
    /// The checkpoint that is being written.
    writing: Option<JoinHandle<io::Result<()>>>,
}

impl Applier {
    pub fn new(machine: Arc<Machine>, receipts: Arc<Receipts>) -> Self {
        Self { machine, receipts, writing: None }
    }

    async fn apply_group(&mut self, group: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let (entries, responders): (Vec<_>, Vec<_>) =
            group.into_iter().map(|(entry, responder)| (stored_entry(entry), responder)).unzip();
        let (applied, checkpoints) = self.machine.apply(entries).await?;
        for (responder, AppliedEntry { effects, receipts }) in responders.into_iter().zip(applied) {
            receipts.into_iter().for_each(|tree| self.receipts.handle_applied(tree));
            if let Some(responder) = responder {
                responder.send(effects);
            }
        }
        for checkpoint in checkpoints {
            // A disk that cannot keep up holds back the log, instead of filling memory.
            self.finish_writing().await?;
            self.writing = Some(tokio::spawn(self.machine.clone().write(checkpoint)));
        }
        Ok(())
    }

    async fn finish_writing(&mut self) -> io::Result<()> {
        match self.writing.take() {
            Some(writing) => writing.await?,
            None => Ok(()),
        }
    }
}

fn snapshot(at: Position, snapshot: SnapshotData) -> SnapshotOf<Types, SnapshotData> {
    let meta = SnapshotMeta { last_log_id: Some(log_id(at)), last_membership: members() };
    Snapshot { meta, snapshot }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((Some(log_id(self.machine.applied())), members()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut group, mut bytes) = (vec![], 0);
        while let Some((entry, responder)) = entries.try_next().await? {
            if let openraft::EntryPayload::Normal(commands) = &entry.payload {
                bytes += commands.bytes.len();
            }
            group.push((entry, responder));
            if bytes >= GROUP_BYTES || group.len() == GROUP_ENTRIES {
                self.apply_group(std::mem::take(&mut group)).await?;
                bytes = 0;
            }
        }
        if group.is_empty() { Ok(()) } else { self.apply_group(group).await }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self::new(self.machine.clone(), self.receipts.clone())
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let (SnapshotData::Incoming(staged), Some(last)) = (data, meta.last_log_id) else {
            unreachable!("the state is never behind its own checkpoint");
        };
        self.finish_writing().await?;
        self.machine.install(staged, position(last)).await
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        self.build_snapshot().await.map(Some)
    }
}

impl RaftSnapshotBuilder<Types> for Applier {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        let checkpoint = *self.machine.checkpoints().borrow();
        #[cfg(test)]
        drop(BUILDS.read().await);
        Ok(snapshot(checkpoint, SnapshotData::Unread))
    }
}
