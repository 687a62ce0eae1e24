//! Keeps the list of the parties that a replica misses through a restart.
//!
//! It is only a hint, of which each replica has its own. So it is overwritten in place, and one that
//! is missing or damaged says nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::Replica;

const PAUSE: Duration = Duration::from_millis(500);

/// Restores what `path` holds, and gives the task that keeps it up to date.
pub fn keep_presence(replica: &Replica, path: PathBuf) -> impl Future<Output = ()> + use<> {
    let replica = replica.clone();
    replica.restore_presence(&read(&path).unwrap_or_default());
    let mut kept = replica.save_presence();
    let path = Arc::<Path>::from(path);
    async move {
        loop {
            tokio::time::sleep(PAUSE).await;
            let latest = replica.save_presence();
            if latest != kept {
                let (path, body) = (path.clone(), latest.clone());
                let written = tokio::task::spawn_blocking(move || write(&path, &body)).await;
                if matches!(written, Ok(Ok(()))) {
                    kept = latest;
                }
            }
        }
    }
}

fn read(path: &Path) -> Option<Vec<u8>> {
    let bytes = fs::read(path).unwrap_or_default();
    let whole = bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
    if whole.is_none() && path.exists() {
        tracing::warn!(
            "{} is damaged; it will learn anew which parties are present",
            path.display()
        );
    }
    whole.map(|(body, _)| body.to_vec())
}

fn write(path: &Path, body: &[u8]) -> io::Result<()> {
    let is_new = !path.exists();
    let mut file = File::options().create(true).write(true).truncate(false).open(path)?;
    let bytes = [body, &xxh3_64(body).to_le_bytes()].concat();
    file.write_all(&bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_data()?;
    path.parent().filter(|_| is_new).map_or(Ok(()), |data| File::open(data)?.sync_all())
}
