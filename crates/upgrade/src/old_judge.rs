//! Runs the old release's replicas once more, with parties shut out and log time standing still.
//!
//! Stopped disks have different checkpoints, and only the old rules can apply the log since. So the old
//! binary must make the backup, and it has no switch for either condition. But its leader keeps dialling
//! its own port for parties, and stops the clock while that fails. So each replica is given a multicast
//! address for that port. Linux lets a TCP socket bind to one, and refuses every connection to it.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, bail};
use tollgate_devnet::{Node, Role, Supervisor};
use tollgate_wire::{Cluster, Founding, ReplicaId};

const POLL: Duration = Duration::from_millis(50);
/// A new leader has stopped its clock within this time.
const CLOCK_STOPS: Duration = Duration::from_secs(1);
/// A backup fails if the leader changes meanwhile.
const BACKUP_TRIES: u32 = 5;
const BACKUP: &str = "backup";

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
    pub fn start(
        binary: &Path,
        mut cluster: Cluster,
        replicas: &[Replica],
        work: &Path,
    ) -> anyhow::Result<Self> {
        let folder = work.join("closed");
        if folder.try_exists()? {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder)?;
        for (number, at) in (1..).zip(&mut cluster.replicas) {
            at.parties = on_host(&at.parties, Ipv4Addr::new(239, 255, 0, number).into())?;
        }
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
        cluster.write(&cluster_file)?;

        let binary = binary.display().to_string();
        let mut supervisor = Supervisor::new(work.join("logs"))?;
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
        let (folder, file) = (self.folder.display().to_string(), file.display().to_string());
        let argv = [&self.binary, "operator", "--dir", &folder, "backup", &file];
        let node = Node::new(BACKUP, Role::Judge, argv, self.folder.clone());
        for _ in 0..BACKUP_TRIES {
            self.supervisor.wait_ready(Duration::MAX)?;
            sleep(CLOCK_STOPS);
            self.supervisor.start(node.clone())?;
            if self.wait_for_backup()? {
                return Ok(());
            }
        }
        bail!("the old binary made no backup: {}", self.supervisor.last_words(BACKUP))
    }

    /// Keeps the replicas running until `is_done`.
    pub fn serve_until(&mut self, mut is_done: impl FnMut() -> bool) -> anyhow::Result<()> {
        while !is_done() {
            self.reap()?;
            sleep(POLL);
        }
        Ok(())
    }

    fn wait_for_backup(&mut self) -> anyhow::Result<bool> {
        loop {
            match self.reap()? {
                Some(has_succeeded) => return Ok(has_succeeded),
                None => sleep(POLL),
            }
        }
    }

    /// Fails if a replica has ended. If the backup has ended, says whether it has succeeded.
    fn reap(&mut self) -> anyhow::Result<Option<bool>> {
        let mut has_succeeded = None;
        for (name, status) in self.supervisor.reap() {
            if name != BACKUP {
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

fn on_host(address: &str, host: IpAddr) -> anyhow::Result<String> {
    let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
    Ok(SocketAddr::new(host, port.with_context(|| format!("{address} has no port"))?).to_string())
}
