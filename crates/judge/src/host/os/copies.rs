//! Telling a copy of a data directory from the original.
//!
//! A copy may be of any age, and nothing in its bytes says so. But no program can set the time at
//! which a file was made, so the directory keeps that of its log's watermark in an empty file's name.
//! That file changes at every flush, so a tool that puts back only what has changed replaces it too.
//! An image of the whole file system has the same time, and so has a file that is overwritten in
//! place. Those pass for the original.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use tollgate_judge_state::store::{FileLog, watermark};

use crate::host::LogDisk;
use crate::recovery::fencing::Record;

const PREFIX: &str = "born-";

/// Whether any replica has ever started on `data`, or on what it is a copy of.
pub(crate) fn has_been_run(data: &Path) -> io::Result<bool> {
    Ok(!stamps(data)?.is_empty())
}

/// Whether a replica that started on `data` would count its disk as lost. It must be in format 5 or later.
pub fn counts_as_lost(data: &Path) -> io::Result<bool> {
    let Some(record) = FileLog::open(&data.join("log"))?.record() else { return Ok(true) };
    Ok(is_copy(data)? || !Record::is_of_whole_disk(&record)?)
}

/// Whether `data` is a copy on which no replica has started yet.
fn is_copy(data: &Path) -> io::Result<bool> {
    let stamps = stamps(data)?;
    let ours = if stamps.is_empty() { None } else { own_stamp(&data.join("log"))? };
    Ok(ours.is_some_and(|ours| stamps.iter().any(|stamp| *stamp != ours)))
}

/// Marks the disk as blank if `data` is a copy. `log` is the store in its `folder`.
pub fn notice_copy(data: &Path, folder: &Path, log: &(dyn LogDisk + 'static)) -> io::Result<()> {
    let Some(ours) = own_stamp(folder)? else { return Ok(()) };
    for stamp in stamps(data)?.into_iter().filter(|stamp| *stamp != ours) {
        if log.record().is_some() {
            tracing::warn!("its disk is a copy, and counts as lost until it has caught up");
            futures::executor::block_on(count_as_lost(log))?;
        }
        fs::remove_file(data.join(stamp))?;
    }
    File::create(data.join(ours))?;
    File::open(data)?.sync_all()
}

/// Has the disk of `log` count as lost until its replica has caught up.
pub(crate) async fn count_as_lost(log: &(dyn LogDisk + 'static)) -> io::Result<()> {
    let Some(record) = log.record() else { return Ok(()) };
    log.save_record(Record::of_copy(&record)?)?;
    log.sync().await
}

/// The name of the file that says when the watermark in `folder` was made. Some file systems keep no such time.
fn own_stamp(folder: &Path) -> io::Result<Option<String>> {
    let file = folder.join(watermark::FILE);
    let born = fs::metadata(file)?.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(born.filter(|it| !it.is_zero()).map(|born| format!("{PREFIX}{}", born.as_nanos())))
}

fn stamps(data: &Path) -> io::Result<Vec<String>> {
    let mut stamps = vec![];
    for entry in fs::read_dir(data)? {
        stamps.extend(entry?.file_name().into_string().ok().filter(|it| it.starts_with(PREFIX)));
    }
    Ok(stamps)
}
