//! Step proofs that were withheld from the mirror: saying which verdicts rest on them, and fetching those of
//! answers that their buyers have published.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_archive::{Archive, WithheldProof};
use tollgate_protocol::{Query, Reply, Seal, Sealed};

use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::sources::Sources;

/// How many unchecked verdicts the status lists.
const LISTED: u32 = 100;
/// The most proofs that are fetched between two writes.
const BATCH: u32 = 64;
/// The archive is written about this often, so it has nothing new any sooner.
const PAUSE: Duration = Duration::from_millis(250);

/// Runs until the archive fails.
pub async fn keep_fetching(parts: &Parts, sources: &Sources) -> io::Result<()> {
    let Some(history) = &parts.history else { return std::future::pending().await };
    let read = |archive: Archive| Ok((archive.unchecked(LISTED)?, archive.wanted_proofs(BATCH)?));
    loop {
        let mut fetched = Vec::new();
        let reader = history.clone();
        if let Some((unchecked, wanted)) = parts.on_disk(move || reader.read(read)).await? {
            parts.status.send_if_modified(|status| {
                status.unchecked_answers = unchecked.latest.iter().map(|it| it.0).collect();
                std::mem::replace(&mut status.unchecked_verdicts, unchecked.count)
                    != unchecked.count
            });
            for proof in wanted {
                let Some(bytes) = fetch(sources, proof).await else { break };
                fetched.push((proof, bytes));
            }
        }
        if fetched.is_empty() {
            sleep(PAUSE).await;
            continue;
        }
        let writer = history.clone();
        parts.on_disk(move || writer.keep_proofs(fetched)).await?;
    }
}

/// The proof's bytes, or none if a quorum says that it has been pruned. The outer value is none if the replicas
/// have said neither.
async fn fetch(sources: &Sources, wanted: WithheldProof) -> Option<Option<Arc<[u8]>>> {
    let WithheldProof { answer, assertion, seal } = wanted;
    let mut denials = 0;
    for replica in sources.replicas() {
        match replica.ask(Query::StepProof { answer, assertion }).await {
            Some(Reply::StepProof(Some(Sealed::Open(bytes)))) if Seal::of(&bytes) == seal => {
                return Some(Some(bytes));
            }
            Some(Reply::StepProof(None)) => denials += 1,
            _ => {}
        }
    }
    (denials >= QUORUM).then_some(None)
}
