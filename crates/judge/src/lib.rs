//! A replica of the judge: the [rules](tollgate_rules), made durable and served.
//!
//! | Module | Its part |
//! |---|---|
//! | `intake` | a batch's way to the log: credit, screening, forwarding, fair queues, entries |
//! | `ticker` | when log time may move |
//! | `raft`, `peer` | agreeing on the log |
//! | `rejoin` | what a replica may do after it boots |
//! | `handover`, `backup` | what an operator can ask for |
//! | `state` | applying the log; checkpoints and snapshots |
//! | `reads`, `feed` | telling parties of the state |
//! | `uplink` | whether a follower is of any use to them |
//! | `halt`, `meters` | how a replica stops, and what it counts |
//! | `timing` | what each check costs and takes |
//! | [`host`] | all that the above need from a machine |
//! | `os`, `daemon`, `door`, `http` | the real machine, the listeners, and who gets in first |
//!
//! A [`Replica`] is everything above the last row, and runs on any [`Host`]. A [`Daemon`] is one on
//! this machine, and a [`LocalJudge`] is five of those.

mod backup;
mod daemon;
mod door;
mod feed;
mod halt;
mod handover;
pub mod host;
mod http;
mod intake;
mod local;
mod meters;
mod os;
mod peer;
mod raft;
mod reads;
mod rejoin;
mod replica;
mod state;
mod ticker;
mod timing;
mod uplink;

pub use backup::restore;
pub use daemon::{Daemon, Listeners, Setup};
pub use halt::Stopped;
pub use host::Host;
pub use local::LocalJudge;
pub use meters::Reading;
pub use peer::{Peers, Request, Response};
pub use rejoin::{Boot, Position, Report, Standing, Vouch};
pub use replica::{Config, Replica, Role, Status};
pub use state::TABLES;
use tollgate_wire::ReplicaId;
