//! A file outside the data directory, which says that this host has served its cluster.
//!
//! Five volumes that are not mounted look like a new cluster's, and an old image of the operator's directory
//! would found a second judge on them.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use crate::Replica;

const FOLDER: &str = "served";
const POLL: Duration = Duration::from_millis(100);

/// Tells `replica` of its mark under `cache`, if there is one. The result makes the mark once it serves.
pub fn keep_service_mark(replica: &Replica, cache: &Path) -> impl Future<Output = ()> + use<> {
    let folder = cache.join(FOLDER);
    let path = folder.join(format!("{:.16}", replica.machine.genesis.cluster));
    if path.exists() {
        replica.rejoin.service_mark.get_or_init(|| path.display().to_string());
    }
    let rejoin = replica.rejoin.clone();
    let machine = replica.machine.clone();
    async move {
        while !rejoin.is_serving() || machine.applied().index == 0 {
            tokio::time::sleep(POLL).await;
        }
        let mark = move || {
            if let Err(error) = create(&folder, &path) {
                tracing::warn!(
                    "cannot note in {} that this host has served: {error}",
                    path.display()
                );
            }
        };
        if rejoin.service_mark.get().is_none() {
            tokio::task::spawn_blocking(mark);
        }
    }
}

fn create(folder: &Path, path: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    File::create(path)?;
    File::open(folder)?.sync_all()
}
