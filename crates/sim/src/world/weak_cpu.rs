//! A replica's processor, on which every check takes simulated time.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tollgate_advocate::Workers;
use tollgate_judge::Replica;
use tollgate_judge::host::{Cpu, Job, Pool};

use super::{Cores, Node, Processor, World};
use crate::scenario::JudgeMachine;

pub struct WeakProcessor {
    world: Arc<World>,
    node: Node,
    slowness: u32,
    cores: Cores,
    signature_threads: Arc<Semaphore>,
    rules_thread: Arc<Semaphore>,
    disks: Arc<Processor>,
}

impl WeakProcessor {
    pub fn new(world: &Arc<World>, node: Node, machine: JudgeMachine) -> Arc<Self> {
        let cores = Cores::new(machine.cores);
        Arc::new(Self {
            world: world.clone(),
            node,
            slowness: machine.slowness,
            signature_threads: Arc::new(Semaphore::new(cores.count().get())),
            rules_thread: Arc::new(Semaphore::new(1)),
            cores,
            disks: Processor::new(world, node),
        })
    }
}

fn used_ns(world: &World, node: Node) -> u64 {
    let Some(replica) = world.network.service::<Replica>(node) else { return 0 };
    let cost = |it: tollgate_judge::Reading| match it.name {
        "acts" => 800 * it.value,
        "log_bytes" => 4 * it.value,
        _ => 0,
    };
    replica.status().readings.into_iter().map(cost).sum()
}

impl Cpu for WeakProcessor {
    fn spawn(&self, pool: Pool, job: Job) {
        let (threads, flat_ns) = match pool {
            Pool::Signatures => (self.signature_threads.clone(), 40_000),
            Pool::Rules => (self.rules_thread.clone(), 2_000),
            Pool::Disk | Pool::Log => return Cpu::spawn(&*self.disks, pool, job),
        };
        let (world, node, cores, slowness) =
            (self.world.clone(), self.node, self.cores.clone(), self.slowness);
        tokio::spawn(async move {
            let _thread = threads.acquire().await;
            let before = used_ns(&world, node);
            job();
            let ns = flat_ns + used_ns(&world, node) - before;
            cores.occupy(Duration::from_nanos(ns) * slowness).await;
        });
    }
}
