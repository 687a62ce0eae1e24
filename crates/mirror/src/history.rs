//! Feeding the archive.

use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tollgate_archive::{Deviation, Recorder};
use tollgate_judge_state::{AppliedEntry, Durable, LiveRules, Witness};
use tollgate_protocol::Genesis;

/// The [archive](tollgate_archive) that a mirror keeps.
pub struct History(Mutex<Recorder>);

impl History {
    /// Opens the one in `directory`, or makes one.
    pub fn open(directory: &Path, genesis: &Genesis) -> io::Result<Self> {
        Recorder::open(directory, genesis).map(|it| Self(it.into())).map_err(io::Error::from)
    }

    pub(crate) fn note_signature(&self, replica: usize, index: u64) {
        self.0.lock().signed(replica, index);
    }

    pub(crate) fn last_index(&self) -> u64 {
        self.0.lock().last_index()
    }

    /// Blocks until the last flush is durable, and says whether another would write more.
    pub(crate) fn has_backlog_once_written(&self) -> io::Result<bool> {
        let flush = self.0.lock().last_flush();
        flush.wait()?;
        Ok(self.0.lock().has_backlog())
    }

    /// Blocks.
    pub(crate) fn note_deviation(&self, finding: String, has_stopped: bool) -> io::Result<()> {
        let flush = self.0.lock().deviation(Deviation { finding, has_stopped });
        flush.and_then(|flush| flush.wait()).map_err(io::Error::from)
    }
}

impl Witness for History {
    fn resume(&self, index: u64, rules: &mut LiveRules) -> io::Result<()> {
        self.0.lock().resume(index, rules).map_err(io::Error::from)
    }

    fn record(&self, entry: &AppliedEntry, rules: &mut LiveRules) -> io::Result<()> {
        let mut recorder = self.0.lock();
        recorder.record(entry.index, &entry.transactions, entry.events, rules)?;
        if let Some(unix_ms) = entry.unix_ms {
            recorder.clock(rules.now(), unix_ms);
        }
        Ok(())
    }

    fn flush(&self, rules: &mut LiveRules) -> io::Result<Durable> {
        let flush = self.0.lock().flush(rules)?;
        Ok(Box::new(|| flush.wait().map_err(io::Error::from)))
    }
}
