//! Restores a backup that this release, or any earlier one, has written.

use std::io;
use std::path::Path;

use tollgate_protocol::Genesis;
use tollgate_wire::Position;

use crate::conversion::{Conversion, unsettled};

/// As [`tollgate_judge::restore`]. An earlier release's backup is converted on its way, and takes no room.
pub fn restore(genesis: &Genesis, file: &Path, data: &Path) -> io::Result<Position> {
    if !Conversion::is_needed(file) {
        return tollgate_judge::restore(genesis, file, data);
    }
    if unsettled(file, genesis)?.is_some_and(|it| it.pending > 0 || it.disputes > 0) {
        return Err(io::Error::other(
            "it has pending answers that only its own release can check. Restore it with the old \
             program, and then run `tollgate upgrade`",
        ));
    }
    tollgate_judge::restore_converted(Conversion::open(file, genesis)?.for_replica()?, data)
}
