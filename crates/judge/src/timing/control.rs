//! A loop of fixed arithmetic, timed as checks are and on the same thread.
//!
//! A lap takes some microseconds and touches no memory, so a long reading of one is the machine's
//! doing. A thread runs laps in proportion to its time in checks, so both meet the same conditions.

use std::cell::RefCell;
use std::hint::black_box;
use std::sync::Arc;
use std::time::Duration;

use super::laps::Laps;
use crate::host::Cpu;
use crate::meters::Meters;

/// Checks get this many seconds for each of the control's. With fewer, the control would see more of a
/// host's rare stops, and would take more from a replica's capacity.
const CHECKS_PER_CONTROL: u32 = 8;
/// Laps wait for the thread to have no job, unless more than this is owed.
const MOST_OWED: Duration = Duration::from_millis(100);
/// About 10 us, which is as long as a lap delays the next job.
const ROUNDS: u32 = 5000;

struct Debt {
    meters: Arc<Meters>,
    owed: Duration,
    run: Duration,
}

thread_local! {
    static DEBT: RefCell<Option<Debt>> = const { RefCell::new(None) };
}

/// The calling thread has spent `time` on checks.
pub(super) fn owe(meters: &Arc<Meters>, time: Duration) {
    DEBT.with_borrow_mut(|debt| {
        let none = || Debt { meters: meters.clone(), owed: Duration::ZERO, run: Duration::ZERO };
        debt.get_or_insert_with(none).owed += time / CHECKS_PER_CONTROL;
    });
}

/// Runs the laps that the calling thread owes, while it `is_idle`. The thread must serve one replica.
pub fn run(cpu: &dyn Cpu, is_idle: impl Fn() -> bool) {
    DEBT.with_borrow_mut(|debt| {
        let Some(Debt { meters, owed, run }) = debt else { return };
        let mut laps = None;
        while *run < *owed && (*owed - *run > MOST_OWED || is_idle()) {
            let laps = laps.get_or_insert_with(|| Laps::start(cpu));
            black_box((0..ROUNDS).fold(black_box(1), xorshift));
            let reading = laps.lap();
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
