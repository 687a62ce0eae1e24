//! Raft's log in append-only files, by way of the `raft-log` crate.
//!
//! An entry is written once and a purge deletes whole files, which a key-value store cannot match.
//! Every record has a checksum. What a power cut has left of an unfinished flush is dropped, and any
//! other damage is an error.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use raft_log::api::raft_log_writer::RaftLogWriter;
use raft_log::codeq::Span;
use raft_log::{ChunkId, Config, Dump, DumpApi, RaftLog, codeq};
use tollgate_durable::forget_cached;

use super::directory::create_private_directory;
use super::footprint::files_under;
use super::watermark::Watermark;
use crate::Position;
use crate::host::{Flushed, LogDisk, LogEntry, LogState, Vote};

/// Two files for each of four peers.
const FILES_AHEAD: usize = 8;
/// The least that a disk writes at once.
const SECTOR_BYTES: usize = 512;
/// The file that has what was last cut off at a hole. Nothing reads it.
const TORN: &str = "torn";

/// A [`LogDisk`] in one directory.
pub struct FileLog {
    log: RwLock<RaftLog<Types>>,
    watermark: Watermark,
    /// The files that were last read ahead.
    ahead: Mutex<VecDeque<String>>,
}

impl FileLog {
    /// Opens the log in `directory`, or creates an empty one.
    pub fn open(directory: &Path) -> io::Result<Self> {
        create_private_directory(directory)?;
        let mut config = Config::new(directory.display());
        config.wal.chunk_max_size = Some(16 << 20);
        config.wal.read_buffer_size = Some(1 << 20);
        // Long enough to gather the flushes that queued up behind the last one, and too short to
        // sleep in. Zero would give each its own fsync, and the default adds a millisecond to each.
        config.wal.flush_batch_wait = Some(Duration::from_micros(3));
        // More than a chunk: entries of the open chunk can be read from nowhere else.
        config.log_cache_capacity = Some(32 << 20);
        // Only the last file can have had a flush that failed.
        if let Some(last) = last_file(directory) {
            forget_cached(&File::open(last)?);
        }
        let mut log = open_whole(directory, Arc::new(config))?;
        // After a kill, its end may be only in the system's cache.
        log.flush(true, None)?;
        log.wait_worker_idle()?;
        let watermark = Watermark::reset(directory, end_offset(&mut log)?)?;
        let log = Self { log: log.into(), watermark, ahead: Mutex::default() };
        log.purge(Position::default()).map(|()| log)
    }
}

/// Counts from the first byte that the log ever had. Appending nothing says where its last record is.
fn end_offset(log: &mut RaftLog<Types>) -> io::Result<u64> {
    log.append([]).map(|last| last.end().0)
}

/// A power cut can leave a file longer than what has reached it, so that it ends in sectors of zeros.
/// `raft-log` forgives those only if they begin with a record. Without them, the record is merely torn.
/// It can also leave such sectors between others, which `raft-log` never forgives.
fn open_whole(directory: &Path, config: Arc<Config>) -> io::Result<RaftLog<Types>> {
    RaftLog::open(config.clone()).or_else(|error| {
        let is_torn = error.kind() == io::ErrorKind::InvalidData
            && (cut_at_hole(directory, &config)? || cut_zeros(directory)?);
        if is_torn { RaftLog::open(config) } else { Err(error) }
    })
}

/// Says whether the first bad record lay beyond the watermark, with an unwritten sector from there on.
///
/// The watermark may be behind, and rot may have zeroed what was acknowledged since. The replica
/// then has an old disk, as the rejoin rule supposes at every start. What is cut is kept in a file.
fn cut_at_hole(directory: &Path, config: &Arc<Config>) -> io::Result<bool> {
    let (mut bad, mut whole_bytes, mut last_file) = (None, 0, None);
    let dump = Dump::<Types>::new(config.clone())?;
    dump.write_with(|file: ChunkId, nth, record| {
        whole_bytes = if nth == 0 { 0 } else { whole_bytes };
        match record {
            Ok((place, _)) => whole_bytes = place.end().0,
            Err(_) => bad = bad.or(Some((file, whole_bytes))),
        }
        last_file = Some(file);
        Ok(())
    })?;
    // No file is written to until the one before it has been flushed.
    let Some((file, at)) = bad.filter(|&(file, _)| Some(file) == last_file) else {
        return Ok(false);
    };
    if Watermark::read(directory).is_none_or(|flushed| file.offset() + at < flushed) {
        return Ok(false);
    }
    let path = config.wal.chunk_path(file);
    let rest = &std::fs::read(&path)?[at as usize..];
    // The first sector may hold the end of the flush before.
    let (first, later) = rest.split_at(rest.len().min(SECTOR_BYTES - at as usize % SECTOR_BYTES));
    let mut sectors = std::iter::once(first).chain(later.chunks_exact(SECTOR_BYTES));
    if !sectors.any(|sector| sector.iter().all(|&byte| byte == 0)) {
        return Ok(false);
    }
    let kept = directory.join(TORN);
    tracing::warn!("the log's last write has a hole; moving what is left of it to {kept:?}");
    std::fs::write(kept, rest)?;
    let file = File::options().write(true).open(path)?;
    file.set_len(at)?;
    file.sync_all().map(|()| true)
}

/// The files' names are offsets, all of one width.
fn last_file(directory: &Path) -> Option<PathBuf> {
    let files = files_under(directory).into_iter().map(|(path, _)| path);
    files.filter(|it| it.extension() == Some("wal".as_ref())).max()
}

/// Says whether the last file ended in any.
fn cut_zeros(directory: &Path) -> io::Result<bool> {
    let Some(last) = last_file(directory) else { return Ok(false) };
    let bytes = std::fs::read(&last)?;
    let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
    let written = written.next_multiple_of(SECTOR_BYTES);
    if written < bytes.len() {
        let file = File::options().write(true).open(last)?;
        file.set_len(written as u64)?;
        file.sync_all()?;
    }
    Ok(written < bytes.len())
}

impl LogDisk for FileLog {
    fn state(&self) -> LogState {
        let log = self.log.read();
        let state = log.log_state();
        LogState {
            vote: state.vote().map(|vote| vote.0),
            purged: state.purged().map(|position| position.0).unwrap_or_default(),
            last: state.last().map(|position| position.0).unwrap_or_default(),
        }
    }

    fn size_bytes(&self) -> u64 {
        self.log.read().on_disk_size()
    }

    fn read(&self, indexes: Range<u64>, max_bytes: usize) -> io::Result<Vec<LogEntry>> {
        let log = self.log.read();
        let (mut entries, mut bytes) = (vec![], 0);
        for entry in log.read(indexes.start, indexes.end.max(indexes.start)) {
            let (Borsh(position), Payload(commands)) = entry?;
            bytes += commands.len();
            entries.push(LogEntry { position, commands });
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    /// `raft-log` reads only under the lock that appends need. So the entry's file and the next are
    /// first drawn into the system's cache from outside it.
    fn read_ahead(&self, index: u64) {
        let log = self.log.read();
        let closed = log.stat().closed_chunks.into_iter();
        let files = closed
            .filter(|file| file.log_state.last().is_some_and(|last| last.0.index >= index))
            .map(|file| log.config().wal.chunk_path(file.chunk_id));
        let files = Vec::from_iter(files.take(2));
        drop(log);
        let mut ahead = self.ahead.lock();
        for path in files {
            if !ahead.contains(&path) {
                // The file may have been purged. Any other failure is for the read itself to find.
                let _ = File::open(&path).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
                ahead.truncate(FILES_AHEAD - 1);
                ahead.push_front(path);
            }
        }
    }

    fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.log.write().save_vote(Borsh(vote)).map(drop)
    }

    fn record(&self) -> Option<Bytes> {
        self.log.read().log_state().user_data.clone().map(|record| record.0)
    }

    fn save_record(&self, record: Bytes) -> io::Result<()> {
        self.log.write().save_user_data(Some(Payload(record))).map(drop)
    }

    fn append(&self, entry: LogEntry) -> io::Result<()> {
        self.log.write().append([(Borsh(entry.position), Payload(entry.commands))]).map(drop)
    }

    fn truncate(&self, index: u64) -> io::Result<()> {
        self.log.write().truncate(index).map(drop)
    }

    fn purge(&self, last: Position) -> io::Result<()> {
        self.log.write().purge(Borsh(last)).map(drop)
    }

    fn flush(&self, flushed: Flushed) -> io::Result<()> {
        let mut log = self.log.write();
        let (watermark, end) = (self.watermark.clone(), end_offset(&mut log)?);
        let flushed =
            move |result: io::Result<()>| flushed(result.and_then(|()| watermark.advance(end)));
        log.flush(true, Some(Callback(Box::new(flushed))))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Types;

impl raft_log::Types for Types {
    type LogId = Borsh<Position>;
    type LogPayload = Payload;
    type Vote = Borsh<Vote>;
    type Callback = Callback;
    type UserData = Payload;

    fn log_index(position: &Borsh<Position>) -> u64 {
        position.0.index
    }

    fn payload_size(commands: &Payload) -> u64 {
        commands.0.len() as u64
    }
}

struct Callback(Flushed);

impl raft_log::Callback for Callback {
    fn send(self, result: io::Result<()>) {
        self.0(result);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Borsh<T>(T);

impl<T: BorshSerialize> codeq::Encode for Borsh<T> {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let bytes = borsh::to_vec(&self.0)?;
        writer.write_all(&bytes).map(|()| bytes.len())
    }
}

/// Borsh reports running out of bytes as bad data, but the log must tell a torn record from a
/// damaged one. These values have a fixed size, so their bytes are read first.
macro_rules! decode_fixed {
    ($($type:ty => $bytes:literal),*) => {$(
        impl codeq::Decode for Borsh<$type> {
            fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
                let mut bytes = [0; $bytes];
                reader.read_exact(&mut bytes)?;
                <$type>::try_from_slice(&bytes).map(Self)
            }
        }
    )*};
}

decode_fixed!(Position => 16, Vote => 17);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Payload(Bytes);

impl Payload {
    /// Far above any entry, and low enough that a damaged length cannot exhaust memory.
    const MAX_BYTES: u32 = 4 << 20;
}

/// The length is followed by its complement. The record's checksum comes too late to guard it: one
/// that reached past the end of the file would pass for a tear, and every later record would be cut.
impl codeq::Encode for Payload {
    fn encode<W: Write>(&self, mut writer: W) -> io::Result<usize> {
        let length = self.0.len() as u32;
        (length, !length).serialize(&mut writer)?;
        writer.write_all(&self.0).map(|()| size_of::<(u32, u32)>() + self.0.len())
    }
}

impl codeq::Decode for Payload {
    fn decode<R: Read>(mut reader: R) -> io::Result<Self> {
        let mut header = [0; size_of::<(u32, u32)>()];
        reader.read_exact(&mut header)?;
        let (length, complement): (u32, u32) = borsh::from_slice(&header)?;
        if length != !complement || length > Self::MAX_BYTES {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "an entry's length is damaged"));
        }
        let mut commands = vec![0; length as usize];
        reader.read_exact(&mut commands).map(|()| Self(commands.into()))
    }
}
