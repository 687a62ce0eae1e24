//! A party's way to the judge: where the replicas are, and how many of them it reaches.

use std::path::Path;
use std::time::Duration;

use tollgate_catalog::Catalog;
use tollgate_client::{Client, Standing};
use tollgate_node::Probes;
use tollgate_wire::{Directory, FileError, REPLICAS, ReplicaId};

/// Longer than an election, so that one is seldom worth a line in the log.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);

/// The cluster in `file`. Replicas' new addresses are remembered in the cache, which every role and
/// command has, and in the role's `data` if it has that, so that either may be emptied.
pub fn directory(file: &Path, data: Option<&Path>) -> Result<Directory, FileError> {
    let catalog = Catalog::from_env();
    Directory::open(file, data.into_iter().chain(catalog.cache().ok()).map(Path::to_owned))
}

/// Publishes how much of the judge `client` reaches, and logs it whenever that changes.
pub fn publish(probes: &Probes, client: &Client, directory: &Directory) {
    let probed = client.clone();
    probes.gauge("connected", "1 while it hears a replica that has a leader", move || {
        u8::from(probed.is_ready()).into()
    });
    let probed = client.clone();
    probes.gauge("replicas_reached", "Replicas that it hears, and that keep up", move || {
        (REPLICAS - missing(&probed).len()) as f64
    });
    let directory = directory.clone();
    probes.gauge("outdated_addresses", "Replicas that its cluster file misplaces", move || {
        (0..REPLICAS as ReplicaId).filter(|&replica| directory.is_outdated(replica)).count() as f64
    });
    tokio::spawn(log_changes(client.clone()));
}

/// The replicas that are of no use to `client`. A process that has been replaced may still answer,
/// but it does not keep up.
fn missing(client: &Client) -> Vec<ReplicaId> {
    let is_missing = |standing| !matches!(standing, Standing::Leader | Standing::Follower);
    (0..).zip(client.standings()).filter(|(_, it)| is_missing(*it)).map(|(id, _)| id).collect()
}

async fn log_changes(client: Client) {
    let mut logged = vec![];
    loop {
        tokio::time::sleep(LOOK_INTERVAL).await;
        let missing = missing(&client);
        let reached = REPLICAS - missing.len();
        match reached {
            _ if missing == logged => continue,
            REPLICAS => tracing::info!("reaches all {REPLICAS} replicas again"),
            _ => tracing::warn!(?missing, "reaches {reached} of {REPLICAS} replicas"),
        }
        logged = missing;
    }
}
