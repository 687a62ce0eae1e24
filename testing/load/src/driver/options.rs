//! What a run needs besides its workload.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tollgate_protocol::{GameParams, Identity};
use tollgate_wire::Cluster;

use crate::control::Conduct;
use crate::plan::Split;
use crate::site::Cores;

/// How to run a workload.
pub struct Options {
    /// Where the judge and the parties are.
    pub venue: Venue,
    /// How many processes each side has.
    pub split: Split,
    /// How the parties behave.
    pub conduct: Conduct,
    /// Where to write the history, if one is wanted.
    pub history: Option<PathBuf>,
    /// Whether an explorer is to run too, with a viewer. It needs [`Venue::Here`].
    pub explorer: bool,
}

/// Where a run takes place.
pub enum Venue {
    /// The driver starts every process, on this machine.
    Here {
        /// For keys, data and logs. It must hold no cluster yet.
        dir: PathBuf,
        /// Between a replica and each of its peers and parties.
        round_trip: Duration,
        /// Whether the replicas time each check, beside a control loop.
        time_checks: bool,
        /// Which processes run where.
        cores: Cores,
        /// The judge's, but for the clocks that the workload sets.
        settings: GameParams,
    },
    /// The judge is running already, and someone else starts the shares.
    Elsewhere {
        /// The judge.
        cluster: Box<Cluster>,
        /// Funds the parties.
        operator: Box<Identity>,
        /// Where shares call in.
        listen: SocketAddr,
    },
}
