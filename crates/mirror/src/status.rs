//! What a mirror says of itself.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};

use crate::evidence::Finding;
use crate::folder::Folder;

const FILE: &str = "deviation.json";

/// How far a mirror has got, and what it has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The last entry at which three replicas have signed the very head that the mirror has made.
    pub verified: u64,
    /// The log time there.
    pub log_time_ms: u64,
    /// How many of those entries it has not run, because it took a signed snapshot in their place.
    pub skipped: u64,
    /// The last entry that it has heard three replicas sign since it started.
    pub signed: u64,
    /// The log time there.
    pub signed_log_time_ms: u64,
    /// The latest way in which a replica has broken the rules.
    pub deviation: Option<Deviation>,
    /// Every replica that has signed something which this mirror rejects. They no longer count.
    pub deviants: BTreeSet<usize>,
    /// Whether so many have that no quorum is left, or the judge has been `restored`. The mirror then
    /// verifies nothing more.
    pub stopped: bool,
    /// Whether the judge has begun a new epoch while the mirror was away, and cannot be followed into it.
    #[serde(default)]
    pub restored: bool,
}

/// A finding, and where its proof is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deviation {
    /// What [`verify`](crate::verify) will say of the evidence.
    #[serde(flatten)]
    pub finding: Finding,
    /// The name of that file, in the mirror's data directory.
    pub evidence: String,
}

impl Status {
    /// What a mirror says once the judge has been [`restored`](Self::restored).
    pub const RESTORED: &str = "The judge has been restored, or has otherwise begun a new epoch, \
        while this mirror was away. Entries that the mirror has verified may have been undone.";

    /// How far it is behind what has been signed, in log time.
    pub fn lag_ms(&self) -> u64 {
        self.signed_log_time_ms.saturating_sub(self.log_time_ms)
    }

    /// As it was at the last deviation, which a restart must not forget.
    pub(crate) fn read(folder: &dyn Folder) -> io::Result<Self> {
        let saved = folder.read(FILE)?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?;
        Ok(Self { signed: 0, signed_log_time_ms: 0, ..saved.unwrap_or_default() })
    }

    pub(crate) fn save(&self, folder: &dyn Folder) -> io::Result<()> {
        folder.write(FILE, &serde_json::to_vec_pretty(self)?)
    }
}
