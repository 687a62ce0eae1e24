//! Runs the old release's replicas once more, with parties shut out and log time standing still.
//!
//! Stopped disks have different checkpoints, and only the old rules can apply the log since. So the old
//! binary must make the backup, and it has no switch for either condition. But its leader keeps dialling
//! its own port for parties, and stops the clock while that fails. So each replica is given the loopback
//! network's broadcast address for that port. Linux lets a TCP socket bind to it, and refuses every
//! connection to it. The oldest release has no such probe, and its clock runs on.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tollgate_devnet::{Node, Role, Supervisor};
use tollgate_wire::{Addresses, Cluster, Founding, ReplicaId, shared_key};

const POLL: Duration = Duration::from_millis(50);
/// A new leader has stopped its clock within this time.
const CLOCK_STOPS: Duration = Duration::from_secs(1);
/// A backup fails if the leader changes meanwhile.
const BACKUP_TRIES: u32 = 5;
const OPERATOR: &str = "operator";
/// How the last release's replicas say that they wait for a salvage.
const TOO_FEW_WHOLE: &str = "fewer than three disks are whole";
const UNREACHABLE: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 255);

/// One replica on this machine.
#[derive(Clone)]
pub struct Replica {
    /// Its number.
    pub id: ReplicaId,
    /// Its key file.
    pub secrets: PathBuf,
    /// Its data directory.
    pub data: PathBuf,
    /// The interface to listen on, if that is not the host in the cluster file.
    pub bind: Option<IpAddr>,
}

/// The running replicas. They end with this value, or with this process.
pub struct OldJudge {
    supervisor: Supervisor,
    binary: String,
    /// Holds the altered cluster file, and links to the keys.
    folder: PathBuf,
}

impl OldJudge {
    /// Starts `replicas` of `cluster`. Their logs, and all else that they need, are kept in `work`.
    /// The old binary's commands use the `operator_key`, if they need one.
    pub fn start(
        binary: &Path,
        mut cluster: Cluster,
        replicas: &[Replica],
        operator_key: &Path,
        work: &Path,
    ) -> anyhow::Result<Self> {
        let folder = work.join("closed");
        if folder.try_exists()? {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder)?;
        symlink(std::path::absolute(operator_key)?, Founding::operator_path(&folder))?;
        close_to_parties(&mut cluster.replicas)?;
        for replica in replicas {
            // The old binary's own `--bind` would open the parties' port too.
            let (Some(host), at) = (replica.bind, &mut cluster.replicas[replica.id as usize])
            else {
                continue;
            };
            at.peers = on_host(&at.peers, host)?;
            at.http = on_host(&at.http, host)?;
        }
        let cluster_file = Founding::cluster_path(&folder);
        match replicas.iter().find(|it| shared_key::is_of_file(&it.secrets)) {
            Some(replica) => shared_key::write_cluster(&cluster, &replica.secrets, &cluster_file)?,
            None => cluster.write(&cluster_file)?,
        }

        let binary = binary.display().to_string();
        let mut supervisor = Supervisor::new(work.join("logs"))?;
        // They are the replica's usual settings, and `bind` is among them.
        supervisor.withhold_variables("TOLLGATE_JUDGE_");
        for Replica { id, secrets, data, .. } in replicas {
            symlink(std::path::absolute(secrets)?, Founding::replica_path(&folder, *id))?;
            let name = Role::Judge.name(*id as usize);
            let node = Node::new(&name, Role::Judge, [&binary, "judge"], data.clone())
                .flag("cluster", cluster_file.display())
                .flag("secrets", secrets.display())
                .flag("data", data.display());
            let http = format!("http://{}", cluster.replicas[*id as usize].http);
            supervisor.start(Node { http, ..node })?;
        }
        Ok(Self { supervisor, binary, folder })
    }

    /// Waits until the judge serves, and has the old binary save its backup as `file`.
    pub fn back_up(&mut self, file: &Path) -> anyhow::Result<()> {
        for _ in 0..BACKUP_TRIES {
            self.supervisor.wait_ready(Duration::MAX)?;
            sleep(CLOCK_STOPS);
            if self.operate(&["backup", &file.display().to_string()])? {
                return Ok(());
            }
        }
        bail!("the old binary made no backup: {}", self.supervisor.last_words(OPERATOR))
    }

    /// Waits until the judge serves, or says that it will not without a salvage. Returns which.
    pub fn needs_salvage(&mut self) -> anyhow::Result<bool> {
        self.supervisor.wait_ready_or(Duration::MAX, asks_for_salvage)?;
        Ok(self.supervisor.nodes().any(asks_for_salvage))
    }

    /// Has the judge go on from the longest log.
    pub fn salvage(&mut self) -> anyhow::Result<()> {
        let is_done = self.operate(&["salvage", "--accept-loss"])?;
        ensure!(is_done, "the salvage has failed: {}", self.supervisor.last_words(OPERATOR));
        Ok(())
    }

    /// Keeps the replicas running until `is_done`.
    pub fn serve_until(&mut self, mut is_done: impl FnMut() -> bool) -> anyhow::Result<()> {
        while !is_done() {
            self.reap()?;
            sleep(POLL);
        }
        Ok(())
    }

    /// Runs the old binary's `operator` command, and says whether it has succeeded.
    fn operate(&mut self, arguments: &[&str]) -> anyhow::Result<bool> {
        let folder = self.folder.display().to_string();
        let argv = [&self.binary, "operator", "--dir", &folder];
        let argv = argv.into_iter().chain(arguments.iter().copied());
        self.supervisor.start(Node::new(OPERATOR, Role::Judge, argv, self.folder.clone()))?;
        loop {
            match self.reap()? {
                Some(has_succeeded) => return Ok(has_succeeded),
                None => sleep(POLL),
            }
        }
    }

    /// Fails if a replica has ended. If an operator's command has ended, says whether it has succeeded.
    fn reap(&mut self) -> anyhow::Result<Option<bool>> {
        let mut has_succeeded = None;
        for (name, status) in self.supervisor.reap() {
            if name != OPERATOR {
                bail!("{name} ended ({status}): {}", self.supervisor.last_words(&name));
            }
            has_succeeded = Some(status.success());
        }
        Ok(has_succeeded)
    }
}

impl Drop for OldJudge {
    fn drop(&mut self) {
        // A leader that is asked to stop hands over first, and its successor might tick.
        for name in Vec::from_iter(self.supervisor.nodes().map(|node| node.name.clone())) {
            let _ = self.supervisor.kill(&name);
        }
    }
}

fn asks_for_salvage(replica: &Node) -> bool {
    let request = ureq::get(format!("{}/readyz", replica.http)).config().proxy(None);
    let request = request.http_status_as_error(false).timeout_global(Some(Duration::from_secs(1)));
    let reason = request.build().call().and_then(|mut reply| reply.body_mut().read_to_string());
    reason.is_ok_and(|reason| reason.contains(TOO_FEW_WHOLE))
}

/// Moves every parties' port to an address that nobody can dial. No two replicas may have one address,
/// so one that shares its port's number takes the next that is free. Every host makes the same choice.
fn close_to_parties(replicas: &mut [Addresses]) -> anyhow::Result<()> {
    let others = replicas.iter().flat_map(|at| [&at.peers, &at.http]);
    let mut taken = others.map(|address| port(address)).collect::<anyhow::Result<BTreeSet<_>>>()?;
    for at in replicas {
        let own = port(&at.parties)?;
        let free = (own..=u16::MAX).chain((1024..own).rev()).find(|&port| taken.insert(port));
        at.parties = SocketAddr::from((UNREACHABLE, free.context("no port is free")?)).to_string();
    }
    Ok(())
}

fn on_host(address: &str, host: IpAddr) -> anyhow::Result<String> {
    Ok(SocketAddr::new(host, port(address)?).to_string())
}

fn port(address: &str) -> anyhow::Result<u16> {
    let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
    port.with_context(|| format!("{address} has no port"))
}

#[test]
fn replicas_with_the_same_ports_get_different_closed_addresses_on_loopback() {
    let mut replicas = Vec::from_iter((0..5).map(|host| {
        let [parties, peers, http] = [8410, 8411, 8412].map(|port| format!("judge{host}:{port}"));
        Addresses { parties, peers, http }
    }));
    close_to_parties(&mut replicas).unwrap();
    let closed = [8410, 8413, 8414, 8415, 8416].map(|port| format!("127.255.255.255:{port}"));
    assert_eq!(Vec::from_iter(replicas.into_iter().map(|at| at.parties)), closed);
}
