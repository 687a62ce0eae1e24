//! Runs a workload against a judge, and reports how fast it was and whether the promises held.
//!
//! The [`drive`]r sets the cluster up, makes the faults and passes judgement. The parties are split
//! into shares, each a process that [`play`]s one side with the production code. Every process works
//! out the same plan from the workload's seed, so all that passes between a share and the driver is
//! the time, and notes of what happened; and nothing passes between shares but through the system.

mod clock;
mod control;
mod driver;
mod floor;
mod history;
mod plan;
mod share;
mod site;
mod workload;

pub use control::Conduct;
pub use driver::{Options, Report, Venue, drive};
pub use floor::{Floor, floor};
pub use history::BATCH_PATIENCE;
pub use plan::{Share, Split};
pub use share::{Replayed, ShareOptions, Solo, play};
pub use site::{Cores, delay, launch};
pub use workload::Workload;
