//! A data directory: the log and the rules' rows, in real files.

#[cfg(test)]
mod damage;
mod digest;
mod directory;
mod footprint;
mod generation;
mod inspection;
mod key_filter;
mod log;
mod recent_writes;
mod scrub;
mod state;
#[cfg(test)]
mod tests;
mod tuning;
mod undo;
mod warming;
pub mod watermark;

pub use self::directory::{
    FORMAT, claim_directory, create_directory, create_private_directory, flush_directory,
    release_directory,
};
pub use self::footprint::{describe_footprint, disk_bytes, report_footprint, resident_bytes};
pub use self::log::FileLog;
pub use self::state::FileState;
pub use self::warming::warm_during;
