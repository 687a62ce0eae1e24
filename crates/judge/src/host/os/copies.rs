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

use tollgate_judge_state::store::watermark;

use crate::host::LogDisk;
use crate::recovery::fencing::Record;

const PREFIX: &str = "born-";

/// Whether any replica has ever started on `data`, or on what it is a copy of.
pub(crate) fn has_been_run(data: &Path) -> io::Result<bool> {
    for entry in std::fs::read_dir(data)? {
        if entry?.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Marks the disk as blank if `data` is a copy. `log` is the store in its `folder`.
pub fn notice_copy(data: &Path, folder: &Path, log: &(dyn LogDisk + 'static)) -> io::Result<()> {
    let file = folder.join(watermark::FILE);
    let born = fs::metadata(file)?.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    // Some file systems keep no such time.
    let Some(born) = born.filter(|it| !it.is_zero()) else { return Ok(()) };
    let ours = format!("{PREFIX}{}", born.as_nanos());
    for entry in fs::read_dir(data)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name.starts_with(PREFIX) && name != ours) {
            if let Some(record) = log.record() {
                tracing::warn!("its disk is a copy, and counts as lost until it has caught up");
                log.save_record(Record::of_copy(&record)?)?;
                futures::executor::block_on(log.sync())?;
            }
            fs::remove_file(entry.path())?;
        }
    }
    File::create(data.join(ours))?;
    File::open(data)?.sync_all()
}
