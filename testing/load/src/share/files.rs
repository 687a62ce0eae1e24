//! The files from which a shipped role starts.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tollgate_wire::write_key;

use crate::control::Briefing;
use crate::plan::{Cast, Member};

/// A directory that is written anew from the briefing at each start, so keys survive every fault.
pub struct Files {
    dir: PathBuf,
    pub cast: Cast,
}

impl Files {
    /// It has the cluster file, and no keys yet.
    pub fn create(data: &Path, briefing: &Briefing) -> Result<Self> {
        let dir = std::path::absolute(data)?.join("settings");
        _ = fs::remove_dir_all(&dir);
        fs::create_dir_all(&dir).with_context(|| format!("cannot write in {}", data.display()))?;
        let files = Self { dir, cast: briefing.cast };
        briefing.cluster.write(&files.cluster())?;
        Ok(files)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    pub fn cluster(&self) -> PathBuf {
        self.path("cluster.toml")
    }

    pub fn write_key(&self, name: &str, member: Member) -> Result<PathBuf> {
        let path = self.path(&format!("{name}.key"));
        write_key(&path, &self.cast.identity(member))?;
        Ok(path)
    }
}
