//! Telling peers and the next gateway that some calls are not in the log of calls. All of this blocks.
//!
//! The retry of such a call would pass for that of an earlier one, and get its answer. The warning must need no room
//! on the disk, and must outlast a kill. So it is the date of the gateway's [mark](super::locks::enter), set ahead.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, SystemTime};

use super::locks;
use super::table::CALLS_KEPT_FOR_S;

/// A date that is no further ahead may be due to a clock.
const SKEW: Duration = Duration::from_secs(60);
/// A gateway that is behind renews its warning sooner. Once it has ended, its clients' SDKs retry sooner too.
const RETRIED_WITHIN: Duration = Duration::from_secs(20);

/// The date of the mark of one gateway's folder.
pub struct Warning {
    /// What the last gateway there has left.
    inherited: SystemTime,
}

impl Warning {
    pub fn inherited_in(folder: &Path) -> Self {
        Self { inherited: date_of(folder).min(furthest()) }
    }

    /// Dates the mark. That also keeps a cleaner which goes by age from removing the mark alone, after which the
    /// purchases that peers have taken would be put back.
    pub fn set(&self, folder: &Path, is_behind: bool) {
        let date = if is_behind { furthest() } else { self.inherited.max(SystemTime::now()) };
        _ = File::open(locks::mark_of(folder)).and_then(|mark| mark.set_modified(date));
    }

    /// If a peer of `folder`, or the last gateway in it, may have had a call that is in no log: the age in seconds from
    /// which a known call could be mistaken for that one.
    pub fn doubtful_from_s(&self, folder: &Path) -> Option<u64> {
        let peers = locks::peer_folders(folder).unwrap_or_default();
        let latest = peers.iter().map(|it| date_of(it)).fold(self.inherited, SystemTime::max);
        let age = furthest().duration_since(latest).unwrap_or_default();
        (age.as_secs() < CALLS_KEPT_FOR_S).then(|| age.saturating_sub(RETRIED_WITHIN).as_secs())
    }
}

/// No retry of a call that is lost now comes later.
fn furthest() -> SystemTime {
    SystemTime::now() + SKEW + Duration::from_secs(CALLS_KEPT_FOR_S)
}

fn date_of(folder: &Path) -> SystemTime {
    let mark = locks::mark_of(folder).metadata();
    mark.and_then(|it| it.modified()).unwrap_or(SystemTime::UNIX_EPOCH)
}
