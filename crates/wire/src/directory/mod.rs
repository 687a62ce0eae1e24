//! Where the replicas are now, as far as one process knows.
//!
//! A process hears of [`Relocation`]s from its cluster file, from its own disk and from replicas.
//! It keeps each replica's newest, so a source that is stale or rolled back displaces nothing.

mod dial;
mod memory;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tollgate_protocol::Identity;

use self::memory::Memory;
use crate::{Addresses, Cluster, FileError, Relocation, ReplicaId};

/// How long a party waits for a folder in which it remembers addresses. Its deadlines run meanwhile.
const DISK_PATIENCE: Duration = Duration::from_secs(3);

/// A cluster whose addresses are kept up to date. Clones share what they learn.
#[derive(Clone)]
pub struct Directory {
    known: watch::Sender<Known>,
    file: Option<Arc<Path>>,
    memory: Arc<Memory>,
    /// Whose tickets its connections show.
    owner: Option<Identity>,
    asks_for_lines: bool,
    /// Of a false relocation. Whoever sends one can send enough to fill a disk with warnings.
    warned: Arc<Once>,
}

struct Known {
    /// The cluster file, as it was last read.
    listed: Cluster,
    /// Each replica's newest relocation, from any source. All have been verified.
    newest: BTreeMap<ReplicaId, Relocation>,
}

impl Known {
    /// A file that has the newest relocation may still name another address, such as a tunnel's.
    fn addresses(&self, replica: ReplicaId) -> &Addresses {
        let newer = self.newest.get(&replica).filter(|it| it.serial > self.listed.serial(replica));
        newer.map_or(&self.listed.replicas[replica as usize], |it| &it.to)
    }

    fn is_news(&self, relocation: &Relocation) -> bool {
        self.newest.get(&relocation.replica).is_none_or(|it| it.serial < relocation.serial)
    }
}

impl From<Cluster> for Directory {
    /// A directory that learns from replicas alone, and remembers nothing beyond this process.
    fn from(listed: Cluster) -> Self {
        let newest = listed.relocations.iter().map(|it| (it.replica, it.clone())).collect();
        let known = watch::Sender::new(Known { listed, newest });
        Self {
            known,
            file: None,
            memory: Arc::default(),
            owner: None,
            asks_for_lines: true,
            warned: Arc::new(Once::new()),
        }
    }
}

impl Directory {
    /// Follows the cluster file at `file`, which is never written to. What it learns is kept under
    /// each of `folders`, and any one of them is enough to recall it from. One that hangs is passed over.
    pub fn open(
        file: &Path,
        folders: impl IntoIterator<Item = PathBuf>,
    ) -> Result<Self, FileError> {
        Self::open_within(DISK_PATIENCE, file, folders)
    }

    fn open_within(
        patience: Duration,
        file: &Path,
        folders: impl IntoIterator<Item = PathBuf>,
    ) -> Result<Self, FileError> {
        let cluster = Cluster::read(file)?;
        let memory = Memory::new(folders, cluster.genesis.cluster, patience);
        let recalled = memory.recall();
        let directory = Self { file: Some(file.into()), memory: memory.into(), ..cluster.into() };
        recalled.into_iter().for_each(|relocation| directory.learn(relocation));
        let newest = directory.known.borrow().newest.clone();
        newest.values().for_each(|relocation| directory.memory.keep(relocation));
        Ok(directory)
    }

    /// The same for a process that is `replica`, and keeps its state in `data`.
    ///
    /// It remembers no address of its own but one that it was started at. Any later one is its
    /// successor's, and two processes that claimed one address could both vote.
    pub fn open_as(replica: ReplicaId, file: &Path, data: &Path) -> Result<Self, FileError> {
        // A replica can do nothing without that disk.
        let directory = Self::open_within(Duration::MAX, file, [data.to_owned()])?;
        Ok(Self { memory: directory.memory.except(replica).into(), ..directory })
    }

    /// A clone whose connections belong to `owner`. While that is bonded, replicas serve them ahead
    /// of strangers', and log time waits if they cannot.
    pub fn as_party(&self, owner: &Identity) -> Self {
        Self { owner: Some(owner.clone()), ..self.clone() }
    }

    /// A clone whose connections speak gRPC, as those of a party of a user's own do.
    pub fn without_lines(&self) -> Self {
        Self { asks_for_lines: false, ..self.clone() }
    }

    /// The cluster, with each replica at its newest address.
    pub fn cluster(&self) -> Cluster {
        let known = self.known.borrow();
        let replicas = (0..).zip(&known.listed.replicas).map(|(id, _)| known.addresses(id).clone());
        let relocations = known.newest.values().cloned().collect();
        Cluster { replicas: replicas.collect(), relocations, ..known.listed.clone() }
    }

    /// Whether `replica` has moved since the cluster file was written.
    pub fn is_outdated(&self, replica: ReplicaId) -> bool {
        let known = self.known.borrow();
        *known.addresses(replica) != known.listed.replicas[replica as usize]
    }

    /// Each replica's newest relocation, as others [`hear`](Self::hear) it.
    pub fn tell(&self) -> Vec<Bytes> {
        self.known.borrow().newest.values().map(Relocation::encode).collect()
    }

    /// Takes up those of `relocations` that are news and bear the operator's signature. It then
    /// blocks until they are on disk.
    pub fn hear(&self, relocations: &[Bytes]) {
        // A replica tells of one relocation for each replica, so more are not worth a signature check.
        for bytes in relocations.iter().take(crate::REPLICAS) {
            match borsh::from_slice(bytes) {
                Ok(relocation) => self.learn(relocation),
                Err(error) => self
                    .warned
                    .call_once(|| tracing::warn!(%error, "ignoring a malformed relocation")),
            }
        }
    }

    /// Reads the cluster file again. One that is half copied, or another cluster's, changes nothing.
    pub fn reread(&self) {
        let Some(Ok(listed)) = self.file.as_deref().map(Cluster::read) else { return };
        if listed.genesis != self.known.borrow().listed.genesis {
            return;
        }
        let relocations = listed.relocations.clone();
        self.known.send_if_modified(|known| {
            let is_changed = known.listed != listed;
            known.listed = listed;
            is_changed
        });
        relocations.into_iter().for_each(|relocation| self.learn(relocation));
    }

    /// Returns a check that says yes the first time, and whenever something has changed since.
    pub(crate) fn changes(&self) -> impl FnMut() -> bool + use<> {
        let mut known = self.known.subscribe();
        known.mark_changed();
        move || known.borrow_and_update().has_changed()
    }

    /// Waits until the newest addresses are no longer `addresses`.
    pub async fn differs_from(&self, addresses: &[Addresses]) {
        self.until(|known| (0..).zip(addresses).any(|(id, at)| known.addresses(id) != at)).await;
    }

    async fn until(&self, holds: impl FnMut(&Known) -> bool) {
        let mut known = self.known.subscribe();
        drop(known.wait_for(holds).await.expect("`self` holds the sender"));
    }

    fn learn(&self, relocation: Relocation) {
        let Relocation { replica, serial, to, .. } = &relocation;
        let is_learned = self.known.send_if_modified(|known| {
            if !known.is_news(&relocation) {
                return false;
            }
            if !relocation.is_valid(&known.listed.genesis) {
                self.warned.call_once(|| {
                    tracing::warn!(
                        replica,
                        "ignoring a relocation that the operator has not signed"
                    );
                });
                return false;
            }
            known.newest.insert(*replica, relocation.clone());
            true
        });
        if is_learned {
            tracing::info!(serial, "replica {replica} has moved to {}", to.parties);
            self.memory.keep(&relocation);
        }
    }
}
