//! The pools, as threads.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, UNIX_EPOCH};

use crossbeam_channel::{Receiver, Sender, select_biased, unbounded};
use rustix::time::{ClockId, clock_gettime};

use crate::host::{Cpu, Job, Pool};
use crate::reserve::Reserve;
use crate::timing::control;

/// The cores that this process may use. Past eight, the one thread that applies entries is the
/// limit, and more threads would only cost memory.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(8)
}

/// The threads of every pool. Dropping this stops them and discards the jobs still waiting.
pub struct Threads {
    queues: Queues,
    /// Nothing is ever sent: the threads stop when it is dropped.
    running: Option<Sender<()>>,
    threads: Vec<JoinHandle<()>>,
    waiting: Vec<Receiver<Job>>,
}

/// One for each set of threads.
#[derive(Clone)]
pub struct Queues {
    senders: Vec<Sender<Job>>,
    times_checks: bool,
}

impl Threads {
    /// Starts the threads of every pool. Those that [time checks](Cpu::times_checks) also keep a
    /// reserve of touched pages, so that a first touch is not billed to a check.
    pub fn start(times_checks: bool) -> io::Result<Self> {
        let (running, stopped) = unbounded();
        let pools = [
            ("checks", cores(), Some(Reserve::SMALL)),
            ("rules", 1, Some(Reserve::LARGE)),
            // Two, so that sending a snapshot never holds up a checkpoint.
            ("disk", 2, None),
            ("log", 1, None),
            ("flush", 1, None),
            // Two for parties' reads, and one each for upkeep, a refill and peers.
            ("segments", 5, None),
        ];
        let (senders, waiting): (Vec<_>, Vec<_>) = pools.iter().map(|_| unbounded()).unzip();
        let queues = Queues { senders, times_checks };
        let mut threads = vec![];
        for ((name, size, reserve), jobs) in pools.into_iter().zip(&waiting) {
            for _ in 0..size {
                let (cpu, jobs, stopped) = (queues.clone(), jobs.clone(), stopped.clone());
                let thread = thread::Builder::new().name(name.to_owned());
                threads.push(thread.spawn(move || work(&cpu, &jobs, &stopped, reserve))?);
            }
        }
        Ok(Self { queues, running: Some(running), threads, waiting })
    }

    /// The queues through which work reaches them.
    pub fn cpu(&self) -> Queues {
        self.queues.clone()
    }
}

fn work(cpu: &Queues, jobs: &Receiver<Job>, stopped: &Receiver<()>, reserve: Option<Reserve>) {
    if let Some(reserve) = reserve.filter(|_| cpu.times_checks) {
        reserve.keep();
    }
    let mut idle_since = Instant::now();
    loop {
        let job = select_biased! {
            recv(stopped) -> _ => return,
            recv(jobs) -> job => job,
        };
        let Ok(job) = job else { return };
        Reserve::handle_rest(idle_since.elapsed());
        // Before any job, since a check may be given the rest of a run of pages that it begins.
        Reserve::refill();
        job();
        idle_since = Instant::now();
        control::run(cpu, || jobs.is_empty());
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.running = None;
        for thread in self.threads.drain(..) {
            // A job that panicked has been reported already.
            let _ = thread.join();
        }
        // Waiting jobs hold the disks open, and the disks hold their locks.
        self.waiting.iter().flat_map(Receiver::try_iter).for_each(drop);
    }
}

impl Cpu for Queues {
    fn spawn(&self, pool: Pool, job: Job) {
        let threads = match pool {
            // Each kind has few and short jobs waiting, so they take turns by sharing a queue.
            Pool::Signatures | Pool::Entries | Pool::Payloads => 0,
            Pool::Rules => 1,
            Pool::Disk => 2,
            Pool::Log => 3,
            Pool::Flush => 4,
            Pool::Segments => 5,
        };
        // Once the threads have stopped the job is dropped, which tells whoever waits for it.
        let _ = self.senders[threads].send(job);
    }

    fn times_checks(&self) -> bool {
        self.times_checks
    }

    fn prepare_for_checks(&self) {
        Reserve::refill();
    }

    fn unix_time(&self) -> Option<Duration> {
        UNIX_EPOCH.elapsed().ok()
    }

    fn resolution(&self) -> Duration {
        Duration::from_micros(50)
    }

    #[cfg(target_os = "linux")]
    fn faults_and_switches(&self) -> (i64, i64) {
        use nix::sys::resource::{UsageWho, getrusage};
        getrusage(UsageWho::RUSAGE_THREAD).map_or((0, 0), |usage| {
            let faults = usage.minor_page_faults() + usage.major_page_faults();
            (faults, usage.voluntary_context_switches() + usage.involuntary_context_switches())
        })
    }

    fn thread_time(&self) -> Duration {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

#[test]
fn threads_time_their_checks_only_if_they_were_started_to() {
    for times_checks in [false, true] {
        let threads = Threads::start(times_checks).unwrap();
        let meters = std::sync::Arc::default();
        crate::timing::Stopwatch::start(&threads.cpu(), &meters, "a test").lap();
        assert_eq!(meters.checks.summary().count, u64::from(times_checks));
    }
}
