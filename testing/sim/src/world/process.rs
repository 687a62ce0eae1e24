//! A process is a runtime of its own, with a paused clock of its own.
//!
//! Dropping it is a crash, not running it is a pause, and its clock can drift and jump apart from
//! every other. The code inside needs to know of none of that.

use std::cell::Cell;
use std::panic;
use std::sync::Once;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

thread_local! {
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

pub struct Process {
    runtime: Runtime,
    /// Time that has passed and that its clock has yet to show, in hundredths of a millisecond.
    unshown: u64,
}

impl Process {
    pub fn start(seed: u64, main: impl Future<Output = ()> + Send + 'static) -> Self {
        listen_for_panics();
        let mut builder = Builder::new_current_thread();
        seed_runtime(builder.enable_time().start_paused(true), seed);
        let runtime = builder.build().expect("a runtime without I/O needs nothing from the system");
        runtime.spawn(main);
        Self { runtime, unshown: 0 }
    }

    /// Runs it for `ms` of true time.
    pub fn run(&mut self, ms: u64, drift_percent: i64) {
        self.unshown += ms * 100u64.saturating_add_signed(drift_percent);
        let shown = Duration::from_millis(self.unshown / 100);
        self.unshown %= 100;
        self.runtime.block_on(async { tokio::time::sleep(shown).await });
    }

    /// Whether a task of any process on this thread has panicked since this was last asked.
    pub fn take_panic() -> bool {
        HAS_PANICKED.take()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Moves its clock on with nothing run meanwhile.
    pub fn jump(&mut self, ms: u64) {
        self.runtime.block_on(tokio::time::advance(Duration::from_millis(ms)));
    }
}

/// Tokio can shut a runtime down when a task panics, but aborts if dropping one task then wakes another.
fn listen_for_panics() {
    static LISTENING: Once = Once::new();
    LISTENING.call_once(|| {
        let earlier = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            HAS_PANICKED.set(true);
            earlier(info);
        }));
    });
}

/// Tokio draws the order in which it wakes those who wait on a `watch`.
#[cfg(tokio_unstable)]
fn seed_runtime(builder: &mut Builder, seed: u64) {
    use tokio::runtime::RngSeed;
    builder.rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
}

#[cfg(not(tokio_unstable))]
fn seed_runtime(_: &mut Builder, _: u64) {
    unreachable!("no campaign starts in such a build");
}
