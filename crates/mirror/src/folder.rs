//! The files that a mirror keeps beside its two stores.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::PathBuf;

/// Files that are only ever replaced whole. Every method may block.
pub trait Folder: Send + Sync + 'static {
    /// Begins a file. Any that has the name stays until the new one is committed.
    fn create(&self, name: &str) -> io::Result<Box<dyn Draft>>;

    /// A file as it is now, even if it is replaced while it is read.
    fn open(&self, name: &str) -> io::Result<Option<Box<dyn Read + Send>>>;

    /// Removes a file, if it is there.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// How much more may be written.
    fn free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

/// A file that is being written.
pub trait Draft: Write + Send {
    /// Makes it durable under its name.
    fn commit(self: Box<Self>) -> io::Result<()>;
}

impl dyn Folder {
    pub(crate) fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let Some(mut file) = self.open(name)? else { return Ok(None) };
        let mut bytes = vec![];
        file.read_to_end(&mut bytes).map(|_| Some(bytes))
    }

    pub(crate) fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut draft = self.create(name)?;
        draft.write_all(bytes).and_then(|()| draft.commit())
    }
}

/// A real directory, which must exist.
pub struct Directory(pub PathBuf);

struct FileDraft {
    file: BufWriter<File>,
    path: PathBuf,
}

impl Folder for Directory {
    fn free_bytes(&self) -> io::Result<u64> {
        let disk = rustix::fs::statvfs(&self.0)?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn Draft>> {
        let path = self.0.join(name);
        let file = BufWriter::new(File::create(path.with_added_extension("draft"))?);
        Ok(Box::new(FileDraft { file, path }))
    }

    fn open(&self, name: &str) -> io::Result<Option<Box<dyn Read + Send>>> {
        let file = unless_missing(File::open(self.0.join(name)))?;
        Ok(file.map(|file| Box::new(BufReader::new(file)) as _))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let path = self.0.join(name);
        unless_missing(fs::remove_file(path.with_added_extension("draft")))?;
        unless_missing(fs::remove_file(path)).map(drop)
    }
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Write for FileDraft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Draft for FileDraft {
    fn commit(self: Box<Self>) -> io::Result<()> {
        let Self { file, path } = *self;
        file.into_inner()?;
        tollgate_durable::publish(&path.with_added_extension("draft"), &path)
    }
}
