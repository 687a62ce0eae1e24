//! Gives the cluster file of the oldest release [a key for each replica](tollgate_wire::shared_key).

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::Context;
use tollgate_wire::{Cluster, Founding, shared_key};

/// The cluster file in a directory that also holds all five replicas' key files.
pub struct ClusterFile<'a> {
    /// That directory.
    pub dir: &'a Path,
}

impl ClusterFile<'_> {
    /// Whether it has yet to be upgraded.
    pub fn is_old(&self) -> bool {
        shared_key::is_of_file(&self.path())
    }

    /// What it says, or will say once it is upgraded.
    pub(crate) fn read(&self) -> anyhow::Result<Cluster> {
        if !self.is_old() {
            return Ok(Cluster::read(&self.path())?);
        }
        shared_key::read_cluster(self.dir).context(
            "cannot convert cluster.toml, which takes all five replicas' key files beside it",
        )
    }

    /// Replaces it if it is old. Returns where the old one is kept.
    pub fn upgrade(&self) -> anyhow::Result<Option<PathBuf>> {
        if !self.is_old() {
            return Ok(None);
        }
        let cluster = self.read()?;
        fs::copy(self.path(), self.kept())?;
        File::open(self.kept())?.sync_all()?;
        cluster.write(&self.path())?;
        Ok(Some(self.kept()))
    }

    /// Puts the old one back, and says whether there was one.
    pub fn undo(&self) -> anyhow::Result<bool> {
        let is_kept = self.kept().try_exists()?;
        if is_kept {
            fs::rename(self.kept(), self.path())?;
            File::open(self.dir)?.sync_all()?;
        }
        Ok(is_kept)
    }

    fn path(&self) -> PathBuf {
        Founding::cluster_path(self.dir)
    }

    fn kept(&self) -> PathBuf {
        self.dir.join("cluster.toml.version-1")
    }
}
