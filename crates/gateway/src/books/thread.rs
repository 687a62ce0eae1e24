//! The thread on which a gateway's [`Worker`] runs.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex};

use super::queue::{Queue, Queued};
use super::worker::{Condition, Store, Worker};
use super::{Access, Database, GatewayId, Job, Output, Result, Unavailable};

/// With a slow disk, later jobs are refused.
const WAITING_JOBS: usize = 1 << 16;
/// How long writes that nobody waits for may wait for one whose commit they can share.
const LINGER: Duration = Duration::from_millis(2);
/// A disk that takes longer over one batch counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// How long a stop waits for a slow disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);

/// It is closed when it is dropped, at the latest.
pub struct StoreThread {
    inbox: Arc<Inbox>,
    condition: Arc<Mutex<Condition>>,
    /// Hangs up when the thread has closed the store.
    closed: Mutex<mpsc::Receiver<()>>,
}

struct Inbox {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    queue: Queue,
    busy_since: Option<Instant>,
    is_closing: bool,
}

impl State {
    fn is_hung(&self) -> bool {
        self.busy_since.is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }
}

impl Inbox {
    /// Waits for jobs. None once the last has been run.
    fn next_batch(&self) -> Option<Vec<Queued>> {
        let mut state = self.state.lock();
        state.busy_since = None;
        self.changed.wait_while(&mut state, |it| it.queue.len() == 0 && !it.is_closing);
        self.changed.wait_while_for(&mut state, |it| it.queue.may_linger(), LINGER);
        state.busy_since = Some(Instant::now());
        Some(state.queue.take_batch()).filter(|it| !it.is_empty())
    }
}

impl StoreThread {
    /// Runs a `gateway`'s jobs on the store that `open` makes.
    pub fn start<S: Store>(gateway: GatewayId, open: impl FnOnce() -> S + Send + 'static) -> Self {
        let state = State { queue: Queue::new(WAITING_JOBS), busy_since: None, is_closing: false };
        let inbox = Arc::new(Inbox { state: state.into(), changed: Condvar::new() });
        let condition = Arc::<Mutex<Condition>>::default();
        let (is_open, closed) = mpsc::channel();
        let this =
            Self { inbox: inbox.clone(), condition: condition.clone(), closed: closed.into() };
        thread::spawn(move || {
            let mut worker = Worker::new(open(), gateway, condition);
            while let Some(batch) = inbox.next_batch() {
                worker.run(batch);
            }
            worker.close();
            drop(is_open);
        });
        this
    }
}

impl Database for StoreThread {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>> {
        let mut state = self.inbox.state.lock();
        let is_hung = state.is_hung();
        let result = (!state.is_closing).then(|| state.queue.push(access, job, is_hung));
        drop(state);
        self.inbox.changed.notify_one();
        let inbox = self.inbox.clone();
        Box::pin(async move {
            let mut result = result.ok_or(Unavailable)?;
            while !inbox.state.lock().is_hung() {
                if let Ok(result) = tokio::time::timeout(HUNG_AFTER / 30, &mut result).await {
                    return result.map_err(|_| Unavailable);
                }
            }
            Err(Unavailable)
        })
    }

    fn health(&self) -> Result<(), String> {
        if self.inbox.state.lock().is_hung() {
            return Err(
                "the books have waited over 30 s for their disk or their database".to_owned()
            );
        }
        self.condition.lock().fault.clone().map_or(Ok(()), Err)
    }

    fn is_backlogged(&self) -> bool {
        let waiting = self.inbox.state.lock().queue.len();
        waiting + self.condition.lock().owed >= WAITING_JOBS
    }

    fn close(&self) {
        self.inbox.state.lock().is_closing = true;
        self.inbox.changed.notify_one();
        _ = self.closed.lock().recv_timeout(CLOSE_TIMEOUT);
    }
}

impl Drop for StoreThread {
    fn drop(&mut self) {
        self.close();
    }
}
