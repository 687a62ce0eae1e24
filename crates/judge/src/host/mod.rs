//! All that a replica needs from the machine that it runs on.
//!
//! Above these traits nothing opens a file or a socket, starts a thread, draws a random number or
//! reads any clock but tokio's. A simulator can therefore run the real replica on one paused thread.

pub(crate) mod os;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use tokio::runtime::Handle;
use tollgate_protocol::GameParams;
use tollgate_segments::Store;
use tollgate_wire::Relocation;

pub use tollgate_judge_state::host::*;
pub use tollgate_segments::{Files, MemoryFiles};

use crate::halt::{Halt, Stopped};
use crate::proto::{Request, Response};
use crate::state::Machine;
use crate::{Boot, Config, ReplicaId};

/// One replica's machine.
#[derive(Clone)]
pub struct Host {
    /// Raft's log and vote.
    pub log: Arc<dyn LogDisk>,
    /// The rules' rows as of the last checkpoint.
    pub state: Arc<dyn StateDisk>,
    /// The files that hold claims' payloads.
    pub payloads: Arc<dyn Files>,
    /// The way to the other replicas.
    pub network: Arc<dyn Network>,
    /// Where work that would block a runtime is done.
    pub cpu: Arc<dyn Cpu>,
    /// Where Raft runs. Parties' requests must not, or a flood of them could delay heartbeats until
    /// a healthy leader was deposed.
    pub consensus: Handle,
    /// Drawn at random for each run.
    pub boot: Boot,
    /// Also drawn for each run, and never shown to anyone. The entropy of this replica's audit draws follows from it.
    pub draw_secret: [u8; 32],
    /// When this run began, by the wall clock. It only makes a first guess at which run is the later.
    pub started_us: u64,
    /// Reads the wall clock, which may have been set since. With none, it has run on evenly.
    pub wall_clock_s: Option<fn() -> u64>,
    /// This replica's latest relocation as this run began, if it has ever been replaced.
    pub relocation: Option<Relocation>,
}

impl Host {
    /// The state as of the last checkpoint. Blocks.
    pub(crate) fn open_machine(&self, config: &Config, halt: Halt) -> Result<Machine, Stopped> {
        let Self { log, state, cpu, .. } = self.clone();
        let local = LocalHost { log, state, cpu };
        let machine =
            Machine::open(&config.genesis, config.id, config.log_retention_bytes, local, halt)?;
        let salt = blake3::derive_key("tollgate 2 segment salt", &self.draw_secret);
        let salt = u64::from_le_bytes(*salt.first_chunk().expect("a key is longer")) ^ self.boot.0;
        // Tokens then stay on the disk for at most about twice as long as the rules keep them.
        let GameParams { challenge_window_ms, retention_ms, .. } = config.genesis.settings;
        let lifetime = Duration::from_millis(challenge_window_ms.saturating_add(retention_ms));
        let usual = tollgate_segments::Config::default();
        let segment_age = lifetime.clamp(usual.recent_age, usual.segment_age);
        let sizes = tollgate_segments::Config { salt, segment_age, ..usual };
        let store = Store::open(self.payloads.clone(), sizes, self.log.state().last.index);
        Ok(machine.with_payloads(store.map_err(|error| Stopped::disk(&error))?))
    }
}

/// Whom the transport knows to be at the other end of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// The process that is this replica now.
    Replica(ReplicaId),
    /// Any other holder of a replica's key file, as the operator is.
    Operator,
}

/// Reaches the other replicas.
pub trait Network: Send + Sync + 'static {
    /// Hands `requests` to the [`Replica::exchange`](crate::Replica::exchange) of `peer`, and
    /// returns what comes of that.
    ///
    /// Each direction keeps its order and may break off at any point. `requests` must be read no
    /// faster than the peer takes them: that is all that bounds a snapshot's memory.
    ///
    /// An error of the kind [`Unsupported`](io::ErrorKind::Unsupported) says that `peer` seems to run
    /// another release, and [`PermissionDenied`](io::ErrorKind::PermissionDenied) that it takes another
    /// process for this replica. [`AddrNotAvailable`](io::ErrorKind::AddrNotAvailable) says that it
    /// cannot call this replica back.
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>>;
}

/// Traffic that must not queue behind the other kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    /// Heartbeats, votes and other small questions.
    Control,
    /// Entries, and batches on their way to becoming entries.
    Log,
    /// Snapshots and refills.
    Bulk,
    /// Payloads that entries will soon need.
    Payloads,
}
