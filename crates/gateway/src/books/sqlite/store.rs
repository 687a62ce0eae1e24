//! One gateway's way to the latest generation of its books, whatever its peers do to them.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use tollgate_protocol::ClusterId;

use super::file::OpenFile;
use super::generations::{self, Generations, log_of};
use super::progress::{self, Occasion, Progress};
use super::{Folders, damage, format_1, sources};
use crate::books::worker::Store;
use crate::books::{GatewayId, Sql, leases, rows, schema};
use crate::disk;

/// The least time between two attempts to open a faulty file, each of which may read all of it.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);
/// How often one job may find the books locked or replaced.
const ATTEMPTS: u32 = 16;
/// How often the length of the write-ahead log is looked at.
const COMMITS_PER_LOOK: i64 = 256;

/// The extension of the file that names the database which has taken over these books.
pub const MOVED: &str = "moved";

pub struct Sqlite {
    books: Generations,
    folders: Folders,
    gateway: GatewayId,
    file: Option<OpenFile>,
    /// The last revision that this gateway has reported.
    reported: i64,
    /// When and why the last attempt to open the books failed.
    failure: Option<(Instant, String)>,
    /// Whether it may open books that have been moved to a database.
    may_be_stale: bool,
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
            may_be_stale: false,
        }
    }

    /// The same, for a transfer. Nothing is sold on them, so they need not be the latest books.
    pub fn even_if_moved(self) -> Self {
        Self { may_be_stale: true, ..self }
    }
}

impl Store for Sqlite {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        self.with_latest(|_, file| work(&*file.db.transaction()?).map(Some))
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        let mut in_doubt = None;
        let (result, commit) = self.with_latest(|books, file| {
            if let Some((_, Some(commit))) = in_doubt
                && file.has(commit)?
            {
                return Ok(in_doubt.take());
            }
            in_doubt = Some(file.commit(must_flush, |db| work(db))?);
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
        if self.file.is_some() {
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
            let followed = self.follow(latest);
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
        if self.file.is_none() && !self.may_be_stale {
            self.ensure_unmoved()?;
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

    /// Books that a database has taken over lack all that has been spent and revoked since.
    fn ensure_unmoved(&self) -> Result<()> {
        let note = self.books.beside(MOVED);
        let Some(place) = generations::unless_gone(std::fs::read_to_string(&note))? else {
            return Ok(());
        };
        bail!(
            "they have been moved to {place}. Give that as --database, or bring them back with `tollgate books move`. \
             To go on without what has happened there, remove {}",
            note.display()
        )
    }

    /// Checks a generation, and makes it ready for this gateway. None if it has been left behind meanwhile.
    fn open(&self, generation: u64, progress: &Progress) -> Result<Option<OpenFile>> {
        let mut file = OpenFile::open(&self.books, generation)?;
        let is_copy = progress.is_copy(&file.db)?;
        let revision = progress::revision(&file.db)?;
        ensure!(
            revision >= self.reported,
            "they lack purchases that this gateway has made. To go on without those, restart it"
        );
        if is_copy && revision > 0 && damage::format(&file.db)? >= schema::FORMAT_WITH_IDENTITY {
            tracing::warn!(
                "these books have been restored, copied or moved. Limits count only the purchases in them"
            );
        }
        // The gateway that named the file may have been paused before it flushed the name.
        disk::flush_names(&[self.books.path(generation)])?;
        let earlier = format_1::open_all(self.folders.earlier.as_deref(), &self.books.market)?;
        let address = self.folders.address.map(|it| it.to_string());
        let ((), commit) = file.commit(true, |db| {
            schema::create(db)?;
            let identify = "INSERT INTO identity SELECT ?, random(), ?
                WHERE ? OR NOT EXISTS (SELECT 1 FROM identity)";
            db.execute(identify, (&self.books.market, revision, is_copy))?;
            format_1::take_over(db, earlier)?;
            if is_copy {
                schema::upon_copy(db)?;
            }
            leases::begin(db, self.gateway, address.as_deref())?;
            rows::probe(db)
        })?;
        if !stands(&self.books, &file)? {
            return Ok(None);
        }
        _ = commit.map(|it| progress::note(&self.books, it.revision, Occasion::Opening));
        _ = self.books.remove_before(generation);
        Ok(Some(file))
    }
}

/// Whether all that has been committed to `file` will be in every later generation.
fn stands(books: &Generations, file: &OpenFile) -> Result<bool> {
    books.call_off_drafts()?;
    Ok(books.latest()? == Some(file.generation) && file.is_in_place()?)
}
