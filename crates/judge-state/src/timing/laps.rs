//! Readings of a thread's processor time that are cheap, and never too low.
//!
//! Wall time would count every preemption, and the thread's own clock takes a system call that costs
//! more than a pick. But a thread cannot use more time than passes. So a lap that is shorter than
//! [`Cpu::resolution`] reads as its wall time. A longer one reads as the thread's time since a moment
//! at most that long before it began.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_meter::LIMIT_NS;

use crate::host::Cpu;

pub struct Laps<'a> {
    cpu: &'a dyn Cpu,
    resolution: Duration,
    began_at: Instant,
    /// The thread's clock, and when it was read.
    used: Duration,
    used_at: Instant,
    /// The reading of this lap before the last [`leave_out`](Self::leave_out).
    carried: Duration,
    /// As of the first lap. To ask at each would take another system call.
    faults_and_switches: (i64, i64),
}

impl<'a> Laps<'a> {
    pub fn start(cpu: &'a dyn Cpu) -> Self {
        let faults_and_switches = cpu.faults_and_switches();
        let (used, now) = (cpu.thread_time(), Instant::now());
        Self {
            cpu,
            resolution: cpu.resolution(),
            began_at: now,
            used,
            used_at: now,
            carried: Duration::ZERO,
            faults_and_switches,
        }
    }

    /// Ends a lap of `what` and begins the next. Returns the reading, and logs one that is over 1 ms.
    pub fn lap(&mut self, what: &str) -> Duration {
        let (reading, wall_time) = self.read();
        let reading = reading + std::mem::take(&mut self.carried);
        if reading > Duration::from_nanos(LIMIT_NS) {
            let (before, now) = (self.faults_and_switches, self.cpu.faults_and_switches());
            let (faults, switches) = (now.0 - before.0, now.1 - before.1);
            tracing::warn!(
                "{what} was billed {reading:.1?} in {wall_time:.1?} of wall time; \
                 its batch has had {faults} page faults and {switches} context switches"
            );
            self.skip();
        }
        reading
    }

    /// Leaves `away`, a part of this lap's wall time so far, out of its reading. The thread's clock
    /// gained `used` in that part. Returns the wall time so far.
    ///
    /// The thread may have been off the processor in either part, so each clock bounds the rest.
    pub fn leave_out(&mut self, away: Duration, used: Duration) -> Duration {
        let (reading, wall_time) = self.read();
        self.carried += reading.saturating_sub(used).min(wall_time.saturating_sub(away));
        wall_time
    }

    /// The reading and the wall time since they were last taken.
    fn read(&mut self) -> (Duration, Duration) {
        let used_before = self.used;
        let wall_time = self.skip();
        let is_short = wall_time < self.resolution;
        (if is_short { wall_time } else { self.used.saturating_sub(used_before) }, wall_time)
    }

    /// Begins the lap again. Returns the wall time that had passed.
    fn skip(&mut self) -> Duration {
        let now = Instant::now();
        if now - self.used_at >= self.resolution {
            (self.used, self.used_at) = (self.cpu.thread_time(), now);
        }
        now - std::mem::replace(&mut self.began_at, now)
    }
}
