//! What a mirror says of itself.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tollgate_protocol::RowHasher;

use crate::base::damaged;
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
    /// How many public answers' tokens it has found dropped by the judge. The archive lacks them, and keeps this count.
    #[serde(default)]
    pub texts_missed: u64,
    /// How many verdicts rest on a step proof or a contradiction that was withheld from it. It has checked all
    /// else about them. The archive keeps this count.
    #[serde(default)]
    pub unchecked_verdicts: u64,
    /// The numbers of the answers that the latest hundred of those are on, newest first.
    #[serde(default)]
    pub unchecked_answers: Vec<u64>,
    /// The last entry that it has heard three replicas sign since it started, in the latest epoch.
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

    /// What the archive tells its readers, if anything is wrong.
    pub(crate) fn notice(&self) -> Option<String> {
        let told = |it: &Deviation| format!("{} The evidence is in {}.", it.finding, it.evidence);
        self.restored.then(|| Self::RESTORED.to_owned()).or(self.deviation.as_ref().map(told))
    }

    /// As it was at the last deviation, which a restart must not forget.
    pub fn read(folder: &dyn Folder) -> io::Result<Self> {
        let Some(bytes) = folder.read(FILE)? else { return Ok(Self::default()) };
        let saved = serde_json::from_slice::<Saved>(&bytes).ok();
        let whole = saved.filter(|it| it.checksum == checksum(&it.status));
        let status = serde_json::from_value(whole.ok_or_else(|| damaged(FILE))?.status)?;
        Ok(Self { signed: 0, signed_log_time_ms: 0, texts_missed: 0, ..status })
    }

    /// Keeps it for the next start.
    pub fn save(&self, folder: &dyn Folder) -> io::Result<()> {
        let status = serde_json::to_value(self)?;
        let saved = Saved { checksum: checksum(&status), status };
        folder.write(FILE, &serde_json::to_vec_pretty(&saved)?)
    }
}

/// One flipped bit would otherwise name an honest replica in place of a deviant.
#[derive(Serialize, Deserialize)]
struct Saved {
    status: Value,
    checksum: String,
}

fn checksum(status: &Value) -> String {
    let mut hasher = RowHasher::default();
    hasher.add(0, FILE.as_bytes(), status.to_string().as_bytes());
    hasher.finish().to_string()
}
