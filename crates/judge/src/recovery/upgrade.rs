//! Disks that are made from an earlier release's backup, which the caller has converted.

use std::io;
use std::path::Path;

use crate::Position;
use crate::host::Rows;
use crate::host::os::{FileLog, count_as_lost, notice_copy};
use crate::recovery::backup::file::AnswerPayload;
use crate::recovery::backup::restoring::{NewDisk, Source, restore_with, with_files};

/// How many rows or payloads are handed to their store at once.
const BATCH: usize = 64;

/// A whole state in this release's format.
pub struct Converted {
    /// The last entry that it reflects.
    pub position: Position,
    /// All its rows.
    pub rows: Rows,
    /// Each live answer's number, and its payload.
    pub payloads: Box<dyn Iterator<Item = io::Result<AnswerPayload>>>,
}

/// Writes a replica's stores in the empty `folder`.
///
/// Unlike a restore, this gives nothing up: the caller has made sure that no replica holds anything later.
/// So the judge goes on in the same epoch. Unless the disk `is_whole`, it counts as lost until it has caught
/// up, as will any copy of it.
pub fn install_upgrade(folder: &Path, state: Converted, is_whole: bool) -> io::Result<()> {
    install(folder, state, Source::Upgrade)?;
    let log = FileLog::open(&folder.join("log"))?;
    if !is_whole {
        futures::executor::block_on(count_as_lost(&log))?;
    }
    notice_copy(folder, &folder.join("log"), &log)
}

/// As [`restore`](crate::restore).
pub fn restore_converted(state: Converted, data: &Path) -> io::Result<Position> {
    restore_with(data, |folder| install(folder, state, Source::Backup))
}

fn install(folder: &Path, converted: Converted, source: Source) -> io::Result<Position> {
    with_files(folder, async |state, log, payloads| {
        let mut disk = NewDisk::open(state, payloads)?;
        in_batches(converted.rows, |rows| disk.rows.extend(rows))?;
        in_batches(converted.payloads, |payloads| disk.payloads.restore(&payloads))?;
        disk.finish(log, converted.position, source).await
    })
}

fn in_batches<T>(
    mut items: impl Iterator<Item = io::Result<T>>,
    mut store: impl FnMut(Vec<T>) -> io::Result<()>,
) -> io::Result<()> {
    loop {
        let batch = items.by_ref().take(BATCH).collect::<io::Result<Vec<_>>>()?;
        if batch.is_empty() {
            return Ok(());
        }
        store(batch)?;
    }
}
