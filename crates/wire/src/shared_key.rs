//! The first version of the cluster file and of the replicas' key files, in which all five shared one key.
//!
//! Each replica now needs a key of its own. It is derived from the replica's TLS key, which no other host
//! has ever held. So a key file is read as it is, and only the cluster file has to be written again.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{ClusterId, Economics, GameParams, Genesis, Identity, PartyKey, REPLICAS};

pub use crate::first_key_file::is_of_file;
use crate::first_key_file::{Secrets, VERSION};
use crate::{Addresses, Cluster, FileError, Founding, file};

const TERMS: [&str; 5] =
    ["min_stake", "bond", "collateral_multiple", "fee_per_work_ms", "burn_percent"];

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile<Settings, Terms> {
    authority: String,
    genesis: SharedGenesis<Settings, Terms>,
    replicas: Vec<Addresses>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SharedGenesis<Settings, Terms> {
    cluster: ClusterId,
    operator: PartyKey,
    judge: PartyKey,
    settings: Settings,
    terms: Terms,
}

impl<Settings, Terms> file::Versioned for ClusterFile<Settings, Terms> {
    const VERSION: i64 = VERSION;
}

/// The cluster whose file is in `dir`, with the keys that its five replicas' key files there give.
pub fn read_cluster(dir: &Path) -> Result<Cluster, FileError> {
    let path = Founding::cluster_path(dir);
    let old: ClusterFile<GameParams, Economics> = file::read(&path)?;
    let SharedGenesis { cluster, operator, judge, settings, terms } = old.genesis;
    let mut replicas = [judge; REPLICAS];
    for (replica, key) in (0..).zip(&mut replicas) {
        let path = Founding::replica_path(dir, replica);
        let secrets: Secrets = file::read_secret(&path)?;
        if (secrets.replica, Identity::from_secret(secrets.judge_secret).key()) != (replica, judge)
        {
            let problem = format!("it is not the key file of this cluster's replica {replica}");
            return Err(FileError::new(&path, problem));
        }
        *key = Identity::from_secret(secrets.own_secret()).key();
    }
    // That release put no cap on what a server may have pending.
    let settings = GameParams { horizon_ms: GameParams::NO_HORIZON_MS, ..settings };
    let genesis = Genesis { cluster, operator, replicas, settings, terms };
    let cluster =
        Cluster { authority: old.authority, genesis, replicas: old.replicas, relocations: vec![] };
    cluster.check().map(|()| cluster).map_err(|problem| FileError::new(&path, problem))
}

/// Writes `cluster` at `path` for the program that reads this version. Any replica's `key_file` will do.
pub fn write_cluster(cluster: &Cluster, key_file: &Path, path: &Path) -> Result<(), FileError> {
    let secrets: Secrets = file::read_secret(key_file)?;
    let failed = |error| FileError::new(path, error);
    let mut settings = toml::Table::try_from(cluster.genesis.settings).map_err(failed)?;
    settings.remove("horizon_ms");
    let mut terms = toml::Table::try_from(cluster.genesis.terms).map_err(failed)?;
    terms.retain(|name, _| TERMS.contains(&name));
    let genesis = SharedGenesis {
        cluster: cluster.genesis.cluster,
        operator: cluster.genesis.operator,
        judge: Identity::from_secret(secrets.judge_secret).key(),
        settings,
        terms,
    };
    let Cluster { authority, replicas, .. } = cluster.clone();
    file::write(path, &ClusterFile { authority, genesis, replicas })
}
