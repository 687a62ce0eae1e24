//! The disk with which a replica begins after `tollgate upgrade`.

use std::io;
use std::path::Path;

use tollgate_protocol::encode;

use crate::Position;
use crate::host::os::{FileLog, FileState};
use crate::host::{LogDisk, Rows, StateDisk, Vote};
use crate::recovery::fencing::Record;
use crate::recovery::rejoin::NOBODY;

/// How many rows are handed to the store at once.
const BATCH_ROWS: usize = 256;

/// Writes a replica's two stores in the empty `folder`, with `rows` as the state at `position`.
///
/// Unlike a restore, this gives nothing up: the caller has made sure that no replica holds anything later.
/// So the disk is whole, and the judge goes on in the same epoch.
pub fn install_upgrade(folder: &Path, position: Position, mut rows: Rows) -> io::Result<()> {
    let state = FileState::open(&folder.join("state"))?;
    let mut staged = state.stage()?;
    loop {
        let batch = rows.by_ref().take(BATCH_ROWS).collect::<io::Result<Vec<_>>>()?;
        if batch.is_empty() {
            break;
        }
        staged.extend(batch)?;
    }
    staged.install(position)?;

    let log: &dyn LogDisk = &FileLog::open(&folder.join("log"))?;
    log.save_vote(Vote { term: position.term, replica: NOBODY, elected: false })?;
    log.save_record(encode(&Record::of_upgrade()).into())?;
    futures::executor::block_on(log.sync())
}
