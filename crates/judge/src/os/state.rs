//! The rules' rows in `fjall`, a log-structured merge tree.
//!
//! Each snapshot is received into a database of its own, a *generation*, in a numbered directory.
//! Creating the file `chosen` there is the one step that installs it. The highest chosen generation
//! is the state, and every other is deleted when it is no longer read, or at the next start.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use bytes::Bytes;
use parking_lot::RwLock;

use super::generation::{CHOSEN, Generation, explain};
use crate::Position;
use crate::host::{Changes, Export, Row, Staged, StateDisk, TableNo};

/// How much of a snapshot is gathered in memory to make one file.
const RUN_BYTES: usize = 32 << 20;

pub struct FileState {
    directory: PathBuf,
    current: Arc<RwLock<Arc<Generation>>>,
    next_number: AtomicU64,
}

impl FileState {
    pub fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let mut numbers = vec![];
        for entry in fs::read_dir(directory)? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        let path = |number: u64| directory.join(number.to_string());
        let chosen = numbers.iter().copied().filter(|&n| path(n).join(CHOSEN).exists()).max();
        for stale in numbers.into_iter().filter(|&number| Some(number) != chosen) {
            fs::remove_dir_all(path(stale))?;
        }
        let number = chosen.unwrap_or(0);
        let generation = Generation::open(path(number), chosen.is_some())?;
        generation.choose()?;
        generation.warm();
        Ok(Self {
            directory: directory.to_owned(),
            current: Arc::new(RwLock::new(Arc::new(generation))),
            next_number: AtomicU64::new(number + 1),
        })
    }

    fn current(&self) -> Arc<Generation> {
        self.current.read().clone()
    }
}

impl StateDisk for FileState {
    fn position(&self) -> io::Result<Position> {
        self.current().position()
    }

    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.current.read().tables[usize::from(table)].get(key).map_err(explain)?;
        Ok(value.map(Bytes::from))
    }

    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        for row in self.current().tables[usize::from(table)].iter() {
            visit(&row.value().map_err(explain)?);
        }
        Ok(())
    }

    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        let generation = self.current();
        generation.checkpoint(changes, position)?;
        generation.make_room().map_err(explain)?;
        generation.forget_games().map_err(explain)?;
        generation.forget_tokens().map_err(explain)
    }

    fn export(&self) -> io::Result<Export> {
        self.current().export()
    }

    fn stage(&self) -> io::Result<Box<dyn Staged>> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let generation = Generation::open(self.directory.join(number.to_string()), false)?;
        Ok(Box::new(Incoming { generation, current: self.current.clone(), run: vec![], bytes: 0 }))
    }
}

/// Sorted rows go straight into the trees' files, past the journal and the memtables.
struct Incoming {
    generation: Generation,
    current: Arc<RwLock<Arc<Generation>>>,
    run: Vec<Row>,
    bytes: usize,
}

impl Incoming {
    fn write_run(&mut self) -> fjall::Result<()> {
        for rows in self.run.chunk_by(|a, b| a.table == b.table) {
            let mut files = self.generation.tables[usize::from(rows[0].table)].start_ingestion()?;
            rows.iter().try_for_each(|row| files.write(&row.key[..], &row.value[..]))?;
            files.finish()?;
        }
        self.run.clear();
        self.bytes = 0;
        Ok(())
    }
}

impl Staged for Incoming {
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()> {
        let bytes = rows.iter().map(|row| size_of::<Row>() + row.key.len() + row.value.len());
        self.bytes += bytes.sum::<usize>();
        self.run.extend(rows);
        if self.bytes < RUN_BYTES { Ok(()) } else { self.write_run().map_err(explain) }
    }

    fn install(mut self: Box<Self>, position: Position) -> io::Result<()> {
        self.write_run().map_err(explain)?;
        self.generation.checkpoint(&Changes::new(), position)?;
        self.generation.choose()?;
        let old = std::mem::replace(&mut *self.current.write(), Arc::new(self.generation));
        old.retire();
        Ok(())
    }
}
