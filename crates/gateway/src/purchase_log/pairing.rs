//! Whether a write-ahead log belongs to the database beside it. All of this blocks.
//!
//! SQLite applies any log that it finds, and so corrupts a backup that has taken the database's place. An inode
//! cannot tell: a copy of the same file has another, and a backup that is copied over the file has the same.
//! So each commit puts a new stamp in the database's header, which the log then holds too. A log belongs to a
//! file whose stamp is one of its own, or the one before its first.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;

use super::rows;

// These are from SQLite's file format.
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const SCHEMA_VERSION_AT: usize = 40;
const APPLICATION_ID_AT: usize = 68;

/// One state of a database.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// Its low half is random, and its high half is the low half of the stamp before.
    stamp: u32,
    /// A copy whose pages are laid out anew has another.
    schema_version: u32,
}

/// Stamps the transaction that is under way.
pub fn stamp(db: &Connection) -> rusqlite::Result<()> {
    let random = u16::from_le_bytes(tollgate_wire::random());
    let stamp = header_field(db, "application_id")? << 16 | u32::from(random);
    db.pragma_update(None, "application_id", stamp.cast_signed())
}

/// Whether the log at `log` has commits that are not for the sound database at `path`.
pub fn is_foreign(log: &Path, path: &Path) -> io::Result<bool> {
    let look = || io::Result::Ok((state_of(path), states_in(log)?));
    let mut seen = look()?;
    loop {
        let (Some(file), logged @ [first, ..]) = (seen.0, &seen.1[..]) else { return Ok(false) };
        let follows =
            first.stamp >> 16 == file.stamp & 0xffff && first.schema_version == file.schema_version;
        // An operator's own tool leaves the stamp as it is.
        let is_altered = first.stamp == file.stamp && first.schema_version > file.schema_version;
        if follows || is_altered || logged.contains(&file) {
            return Ok(false);
        }
        // Another gateway may have begun the log anew between the two reads.
        if std::mem::replace(&mut seen, look()?) == seen {
            return Ok(true);
        }
    }
}

/// How SQLite is told to open `path` with this `parameter`.
pub fn uri(path: &Path, parameter: &str) -> String {
    let bytes = path.as_os_str().as_encoded_bytes().iter();
    format!("file:{}?{parameter}", String::from_iter(bytes.map(|byte| format!("%{byte:02x}"))))
}

/// Of the file without its log. SQLite reads it, since to close the file here would free this process's locks on it.
pub fn state_of(path: &Path) -> Option<State> {
    let db = Connection::open(uri(path, "mode=ro&immutable=1")).ok()?;
    // A checkpoint that was cut short leaves a file that is shorter than its header says.
    db.pragma_update(None, "writable_schema", true).ok()?;
    let state = State {
        stamp: header_field(&db, "application_id").ok()?,
        schema_version: header_field(&db, "schema_version").ok()?,
    };
    (i64::from(header_field(&db, "user_version").ok()?) == rows::FORMAT).then_some(state)
}

fn header_field(db: &Connection, name: &str) -> rusqlite::Result<u32> {
    db.pragma_query_value(None, name, |row| row.get(0).map(i32::cast_unsigned))
}

/// The oldest first.
fn states_in(log: &Path) -> io::Result<Vec<State>> {
    let mut states = Vec::new();
    let word = |bytes: &[u8], at: usize| u32::from_be_bytes(std::array::from_fn(|n| bytes[at + n]));
    let mut read = || {
        let log = File::open(log)?;
        let mut header = [0; LOG_HEADER_BYTES];
        log.read_exact_at(&mut header, 0)?;
        let (page_bytes, salt) = (word(&header, 8) as usize, &header[16..24]);
        let mut frame = [0; FRAME_HEADER_BYTES + APPLICATION_ID_AT + 4];
        for offset in (LOG_HEADER_BYTES as u64..).step_by(FRAME_HEADER_BYTES + page_bytes) {
            log.read_exact_at(&mut frame, offset)?;
            if frame[8..16] != *salt {
                break;
            }
            let page = &frame[FRAME_HEADER_BYTES..];
            states.extend((word(&frame, 0) == 1).then(|| State {
                stamp: word(page, APPLICATION_ID_AT),
                schema_version: word(page, SCHEMA_VERSION_AT),
            }));
        }
        io::Result::Ok(())
    };
    match read() {
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Err(error)
        }
        _ => Ok(states),
    }
}
