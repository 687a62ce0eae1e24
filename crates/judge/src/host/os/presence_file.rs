//! Keeps a replica's [presence](crate::clock::presence), and the
//! [stranded](crate::clock::last_seen) parties, through a restart.
//!
//! It is only a hint, of which each replica has its own. So it is overwritten in place, and one that
//! is missing or damaged says nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use tollgate_protocol::encode;
use xxhash_rust::xxh3::xxh3_64;

use crate::Replica;
use crate::clock::last_seen::Sightings;
use crate::clock::presence::Missed;

const PAUSE: Duration = Duration::from_millis(500);

/// Recalls what `path` holds, and gives the task that keeps it up to date.
pub fn keep_roll(replica: &Replica, path: PathBuf) -> impl Future<Output = ()> + use<> {
    let pings = replica.pings.clone();
    let (missed, sightings) = read(&path).unwrap_or_default();
    let mut kept = body_of(&missed, &sightings);
    pings.path_probe.recall(missed, sightings);
    let path = Arc::<Path>::from(path);
    async move {
        loop {
            tokio::time::sleep(PAUSE).await;
            let (missed, sightings) = pings.path_probe.after_a_crash();
            let latest = body_of(&missed, &sightings);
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

fn body_of(missed: &Missed, sightings: &Sightings) -> Vec<u8> {
    [encode(missed), sightings.to_bytes()].concat()
}

fn read(path: &Path) -> Option<(Missed, Sightings)> {
    let bytes = fs::read(path).ok()?;
    let (mut body, sum) = bytes.split_last_chunk()?;
    (xxh3_64(body).to_le_bytes() == *sum).then_some(())?;
    let missed = Missed::deserialize(&mut body).ok()?;
    Some((missed, Sightings::from_bytes(body).unwrap_or_default()))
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
