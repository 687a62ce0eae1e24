//! Backing up books that are in use, and restoring them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rusqlite::{Connection, OptionalExtension};
use tollgate_protocol::ClusterId;

use super::damage;
use super::generations::{self, Generations};
use super::progress::{self, Progress};
use crate::books::schema::FORMAT_WITH_IDENTITY;
use crate::disk;

/// Books begin a branch when they are made, and each time that they are restored, copied or moved.
#[derive(PartialEq)]
struct Branch {
    market: String,
    origin: i64,
    /// The last revision that it shares with the branch before it.
    since: i64,
}

/// What tells one backup from another.
struct Contents {
    /// Oldest first. Format 2 has none.
    ancestry: Vec<Branch>,
    revision: i64,
    purchases: i64,
}

impl Contents {
    fn of(db: &Connection) -> Result<Self> {
        let read = |row: &rusqlite::Row| {
            Ok(Branch { market: row.get(0)?, origin: row.get(1)?, since: row.get(2)? })
        };
        let select = "SELECT market, origin, since FROM identity ORDER BY rowid";
        let ancestry = || db.prepare(select)?.query_map([], read)?.collect();
        Ok(Self {
            ancestry: if damage::format(db)? >= FORMAT_WITH_IDENTITY {
                ancestry()
            } else {
                Ok(vec![])
            }?,
            revision: progress::revision(db)?,
            purchases: db.query_row("SELECT count(*) FROM purchases", [], |row| row.get(0))?,
        })
    }
}

/// Whether `later` is a later state of the books that `earlier` is of.
fn follows(later: &Connection, earlier: &Connection) -> Result<bool> {
    let (new, old) = (Contents::of(later)?, Contents::of(earlier)?);
    let next_branch = new.ancestry.get(old.ancestry.len());
    let last_shared = next_branch.map_or(new.revision, |it| it.since);
    Ok(new.ancestry.starts_with(&old.ancestry)
        && last_shared >= old.revision
        && (new.purchases > 0 || old.purchases == 0)
        && (!old.ancestry.is_empty() || has_last_answer(later, earlier)?))
}

/// Format 2 has no ancestry, so the last answer in its lists must show whose books these are.
fn has_last_answer(later: &Connection, earlier: &Connection) -> Result<bool> {
    let select = "SELECT id, request_id FROM purchases WHERE serial IS NOT NULL ORDER BY serial DESC LIMIT 1";
    let last: Option<(Vec<u8>, String)> =
        earlier.query_row(select, [], |row| row.try_into()).optional()?;
    let mut find = later.prepare("SELECT 1 FROM purchases WHERE id = ? AND request_id = ?")?;
    Ok(last.map_or(Ok(true), |last| find.exists(last))?)
}

/// Copies the books in `data` to `file`, and says how many purchases they have. The `cluster` is needed only if
/// several markets have books there. A `file` that exists is replaced only by a sound, later copy of the same books.
pub fn make(data: &Path, cluster: Option<ClusterId>, file: &Path) -> Result<i64> {
    let books = find(data, cluster)?;
    let name = file.file_name().unwrap_or_default().to_string_lossy();
    let folder = std::path::absolute(file)?.with_file_name("").canonicalize();
    let folder = folder.with_context(|| format!("cannot write {}", file.display()))?;
    ensure!(
        !name.starts_with("purchases.") || folder != data.canonicalize()?,
        "{} could be taken for the books themselves; put it in another directory",
        file.display()
    );
    let progress = Progress::read(&books)?;
    let latest = books
        .latest()?
        .with_context(|| format!("{} has no books of that market", data.display()))?;
    let source = damage::open(&books.path(latest))?;
    progress.is_copy(&source)?;
    let draft =
        Scratch(folder.join(format!(".{name}.{}", hex::encode(tollgate_wire::random::<8>()))));
    let written =
        disk::open(&draft.0).with_context(|| format!("cannot write in {}", folder.display()))?;
    damage::copy(&source, &draft.0).context("cannot copy the books")?;
    written.sync_all()?;
    let copy = damage::open(&draft.0).context("the copy is not sound")?;
    if generations::unless_gone(file.metadata())?.is_some_and(|it| it.len() > 0) {
        let Ok(last) = damage::open(file) else {
            bail!(
                "{} exists, and is no backup that this release can read; name another file",
                file.display()
            );
        };
        ensure!(
            follows(&copy, &last)?,
            "{} is a backup of other books, or of a later state of these; name another file",
            file.display()
        );
    }
    let purchases = Contents::of(&copy)?.purchases;
    drop(copy);
    fs::rename(&draft.0, file).with_context(|| format!("cannot write {}", file.display()))?;
    disk::flush_names(&[file.to_owned()])?;
    Ok(purchases)
}

/// Makes the backup in `file` the books in `data`, which must have none, and says how many purchases they have.
/// The `cluster` is needed only for a backup of format 2.
pub fn restore(file: &Path, cluster: Option<ClusterId>, data: &Path) -> Result<i64> {
    let backup = damage::open(file)?;
    let Contents { ancestry, purchases, .. } = Contents::of(&backup)?;
    let named = cluster.map(generations::market);
    let market = ancestry.into_iter().next().map(|it| it.market).or(named.clone());
    let market =
        market.context("an earlier release wrote this backup; name its market with --cluster")?;
    ensure!(named.is_none_or(|it| it == market), "this is a backup of another market's books");
    let books = Generations { folder: data.to_owned(), market };
    let prefix = format!("purchases.{}.", books.market);
    let are_there = generations::names(data)?.iter().any(|it| it.starts_with(&prefix));
    ensure!(!are_there, "stop the gateways, and first move {} away", books.beside("*").display());
    books.add(0, |draft| draft.copy(&backup))?;
    Ok(purchases)
}

fn find(data: &Path, cluster: Option<ClusterId>) -> Result<Generations> {
    let names =
        generations::names(data).with_context(|| format!("cannot read {}", data.display()))?;
    let markets =
        BTreeSet::from_iter(names.iter().filter_map(|it| Some(generations::parse(it)?.0)));
    let market = match (cluster, &Vec::from_iter(markets)[..]) {
        (Some(cluster), _) => generations::market(cluster),
        (None, [only]) => (*only).to_owned(),
        (None, []) => {
            bail!("{} has no books; name the gateway's directory with --data", data.display())
        }
        (None, _) => {
            bail!("{} has several markets' books; name one with --cluster", data.display())
        }
    };
    Ok(Generations { folder: data.to_owned(), market })
}

/// A file that is removed unless it has been renamed.
struct Scratch(PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}
