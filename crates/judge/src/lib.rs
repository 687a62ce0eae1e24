//! A replica of the judge: the [rules](tollgate_rules), made durable and served.
//!
//! | Module | Its part |
//! |---|---|
//! | `admission` | a batch's way to the log: credit, screening, forwarding, fair queues, entries |
//! | `ticker` | when log time may move |
//! | `raft` | agreeing on the log |
//! | `peer`, `serve`, `proto` | what replicas ask of each other, and how they answer |
//! | `pings`, `fast_election` | who can be reached, how far away they are, and replacing a leader that is gone |
//! | `append_validation` | what a follower checks before it takes a leader's entries |
//! | `ceiling` | how high a term or an index may be in a peer's message |
//! | `backlog` | when log time waits for batches that are still at a follower |
//! | `path_probe`, `step_down` | whether batches can reach the leader, and giving way if they cannot |
//! | `presence`, `sightings` | whether parties can get in, and who was at a replica that is lost |
//! | `roster` | which process counts as each replica |
//! | `rejoin` | what a replica may do after it boots |
//! | `stall_guard` | what it may do after it has been frozen |
//! | `contradiction` | stopping a replica whose entries have been undone |
//! | `handover`, `backup` | what an operator can ask for |
//! | `state` | applying the log; its hash chain; checkpoints and snapshots |
//! | `comparison` | holding this replica's hashes, and a snapshot's, against its peers' |
//! | `witness` | whether other replicas have the rows of a snapshot |
//! | `reads`, `feed` | telling parties of the state |
//! | `publisher` | the signed log, for anyone who wants to check it |
//! | `heartbeat` | telling them who leads, and what time it is |
//! | `halt`, `meters` | how a replica stops, and what it counts |
//! | `timing` | what each check costs and takes |
//! | [`host`] | all that the above need from a machine |
//! | `os`, `daemon`, `door`, `http` | the real machine, the listeners, and who gets in first |
//!
//! A [`Replica`] is everything above the last row, and runs on any [`Host`]. A [`Daemon`] is one on
//! this machine, and a [`LocalJudge`] is five of those. A [`Solo`] is one replica's log and state alone.
//! A [`LogReplayer`] is the state alone, for a mirror.
//!
//! No two modules depend on each other, however indirectly. Each part holds handles on the parts
//! below it, and only `serve` and the last row know of the whole [`Replica`].

mod admission;
mod api;
mod clock;
mod config;
mod consensus;
mod daemon;
mod halt;
pub mod host;
mod leadership;
mod local;
mod log_replayer;
mod metrics;
mod position;
#[doc(hidden)]
pub mod proto;
mod recovery;
mod replica;
mod solo;
mod state;
mod state_sync;
mod timing;

pub use config::Config;
pub use consensus::peer::{Disk, Peers, Report, Salvage, Standing, Vouch};
pub use daemon::{Daemon, Listeners, Setup};
pub use halt::Stopped;
pub use host::Host;
pub use host::os::{OUR_FORMAT, describe_footprint};
pub use local::LocalJudge;
pub use log_replayer::{
    AppliedEntry, CheckedEntry, Durable, LiveRules, LocalHost, LogReplayer, Transactions, Witness,
};
pub use metrics::Reading;
pub use position::{Boot, Position};
pub use proto::{Request, Response};
pub use recovery::backup::{begin_restore, keep_backup, restore, restore_onto};
pub use recovery::{epoch_from, needs_salvage, refusal_to_salvage};
pub use replica::{Replica, Role, Status};
pub use solo::Solo;
pub use state::{STRETCH_BYTES, TABLES};
use tollgate_wire::ReplicaId;
