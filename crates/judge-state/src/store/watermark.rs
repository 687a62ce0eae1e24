//! How far the log is known to have been flushed.
//!
//! A power cut may keep any sectors of a write that was under way, and lose the others. So a hole
//! beyond the watermark is no damage, while one before it is in entries that may have been
//! acknowledged.
//!
//! The watermark moves after each flush and before anybody hears of that, so it is never ahead, and
//! a kill leaves it exact. To flush it too each time would double a commit's wait. A power cut may
//! therefore set it back by a [`PERIOD`].

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Duration;

use super::directory::flush_directory;

/// The watermark's file, in the log's directory.
pub const FILE: &str = "flushed";
const PERIOD: Duration = Duration::from_secs(1);

/// The open file that holds the watermark.
#[derive(Clone)]
pub struct Watermark {
    file: Arc<File>,
    moved: SyncSender<()>,
}

impl Watermark {
    /// The offset in the log, or nothing if the file is missing or damaged.
    pub fn read(directory: &Path) -> Option<u64> {
        let bytes = fs::read(directory.join(FILE)).ok()?;
        let (offset, complement): (u64, u64) = borsh::from_slice(&bytes).ok()?;
        (offset == !complement).then_some(offset)
    }

    /// Durably puts it at `offset`, which may be a step back.
    pub fn reset(directory: &Path, offset: u64) -> io::Result<Self> {
        let path = directory.join(FILE);
        let file = Arc::new(File::options().write(true).create(true).truncate(false).open(path)?);
        let (moved, moves) = sync_channel(1);
        let watermark = Self { file: file.clone(), moved };
        watermark.write(offset)?;
        file.set_len(size_of::<(u64, u64)>() as u64)?;
        file.sync_all()?;
        flush_directory(directory)?;
        thread::Builder::new().name("watermark".into()).spawn(move || {
            for () in moves {
                thread::sleep(PERIOD);
                // A disk that fails will fail the log's own next flush.
                let _ = file.sync_data();
            }
        })?;
        Ok(watermark)
    }

    /// The log is durable up to `offset`.
    pub fn advance(&self, offset: u64) -> io::Result<()> {
        self.write(offset)?;
        let _ = self.moved.try_send(());
        Ok(())
    }

    fn write(&self, offset: u64) -> io::Result<()> {
        self.file.write_all_at(&borsh::to_vec(&(offset, !offset))?, 0)
    }
}
