//! What a buyer keeps of orders that may yet be claimed, so that it outlasts the buyer's process.
//!
//! Each try at an answer has a file of its own, if it has anything to keep: when its last order expires,
//! and then the excerpts that its servers signed. The process that wrote a file removes it once the claim
//! has been examined, or none can come. Files that another process wrote are *inherited*. That process may
//! still be finishing its purchases, so they are listed and read again for every look.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tollgate_protocol::{AnswerId, ClusterId, LogTime, PartyKey, Signed, SignedTokens, encode};

use super::evidence::Excerpts;
use crate::disk;

const SUFFIX: &str = ".order";
/// A file that nobody could use, such as that of a user who has been dropped, goes after this long.
const STALE_AFTER: Duration = Duration::from_secs(90 * 24 * 3600);

#[derive(Default)]
pub(super) struct Unclaimed {
    folder: OnceLock<Folder>,
    /// How many [`Hold`]s each answer has, if any.
    holds: Mutex<BTreeMap<AnswerId, usize>>,
}

struct Folder {
    path: PathBuf,
    /// Tells this process's files from inherited ones.
    writer: [u8; 8],
}

/// Says that this process may order an answer, or has an order for it that may be claimed.
pub(super) struct Hold(Arc<Unclaimed>, AnswerId);

#[derive(BorshSerialize, BorshDeserialize)]
struct Name {
    user: PartyKey,
    id: AnswerId,
    writer: [u8; 8],
    attempt: [u8; 8],
}

/// One try's file, which is not made until it is first saved.
pub(super) struct OrderFile {
    path: PathBuf,
    has_been_opened: bool,
    /// What is known to be in it.
    expiry: LogTime,
    excerpts: usize,
    bytes: u64,
}

/// A file that another process wrote.
pub(super) struct Inherited {
    pub user: PartyKey,
    pub id: AnswerId,
    path: PathBuf,
}

impl Unclaimed {
    /// Only the first call counts, which this says.
    pub fn keep_in(&self, path: PathBuf) -> io::Result<bool> {
        disk::make_folder(&path)?;
        Ok(self.folder.set(Folder { path, writer: tollgate_wire::random() }).is_ok())
    }

    pub fn hold(self: &Arc<Self>, id: AnswerId) -> Hold {
        *self.holds.lock().entry(id).or_default() += 1;
        Hold(self.clone(), id)
    }

    /// Whether an order for this answer may yet be claimed, for all that this folder and this process know.
    pub async fn may_stand(&self, id: AnswerId) -> bool {
        let is_held = self.holds.lock().contains_key(&id);
        is_held || self.inherited().await.iter().any(|file| file.id == id)
    }

    pub fn file(&self, user: PartyKey, id: AnswerId) -> Option<OrderFile> {
        let &Folder { ref path, writer } = self.folder.get()?;
        let name = Name { user, id, writer, attempt: tollgate_wire::random() };
        let path = path.join(hex::encode(encode(&name)) + SUFFIX);
        Some(OrderFile { path, has_been_opened: false, expiry: LogTime(0), excerpts: 0, bytes: 0 })
    }

    /// The files for this answer in the folders of other gateways that share the cache.
    pub async fn beside(&self, id: AnswerId) -> Vec<Inherited> {
        let Some(&Folder { ref path, writer }) = self.folder.get() else { return vec![] };
        let own = path.clone();
        let look = move || {
            let entries = own.parent().and_then(|cache| cache.read_dir().ok());
            let folders = entries.into_iter().flatten().flatten().map(|entry| entry.path());
            let files = folders.filter(|it| *it != own).flat_map(|it| list(&it, writer));
            files.filter(|file| file.id == id).collect()
        };
        spawn_blocking(look).await.unwrap_or_default()
    }

    pub async fn inherited(&self) -> Vec<Inherited> {
        let Some(&Folder { ref path, writer }) = self.folder.get() else { return vec![] };
        let path = path.clone();
        spawn_blocking(move || list(&path, writer)).await.unwrap_or_default()
    }
}

fn list(folder: &Path, own: [u8; 8]) -> Vec<Inherited> {
    let inherited = |entry: fs::DirEntry| {
        let name = hex::decode(entry.file_name().to_str()?.strip_suffix(SUFFIX)?).ok()?;
        let Name { user, id, writer, .. } = borsh::from_slice(&name).ok()?;
        if writer == own {
            return None;
        }
        let written_at = entry.metadata().and_then(|it| it.modified()).ok()?;
        if written_at.elapsed().is_ok_and(|age| age > STALE_AFTER) {
            _ = fs::remove_file(entry.path());
            return None;
        }
        Some(Inherited { user, id, path: entry.path() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(inherited).collect()
}

impl Hold {
    pub fn is_shared(&self) -> bool {
        self.0.holds.lock()[&self.1] > 1
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut holds = self.0.holds.lock();
        match holds.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(holds.remove(&self.1)),
        }
    }
}

impl OrderFile {
    /// Adds what is new. A disk that fails stops no purchase, since memory still serves until a restart.
    pub async fn save(&mut self, expiry: LogTime, excerpts: &Excerpts) {
        let count = excerpts.borrow().len();
        while (self.expiry, self.excerpts) != (expiry, count) {
            let (path, head) = (self.path.clone(), encode(&expiry));
            let news =
                Vec::from_iter(excerpts.borrow()[self.excerpts..count].iter().flat_map(encode));
            let (had, from) = (self.bytes, self.bytes.max(head.len() as u64));
            let end = from + news.len() as u64;
            let write = move |file: &fs::File| {
                // The next gateway removes a file that it is done with.
                if file.metadata()?.len() < had {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                file.write_all_at(&head, 0)?;
                file.write_all_at(&news, from)
            };
            self.has_been_opened = true;
            let written = spawn_blocking(move || disk::update(&path, write)).await;
            match written.unwrap_or_else(|error| Err(error.into())) {
                Ok(()) => (self.expiry, self.excerpts, self.bytes) = (expiry, count, end),
                Err(_) if had > 0 => (self.expiry, self.excerpts, self.bytes) = (LogTime(0), 0, 0),
                Err(error) => {
                    return tracing::warn!(%error, "cannot save an order; a restart would forget it");
                }
            }
        }
    }

    pub fn remove(self) {
        if self.has_been_opened {
            spawn_blocking(|| fs::remove_file(self.path));
        }
    }
}

impl Inherited {
    /// The expiry, and the excerpts that are whole. There is none of a file that is still being made.
    pub async fn read(&self, cluster: ClusterId) -> Option<(LogTime, Vec<Signed<SignedTokens>>)> {
        let path = self.path.clone();
        let read = move || {
            let bytes = fs::read(path).ok()?;
            let mut rest = &bytes[..];
            let expiry = LogTime::deserialize(&mut rest).ok()?;
            let excerpts =
                std::iter::from_fn(|| Signed::<SignedTokens>::deserialize(&mut rest).ok());
            Some((expiry, excerpts.filter(|it| it.verify(cluster).is_ok()).collect()))
        };
        spawn_blocking(read).await.ok()?
    }

    pub async fn remove(self) {
        _ = spawn_blocking(|| fs::remove_file(self.path)).await;
    }
}
