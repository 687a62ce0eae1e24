//! The *base*: the latest state that three replicas have signed, or else the one with which the hash
//! chain begins: the genesis, or what an upgrade has made.
//!
//! To show a stranger that a result is wrong, a mirror must hand over a state that the stranger can
//! believe, and every entry since. So it keeps that state in a file, and all of the log that follows.
//! The rows are in one of two files, and a small third says which. Replacing that is the one step
//! that changes the base.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_judge_state::Stopped;
use tollgate_judge_state::host::{Rows, Staged, StateDisk};
use tollgate_protocol::{Genesis, Head, Root, RowHasher, Signed, Snapshot, encode};
use tollgate_rules::FORMAT;

use crate::folder::{Draft, Folder};
use crate::frames;

const FILE: &str = "base";
const ROW_FILES: [&str; 2] = ["base-0.rows", "base-1.rows"];

/// Its methods may block.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Base {
    /// None where the chain begins.
    pub signatures: Vec<Signed<Snapshot>>,
    /// The chain's start, while the base is an upgrade's state. That is a hash of the rows, and every signed
    /// head covers it, so it needs no signature of its own.
    pub upgrade: Option<Head>,
    /// See [`Status::skipped`](crate::Status::skipped).
    pub skipped: u64,
    is_in_second_file: bool,
}

impl Base {
    pub fn read(folder: &dyn Folder) -> io::Result<Self> {
        let Some(bytes) = folder.read(FILE)? else { return Ok(Self::default()) };
        let saved = borsh::from_slice::<(Self, Root)>(&bytes).ok();
        let whole = saved.filter(|(base, checksum)| base.checksum() == *checksum);
        whole.map(|(base, _)| base).ok_or_else(|| damaged(FILE))
    }

    fn checksum(&self) -> Root {
        let mut hasher = RowHasher::default();
        hasher.add(0, FILE.as_bytes(), &encode(self));
        hasher.finish()
    }

    /// An error unless its rows are those that were signed. Reads them all.
    pub fn check_rows(&self, genesis: &Genesis, folder: &dyn Folder) -> io::Result<()> {
        let Some(mut file) = self.rows(folder)? else { return Ok(()) };
        let are_whole = match self.signatures.first() {
            Some(signed) => frames::hash_rows(&mut file).map(|hash| hash == signed.body.rows),
            None => frames::chain_start(genesis, &mut file).map(|head| head == self.upgrade),
        };
        match are_whole {
            Ok(true) => Ok(()),
            Err(error) if error.raw_os_error().is_some() => Err(error),
            _ => Err(damaged(ROW_FILES[usize::from(self.is_in_second_file)])),
        }
    }

    pub fn head(&self, genesis: &Genesis) -> Head {
        let signed = self.signatures.first().map(|it| it.body.head);
        signed.or(self.upgrade).unwrap_or_else(|| Head::first(genesis, FORMAT))
    }

    /// Its rows, in frames. The genesis has none.
    pub fn rows(&self, folder: &dyn Folder) -> io::Result<Option<Box<dyn Read + Send>>> {
        if self.signatures.is_empty() && self.upgrade.is_none() {
            return Ok(None);
        }
        let name = ROW_FILES[usize::from(self.is_in_second_file)];
        folder.open(name)?.map(Some).ok_or_else(|| damaged(name))
    }

    /// A file for the rows of the next base.
    pub fn draft_next(&self, folder: &dyn Folder) -> io::Result<Box<dyn Draft>> {
        folder.create(ROW_FILES[usize::from(!self.is_in_second_file)])
    }

    pub fn discard_next(&self, folder: &dyn Folder) -> io::Result<()> {
        folder.remove(ROW_FILES[usize::from(!self.is_in_second_file)])
    }

    /// Makes `rows` the base. It lies `skipped` entries past the last that the mirror has run.
    pub fn replace(
        &self,
        folder: &dyn Folder,
        mut rows: Box<dyn Draft>,
        signatures: Vec<Signed<Snapshot>>,
        skipped: u64,
    ) -> io::Result<Self> {
        frames::write_rows(&mut rows, &[])?;
        rows.commit()?;
        let is_in_second_file = !self.is_in_second_file;
        let skipped = self.skipped + skipped;
        let next = Self { signatures, upgrade: None, skipped, is_in_second_file };
        next.save(folder)?;
        next.discard_next(folder).map(|()| next)
    }

    fn save(&self, folder: &dyn Folder) -> io::Result<()> {
        folder.write(FILE, &encode(&(self, self.checksum())))
    }
}

/// Gives an empty `folder` the `rows` of an upgrade, whose chain starts at `head`, as its base. The mirror
/// has not run `skipped` of the entries up to there.
pub fn install_upgrade(
    folder: &dyn Folder,
    head: Head,
    skipped: u64,
    mut rows: Rows,
) -> io::Result<()> {
    let mut file = folder.create(ROW_FILES[0])?;
    while frames::copy_rows(&mut rows, &mut file)? {}
    frames::write_rows(&mut file, &[])?;
    file.commit()?;
    Base { upgrade: Some(head), skipped, ..Base::default() }.save(folder)
}

/// The error for a part of the mirror's own disk that is not as it was written.
pub fn damaged(what: &str) -> io::Error {
    let why = Stopped::DiskFailed(format!("{what} is damaged or missing"));
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Puts the rows in `file` beside `state`. They must be known to have a signed hash.
pub fn stage(file: &mut dyn Read, state: &dyn StateDisk) -> io::Result<Box<dyn Staged>> {
    let mut staged = state.stage()?;
    while let Some(rows) = frames::read_rows(file)? {
        staged.extend(rows)?;
    }
    Ok(staged)
}
