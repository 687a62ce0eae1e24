//! A whole judge inside one process, for tests and benchmarks.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Builder;
use tollgate_protocol::{Economics, GameParams, Identity, Query};
use tollgate_wire::{Addresses, Cluster, Founding, Judge, REPLICAS, ReplicaSecrets};

use crate::{
    Config, Daemon, HistoryId, Listeners, Operator, OperatorRecord, Peers, Replica, ReplicaId,
    Role, Setup, Stopped,
};

const POLL: Duration = Duration::from_millis(10);
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(120);

/// Founds the judge of a new cluster whose five replicas are starting, as the first `operator wait` does.
pub fn found_judge(Founding { cluster, operator, replicas }: &Founding) -> io::Result<()> {
    let record = Mutex::new(OperatorRecord::NEW);
    let found = async {
        let operator = Operator {
            peers: Peers::dial_as(cluster, &replicas[0], operator)?,
            identity: operator.clone(),
            cluster: cluster.genesis.cluster,
            store: &record,
            clock_s: 0,
        };
        let id = HistoryId(u64::from_le_bytes(tollgate_wire::random()));
        Ok(tokio::time::timeout(FOUNDING_TIMEOUT, operator.begin_when_ready(id)).await?)
    };
    // The caller may be inside a runtime, where no other can be run.
    let run = || Builder::new_current_thread().enable_all().build()?.block_on(found);
    let outcome: io::Result<_> =
        std::thread::scope(|scope| scope.spawn(run).join().expect("founding does not panic"));
    outcome?.map(drop).map_err(io::Error::other)
}

/// Five real replicas on loopback, with TLS and fsync.
///
/// ```no_run
/// # use tollgate_protocol::{Economics, GameParams};
/// # async fn example(empty_directory: &std::path::Path) -> std::io::Result<()> {
/// let judge = tollgate_judge::LocalJudge::start(empty_directory, GameParams::default(), Economics::default())?;
/// judge.ready().await;
/// let (cluster, operator) = (judge.cluster(), judge.operator());
/// # Ok(()) }
/// ```
pub struct LocalJudge {
    daemons: Vec<Option<Daemon>>,
    /// Kept while a replica is down, so that nothing else takes its ports. To its callers it then
    /// looks like a machine that has lost power, not like a process that has died.
    listeners: Vec<Listeners>,
    founding: Founding,
    directory: PathBuf,
    log_retention_bytes: u64,
}

impl LocalJudge {
    /// Founds a cluster, writes its files into `directory` and starts its replicas there.
    pub fn start(directory: &Path, settings: GameParams, terms: Economics) -> io::Result<Self> {
        Self::start_with_retention(directory, settings, terms, Config::LOG_RETENTION_BYTES)
    }

    /// The same, with another [`Config::log_retention_bytes`].
    pub fn start_with_retention(
        directory: &Path,
        settings: GameParams,
        terms: Economics,
        log_retention_bytes: u64,
    ) -> io::Result<Self> {
        let any = || "127.0.0.1:0".to_owned();
        let anywhere = Addresses { parties: any(), peers: any(), http: any() };
        let listeners: Vec<_> =
            (0..REPLICAS).map(|_| Listeners::bind(&anywhere, None)).collect::<Result<_, _>>()?;
        let addresses = listeners.iter().map(Listeners::addresses).collect::<Result<_, _>>()?;
        let founding =
            tollgate_wire::found(addresses, settings, terms).map_err(io::Error::other)?;
        founding.write(directory).map_err(io::Error::other)?;
        let daemons = Vec::from_iter((0..REPLICAS).map(|_| None));
        let mut judge = Self {
            daemons,
            listeners,
            founding,
            directory: directory.to_owned(),
            log_retention_bytes,
        };
        (0..REPLICAS as ReplicaId)
            .try_for_each(|id| judge.restart(id))
            .map_err(io::Error::other)?;
        found_judge(&judge.founding)?;
        Ok(judge)
    }

    /// What a client needs.
    pub fn cluster(&self) -> &Cluster {
        &self.founding.cluster
    }

    /// The key that issues credits and registers models.
    pub fn operator(&self) -> &Identity {
        &self.founding.operator
    }

    /// One replica's key file.
    pub fn secrets(&self, id: ReplicaId) -> &ReplicaSecrets {
        &self.founding.replicas[id as usize]
    }

    /// One replica's data directory.
    pub fn data(&self, id: ReplicaId) -> PathBuf {
        self.directory.join(format!("judge-{id}"))
    }

    /// One replica, unless it is down.
    pub fn replica(&self, id: ReplicaId) -> Option<&Replica> {
        self.daemons[id as usize].as_ref().map(Daemon::replica)
    }

    /// Stops a replica without warning.
    pub fn stop(&mut self, id: ReplicaId) {
        self.daemons[id as usize] = None;
    }

    /// Starts a replica on whatever its data directory holds, stopping it first if need be.
    pub fn restart(&mut self, id: ReplicaId) -> Result<(), Stopped> {
        self.stop(id);
        let setup = Setup {
            directory: self.cluster().clone().into(),
            secrets: self.secrets(id).clone(),
            data: self.data(id),
            log_retention_bytes: self.log_retention_bytes,
            cache: None,
            time_checks: true,
            release_freed_memory: None,
        };
        let listeners = self.listeners[id as usize].try_clone();
        let listeners = listeners.map_err(|error| Stopped::Misconfigured(error.to_string()))?;
        self.daemons[id as usize] = Some(Daemon::start(setup, listeners)?);
        Ok(())
    }

    /// Waits until every replica that is up answers reads, and returns the leader.
    pub async fn ready(&self) -> ReplicaId {
        loop {
            let (mut leader, mut ready) = (None, true);
            for replica in self.daemons.iter().flatten().map(Daemon::replica) {
                ready = ready && replica.query(Query::Overview).await.is_ok();
                leader = leader.or((replica.status().role == Role::Leader).then_some(replica.id));
            }
            match leader {
                Some(leader) if ready => return leader,
                _ => tokio::time::sleep(POLL).await,
            }
        }
    }
}
