//! A run's processes on this machine, and the harm that can be done to them.

mod cores;
mod launch;
mod relay;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;
use std::{fmt, fs, io};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio::process::Command;
use tollgate_devnet::{Layout, Node, Ports, Role, Supervisor};
use tollgate_model_import::ModelName;
use tollgate_protocol::{Economics, GameParams};
use tollgate_wire::{Cluster, Founding, REPLICAS, ReplicaId};

pub use self::cores::{Cores, Place};
pub use self::launch::launch;
use self::relay::Relays;
pub use self::relay::delay;
use crate::plan::Share;
use crate::workload::Harm;

const STARTUP_PATIENCE: Duration = Duration::from_secs(60);

/// One process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Replica(ReplicaId),
    Share(Share),
}

impl Host {
    pub fn replicas() -> impl Iterator<Item = Self> {
        (0..REPLICAS as ReplicaId).map(Self::Replica)
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Replica(replica) => f.write_str(&Role::Judge.name(*replica as usize)),
            Self::Share(share) => share.fmt(f),
        }
    }
}

/// Dropping it ends every process.
pub struct Site {
    supervisor: Supervisor,
    pub layout: Layout,
    /// Where the mirror serves its status.
    pub mirror: SocketAddr,
    program: PathBuf,
    ports: Ports,
    cores: Cores,
    places: BTreeMap<Share, Place>,
    relays: Relays,
    cuttable: BTreeSet<Host>,
    /// Faults may overlap, and a process is well again only when the last of them is over.
    harms: BTreeMap<Host, Vec<Harm>>,
    discarded_disks: u32,
}

impl Site {
    /// Founds a cluster in `dir`, and waits until its replicas and its mirror are ready.
    pub fn open(
        dir: &Path,
        settings: GameParams,
        cores: Cores,
        cuttable: BTreeSet<Host>,
        round_trip: Duration,
        time_checks: bool,
    ) -> Result<Self> {
        let is_used = Founding::cluster_path(dir).exists();
        ensure!(!is_used, "{} holds a cluster already; name an empty --dir", dir.display());
        let (program, mut ports) = (std::env::current_exe()?, Ports::starting_at(0)?);
        let layout =
            Layout::open(dir, program.clone(), &mut ports, settings, Economics::default())?;
        let supervisor = Supervisor::new(layout.dir().join("logs"))?;
        let mut site = Self {
            supervisor,
            layout,
            mirror: ports.take()?,
            program,
            ports,
            cores,
            places: BTreeMap::new(),
            relays: Relays::new(round_trip),
            cuttable,
            harms: BTreeMap::new(),
            discarded_disks: 0,
        };
        for (replica, mut node) in site.layout.judges().into_iter().enumerate() {
            let view = site.layout.dir().join(format!("{}.toml", node.name));
            site.view(Host::Replica(replica as ReplicaId))?.write(&view)?;
            node.change_flag("cluster", view.display());
            let node = node.switch("time-checks", time_checks);
            site.cores.lend(replica, || site.supervisor.start(node))?;
        }
        let mirror = site.layout.mirror(site.mirror);
        cores::lend_slice(Some(Place::NARROWEST), || site.supervisor.start(mirror))?;
        site.layout.wait_for_judge(&mut site.supervisor, STARTUP_PATIENCE)?;
        site.supervisor.wait_ready(STARTUP_PATIENCE)?;
        Ok(site)
    }

    /// The cluster as `host` is to reach it.
    pub fn view(&mut self, host: Host) -> io::Result<Cluster> {
        let mut cluster = self.layout.cluster().clone();
        for (replica, addresses) in Host::replicas().zip(&mut cluster.replicas) {
            let ends = [host, replica];
            let is_cuttable = ends.iter().any(|end| self.cuttable.contains(end));
            if host != replica && (is_cuttable || !self.relays.round_trip().is_zero()) {
                let address = match host {
                    Host::Replica(_) => &mut addresses.peers,
                    Host::Share(_) => &mut addresses.parties,
                };
                *address = self.relays.open(&ends, address.clone())?.to_string();
            }
        }
        Ok(cluster)
    }

    /// The cluster as the driver's own servers are to reach it: as distant as from any party, and never cut.
    pub fn distant_view(&mut self) -> Result<Cluster> {
        let mut cluster = self.layout.cluster().clone();
        let round_trip = self.relays.round_trip();
        if round_trip.is_zero() {
            return Ok(cluster);
        }
        for (replica, addresses) in cluster.replicas.iter_mut().enumerate() {
            let (name, listen) = (format!("relay-{replica}"), self.ports.take()?);
            let argv = [self.program.display().to_string(), "load-relay".to_owned()];
            let node = Node::new(&name, Role::Gateway, argv, self.layout.data(&name))
                .flag("listen", listen)
                .flag("to", &addresses.parties)
                .flag("round-trip", format!("{}us", round_trip.as_micros()));
            self.supervisor.start(node)?;
            addresses.parties = listen.to_string();
        }
        Ok(cluster)
    }

    /// Takes the distance away, and says what it was. A party may have 20 reads of answers under way, so at
    /// 150 ms it would take ten minutes to read back what a run has claimed in 40 s.
    pub fn end_delay(&mut self) -> Duration {
        let round_trip = self.relays.round_trip();
        self.relays.end_delay();
        round_trip
    }

    /// Starts a share, and returns the relay in front of its servers if it needs one. With a `place`, it
    /// gets only a slice of the cores.
    pub fn start(
        &mut self,
        share: Share,
        driver: SocketAddr,
        place: Option<Place>,
    ) -> Result<Option<SocketAddr>> {
        let (host, listen) = (Host::Share(share), self.ports.take()?);
        let node = launch::node(share, driver, listen, self.layout.data(&share.to_string()))?;
        self.places.extend(place.map(|place| (share, place)));
        cores::lend_slice(place, || self.supervisor.start(node))?;
        let relay = || self.relays.open(&[host], listen.to_string());
        Ok(self.cuttable.contains(&host).then(relay).transpose()?)
    }

    /// Starts an explorer, and returns where its pages are. It must come before the shares, which
    /// do not say when they are ready.
    pub fn start_explorer(&mut self, model: &ModelName) -> Result<SocketAddr> {
        let pages = self.ports.take()?;
        let node = self.layout.explorer(self.ports.take()?);
        self.supervisor.start(node.flag("model", model).flag("listen", pages))?;
        self.supervisor.wait_ready(STARTUP_PATIENCE)?;
        Ok(pages)
    }

    /// `tollgate operator` on this cluster, to which a subcommand is to be added.
    pub fn operator(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.arg("operator").arg("--dir").arg(self.layout.dir()).kill_on_drop(true);
        command
    }

    /// Copies a process's disk for a later [`Harm::Restore`]. Freezing it meanwhile gives just what
    /// a crash would have left.
    pub fn back_up(&mut self, host: Host) -> Result<()> {
        let name = host.to_string();
        self.supervisor.pause(&name)?;
        // A thread stops only once it is out of the kernel, and may move a file on the way.
        let copy = || copy_tree(&self.layout.data(&name), &self.backup(host));
        let copied =
            copy().or_else(|_| fs::remove_dir_all(self.backup(host)).and_then(|()| copy()));
        self.supervisor.resume(&name)?;
        copied.with_context(|| format!("cannot copy the disk of {name}"))
    }

    fn backup(&self, host: Host) -> PathBuf {
        self.layout.dir().join("backups").join(host.to_string())
    }

    pub fn is_harmed(&self, host: Host) -> bool {
        self.harms.get(&host).is_some_and(|harms| !harms.is_empty())
    }

    fn is_down(&self, host: Host) -> bool {
        self.harms.get(&host).is_some_and(|harms| harms.iter().any(|it| it.ends_the_process()))
    }

    pub fn harm(&mut self, host: Host, harm: Harm) -> Result<()> {
        let name = host.to_string();
        self.harms.entry(host).or_default().push(harm);
        match harm {
            Harm::Pause => self.supervisor.pause(&name)?,
            Harm::Cut => self.relays.set_cut(host, true),
            Harm::Kill | Harm::Wipe | Harm::Restore | Harm::Lose => self.supervisor.kill(&name)?,
            Harm::Transfer => bail!("a transfer is the operator's to make, and harms no process"),
        }
        let data = self.layout.data(&name);
        if harm.takes_the_disk() && data.exists() {
            // Deleting gigabytes now would slow the other replicas, whose disk this is too.
            self.discarded_disks += 1;
            fs::rename(&data, self.layout.data(&format!("discarded-{}", self.discarded_disks)))?;
        }
        if harm == Harm::Restore {
            copy_tree(&self.backup(host), &data)?;
        }
        Ok(())
    }

    pub fn heal(&mut self, host: Host, harm: Harm) -> Result<()> {
        let (name, was_down) = (host.to_string(), self.is_down(host));
        let harms = self.harms.entry(host).or_default();
        harms.remove(harms.iter().position(|it| *it == harm).context("it was not so harmed")?);
        let (is_paused, is_cut) = (harms.contains(&Harm::Pause), harms.contains(&Harm::Cut));
        self.relays.set_cut(host, is_cut);
        if was_down && !self.is_down(host) {
            let restart = || self.supervisor.restart(&name);
            match host {
                Host::Replica(replica) => self.cores.lend(replica as usize, restart)?,
                Host::Share(share) => cores::lend_slice(self.places.get(&share).copied(), restart)?,
            }
        }
        if is_paused { self.supervisor.pause(&name) } else { self.supervisor.resume(&name) }
    }

    pub fn has_pinned_replicas(&self) -> bool {
        self.cores.are_reserved()
    }

    /// Fails, with its last words, if a process has ended that no fault has killed.
    pub fn check_alive(&mut self) -> Result<()> {
        self.supervisor
            .reap()
            .pop()
            .map_or(Ok(()), |ended| Err(last_words(&self.supervisor, ended)))
    }
}

fn last_words(supervisor: &Supervisor, (name, status): (String, ExitStatus)) -> anyhow::Error {
    let log = fs::read_to_string(supervisor.log(&name)).unwrap_or_default();
    let lines = Vec::from_iter(log.lines());
    let last_words = &lines[lines.len().saturating_sub(4)..];
    anyhow!("{name} ended by itself ({status}): {}", last_words.join(" / "))
}

fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_tree(&entry.path(), &to)?;
        } else {
            fs::copy(entry.path(), to)?;
        }
    }
    Ok(())
}
