//! Short-lived files of one folder, kept in a log instead.
//!
//! A purchase needs its records only if its gateway dies in the seconds that it takes. To make, flush and
//! remove a file for each would cost more than the purchase does. So a process appends what it would have
//! written to a log of its own, and all its purchases share each flush. Whoever finds the log of a process
//! that has died [makes the files](Logs::recover) that are still in it. No other reader need know of logs.

mod moves;
mod record;
mod recovery;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use self::moves::{Move, Moves};
use self::record::{FileNo, Record};
pub use self::recovery::Logs;
use self::writer::Writer;

/// This process's log. Clones are the same log, and none of its methods blocks.
#[derive(Clone)]
pub struct FileLog(Arc<Shared>);

struct Shared {
    logs: Logs,
    moves: Moves,
    queue: Mutex<Queue>,
    writer: Mutex<Writer>,
}

#[derive(Default)]
struct Queue {
    numbers: BTreeMap<OsString, FileNo>,
    next_number: FileNo,
    records: Vec<Record>,
    waiting: Vec<oneshot::Sender<Result<(), Arc<io::Error>>>>,
    has_thread: bool,
}

impl FileLog {
    /// A new one among `logs`, which begins a new file after every `segment_bytes`. Nothing is made until it is written.
    pub fn new(logs: Logs, segment_bytes: usize) -> Self {
        let moves = Moves::default();
        let writer = Writer::new(logs.clone(), moves.clone(), segment_bytes).into();
        Self(Arc::new(Shared { logs, moves, queue: Mutex::default(), writer }))
    }

    /// It, and those of other processes for the same folder.
    pub fn logs(&self) -> &Logs {
        &self.0.logs
    }

    /// Writes each of `parts` at its offset in the file at `path`, which is made if need be.
    pub fn write(&self, path: &Path, parts: impl IntoIterator<Item = (u32, Vec<u8>)>) {
        let mut queue = self.0.queue.lock();
        let file = queue.numbers.get(path.as_os_str()).copied().unwrap_or(queue.next_number);
        if file == queue.next_number {
            queue.next_number += 1;
            queue.numbers.insert(path.into(), file);
            let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            queue.records.push(Record::Create { file, name, bytes: vec![] });
        }
        let writes = parts.into_iter().map(|(offset, bytes)| Record::Write { file, offset, bytes });
        queue.records.extend(writes);
    }

    /// Waits until all that has been written would outlast a power cut.
    pub async fn flush(&self) -> Result<(), Arc<io::Error>> {
        let (sender, flushed) = oneshot::channel();
        {
            let mut queue = self.0.queue.lock();
            queue.waiting.push(sender);
            self.wake(queue);
        }
        flushed.await.unwrap_or_else(|stopped| Err(io::Error::other(stopped).into()))
    }

    pub fn holds(&self, path: &Path) -> bool {
        self.0.queue.lock().numbers.contains_key(path.as_os_str())
    }

    /// Says whether the log held that file. Its removal is written at once, and is not flushed.
    pub fn remove(&self, path: &Path) -> bool {
        let mut queue = self.0.queue.lock();
        let Some(file) = queue.numbers.remove(path.as_os_str()) else { return false };
        queue.records.push(Record::Remove { file });
        self.wake(queue);
        true
    }

    /// Has peers [wait](Logs::wait_for_moves) while a file is being made in the folder itself.
    pub fn begin_move(&self) -> Move {
        self.0.moves.begin()
    }

    /// Renews the date that its files would get if the process died.
    pub fn touch(&self) {
        let mut queue = self.0.queue.lock();
        queue.records.push(Record::Touch);
        self.wake(queue);
    }

    fn wake(&self, mut queue: MutexGuard<'_, Queue>) {
        if let (false, Ok(runtime)) = (queue.has_thread, Handle::try_current()) {
            queue.has_thread = true;
            drop(queue);
            let shared = self.0.clone();
            runtime.spawn_blocking(move || shared.work());
        }
    }
}

impl Shared {
    /// What comes during one write makes up the next.
    fn work(&self) {
        loop {
            let mut queue = self.queue.lock();
            let records = std::mem::take(&mut queue.records);
            let waiting = std::mem::take(&mut queue.waiting);
            queue.has_thread = !records.is_empty() || !waiting.is_empty();
            if !queue.has_thread {
                return;
            }
            drop(queue);
            let result = self.writer.lock().append(records, !waiting.is_empty()).map_err(Arc::new);
            waiting.into_iter().for_each(|waiter| _ = waiter.send(result.clone()));
        }
    }
}
