//! A replica of the judge: the [rules](tollgate_rules), made durable and served.
//!
//! | Module | Its part |
//! |---|---|
//! | `intake` | a batch's way to the log: credit, screening, forwarding, fair queues, entries |
//! | `ticker` | when log time may move |
//! | `raft` | agreeing on the log |
//! | `peer`, `serve`, `proto` | what replicas ask of each other, and how they answer |
//! | `pings`, `takeover` | who can be reached, how far away they are, and replacing a leader that is gone |
//! | `vetting` | what a follower checks before it takes a leader's entries |
//! | `ceiling` | how high a term or an index may be in a peer's message |
//! | `backlog` | when log time waits for batches that are still at a follower |
//! | `soundings`, `abdication` | whether batches can reach the leader, and giving way if they cannot |
//! | `attendance`, `sightings` | whether parties can get in, and who was at a replica that is lost |
//! | `roster` | which process counts as each replica |
//! | `rejoin` | what a replica may do after it boots |
//! | `waking` | what it may do after it has been frozen |
//! | `contradiction` | stopping a replica whose entries have been undone |
//! | `handover`, `backup` | what an operator can ask for |
//! | `state` | applying the log; its hash chain; checkpoints and snapshots |
//! | `comparison` | holding this replica's hashes, and a snapshot's, against its peers' |
//! | `witness` | whether other replicas have the rows of a snapshot |
//! | `reads`, `feed` | telling parties of the state |
//! | `publisher` | the signed log, for anyone who wants to check it |
//! | `pulse` | telling them who leads, and what time it is |
//! | `halt`, `meters` | how a replica stops, and what it counts |
//! | `timing` | what each check costs and takes |
//! | [`host`] | all that the above need from a machine |
//! | `os`, `daemon`, `door`, `http` | the real machine, the listeners, and who gets in first |
//!
//! A [`Replica`] is everything above the last row, and runs on any [`Host`]. A [`Daemon`] is one on
//! this machine, and a [`LocalJudge`] is five of those. A [`Solo`] is one replica's log and state alone.
//! A [`Learner`] is the state alone, for a mirror.
//!
//! No two modules depend on each other, however indirectly. Each part holds handles on the parts
//! below it, and only `serve` and the last row know of the whole [`Replica`].

mod abdication;
mod attendance;
mod backlog;
mod backup;
mod ceiling;
mod codec;
mod comparison;
mod config;
mod contradiction;
mod daemon;
mod door;
mod feed;
mod halt;
mod handover;
pub mod host;
mod http;
mod intake;
mod learner;
mod local;
mod meters;
mod os;
mod pacing;
mod peer;
mod pings;
mod position;
#[doc(hidden)]
pub mod proto;
mod publisher;
mod pulse;
mod raft;
mod reads;
mod rejoin;
mod replica;
mod roster;
mod serve;
mod sightings;
mod solo;
mod soundings;
mod state;
mod takeover;
mod ticker;
mod timing;
mod turns;
mod vetting;
mod waking;
mod witness;

pub use backup::{begin_restore, keep_backup, restore, restore_onto};
pub use config::Config;
pub use daemon::{Daemon, Listeners, Setup};
pub use halt::Stopped;
pub use host::Host;
pub use learner::{
    Acts, AppliedEntry, CheckedEntry, Durable, Learner, LiveRules, LocalHost, Witness,
};
pub use local::LocalJudge;
pub use meters::Reading;
pub use os::{OUR_FORMAT, describe_footprint};
pub use peer::{Disk, Peers, Report, Salvage, Standing, Vouch};
pub use position::{Boot, Position};
pub use proto::{Request, Response};
pub use rejoin::{epoch_from, needs_salvage, refusal_to_salvage};
pub use replica::{Replica, Role, Status};
pub use solo::Solo;
pub use state::{STRETCH_BYTES, TABLES};
use tollgate_wire::ReplicaId;
