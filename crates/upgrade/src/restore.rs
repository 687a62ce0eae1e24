//! Restores a backup that this release, or any earlier one, has written.

use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use tollgate_protocol::Genesis;
use tollgate_wire::Position;

use crate::backup;
use crate::conversion::Conversion;

/// As [`tollgate_judge::restore`]. An earlier release's backup is converted on its way, and takes no room.
pub fn restore(genesis: &Genesis, file: &Path, data: &Path) -> io::Result<Position> {
    if !Conversion::is_needed(file) {
        return tollgate_judge::restore(genesis, file, data);
    }
    let conversion = Conversion::open(file, genesis)?;
    let rows = conversion.rows()?;
    let (reader, writer) = io::pipe()?;
    std::thread::scope(|scope| {
        let converting =
            scope.spawn(|| backup::write(writer, genesis.cluster, conversion.position(), rows));
        let pipe = format!("/dev/fd/{}", reader.as_raw_fd());
        let restored = tollgate_judge::restore(genesis, pipe.as_ref(), data);
        drop(reader);
        match converting.join().expect("it does not panic") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error),
            _ => restored,
        }
    })
}
