//! Relocations and given-up epochs on disk, so that a restart with an old cluster file forgets none.
//!
//! Each has a file of its own that never changes. So processes can share a folder without a lock,
//! and one that knows less cannot undo what another has written.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use tollgate_protocol::ClusterId;

use crate::{Relocation, ReplicaId, file};

/// How the name of an empty file begins that ends in an epoch which the operator has given up.
const GIVEN_UP: &str = "given-up-epoch-";

/// A disk that fails here is worth a warning and no more: the process still has games to play.
#[derive(Default)]
pub struct Memory {
    folders: Vec<PathBuf>,
    except: Option<ReplicaId>,
}

impl Memory {
    pub fn new(parents: impl IntoIterator<Item = PathBuf>, cluster: ClusterId) -> Self {
        let folder = |parent: PathBuf| parent.join(format!("relocations/{cluster:.16}"));
        Self { folders: parents.into_iter().map(folder).collect(), except: None }
    }

    /// The same folders, in which nothing more will be kept about `replica`.
    pub fn except(&self, replica: ReplicaId) -> Self {
        Self { folders: self.folders.clone(), except: Some(replica) }
    }

    /// All that the folders hold, newest first. None has been verified.
    pub fn recall(&self) -> Vec<Relocation> {
        let entries = self.folders.iter().flat_map(fs::read_dir).flatten().flatten();
        let paths = entries.map(|entry| entry.path());
        let read = |path: PathBuf| {
            file::read(&path).inspect_err(|error| tracing::warn!("ignoring {error}")).ok()
        };
        let finished = paths.filter(|path| path.extension().is_some_and(|it| it == "toml"));
        let mut relocations: Vec<Relocation> = finished.filter_map(read).collect();
        relocations.sort_by_key(|it| std::cmp::Reverse(it.serial));
        relocations
    }

    pub fn given_up_epochs(&self) -> BTreeSet<u64> {
        let entries = self.folders.iter().flat_map(fs::read_dir).flatten().flatten();
        let epoch =
            |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(GIVEN_UP)?.parse().ok();
        entries.filter_map(epoch).collect()
    }

    pub fn set_given_up(&self, epoch: u64, is_given_up: bool) {
        for folder in &self.folders {
            let path = folder.join(format!("{GIVEN_UP}{epoch}"));
            let change = match is_given_up {
                _ if path.exists() == is_given_up => continue,
                true => fs::create_dir_all(folder).and_then(|()| fs::write(&path, "")),
                false => fs::remove_file(&path),
            };
            if let Err(error) = change {
                tracing::warn!("cannot change {}: {error}", path.display());
            }
        }
    }

    pub fn keep(&self, relocation: &Relocation) {
        let Relocation { replica, serial, .. } = relocation;
        if self.except == Some(*replica) {
            return;
        }
        for folder in &self.folders {
            let path = folder.join(format!("replica-{replica}-{serial}.toml"));
            let is_kept = file::read::<Relocation>(&path).is_ok_and(|kept| kept == *relocation);
            if !is_kept && let Err(error) = file::write(&path, relocation) {
                tracing::warn!("cannot remember that replica {replica} has moved: {error}");
            }
        }
    }
}
