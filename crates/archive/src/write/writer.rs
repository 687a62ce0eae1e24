//! The thread that writes, and the queue in front of it.

use std::io::ErrorKind;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread::{self, JoinHandle};

use rusqlite::Connection;
use tollgate_protocol::AnswerNo;

use super::changes::Changes;
use super::tables::Tables;
use crate::checkpoints::{Mark, checkpoint_if_due};
use crate::error::{Error, Result};
use crate::records::{Deviation, FetchedProofs, Tokens};

/// How many flushes may wait. That is room for a whole storm, in 128 MiB or so at the worst.
const QUEUED: usize = 32;

enum Job {
    Changes(Box<Changes>),
    Deviation(Deviation),
    Tokens(Vec<(AnswerNo, Option<Tokens>)>),
    Proofs(FetchedProofs),
}

pub struct Writer {
    queue: Option<SyncSender<Job>>,
    thread: Option<JoinHandle<()>>,
    sent: u64,
    progress: Arc<Progress>,
}

/// How many jobs are durable, or why no more will be.
struct Progress(Mutex<std::result::Result<u64, (ErrorKind, String)>>, Condvar);

/// Changes that are on their way to the disk.
pub struct Flush {
    number: u64,
    progress: Arc<Progress>,
}

impl Flush {
    /// Blocks until they are durable.
    pub fn wait(self) -> Result<()> {
        let Progress(done, changed) = &*self.progress;
        let done = done.lock().unwrap_or_else(PoisonError::into_inner);
        let done = changed.wait_while(done, |done| done.as_ref().is_ok_and(|&it| it < self.number));
        let done = done.unwrap_or_else(PoisonError::into_inner).clone();
        done.map(drop).map_err(|(kind, why)| Error::Stopped(kind, why))
    }
}

impl Progress {
    fn set(&self, done: std::result::Result<u64, (ErrorKind, String)>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = done;
        self.1.notify_all();
    }
}

impl Writer {
    pub fn start(db: Connection, mark: Mark) -> Result<Self> {
        let (queue, jobs) = sync_channel(QUEUED);
        let progress = Arc::new(Progress(Mutex::new(Ok(0)), Condvar::new()));
        let told = progress.clone();
        let thread = thread::Builder::new().name("archive".into()).spawn(move || {
            let run = std::panic::AssertUnwindSafe(|| write(&db, &mark, &jobs, &told));
            match std::panic::catch_unwind(run) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => told.set(Err((error.kind(), error.to_string()))),
                Err(_) => {
                    told.set(Err((ErrorKind::Other, "the archive's thread has panicked".into())))
                }
            }
        })?;
        Ok(Self { queue: Some(queue), thread: Some(thread), sent: 0, progress })
    }

    pub fn send(&mut self, changes: Changes) -> Result<Flush> {
        self.send_job(Job::Changes(changes.into()))
    }

    pub fn send_deviation(&mut self, what: Deviation) -> Result<Flush> {
        self.send_job(Job::Deviation(what))
    }

    pub fn send_tokens(&mut self, fetched: Vec<(AnswerNo, Option<Tokens>)>) -> Result<Flush> {
        self.send_job(Job::Tokens(fetched))
    }

    pub fn send_proofs(&mut self, fetched: FetchedProofs) -> Result<Flush> {
        self.send_job(Job::Proofs(fetched))
    }

    /// All that has been sent.
    pub fn latest(&self) -> Flush {
        Flush { number: self.sent, progress: self.progress.clone() }
    }

    pub fn is_idle(&self) -> bool {
        self.progress.0.lock().is_ok_and(|done| *done == Ok(self.sent))
    }

    fn send_job(&mut self, job: Job) -> Result<Flush> {
        self.sent += 1;
        if self.queue.as_ref().is_none_or(|queue| queue.send(job).is_err()) {
            self.latest().wait()?;
        }
        Ok(self.latest())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.queue = None;
        self.thread.take().map(JoinHandle::join);
    }
}

/// All the jobs that are waiting go into one transaction, so a writer that falls behind gets cheaper.
fn write(db: &Connection, mark: &Mark, jobs: &Receiver<Job>, progress: &Progress) -> Result<()> {
    let mut tables = Tables::open(db)?;
    let mut done = 0;
    while let Ok(first) = jobs.recv() {
        let transaction = db.unchecked_transaction()?;
        for job in std::iter::once(first).chain(jobs.try_iter().take(QUEUED)) {
            match job {
                Job::Changes(changes) => tables.write(&changes)?,
                Job::Deviation(what) => tables.write_deviation(what)?,
                Job::Tokens(fetched) => tables.write_tokens(&fetched)?,
                Job::Proofs(fetched) => tables.write_proofs(&fetched)?,
            }
            done += 1;
        }
        transaction.commit()?;
        progress.set(Ok(done));
        checkpoint_if_due(db, mark)?;
    }
    Ok(())
}

#[test]
fn a_write_that_finds_no_room_says_so() {
    let directory = tempfile::tempdir().unwrap();
    let genesis = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
    let (db, mark) = crate::schema::open_to_write(directory.path(), &genesis).unwrap();
    // No more pages than it has.
    db.query_row("PRAGMA max_page_count = 1", [], |_| Ok(())).unwrap();
    let large = Deviation { finding: "x".repeat(1 << 20), has_stopped: false };
    let failure = Writer::start(db, mark).unwrap().send_deviation(large).and_then(Flush::wait);
    assert_eq!(std::io::Error::from(failure.unwrap_err()).kind(), ErrorKind::StorageFull);
}
