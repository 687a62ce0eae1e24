//! Whether parties can reach the judge, judged by the parties that were connected.
//!
//! Five replicas that are cut off from everyone else see nothing wrong with each other. But a party
//! that leaves closes its connection, while one that is cut off falls silent.
//!
//! | A bonded party is | When |
//! |---|---|
//! | present | some replica hears it |
//! | absent | no replica hears it, and it has lately fallen silent |
//! | gone | it fell silent and then hung up, or its connection ended without a goodbye |
//! | stranded | the replica that last heard it is lost. It counts as absent |
//!
//! A **guest** is any caller that shows no stake. A party that hangs up because it cannot hear the
//! judge, or that keeps calling, has not gone. A party is no longer missed for a process that has said
//! in the log that it has stopped.
//!
//! Each replica watches its own connections (`tracker`), and sends the leader a `report`. The leader
//! remembers where each party was `last_seen`, and adds it all up in a `headcount`.
//!
//! Absences are forgotten in log time. So they last while the clock is paused, under any leader, and
//! parties that drop out one by one never add up to an outage.

mod headcount;
mod last_seen;
mod report;
#[cfg(test)]
mod tests;
mod tracker;

pub use self::headcount::{Headcount, Silence};
pub use self::last_seen::LastSeen;
#[cfg(test)]
pub use self::report::MISSED_MS;
pub use self::report::{MOST_LINES, PresenceReport, missed_ms};
pub use self::tracker::{ConnectionMonitor, MissedParties, PresenceTracker, SWEEP};
