//! Readings of a thread's processor time that are cheap, and never too low.
//!
//! Wall time would count every preemption, and the thread's own clock takes a system call that costs
//! more than a pick. But a thread cannot use more time than passes. So a lap that is shorter than
//! [`Cpu::resolution`] reads as its wall time. A longer one reads as the thread's time since a moment
//! at most that long before it began.

use std::time::Duration;

use tokio::time::Instant;

use crate::host::Cpu;

pub struct Laps<'a> {
    cpu: &'a dyn Cpu,
    resolution: Duration,
    began_at: Instant,
    /// The thread's clock, and when it was read.
    used: Duration,
    used_at: Instant,
}

impl<'a> Laps<'a> {
    pub fn start(cpu: &'a dyn Cpu) -> Self {
        let (used, now) = (cpu.thread_time(), Instant::now());
        Self { cpu, resolution: cpu.resolution(), began_at: now, used, used_at: now }
    }

    /// Ends a lap and begins the next. Returns the reading.
    pub fn lap(&mut self) -> Duration {
        let used_before = self.used;
        let wall_time = self.skip();
        if wall_time < self.resolution { wall_time } else { self.used.saturating_sub(used_before) }
    }

    /// Begins the lap again. Returns the wall time that had passed.
    pub fn skip(&mut self) -> Duration {
        let now = Instant::now();
        if now - self.used_at >= self.resolution {
            (self.used, self.used_at) = (self.cpu.thread_time(), now);
        }
        now - std::mem::replace(&mut self.began_at, now)
    }
}
