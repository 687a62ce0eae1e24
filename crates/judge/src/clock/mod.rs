//! When log time may advance.

pub(crate) mod follower_lag;
pub(crate) mod last_seen;
pub(crate) mod path_probe;
pub(crate) mod presence;
pub(crate) mod ticker;
