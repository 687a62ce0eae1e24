//! Feeding the archive.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tollgate_archive::{Archive, Deviation, FetchedProofs, Recorder, Tokens};
use tollgate_judge_state::{AppliedEntry, Durable, LiveRules, Witness};
use tollgate_protocol::{AnswerNo, Genesis};
use tollgate_wire::Heartbeat;

/// The [archive](tollgate_archive) that a mirror keeps.
pub struct History {
    recorder: Mutex<Recorder>,
    directory: PathBuf,
}

impl History {
    /// Opens the one in `directory`, or makes one.
    pub fn open(directory: &Path, genesis: &Genesis) -> io::Result<Self> {
        Ok(Self {
            recorder: Recorder::open(directory, genesis)?.into(),
            directory: directory.into(),
        })
    }

    pub(crate) fn note_signature(&self, replica: usize, index: u64) {
        self.recorder.lock().signed(replica, index);
    }

    pub(crate) fn note_heartbeat(&self, heartbeat: &Heartbeat) {
        if heartbeat.leader.is_some() {
            self.recorder.lock().hear_clock(heartbeat.now, heartbeat.pause.as_deref());
        }
    }

    pub(crate) fn last_index(&self) -> u64 {
        self.recorder.lock().last_index()
    }

    /// Blocks until the last flush is durable, and says whether another would write more.
    pub(crate) fn has_backlog_once_written(&self) -> io::Result<bool> {
        let flush = self.recorder.lock().last_flush();
        flush.wait()?;
        Ok(self.recorder.lock().has_backlog())
    }

    /// What `read` finds in the archive. None while another process has it locked. Blocks.
    pub(crate) fn read<T>(
        &self,
        read: impl FnOnce(Archive) -> tollgate_archive::Result<T>,
    ) -> io::Result<Option<T>> {
        match Archive::open(&self.directory).and_then(read).map_err(io::Error::from) {
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
            found => found.map(Some),
        }
    }

    /// Blocks.
    pub(crate) fn keep_proofs(&self, fetched: FetchedProofs) -> io::Result<()> {
        let flush = self.recorder.lock().keep_proofs(fetched)?;
        Ok(flush.wait()?)
    }

    /// Blocks.
    pub(crate) fn keep_tokens(&self, fetched: Vec<(AnswerNo, Option<Tokens>)>) -> io::Result<()> {
        let flush = self.recorder.lock().keep_tokens(fetched)?;
        Ok(flush.wait()?)
    }

    /// Blocks.
    pub(crate) fn note_deviation(&self, finding: String, has_stopped: bool) -> io::Result<()> {
        let flush = self.recorder.lock().deviation(Deviation { finding, has_stopped });
        flush.and_then(|flush| flush.wait()).map_err(io::Error::from)
    }
}

impl Witness for History {
    fn resume(&self, index: u64, rules: &mut LiveRules) -> io::Result<()> {
        self.recorder.lock().resume(index, rules).map_err(io::Error::from)
    }

    fn record(&self, entry: &AppliedEntry, rules: &mut LiveRules) -> io::Result<()> {
        let mut recorder = self.recorder.lock();
        recorder.record(entry.index, &entry.transactions, entry.events, rules)?;
        if let Some(unix_ms) = entry.unix_ms {
            recorder.clock(rules.now(), unix_ms);
        }
        Ok(())
    }

    fn flush(&self, rules: &mut LiveRules) -> io::Result<Durable> {
        let flush = self.recorder.lock().flush(rules)?;
        Ok(Box::new(|| flush.wait().map_err(io::Error::from)))
    }
}
