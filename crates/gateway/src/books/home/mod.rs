//! Books have one home at a time. Every way to open or move them leads through here. All in this module blocks.
//!
//! 1. A move has its target note that it is coming, and then *seals* its source. Every transaction of a gateway looks
//!    for the seal, so the source never changes again.
//! 2. Sealed books can go only to the books that have that note, and only those can be moved back over them.
//! 3. A sealed target whose rows the source has all taken is replaced whole. Any other has the source's rows
//!    [added](merge).
//! 4. One transaction completes the move, and lifts the target's seal. Until then the same move goes on where it
//!    stopped, and the opposite one undoes it.

mod format_1;
pub(super) mod lineage;
mod merge;
mod moving;
pub(super) mod seal;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use tollgate_protocol::ClusterId;

use super::postgres::{DatabaseUrl, Postgres};
use super::sqlite::{self, Folders, Sqlite};
use super::worker::Store;
use super::{Result, Sql, leases};

/// The least time between two attempts to take earlier books over, each of which may read all of them.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Where books are.
#[derive(Clone)]
pub enum Location {
    /// In SQLite.
    Folder(PathBuf),
    /// In PostgreSQL.
    Database(DatabaseUrl),
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.contains("://") {
            text.parse().map(Self::Database)
        } else {
            Ok(Self::Folder(text.into()))
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Database(url) => url.fmt(f),
        }
    }
}

impl Location {
    /// This makes no books.
    fn has_books(&self, cluster: ClusterId) -> Result<bool> {
        match self {
            Self::Folder(data) => sqlite::has_books(data.clone(), cluster),
            Self::Database(url) => {
                Postgres::new(url.clone(), cluster, leases::new_id()).has_books()
            }
        }
        .with_context(|| format!("cannot use {self}"))
    }

    /// Has `work` use the books here, which are made if there are none, and closes them.
    fn open<T>(
        &self,
        cluster: ClusterId,
        work: impl FnOnce(&mut Either) -> Result<T>,
    ) -> Result<T> {
        let mut store = match self {
            Self::Folder(data) => {
                let folders = Folders { data: std::path::absolute(data)?, ..Folders::default() };
                Either::Sqlite(Sqlite::new(folders, cluster, leases::new_id()).for_moving().into())
            }
            Self::Database(url) => Either::Postgres(
                Postgres::new(url.clone(), cluster, leases::new_id()).for_moving().into(),
            ),
        };
        let result = work(&mut store);
        store.close();
        result
    }
}

/// What a move has come to.
#[derive(Debug)]
pub struct Moved {
    /// How many the source has.
    pub purchases: i64,
    /// False if the move had been made already.
    pub is_new: bool,
}

/// Moves the books of the market `cluster` in `from` to `to`.
pub fn transfer(from: &Location, to: &Location, cluster: ClusterId) -> Result<Moved> {
    ensure!(from.has_books(cluster)?, "{from} has no books of this market");
    let is_target_new = !to.has_books(cluster)?;
    if let Location::Database(url) = to {
        Postgres::new(url.clone(), cluster, leases::new_id()).ensure_fit()?;
    }
    from.open(cluster, |source| {
        if let Some(seal) = source.read(seal::read)?.filter(|_| is_target_new) {
            return Err(moving::stale(&source.place(), &seal));
        }
        let is_new = to.open(cluster, |target| moving::run(source, target))?;
        Ok(Moved { purchases: source.read(merge::count)?, is_new })
    })
}

/// Lets gateways use books that have been moved, or that a move has filled only in part. They lack what has happened
/// elsewhere. Says how many purchases they have.
pub fn reopen(location: &Location, cluster: ClusterId) -> Result<i64> {
    ensure!(location.has_books(cluster)?, "{location} has no books of this market");
    let reopen = |db: &dyn Sql| {
        let is_closed = seal::read(db)?.is_some() || seal::awaited_apart_from(db, None)?.is_some();
        seal::stop_awaiting(db, None)?;
        is_closed.then(|| seal::lift(db).and_then(|()| merge::count(db))).transpose()
    };
    let (purchases, _) = location.open(cluster, |store| store.write(true, reopen))?;
    purchases.with_context(|| format!("the books in {location} are open already"))
}

/// A gateway's store, which first takes over the books that the gateway has kept elsewhere. To begin without those
/// would lift every limit.
pub(super) struct Home<S> {
    store: S,
    cluster: ClusterId,
    /// Where the store is, if that is a database.
    database: Option<DatabaseUrl>,
    /// Where those may be, until they have been taken over.
    folders: Option<Folders>,
    failure: Option<(Instant, String)>,
}

impl<S: Store> Home<S> {
    pub fn new(
        store: S,
        cluster: ClusterId,
        database: Option<DatabaseUrl>,
        folders: Folders,
    ) -> Self {
        Self { store, cluster, database, folders: Some(folders), failure: None }
    }

    fn ready(&mut self) -> Result<&mut S> {
        if let Some(folders) = self.folders.clone()
            && self.failure.as_ref().is_none_or(|it| it.0.elapsed() >= RETRY_PAUSE)
        {
            self.failure =
                self.take_over(&folders).err().map(|it| (Instant::now(), format!("{it:#}")));
            self.folders.take_if(|_| self.failure.is_none());
        }
        match &self.failure {
            Some((_, why)) => Err(anyhow!(why.clone())),
            None => Ok(&mut self.store),
        }
    }

    fn take_over(&mut self, folders: &Folders) -> Result<()> {
        if let Some(url) = &self.database {
            let to = Location::Database(url.clone());
            move_in(folders, &to, self.cluster)
                .context("cannot take over this gateway's directory")?;
        }
        let earlier =
            format_1::open_all(folders.earlier.as_deref(), &sqlite::market(self.cluster))?;
        format_1::take_over(&mut self.store, &earlier)
    }
}

/// Moves a gateway's books from any of its `folders`.
fn move_in(folders: &Folders, to: &Location, cluster: ClusterId) -> Result<()> {
    let Some((folder, spares)) = sqlite::find_own(folders, cluster)? else { return Ok(()) };
    let from = Location::Folder(folder);
    if let Moved { purchases, is_new: true } = transfer(&from, to, cluster)? {
        tracing::info!(purchases, %from, "the database has taken over the books of this directory");
    }
    for spare in spares {
        let Some(seal) = from.open(cluster, |source| source.read(seal::read))? else { break };
        let set = |db: &dyn Sql| seal::set(db, seal.id, &seal.place);
        if let Err(error) = Location::Folder(spare).open(cluster, |spare| spare.write(true, set)) {
            tracing::warn!(
                "cannot seal an earlier release's spare of the books; remove it: {error:#}"
            );
        }
    }
    Ok(())
}

impl<S: Store> Store for Home<S> {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        self.ready()?.read(work)
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        self.ready()?.write(must_flush, work)
    }

    fn place(&self) -> String {
        self.store.place()
    }

    fn close(self) {
        self.store.close();
    }
}

/// The store at a [`Location`].
enum Either {
    Sqlite(Box<Sqlite>),
    Postgres(Box<Postgres>),
}

macro_rules! on_either {
    ($either:expr, $store:ident => $call:expr) => {
        match $either {
            Either::Sqlite($store) => $call,
            Either::Postgres($store) => $call,
        }
    };
}

impl Store for Either {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        on_either!(self, store => store.read(work))
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        on_either!(self, store => store.write(must_flush, work))
    }

    fn place(&self) -> String {
        on_either!(self, store => store.place())
    }

    fn close(self) {
        on_either!(self, store => store.close());
    }
}
