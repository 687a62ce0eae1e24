//! The two ways to a new [base](crate::base): a state that the mirror has made itself and that three
//! replicas have signed, or one that it must take from them since the entries before it are gone.

use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::select_all;
use tokio::time::{Instant, sleep};
use tollgate_judge_state::host::Export;
use tollgate_judge_state::state::Lineage;
use tollgate_protocol::{Head, RowHasher, Signed, Snapshot};
use tollgate_wire::{LogPart, LogRequest, Position};

use crate::base::Base;
use crate::evidence::is_fork;
use crate::folder::Draft;
use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::sources::{Patience, Source, Sources, ask_for_epoch};
use crate::{frames, reader};

/// The leader rations snapshots, and each replica takes its own time to hash one.
const TIMEOUT: Duration = Duration::from_secs(120);
/// Signatures are overdue this long after the rows, or as long as the rows took if that is more.
const OVERDUE: Duration = Duration::from_secs(5);

/// Nobody signs a snapshot's length, so an upstream could send rows for ever. A state that is larger
/// than this is taken from the replicas, unless none of them can be reached.
pub const UPSTREAM_BYTES: u64 = 256 << 20;

/// What a row takes in a file, beside its key and its value.
const ROW_BYTES: usize = 9;

/// Makes each snapshot the base once it is signed, so that old entries can go. Returns only if the
/// disk fails.
pub async fn keep_base_recent(parts: &Parts) -> io::Result<()> {
    let mut made = parts.log_replayer.next_snapshot().await;
    while let Some((head, export)) = made {
        // The signatures on an old one may never come.
        let mut next = Box::pin(parts.log_replayer.next_snapshot());
        let signing = async {
            let own = parts.log_replayer.finished_snapshot(head.index).await?;
            Some(signatures_on(parts, own).await)
        };
        made = tokio::select! {
            biased;
            Some(signatures) = signing => {
                rebase(parts, export, signatures).await?;
                next.await
            }
            made = &mut next => made,
        };
    }
    Err(io::Error::other("the state has stopped"))
}

async fn signatures_on(parts: &Parts, snapshot: Snapshot) -> Vec<Signed<Snapshot>> {
    let mut tally = parts.tally.subscribe();
    loop {
        let signatures = tally.borrow_and_update().snapshots(|it| *it == snapshot);
        if signatures.len() >= QUORUM {
            return signatures;
        }
        tally.changed().await.expect("the parts hold the sender");
    }
}

async fn rebase(
    parts: &Parts,
    mut export: Export,
    signatures: Vec<Signed<Snapshot>>,
) -> io::Result<()> {
    let (mut base, index) = (parts.base.lock().await, export.position.index);
    if index <= base.head(&parts.genesis).index {
        return Ok(());
    }
    let mut draft = draft_next(parts, &base).await?;
    let mut has_more = true;
    // A frame at a time, so that checkpoints get their turns.
    while has_more {
        let copy = move || {
            frames::copy_rows(&mut export.rows, &mut draft).map(|more| (export, draft, more))
        };
        (export, draft, has_more) = parts.on_disk(copy).await?;
    }
    replace(parts, &mut base, draft, signatures, 0).await?;
    parts.log.trim(index)
}

/// Three replicas have signed a state that does not go on from the mirror's log.
pub struct Undone;

/// Takes a snapshot from the first source that has a good one, if any does.
pub async fn join(parts: &Parts, sources: &Sources) -> io::Result<Result<(), Undone>> {
    // The entries that it has are checked first.
    let tip = parts.tip();
    let mut status = parts.status.subscribe();
    while parts.log_replayer.applied() < tip.index {
        status.changed().await.expect("the parts hold the sender");
    }
    tracing::warn!(after = tip.index, "no source keeps the next entry, so asking for a snapshot");
    for (turn, source) in sources.all.iter().enumerate() {
        // The other half is for the state that is made from it.
        let folder = parts.folder.clone();
        let mut most_bytes = parts.on_disk(move || folder.free_bytes()).await? / 2;
        let is_upstream = sources.has_upstream && turn == 0;
        if is_upstream && sources.all[1..].iter().any(Source::is_connected) {
            most_bytes = most_bytes.min(UPSTREAM_BYTES);
        }
        let mut base = parts.base.lock().await;
        let downloaded = download(parts, sources, source, &base, most_bytes).await?;
        // A restore may have undone it on its way.
        if is_upstream && downloaded.is_some() {
            ask_for_epoch(parts, sources).await;
        }
        let mut is_undone = false;
        if let Some(Download { rows, signatures, lineage, epoch }) = downloaded
            && is_present_epoch(parts, sources, source, epoch)
        {
            let head = signatures[0].body.head;
            let entry = |Head { term, index, .. }| Position { term, index };
            if lineage.continues(entry(tip), entry(head)) {
                let skipped = head.index - tip.index;
                return replace(parts, &mut base, rows, signatures, skipped).await.map(Ok);
            }
            // An upstream may have kept one from a history that was given up.
            is_undone = !is_upstream;
        }
        let (base, folder) = (base.clone(), parts.folder.clone());
        parts.on_disk(move || base.discard_next(&*folder)).await?;
        if is_undone {
            return Ok(Err(Undone));
        }
    }
    Ok(Ok(()))
}

/// An upstream's snapshot must be in the log of the epoch that the replicas have named, if that is not the first.
fn is_present_epoch(parts: &Parts, sources: &Sources, source: &Source, epoch: u64) -> bool {
    let present = parts.tally.borrow().least_epoch();
    !sources.is_upstream(source) || present == 0 || epoch == present
}

struct Download {
    rows: Box<dyn Draft>,
    signatures: Vec<Signed<Snapshot>>,
    /// It is one of the rows, so the signatures cover it.
    lineage: Lineage,
    /// The latest epoch whose log is known to have its entry.
    epoch: u64,
}

/// None unless three replicas have signed just what `source` sends, and that is within `most_bytes`.
async fn download(
    parts: &Parts,
    sources: &Sources,
    source: &Source,
    base: &Base,
    most_bytes: u64,
) -> io::Result<Option<Download>> {
    let mut stream = match sources.is_upstream(source) {
        true => source.read_to_end(LogRequest::Snapshot).await,
        false => source.read(LogRequest::Snapshot),
    };
    let mut patience = Patience::new(TIMEOUT);
    let tip = parts.tip();
    let is_later = |head: &Head| head.number > tip.number && !is_fork(&tip, head);
    let head = match patience.next(&mut stream).await {
        Some(LogPart::Start(head)) if is_later(&head) => head,
        _ => return Ok(None),
    };
    let mut epoch = head.epoch();
    if epoch < parts.tally.borrow().least_epoch() && sources.is_upstream(source) {
        epoch = reader::epoch_reached_from(parts, source, &head).await?.unwrap_or(epoch);
    }
    if !is_present_epoch(parts, sources, source, epoch) {
        return Ok(None);
    }
    let (mut draft, mut hasher) = (draft_next(parts, base).await?, RowHasher::default());
    let began_at = Instant::now();
    let mut signatures = 0;
    let mut taken_bytes = 0;
    let mut lineage = Lineage::default();
    patience.add(TIMEOUT);
    loop {
        match patience.next(&mut stream).await {
            Some(LogPart::Rows(rows)) if !rows.is_empty() => {
                let bytes = rows.iter().map(|it| it.key.len() + it.value.len()).sum();
                patience.add_for_bytes(bytes);
                taken_bytes += (bytes + ROW_BYTES * rows.len()) as u64;
                if taken_bytes > most_bytes {
                    tracing::warn!(
                        most_bytes,
                        "a source's snapshot is too long; if every source's is, free more of this disk"
                    );
                    return Ok(None);
                }
                lineage = rows.iter().find_map(Lineage::in_row).unwrap_or(lineage);
                let write = move || {
                    rows.iter().for_each(|row| hasher.add(row.table, &row.key, &row.value));
                    frames::write_rows(&mut draft, &rows).map(|()| (draft, hasher))
                };
                (draft, hasher) = parts.on_disk(write).await?;
            }
            // A replica sends its own signature, and a mirror a quorum's.
            Some(LogPart::Snapshot(signed)) if signatures < QUORUM => {
                signatures += 1;
                source.add_snapshot(*signed, parts);
            }
            _ => break,
        }
    }
    let snapshot = Snapshot { head, rows: hasher.finish() };
    if parts.tally.borrow().snapshots(|it| *it == snapshot).is_empty() {
        return Ok(None);
    }
    tokio::select! {
        biased;
        signatures = signatures_on(parts, snapshot) => {
            return Ok(Some(Download { rows: draft, signatures, lineage, epoch }));
        }
        () = until_passed_over(parts, sources, snapshot) => {}
        () = ask_for_later(sources, head, OVERDUE.max(began_at.elapsed())) => {}
        () = sleep(TIMEOUT) => {}
    }
    tracing::warn!(at = head.index, "too few replicas have signed a snapshot, so asking again");
    Ok(None)
}

async fn until_passed_over(parts: &Parts, sources: &Sources, snapshot: Snapshot) {
    let mut tally = parts.tally.subscribe();
    let _ = tally.wait_for(|it| it.is_passed_over(&snapshot, sources.connected_replicas())).await;
}

/// Has a snapshot made after the one at `head`, only to see who signs it. Never returns.
///
/// A replica forgets its hashes when it restarts, and its silence is then like that of one that is
/// still hashing. But each signs in the order of the log, so a later signature tells the two apart.
/// More snapshots would slow a slow replica further, so the next waits until a replica comes or goes.
async fn ask_for_later(sources: &Sources, head: Head, pause: Duration) {
    let is_later = |part: LogPart| matches!(part, LogPart::Start(it) if it.index > head.index);
    loop {
        sleep(pause).await;
        let change = sources.next_change();
        let streams = sources.replicas().iter().map(|it| it.read(LogRequest::Snapshot).take(1));
        let is_made = select_all(streams).any(|part| ready(is_later(part))).await;
        if is_made {
            change.await;
        }
    }
}

async fn draft_next(parts: &Parts, base: &Base) -> io::Result<Box<dyn Draft>> {
    let (base, folder) = (base.clone(), parts.folder.clone());
    parts.on_disk(move || base.draft_next(&*folder)).await
}

async fn replace(
    parts: &Parts,
    base: &mut Base,
    rows: Box<dyn Draft>,
    signatures: Vec<Signed<Snapshot>>,
    skipped: u64,
) -> io::Result<()> {
    let (old, folder) = (base.clone(), parts.folder.clone());
    *base = parts.on_disk(move || old.replace(&*folder, rows, signatures, skipped)).await?;
    parts.take_up(base).await
}
