//! What the books of a folder that has none begin as.
//!
//! To begin empty would lift every limit. So they begin as a copy of the books that format 2 kept in a cache, or that
//! the gateway kept before `--data` was named. The originals stay where they are. Those that have been moved are not
//! copied, since they lack what has happened in their new home.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rusqlite::Connection;
use tollgate_protocol::ClusterId;

use super::generations::{self, Draft, Generations};
use super::progress::{self, Progress};
use super::{Folders, damage};
use crate::books::home::seal;
use crate::books::{leases, schema};

pub fn fill(draft: &Draft, folders: &Folders, market: &str) -> Result<()> {
    let left = in_folders(&folders.left, market);
    ensure!(
        !left.iter().any(has_gateway_of_format_2),
        "they are to be moved out of the cache, where a gateway of an earlier release still uses them. Stop it"
    );
    let former = in_folders(&folders.former, market);
    let (books, source) = match furthest(&left)? {
        Some(found) => found,
        None => match furthest(&former)? {
            Some(found) if !are_anothers(&former, &found.1, folders)? => found,
            _ => return schema::create(&damage::connect(&draft.path())?),
        },
    };
    let ensure_open = || {
        if let Some(place) = books.moved_to()? {
            bail!(seal::moved_to(&place));
        }
        if damage::format(&source)? == schema::FORMAT { seal::ensure_open(&source) } else { Ok(()) }
    };
    ensure_open()
        .with_context(|| format!("they are to be made from those in {}", books.folder.display()))?;
    draft.copy(&source)
}

/// The folder of the books that a gateway has kept, if it has, and those of their spares. It takes the default books in
/// place of a named folder's only if it has used those.
pub fn find_own(folders: &Folders, cluster: ClusterId) -> Result<Option<(PathBuf, Vec<PathBuf>)>> {
    let market = generations::market(cluster);
    if (Generations { folder: folders.data.clone(), market: market.clone() }).latest()?.is_some() {
        return Ok(Some((folders.data.clone(), Vec::new())));
    }
    let is_named = folders.left.is_empty();
    let places = in_folders(if is_named { &folders.former } else { &folders.left }, &market);
    let Some((own, db)) = furthest(&places)? else { return Ok(None) };
    if is_named && !has_used(&places, &db, folders)? {
        return Ok(None);
    }
    let is_spare = |books: &&Generations| {
        let format =
            || damage::format(&damage::connect(&books.path(books.latest().ok()??)).ok()?).ok();
        books.folder != own.folder && format().is_some_and(|it| it < schema::FORMAT_WITH_IDENTITY)
    };
    Ok(Some((
        own.folder.clone(),
        places.iter().filter(is_spare).map(|it| it.folder.clone()).collect(),
    )))
}

fn in_folders(folders: &[PathBuf], market: &str) -> Vec<Generations> {
    folders.iter().map(|it| Generations { folder: it.clone(), market: market.into() }).collect()
}

/// Opens the books that have got furthest. A spare can be ahead of books that a cleaner has cut short.
fn furthest(candidates: &[Generations]) -> Result<Option<(&Generations, Connection)>> {
    let mut found = Vec::new();
    for books in candidates {
        let progress = Progress::read(books)?;
        let Some(generation) = books.latest()? else { continue };
        let path = books.path(generation);
        tracing::info!(source = %path.display(), "found books in a former place");
        let db = damage::open(&path).and_then(|db| progress.is_copy(&db).map(|_| db));
        let db = db.with_context(|| {
            format!("they are to be made from those in {}", books.folder.display())
        })?;
        if damage::format(&db)? >= schema::FORMAT_WITH_IDENTITY {
            return Ok(Some((books, db)));
        }
        found.push((progress::revision(&db)?, (books, db)));
    }
    Ok(found.into_iter().max_by_key(|(revision, _)| *revision).map(|(_, found)| found))
}

/// Whether a gateway at this one's address has used these books.
fn has_used(places: &[Generations], db: &Connection, folders: &Folders) -> Result<bool> {
    let Some(address) = folders.address.map(|it| it.to_string()) else { return Ok(false) };
    Ok(places.iter().any(|books| marks(books).join(&address).exists())
        || damage::format(db)? >= schema::FORMAT_WITH_IDENTITY
            && db.prepare("SELECT 1 FROM gateways WHERE address = ?")?.exists([address])?)
}

/// Whether a gateway is running on these books, and this one has not used them. In doubt they are its own.
fn are_anothers(places: &[Generations], db: &Connection, folders: &Folders) -> Result<bool> {
    if has_used(places, db, folders)? {
        return Ok(false);
    }
    if damage::format(db)? < schema::FORMAT_WITH_IDENTITY {
        return Ok(places.iter().any(has_gateway_of_format_2));
    }
    if !db
        .prepare("SELECT 1 FROM gateways WHERE renewed_s + ? >= unixepoch()")?
        .exists([leases::LEASE_S])?
    {
        return Ok(false);
    }
    // The lease of a gateway that has just been killed still stands, but only one that runs renews it.
    let before = progress::revision(db)?;
    std::thread::sleep(Duration::from_secs(leases::RENEWAL_S.unsigned_abs()) * 3);
    Ok(progress::revision(db)? > before)
}

/// Each gateway of format 2 left a file here that is named after its address, and locked it while it ran.
fn marks(books: &Generations) -> PathBuf {
    books.folder.join(format!("gateways.{}", books.market))
}

pub fn has_gateway_of_format_2(books: &Generations) -> bool {
    let is_locked = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    let names = generations::names(&marks(books)).unwrap_or_default();
    names
        .iter()
        .any(|name| File::options().write(true).open(marks(books).join(name)).is_ok_and(is_locked))
}
