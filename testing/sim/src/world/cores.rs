//! A machine's cores, which work keeps busy for simulated time.
//!
//! A party's job is ordinary blocking code, and must be able to stop in mid-move while the world goes
//! on. So it gets a real thread, which runs only while the simulator's own thread waits for it. The
//! two never run at once, and the run stays deterministic.

use std::cell::OnceCell;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tollgate_judge::host::Job;
use tollgate_player_runtime::Workers;

/// How long a thread keeps a core that another is waiting for.
const TIME_SLICE_MS: u64 = 20;

thread_local! {
    /// On a job's thread: where it says how long it has computed, and where it is told to go on.
    static TETHER: OnceCell<(mpsc::Sender<Duration>, mpsc::Receiver<()>)> = const { OnceCell::new() };
}

/// They belong to one process, and must be made there.
#[derive(Clone)]
pub struct Cores {
    count: NonZeroUsize,
    idle: Arc<Semaphore>,
    /// Timers count whole milliseconds, so what is left over is charged to the next job.
    unpaid_ns: Arc<AtomicU64>,
    runtime: Handle,
}

impl Cores {
    pub fn new(count: NonZeroUsize) -> Self {
        let idle = Arc::new(Semaphore::new(count.get()));
        Self { count, idle, unpaid_ns: Arc::default(), runtime: Handle::current() }
    }

    /// Waits until the caller has had a core for `time`, in turn with all who want one.
    pub async fn occupy(&self, time: Duration) {
        let owed_ns = self.unpaid_ns.load(Relaxed) + time.as_nanos() as u64;
        self.unpaid_ns.store(owed_ns % 1_000_000, Relaxed);
        let mut owed_ms = owed_ns / 1_000_000;
        while owed_ms > 0 {
            let _core = self.idle.acquire().await;
            let slice_ms = owed_ms.min(TIME_SLICE_MS);
            tokio::time::sleep(Duration::from_millis(slice_ms)).await;
            owed_ms -= slice_ms;
        }
    }
}

impl Workers for Cores {
    fn count(&self) -> NonZeroUsize {
        self.count
    }

    fn spawn(&self, job: Job) {
        let cores = self.clone();
        self.runtime.spawn(async move {
            let mut worker = Worker::new(job);
            while let Some(time) = worker.resume() {
                cores.occupy(time).await;
            }
        });
    }
}

/// Blocks a job of [`Cores`] until it has had a core for `time`. Anywhere else it does nothing.
pub fn compute(time: Duration) {
    TETHER.with(|tether| {
        if let Some((bills, resumptions)) = tether.get() {
            // Both fail once the process has died. The job then runs out, with nobody to hear it.
            _ = bills.send(time);
            _ = resumptions.recv();
        }
    });
}

/// A job's thread, which is stopped whenever the simulator's runs.
struct Worker {
    resumptions: Option<mpsc::Sender<()>>,
    bills: mpsc::Receiver<Duration>,
    thread: Option<JoinHandle<()>>,
}

impl Worker {
    fn new(job: Job) -> Self {
        let (resumptions, resumed) = mpsc::channel();
        let (billing, bills) = mpsc::channel();
        let runtime = Handle::current();
        let work = move || {
            _ = resumed.recv();
            TETHER.with(|tether| drop(tether.set((billing, resumed))));
            let _inside = runtime.enter();
            job();
        };
        // A panic names its thread, and so the seed.
        let name = thread::current().name().unwrap_or_default().to_owned();
        let thread = thread::Builder::new().name(name).spawn(work);
        let thread = thread.expect("a thread can be started");
        Self { resumptions: Some(resumptions), bills, thread: Some(thread) }
    }

    /// Runs the job until it computes, and says for how long. None once it has ended.
    fn resume(&mut self) -> Option<Duration> {
        _ = self.resumptions.as_ref()?.send(());
        let bill = self.bills.recv().ok();
        if bill.is_none() {
            self.thread.take()?.join().expect("a job does not panic");
        }
        bill
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.resumptions = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc::unbounded_channel;
    use tokio::time::Instant;

    use super::*;

    /// When each of three jobs of a second ends, in tenths of a second.
    async fn ends(cores: usize) -> Vec<u128> {
        let cores = Cores::new(cores.try_into().unwrap());
        let start = Instant::now();
        let (ending, mut ends) = unbounded_channel();
        for ending in vec![ending; 3] {
            cores.spawn(Box::new(move || {
                (0..2000).for_each(|_| compute(Duration::from_micros(500)));
                ending.send(start.elapsed().as_millis().div_ceil(100)).unwrap();
            }));
        }
        let mut all = vec![];
        while ends.recv_many(&mut all, 3).await > 0 {}
        all
    }

    #[tokio::test(start_paused = true)]
    async fn jobs_take_their_time_and_share_the_cores() {
        assert_eq!(ends(1).await.last(), Some(&30));
        assert_eq!(ends(3).await.last(), Some(&10));
    }
}
