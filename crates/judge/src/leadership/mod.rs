//! Whether the leader is fit to lead, and who leads next.

pub(crate) mod fast_election;
pub(crate) mod leader_transfer;
pub(crate) mod pings;
pub(crate) mod step_down;
