//! The [anchor](Anchor), and the checkpoints that may become the next.
//!
//! A row that goes wrong in memory is written with a digest that matches it, so only other replicas
//! can tell that it is wrong. They may all be down when the state has to be handed on. So replicas
//! compare in advance, at checkpoints that the log has all of them make. Each keeps a way back to the
//! last one that a quorum agreed on, and the log since. That is what the last holder hands on.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tokio::sync::watch;

use super::{ENTRY_OVERHEAD_BYTES, Machine};
use crate::host::{Anchor, Export, Pool};

/// How many of the latest common checkpoints are remembered, for peers that are behind.
const KEPT_CANDIDATES: usize = 1024;

#[derive(Default)]
pub struct Anchoring {
    /// A process that is no replica has none.
    pub anchor: Option<Anchor>,
    /// The checkpoints that every replica makes, with their digests here. Oldest first.
    pub candidates: VecDeque<Anchor>,
    /// The entry of the last that has been begun, and what the meter of the log's bytes read there.
    begun: (u64, u64),
}

impl Anchoring {
    /// The log must be kept from this index on.
    pub fn index(&self) -> u64 {
        self.anchor.map_or(0, |anchor| anchor.position.index)
    }

    /// The candidates that are later than the anchor, newest first.
    pub fn open(&self) -> impl Iterator<Item = Anchor> {
        self.candidates.iter().rev().copied().take_while(|it| it.position.index > self.index())
    }
}

impl Machine {
    /// Follows the anchor, and the checkpoints that may become the next.
    pub fn anchoring(&self) -> watch::Receiver<Anchoring> {
        self.anchoring.subscribe()
    }

    /// How much log has been applied since the last checkpoint that every replica makes.
    pub fn unanchored_bytes(&self) -> u64 {
        let applied = self.applied();
        let anchoring = self.anchoring.borrow();
        let (index, log_bytes) = anchoring.begun;
        let entries = applied.index.saturating_sub(index.max(anchoring.index()));
        self.meters.log_bytes.get() - log_bytes + entries * ENTRY_OVERHEAD_BYTES as u64
    }

    pub(super) fn note_common_checkpoint(&self, index: u64) {
        self.anchoring.send_modify(|it| it.begun = (index, self.meters.log_bytes.get()));
    }

    /// Takes up the anchor that is on the disk. A state that is new, or has just come from a snapshot or
    /// a backup, has none, and is its own. So is one that has lost the log since its anchor.
    pub async fn open_anchor(self: &Arc<Self>) -> io::Result<()> {
        self.with_rows_held(|machine| {
            let purged = machine.host.log.state().purged;
            match machine.host.state.anchor()?.filter(|it| it.position.index >= purged.index) {
                Some(found) => machine.anchoring.send_modify(|it| it.anchor = Some(found)),
                None => machine.anchor_here()?,
            }
            Ok(())
        })
        .await
    }

    /// Makes a candidate the anchor, unless a snapshot has overtaken it.
    pub async fn move_anchor(self: &Arc<Self>, to: Anchor) -> io::Result<()> {
        self.with_rows_held(move |machine| {
            let is_later = to.position.index > machine.anchoring.borrow().index();
            if is_later { machine.set_anchor(to) } else { Ok(()) }
        })
        .await
    }

    /// The rows at the anchor, and the digest that they had there.
    pub async fn anchored_rows(self: &Arc<Self>) -> io::Result<(Export, u64)> {
        self.with_rows_held(|machine| {
            let anchor = machine.anchoring.borrow().anchor;
            let Anchor { position, digest } = anchor.expect("a replica has an anchor once it runs");
            Ok((Export { position, rows: machine.host.state.export_anchor()? }, digest))
        })
        .await
    }

    /// Blocks, and `rewriting` is held.
    pub(super) fn anchor_here(&self) -> io::Result<()> {
        self.set_anchor(self.last_checkpoint()?)
    }

    /// Every replica makes the checkpoint that has just been written. Blocks, and `rewriting` is held.
    pub(super) fn add_candidate(&self) -> io::Result<()> {
        let candidate = self.last_checkpoint()?;
        self.anchoring.send_modify(|anchoring| {
            anchoring.candidates.push_back(candidate);
            if anchoring.candidates.len() > KEPT_CANDIDATES {
                anchoring.candidates.pop_front();
            }
        });
        Ok(())
    }

    fn last_checkpoint(&self) -> io::Result<Anchor> {
        Ok(Anchor { position: self.host.state.position()?, digest: self.host.state.digest()? })
    }

    fn set_anchor(&self, anchor: Anchor) -> io::Result<()> {
        self.host.state.set_anchor(anchor)?;
        self.anchoring.send_modify(|anchoring| anchoring.anchor = Some(anchor));
        Ok(())
    }

    async fn with_rows_held<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let _rows_stay = self.rewriting.lock().await;
        let machine = self.clone();
        self.halt.disk(self.host.cpu.run(Pool::Disk, move || work(&machine)).await?)
    }
}
