//! The upgrade of all the data directories on one machine.
//!
//! Nothing is changed for good until every directory has been held against the backup. All are then
//! sealed, and only then converted. A backup on which a seal rests is never replaced.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, anyhow, bail, ensure};
use serde::Serialize;
use tollgate_devnet::{Ports, Role};
use tollgate_evidence::earlier_receipts;
use tollgate_judge_state::store::FORMAT as DIRECTORY_FORMAT;
use tollgate_protocol::REPLICAS;
use tollgate_rules::FORMAT;
use tollgate_wire::{Addresses, Cluster, Founding, ReplicaId};

use crate::cluster_file::ClusterFile;
use crate::conversion::{Conversion, unsettled};
use crate::directory::{
    DataDirectory, OLDEST_FORMAT, Stage, UNDO_WAS_CUT_SHORT, lock, unless_missing,
};
use crate::mirror::OldMirror;
use crate::old_judge::{OldJudge, Replica};
use crate::old_log::OldLog;
use crate::old_market::OldMarket;
use crate::{receipts, replica};

/// The replica whose host takes the backup. If two hosts took one each, the judge would split.
const TAKER: ReplicaId = 0;
/// The data directory's format since which only the operator may take a backup.
const OPERATORS_BACKUPS_FORMAT: u32 = 8;
const BACKUP: &str = "judge.backup";
const SCRATCH: &str = "scratch-disk";
const TOO_FEW_WHOLE: &str = "fewer than three disks are whole. A copy counts as lost, since it may \
    be of any age. Nothing has been converted. Upgrade the originals if you can. For a copy of a local \
    market, add --accept-loss, which gives up whatever only the originals hold. A judge on five hosts \
    needs the old program's `operator salvage` first";

/// What there is to upgrade on this machine.
pub struct Upgrade {
    cluster: Cluster,
    /// The directory of a local market, or else the one data directory.
    home: PathBuf,
    is_local_market: bool,
    /// Holds the backup, unless that is named, and the old binary's logs.
    work: PathBuf,
    replicas: Vec<Replica>,
    /// The data directories of those replicas, and of any mirrors.
    directories: Vec<DataDirectory>,
    operator_key: PathBuf,
    /// Whether the old judge may be salvaged.
    accepts_loss: bool,
    closes_windows: bool,
    /// Whether a mirror may do without a backup.
    begins_archive: bool,
    _lock: File,
    _ports: Option<Ports>,
}

/// What an upgrade has done.
#[derive(Serialize)]
pub struct Report {
    /// None for a mirror that has been given no backup, and will take a snapshot from the judge.
    pub backup: Option<Converted>,
    /// Where the old files of each converted directory are now.
    pub old_files: Vec<PathBuf>,
}

/// The backup that an upgrade has converted.
#[derive(Serialize)]
pub struct Converted {
    /// Where it is.
    pub file: PathBuf,
    /// Its last entry.
    pub index: u64,
    /// The version of the rules that wrote it.
    pub old_rules: u32,
    /// The hash with which the new chain begins. It is the same on every host.
    pub chain: String,
    /// For how long log time stands still once the judge serves.
    pub grace_ms: u64,
    /// The list with which `tollgate verify` checks receipts from before the upgrade.
    pub receipts: PathBuf,
}

impl Upgrade {
    /// The five replicas and the mirror of the market that `tollgate up` has left in `dir`.
    pub fn of_local_market(dir: &Path) -> anyhow::Result<Self> {
        let mut cluster = ClusterFile { dir }.read()?;
        let market_lock = File::create(dir.join("lock"))?;
        lock(&market_lock).ok().with_context(|| {
            format!("the market in {} is running, or being upgraded; stop it", dir.display())
        })?;
        // Others may have taken its ports since it stopped.
        let mut ports = Ports::starting_at(0)?;
        let mut address = || ports.take().map(|address| address.to_string());
        for at in &mut cluster.replicas {
            *at = Addresses { parties: address()?, peers: address()?, http: address()? };
        }
        let data = |role: Role, index| dir.join("data").join(role.name(index));
        let replicas = Vec::from_iter((0..REPLICAS).map(|index| Replica {
            id: index as ReplicaId,
            secrets: Founding::replica_path(dir, index as ReplicaId),
            data: data(Role::Judge, index),
            bind: None,
        }));
        let paths =
            [data(Role::Mirror, 0)].into_iter().chain(replicas.iter().map(|it| it.data.clone()));
        Ok(Self {
            cluster,
            home: dir.to_owned(),
            is_local_market: true,
            work: work_folder(dir),
            directories: paths.map(|path| DataDirectory { path }).collect(),
            replicas,
            operator_key: Founding::operator_path(dir),
            accepts_loss: false,
            closes_windows: false,
            begins_archive: false,
            _lock: market_lock,
            _ports: Some(ports),
        })
    }

    /// One data directory of a judge that runs on several hosts. It is a mirror's unless `replica` is given.
    /// The cluster file is in `dir`.
    pub fn of_host(dir: &Path, data: &Path, replica: Option<Replica>) -> anyhow::Result<Self> {
        ensure!(
            !ClusterFile { dir }.is_old(),
            "cluster.toml has no key for each replica yet. Run `tollgate upgrade --dir DIR` on the \
             operator's directory, and give every host the new file"
        );
        let in_data = || format!("cannot upgrade {}", data.display());
        let data_lock = File::open(data).with_context(in_data)?;
        lock(&data_lock).ok().context("another upgrade is running on it").with_context(in_data)?;
        let remembered =
            tollgate_wire::Directory::open(&Founding::cluster_path(dir), [data.into()]);
        Ok(Self {
            cluster: remembered?.cluster(),
            home: data.to_owned(),
            is_local_market: false,
            work: work_folder(data),
            replicas: replica.into_iter().collect(),
            directories: vec![DataDirectory { path: data.to_owned() }],
            operator_key: Founding::operator_path(dir),
            accepts_loss: false,
            closes_windows: false,
            begins_archive: false,
            _lock: data_lock,
            _ports: None,
        })
    }

    /// Goes on from the longest log if too few disks are whole, as in a copy of a market.
    pub fn accept_loss(self) -> Self {
        Self { accepts_loss: true, ..self }
    }

    /// Takes the operator's key from this file, and not from the one beside the cluster file.
    pub fn with_operator_key(self, operator_key: PathBuf) -> Self {
        Self { operator_key, ..self }
    }

    /// Pays for the oldest release's pending answers, though their windows are open.
    pub fn close_windows(self) -> Self {
        Self { closes_windows: true, ..self }
    }

    /// Lets a mirror do without a backup. Its archive is set apart, and it begins a new one.
    #[must_use]
    pub fn new_archive(self) -> Self {
        Self { begins_archive: true, ..self }
    }

    /// Does the upgrade, or the rest of one that was cut short. Returns none if nothing is left to do.
    ///
    /// If the `backup` is not yet there, the replicas are run on `old_binary` until it is.
    pub fn run(
        &self,
        old_binary: Option<&Path>,
        backup: Option<&Path>,
    ) -> anyhow::Result<Option<Report>> {
        let stages = self.directories.iter().map(|data| about(data, data.stage()));
        let stages = stages.collect::<anyhow::Result<Vec<_>>>()?;
        let is_begun = stages.iter().any(|it| matches!(it, Stage::Sealed { .. } | Stage::Current));
        // The old judge needs all five replicas to start, even one that has lost its disk.
        let is_blank_replica = old_binary.is_some() && self.is_blank_replica()?;
        let old_binary =
            old_binary.filter(|_| is_blank_replica || !is_begun && !self.replicas.is_empty());
        let due = self.due()?;
        if due.is_empty() && !is_blank_replica {
            self.upgrade_cluster_file()?;
            return Ok(None);
        }
        for data in &due {
            about(data, self.check(data, self.begins_archive && backup.is_none()))?;
        }

        if let ([mirror], [], None) = (&due[..], &self.replicas[..], backup) {
            ensure!(
                self.begins_archive,
                "a mirror needs the judge's backup, to show that the judge still has what its archive \
                 holds. Name that with --backup, or else add --new-archive"
            );
            let _lock = about(mirror, mirror.lock_old_state())?;
            about(mirror, mirror.seal("no-backup").and_then(|()| self.convert(mirror, None)))?;
            return Ok(Some(Report { backup: None, old_files: vec![mirror.old_files()] }));
        }

        let backup = backup.map_or_else(|| self.work.join(BACKUP), Path::to_owned);
        let conversion = self.obtain_backup(&backup, old_binary, &due)?;
        self.remove_scratch()?;
        // The old release founds a judge by itself on five empty directories.
        ensure!(
            conversion.has_served()?,
            "the judge in {} has never served, as if all five data directories had been empty. Nothing \
             has been converted. Check --data and its volume on every host, and remove that file. A \
             cluster that has never been used needs no upgrade: make a new one",
            backup.display()
        );

        let due = self.due()?;
        // No old replica or mirror may run between the last look at its log and its seal.
        let locks = due.iter().map(|data| about(data, data.lock_old_state()));
        let _locks = locks.collect::<anyhow::Result<Vec<_>>>()?;
        if let Some(loss) = self.find_loss(&due, &conversion)? {
            bail!(
                "{loss}, and {} is only of {}. Nothing has been converted. {}",
                backup.display(),
                conversion.position(),
                self.advice_on_loss()
            );
        }
        self.check_enough_are_whole(&due, &conversion)?;
        let chain = conversion.head().log.to_string();
        due.iter().try_for_each(|data| about(data, data.seal(&chain[..16])))?;
        self.upgrade_cluster_file()?;
        let receipts = receipts::list(&conversion, self.cluster.genesis.cluster, &self.home)?;
        due.iter().try_for_each(|data| about(data, self.convert(data, Some(&conversion))))?;
        let converted = Converted {
            file: backup,
            index: conversion.position().index,
            old_rules: conversion.old_rules,
            chain,
            grace_ms: conversion.grace_ms(),
            receipts,
        };
        let old_files = due.iter().map(|data| data.old_files()).collect();
        Ok(Some(Report { backup: Some(converted), old_files }))
    }

    /// Puts the old files back, unless the new release has run on. Returns the directories that it changed.
    pub fn undo(&self) -> anyhow::Result<Vec<PathBuf>> {
        let mut due = vec![];
        // The replicas come first, since their refusal says the most.
        for data in self.directories.iter().rev() {
            if !matches!(about_undo(data, data.stage())?, Stage::Unused | Stage::Old { .. }) {
                let lock = about_undo(data, data.lock_old_state())?;
                due.push((data, about_undo(data, self.check_undo(data))?, lock));
            }
        }
        for &(data, format, _) in &due {
            let mirror = OldMirror { data: &data.path, format };
            let is_replaced = |name: &str| match self.is_replica(data) {
                true => replica::is_replaced(name),
                false => mirror.is_replaced(name),
            };
            about_undo(data, data.undo(is_replaced))?;
        }
        if self.is_local_market && self.is_of_oldest_release() {
            ClusterFile { dir: &self.home }.undo()?;
        }
        // The next upgrade must take a backup of its own, and make a list of its own. But a judge whose
        // receipts need no list cannot outdate one, and may have had one from its own upgrade.
        let outdates_list = |data: &DataDirectory| matches!(data.stage(), Ok(Stage::Old { format }) if format < receipts::CERTIFIED_FORMAT);
        if self.directories.iter().any(outdates_list)
            && self.home.join(earlier_receipts::FILE).try_exists()?
        {
            fs::remove_file(self.home.join(earlier_receipts::FILE))?;
        }
        if self.work.join(BACKUP).try_exists()? {
            fs::rename(self.work.join(BACKUP), self.work.join("undone.backup"))?;
        }
        Ok(due.iter().map(|(data, ..)| data.path.clone()).collect())
    }

    fn upgrade_cluster_file(&self) -> anyhow::Result<()> {
        if self.is_local_market {
            ClusterFile { dir: &self.home }.upgrade()?;
        }
        Ok(())
    }

    fn is_of_oldest_release(&self) -> bool {
        let oldest = Stage::Old { format: OLDEST_FORMAT };
        self.directories.iter().any(|data| data.stage().is_ok_and(|stage| stage == oldest))
    }

    /// What the oldest release must yet do before its `backup` can be converted, if anything.
    fn find_unsettled(&self, backup: &Path) -> anyhow::Result<Option<String>> {
        let Some(left) = unsettled(backup, &self.cluster.genesis)? else { return Ok(None) };
        if left.disputes > 0 {
            return Ok(Some(format!(
                "answers in dispute: {}. Only the old release's parties can play those games",
                left.disputes
            )));
        }
        Ok((left.pending > 0 && !self.closes_windows).then(|| {
            format!(
                "pending answers: {}. Only the old release's watchers can check those. Their \
                 windows must close first, unless --close-windows pays for them as they are",
                left.pending
            )
        }))
    }

    /// Runs the oldest release's local market until nothing is [unsettled](Self::find_unsettled).
    fn play_out(&self, old_binary: &Path) -> anyhow::Result<()> {
        eprintln!(
            "running the old market once more, closed to buyers, to end its games and windows"
        );
        let mut told = None;
        OldMarket::start(old_binary, &self.home, &self.work)?.play_until(|backup| {
            let left = self.find_unsettled(backup)?;
            if let Some(why) = left.as_ref().filter(|_| left != told) {
                eprintln!("waiting for {why}");
            }
            told = left;
            Ok(told.is_none())
        })?;
        self.directories.iter().try_for_each(|data| about(data, data.lock_old_state().map(drop)))
    }

    /// Fails if `data` may hold anything that its old files lack. Returns their format.
    fn check_undo(&self, data: &DataDirectory) -> anyhow::Result<u32> {
        let format = data.old_format()?;
        if data.stage()? != Stage::Current {
            return Ok(format);
        }
        if self.is_replica(data) {
            replica::check(&data.path)?;
            replica::check_is_as_written(&data.path)?;
        } else {
            OldMirror { data: &data.path, format: DIRECTORY_FORMAT }
                .check_has_followed_nothing()?;
        }
        Ok(format)
    }

    /// What to do if a directory holds more than the backup.
    fn advice_on_loss(&self) -> &'static str {
        if self.replicas.is_empty() {
            "Name the file that the replicas have converted. If this is that file, as when the old \
             mirror has run beside the new judge, give --new-archive in its place"
        } else {
            "Use the file that this upgrade has taken, on the host of replica 0. If the old judge has \
             run since then, run `tollgate upgrade --undo` on every host, and begin again. If \
             this replica was far behind, and all four others are converted, empty its directory instead"
        }
    }

    /// The directories that are yet to be converted.
    fn due(&self) -> anyhow::Result<Vec<&DataDirectory>> {
        let mut due = vec![];
        for data in &self.directories {
            match about(data, data.stage())? {
                Stage::Unused | Stage::Current => about(data, data.tidy())?,
                Stage::Old { .. } | Stage::Sealed { .. } => due.push(data),
                Stage::Undoing { .. } => return about(data, Err(anyhow!(UNDO_WAS_CUT_SHORT))),
            }
        }
        Ok(due)
    }

    fn is_replica(&self, data: &DataDirectory) -> bool {
        self.replicas.iter().any(|replica| replica.data == data.path)
    }

    /// Whether this is the host of one replica that has nothing. This release may have been started on its empty disk.
    fn is_blank_replica(&self) -> anyhow::Result<bool> {
        let ([_], [data]) = (&self.replicas[..], &self.directories[..]) else { return Ok(false) };
        match about(data, data.stage())? {
            Stage::Unused => Ok(true),
            Stage::Current => {
                let _lock = about(data, data.lock_old_state())?;
                about(data, replica::has_never_served(&data.path))
            }
            Stage::Old { .. } | Stage::Sealed { .. } | Stage::Undoing { .. } => Ok(false),
        }
    }

    /// The replicas as the old judge is to run them. One whose host has lost its disk runs on a scratch folder.
    /// It is sent a snapshot, of which nothing could tell whether the backup lacks any of it. So its own directory
    /// stays empty, and the new judge refills that.
    fn old_replicas(&self) -> anyhow::Result<Vec<Replica>> {
        let mut replicas = self.replicas.clone();
        if let [replica] = &mut replicas[..]
            && self.is_blank_replica()?
        {
            self.remove_scratch()?;
            replica.data = self.work.join(SCRATCH);
        }
        Ok(replicas)
    }

    fn remove_scratch(&self) -> std::io::Result<()> {
        unless_missing(fs::remove_dir_all(self.work.join(SCRATCH)))
    }

    /// What one of the `due` directories holds and the backup lacks, if anything.
    fn find_loss(
        &self,
        due: &[&DataDirectory],
        conversion: &Conversion,
    ) -> anyhow::Result<Option<String>> {
        for data in due {
            let Stage::Old { format } = about(data, data.stage())? else { continue };
            let loss = if self.is_replica(data) {
                let log = OldLog::open(&data.path, format);
                log.and_then(|log| replica::find_loss(&log, conversion.position()))
            } else {
                OldMirror { data: &data.path, format }.find_loss(conversion)
            };
            if let Some(loss) = about(data, loss)? {
                return Ok(Some(format!("cannot upgrade {}: {loss}", data.path.display())));
            }
        }
        Ok(None)
    }

    /// Whether the new disk of the replica in `data` is to count as whole. Its old files must still be in place.
    fn is_whole(&self, data: &DataDirectory, conversion: &Conversion) -> anyhow::Result<bool> {
        Ok(self.accepts_loss
            || replica::is_whole(&data.path, data.old_format()?, conversion.position())?)
    }

    /// Fails if the upgraded judge would wait for a salvage because of the `due` directories.
    fn check_enough_are_whole(
        &self,
        due: &[&DataDirectory],
        conversion: &Conversion,
    ) -> anyhow::Result<()> {
        let mut lost = 0;
        for data in due.iter().filter(|data| self.is_replica(data)) {
            let is_old = matches!(about(data, data.stage())?, Stage::Old { .. });
            lost += usize::from(is_old && !about(data, self.is_whole(data, conversion))?);
        }
        ensure!(lost <= REPLICAS / 2, TOO_FEW_WHOLE);
        Ok(())
    }

    /// Fails if a process is running on `data`, or it is not what it was said to be.
    fn check(&self, data: &DataDirectory, sets_archive_apart: bool) -> anyhow::Result<()> {
        let _lock = data.lock_old_state()?;
        if self.is_replica(data) {
            replica::check(&data.path)
        } else {
            OldMirror { data: &data.path, format: data.old_format()? }.check(sets_archive_apart)
        }
    }

    /// Only a mirror can do without a `conversion`.
    fn convert(&self, data: &DataDirectory, conversion: Option<&Conversion>) -> anyhow::Result<()> {
        eprintln!("converting {}", data.path.display());
        if let Some(conversion) = conversion.filter(|_| self.is_replica(data)) {
            let write =
                |draft: &Path| replica::write(draft, conversion, self.is_whole(data, conversion)?);
            return data.replace(replica::is_replaced, write);
        }
        let mirror = OldMirror { data: &data.path, format: data.old_format()? };
        data.replace(
            |name| mirror.is_replaced(name),
            |draft| mirror.write(draft, &self.cluster.genesis, conversion),
        )
    }

    fn open_backup(&self, path: &Path) -> anyhow::Result<Conversion> {
        if let Some(why) = self.find_unsettled(path)? {
            bail!(
                "it has {why}. Nothing has been converted. Run the old market with its gateways \
                 stopped, and then upgrade again"
            );
        }
        Ok(Conversion::open(path, &self.cluster.genesis)?)
    }

    /// Fails if the release that wrote the `due` directories would refuse this host a backup.
    fn check_operator_key(&self, due: &[&DataDirectory]) -> anyhow::Result<()> {
        let needs_key = |data: &&DataDirectory| {
            data.old_format().is_ok_and(|format| format >= OPERATORS_BACKUPS_FORMAT)
        };
        if !due.iter().any(needs_key) {
            return Ok(());
        }
        let advice = "the last backup needs the operator's key. Name its file with --operator-key";
        let key = tollgate_wire::read_key(&self.operator_key).context(advice)?.key();
        let file = self.operator_key.display();
        ensure!(key == self.cluster.genesis.operator, "{advice}; {file} holds another key");
        Ok(())
    }

    /// Reads the backup at `path`. With an `old_binary`, it first takes one or waits for one, if need be.
    fn obtain_backup(
        &self,
        path: &Path,
        old_binary: Option<&Path>,
        due: &[&DataDirectory],
    ) -> anyhow::Result<Conversion> {
        let open = || {
            let conversion = self.open_backup(path);
            conversion.with_context(|| format!("cannot use the backup {}", path.display()))
        };
        let Some(old_binary) = old_binary else {
            ensure!(
                path.exists(),
                "there is no backup at {}. Name the file that this upgrade has taken with --backup. \
                 If none has been taken, name the last release's program with --old-binary",
                path.display()
            );
            return open();
        };
        let is_taker = self.replicas.iter().any(|it| it.id == TAKER);
        // The old judge may have run again since an earlier try took a backup.
        let mut last_seen = stamp(path);
        match open() {
            Ok(found) => match self.find_loss(due, &found)? {
                None => return Ok(found),
                Some(loss) => eprintln!("{} is too old: {loss}", path.display()),
            },
            Err(_) if is_taker && matches!(self.find_unsettled(path), Ok(Some(_))) => {}
            Err(error) if is_taker && path.exists() => return Err(error),
            Err(_) => last_seen = None,
        }
        if self.is_local_market && self.is_of_oldest_release() {
            self.play_out(old_binary)?;
        }
        if is_taker {
            self.check_operator_key(due)?;
        }
        let (cluster, replicas) = (self.cluster.clone(), self.old_replicas()?);
        let mut judge =
            OldJudge::start(old_binary, cluster, &replicas, &self.operator_key, &self.work)?;
        if is_taker {
            eprintln!("taking the last backup with {}", old_binary.display());
            if judge.needs_salvage()? {
                ensure!(self.accepts_loss, TOO_FEW_WHOLE);
                judge.salvage()?;
            }
            judge.back_up(path)?;
            drop(judge);
            return open();
        }
        eprintln!(
            "waiting for the backup from the host of replica {TAKER}; copy it to {}",
            path.display()
        );
        let mut conversion = None;
        judge.serve_until(|| {
            // A copy may be under way, so the file is read again whenever it has changed.
            let seen = stamp(path);
            if std::mem::replace(&mut last_seen, seen) == seen || seen.is_none() {
                return false;
            }
            conversion = open().inspect_err(|error| eprintln!("still waiting: {error:#}")).ok();
            std::thread::sleep(std::time::Duration::from_secs(conversion.is_none().into()));
            conversion.is_some()
        })?;
        Ok(conversion.expect("the wait has ended"))
    }
}

fn work_folder(dir: &Path) -> PathBuf {
    dir.join(format!("upgrade-to-{FORMAT}"))
}

fn stamp(path: &Path) -> Option<(u64, SystemTime)> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.len(), metadata.modified().ok()?))
}

fn about_undo<T>(data: &DataDirectory, result: anyhow::Result<T>) -> anyhow::Result<T> {
    result.with_context(|| format!("cannot undo the upgrade of {}", data.path.display()))
}

fn about<T>(data: &DataDirectory, result: anyhow::Result<T>) -> anyhow::Result<T> {
    result.with_context(|| format!("cannot upgrade {}", data.path.display()))
}
