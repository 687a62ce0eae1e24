//! From an earlier release's backup to the first state of this one.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use tollgate_judge_state::Position;
use tollgate_judge_state::host::Rows;
use tollgate_judge_state::state::{CHAIN_ROW, ChainStart, ORIGIN_ROW};
use tollgate_protocol::{Genesis, Head, encode};
use tollgate_rules::{FORMAT, GENESIS, GRACE, check_genesis};

use crate::backup::{BackupRows, damaged};
use crate::steps::rules_10::{self, Unsettled};
use crate::steps::{Payloads, State};

/// The grace is the cluster's allowance, but at most this. No answer becomes final while it lasts.
const LONGEST_GRACE_MS: u64 = 10 * 60_000;
/// A new leader may commit a few ticks before it finds that parties are shut out, and stops its clock.
pub const STRAY_TICKS_MS: u64 = 250;

/// A backup that has been read to its end, and found whole.
///
/// The new chain begins with a hash of all the converted rows, and is itself one of the first rows. So
/// the file is read once to find that hash, and again for each copy of the rows.
pub struct Conversion {
    state: State,
    genesis: Genesis,
    start: ChainStart,
    /// The old chain's latest heads, by number. The last is that of the backup.
    old_heads: BTreeMap<u64, Head>,
    /// The version of the rules that wrote the backup.
    pub old_rules: u32,
}

/// The converted rows, which do not yet have the new chain's.
struct Converted {
    state: State,
    old_heads: BTreeMap<u64, Head>,
    old_rules: u32,
}

impl Conversion {
    /// Fails unless `path` is a whole backup of the judge of `genesis`, by an earlier release.
    pub fn open(path: &Path, genesis: &Genesis) -> io::Result<Self> {
        let Converted { mut state, old_heads, old_rules } = convert(path, genesis)?;
        // A copy that is still arriving has all its rows before it has its payloads.
        BackupRows::open(path)?.into_payloads()?.try_for_each(|payload| payload.map(drop))?;
        let start = ChainStart::of(state.rows()?)?.ok_or_else(damaged)?;
        state.put(CHAIN_ROW, start.chain_row.clone());
        Ok(Self { state, genesis: genesis.clone(), start, old_heads, old_rules })
    }

    /// Whether `path` begins as a backup that needs a conversion does.
    pub(crate) fn is_needed(path: &Path) -> bool {
        // To look into a pipe would use its bytes up.
        if !path.is_file() {
            return false;
        }
        let version = read(path).ok().and_then(|state| rules_version(&state));
        version.is_some_and(|version| version < FORMAT)
    }

    /// Where the new chain begins. It has the number, the entry and the time of the old chain's last head.
    pub fn head(&self) -> Head {
        self.start.head
    }

    /// The last entry that the backup reflects.
    pub fn position(&self) -> Position {
        Position { term: self.head().term, index: self.head().index }
    }

    /// The old chain's head with this number, if it is recent enough for the backup to have it.
    pub fn old_head(&self, number: u64) -> Option<Head> {
        self.old_heads.get(&number).copied()
    }

    /// For how long log time stands still once the upgraded judge serves.
    pub fn grace_ms(&self) -> u64 {
        grace_ms(&self.genesis)
    }

    /// Whether the judge has had an account, or more log time than slips through while it is closed.
    pub fn has_served(&self) -> io::Result<bool> {
        let first = self.state.rows()?.nth(self.state.singles.len()).transpose()?;
        let can_stop_its_clock = self.old_rules > rules_10::VERSION;
        Ok(first.is_some() || can_stop_its_clock && self.head().now.0 > STRAY_TICKS_MS)
    }

    /// The whole first state.
    pub fn rows(&self) -> io::Result<Rows> {
        self.state.rows()
    }

    /// The payload of every answer whose tokens are kept, in order of their numbers.
    pub fn payloads(&self) -> io::Result<Payloads> {
        self.state.payloads()
    }

    /// All that a replica's disk is made from.
    pub(crate) fn for_replica(&self) -> io::Result<tollgate_judge::Converted> {
        let position = self.position();
        Ok(tollgate_judge::Converted { position, rows: self.rows()?, payloads: self.payloads()? })
    }
}

fn grace_ms(genesis: &Genesis) -> u64 {
    genesis.settings.allowance_ms.min(LONGEST_GRACE_MS)
}

/// Every release puts this first in the row of the genesis.
fn rules_version(state: &State) -> Option<u32> {
    state.singles.get(GENESIS)?.first_chunk().copied().map(u32::from_le_bytes)
}

fn read(path: &Path) -> io::Result<State> {
    let path = path.to_owned();
    let open = move || BackupRows::open(&path);
    let open_again = open.clone();
    let state = State::new(move || Ok(Box::new(open()?)))?;
    Ok(state.with_payloads(move || Ok(Box::new(open_again()?.into_payloads()?))))
}

fn read_own(path: &Path, genesis: &Genesis) -> io::Result<State> {
    if BackupRows::open(path)?.cluster != genesis.cluster {
        return Err(io::Error::other("it is a backup of another cluster"));
    }
    read(path)
}

/// What is undecided in the backup at `path`, if only the release that wrote it can replay its answers.
pub fn unsettled(path: &Path, genesis: &Genesis) -> io::Result<Option<Unsettled>> {
    let state = read_own(path, genesis)?;
    (rules_version(&state) == Some(rules_10::VERSION)).then(|| Unsettled::of(&state)).transpose()
}

fn convert(path: &Path, genesis: &Genesis) -> io::Result<Converted> {
    let mut state = read_own(path, genesis)?;
    let old_rules = rules_version(&state).ok_or_else(damaged)?;
    if old_rules == rules_10::VERSION {
        rules_10::complete(&mut state, genesis, BackupRows::open(path)?.into_position()?)?;
    }
    let mut state = state.migrate(old_rules)?;

    check_genesis(&state.singles[GENESIS], genesis).map_err(io::Error::other)?;
    state.put(GRACE, encode(&grace_ms(genesis)));

    let old_chain = state.take(CHAIN_ROW)?;
    state.put(ORIGIN_ROW, [&encode(&old_rules)[..], &old_chain].concat());
    // A replica signs the heads that it keeps, and no reader of the new chain could follow these.
    let head_rows = state.singles.extract_if(.., |key, _| key.starts_with(CHAIN_ROW));
    let heads = head_rows.map(|(_, row)| Head::try_from_slice(&row).map(|it| (it.number, it)));
    let old_heads = heads.collect::<io::Result<_>>()?;
    Ok(Converted { state, old_heads, old_rules })
}
