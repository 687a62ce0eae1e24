//! The pools, as threads.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, select_biased, unbounded};

use super::reserve::Reserve;
use super::strobe;
use crate::host::{Cpu, Job, Pool, ThreadTime};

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

#[derive(Clone)]
pub struct Queues {
    signatures: Sender<Job>,
    rules: Sender<Job>,
    disk: Sender<Job>,
    log: Sender<Job>,
    is_profiled: bool,
}

impl Threads {
    pub fn start(is_profiled: bool) -> io::Result<Self> {
        let (running, stopped) = unbounded();
        let (mut threads, mut waiting) = (vec![], vec![]);
        let mut pool =
            |name: &str, size: usize, reserve: Option<Reserve>| -> io::Result<Sender<Job>> {
                let (queue, jobs) = unbounded();
                for _ in 0..size {
                    let (jobs, stopped) = (jobs.clone(), stopped.clone());
                    let thread = thread::Builder::new().name(name.to_owned());
                    threads.push(thread.spawn(move || work(&jobs, &stopped, reserve))?);
                }
                waiting.push(jobs);
                Ok(queue)
            };
        let queues = Queues {
            signatures: pool("signatures", cores(), Some(Reserve::SMALL))?,
            rules: pool("rules", 1, Some(Reserve::LARGE))?,
            // Two, so that sending a snapshot never holds up a checkpoint.
            disk: pool("disk", 2, None)?,
            log: pool("log", 1, None)?,
            is_profiled,
        };
        Ok(Self { queues, running: Some(running), threads, waiting })
    }

    pub fn cpu(&self) -> Queues {
        self.queues.clone()
    }
}

fn work(jobs: &Receiver<Job>, stopped: &Receiver<()>, reserve: Option<Reserve>) {
    if let Some(reserve) = reserve {
        reserve.keep();
    }
    loop {
        let job = select_biased! {
            recv(stopped) -> _ => return,
            recv(jobs) -> job => job,
        };
        let Ok(job) = job else { return };
        // Before any job, since a check may be given the rest of a run of pages that it begins.
        Reserve::refill();
        job();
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
        let queue = match pool {
            Pool::Signatures => &self.signatures,
            Pool::Rules => &self.rules,
            Pool::Disk => &self.disk,
            Pool::Log => &self.log,
        };
        // Once the threads have stopped the job is dropped, which tells whoever waits for it.
        let _ = queue.send(job);
    }

    fn prepare_for_checks(&self) {
        Reserve::refill();
    }

    fn resolution(&self) -> Duration {
        Duration::from_micros(50)
    }

    fn is_profiled(&self) -> bool {
        self.is_profiled
    }

    fn thread_time(&self) -> ThreadTime {
        if self.is_profiled {
            strobe::thread_time()
        } else {
            ThreadTime { billed: strobe::billed(), strobes: None }
        }
    }
}
