//! A thread's clock, and its strobe: the kernel's profiling timer, whose samples say when they came
//! and what the kernel was doing.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Once;
use std::time::Duration;
use std::{io, mem};

use perf_event::events::Software;
use perf_event::{Builder, ReadFormat, SampleFlag, Sampler};
use rustix::time::{ClockId, clock_getres, clock_gettime};

use super::interrupts;
use crate::host::{STROBE, ThreadTime};

/// An interrupt is seldom over 20 us late unless the host has been in its way.
const SLACK: Duration = Duration::from_micros(50);
/// Room for 60 samples with deep stacks, so a lap that overflows it counts as 15 ms or more.
const BUFFER_BYTES: usize = 16 << 10;
/// `PERF_RECORD_LOST`: the buffer was full when some samples came.
const LOST: u32 = 2;
/// `PERF_RECORD_THROTTLE`: the kernel has begun to leave samples out.
const THROTTLE: u32 = 5;
/// `PERF_RECORD_SAMPLE`: the thread's clock, the depth of the kernel's stack, and that stack.
const SAMPLE: u32 = 9;

thread_local! {
    static OWN: RefCell<Option<Strobe>> = RefCell::new(Strobe::start().inspect_err(warn).ok());
}

/// What the calling thread has used.
pub fn thread_time() -> ThreadTime {
    let strobes = OWN.with_borrow_mut(|strobe| {
        let strobes = strobe.as_mut()?.count().inspect_err(warn).ok();
        strobe.take_if(|_| strobes.is_none());
        strobes
    });
    ThreadTime { billed: billed(), strobes }
}

/// The same by its clock alone, which starts no strobe.
pub fn billed() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

struct Strobe {
    samples: Sampler,
    /// For how long the thread had had a processor at the last sample. If that was lost, the next
    /// cannot be shown to be late.
    last: Duration,
    interrupts: &'static [Range<u64>],
    own: u64,
}

impl Strobe {
    /// The kernel must be sampled too: a slow system call or page fault is our doing.
    fn start() -> io::Result<Self> {
        if clock_getres(ClockId::Monotonic).tv_nsec > 1000 {
            return Err(io::Error::other("the kernel's timers are coarse"));
        }
        let mut timer = Builder::new(Software::TASK_CLOCK);
        timer.sample_period(STROBE.as_nanos() as u64).include_kernel().enabled(true);
        timer.sample(SampleFlag::READ | SampleFlag::CALLCHAIN);
        timer.read_format(ReadFormat::empty()).exclude_callchain_user(true);
        let interrupts = interrupts::code();
        let samples = timer.build()?.sampled(BUFFER_BYTES)?;
        Ok(Self { samples, last: Duration::ZERO, interrupts, own: 0 })
    }

    fn count(&mut self) -> io::Result<u64> {
        while let Some(record) = self.samples.next_record() {
            let bytes = record.to_contiguous();
            let (clock_ns, stack) = match (record.ty(), bytes.as_chunks().0) {
                (SAMPLE, [clock_ns, _depth, stack @ ..]) => (u64::from_ne_bytes(*clock_ns), stack),
                (THROTTLE, _) => return Err(io::Error::other("the kernel has throttled it")),
                (LOST, _) => {
                    self.last = Duration::MAX;
                    continue;
                }
                _ => continue,
            };
            let at = Duration::from_nanos(clock_ns);
            let is_late = at.saturating_sub(mem::replace(&mut self.last, at)) > STROBE + SLACK;
            let mut stack = stack.iter().map(|&call| u64::from_ne_bytes(call));
            let is_interrupt =
                stack.any(|call| self.interrupts.iter().any(|it| it.contains(&call)));
            self.own += u64::from(!is_late && !is_interrupt);
        }
        Ok(self.own)
    }
}

fn warn(why: &io::Error) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::info!("no profiling timer ({why}); checks are billed for interrupts too");
    });
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::io::Read;

    use super::*;

    /// Doubles `work` until every one of several tries is billed for twice the limit. The host may
    /// have been in the way of some, but not of most.
    fn counts_as_slow(mut work: impl FnMut(usize)) -> bool {
        let mut time = |size| {
            let before = thread_time();
            work(size);
            let after = thread_time();
            (after.billed - before.billed, after.ran_since(before))
        };
        let mut rounds = (10..).map(|doublings| [1 << doublings; 16].map(&mut time));
        let long = rounds.find(|tries| tries.iter().all(|(billed, _)| *billed > 8 * STROBE));
        long.unwrap().iter().filter(|(_, ran)| *ran > 4 * STROBE).count() > 8
    }

    #[test]
    fn the_strobe_hides_no_work_of_the_threads_own() {
        assert!(counts_as_slow(|steps| (0..steps).for_each(|step| _ = black_box(step))));
    }

    #[test]
    fn a_strobe_that_has_started_goes_on_round_its_buffer() {
        let has_strobe = Strobe::start().is_ok();
        let mut random = std::fs::File::open("/dev/urandom").unwrap();
        while thread_time().strobes.is_some_and(|strobes| strobes < 1000) {
            random.read_exact(&mut [0; 4096]).unwrap();
        }
        assert_eq!(thread_time().strobes.is_some(), has_strobe);
    }

    /// The thread need not have been checking anything while the buffer filled.
    #[test]
    fn samples_that_were_lost_do_not_make_the_next_one_late() {
        let Ok(mut strobe) = Strobe::start() else { return };
        let mut is_next_counted = || {
            let until = thread_time().billed + STROBE * (BUFFER_BYTES / 20) as u32;
            while thread_time().billed < until {}
            let (before, last) = (strobe.count().ok()?, strobe.last);
            while strobe.count().is_ok() && strobe.last == last {}
            Some(strobe.count().ok()? > before)
        };
        assert!((0..5).any(|_| is_next_counted() != Some(false)));
    }

    #[test]
    fn the_strobe_hides_no_work_that_the_kernel_does_for_the_thread() {
        let (mut random, mut bytes) = (std::fs::File::open("/dev/urandom").unwrap(), vec![]);
        assert!(counts_as_slow(|length| {
            bytes.resize(length, 0);
            random.read_exact(&mut bytes).unwrap();
        }));
    }
}
