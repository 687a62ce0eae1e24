//! Real files.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use hashlink::LruCache;
use parking_lot::Mutex;
use rustix::io::Errno;
use tollgate_durable::DirectFile;

use super::tail::Tail;
use super::{Files, UNLIMITED_BYTES};

const MAX_OPEN_FILES: usize = 32;
/// One passing error would otherwise fail a start.
const READ_RETRIES: u32 = 2;

/// A directory of the operating system's. Its files hold prompts, so only their owner can read them.
pub struct Directory {
    path: PathBuf,
    open: Mutex<LruCache<String, Arc<File>>>,
    /// How many files have been created. It starts at one, for those of an earlier process.
    created: AtomicU64,
    /// How many of those have durable names.
    named: AtomicU64,
    failed_reads: AtomicU64,
    tail: Tail,
}

impl Directory {
    /// Opens the directory, and durably creates it if it is missing. Its parent must exist.
    pub fn open(path: &Path) -> io::Result<Self> {
        match fs::create_dir(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            created => created?,
        }
        File::open(path.join(".."))?.sync_all()?;
        let open = Mutex::new(LruCache::new(MAX_OPEN_FILES));
        Ok(Self {
            path: path.to_owned(),
            open,
            created: 1.into(),
            named: 0.into(),
            failed_reads: 0.into(),
            tail: Tail::new()?,
        })
    }

    fn file(&self, name: &str, create: bool) -> io::Result<Arc<File>> {
        if let Some(file) = self.open.lock().get(name) {
            return Ok(file.clone());
        }
        let file = Arc::new(self.new_handle(name, create)?);
        self.open.lock().insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn new_handle(&self, name: &str, create: bool) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(create).mode(0o600);
        let file = options.open(self.path.join(name))?;
        self.created.fetch_add(create.into(), SeqCst);
        Ok(file)
    }

    /// Has `read` fill the rest of `buffer`, of which it is told how much is filled, for as long as it can.
    fn fill(
        &self,
        buffer: &mut [u8],
        read: impl Fn(&mut [u8], u64) -> io::Result<usize>,
    ) -> io::Result<()> {
        let mut filled = 0;
        let mut retries = 0;
        while filled < buffer.len() {
            match read(&mut buffer[filled..], filled as u64) {
                Ok(0) => break,
                Ok(count) => filled += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if Errno::from_io_error(&error) != Some(Errno::IO) => return Err(error),
                Err(_) if retries < READ_RETRIES => retries += 1,
                Err(_) => {
                    self.failed_reads.fetch_add(1, SeqCst);
                    break;
                }
            }
        }
        buffer[filled..].fill(0);
        Ok(())
    }
}

fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Files for Directory {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let describe = |entry: fs::DirEntry| {
            Ok((entry.file_name().to_string_lossy().into_owned(), entry.metadata()?.len()))
        };
        fs::read_dir(&self.path)?.map(|entry| describe(entry?)).collect()
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.tail.read(name, offset, buffer) {
            return Ok(());
        }
        let file = if_found(self.file(name, false))?;
        self.fill(buffer, |rest, filled| {
            file.as_ref().map_or(Ok(0), |file| file.read_at(rest, offset + filled))
        })
    }

    fn read_from_disk(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = if_found(File::open(self.path.join(name)))?.map(DirectFile::new);
        self.fill(buffer, |rest, filled| {
            file.as_ref().map_or(Ok(0), |file| file.read_at(rest, offset + filled))
        })
    }

    fn failed_reads(&self) -> u64 {
        self.failed_reads.load(SeqCst)
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file(name, true)?.write_all_at(bytes, offset)
    }

    fn append(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset == 0 {
            self.tail.begin(name, self.new_handle(name, true)?);
        }
        self.tail.append(name, offset, bytes)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.file(name, false)?.sync_data()?;
        let created = self.created.load(SeqCst);
        if self.named.load(SeqCst) < created {
            File::open(&self.path)?.sync_all()?;
            self.named.fetch_max(created, SeqCst);
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        let disk = rustix::fs::statvfs(&self.path).ok().filter(|disk| disk.f_blocks > 0);
        disk.map_or(UNLIMITED_BYTES, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.tail.forget(name);
        self.open.lock().remove(name);
        if_found(fs::remove_file(self.path.join(name))).map(drop)
    }
}
