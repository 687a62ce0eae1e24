//! A loop of fixed arithmetic, timed as checks are and on the same thread.
//!
//! A lap takes some microseconds and touches no memory, so a long reading of one is the machine's
//! doing. A thread runs laps soon after its checks, so that both meet the same conditions.
//!
//! To see a machine's rare stops as often as the checks do, the control needs as much time as they
//! have. It gets that while it costs little, and an eighth of it whatever it costs. How much it gets
//! never depends on what was read. While log time runs slow it gets only that eighth, since a thread
//! with no job may share its core with others that have many.

use std::cell::RefCell;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::laps::Laps;
use crate::host::Cpu;
use crate::metrics::Metrics;

/// The control is owed one part in this many of the time in checks.
const OWED_PARTS: u32 = 8;
/// The other parts are run only by a thread with no job, in one part in this many of wall time.
const SPARE_PARTS: u32 = 16;
/// What is owed waits for the thread to have no job, up to this much. More of the rest is dropped.
const MOST_WAITING: Duration = Duration::from_millis(100);
/// About 10 us, which is as long as a lap delays the next job.
const ROUNDS: u32 = 5000;

struct Debt {
    meters: Arc<Metrics>,
    /// Running totals: of what is to be run, and of what has been.
    owed: Duration,
    run: Duration,
    /// What would be run too if there were time to spare, and when that was last looked at.
    wanted: Duration,
    spared_at: Instant,
}

thread_local! {
    static DEBT: RefCell<Option<Debt>> = const { RefCell::new(None) };
}

/// The calling thread has spent `time` on checks.
pub(super) fn owe(meters: &Arc<Metrics>, time: Duration) {
    DEBT.with_borrow_mut(|debt| {
        let debt = debt.get_or_insert_with(|| Debt {
            meters: meters.clone(),
            owed: Duration::ZERO,
            run: Duration::ZERO,
            wanted: Duration::ZERO,
            spared_at: Instant::now(),
        });
        debt.owed += time / OWED_PARTS;
        debt.wanted = (debt.wanted + time - time / OWED_PARTS).min(MOST_WAITING);
    });
}

/// Runs the laps that are due on the calling thread, which must serve only one replica.
pub fn run(cpu: &dyn Cpu, is_idle: impl Fn() -> bool) {
    DEBT.with_borrow_mut(|debt| {
        let Some(Debt { meters, owed, run, wanted, spared_at }) = debt else { return };
        if run >= owed && is_idle() {
            let since = std::mem::replace(spared_at, Instant::now()).elapsed();
            let spare = if meters.pace.is_slow() { Duration::ZERO } else { since / SPARE_PARTS };
            let spared = spare.min(*wanted);
            *wanted -= spared;
            *owed += spared;
        }
        let mut laps = None;
        while run < owed && (*owed - *run > MOST_WAITING || is_idle()) {
            let laps = laps.get_or_insert_with(|| Laps::start(cpu));
            black_box((0..ROUNDS).fold(black_box(1), xorshift));
            let reading = laps.lap("the control loop");
            meters.control.record(reading);
            meters.control.add_time(reading);
            *run += reading;
        }
    });
}

fn xorshift(mut bits: u64, _round: u32) -> u64 {
    bits ^= bits << 13;
    bits ^= bits >> 7;
    bits ^ (bits << 17)
}
