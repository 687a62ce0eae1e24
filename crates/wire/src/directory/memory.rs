//! Relocations and given-up epochs on disk, so that a restart with an old cluster file forgets none.
//!
//! Each has a file of its own that never changes. So processes can share a folder without a lock,
//! and one that knows less cannot undo what another has written.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tollgate_protocol::ClusterId;

use crate::{Relocation, ReplicaId, file};

/// How the name of an empty file begins that ends in an epoch which the operator has given up.
const GIVEN_UP: &str = "given-up-epoch-";

/// A disk that fails or hangs here is worth a warning and no more: the process still has games to play.
#[derive(Default)]
pub struct Memory {
    folders: Vec<Arc<Folder>>,
    except: Option<ReplicaId>,
}

impl Memory {
    /// It waits for a folder's disk for no longer than `patience`.
    pub fn new(
        parents: impl IntoIterator<Item = PathBuf>,
        cluster: ClusterId,
        patience: Duration,
    ) -> Self {
        let folder = |parent: PathBuf| {
            let path = parent.join(format!("relocations/{cluster:.16}"));
            Arc::new(Folder { path, patience, overdue: Mutex::default() })
        };
        Self { folders: parents.into_iter().map(folder).collect(), except: None }
    }

    /// The same folders, in which nothing more will be kept about `replica`.
    pub fn except(&self, replica: ReplicaId) -> Self {
        Self { folders: self.folders.clone(), except: Some(replica) }
    }

    /// All that the folders hold, newest first. None has been verified.
    pub fn recall(&self) -> Vec<Relocation> {
        let found = self.in_each(|folder| {
            let read = |path: PathBuf| {
                file::read(&path).inspect_err(|error| tracing::warn!("ignoring {error}")).ok()
            };
            let is_finished = |path: &PathBuf| path.extension().is_some_and(|it| it == "toml");
            Vec::from_iter(paths_in(folder).filter(is_finished).filter_map(read))
        });
        let mut relocations: Vec<Relocation> = found.concat();
        relocations.sort_by_key(|it| std::cmp::Reverse(it.serial));
        relocations
    }

    pub fn given_up_epochs(&self) -> BTreeSet<u64> {
        let found = self.in_each(|folder| {
            let epoch =
                |it: PathBuf| it.file_name()?.to_str()?.strip_prefix(GIVEN_UP)?.parse().ok();
            Vec::<u64>::from_iter(paths_in(folder).filter_map(epoch))
        });
        found.into_iter().flatten().collect()
    }

    pub fn set_given_up(&self, epoch: u64, is_given_up: bool) {
        self.in_each(move |folder| {
            let path = folder.join(format!("{GIVEN_UP}{epoch}"));
            let change = match is_given_up {
                _ if path.exists() == is_given_up => return,
                true => fs::create_dir_all(folder).and_then(|()| fs::write(&path, "")),
                false => fs::remove_file(&path),
            };
            if let Err(error) = change {
                tracing::warn!("cannot change {}: {error}", path.display());
            }
        });
    }

    pub fn keep(&self, relocation: &Relocation) {
        if self.except == Some(relocation.replica) {
            return;
        }
        let relocation = relocation.clone();
        self.in_each(move |folder| {
            let Relocation { replica, serial, .. } = relocation;
            let path = folder.join(format!("replica-{replica}-{serial}.toml"));
            let is_kept = file::read::<Relocation>(&path).is_ok_and(|kept| kept == relocation);
            if !is_kept && let Err(error) = file::write(&path, &relocation) {
                tracing::warn!("cannot remember that replica {replica} has moved: {error}");
            }
        });
    }

    /// What `job` gives in each folder that answers.
    fn in_each<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Path) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        self.folders.iter().filter_map(|folder| folder.run(job.clone())).collect()
    }
}

struct Folder {
    path: PathBuf,
    patience: Duration,
    /// The last job that outlasted the patience. The folder is passed over until that has ended.
    overdue: Mutex<Option<JoinHandle<()>>>,
}

impl Folder {
    /// Runs `job` on a thread of its own, since nothing can interrupt a call to a disk that hangs.
    fn run<T: Send + 'static>(&self, job: impl FnOnce(&Path) -> T + Send + 'static) -> Option<T> {
        let mut overdue = self.overdue.lock().expect("no holder panics");
        if overdue.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return None;
        }
        let (sender, result) = mpsc::channel();
        let path = self.path.clone();
        let thread = thread::spawn(move || _ = sender.send(job(&path)));
        let result = result.recv_timeout(self.patience);
        if let Err(RecvTimeoutError::Timeout) = result {
            tracing::warn!("{} does not answer; going on without it", self.path.display());
            *overdue = Some(thread);
        }
        result.ok()
    }
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
