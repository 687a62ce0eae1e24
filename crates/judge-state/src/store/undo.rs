//! What each checkpoint since the [anchor](crate::host::Anchor) has written over.
//!
//! There is one file for each, named for the entry that it leads back to. It is durable before its
//! checkpoint is, so one that is named for the last checkpoint may be torn, and is never read.
//!
//! The files have no checksums. Rows that are made from them are held against the anchor's digest.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter};
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_rules::Table;

use super::digest::{Kept, damaged};
use super::directory::{create_private_directory, flush_directory};
use crate::host::{Key, TableNo};
use crate::state::Change;

pub struct Undo(PathBuf);

/// The file of a checkpoint that is about to be written.
pub struct UndoWriter(BufWriter<File>);

impl Undo {
    pub fn of(generation: &Path) -> Self {
        Self(generation.join("undo"))
    }

    pub fn exists(&self) -> io::Result<bool> {
        self.0.try_exists()
    }

    fn file(&self, index: u64) -> PathBuf {
        self.0.join(index.to_string())
    }

    /// In ascending order.
    fn indexes(&self) -> io::Result<Vec<u64>> {
        let mut indexes = vec![];
        if self.exists()? {
            for entry in fs::read_dir(&self.0)? {
                let name = entry?.file_name();
                indexes.extend(name.to_str().and_then(|name| name.parse::<u64>().ok()));
            }
        }
        indexes.sort_unstable();
        Ok(indexes)
    }

    /// Begins the way back to the checkpoint at `index`, whose rows are `kept`.
    pub fn begin(&self, index: u64, kept: Kept) -> io::Result<UndoWriter> {
        if !self.exists()? {
            create_private_directory(&self.0)?;
        }
        let mut file = BufWriter::with_capacity(1 << 20, File::create(self.file(index))?);
        kept.serialize(&mut file)?;
        Ok(UndoWriter(file))
    }

    pub fn finish(&self, UndoWriter(file): UndoWriter) -> io::Result<()> {
        file.into_inner()?.sync_all()?;
        flush_directory(&self.0)
    }

    /// Which rows were kept at the checkpoint at `index`. Without its file, all are taken to be.
    pub fn kept_at(&self, index: u64) -> Kept {
        let file = File::open(self.file(index));
        file.and_then(|mut file| Kept::deserialize_reader(&mut file)).unwrap_or_default()
    }

    /// What takes the checkpoint at the end of `indexes` back to the one at their start, in order.
    ///
    /// That can be as large as a storm, so the files are merged as they are read. They may be deleted
    /// meanwhile.
    pub fn changes(
        &self,
        indexes: Range<u64>,
        kept: Kept,
    ) -> io::Result<impl Iterator<Item = io::Result<Change>> + Send + use<>> {
        let indexes = self.indexes()?.into_iter().filter(|index| indexes.contains(index));
        let files = indexes.map(|index| UndoReader::open(self.file(index)));
        let mut merge = Merge { files: files.collect::<io::Result<_>>()?, heads: <_>::default() };
        (0..merge.files.len()).try_for_each(|nth| merge.advance(nth))?;
        let is_kept =
            move |((table, key), _): &Change| kept.contains(Table::ALL[usize::from(*table)], key);
        let changes = std::iter::from_fn(move || merge.next().transpose());
        Ok(changes.filter(move |change| change.as_ref().map_or(true, is_kept)))
    }

    pub fn forget_before(&self, index: u64) -> io::Result<()> {
        let mut earlier = self.indexes()?.into_iter().filter(|&it| it < index);
        earlier.try_for_each(|index| fs::remove_file(self.file(index)))
    }
}

impl UndoWriter {
    /// Rows must come in order of table and key.
    pub fn add(&mut self, table: Table, key: &[u8], old: Option<&[u8]>) -> io::Result<()> {
        (table, key, old).serialize(&mut self.0)
    }
}

struct UndoReader {
    path: PathBuf,
    file: BufReader<File>,
    last: Option<(TableNo, Key)>,
}

impl UndoReader {
    fn open(path: PathBuf) -> io::Result<Self> {
        let mut reader = Self { file: BufReader::new(File::open(&path)?), path, last: None };
        Kept::deserialize_reader(&mut reader.file).map_err(|_| reader.unreadable())?;
        Ok(reader)
    }

    fn next(&mut self) -> io::Result<Option<Change>> {
        if self.file.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let row = <(Table, Vec<u8>, Option<Vec<u8>>)>::deserialize_reader(&mut self.file).ok();
        let row = row.filter(|(_, key, _)| (1..=Key::MAX_BYTES).contains(&key.len()));
        let row = row.map(|(table, key, old)| ((table as TableNo, Key::new(&key)), old));
        let row = row.filter(|&(place, _)| self.last < Some(place));
        let (place, old) = row.ok_or_else(|| self.unreadable())?;
        self.last = Some(place);
        Ok(Some((place, old.map(Into::into))))
    }

    fn unreadable(&self) -> io::Error {
        damaged(format_args!(
            "{} is wrong; if no other replica holds the state, move only its folder aside",
            self.path.display()
        ))
    }
}

struct Merge {
    /// Oldest first.
    files: Vec<UndoReader>,
    /// The next row of each, by its place and then by the file's number.
    heads: BTreeMap<((TableNo, Key), usize), Option<Bytes>>,
}

impl Merge {
    /// The oldest file that has a row says what it was at the start.
    fn next(&mut self) -> io::Result<Option<Change>> {
        let Some(((place, nth), old)) = self.heads.pop_first() else { return Ok(None) };
        self.advance(nth)?;
        while let Some(later) = self.heads.first_entry().filter(|it| it.key().0 == place) {
            let ((_, nth), _) = later.remove_entry();
            self.advance(nth)?;
        }
        Ok(Some((place, old)))
    }

    fn advance(&mut self, nth: usize) -> io::Result<()> {
        self.heads.extend(self.files[nth].next()?.map(|(place, old)| ((place, nth), old)));
        Ok(())
    }
}
