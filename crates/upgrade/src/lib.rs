//! Carries a judge, its backups and its mirrors over from an earlier release.
//!
//! ```text
//! old disks -> old_judge -> one backup -> steps -> conversion -> replica, mirror -> directory
//! ```
//!
//! | Module | Its part |
//! |---|---|
//! | `procedure` | the order of the work, and where a second run goes on |
//! | `old_market`, `cluster_file` | for the oldest release only: have it end its games, and give each replica a key |
//! | `old_judge` | has the old binary make the last backup, while nobody can act |
//! | `backup` | reads that file |
//! | `steps` | converts its rows, one version of the rules at a time |
//! | `conversion` | begins the new hash chain, and gives the grace |
//! | `receipts` | lists the receipts given so far, for `tollgate verify` |
//! | `old_log` | reads the log of a stopped replica or mirror |
//! | `replica`, `mirror` | refuse a disk that holds more than the backup, and write the new files |
//! | `directory` | puts those in the place of the old, such that a kill loses nothing |
//! | `restore` | converts an old backup for `tollgate operator restore` |
//!
//! Gateways, servers and watchers read their earlier files as they are, and need nothing from here.

mod backup;
mod cluster_file;
mod conversion;
mod directory;
mod mirror;
mod old_judge;
mod old_log;
mod old_market;
mod procedure;
mod receipts;
mod replica;
mod restore;
mod steps;

pub use self::cluster_file::ClusterFile;
pub use self::conversion::Conversion;
pub use self::old_judge::Replica;
pub use self::procedure::{Converted, Report, Upgrade};
pub use self::restore::restore;
