//! A replica's processor, on which every check takes simulated time.
//!
//! What a job costs is known only once it has run, from the work meter. So it runs as soon as its
//! thread is free, then keeps the thread and a core for that long, and only then hands over its
//! result. What it does on the side, such as publishing events, comes that much early.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tollgate_judge::Replica;
use tollgate_judge::host::{Cpu, Job, Pool};

use super::{Cores, Node, Processor, World};
use crate::scenario::JudgeMachine;

/// The meter's prices are for the worst case, which is about this many times the usual one.
const METER_MARGIN: u64 = 18;
/// What the meter leaves out, on a real machine: decoding and storing each byte of the log,
const LOG_BYTE_NS: u64 = 4;
/// and the way of a batch or a query to its thread.
const BATCH_NS: u64 = 16_000;
const QUERY_NS: u64 = 2000;

/// It belongs to one process, and must be made there.
pub struct WeakProcessor {
    machine: Arc<Machine>,
    signature_threads: Arc<Semaphore>,
    entry_threads: Arc<Semaphore>,
    rules_thread: Arc<Semaphore>,
    disks: Arc<Processor>,
}

struct Machine {
    world: Arc<World>,
    node: Node,
    cores: Cores,
    slowness: u32,
}

impl WeakProcessor {
    pub fn new(world: &Arc<World>, node: Node, machine: JudgeMachine) -> Arc<Self> {
        let JudgeMachine { cores, slowness } = machine;
        let machine = Machine { world: world.clone(), node, cores: Cores::new(cores), slowness };
        Arc::new(Self {
            machine: Arc::new(machine),
            signature_threads: Arc::new(Semaphore::new(cores.get())),
            entry_threads: Arc::new(Semaphore::new(cores.get())),
            rules_thread: Arc::new(Semaphore::new(1)),
            disks: Processor::new(world, node),
        })
    }
}

impl Machine {
    async fn run(&self, job: Box<dyn FnOnce() -> Job + Send>, overhead_ns: u64) {
        let (metered_ns, log_bytes) = (tollgate_meter::total_ns(), self.log_bytes());
        let hand_over = job();
        let checks_ns = (tollgate_meter::total_ns() - metered_ns) / METER_MARGIN;
        let log_ns = (self.log_bytes() - log_bytes) * LOG_BYTE_NS;
        let cost = Duration::from_nanos(overhead_ns + checks_ns + log_ns);
        self.cores.occupy(cost * self.slowness).await;
        hand_over();
    }

    fn log_bytes(&self) -> u64 {
        let replica = self.world.network.service::<Replica>(self.node);
        let mut readings = replica.into_iter().flat_map(|replica| replica.status().readings);
        readings.find(|it| it.name == "log_bytes").map_or(0, |it| it.value)
    }
}

impl Cpu for WeakProcessor {
    fn spawn(&self, pool: Pool, job: Job) {
        let job = || -> Job {
            job();
            Box::new(|| {})
        };
        self.spawn_with_result(pool, Box::new(job));
    }

    fn spawn_with_result(&self, pool: Pool, job: Box<dyn FnOnce() -> Job + Send>) {
        let (threads, overhead_ns) = match pool {
            Pool::Signatures => (self.signature_threads.clone(), BATCH_NS),
            Pool::Entries | Pool::Payloads => (self.entry_threads.clone(), BATCH_NS),
            Pool::Rules => (self.rules_thread.clone(), QUERY_NS),
            Pool::Disk | Pool::Log | Pool::Flush | Pool::Segments => {
                return self.disks.spawn_with_result(pool, job);
            }
        };
        let machine = self.machine.clone();
        tokio::spawn(async move {
            let _thread = threads.acquire().await;
            machine.run(job, overhead_ns).await;
        });
    }
}
