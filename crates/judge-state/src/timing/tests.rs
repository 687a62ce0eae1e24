use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::advance;
use tollgate_meter::{Unit, charge};

use super::*;
use crate::host::{Job, Pool};

const US: Duration = Duration::from_micros(1);

/// A thread's clock that moves only when it is told to.
#[derive(Default)]
struct Clock(Mutex<Duration>);

impl Cpu for Clock {
    fn spawn(&self, _: Pool, job: Job) {
        job();
    }

    fn thread_time(&self) -> Duration {
        *self.0.lock()
    }

    fn resolution(&self) -> Duration {
        50 * US
    }
}

impl Clock {
    async fn work(&self, us: u32) {
        *self.0.lock() += us * US;
        advance(us * US).await;
    }

    /// Reads a row, working for `us` and sleeping for `asleep_us`.
    fn read_disk(&self, us: u32, asleep_us: u32) {
        read_disk(Some(self), || {
            *self.0.lock() += us * US;
            // Time has moved once this has been polled.
            advance((us + asleep_us) * US).now_or_never()
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_reading_is_never_too_low_and_leaves_out_only_time_off_the_processor() {
    let clock = Clock::default();
    let mut laps = Laps::start(&clock);
    for us in [1, 20, 49, 2, 50, 3, 3, 1200, 1, 48, 990] {
        for preempted_us in [0, 5000] {
            clock.work(us).await;
            advance(preempted_us * US).await;
            let reading = laps.lap("a check");
            assert!((us * US..(us + 50) * US).contains(&reading), "{reading:?} for {us} us");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_disk_may_be_read_before_a_check_and_not_in_it() {
    let (clock, meters) = (Clock::default(), Arc::default());
    let mut stopwatch = Stopwatch::start(&clock, &meters, "a check");
    clock.read_disk(3000, 0);
    stopwatch.loaded();
    clock.work(7).await;
    stopwatch.checked();
    assert_eq!((meters.checks.summary().max_us, meters.longest_load_us.get()), (7, 3000));
    assert_eq!(meters.disk_reads_in_checks.get(), 0);

    stopwatch.loaded();
    clock.read_disk(2000, 0);
    stopwatch.checked();
    assert_eq!((meters.checks.summary().slow, meters.disk_reads_in_checks.get()), (1, 1));
}

#[tokio::test(start_paused = true)]
async fn slow_loading_counts_against_a_check_whether_or_not_it_also_reads_the_disk() {
    for reads in [0, 1, 3] {
        let (clock, meters) = (Clock::default(), Arc::default());
        let mut stopwatch = Stopwatch::start(&clock, &meters, "a check");
        (0..reads).for_each(|_| clock.read_disk(200, 30_000));
        clock.work(600).await;
        stopwatch.loaded();
        clock.work(500).await;
        stopwatch.checked();
        stopwatch.checked();
        let checks = meters.checks.summary();
        assert_eq!((checks.slow, checks.max_us), (1, 1100), "with {reads} reads");
    }
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_preempted_while_it_loads_is_not_billed_for_the_store() {
    let (clock, meters) = (Clock::default(), Arc::default());
    let mut stopwatch = Stopwatch::start(&clock, &meters, "a check");
    clock.read_disk(3000, 0);
    clock.work(200).await;
    advance(5000 * US).await;
    stopwatch.loaded();
    clock.work(100).await;
    stopwatch.checked();
    assert_eq!(stopwatch.total(), 300 * US);
}

#[test]
fn the_work_meter_counts_loading_too() {
    let (clock, meters) = (Clock::default(), Arc::default());
    let mut stopwatch = Stopwatch::start(&clock, &meters, "a check");
    read_disk(None, || ());
    charge(Unit::Row, 1000);
    stopwatch.loaded();
    stopwatch.checked();
    drop(stopwatch);
    assert!(meters.metered_check_us.get() > 1000);
}

/// Each reading of this clock is 10 us later than the last, and every lap takes one.
#[derive(Default)]
struct Ticking(Mutex<Duration>);

impl Cpu for Ticking {
    fn spawn(&self, _: Pool, job: Job) {
        job();
    }

    fn thread_time(&self) -> Duration {
        let mut time = self.0.lock();
        *time += 10 * US;
        *time
    }
}

#[tokio::test(start_paused = true)]
async fn the_control_gets_an_eighth_of_a_busy_threads_checks_and_all_of_a_quiet_ones() {
    let (cpu, meters) = (Ticking::default(), Arc::<Metrics>::default());
    let run_ms = |is_idle| {
        control::run(&cpu, || is_idle);
        meters.control.summary().total_us / 1000
    };
    control::owe(&meters, 8000 * US);
    assert_eq!(run_ms(false), 0);
    assert_eq!(run_ms(true), 1);
    advance(32_000 * US).await;
    assert_eq!(run_ms(true), 3);
    advance(Duration::from_secs(9)).await;
    assert_eq!(run_ms(true), 8);
    control::owe(&meters, Duration::from_secs(1));
    assert_eq!(run_ms(false), 8 + 25, "no more than 100 ms of the 125 may wait");
}

#[tokio::test(start_paused = true)]
async fn the_control_takes_no_spare_time_while_log_time_runs_slow() {
    let (cpu, meters) = (Ticking::default(), Arc::<Metrics>::default());
    control::owe(&meters, 8000 * US);
    for (log_ms, run_ms) in [(0, 1), (400, 1), (800, 1), (1800, 8)] {
        meters.pace.note(tollgate_protocol::LogTime(log_ms));
        control::run(&cpu, || true);
        assert_eq!(meters.control.summary().total_us / 1000, run_ms);
        advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_check_in_the_log_is_named_by_its_entry_and_its_place() {
    let (clock, meters) = (Clock::default(), Arc::default());
    let batch = async |readings_us: &[u32]| {
        let mut stopwatch = Stopwatch::start(&clock, &meters, "a check");
        for &us in readings_us {
            clock.work(us).await;
            stopwatch.checked();
        }
    };
    let applying = Applying::entry(7);
    batch(&[100, 1001]).await;
    batch(&[1000, 1500]).await;
    drop(applying);
    batch(&[2000]).await;
    assert_eq!(*meters.slow_checks.lock(), [(7, 3), (7, 1)]);
}

#[tokio::test(start_paused = true)]
async fn checks_that_are_not_timed_are_still_metered_and_held_to_reading_no_disk() {
    struct Untimed(Clock);
    impl Cpu for Untimed {
        fn spawn(&self, _: Pool, _: Job) {}

        fn times_checks(&self) -> bool {
            false
        }

        fn thread_time(&self) -> Duration {
            self.0.thread_time()
        }
    }
    let cpu = Untimed(Clock::default());
    let meters = Arc::<Metrics>::default();
    let mut stopwatch = Stopwatch::start(&cpu, &meters, "a test");
    charge(Unit::Signature, 3);
    cpu.0.read_disk(2000, 0);
    stopwatch.lap();
    assert_eq!(stopwatch.total(), 2000 * US, "checkpoints go by this");
    drop(stopwatch);
    control::run(&cpu, || panic!("the control loop is owed nothing"));
    assert!(meters.metered_check_us.get() > 1000);
    assert_eq!((meters.disk_reads_in_checks.get(), meters.checks.summary().count), (1, 0));
}
