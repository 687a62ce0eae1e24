//! Books in an SQLite file, which the gateways of one host may share. All in this module blocks.

pub mod backup;
mod damage;
mod file;
mod generations;
mod progress;
mod sources;
mod store;
#[cfg(test)]
pub(super) mod tests;

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tollgate_protocol::ClusterId;

use self::generations::Generations;
pub(super) use self::generations::market;
pub(super) use self::sources::find_own;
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

/// Whether `folder` has books of the market `cluster`. It fails if they are in use where no seal can stop that.
pub(super) fn has_books(folder: PathBuf, cluster: ClusterId) -> Result<bool> {
    let books = Generations { folder, market: market(cluster) };
    ensure!(
        !sources::has_gateway_of_format_2(&books),
        "a gateway of an earlier release still uses these books. Stop it"
    );
    Ok(books.latest()?.is_some())
}

/// Opens and checks a file of format 1.
pub(super) fn open_format_1(path: &std::path::Path) -> Result<rusqlite::Connection> {
    damage::open_as(path, 1..=1, |_| Ok(true))
}
