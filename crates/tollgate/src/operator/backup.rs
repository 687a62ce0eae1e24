//! Copies the state to a file while the judge goes on.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use tempfile::NamedTempFile;
use tokio::signal::unix::{SignalKind, signal};
use tollgate_judge::BackedUp;
use tollgate_wire::ReplicaId;

use super::{Office, retry, status};
use crate::output::Output;

const DRAFT: &str = ".tollgate-backup-draft-";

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
    let interruption = interruption()?;
    let draft = new_draft(dir).with_context(|| format!("cannot write in {}", dir.display()))?;

    let copying = retry::with_leader(&office.cluster, async |survey| {
        let replica = source(&survey)?;
        let writer = BufWriter::new(File::create(draft.path())?);
        Ok((replica, peers.back_up(replica, office.cluster.genesis.cluster, writer).await?))
    });
    let (replica, BackedUp { position, lost_payloads }) = tokio::select! {
        copied = copying => copied.context("no backup was made")?,
        () = interruption => bail!("no backup was made, since the command was interrupted"),
    };

    tollgate_judge::protect_only_copy(&file, &lost_payloads)
        .and_then(|()| tollgate_judge::keep_backup(draft.path(), &file))
        .with_context(|| format!("cannot save {}", file.display()))?;
    let bytes = draft.keep()?.0.metadata()?.len();
    // The directory may be read-only.
    _ = super::removals::learn(office).await;
    let lost_payloads = lost_payloads.len() as u64;
    output.print(&Report { file, replica, index: position.index, bytes, lost_payloads })
}

/// A draft holds prompts, so those that killed commands have left in `dir` are removed. A living command's is locked
/// before it has any bytes.
fn new_draft(dir: &Path) -> io::Result<NamedTempFile> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with(DRAFT)) {
        let has_bytes = entry.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        if has_bytes && File::open(entry.path()).is_ok_and(|file| file.try_lock().is_ok()) {
            // It may be another user's.
            _ = fs::remove_file(entry.path());
        }
    }
    let draft = tempfile::Builder::new().prefix(DRAFT).tempfile_in(dir)?;
    // Where there are no locks, no draft is taken for a dead one either.
    _ = draft.as_file().lock();
    Ok(draft)
}

/// From now on a signal to stop ends the wait for this, and not the process, so that the draft is removed.
fn interruption() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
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

#[test]
fn the_next_backup_removes_the_draft_of_a_killed_one_and_leaves_a_living_ones() {
    let dir = tempfile::tempdir().unwrap();
    let [killed, living] = [(); 2].map(|()| new_draft(dir.path()).unwrap());
    [&killed, &living].iter().for_each(|it| fs::write(it.path(), "a prompt").unwrap());
    let (file, killed) = killed.keep().unwrap();
    // Closing it would leave it locked while another test's child has a copy.
    file.unlock().unwrap();
    let _next = new_draft(dir.path()).unwrap();
    assert_eq!([killed.exists(), living.path().exists()], [false, true]);
}
