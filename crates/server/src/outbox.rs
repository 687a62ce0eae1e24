//! What a server keeps on disk of its sales: the claims that the judge has been slow to acknowledge.

use std::path::{Path, PathBuf};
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

    /// Lists the record under `id` no more, since this process has no use for it. By default it is dropped.
    fn set_aside(&self, id: AnswerId) -> BoxFuture<'static, ()> {
        self.remove(id)
    }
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
        self.off_thread(move |path| {
            let mut records = vec![];
            for entry in fs::read_dir(path)? {
                let path = entry?.path();
                match read_record(&path) {
                    Ok(record) => records.push(record),
                    Err(error) => {
                        tracing::error!(path = %path.display(), %error, "cannot read a file in the outbox");
                    }
                }
            }
            Ok(records)
        })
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

    /// Moves its file to a folder beside the outbox, whose name ends in `.unfiled`.
    fn set_aside(&self, id: AnswerId) -> BoxFuture<'static, ()> {
        self.off_thread(move |path| {
            let (aside, name) = (path.with_extension("unfiled"), id.to_string());
            fs::create_dir_all(&aside)?;
            fs::rename(path.join(&name), aside.join(&name))?;
            tracing::warn!(%id, "its file has been moved to {}", aside.display());
            Ok(())
        })
    }
}

fn read_record(path: &Path) -> io::Result<(AnswerId, Vec<u8>)> {
    let id = path.file_name().and_then(|name| name.to_str()?.parse().ok());
    let id = id.ok_or_else(|| io::Error::other("its name is not an answer's id"))?;
    Ok((id, fs::read(path)?))
}
