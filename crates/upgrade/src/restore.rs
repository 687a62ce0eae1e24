//! Restores a backup that this release, or any earlier one, has written.

use std::io;
use std::path::Path;

use tollgate_protocol::Genesis;
use tollgate_wire::Position;

use crate::conversion::{Conversion, unsettled};
use crate::receipts;

/// As [`tollgate_judge::restore`]. An earlier release's backup is converted on its way, and takes no room.
///
/// The list by which its receipts verify goes to `home`, the cluster's directory, or to `data` if that is read-only.
pub fn restore(genesis: &Genesis, file: &Path, data: &Path, home: &Path) -> io::Result<Position> {
    if !Conversion::is_needed(file) {
        return tollgate_judge::restore(genesis, file, data);
    }
    if unsettled(file, genesis)?.is_some_and(|it| it.pending > 0 || it.disputes > 0) {
        return Err(io::Error::other(
            "it has pending answers that only its own release can check. Restore it with the old \
             program, and then run `tollgate upgrade`",
        ));
    }
    let conversion = Conversion::open(file, genesis)?;
    let is_listed = receipts::list(&conversion, genesis.cluster, home).is_ok();
    let position = tollgate_judge::restore_converted(conversion.for_replica()?, data)?;
    if !is_listed {
        receipts::list(&conversion, genesis.cluster, data)?;
    }
    Ok(position)
}
