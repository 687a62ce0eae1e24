//! What the books of a folder that has none begin as.
//!
//! To begin empty would lift every limit. So they begin as a copy of the books that format 2 kept in a cache, or that
//! the gateway kept before `--data` was named. The originals stay where they are.

use std::fs::{File, TryLockError};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;

use super::generations::{self, Draft, Generations};
use super::progress::{self, Progress};
use super::{Folders, damage};
use crate::books::{leases, schema};

pub fn fill(draft: &Draft, folders: &Folders, market: &str) -> Result<()> {
    let all = |folders: &[PathBuf]| {
        Vec::from_iter(
            folders.iter().map(|it| Generations { folder: it.clone(), market: market.into() }),
        )
    };
    let left = all(&folders.left);
    ensure!(
        !left.iter().any(has_gateway_of_format_2),
        "they are to be moved out of the cache, where a gateway of an earlier release still uses them. Stop it"
    );
    if let Some(source) = furthest(&left)? {
        return draft.copy(&source);
    }
    let former = all(&folders.former);
    let address = folders.address.map(|it| it.to_string());
    match furthest(&former)? {
        Some(source) if !are_anothers(&former, &source, address)? => draft.copy(&source),
        _ => schema::create(&damage::connect(&draft.path())?),
    }
}

/// Opens the books that have got furthest. A spare can be ahead of books that a cleaner has cut short.
fn furthest(candidates: &[Generations]) -> Result<Option<Connection>> {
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
            return Ok(Some(db));
        }
        found.push((progress::revision(&db)?, db));
    }
    Ok(found.into_iter().max_by_key(|(revision, _)| *revision).map(|(_, db)| db))
}

/// Whether a gateway is running on these books, and none at this `address` has used them. In doubt they are its own.
fn are_anothers(places: &[Generations], db: &Connection, address: Option<String>) -> Result<bool> {
    if address.as_ref().is_some_and(|it| places.iter().any(|books| marks(books).join(it).exists()))
    {
        return Ok(false);
    }
    if damage::format(db)? < schema::FORMAT_WITH_IDENTITY {
        return Ok(places.iter().any(has_gateway_of_format_2));
    }
    let has_used_them =
        db.prepare("SELECT 1 FROM gateways WHERE address = ?")?.exists([address])?;
    let mut leased = db.prepare("SELECT 1 FROM gateways WHERE renewed_s + ? >= unixepoch()")?;
    if has_used_them || !leased.exists([leases::LEASE_S])? {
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

fn has_gateway_of_format_2(books: &Generations) -> bool {
    let is_locked = |file: File| matches!(file.try_lock(), Err(TryLockError::WouldBlock));
    let names = generations::names(&marks(books)).unwrap_or_default();
    names
        .iter()
        .any(|name| File::options().write(true).open(marks(books).join(name)).is_ok_and(is_locked))
}
