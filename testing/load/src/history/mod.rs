//! The record of what clients sent and got back. `testing/history-check/README.md` describes its format.

pub mod describe;
mod flight;
mod tap;

use std::io::{self, BufWriter, Write};
use std::sync::mpsc;
use std::thread;

use serde_json::Value;
use tokio::sync::oneshot;

pub use self::flight::BATCH_PATIENCE;
pub use self::tap::Tap;
use crate::control::{NOTE_MARK, Note};

/// Writes lines on a thread of its own. Lines are put into words there too, so that keeping a
/// history takes next to nothing from the tasks that are being timed.
#[derive(Clone)]
pub struct Recorder {
    entries: mpsc::Sender<Entry>,
    keeps_history: bool,
}

enum Entry {
    Note(Note),
    Record(Box<dyn FnOnce() -> Value + Send>),
    Line(Vec<u8>),
    Flush(oneshot::Sender<()>),
}

impl Recorder {
    pub fn start(output: impl Write + Send + 'static, keeps_history: bool) -> Self {
        let (entries, queue) = mpsc::channel();
        thread::spawn(move || {
            if let Err(error) = write_all(&queue, BufWriter::with_capacity(1 << 16, output)) {
                tracing::error!(%error, "cannot write down what happens");
            }
        });
        Self { entries, keeps_history }
    }

    pub fn keeps_history(&self) -> bool {
        self.keeps_history
    }

    /// Tells the driver.
    pub fn note(&self, note: Note) {
        self.write(Entry::Note(note));
    }

    /// Adds a line to the history, if one is kept.
    pub fn record(&self, line: impl FnOnce() -> Value + Send + 'static) {
        if self.keeps_history {
            self.write(Entry::Record(Box::new(line)));
        }
    }

    /// Adds a line that a share has recorded.
    pub fn copy(&self, line: Vec<u8>) {
        self.write(Entry::Line(line));
    }

    /// Waits until all that came before is written, and tells whether it was.
    pub async fn flush(&self) -> bool {
        let (sender, flushed) = oneshot::channel();
        self.write(Entry::Flush(sender));
        flushed.await.is_ok()
    }

    fn write(&self, entry: Entry) {
        // If the thread has failed, it has said why, and `flush` will tell.
        let _ = self.entries.send(entry);
    }
}

fn write_all(queue: &mpsc::Receiver<Entry>, mut output: impl Write) -> io::Result<()> {
    while let Ok(first) = queue.recv() {
        for entry in [first].into_iter().chain(queue.try_iter()) {
            match entry {
                Entry::Note(note) => {
                    output.write_all(&[NOTE_MARK])?;
                    serde_json::to_writer(&mut output, &note)?;
                }
                Entry::Record(line) => serde_json::to_writer(&mut output, &line())?,
                Entry::Line(line) => output.write_all(&line)?,
                Entry::Flush(done) => {
                    output.flush()?;
                    let _ = done.send(());
                    continue;
                }
            }
            output.write_all(b"\n")?;
        }
        output.flush()?;
    }
    Ok(())
}
