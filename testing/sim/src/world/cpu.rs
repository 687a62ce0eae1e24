//! Threads for long work, as tasks that wait a while and then do it in no time.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use tollgate_judge::host::{Cpu, Job, Pool};
use tollgate_player_runtime::Workers;

use super::{Node, World};

/// A node's processors. It belongs to one process, and must be made there.
pub struct Processor {
    world: Arc<World>,
    node: Node,
    cores: NonZeroUsize,
    rules: mpsc::UnboundedSender<(u64, Job)>,
    /// When the disk will have done the reads of payloads that it has been given.
    reads_end_at: Arc<Mutex<Instant>>,
}

impl Processor {
    pub fn new(world: &Arc<World>, node: Node) -> Arc<Self> {
        let (rules, mut jobs) = mpsc::unbounded_channel();
        let watched = world.clone();
        tokio::spawn(async move {
            while let Some((delay_ms, job)) = jobs.recv().await {
                while watched.conditions.lock()[node].are_rules_stalled {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                run_after(delay_ms, job).await;
            }
        });
        let cores = NonZeroUsize::MIN.saturating_add(world.rng.choose(&[0, 1, 3]));
        let reads_end_at = Arc::new(Mutex::new(Instant::now()));
        Arc::new(Self { world: world.clone(), node, cores, rules, reads_end_at })
    }

    fn delay_ms(&self) -> u64 {
        let (rng, health) = (&self.world.rng, self.world.conditions.lock()[self.node]);
        u64::from(rng.one_in(8)) + rng.within(0..=health.cpu_delay_ms)
    }
}

async fn run_after(delay_ms: u64, job: Job) {
    if delay_ms > 0 {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
    }
    job();
}

impl Cpu for Processor {
    fn spawn_with_result(&self, pool: Pool, job: Box<dyn FnOnce() -> Job + Send>) {
        let read_ms = self.world.conditions.lock()[self.node].token_read_ms;
        if pool != Pool::Segments || read_ms == 0 {
            return Cpu::spawn(self, pool, Box::new(|| job()()));
        }
        let files = self.world.disks[self.node.index()].lock().payloads.0.clone();
        let reads_end_at = self.reads_end_at.clone();
        let read_slowly = move || {
            let reads_before = files.payload_reads();
            let hand_over = job();
            let took = Duration::from_millis(read_ms * (files.payload_reads() - reads_before));
            if took.is_zero() {
                return hand_over();
            }
            let mut end = reads_end_at.lock();
            *end = Instant::now().max(*end) + took;
            tokio::spawn(sleep_until(*end).map(|()| hand_over()));
        };
        Cpu::spawn(self, pool, Box::new(read_slowly));
    }

    fn spawn(&self, pool: Pool, job: Job) {
        let (delay_ms, world) = (self.delay_ms(), &self.world);
        match pool {
            Pool::Rules => drop(self.rules.send((delay_ms, job))),
            Pool::Signatures if world.conditions.lock()[self.node].are_signatures_stalled => {
                let (world, node) = (world.clone(), self.node);
                tokio::spawn(async move {
                    while world.conditions.lock()[node].are_signatures_stalled {
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                    job();
                });
            }
            // A signature is a small part of what an entry takes.
            Pool::Signatures | Pool::Entries | Pool::Payloads => {
                drop(tokio::spawn(run_after(delay_ms / 64, job)))
            }
            Pool::Disk | Pool::Log | Pool::Flush | Pool::Segments => {
                let (world, node) = (world.clone(), self.node);
                let flush_ms = match pool {
                    Pool::Disk | Pool::Flush => world.flush_ms(node),
                    _ => world.access_ms(node),
                };
                tokio::spawn(async move {
                    world.wait_while_disk_hangs(node).await;
                    let is_stalled = || match pool {
                        Pool::Segments => world.conditions.lock()[node].are_segments_stalled,
                        Pool::Flush => world.conditions.lock()[node].is_flush_hung,
                        _ => false,
                    };
                    while is_stalled() {
                        tokio::time::sleep(Duration::from_millis(50)).await;
                    }
                    run_after(flush_ms, job).await;
                });
            }
        }
    }
}

impl Workers for Processor {
    fn count(&self) -> NonZeroUsize {
        self.cores
    }

    fn spawn(&self, job: Job) {
        tokio::spawn(run_after(self.delay_ms() + self.world.rng.within(0..=30), job));
    }
}
