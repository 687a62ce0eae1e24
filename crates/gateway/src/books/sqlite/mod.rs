//! Books in an SQLite file, which the gateways of one host may share.
//!
//! One thread runs a gateway's jobs, and those that wait together share a commit. All else in this module blocks.

pub mod backup;
mod damage;
mod file;
mod format_1;
mod generations;
mod progress;
mod sources;
mod store;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_protocol::ClusterId;

use self::store::Store;
use super::{Access, Database, GatewayId, Job, Output, Result, Sql, Unavailable};

/// With a disk that hangs, later jobs are refused.
const WAITING_JOBS: usize = 1 << 16;
/// The most jobs that share a flush.
const BATCH: usize = 1024;
/// A disk that takes longer over one batch counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// How long a stop waits for a slow disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);

/// Where a gateway's books are, and where they may have been before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Folders {
    /// Where the books are. Gateways of one host may share it.
    pub data: PathBuf,
    /// Where format 2 kept these same books: in a cache, and in a spare.
    pub left: Vec<PathBuf>,
    /// Where the books may have been before `data` was named. Another gateway may be using those.
    pub former: Vec<PathBuf>,
    /// Where format 1 kept books for each address.
    pub earlier: Option<PathBuf>,
    /// Where the gateway listens, if that is a fixed port. It tells whose books those in `former` are.
    pub address: Option<SocketAddr>,
}

/// A job has failed if its `reply` is dropped.
struct Queued {
    access: Access,
    job: Job,
    reply: oneshot::Sender<Output>,
}

/// It is closed when it is dropped, at the latest.
pub struct Sqlite {
    jobs: Mutex<Option<mpsc::SyncSender<Queued>>>,
    health: Arc<Mutex<Health>>,
    /// Hangs up when the thread has closed the file.
    closed: Mutex<mpsc::Receiver<()>>,
}

#[derive(Default)]
struct Health {
    /// Why a job has failed, unless a write has succeeded since.
    fault: Option<String>,
    busy_since: Option<Instant>,
}

impl Health {
    fn is_hung(&self) -> bool {
        self.busy_since.is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }
}

impl Sqlite {
    pub fn start(folders: Folders, cluster: ClusterId, gateway: GatewayId) -> Self {
        let (jobs, waiting) = mpsc::sync_channel(WAITING_JOBS);
        let health = Arc::<Mutex<Health>>::default();
        let worker =
            Worker { store: Store::new(folders, cluster, gateway), health: health.clone() };
        let (open, closed) = mpsc::channel();
        thread::spawn(move || {
            worker.serve(waiting);
            drop(open);
        });
        Self { jobs: Some(jobs).into(), health, closed: closed.into() }
    }
}

impl Database for Sqlite {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>> {
        let (reply, mut result) = oneshot::channel();
        if let Some(jobs) = &*self.jobs.lock() {
            _ = jobs.try_send(Queued { access, job, reply });
        }
        let health = self.health.clone();
        Box::pin(async move {
            while !health.lock().is_hung() {
                if let Ok(result) = tokio::time::timeout(HUNG_AFTER / 30, &mut result).await {
                    return result.map_err(|_| Unavailable);
                }
            }
            Err(Unavailable)
        })
    }

    fn health(&self) -> Result<(), String> {
        let health = self.health.lock();
        if health.is_hung() {
            return Err("the books have waited over 30 s for their disk".to_owned());
        }
        health.fault.clone().map_or(Ok(()), Err)
    }

    fn close(&self) {
        self.jobs.lock().take();
        _ = self.closed.lock().recv_timeout(CLOSE_TIMEOUT);
    }
}

impl Drop for Sqlite {
    fn drop(&mut self) {
        self.close();
    }
}

struct Worker {
    store: Store,
    health: Arc<Mutex<Health>>,
}

impl Worker {
    fn serve(mut self, jobs: mpsc::Receiver<Queued>) {
        while let Ok(first) = jobs.recv() {
            self.health.lock().busy_since = Some(Instant::now());
            let batch = std::iter::once(first).chain(jobs.try_iter()).take(BATCH);
            let (reads, writes): (Vec<_>, Vec<_>) = batch.partition(|it| it.access == Access::Read);
            if !writes.is_empty() {
                self.commit(writes);
            }
            for Queued { job, reply, .. } in reads {
                match self.store.read(|db| job(db)) {
                    Ok(output) => _ = reply.send(output),
                    Err(error) => self.note_failure(&error),
                }
            }
            self.health.lock().busy_since = None;
        }
        self.store.close();
    }

    /// Makes and reports all of the `writes`, or none.
    fn commit(&mut self, writes: Vec<Queued>) {
        let must_flush = writes.iter().any(|it| it.access == Access::Write);
        let work = |db: &dyn Sql| writes.iter().map(|it| (it.job)(db)).collect::<Result<Vec<_>>>();
        let (outputs, has_written) = match self.store.write(must_flush, work) {
            Ok(committed) => committed,
            Err(error) => return self.note_failure(&error),
        };
        if has_written && must_flush && self.health.lock().fault.take().is_some() {
            tracing::info!("the books can be used again");
        }
        writes.into_iter().zip(outputs).for_each(|(write, output)| _ = write.reply.send(output));
    }

    fn note_failure(&self, error: &anyhow::Error) {
        let fault = format!("cannot use the books in {}: {error:#}", self.store.folder().display());
        if self.health.lock().fault.replace(fault.clone()).as_ref() != Some(&fault) {
            tracing::error!("nothing is ordered until this is mended: {fault}");
        }
    }
}
