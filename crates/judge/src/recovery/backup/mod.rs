//! A snapshot and its payloads in one file, for the day when all five disks are gone.

pub mod file;
pub mod keeping;
pub mod restoring;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::future::ready;
use std::io::{self, Write};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use tollgate_judge_state::payloads::unpack;
use tollgate_protocol::{ClusterId, REPLICAS, Root, RowHasher, is_withheld_row};
use tollgate_segments::Packed;

use self::file::{AnswerPayload, BackupWriter, end};
use crate::consensus::peer::{Peers, QUORUM, unexpected};
use crate::host::Link;
use crate::proto::{self, Nothing, request, response};
use crate::{Position, ReplicaId};

/// How much longer replicas may take to hash their rows than one took to send the backup.
const HASHING_TIMEOUT: Duration = Duration::from_secs(3600);

/// What a backup holds.
#[derive(Clone, Debug)]
pub struct BackedUp {
    /// The last entry that it reflects.
    pub position: Position,
    /// The live answers that it has no payload for, because no replica has one.
    pub lost_payloads: BTreeSet<u64>,
}

impl Peers {
    /// Copies the state and the payloads of `replica` to `file`, from which they can be
    /// [restored](restoring::restore). It fails unless three replicas have made the hash of just those rows.
    pub async fn back_up(
        &self,
        replica: ReplicaId,
        cluster: ClusterId,
        file: impl Write,
    ) -> io::Result<BackedUp> {
        let request = stream::iter([request::Kind::Export(Nothing {})]);
        let mut responses = self.exchange(replica, Link::Bulk, request);
        let mut file = BackupWriter::new(file, cluster)?;
        let (position, rows) = copy_rows(&mut responses, &mut file).await?;
        let lost_payloads = copy_payloads(&mut responses, cluster, &mut file).await?;
        file.finish()?;
        let hashes = (0..REPLICAS as ReplicaId).map(|peer| self.state_hash(peer, position.index));
        let same = FuturesUnordered::from_iter(hashes)
            .filter(|hash| ready(hash.as_ref().is_ok_and(|hash| *hash == rows)))
            .take_until(tokio::time::sleep(HASHING_TIMEOUT));
        match same.take(QUORUM).count().await {
            QUORUM => Ok(BackedUp { position, lost_payloads }),
            same => Err(io::Error::other(format!(
                "only {same} of the replicas gave the hash of what replica {replica} sent, and \
                 {QUORUM} must; see `tollgate operator hashes`, and try again"
            ))),
        }
    }
}

trait Responses: Stream<Item = io::Result<response::Kind>> + Unpin {}

impl<T: Stream<Item = io::Result<response::Kind>> + Unpin> Responses for T {}

async fn next(responses: &mut impl Responses) -> io::Result<response::Kind> {
    let cut_short = || io::Error::other("the replica stopped before it had sent everything");
    responses.next().await.ok_or_else(cut_short)?
}

/// Returns the snapshot's entry and its hash.
async fn copy_rows(
    responses: &mut impl Responses,
    file: &mut BackupWriter<impl Write>,
) -> io::Result<(Position, Root)> {
    let mut rows = RowHasher::default();
    loop {
        let response::Kind::Exported(part) = next(responses).await? else {
            return Err(unexpected());
        };
        file.write_part(&part)?;
        for row in &part.rows {
            let table = row.table.try_into().map_err(|_| unexpected())?;
            // A step proof hashes as its seal does, so the hash would not show that one is missing.
            if is_withheld_row(table, &row.value) {
                return Err(io::Error::other("the replica has left a step proof out; use another"));
            }
            rows.add(table, &row.key, &row.value);
        }
        if let Some(position) = end(&part) {
            return Ok((position, rows.finish()));
        }
    }
}

/// Returns the answers whose payloads no replica has.
async fn copy_payloads(
    responses: &mut impl Responses,
    cluster: ClusterId,
    file: &mut BackupWriter<impl Write>,
) -> io::Result<BTreeSet<u64>> {
    let mut lost = BTreeSet::new();
    loop {
        let response::Kind::ExportedPayloads(sent) = next(responses).await? else {
            return Err(unexpected());
        };
        if sent.answers.is_empty() {
            return Ok(lost);
        }
        let mut payloads = vec![];
        for proto::AnswerPayload { answer, payload } in sent.answers {
            let wrong =
                || io::Error::other(format!("the replica sent wrong tokens for answer {answer}"));
            match payload {
                Some(payload) => payloads.push(verify(cluster, answer, payload).ok_or_else(wrong)?),
                None => _ = lost.insert(answer),
            }
        }
        file.write_payloads(&payloads)?;
    }
}

/// None unless the payload has the id that its sender took from the answer's row.
fn verify(cluster: ClusterId, answer: u64, sent: proto::Payload) -> Option<AnswerPayload> {
    let packed = Packed::parse(sent.packed).ok()?;
    let id = unpack(&packed)?.check(cluster).ok()?.0;
    (id[..] == sent.id).then_some((answer, id, packed))
}
