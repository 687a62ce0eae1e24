//! Keeps a replica's [attendance](crate::attendance) through a restart.
//!
//! It is only a hint, of which each replica has its own. So it is overwritten in place, and one that
//! is missing or damaged says nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::encode;
use xxhash_rust::xxh3::xxh3_64;

use crate::Replica;
use crate::attendance::Missed;

const PAUSE: Duration = Duration::from_millis(500);

/// Recalls what `path` holds, and gives the task that keeps it up to date.
pub fn keep_roll(replica: &Replica, path: PathBuf) -> impl Future<Output = ()> + use<> {
    let (pings, machine) = (replica.pings.clone(), replica.machine.clone());
    let mut kept = read(&path).unwrap_or_default();
    pings.soundings.attendance.recall(kept.clone());
    let path = Arc::<Path>::from(path);
    async move {
        loop {
            tokio::time::sleep(PAUSE).await;
            let missed = pings.soundings.attendance.after_a_crash(machine.now());
            if missed != kept {
                let (path, body) = (path.clone(), encode(&missed));
                let written = tokio::task::spawn_blocking(move || write(&path, &body)).await;
                if matches!(written, Ok(Ok(()))) {
                    kept = missed;
                }
            }
        }
    }
}

fn read(path: &Path) -> Option<Missed> {
    let bytes = fs::read(path).ok()?;
    let (body, sum) = bytes.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *sum).then(|| borsh::from_slice(body).ok())?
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
