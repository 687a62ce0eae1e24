//! What a mirror's tasks share, and how it is put together again after a kill.
//!
//! Three things are on disk, and each is durable before the next: the base, the log, and the state's
//! checkpoint. So the state is never ahead of the log, and a base that is ahead of either is installed.

use std::io;
use std::sync::Arc;

use tokio::sync::{Mutex, watch};
use tollgate_judge_state::host::Pool;
use tollgate_judge_state::{LocalHost, LogReplayer};
use tollgate_protocol::{Genesis, Head, Signed, Snapshot};

use crate::base::{self, Base};
use crate::folder::Folder;
use crate::history::History;
use crate::log::Log;
use crate::status::Status;
use crate::tally::Tally;

/// Where entries wait until their hash is known to be signed. A kill may leave it behind.
pub const STRETCH_FILE: &str = "stretch";

pub struct Parts {
    pub genesis: Genesis,
    /// See [`Config::is_admitted`](crate::Config::is_admitted).
    pub is_admitted: bool,
    pub host: LocalHost,
    pub folder: Arc<dyn Folder>,
    pub history: Option<Arc<History>>,
    pub log_replayer: LogReplayer,
    pub log: Log,
    /// The end of the log's last stretch. Only what it says of the log is known to be right.
    pub tip: watch::Sender<Head>,
    /// The index of the tip when the mirror started.
    stored_index: u64,
    /// Held while the base changes, or is copied with the log that follows it.
    pub base: Mutex<Base>,
    /// The base's signatures, for those who must not wait for that.
    pub base_signatures: watch::Sender<Vec<Signed<Snapshot>>>,
    pub tally: watch::Sender<Tally>,
    pub status: watch::Sender<Status>,
}

impl Parts {
    pub async fn open(
        genesis: Genesis,
        is_admitted: bool,
        host: LocalHost,
        folder: Arc<dyn Folder>,
        history: Option<Arc<History>>,
    ) -> io::Result<Self> {
        let witness = history.clone().map(|history| history as _);
        let log_replayer = LogReplayer::open(genesis.clone(), host.clone(), witness).await?;
        let log = Log(host.log.clone());
        let reading = host.cpu.run(Pool::Disk, {
            let (folder, log, genesis) = (folder.clone(), log.clone(), genesis.clone());
            move || {
                let base = Base::read(&*folder)?;
                // The log is never trimmed past the base.
                if log.purged() > base.head(&genesis).index {
                    return Err(base::damaged("base"));
                }
                base.check_rows(&genesis, &*folder)?;
                base.discard_next(&*folder)?;
                folder.remove(STRETCH_FILE)?;
                Ok((base, Status::read(&*folder)?, log.signed_up_to(u64::MAX)?))
            }
        });
        let (base, status, signed) = reading.await??;
        let tip = signed.map_or(base.head(&genesis), |signatures| signatures[0].body);
        log.cut_after(tip.index)?;
        let mut tally = Tally::default();
        tally.shun(status.deviants.iter().copied());
        let parts = Self {
            genesis,
            is_admitted,
            host,
            folder,
            history,
            log_replayer,
            log,
            tip: watch::Sender::new(tip),
            stored_index: tip.index,
            base_signatures: watch::Sender::default(),
            base: base.clone().into(),
            tally: watch::Sender::new(tally),
            status: watch::Sender::new(status),
        };
        // The archive may have been made anew since.
        let (history, status) = (parts.history.clone(), parts.status.borrow().clone());
        if let Some((history, notice)) = history.zip(status.notice()) {
            parts.on_disk(move || history.note_deviation(notice, status.stopped)).await?;
        }
        parts.take_up(&base).await.map(|()| parts)
    }

    /// Brings the log and the state as far as `base`, unless they are there already.
    pub async fn take_up(&self, base: &Base) -> io::Result<()> {
        let head = base.head(&self.genesis);
        if self.host.log.state().last.index < head.index {
            self.log.skip_to(head.index)?;
            self.host.log.sync().await?;
        }
        if self.log_replayer.applied() < head.index {
            let (base, folder, state) =
                (base.clone(), self.folder.clone(), self.host.state.clone());
            let staging = self.on_disk(move || {
                base::stage(&mut base.rows(&*folder)?.expect("it is not the genesis"), &*state)
            });
            self.log_replayer.install(staging.await?, head).await?;
        }
        self.base_signatures.send_replace(base.signatures.clone());
        self.status.send_modify(|status| status.skipped = base.skipped);
        self.note_verified(&head);
        if self.tip().index < head.index {
            self.tip.send_replace(head);
        }
        Ok(())
    }

    pub fn tip(&self) -> Head {
        *self.tip.borrow()
    }

    /// Whether it has run all the log that it started with. Until then, it may say that it has
    /// verified less than it had, and to stop would make that last.
    pub fn has_run_stored_log(&self) -> bool {
        self.log_replayer.applied() >= self.stored_index
    }

    pub fn note_verified(&self, head: &Head) {
        self.status.send_modify(|status| {
            if head.index > status.verified {
                status.verified = head.index;
                status.log_time_ms = head.now.0;
            }
        });
    }

    pub async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.host.cpu.run(Pool::Disk, work).await?
    }

    pub async fn read_log<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Log) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let log = self.log.clone();
        self.host.cpu.run(Pool::Log, move || read(&log)).await?
    }
}
