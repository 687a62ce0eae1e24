//! One gateway's way to the latest generation of its books, whatever its peers do to them.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use tollgate_protocol::ClusterId;

use super::file::OpenFile;
use super::generations::{self, Generations, log_of};
use super::progress::{self, Occasion, Presence, Progress};
use super::{Folders, damage, sources};
use crate::books::home::lineage;
use crate::books::home::seal::{self, Purpose};
use crate::books::worker::Store;
use crate::books::{GatewayId, Sql, failure, leases, rows, schema};
use crate::disk;

/// The least time between two attempts to open a faulty file, each of which may read all of it.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);
/// How often one job may find the books locked or replaced.
const ATTEMPTS: u32 = 16;
/// How often the length of the write-ahead log is looked at.
const COMMITS_PER_LOOK: i64 = 256;

pub struct Sqlite {
    books: Generations,
    folders: Folders,
    gateway: GatewayId,
    file: Option<OpenFile>,
    /// The last revision that this gateway has reported.
    reported: i64,
    /// When and why the last attempt to open the books failed.
    failure: Option<(Instant, String)>,
    purpose: Purpose,
}

impl Sqlite {
    pub fn new(folders: Folders, cluster: ClusterId, gateway: GatewayId) -> Self {
        let books =
            Generations { folder: folders.data.clone(), market: generations::market(cluster) };
        Self {
            books,
            folders,
            gateway,
            file: None,
            reported: 0,
            failure: None,
            purpose: Purpose::Selling,
        }
    }

    /// The same, for either end of a move.
    pub fn for_moving(self) -> Self {
        Self { purpose: Purpose::Moving, ..self }
    }
}

impl Store for Sqlite {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        let purpose = self.purpose;
        self.with_latest(|_, file| {
            let db = file.db.transaction()?;
            purpose.ensure_allowed(&*db)?;
            work(&*db).map(Some)
        })
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        let purpose = self.purpose;
        let mut in_doubt = None;
        let (result, commit) = self.with_latest(|books, file| {
            if let Some((_, Some(commit))) = in_doubt
                && file.has(commit)?
            {
                return Ok(in_doubt.take());
            }
            in_doubt = Some(
                file.commit(must_flush, |db| purpose.ensure_allowed(db).and_then(|()| work(db)))?,
            );
            Ok(if stands(books, file)? { in_doubt.take() } else { None })
        })?;
        if let Some(commit) = commit.filter(|_| must_flush) {
            self.reported = commit.revision;
            // The commit stands, with or without room for the note.
            _ = progress::note(&self.books, commit.revision, Occasion::Flush);
        }
        if let Some(file) = &mut self.file
            && commit.is_some_and(|it| it.revision % COMMITS_PER_LOOK == 0)
            && let Err(error) = file.shed_overgrown_log(&self.books)
        {
            tracing::warn!(
                "the books' -wal file keeps growing, since another process is stuck reading it: {error:#}"
            );
        }
        Ok((result, commit.is_some()))
    }

    fn place(&self) -> String {
        self.books.folder.display().to_string()
    }

    fn close(mut self) {
        let gateway = self.gateway;
        if self.file.is_some() && self.purpose == Purpose::Selling {
            // A lease in sealed books is ended too.
            self.purpose = Purpose::Moving;
            _ = self.write(true, |db| leases::end(db, gateway));
        }
        _ = self.file.map(|file| file.close(&self.books));
    }
}

impl Sqlite {
    /// Runs `work` on the latest generation, until that gives a result.
    fn with_latest<T>(
        &mut self,
        mut work: impl FnMut(&Generations, &mut OpenFile) -> Result<Option<T>>,
    ) -> Result<T> {
        if let Some((_, why)) = self.failure.as_ref().filter(|it| it.0.elapsed() < REOPEN_PAUSE) {
            return Err(anyhow!(why.clone()));
        }
        for _ in 0..ATTEMPTS {
            let latest = self.books.latest()?;
            let written_at = self.written_at(latest);
            let followed = self.follow(latest).map_err(failure::of_store);
            let has_opened = followed.is_ok();
            let outcome = followed.and_then(|was_open| match &mut self.file {
                Some(file) if was_open || Some(file.generation) == self.books.latest()? => {
                    work(&self.books, file)
                }
                _ => Ok(None),
            });
            match outcome {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => {}
                Err(_) if self.books.latest()? != latest => {}
                Err(error) if damage::is_locked_out(&error) => {
                    if let Some(stuck) = latest.filter(|_| self.written_at(latest) == written_at) {
                        self.leave_behind(stuck)?;
                    }
                }
                Err(error) => {
                    self.file.take_if(|_| damage::must_reopen(&error));
                    self.failure = (!has_opened).then(|| (Instant::now(), format!("{error:#}")));
                    return Err(error);
                }
            }
        }
        bail!("other gateways keep them locked")
    }

    fn written_at(&self, generation: Option<u64>) -> Option<SystemTime> {
        log_of(&self.books.path(generation?)).metadata().ok()?.modified().ok()
    }

    /// Copies a `generation` whose lock is held by a process that does nothing.
    fn leave_behind(&mut self, generation: u64) -> Result<()> {
        tracing::warn!("another process is stuck with the books locked, so they go on in a copy");
        self.file = None;
        let stuck = self.books.path(generation);
        self.books.add(generation + 1, |draft| draft.copy_locked(&stuck))
    }

    /// Takes one step towards having the `latest` generation open. Says whether it had that already.
    fn follow(&mut self, latest: Option<u64>) -> Result<bool> {
        if let Some(file) = self.file.as_ref().filter(|it| Some(it.generation) >= latest) {
            if !file.is_in_place()? {
                tracing::warn!(
                    "the books were removed or replaced while in use, so they are put back"
                );
                self.books.add(file.generation + 1, |draft| draft.copy(&file.db))?;
                return Ok(false);
            }
            return Ok(Some(file.generation) == latest);
        }
        let progress = Progress::read(&self.books)?;
        match latest {
            Some(generation) => self.file = self.open(generation, &progress)?.or(self.file.take()),
            None => {
                progress.ensure_new()?;
                self.books
                    .add(0, |draft| sources::fill(draft, &self.folders, &self.books.market))?;
            }
        }
        Ok(false)
    }

    /// Checks a generation, and makes it ready for this gateway. None if it has been left behind meanwhile.
    fn open(&self, generation: u64, progress: &Progress) -> Result<Option<OpenFile>> {
        let mut file = OpenFile::open(&self.books, generation)?;
        let looks_copied = progress.is_copy(&file.db)?;
        let revision = progress::revision(&file.db)?;
        ensure!(
            revision >= self.reported,
            "they lack purchases that this gateway has made. To go on without those, restart it"
        );
        // The gateway that named the file may have been paused before it flushed the name.
        disk::flush_names(&[self.books.path(generation)])?;
        let has_identity = damage::format(&file.db)? >= schema::FORMAT_WITH_IDENTITY;
        let moved_to = self.books.moved_to()?;
        let address = self.folders.address.map(|it| it.to_string());
        let inode = self.books.path(generation).metadata()?.ino();
        let (presence, commit) = file.commit(true, |db| {
            schema::create(db)?;
            // The books are locked, so no peer can arrive between these two.
            let (presence, is_in_use) = Presence::enter(&self.books, inode)?;
            let is_copy = looks_copied && !is_in_use && self.file.is_none();
            if is_copy && revision > 0 && has_identity {
                tracing::warn!(
                    "these books have been restored, copied or moved. Limits count only the purchases in them"
                );
            }
            if is_copy || !db.prepare("SELECT 1 FROM identity")?.exists([])? {
                lineage::branch(db, &self.books.market, revision)?;
                schema::upon_copy(db)?;
            }
            moved_to.map(|place| seal::set(db, None, &place)).transpose()?;
            if self.purpose == Purpose::Selling {
                leases::begin(db, self.gateway, address.as_deref())?;
            }
            rows::probe(db).map(|()| presence)
        })?;
        file.presence = Some(presence);
        if !stands(&self.books, &file)? {
            return Ok(None);
        }
        _ = commit.map(|it| progress::note(&self.books, it.revision, Occasion::Opening));
        self.books.remove_note_of_move()?;
        _ = self.books.remove_before(generation);
        Ok(Some(file))
    }
}

/// Whether all that has been committed to `file` will be in every later generation.
fn stands(books: &Generations, file: &OpenFile) -> Result<bool> {
    books.call_off_drafts()?;
    Ok(books.latest()? == Some(file.generation) && file.is_in_place()?)
}
