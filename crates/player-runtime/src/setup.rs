//! What a player runtime is given to work with.

use std::fs;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use sysinfo::System;
use tokio::runtime::Handle;
use tollgate_client::{Listener, Party};
use tollgate_merkle::LEAF_BYTES;
use tollgate_model::{Engine, Model};
use tollgate_player::{Honest, Strategy, Trace};
use tollgate_protocol::{
    AnswerNo, By, Manifest, PartyKey, Refusal, Side, Status, Transaction, Transcript,
};

/// Where the system does not say.
const ASSUMED_MEMORY_BYTES: usize = 8 << 30;

/// A model with fewer weights reads a typical prompt in milliseconds, so by default it keeps no prefixes.
const SMALL_MODEL_BYTES: usize = 4 << 20;

/// To free fewer traces takes less time than to wake a thread for it.
const FREED_APART: usize = 4;

/// The machine's, or the container's or the service's if that has less.
static MEMORY_BYTES: LazyLock<usize> = LazyLock::new(|| {
    let Ok(mut system) = System::new() else { return ASSUMED_MEMORY_BYTES };
    system.refresh_memory();
    let bytes = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    let of_service = service_limit(|path| fs::read_to_string(path).ok());
    bytes.min(of_service.unwrap_or(u64::MAX)).try_into().unwrap_or(usize::MAX)
});

/// The least limit on the memory of this process's control group and of those above it, such as
/// systemd's `MemoryMax=` sets.
fn service_limit(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let groups = read(Path::new("/proc/self/cgroup"))?;
    let own = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let limit = |group| read(&Path::new("/sys/fs/cgroup").join(group).join("memory.max"));
    own.ancestors().filter_map(|group| limit(group)?.trim().parse().ok()).min()
}

/// A player runtime's model, means and audience.
#[derive(Clone)]
pub struct Setup {
    /// The one model that it plays on.
    pub manifest: Arc<Manifest>,
    /// How it plays.
    pub strategy: Arc<dyn Strategy>,
    /// The secret that decides when challengers replay a late server's answer, to defend it if it is right.
    /// With none, they never volunteer.
    pub lot: Option<[u8; 16]>,
    /// Where it computes.
    pub workers: Arc<dyn Workers>,
    /// The most workers' cores that one replay borrows while those are idle.
    pub threads_a_replay: usize,
    /// The most memory for traces that no worker has in hand.
    pub cache_bytes: usize,
    /// The memory for traces that workers have in hand. It may be overdrawn by two traces.
    pub hand_bytes: usize,
    /// How its transactions reach the client.
    pub courier: Arc<dyn Courier>,
    /// Hears how games end. It is called on the player runtime's own tasks, and must not block.
    pub notify: Arc<dyn Fn(Notice) + Send + Sync>,
}

impl Setup {
    /// Every core, a quarter of the memory to work in and a sixteenth for the cache, with nobody to
    /// notify. It needs a current runtime.
    pub fn new(manifest: Manifest, strategy: Arc<dyn Strategy>) -> Self {
        let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            manifest: Arc::new(manifest),
            strategy,
            lot: None,
            workers: Arc::new(Threads::new(cores)),
            threads_a_replay: 1,
            cache_bytes: *MEMORY_BYTES / 16,
            hand_bytes: *MEMORY_BYTES / 4,
            courier: Arc::new(Direct),
            notify: Arc::new(drop),
        }
    }

    /// Honest play on `engine`, with so many `workers`. Traces must fit both the engine's device and the
    /// host, which takes over if that fails.
    pub fn honest(manifest: Manifest, engine: &Engine, workers: NonZeroUsize) -> Self {
        Self {
            workers: Arc::new(Threads::new(workers)),
            threads_a_replay: engine.threads_a_replay(),
            cache_bytes: memory_bytes(engine) / 16,
            hand_bytes: memory_bytes(engine) / 4,
            ..Self::new(manifest, Arc::new(Honest(engine.clone())))
        }
    }

    /// The same, with a cache of `mib` mebibytes if that is given.
    pub fn with_cache(self, mib: Option<u32>) -> Self {
        Self { cache_bytes: mib.map_or(self.cache_bytes, |mib| (mib as usize) << 20), ..self }
    }

    /// How many workers are on moves whenever deadlines need them. Opponents can make every trace a
    /// whole context long, and a challenger's checks keep half of its workers.
    pub fn sure_workers(&self, side: Side) -> usize {
        let workers = self.workers.count().get();
        let workers = if side == Side::Challenger { workers.div_ceil(2) } else { workers };
        let traces = self.hand_positions() / u64::from(self.manifest.context);
        traces.clamp(1, workers as u64) as usize
    }

    /// Whether another check may begin, beside so many `checks` with so many `positions` in all.
    ///
    /// Whoever makes claims chooses their lengths, and a long run on every worker might not fit. And runs
    /// that begin together end together, too many for the cache to keep whole for their games. So where a
    /// few can use all the cores, no more are begun than half the cache would hold.
    pub fn has_room_to_check(&self, checks: usize, positions: u64) -> bool {
        let workers = self.workers.count().get();
        let leaves_cores_idle = checks * self.threads_a_replay < workers;
        let fits_cache = positions < self.positions_in(self.cache_bytes / 2);
        checks < workers && positions < self.hand_positions() && (leaves_cores_idle || fits_cache)
    }

    /// How many positions of traces fill [`Self::hand_bytes`].
    pub(crate) fn hand_positions(&self) -> u64 {
        self.positions_in(self.hand_bytes)
    }

    fn positions_in(&self, bytes: usize) -> u64 {
        (bytes / self.position_bytes()).max(1) as u64
    }

    /// A trace has half a row of the cache for each position. The other half is almost all zeros.
    pub fn position_bytes(&self) -> usize {
        let Manifest { image, context, .. } = *self.manifest;
        (LEAF_BYTES << image.depths.cache >> 1).div_ceil(context as usize)
    }
}

/// `engine` as a party uses it: its replays share so many `cores`, and it keeps prompts' prefixes in
/// `prefix_mib`, or else in half as much memory as its [cache](Setup::with_cache) has.
pub fn equip(
    engine: Engine,
    cores: NonZeroUsize,
    cache_mib: Option<u32>,
    prefix_mib: Option<u32>,
) -> Engine {
    let bytes = |mib: u32| (mib as usize) << 20;
    let cache_bytes = cache_mib.map_or(memory_bytes(&engine) / 16, bytes);
    let prefix_bytes =
        prefix_mib.map_or(if is_small(engine.model()) { 0 } else { cache_bytes / 2 }, bytes);
    engine.with_shared_cores(cores.get()).with_prefixes(prefix_bytes)
}

/// Whether `model` reads prompts so quickly that prefixes save it nothing.
pub fn is_small(model: &Model) -> bool {
    model.weights().bytes().len() < SMALL_MODEL_BYTES
}

/// The usual memory for a server's runs on sale. On a device that is what games, the cache and prefixes
/// leave of it, less a sixteenth. The host has other uses for its memory, and gives a quarter.
pub fn sales_bytes(engine: &Engine) -> usize {
    let others = memory_bytes(engine) / 32 * 11;
    engine.device_bytes().map_or(*MEMORY_BYTES / 4, |bytes| bytes - bytes / 16 - others)
}

fn memory_bytes(engine: &Engine) -> usize {
    engine.device_bytes().map_or(*MEMORY_BYTES, |bytes| bytes.min(*MEMORY_BYTES))
}

/// News of the games.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// An answer is final or overturned. This may be said twice, and of answers on which the
    /// parties had no game.
    Settled(AnswerNo, Status),
    /// One of the challengers has lost its game. This is not said if the feed skips it.
    Dismissed(AnswerNo, PartyKey, By),
    /// A lone challenger had a game on this answer when the player runtime started, so an earlier
    /// process may have moved in it. Or it challenges on that process's word. This is said before
    /// the player runtime moves.
    Inherited(AnswerNo),
    /// An auditor has replayed an answer, and is about to pass it or to challenge it.
    Audited {
        /// The answer.
        transcript: Arc<Transcript>,
        /// Whether it passes.
        is_right: bool,
    },
    /// The answer of a late server has been replayed.
    OrphanReplayed {
        /// The answer.
        answer: AnswerNo,
        /// If so, the first party is about to volunteer for it.
        is_right: bool,
    },
    /// The judge has taken the first party as a defender of a late server's answer.
    Enrolled(AnswerNo),
    /// One of the parties has lost a game as a defender. This is not said if the feed skips it.
    DefenceLost(AnswerNo, By),
    /// A transaction on an answer was refused for a reason that someone should know of.
    Refused(AnswerNo, PartyKey, Refusal),
}

/// Processors for work that is too long for an async task.
pub trait Workers: Send + Sync {
    /// How many jobs can run at once.
    fn count(&self) -> NonZeroUsize;

    /// Runs `job`, now or later.
    fn spawn(&self, job: Box<dyn FnOnce() + Send>);

    /// Frees `traces` soon, without waiting for a job to end.
    fn free(&self, traces: Vec<Box<dyn Trace>>) {
        drop(traces);
    }
}

/// The runtime's threads for blocking work.
pub struct Threads {
    runtime: Handle,
    count: NonZeroUsize,
}

impl Threads {
    /// `count` of the current runtime's.
    pub fn new(count: NonZeroUsize) -> Self {
        Self { runtime: Handle::current(), count }
    }
}

impl Workers for Threads {
    fn count(&self) -> NonZeroUsize {
        self.count
    }

    fn spawn(&self, job: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(job);
    }

    /// Freeing would take a quarter of the one task that all of a server's moves pass through.
    fn free(&self, traces: Vec<Box<dyn Trace>>) {
        if traces.len() >= FREED_APART {
            self.runtime.spawn_blocking(move || drop(traces));
        }
    }
}

/// The way from a player runtime to the client.
pub trait Courier: Send + Sync {
    /// Has `party` send `transactions`, and `listener` hear one outcome for each.
    fn send(&self, party: &Party, transactions: Vec<Transaction>, listener: &Arc<dyn Listener>);
}

struct Direct;

impl Courier for Direct {
    fn send(&self, party: &Party, transactions: Vec<Transaction>, listener: &Arc<dyn Listener>) {
        party.send(transactions, listener);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_on_a_service_or_on_a_group_above_it_counts() {
        let read = |path: &Path| match path.to_str()? {
            "/proc/self/cgroup" => Some("0::/system.slice/tollgate.slice/server.service\n".into()),
            "/sys/fs/cgroup/system.slice/memory.max" => Some("max\n".into()),
            "/sys/fs/cgroup/system.slice/tollgate.slice/memory.max" => Some("2000\n".into()),
            "/sys/fs/cgroup/system.slice/tollgate.slice/server.service/memory.max" => {
                Some("3000\n".into())
            }
            _ => None,
        };
        assert_eq!(service_limit(read), Some(2000));
    }
}
