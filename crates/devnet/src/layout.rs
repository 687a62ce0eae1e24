//! The directory of a local cluster.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use tollgate_protocol::{Economics, GameParams, Identity};
use tollgate_wire::{Addresses, Cluster, Founding, REPLICAS, new_identity, read_key, write_key};

use crate::{Node, Ports, Role, Supervisor};

/// A directory that holds a cluster's keys, its nodes' data and their logs. Only one process at a
/// time can run the cluster in it.
#[derive(Debug)]
pub struct Layout {
    dir: PathBuf,
    program: PathBuf,
    cluster: Cluster,
    _lock: File,
}

impl Layout {
    /// Where the [`Roster`](crate::Roster) of the cluster in `dir` is, while it runs.
    pub fn roster_path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    /// Where the key called `name` is, for the cluster in `dir`.
    pub fn key_path(dir: &Path, name: &str) -> PathBuf {
        dir.join(format!("{name}.key"))
    }

    /// Founds a cluster in `dir`, or takes up the one that is there, which keeps its own settings
    /// and terms. Either way its replicas get addresses from `ports`, and its nodes run `program`.
    pub fn open(
        dir: &Path,
        program: PathBuf,
        ports: &mut Ports,
        settings: GameParams,
        terms: Economics,
    ) -> anyhow::Result<Self> {
        Self::open_with(dir, program, ports, settings, terms, || Ok(()))
    }

    /// The same, but calls `before_founding` just before it writes a new cluster's files. No other
    /// process has the directory then.
    pub fn open_with(
        dir: &Path,
        program: PathBuf,
        ports: &mut Ports,
        settings: GameParams,
        terms: Economics,
        before_founding: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (dir, lock) = lock(dir)?;
        let mut address = || ports.take().map(|address| address.to_string());
        let replica =
            |_| Ok(Addresses { parties: address()?, peers: address()?, http: address()? });
        let replicas = (0..REPLICAS).map(replica).collect::<anyhow::Result<_>>()?;
        let path = Founding::cluster_path(&dir);
        let cluster = if path.exists() {
            let cluster = Cluster { replicas, ..Cluster::read(&path)? };
            cluster.write(&path)?;
            cluster
        } else {
            let founding = tollgate_wire::found(replicas, settings, terms)?;
            before_founding()?;
            founding.write(&dir)?;
            founding.cluster
        };
        Ok(Self { dir, program, cluster, _lock: lock })
    }

    /// The directory, as an absolute path.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// What its cluster file says.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The operator's identity.
    pub fn operator(&self) -> anyhow::Result<Identity> {
        Ok(read_key(&Founding::operator_path(&self.dir))?)
    }

    /// The identity called `name`, which is made the first time.
    pub fn identity(&self, name: &str) -> anyhow::Result<Identity> {
        let path = Self::key_path(&self.dir, name);
        if !path.exists() {
            write_key(&path, &new_identity())?;
        }
        Ok(read_key(&path)?)
    }

    /// Where the node called `name` keeps its state.
    pub fn data(&self, name: &str) -> PathBuf {
        self.dir.join("data").join(name)
    }

    /// The five replicas.
    pub fn judges(&self) -> Vec<Node> {
        let judge = |(replica, at): (usize, &Addresses)| {
            let name = Role::Judge.name(replica);
            let secrets = Founding::replica_path(&self.dir, replica as u64);
            self.command(Role::Judge, &name, &at.http)
                .flag("secrets", secrets.display())
                .flag("data", self.data(&name).display())
        };
        self.cluster.replicas.iter().enumerate().map(judge).collect()
    }

    /// Waits until the five replicas that `supervisor` has started serve. That is `tollgate operator wait`,
    /// so it founds a new cluster's judge, reopens a restored one, and fails if an old one's data is gone.
    pub fn wait_for_judge(
        &self,
        supervisor: &mut Supervisor,
        timeout: Duration,
    ) -> anyhow::Result<()> {
        let mut wait = Command::new(&self.program);
        wait.arg("operator").arg("--dir").arg(&self.dir);
        supervisor.run(
            "operator",
            wait.args(["wait", "--reopen", &format!("--timeout={}s", timeout.as_secs())]),
        )
    }

    /// The mirror, which serves its health, metrics and status at `http`.
    pub fn mirror(&self, http: SocketAddr) -> Node {
        let name = Role::Mirror.name(0);
        self.party(Role::Mirror, &name, http).flag("data", self.data(&name).display())
    }

    /// The explorer of that mirror, which serves its health and metrics at `http`.
    pub fn explorer(&self, http: SocketAddr) -> Node {
        let node = self.bare(Role::Explorer, "explorer", &http.to_string()).flag("http", http);
        node.flag("mirror", self.data(&Role::Mirror.name(0)).display())
    }

    /// A node that is no replica, and serves its health and metrics at `http`.
    pub fn party(&self, role: Role, name: &str, http: SocketAddr) -> Node {
        self.command(role, name, &http.to_string()).flag("http", http)
    }

    fn command(&self, role: Role, name: &str, http: &str) -> Node {
        self.bare(role, name, http).flag("cluster", Founding::cluster_path(&self.dir).display())
    }

    fn bare(&self, role: Role, name: &str, http: &str) -> Node {
        let argv = vec![self.program.display().to_string(), role.to_string()];
        let (data, http) = (self.data(name), format!("http://{http}"));
        Node { name: name.to_owned(), role, pid: 0, argv, data, http }
    }
}

fn lock(dir: &Path) -> anyhow::Result<(PathBuf, File)> {
    let open = || {
        fs::create_dir_all(dir)?;
        Ok::<_, std::io::Error>((dir.canonicalize()?, File::create(dir.join("lock"))?))
    };
    let (dir, lock) = open().with_context(|| format!("cannot write in {}", dir.display()))?;
    lock.try_lock().ok().with_context(|| {
        format!(
            "the cluster in {} is running already; stop it, or use another --dir",
            dir.display()
        )
    })?;
    Ok((dir, lock))
}
