//! Whether the leader is fit to lead, and replacing it if it is not.
//!
//! Raft replaces only a leader whose heartbeats stop. Heartbeats are small and need no disk, so a
//! leader can keep its followers while it serves nobody.
//!
//! | Module | Its part |
//! |---|---|
//! | `probe` | asks the other replicas questions |
//! | `links` | the table of their answers (pure) |
//! | `dead_end` | finds an entry that can never be committed |
//! | `fitness` | the decision, as a function of the time and that table (pure) |
//! | `monitor` | runs the decision, and carries it out |
//! | `transfer` | passes the lead to another replica |
//!
//! Nothing here knows of log time.

mod dead_end;
mod fitness;
mod links;
mod monitor;
mod probe;
#[cfg(test)]
mod tests;
mod transfer;
mod voiding;

pub(crate) use self::dead_end::watch_for_dead_end;
pub(crate) use self::monitor::Monitor;
pub(crate) use self::probe::survey;
pub(crate) use self::transfer::LeaderTransfer;
pub(crate) use self::voiding::void_lost_answers;
