//! A thread's clock, and its pulse: the kernel's profiling timer, with samples that hold nothing.

use std::cell::RefCell;
use std::io;
use std::sync::Once;
use std::time::Duration;

use perf_event::events::Software;
use perf_event::{Builder, Sampler};
use rustix::time::{ClockId, clock_gettime};

use crate::host::{PULSE, ThreadTime};

/// Room for 512 samples, so a lap that overflows it counts as over a hundred milliseconds.
const BUFFER_BYTES: usize = 4096;
/// `PERF_RECORD_THROTTLE`: the kernel has begun to leave samples out.
const THROTTLED: u32 = 5;

thread_local! {
    static OWN: RefCell<Option<Pulse>> = RefCell::new(Pulse::start().inspect_err(warn).ok());
}

/// What the calling thread has used.
pub fn thread_time() -> ThreadTime {
    let pulses = OWN.with_borrow_mut(|pulse| {
        let pulses = pulse.as_mut()?.count().inspect_err(warn).ok();
        pulse.take_if(|_| pulses.is_none());
        pulses
    });
    let time = clock_gettime(ClockId::ThreadCPUTime);
    ThreadTime { billed: Duration::new(time.tv_sec as u64, time.tv_nsec as u32), pulses }
}

struct Pulse {
    samples: Sampler,
    count: u64,
}

impl Pulse {
    /// The kernel must be sampled too: a slow system call or page fault is our doing.
    fn start() -> io::Result<Self> {
        let mut timer = Builder::new(Software::TASK_CLOCK);
        timer.sample_period(PULSE.as_nanos() as u64).include_kernel().enabled(true);
        Ok(Self { samples: timer.build()?.sampled(BUFFER_BYTES)?, count: 0 })
    }

    fn count(&mut self) -> io::Result<u64> {
        while let Some(record) = self.samples.next_record() {
            if record.ty() == THROTTLED {
                return Err(io::Error::other("kernel.perf_event_max_sample_rate is too low"));
            }
            self.count += 1;
        }
        Ok(self.count)
    }
}

fn warn(why: &io::Error) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::info!("no profiling timer ({why}); checks are billed for the host's stops too");
    });
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::io::Read;

    use super::*;

    /// Doubles `work` until the least of several tries is billed for well over the limit. A stop of
    /// the processor cannot then have made up the bill, for it would have had to strike every try.
    fn counts_as_slow(mut work: impl FnMut(usize)) -> bool {
        let mut time = |size| {
            let before = thread_time();
            work(size);
            let after = thread_time();
            (after.billed - before.billed, after.ran_since(before))
        };
        let mut rounds = (10..).map(|doublings| [1 << doublings; 8].map(&mut time));
        let long = rounds.find(|tries| tries.iter().all(|(billed, _)| *billed > 8 * PULSE));
        long.unwrap().iter().all(|(_, ran)| *ran > 4 * PULSE)
    }

    #[test]
    fn the_pulse_hides_no_work_of_the_threads_own() {
        assert!(counts_as_slow(|steps| (0..steps).for_each(|step| _ = black_box(step))));
    }

    #[test]
    fn the_pulse_hides_no_work_that_the_kernel_does_for_the_thread() {
        let (mut random, mut bytes) = (std::fs::File::open("/dev/urandom").unwrap(), vec![]);
        assert!(counts_as_slow(|length| {
            bytes.resize(length, 0);
            random.read_exact(&mut bytes).unwrap();
        }));
    }
}
