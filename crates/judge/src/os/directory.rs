//! The mark on a data directory, which says in which format all that is in it was written.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Changes with the layout of the directory, and with the encoding of the log or of its commands.
pub const FORMAT: u32 = 3;
const PREFIX: &str = "format-";

/// Marks `data` as being in this release's format, unless it is marked as being in another.
///
/// The mark is an empty file's name, so that no crash can leave half of one.
pub fn claim_directory(data: &Path) -> io::Result<()> {
    create_directory(data)?;
    let ours = format!("{PREFIX}{FORMAT}");
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        if let Some(name) = name.to_str().filter(|name| name.starts_with(PREFIX) && *name != ours) {
            let why = format!("it is in {name}, not {ours}; run the release that wrote it");
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
    }
    File::create(data.join(ours))?;
    File::open(data)?.sync_all()
}

/// Makes `path` and whatever is missing above it, such that a power cut cannot undo that.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
    fs::create_dir_all(&path)?;
    // Whoever made one that is there may not have flushed its name.
    for parent in path.ancestors().skip(1).take(missing.max(1)) {
        match File::open(parent) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            parent => parent?.sync_all()?,
        }
    }
    Ok(())
}
