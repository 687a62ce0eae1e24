//! The three measures of a check, which may take 1 ms.
//!
//! 1. Its cost by the [work meter](tollgate_meter), which is the same on every replica.
//! 2. Whether it read the disk. It must not: one that lacks a row starts again once that is loaded.
//! 3. Its thread's clock. That sees what the meter cannot, such as page faults and the allocator. It
//!    also bills for interrupts, and for a host that stops the processor. So the same thread times a
//!    [`control`] loop too, which shows how often the machine does that to code that is not slow.
//!
//! The first two are always taken, and the third only [on request](Cpu::times_checks).
//! A replica only reports. No reading is left out or taken again.

pub mod control;
mod laps;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_protocol::Transaction;
use tollgate_rules::Observer;

use self::laps::Laps;
use crate::host::Cpu;
use crate::metrics::{CheckId, Metrics};

thread_local! {
    static DISK_READS: Cell<DiskReads> = const { Cell::new(DiskReads::NONE) };
    /// The check that the thread is making, while it applies an entry.
    static CHECK: Cell<Option<CheckId>> = const { Cell::new(None) };
}

/// How many slow checks a replica remembers.
const SLOW_CHECKS: usize = 64;

/// Until it is dropped, the calling thread's checks are those of one entry.
pub struct Applying(());

impl Applying {
    /// Marks this thread as applying entry `index`, until the result is dropped.
    pub fn entry(index: u64) -> Self {
        CHECK.set(Some((index, 0)));
        Self(())
    }
}

impl Drop for Applying {
    fn drop(&mut self) {
        CHECK.set(None);
    }
}

/// How often a thread has asked the disk for a row, and the wall time and processor time that it took.
#[derive(Clone, Copy)]
struct DiskReads {
    count: u64,
    time: Duration,
    used: Duration,
}

impl DiskReads {
    const NONE: Self = Self { count: 0, time: Duration::ZERO, used: Duration::ZERO };
}

/// Calls `read`, which asks the disk for rows that may or may not be in a cache there. Its processor
/// time is read only by a `cpu` that times checks.
pub fn read_disk<T>(cpu: Option<&dyn Cpu>, read: impl FnOnce() -> T) -> T {
    let thread_time =
        || cpu.filter(|it| it.times_checks()).map_or(Duration::ZERO, Cpu::thread_time);
    let began_at = Instant::now();
    let used_before = thread_time();
    let rows = read();
    let used = thread_time().saturating_sub(used_before);
    let time = began_at.elapsed();
    DISK_READS.with(|reads| {
        reads.update(|it| DiskReads {
            count: it.count + 1,
            time: it.time + time,
            used: it.used + used,
        });
    });
    rows
}

/// What to call a check of `transaction` by the rules.
pub fn subject(transaction: &Transaction) -> &'static str {
    match transaction {
        Transaction::Claim(_) => "a piece of a claim",
        Transaction::Challenge { .. }
        | Transaction::ChallengeMany { .. }
        | Transaction::ChallengeAgain { .. } => "a challenge",
        Transaction::Move(_) => "a move",
        Transaction::StandBy { .. } | Transaction::Defend { .. } => "a volunteer's enrolment",
        Transaction::Prove { .. } => "a step proof",
        Transaction::Contradict(_) => "a contradiction",
        Transaction::Stake { .. }
        | Transaction::Unstake { .. }
        | Transaction::Raise { .. }
        | Transaction::Declare { .. }
        | Transaction::DeclareLeastMove { .. }
        | Transaction::Offer { .. }
        | Transaction::Confine { .. }
        | Transaction::Process { .. }
        | Transaction::NameStandby { .. } => "a change to an account",
        Transaction::Deposit(_)
        | Transaction::Transfer(_)
        | Transaction::Redeem { .. }
        | Transaction::Reburn { .. } => "a payment",
        Transaction::Publish { .. } => "a publication",
        Transaction::Pass { .. } => "a pass",
        Transaction::Seat { .. } | Transaction::SuspendSeat { .. } => "a change of seat",
        Transaction::Report { .. } => "a seat's report",
        Transaction::Issue { .. }
        | Transaction::Register(_)
        | Transaction::Amend { .. }
        | Transaction::Permit { .. }
        | Transaction::Admit { .. }
        | Transaction::MakePublic
        | Transaction::Decide { .. }
        | Transaction::Prune { .. } => "an act of the operator's",
    }
}

/// Measures a series of checks on one thread. Each begins where the one before ended.
pub struct Stopwatch<'a> {
    /// What is being checked, for the log.
    pub subject: &'static str,
    meters: &'a Arc<Metrics>,
    cpu: &'a dyn Cpu,
    /// None if only the whole series is timed, from when the thread's clock read `started`.
    laps: Option<Laps<'a>>,
    started: Duration,
    work: Meter,
    /// This thread's totals when the check began.
    disk_reads: DiskReads,
    dearest_ns: u64,
    total: Duration,
    /// Its total, once it has been stopped. To read the thread's clock again would take a system call.
    stopped: Option<Duration>,
}

impl<'a> Stopwatch<'a> {
    /// Starts to time checks on this thread, under the name `subject`.
    pub fn start(cpu: &'a dyn Cpu, meters: &'a Arc<Metrics>, subject: &'static str) -> Self {
        let laps = cpu.times_checks().then(|| Laps::start(cpu));
        Self {
            subject,
            meters,
            cpu,
            started: if laps.is_some() { Duration::ZERO } else { cpu.thread_time() },
            laps,
            work: Meter::start(),
            disk_reads: DISK_READS.get(),
            dearest_ns: 0,
            total: Duration::ZERO,
            stopped: None,
        }
    }

    /// A check has ended.
    #[inline]
    pub fn lap(&mut self) {
        if self.laps.is_some() {
            self.record_lap();
        }
        self.dearest_ns = self.dearest_ns.max(self.work.lap());
        if self.has_read_disk() {
            self.meters.disk_reads_in_checks.add(self.take_disk_reads().count);
        }
    }

    fn record_lap(&mut self) {
        let Some(laps) = &mut self.laps else { return };
        let reading = laps.lap(self.subject);
        self.meters.checks.record(reading);
        if let Some(check @ (index, place)) = CHECK.get() {
            CHECK.set(Some((index, place + 1)));
            if reading > Duration::from_nanos(LIMIT_NS) {
                let mut slow_checks = self.meters.slow_checks.lock();
                slow_checks.push_front(check);
                slow_checks.truncate(SLOW_CHECKS);
            }
        }
        self.total += reading;
    }

    /// Stops, and gives the processor time of its checks.
    pub fn stop(mut self) -> Duration {
        let total = self.total();
        self.stopped = Some(total);
        total
    }

    fn total(&self) -> Duration {
        match self.laps {
            Some(_) => self.total,
            None => self.cpu.thread_time().saturating_sub(self.started),
        }
    }

    #[inline]
    fn has_read_disk(&self) -> bool {
        DISK_READS.with(|reads| reads.get().count) != self.disk_reads.count
    }

    fn take_disk_reads(&mut self) -> DiskReads {
        let now = DISK_READS.get();
        let before = std::mem::replace(&mut self.disk_reads, now);
        DiskReads {
            count: now.count - before.count,
            time: now.time - before.time,
            used: now.used - before.used,
        }
    }
}

impl Observer for Stopwatch<'_> {
    /// Only the calls to the disk are left out of the reading. The rest of loading, such as decoding
    /// the rows and the attempts that missed them, counts towards the check.
    fn loaded(&mut self) {
        if let DiskReads { count: count @ 1.., time, used } = self.take_disk_reads() {
            self.meters.rows_loaded.add(count);
            let held_up = self.laps.as_mut().map_or(time, |laps| laps.leave_out(time, used));
            self.meters.longest_load_us.raise(held_up.as_micros() as u64);
        }
    }

    #[inline]
    fn checked(&mut self) {
        self.lap();
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        self.meters.metered_check_us.raise(self.dearest_ns.div_ceil(1000));
        self.meters.checks.add_time(self.stopped.unwrap_or_else(|| self.total()));
        if self.laps.is_some() {
            control::owe(self.meters, self.total);
        }
    }
}
