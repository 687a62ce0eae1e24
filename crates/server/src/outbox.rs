//! All that a server keeps on disk: the claims that the judge has been slow to acknowledge.

use std::path::PathBuf;
use std::{fs, io};

use futures::FutureExt;
use futures::future::BoxFuture;
use tollgate_protocol::AnswerId;

/// The seam between a server and its disk. Losing a record loses the price of one answer and
/// nothing else, so failures are logged and never stop a sale.
pub trait Outbox: Send + Sync {
    /// Every record that was put and not removed, before this start.
    fn records(&self) -> BoxFuture<'static, Vec<(AnswerId, Vec<u8>)>>;

    /// Keeps `record` under `id`.
    fn put(&self, id: AnswerId, record: Vec<u8>) -> BoxFuture<'static, ()>;

    /// Drops the record under `id`.
    fn remove(&self, id: AnswerId) -> BoxFuture<'static, ()>;
}

/// An outbox with a file for each record.
///
/// Files are not synced: that would compete for the disk just when the judge is struggling, to save
/// a few answers' prices in a power cut. A torn file is harmless, since the judge checks every byte
/// of a claim against a root or a signature.
#[derive(Clone, Debug)]
pub struct FileOutbox(PathBuf);

impl FileOutbox {
    /// The outbox at `path`, which is made if need be.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&path).map(|()| Self(path))
    }

    fn off_thread<T: Default + Send + 'static>(
        &self,
        work: impl FnOnce(PathBuf) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let path = self.0.clone();
        let done = tokio::task::spawn_blocking(move || work(path));
        let or_log = |error| {
            tracing::warn!(%error, "cannot use the outbox; a restart may lose unclaimed answers");
            T::default()
        };
        done.map(move |done| done.map_err(io::Error::other).flatten().unwrap_or_else(or_log))
            .boxed()
    }
}

impl Outbox for FileOutbox {
    fn records(&self) -> BoxFuture<'static, Vec<(AnswerId, Vec<u8>)>> {
        let read = |entry: fs::DirEntry| {
            Some((entry.file_name().to_str()?.parse().ok()?, fs::read(entry.path()).ok()?))
        };
        self.off_thread(move |path| Ok(fs::read_dir(path)?.flatten().filter_map(read).collect()))
    }

    fn put(&self, id: AnswerId, record: Vec<u8>) -> BoxFuture<'static, ()> {
        self.off_thread(move |path| fs::write(path.join(id.to_string()), record))
    }

    fn remove(&self, id: AnswerId) -> BoxFuture<'static, ()> {
        self.off_thread(move |path| match fs::remove_file(path.join(id.to_string())) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }
}
