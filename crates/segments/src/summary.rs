//! What a start needs to know without reading the segments or the index.
//!
//! The summary is saved before the index, so it accounts for every slot on disk. It has two copies,
//! written one after the other, so neither a torn write nor a flipped bit loses it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::Files;
use crate::record::Location;

const COPIES: [&str; 2] = ["summary-a", "summary-b"];

/// Which answers use a segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// Includes every answer that is bound to one of its records.
    pub answers: Range<u64>,
    /// The size of those records.
    pub bytes: u64,
}

impl Usage {
    /// Stands in for a lost usage. It makes the next collection look through the index.
    pub const UNKNOWN: Self = Self { answers: 0..u64::MAX, bytes: 0 };

    pub fn add(&mut self, answer: u64, location: Location) {
        let start = if self.answers.is_empty() { answer } else { self.answers.start.min(answer) };
        self.answers = start..self.answers.end.max(answer + 1);
        self.bytes = self.bytes.saturating_add(location.len.into());
    }
}

#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// No fresh record before this one will be asked for by its id alone.
    pub scan_from: Location,
    /// Numbers are never used again, because old slots may still name them.
    pub next_segment: u32,
    pub usage: BTreeMap<u32, Usage>,
}

impl Summary {
    /// Reads the newer of the undamaged copies. `listing` is the folder's.
    pub fn load(files: &dyn Files, listing: &[(String, u64)]) -> io::Result<Option<Self>> {
        let first = read_copy(files, listing, COPIES[0])?;
        Ok(first.or(read_copy(files, listing, COPIES[1])?))
    }

    /// Brings the second copy up to the first, so that it is safe to write over the first.
    pub fn mend(files: &dyn Files, listing: &[(String, u64)]) -> io::Result<()> {
        if let Some(first) = read_copy(files, listing, COPIES[0])? {
            files.sync(COPIES[0])?;
            first.write_copy(files, COPIES[1])?;
        }
        Ok(())
    }

    pub fn save(&self, files: &dyn Files) -> io::Result<()> {
        COPIES.iter().try_for_each(|name| self.write_copy(files, name))
    }

    fn write_copy(&self, files: &dyn Files, name: &str) -> io::Result<()> {
        let body = borsh::to_vec(self)?;
        files.write(name, 0, &borsh::to_vec(&(xxh3_64(&body), body))?)?;
        files.sync(name)
    }
}

fn read_copy(
    files: &dyn Files,
    listing: &[(String, u64)],
    name: &str,
) -> io::Result<Option<Summary>> {
    let len = listing.iter().find(|(file, _)| file == name).map_or(0, |(_, len)| *len);
    let mut bytes = vec![0; len as usize];
    files.read(name, 0, &mut bytes)?;
    // The rest of an earlier, longer summary may follow.
    let framed = <(u64, Vec<u8>)>::deserialize(&mut &bytes[..]).ok();
    let whole = framed.filter(|(checksum, body)| *checksum == xxh3_64(body));
    Ok(whole.and_then(|(_, body)| borsh::from_slice(&body).ok()))
}
