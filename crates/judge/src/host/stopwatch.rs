//! How long checks take.
//!
//! A thread's clock goes on while the kernel serves the machine's interrupts, and while the host of
//! a virtual machine has stopped the processor. Either can take over a millisecond. So a profiled
//! thread also has a *strobe*, a timer that interrupts it after every [`STROBE`] on that clock. A
//! period is left out if its strobe finds the kernel serving an interrupt, or if it comes late, which
//! means that the processor was not there to take it. All else counts: our code, the allocator's,
//! system calls and page faults.

use std::time::Duration;

use tokio::time::Instant;

use super::Cpu;
use crate::meters::Meters;

/// A quarter of what a check may take. Work of over a millisecond spans four strobes, and an ordinary
/// check one or two.
pub const STROBE: Duration = Duration::from_micros(250);

/// What a thread has used so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTime {
    /// Its processor clock.
    pub billed: Duration,
    /// The strobes that found it at its own work. Without a strobe, the whole bill counts.
    pub strobes: Option<u64>,
}

impl ThreadTime {
    fn billed_since(self, earlier: Self) -> Duration {
        self.billed.saturating_sub(earlier.billed)
    }

    /// How long the thread has run since `earlier`, with the periods at both ends rounded up.
    pub(crate) fn ran_since(self, earlier: Self) -> Duration {
        let strobes = self.strobes.zip(earlier.strobes).map(|(now, then)| (now - then) as u32);
        self.billed_since(earlier)
            .min(strobes.map_or(Duration::MAX, |strobes| STROBE * (strobes + 1)))
    }
}

/// Times a series of checks.
///
/// Wall time would count every preemption, and reading the thread's own clock is a system call that
/// costs more than a pick does. So that clock is read only once [`Cpu::resolution`] of wall time
/// has passed, and the result is too high by at most as much.
pub(crate) struct Stopwatch<'a> {
    cpu: &'a dyn Cpu,
    meters: &'a Meters,
    read_at: Instant,
    reading: ThreadTime,
    longest: Duration,
}

impl<'a> Stopwatch<'a> {
    pub fn start(cpu: &'a dyn Cpu, meters: &'a Meters) -> Self {
        Self {
            cpu,
            meters,
            read_at: Instant::now(),
            reading: cpu.thread_time(),
            longest: Duration::ZERO,
        }
    }

    /// A check has ended.
    pub fn lap(&mut self) {
        if let Some(earlier) = self.read() {
            let billed = self.reading.billed_since(earlier);
            self.longest = self.longest.max(billed);
            self.meters.longest_reading_us.raise(billed.as_micros() as u64);
            if self.cpu.is_profiled() {
                self.meters
                    .slowest_check_us
                    .raise(self.reading.ran_since(earlier).as_micros() as u64);
            }
        }
    }

    /// The longest lap, by the clock alone.
    pub fn longest(&self) -> Duration {
        self.longest
    }

    /// Leaves out the time since the last lap, which was not spent on a check.
    pub fn skip(&mut self) {
        self.read();
    }

    /// Takes a reading if one is due, and gives back the one before.
    fn read(&mut self) -> Option<ThreadTime> {
        let now = Instant::now();
        (now - self.read_at >= self.cpu.resolution()).then(|| {
            self.read_at = now;
            std::mem::replace(&mut self.reading, self.cpu.thread_time())
        })
    }
}
