//! What replicas sign about the log, so that anyone can hold them to it.
//!
//! Two hashes run along the committed entries. One covers what the entries say, and needs no state.
//! The other covers what the rules made of them. About once a second every replica signs both, after
//! the same entry. A wrong first hash is then a fork, and a wrong second one is a broken rule.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signed::hash;
use crate::{Genesis, LogTime, Root, Seal, Signable};

/// The version of the judge's rules. It changes in every release in which rows, or what an entry does, have
/// changed. `tollgate-upgrade` must convert the rows of each earlier release.
pub const RULES_VERSION: u32 = 41;

/// How many terms an epoch has. A judge that is restored from a backup begins in a new one.
pub const TERMS_PER_EPOCH: u64 = 1 << 20;

/// The end of the chain, as of one entry. Only numbered ones are signed.
///
/// An honest replica never signs two heads that differ and have the same number and
/// [epoch](Self::epoch).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    /// How many heads there have been. The first that is signed is 1.
    pub number: u64,
    /// The term in which the last entry was proposed.
    pub term: u64,
    /// The last entry's index.
    pub index: u64,
    /// Log time after that entry.
    pub now: LogTime,
    /// Covers the genesis and every entry. See [`link`](Self::link).
    pub log: Root,
    /// Covers every outcome and event, and the ledger.
    pub results: Root,
}

impl Signable for Head {
    const PURPOSE: &'static str = "tollgate 1 head";
}

impl Head {
    /// The chain before its first entry.
    pub fn first(genesis: &Genesis, rules_format: u32) -> Self {
        let start = hash("tollgate 1 genesis", &(genesis, rules_format)).into();
        Self { number: 0, term: 0, index: 0, now: LogTime(0), log: start, results: start }
    }

    /// The start of the chain that follows this one after an upgrade. `rows` is the hash of the converted state.
    pub fn after_upgrade(self, rules_format: u32, rows: Root) -> Self {
        let start = hash("tollgate 1 upgrade", &(rules_format, self, rows)).into();
        Self { log: start, results: start, ..self }
    }

    /// The hash of the log that is `log` and then one more entry. Every link names the version of the
    /// rules, so a reader with another version can follow no part of the log, and accuses nobody.
    ///
    /// The `commands` must have their [sealed](crate::Sealed) evidence withheld.
    pub fn link(rules_format: u32, log: Root, term: u64, index: u64, commands: &[u8]) -> Root {
        let commands = blake3::hash(commands);
        hash("tollgate 1 log", &(rules_format, log, term, index, commands.as_bytes())).into()
    }

    /// Adds `results` to their hash.
    pub fn absorb(&mut self, results: &impl BorshSerialize) {
        self.results = hash("tollgate 1 results", &(self.results, results)).into();
    }

    /// Grows when the operator restores the judge from a backup, which undoes all that came after it.
    pub fn epoch(&self) -> u64 {
        self.term / TERMS_PER_EPOCH
    }
}

/// Names the whole state as of one head.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// That head, which is also signed by itself.
    pub head: Head,
    /// What a [`RowHasher`] makes of every row, in order of table and key.
    pub rows: Root,
}

impl Signable for Snapshot {
    const PURPOSE: &'static str = "tollgate 1 snapshot";
}

/// The number of the table whose rows are [stored](crate::Sealed::stored) step proofs.
pub const PROOFS_TABLE: u8 = 10;

/// Whether a row holds only the seal of a step proof. No replica's state has such a row.
pub fn is_withheld_row(table: u8, value: &[u8]) -> bool {
    table == PROOFS_TABLE && value.len() == size_of::<Seal>()
}

/// Hashes the rows of a state. A step proof counts as its seal, so the hash is the same whether or not proofs
/// are withheld.
pub struct RowHasher {
    hasher: Box<blake3::Hasher>,
    waiting: Vec<u8>,
}

impl Default for RowHasher {
    fn default() -> Self {
        Self { hasher: blake3::Hasher::new_derive_key("tollgate 1 state").into(), waiting: vec![] }
    }
}

impl RowHasher {
    /// BLAKE3 is several times quicker on long runs than on single rows.
    const RUN_BYTES: usize = 64 << 10;

    /// Takes the next row.
    pub fn add(&mut self, table: u8, key: &[u8], value: &[u8]) {
        let seal = (table == PROOFS_TABLE).then(|| Seal::of_stored(value));
        let value = seal.as_ref().map_or(value, |seal| &seal.0);
        (table, key, value).serialize(&mut self.waiting).expect("writing to memory cannot fail");
        if self.waiting.len() >= Self::RUN_BYTES {
            self.hasher.update(&self.waiting);
            self.waiting.clear();
        }
    }

    /// The hash of all the rows.
    pub fn finish(mut self) -> Root {
        Root::from(*self.hasher.update(&self.waiting).finalize().as_bytes())
    }
}
