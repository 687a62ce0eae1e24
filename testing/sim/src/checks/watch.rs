//! What is known of a watcher's finds, for the checks in `watchers`.

use std::collections::BTreeMap;

use tollgate_protocol::{AnswerNo, Credits, LogTime};

/// What is known of one of a watcher's identities.
#[derive(Default)]
pub(super) struct Watch {
    /// The wrong answers that its present process has found.
    pub findings: BTreeMap<AnswerNo, Finding>,
    pub unbonded_since: Option<LogTime>,
}

pub(super) struct Finding {
    pub deposit: Credits,
    pub window_closes_at: LogTime,
    pub affordable_since: Option<LogTime>,
    /// The longest for which it could have been challenged.
    pub affordable_ms: u64,
    /// The worst that was seen while its window was open.
    pub shortage: Shortage,
}

/// Why a watcher has lacked the free stake for a challenge.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shortage {
    None,
    LockedInGames,
    Drained,
}
