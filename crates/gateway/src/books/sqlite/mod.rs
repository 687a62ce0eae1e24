//! Books in an SQLite file, which the gateways of one host may share. All in this module blocks.

pub mod backup;
mod damage;
mod file;
mod format_1;
mod generations;
mod progress;
mod sources;
mod store;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::path::PathBuf;

use tollgate_protocol::ClusterId;

use self::generations::Generations;
pub(super) use self::generations::market;
pub(super) use self::store::Sqlite;

/// Where a gateway's books are, and where they may have been before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Folders {
    /// Where the books are. Gateways of one host may share it.
    pub data: PathBuf,
    /// Where format 2 kept these same books: in a cache, and in a spare.
    pub left: Vec<PathBuf>,
    /// Where the books may have been before `data` was named. Another gateway may be using those.
    pub former: Vec<PathBuf>,
    /// Where format 1 kept books for each address.
    pub earlier: Option<PathBuf>,
    /// Where the gateway listens, if that is a fixed port. It tells whose books those in `former` are.
    pub address: Option<SocketAddr>,
}

/// Whether `folder` has books of the market `cluster`.
pub(super) fn has_books(folder: PathBuf, cluster: ClusterId) -> std::io::Result<bool> {
    Ok(Generations { folder, market: market(cluster) }.latest()?.is_some())
}

/// Notes where the books of `folder` have been moved to, or with no `place` that they are back.
pub(super) fn note_move(
    folder: PathBuf,
    cluster: ClusterId,
    place: Option<String>,
) -> std::io::Result<()> {
    let note = Generations { folder, market: market(cluster) }.beside(store::MOVED);
    match place {
        Some(place) => std::fs::write(&note, place)?,
        None => _ = generations::unless_gone(std::fs::remove_file(&note))?,
    }
    crate::disk::flush_names(&[note])
}
