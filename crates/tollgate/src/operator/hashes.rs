//! Compares the replicas' states, at one entry of the log and without stopping them.

use std::fmt;

use anyhow::{Context, ensure};
use futures::future::join_all;
use tollgate_wire::ReplicaId;

use super::{HASHING, Office, replicas, retry};
use crate::output::Output;
use crate::patience::patiently_as_peer;

/// Replicas copy one another's states, so a count does not say which are right.
const DIFFERENT: &str = "the states differ; keep every replica's disk as it is, since the majority \
    may be copies of one wrong state; a mirror that has run the log names the replicas that are \
    wrong, and the operator's guide says what to do then";

#[derive(serde::Serialize)]
struct Report {
    index: u64,
    /// One for each replica; none if it gave no hash.
    hashes: Vec<Option<String>>,
}

pub async fn execute(office: &Office, output: Output) -> anyhow::Result<()> {
    let peers = office.peers()?;
    let ordering = retry::with_leader(&office.cluster, async |survey| {
        let index = patiently_as_peer(peers.hash_state(survey.leader()?)).await?;
        Ok((survey, index.context("the leader failed; try again")?))
    });
    let (survey, index) = ordering.await?;
    let hash = async |replica: ReplicaId| {
        survey.replicas[replica as usize].status.as_ref()?;
        let hash = tokio::time::timeout(HASHING, peers.state_hash(replica, index)).await;
        Some(hash.ok()?.ok()?.to_string())
    };
    let report = Report { index, hashes: join_all(replicas().map(hash)).await };
    output.print(&report)?;

    let given: Vec<_> = report.hashes.iter().flatten().collect();
    ensure!(given.iter().all(|hash| *hash == given[0]), DIFFERENT);
    ensure!(given.len() == report.hashes.len(), "not every replica gave a hash; the rest agree");
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The state at entry {}:", self.index)?;
        replicas().zip(&self.hashes).try_for_each(|(replica, hash)| {
            write!(f, "\nreplica {replica}  {}", hash.as_deref().unwrap_or("no answer"))
        })
    }
}
