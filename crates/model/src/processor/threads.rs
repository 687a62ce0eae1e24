//! Sharing independent pieces of work among threads.
//!
//! A decoding pass is some hundreds of steps of a few microseconds each, and waking a thread takes
//! longer than a step. So during a pass the helpers poll for work, and soon after it they sleep.
//!
//! On a busy machine a step *stalls*: its caller waits for a thread that has no core, or gives its own
//! away. So once a pass has mostly stalled, work goes on alone until it has taken as long as the stalls.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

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

/// A wait that is longer than this is a stall.
const STALL: Duration = Duration::from_millis(1);

/// A longer stall counts as this long. The whole process may have been paused.
const LONGEST_STALL: Duration = Duration::from_secs(1);

thread_local!(static STALLED: Cell<Duration> = const { Cell::new(Duration::ZERO) });

/// The caller's thread, and any helpers.
#[derive(Clone)]
pub struct Threads(Option<Arc<Helpers>>);

struct Helpers {
    pool: ThreadPool,
    signals: Arc<Signals>,
    /// A pass that begins before this does without them.
    rest_until: Mutex<Instant>,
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
        let rest_until = Mutex::new(Instant::now());
        Self(pool.map(|pool| Arc::new(Helpers { pool, signals: Arc::default(), rest_until })))
    }

    pub fn count(&self) -> usize {
        self.0.as_deref().map_or(1, Helpers::count_with_caller)
    }

    /// Begins work of about this many cycles in all.
    pub fn begin_pass(&self, cycles: usize) -> Pass<'_> {
        Pass(self.0.as_deref().filter(|_| cycles >= WORTH_WAKING_CYCLES).and_then(Helpers::engage))
    }
}

/// A series of steps, and the helpers that poll for them for as long as it lives.
pub struct Pass<'a>(Option<Help<'a>>);

/// The helpers of one pass. It stays on the thread that began it.
struct Help<'a> {
    helpers: &'a Helpers,
    begun_at: Instant,
    stalled_before: Duration,
}

impl Help<'_> {
    /// When the pass will have worked for as long as it has stalled, unless it has already.
    fn even_at(&self) -> Option<Instant> {
        let stalled = STALLED.get().saturating_sub(self.stalled_before);
        let even_at = self.begun_at + 2 * stalled;
        (!stalled.is_zero() && even_at > Instant::now()).then_some(even_at)
    }
}

impl Drop for Help<'_> {
    fn drop(&mut self) {
        self.helpers.signals.passes.fetch_sub(1, Ordering::Relaxed);
        if let Some(even_at) = self.even_at() {
            *self.helpers.rest_until.lock().expect("no holder panics") = even_at;
        }
    }
}

impl Pass<'_> {
    /// The caller's thread and its helpers.
    pub fn threads(&self) -> usize {
        self.0.as_ref().map_or(1, |help| help.helpers.count_with_caller())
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
        if self.threads_for(cycles) == 1 || self.0.as_ref().and_then(Help::even_at).is_some() {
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
        let Some(Help { helpers: Helpers { pool, signals, .. }, .. }) = &self.0 else {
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

    /// Wakes them for a pass, unless they are resting.
    fn engage(&self) -> Option<Help<'_>> {
        let rest_until = *self.rest_until.lock().expect("no holder panics");
        let begun_at = Instant::now();
        (begun_at >= rest_until).then(|| {
            self.wake();
            Help { helpers: self, begun_at, stalled_before: STALLED.get() }
        })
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
    let mut first_offered_at = None;
    'waiting: loop {
        for _ in 0..POLLS {
            if is_over() {
                break 'waiting;
            }
            std::hint::spin_loop();
        }
        first_offered_at.get_or_insert_with(Instant::now);
        std::thread::yield_now();
    }
    if let Some(stall) = first_offered_at.map(|at| at.elapsed()).filter(|&wait| wait > STALL) {
        STALLED.set(STALLED.get() + stall.min(LONGEST_STALL));
    }
}

#[cfg(test)]
fn pass_with_helpers(threads: &Threads) -> Pass<'_> {
    let mut passes = std::iter::repeat_with(|| threads.begin_pass(usize::MAX));
    passes.find(|pass| pass.threads() > 1).unwrap()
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
            let pass = || pass_with_helpers(&threads).on_each_thread(3, work);
            assert_eq!(catch_unwind(AssertUnwindSafe(pass)).is_err(), panics);
        }
        names.into_inner().unwrap()
    });
    let names = lane.unwrap().join().unwrap();
    assert!(names.len() == 6 && names.iter().all(|name| name.ends_with("lane")), "{names:?}");
}

/// The only helper is kept from each step for a while. A try fails if the caller loses its own core for as long.
#[test]
fn after_a_pass_has_mostly_stalled_its_next_step_and_the_next_pass_wait_for_no_helper() {
    let threads = Threads::new(2);
    let waits_for_helper = |pass: &Pass| {
        let hold = Arc::new(());
        let held = hold.clone();
        threads.0.as_ref().unwrap().pool.spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            drop(held);
        });
        let sum = AtomicUsize::new(0);
        pass.for_each(usize::MAX, 1..=4, |piece| _ = sum.fetch_add(piece, Ordering::Relaxed));
        assert_eq!(sum.into_inner(), 10);
        Arc::strong_count(&hold) == 1
    };
    let goes_alone = |_| {
        let pass = pass_with_helpers(&threads);
        assert!(waits_for_helper(&pass), "a new pass shares its first step");
        let has_waited_again = waits_for_helper(&pass);
        drop(pass);
        !has_waited_again && threads.begin_pass(usize::MAX).threads() == 1
    };
    assert!((0..100).any(goes_alone));
    assert!(waits_for_helper(&pass_with_helpers(&threads)), "the helper is called back");
}

#[test]
fn a_long_pause_in_a_wait_does_not_keep_the_helpers_away_for_as_long_again() {
    let threads = Threads::new(2);
    let (pass, mut polls) = (pass_with_helpers(&threads), 0);
    wait_until(|| {
        polls += 1;
        polls > POLLS && {
            std::thread::sleep(2 * LONGEST_STALL);
            true
        }
    });
    drop(pass);
    assert!(threads.begin_pass(usize::MAX).threads() > 1);
}
