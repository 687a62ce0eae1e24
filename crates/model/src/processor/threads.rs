//! Sharing independent pieces of work among threads.
//!
//! A decoding pass is some hundreds of steps of a few microseconds each, and waking a thread takes
//! longer than a step. So during a pass the helpers poll for work, and soon after it they sleep.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

use super::shares::{self, Share};

/// A pass of fewer cycles than this is nearly over by the time that the helpers are awake.
const WORTH_WAKING_CYCLES: usize = 1_000_000;

/// A step of fewer cycles than this is nearly over by the time that they have found it.
const WORTH_SHARING_CYCLES: usize = 15_000;

/// How often a waiting thread polls before it offers its core to another.
const POLLS: usize = 64;

/// How often a helper polls after a pass: for a hundred microseconds or more, which spans the gap
/// between two batches.
const LINGERING_POLLS: usize = 4096;

/// The caller's thread, and any helpers.
#[derive(Clone)]
pub struct Threads(Option<Arc<Helpers>>);

struct Helpers {
    pool: ThreadPool,
    signals: Arc<Signals>,
}

/// What helpers poll. If they polled the pool's queues, each job put there would have to take the
/// cache lines back from all of them.
#[derive(Default)]
#[repr(align(64))]
struct Signals {
    /// The passes under way.
    passes: AtomicUsize,
    /// The steps that have been put in the queues so far.
    steps: AtomicUsize,
}

impl Threads {
    /// If the system refuses threads, the caller's own does the work: slower, but the same.
    pub fn new(count: usize) -> Self {
        // A panic is handed on to the caller, so a panic hook must be able to tell whose helper this is.
        let maker = std::thread::current().name().unwrap_or("unnamed").to_owned();
        let builder =
            ThreadPoolBuilder::new().thread_name(move |index| format!("engine-{index}-{maker}"));
        let pool = (count > 1).then(|| builder.num_threads(count - 1).build().ok()).flatten();
        Self(pool.map(|pool| Arc::new(Helpers { pool, signals: Arc::default() })))
    }

    pub fn count(&self) -> usize {
        self.0.as_deref().map_or(1, Helpers::count_with_caller)
    }

    /// Begins work of about this many cycles in all.
    pub fn begin_pass(&self, cycles: usize) -> Pass<'_> {
        Pass(self.0.as_deref().filter(|_| cycles >= WORTH_WAKING_CYCLES).inspect(|h| h.wake()))
    }
}

/// A series of steps, and the helpers that poll for them for as long as it lives.
pub struct Pass<'a>(Option<&'a Helpers>);

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        if let Some(helpers) = self.0 {
            helpers.signals.passes.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

impl Pass<'_> {
    /// The caller's thread and its helpers.
    pub fn threads(&self) -> usize {
        self.0.map_or(1, Helpers::count_with_caller)
    }

    /// How many threads a step of about this many cycles gets.
    pub fn threads_for(&self, cycles: usize) -> usize {
        if cycles >= WORTH_SHARING_CYCLES { self.threads() } else { 1 }
    }

    /// Does `work` on each of `pieces`, which together take about this many cycles.
    #[inline]
    pub fn for_each<T: Send>(
        &self,
        cycles: usize,
        pieces: impl IntoIterator<Item = T>,
        work: impl Fn(T) + Sync,
    ) {
        if self.threads_for(cycles) == 1 {
            return pieces.into_iter().for_each(work);
        }
        let pieces: Vec<_> = pieces.into_iter().map(|piece| Mutex::new(Some(piece))).collect();
        let shares: Vec<_> = (0..self.threads()).map(|_| Share::default()).collect();
        let (pieces, shares) = (&pieces[..], &shares[..]);
        self.on_each_thread(pieces.len(), move |thread| {
            let own = shares::own(shares, pieces.len(), thread);
            let taken = own.chain(shares::stolen(shares, pieces.len(), thread));
            taken.filter_map(|index| pieces[index].lock().ok()?.take()).for_each(&work);
        });
    }

    /// Calls `work` up to `calls` times at once, each with the number of its thread, and returns
    /// the result on the caller's, which is 0. A helper may be called again when it is done.
    pub fn on_each_thread<T>(&self, calls: usize, work: impl Fn(usize) -> T + Sync) -> T {
        let Some(Helpers { pool, signals }) = self.0 else {
            return work(0);
        };
        // Each helper drops its clone when it is done, even by a panic.
        let working = Arc::new(());
        pool.in_place_scope(|scope| {
            for _ in 1..calls.min(self.threads()) {
                let (working, work) = (working.clone(), &work);
                scope.spawn(move |_| {
                    let _working = working;
                    work(1 + rayon::current_thread_index().expect("only helpers take jobs"));
                });
            }
            signals.steps.fetch_add(1, Ordering::Release);
            let result = work(0);
            // The scope would wait too, but asleep.
            wait_until(|| Arc::strong_count(&working) == 1);
            result
        })
    }
}

impl Helpers {
    fn count_with_caller(&self) -> usize {
        self.pool.current_num_threads() + 1
    }

    fn wake(&self) {
        thread_local!(static IS_POLLING: Cell<bool> = const { Cell::new(false) });
        self.signals.passes.fetch_add(1, Ordering::Relaxed);
        let signals = self.signals.clone();
        self.pool.spawn_broadcast(move |_| {
            // A helper that is still polling for the last pass finds this job too.
            if !IS_POLLING.replace(true) {
                signals.serve();
                IS_POLLING.set(false);
            }
        });
    }
}

impl Signals {
    /// Does the pool's jobs as they come, until there has been no pass for a while.
    fn serve(&self) {
        let (mut seen, mut idle_polls) = (None, 0);
        wait_until(|| {
            let steps = self.steps.load(Ordering::Acquire);
            if seen.replace(steps) != Some(steps) {
                while rayon::yield_now() == Some(Yield::Executed) {}
            }
            idle_polls = if self.passes.load(Ordering::Relaxed) == 0 { idle_polls + 1 } else { 0 };
            idle_polls > LINGERING_POLLS
        });
    }
}

/// Polls, and now and then offers the core to another thread.
pub fn wait_until(mut is_over: impl FnMut() -> bool) {
    loop {
        for _ in 0..POLLS {
            if is_over() {
                return;
            }
            std::hint::spin_loop();
        }
        std::thread::yield_now();
    }
}

/// A server's panic hook spares the threads whose names end in `lane`.
#[test]
fn a_helpers_panic_is_handed_to_the_caller_and_leaves_the_helpers_fit_for_work() {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    let lane = std::thread::Builder::new().name("lane".to_owned()).spawn(|| {
        let (threads, names) = (Threads::new(3), Mutex::new(vec![]));
        for panics in [true, false] {
            let work = |thread| {
                names.lock().unwrap().extend(std::thread::current().name().map(str::to_owned));
                assert!(!panics || thread == 0);
            };
            let pass = || threads.begin_pass(usize::MAX).on_each_thread(3, work);
            assert_eq!(catch_unwind(AssertUnwindSafe(pass)).is_err(), panics);
        }
        names.into_inner().unwrap()
    });
    let names = lane.unwrap().join().unwrap();
    assert!(names.len() == 6 && names.iter().all(|name| name.ends_with("lane")), "{names:?}");
}
