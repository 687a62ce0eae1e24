//! A look at `fjall`'s files before it opens them.
//!
//! The [digests](super::digest) decide whether a state is whole. But `fjall` deletes every file that a
//! damaged list does not name, panics on some damage, and refuses some torn writes. This spares it
//! those. It knows the layout of `fjall` 3, and no state opens in any test if that changes.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use lsm_tree::AbstractTree;
use tollgate_durable::{DirectFile, forget_cached};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::digest::{damaged, explain};
use super::recent_writes::FoundWrites;

const STEP_BYTES: usize = 1024;
const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const END_MARK: [u8; 4] = *b"FJL\x03";

/// A whole batch in a journal.
struct Batch {
    sequence_number: u64,
    /// Bit `n` says whether it writes to the keyspace `n`.
    keyspaces: u64,
}

/// Checks the database in `directory`, which has so many `keyspaces`, and ends each journal after
/// its last whole batch. The last keyspace must be the one that every checkpoint writes to.
///
/// Returns what each keyspace holds, by its folder. That is nothing if the journals are out of order.
pub fn inspect(directory: &Path, keyspaces: usize) -> io::Result<BTreeMap<OsString, FoundWrites>> {
    read(&directory.join("version"))?;
    // The first holds the names of the others.
    for keyspace in 0..=keyspaces {
        check_list_of_files(&directory.join(format!("keyspaces/{keyspace}")))?;
    }
    let mut journals = vec![];
    for entry in fs::read_dir(directory)? {
        journals.extend(Some(entry?.path()).filter(|it| it.extension() == Some("jnl".as_ref())));
    }
    if journals.is_empty() {
        return Err(damaged(format_args!("{} has no journal", directory.display())));
    }
    journals.sort_by_key(|path| path.file_stem().and_then(|it| it.to_str()?.parse::<u64>().ok()));
    let mut batches = vec![];
    journals.iter().try_for_each(|journal| trim_journal(journal, &mut batches))?;
    if !batches.is_sorted_by(|a, b| a.sequence_number < b.sequence_number) {
        return Ok(BTreeMap::new());
    }
    let find_writes = |keyspace: usize| {
        let wanted = 1 << keyspace | 1 << keyspaces;
        let checkpoints = batches.iter().filter(|batch| batch.keyspaces & wanted == wanted);
        let in_journal = checkpoints.map(|batch| batch.sequence_number).collect();
        let in_files = last_in_files(&directory.join(format!("keyspaces/{keyspace}")))?;
        Ok((keyspace.to_string().into(), FoundWrites { in_files, in_journal }))
    };
    (1..keyspaces).map(find_writes).collect()
}

fn last_in_files(keyspace: &Path) -> io::Result<Option<u64>> {
    let tree = lsm_tree::Config::new(keyspace, <_>::default(), <_>::default())
        .filter_block_pinning_policy(lsm_tree::config::PinningPolicy::all(false))
        .open();
    Ok(tree.map_err(|error| explain(error.into()))?.get_highest_persisted_seqno())
}

/// Holds each of a tree's files against its checksum, in steps of [`STEP_BYTES`]. A scan of the rows reads no
/// filter, and may be answered by caches alone. This reads all of each file, from the disk.
pub fn check_files(tree: &impl AbstractTree) -> Box<dyn Iterator<Item = io::Result<()>>> {
    let files = Vec::from_iter(tree.current_version().iter_tables().cloned());
    Box::new(files.into_iter().flat_map(|table| {
        let file = File::open(&*table.path).map(DirectFile::new);
        let mut file = file.map(|it| BufReader::with_capacity(256 << 10, it));
        let mut unfinished = Some(Xxh3::new());
        let mut step = move || {
            let Some(hasher) = &mut unfinished else { return Ok(None) };
            let file = file.as_mut().map_err(|it| io::Error::new(it.kind(), it.to_string()))?;
            let mut piece = [0; STEP_BYTES];
            let count = file.read(&mut piece)?;
            hasher.update(&piece[..count]);
            if unfinished
                .take_if(|_| count == 0)
                .is_some_and(|it| it.digest128() != table.checksum().into_u128())
            {
                return Err(damaged(format_args!("{} fails its checksum", table.path.display())));
            }
            Ok(Some(()))
        };
        std::iter::from_fn(move || step().transpose())
    }))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => damaged(format_args!("{} is missing", path.display())),
        _ => error,
    })
}

/// `current` has the number of the list and its checksum, which `fjall` writes and never checks.
fn check_list_of_files(keyspace: &Path) -> io::Result<()> {
    let wrong = || damaged(format_args!("the list of files in {} is wrong", keyspace.display()));
    let current = read(&keyspace.join("current"))?;
    let (number, checksum, _kind): (u64, u128, u8) =
        borsh::from_slice(&current).map_err(|_| wrong())?;
    let list = read(&keyspace.join(format!("v{number}")))?;
    if xxh3_128(&list) == checksum { Ok(()) } else { Err(wrong()) }
}

/// A power cut can leave any pages of the last batch unwritten. If the batch was not the last, either
/// the tables are all as of the one before it, and the log has the rest, or their digests show it.
fn trim_journal(path: &Path, batches: &mut Vec<Batch>) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    forget_cached(&file);
    let mut journal = BufReader::with_capacity(1 << 20, &file);
    let mut whole_bytes = 0;
    loop {
        match read_batch(&mut journal) {
            Ok(Some(batch)) => {
                batches.push(batch);
                whole_bytes = journal.stream_position()?;
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => break,
        }
    }
    if whole_bytes < file.metadata()?.len() {
        file.set_len(whole_bytes)?;
        file.sync_all()?;
    }
    Ok(())
}

/// None if it is not whole.
fn read_batch(journal: &mut impl BufRead) -> io::Result<Option<Batch>> {
    let (tag, items, sequence_number): (u8, u32, i64) = borsh::from_slice(&take::<13>(journal)?)?;
    // No checksum covers the number, and one with its top bit set is a panic.
    if tag != START || sequence_number < 0 {
        return Ok(None);
    }
    let mut hasher = Xxh3::new();
    let mut keyspaces = 0;
    for _ in 0..items {
        let header = take::<21>(journal)?;
        let (tag, _, keyspace, key_bytes, _, value_bytes): (u8, [u8; 2], u64, u16, u32, u32) =
            borsh::from_slice(&header)?;
        if tag != ITEM {
            return Ok(None);
        }
        keyspaces |= 1 << keyspace.min(63);
        hasher.update(&header);
        let mut row = journal.take(u64::from(key_bytes) + u64::from(value_bytes));
        while let piece @ [_, ..] = row.fill_buf()? {
            hasher.update(piece);
            let bytes = piece.len();
            row.consume(bytes);
        }
    }
    let end: (u8, u64, [u8; 4]) = borsh::from_slice(&take::<13>(journal)?)?;
    let batch = Batch { sequence_number: sequence_number as u64, keyspaces };
    Ok((end == (END, hasher.digest(), END_MARK)).then_some(batch))
}

fn take<const N: usize>(journal: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    journal.read_exact(&mut bytes).map(|()| bytes)
}
