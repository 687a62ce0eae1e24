//! What the state machine needs from the machine that it runs on. The simulator has its own.

mod cpu;
mod disk;

use std::sync::Arc;

pub use self::cpu::{Cpu, Job, Pool};
pub use self::disk::{
    Anchor, Changes, Export, Flushed, Key, LogDisk, LogEntry, LogState, Row, Rows, Staged,
    StateDisk, TableNo, Vote,
};

/// Two stores and some threads.
#[derive(Clone)]
pub struct LocalHost {
    /// A checkpoint is made only once this has been flushed. What it holds is the caller's affair.
    pub log: Arc<dyn LogDisk>,
    /// The rules' rows as of the last checkpoint.
    pub state: Arc<dyn StateDisk>,
    /// Where work that would block a runtime is done.
    pub cpu: Arc<dyn Cpu>,
}
