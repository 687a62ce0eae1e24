//! Copies the state to a file while the judge goes on.

use std::fmt;
use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tollgate_judge::BackedUp;
use tollgate_wire::ReplicaId;

use super::{Office, retry, status};
use crate::output::Output;

/// Save all that the judge has acknowledged so far to a file, without stopping a replica
///
/// It holds every prompt, so this needs the operator's key.
#[derive(clap::Args)]
pub struct Args {
    /// Where to save it. Only an earlier backup is replaced, and only once the new one is whole
    file: PathBuf,
}

#[derive(serde::Serialize)]
struct Report {
    file: PathBuf,
    replica: ReplicaId,
    index: u64,
    bytes: u64,
    /// How many answers it has no tokens for, because no replica has them.
    lost_payloads: u64,
}

pub async fn execute(Args { file }: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    office.operator()?;
    let peers = office.peers()?;
    let dir = file.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let draft = tempfile::NamedTempFile::new_in(dir)
        .with_context(|| format!("cannot write in {}", dir.display()))?;

    let copying = retry::with_leader(&office.cluster, async |survey| {
        let replica = source(&survey)?;
        let writer = BufWriter::new(File::create(draft.path())?);
        Ok((replica, peers.back_up(replica, office.cluster.genesis.cluster, writer).await?))
    });
    let (replica, BackedUp { position, lost_payloads }) =
        copying.await.context("no backup was made")?;

    tollgate_judge::protect_only_copy(&file, &lost_payloads)
        .and_then(|()| tollgate_judge::keep_backup(draft.path(), &file))
        .with_context(|| format!("cannot save {}", file.display()))?;
    let bytes = draft.keep()?.0.metadata()?.len();
    // The directory may be read-only.
    _ = super::removals::learn(office).await;
    let lost_payloads = lost_payloads.len() as u64;
    output.print(&Report { file, replica, index: position.index, bytes, lost_payloads })
}

/// The follower that is furthest on, which spares the leader.
fn source(survey: &status::Report) -> anyhow::Result<ReplicaId> {
    let leader = survey.leader()?;
    let followers = survey.serving().filter(|&(replica, _)| replica != leader);
    let best = followers.max_by_key(|(_, it)| (!it.refilling, it.applied));
    Ok(best.map_or(leader, |(replica, _)| replica))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, replica, index, bytes, lost_payloads } = self;
        let (file, size) = (file.display(), indicatif::HumanBytes(*bytes));
        write!(f, "{file} holds the state at entry {index}, from replica {replica}: {size}.")?;
        if *lost_payloads > 0 {
            write!(f, " It lacks the tokens of {lost_payloads} answers, which no replica has.")?;
        }
        Ok(())
    }
}
