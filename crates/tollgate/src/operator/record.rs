//! The operator's [record](OperatorRecord), as a file beside its key.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_judge::{FoundingState, HistoryId, OperatorRecord, RecordStore};
use tollgate_protocol::encode;
use tollgate_wire::Founding;

const FILE: &str = "history.json";
const VERSION: u32 = 1;

/// The record in one operator's directory. No other command can use it while this lives.
pub struct RecordFile {
    dir: PathBuf,
    directory: File,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    /// The highest epoch that this directory has begun.
    epoch: u64,
    #[serde(default)]
    serving_epoch: u64,
    /// The last history that it has begun.
    history: Option<u64>,
    /// The order that may not have arrived, in Borsh and hex.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pending: Option<String>,
}

impl RecordFile {
    pub fn lock(dir: &Path) -> io::Result<Self> {
        let directory = File::open(dir)?;
        // Some network file systems have no locks, and a salvage must work on those too.
        _ = directory.lock();
        Ok(Self { dir: dir.to_owned(), directory })
    }

    /// Notes that the judge has been seen to serve, so that this directory never founds another.
    pub fn note_founded(dir: &Path) -> io::Result<()> {
        Self::note(dir, |record| record)
    }

    /// The same, when all five replicas serve in `epoch` of `history`. Another copy of the directory may have begun that.
    pub fn note_serving(dir: &Path, epoch: u64, history: Option<HistoryId>) -> io::Result<()> {
        Self::note(dir, |it| OperatorRecord {
            epoch: it.epoch.max(epoch),
            serving_epoch: epoch,
            history: history.or(it.history),
            ..it
        })
    }

    fn note(dir: &Path, change: impl FnOnce(OperatorRecord) -> OperatorRecord) -> io::Result<()> {
        if !Founding::operator_path(dir).try_exists()? {
            return Ok(());
        }
        let file = Self::lock(dir)?;
        let old = file.load()?;
        let new = change(OperatorRecord { founding: FoundingState::Done, pending: None, ..old });
        if new == old { Ok(()) } else { file.save(new) }
    }

    fn read(&self) -> io::Result<OperatorRecord> {
        let text = match fs::read(self.dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let is_new = Founding::is_new(&self.dir);
                let founding = if is_new { FoundingState::New } else { FoundingState::Unknown };
                return Ok(OperatorRecord { founding, ..OperatorRecord::default() });
            }
            text => text?,
        };
        let Saved { version, epoch, serving_epoch, history, pending } =
            serde_json::from_slice(&text)?;
        if version != VERSION {
            return Err(io::Error::other("another release wrote it"));
        }
        let pending = pending.map(hex::decode).transpose().map_err(io::Error::other)?;
        let pending = pending.map(|order| borsh::from_slice(&order)).transpose()?;
        Ok(OperatorRecord {
            founding: FoundingState::Done,
            epoch,
            serving_epoch,
            history: history.map(HistoryId),
            pending,
        })
    }

    /// A directory that has this file has founded its judge, or has seen it serve.
    fn write(
        &self,
        OperatorRecord { epoch, serving_epoch, history, pending, .. }: OperatorRecord,
    ) -> io::Result<()> {
        let pending = pending.map(|order| hex::encode(encode(&order)));
        let history = history.map(|it| it.0);
        save_json(
            &self.dir,
            FILE,
            &Saved { version: VERSION, epoch, serving_epoch, history, pending },
        )?;
        Founding::forget_new(&self.dir)?;
        self.directory.sync_all()
    }

    fn name_file(&self, error: &io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.dir.join(FILE).display()))
    }
}

/// Durably replaces the file `name` in `dir`.
pub fn save_json(dir: &Path, name: &str, content: &impl Serialize) -> io::Result<()> {
    let line = serde_json::to_string(content)? + "\n";
    tollgate_durable::replace(&dir.join(name), tollgate_durable::Readers::Owner, line.as_bytes())
}

impl RecordStore for RecordFile {
    fn load(&self) -> io::Result<OperatorRecord> {
        self.read().map_err(|error| self.name_file(&error))
    }

    fn save(&self, record: OperatorRecord) -> io::Result<()> {
        self.write(record).map_err(|error| self.name_file(&error))
    }
}
