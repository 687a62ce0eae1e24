//! A look at `fjall`'s files before it opens them.
//!
//! The [digests](super::digest) decide whether a state is whole. But `fjall` deletes every file that a
//! damaged list does not name, panics on some damage, and refuses some torn writes. This spares it
//! those. It knows the layout of `fjall` 3, and no state opens in any test if that changes.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use xxhash_rust::xxh3::{Xxh3, xxh3_128};

use super::digest::damaged;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const END_MARK: [u8; 4] = *b"FJL\x03";

/// Checks the database in `directory`, which has so many `keyspaces`, and ends each journal after
/// its last whole batch.
pub fn inspect(directory: &Path, keyspaces: usize) -> io::Result<()> {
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
    journals.iter().try_for_each(|journal| trim_journal(journal))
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
fn trim_journal(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut journal = BufReader::with_capacity(1 << 20, &file);
    let mut whole_bytes = 0;
    loop {
        match is_batch_whole(&mut journal) {
            Ok(true) => whole_bytes = journal.stream_position()?,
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

fn is_batch_whole(journal: &mut impl BufRead) -> io::Result<bool> {
    let (tag, items, sequence_number): (u8, u32, i64) = borsh::from_slice(&take::<13>(journal)?)?;
    // No checksum covers the number, and one with its top bit set is a panic.
    if tag != START || sequence_number < 0 {
        return Ok(false);
    }
    let mut hasher = Xxh3::new();
    for _ in 0..items {
        let header = take::<21>(journal)?;
        let (tag, _, key_bytes, _, value_bytes): (u8, [u8; 10], u16, u32, u32) =
            borsh::from_slice(&header)?;
        if tag != ITEM {
            return Ok(false);
        }
        hasher.update(&header);
        let mut row = journal.take(u64::from(key_bytes) + u64::from(value_bytes));
        while let piece @ [_, ..] = row.fill_buf()? {
            hasher.update(piece);
            let bytes = piece.len();
            row.consume(bytes);
        }
    }
    let end: (u8, u64, [u8; 4]) = borsh::from_slice(&take::<13>(journal)?)?;
    Ok(end == (END, hasher.digest(), END_MARK))
}

fn take<const N: usize>(journal: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    journal.read_exact(&mut bytes).map(|()| bytes)
}
