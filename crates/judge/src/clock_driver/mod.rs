//! Gathers the signals for the [governor](crate::clock), and shows what it decides. The tasks here
//! measure and report. None of them can pause the clock by itself.
//!
//! | Module | Its part |
//! |---|---|
//! | `driver` | feeds the governor, and publishes the reason for each pause |
//! | `path_probe` | the followers' large calls to the leader, which carry their reports |
//! | `presence` | this replica's view of its parties, shared among the tasks that need it |
//! | `padder` | large packets for each party to echo |
//! | `follower_lag` | how far a replica is behind with its parties' moves and reads |
//! | `port` | probes of the parties' port |
//! | `port_trial` | whether a follower's port is fit to take over from a leader whose own holds the clock |

mod driver;
mod follower_lag;
mod padder;
mod path_probe;
mod port;
mod port_trial;
mod presence;

pub(crate) use self::driver::ClockDriver;
pub use self::follower_lag::Reader;
pub(crate) use self::follower_lag::{FollowerLag, Service, Wait};
pub use self::padder::Padder;
pub use self::port::PortProbes;
pub(crate) use self::port::watch_port;
pub use crate::clock::budgets::SlotQueue;
pub use crate::clock::presence::ConnectionMonitor;
