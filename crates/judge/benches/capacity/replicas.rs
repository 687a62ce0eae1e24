//! Five replicas, each a copy of this program on two cores of its own.

use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_judge::{Config, Daemon, Listeners, Setup};
use tollgate_protocol::{Economics, GameParams};
use tollgate_wire::{Addresses, Cluster, Founding, REPLICAS, ReplicaSecrets};

const CORES: usize = 2;
const POLL: Duration = Duration::from_millis(20);

/// Serves until the parent closes stdin.
pub fn be_replica(id: u64, directory: &Path) {
    let cluster = Cluster::read(&Founding::cluster_path(directory)).unwrap();
    let secrets = ReplicaSecrets::read(&Founding::replica_path(directory, id)).unwrap();
    let listeners = Listeners::bind(&cluster.replicas[id as usize], None).unwrap();
    let (data, log_retention_bytes) = (directory.join(id.to_string()), Config::LOG_RETENTION_BYTES);
    let setup = Setup {
        directory: cluster.into(),
        secrets,
        data,
        log_retention_bytes,
        cache: None,
        time_checks: std::env::var_os("TIME_CHECKS").is_some(),
        release_freed_memory: Some(tollgate_allocator::release_freed_memory),
    };
    let _daemon = Daemon::start(setup, listeners).unwrap();
    let _ = std::io::stdin().read(&mut [0]);
}

/// A process keeps to the cores of the thread that starts it.
pub fn on_cores_of<T>(id: usize, start: impl FnOnce() -> T) -> T {
    let (own, mut its) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CORES).for_each(|core| its.set(id * CORES + core));
    sched_setaffinity(None, &its).unwrap();
    let started = start();
    sched_setaffinity(None, &own).unwrap();
    started
}

pub fn leave_their_cores() {
    let mut cores = sched_getaffinity(None).unwrap();
    (0..REPLICAS * CORES).for_each(|core| cores.unset(core));
    sched_setaffinity(None, &cores).expect("there are cores left for the parties");
}

/// A new cluster on free ports, below those that outgoing connections take.
pub fn found() -> Founding {
    let mut free =
        (20_000 + std::process::id() % 500 * 20..).map(|port| format!("127.0.0.1:{port}"));
    let mut port = || free.find(|address| TcpListener::bind(address).is_ok()).unwrap();
    let addresses =
        (0..REPLICAS).map(|_| Addresses { parties: port(), peers: port(), http: port() });
    tollgate_wire::found(addresses.collect(), GameParams::default(), Economics::default()).unwrap()
}

pub struct Replicas {
    pub founding: Founding,
    children: Vec<Child>,
    directory: TempDir,
}

impl Replicas {
    pub fn start() -> Self {
        let (founding, directory) = (found(), TempDir::new().unwrap());
        founding.write(directory.path()).unwrap();
        let children = (0..REPLICAS).map(|id| spawn(id, directory.path())).collect();
        tollgate_judge::found_judge(&founding).unwrap();
        Self { founding, children, directory }
    }

    /// Replicas that somebody else runs, by the files of their founding.
    pub fn attach(directory: &Path) -> Self {
        let cluster = Cluster::read(&Founding::cluster_path(directory)).unwrap();
        let operator = tollgate_wire::read_key(&Founding::operator_path(directory)).unwrap();
        let founding = Founding { cluster, operator, replicas: vec![] };
        Self { founding, children: vec![], directory: TempDir::new().unwrap() }
    }

    /// Restarts replica `id`, or has somebody restart any follower, and says which it was.
    pub async fn strike(&mut self, id: usize, wipe: bool) -> usize {
        if !self.children.is_empty() {
            tokio::task::block_in_place(|| self.restart(id, wipe));
            return id;
        }
        println!("kill a follower, and start it on {} disk", if wipe { "an empty" } else { "its" });
        loop {
            let is_serving = join_all((0..REPLICAS).map(|id| self.is_serving(id))).await;
            match is_serving.iter().position(|is_serving| !is_serving) {
                Some(id) => return id,
                None => tokio::time::sleep(POLL).await,
            }
        }
    }

    pub fn signal(&self, id: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.children[id]), signal).unwrap();
    }

    pub fn restart(&mut self, id: usize, wipe: bool) {
        self.signal(id, Signal::KILL);
        self.children[id].wait().unwrap();
        if wipe {
            fs::remove_dir_all(self.directory.path().join(id.to_string())).unwrap();
        }
        self.children[id] = spawn(id, self.directory.path());
    }

    async fn get(&self, id: usize, path: &str) -> Option<String> {
        let address = &self.founding.cluster.replicas[id].http;
        let mut stream = tokio::net::TcpStream::connect(address).await.ok()?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await.ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await.ok()?;
        Some(response.split_once("\r\n\r\n")?.1.to_owned())
    }

    pub async fn json(&self, id: usize, path: &str) -> Option<Value> {
        serde_json::from_str(&self.get(id, path).await?).ok()
    }

    async fn status(&self, id: usize) -> Option<Value> {
        self.json(id, "/v1/status").await
    }

    /// All that the replicas have sent, to parties and to each other.
    pub async fn sent_bytes(&self) -> u64 {
        let statuses = join_all((0..REPLICAS).map(|id| self.status(id))).await;
        statuses.into_iter().map(|status| status.unwrap()["sent_bytes"].as_u64().unwrap()).sum()
    }

    /// The highest that any replica's gauge of this name reads.
    pub async fn highest(&self, gauge: &str) -> f64 {
        let read = |metrics: Option<String>| {
            metrics?.lines().find_map(|line| line.split_once(gauge)?.1.trim().parse().ok())
        };
        let metrics = join_all((0..REPLICAS).map(|id| self.get(id, "/metrics"))).await;
        metrics.into_iter().map(|metrics| read(metrics).unwrap()).fold(0.0, f64::max)
    }

    async fn is_serving(&self, id: usize) -> bool {
        self.status(id).await.is_some_and(|status| status["role"] != "rejoining")
    }

    pub async fn serving(&self, id: usize) {
        while !self.is_serving(id).await {
            tokio::time::sleep(POLL).await;
        }
    }

    /// Waits until replica `id` answers a read. One that has rejoined may still be far behind.
    pub async fn answering(&self, id: usize, path: &str) {
        while self.json(id, path).await.is_none_or(|reply| reply.get("error").is_some()) {
            tokio::time::sleep(POLL).await;
        }
    }

    pub async fn leader(&self) -> usize {
        loop {
            if let Some(leader) = self.status(0).await.and_then(|status| status["leader"].as_u64())
            {
                return leader as usize;
            }
        }
    }

    /// Each replica's process id, and the processor time that it has used.
    pub fn cpu(&self) -> Vec<(u32, Duration)> {
        let used = |child: &Child| {
            let stat = fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap();
            let ticks = stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap());
            (child.id(), Duration::from_millis(10 * ticks.sum::<u64>()))
        };
        self.children.iter().map(used).collect()
    }

    pub async fn print(&self, before: &[(u32, Duration)]) {
        for (id, (pid, cpu)) in self.cpu().into_iter().enumerate() {
            let cpu = if before[id].0 == pid { cpu - before[id].1 } else { cpu };
            let process = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
            let peak = process.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
            let peak_mib = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10;
            let status = self.status(id).await.unwrap();
            let shown = [
                "role",
                "term",
                "applied",
                "batches",
                "acts",
                "log_bytes",
                "checkpoints",
                "check_max_us",
            ];
            let shown = shown.map(|key| format!("{key} {}", status[key])).join(", ");
            println!("  replica {id}: cpu {cpu:.2?}, peak {peak_mib} MiB, {shown}");
        }
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        for child in &mut self.children {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

fn spawn(id: usize, directory: &Path) -> Child {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["replica", &id.to_string()]).arg(directory).stdin(Stdio::piped());
    on_cores_of(id, || command.spawn()).unwrap()
}
