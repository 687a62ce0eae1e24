//! Files that prove a deviation to someone who has only the cluster file.
//!
//! | Charge | The file holds | It is checked by |
//! |---|---|---|
//! | a fork or a rollback | two signed heads | seeing that no one log has both |
//! | a forged entry | a signed head, and the stretch before it | the checks that need no state |
//! | wrong results or rows | a signed head or snapshot, a signed base, and the entries between | running them |
//!
//! A file is [`MAGIC`], the version of the rules, and then frames: the charge, the base's rows if it has
//! a base, and the entries if it needs any.

mod charge;
mod verify;

use std::io::{self, Read, Write};

use tollgate_rules::FORMAT;

pub use self::charge::{Charge, Finding, Kind, is_fork, is_same_log};
pub use self::verify::verify;
use crate::frames;

/// How a file of evidence begins.
pub const MAGIC: &[u8] = b"tollgate evidence\n";

/// Why a file proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    /// It is damaged, or the scratch space has failed.
    #[error("it cannot be read: {0}")]
    Unreadable(#[from] io::Error),
    /// Another version of the rules would come to other results.
    #[error(
        "it is for version {0} of the rules, and this release has {FORMAT}; use the release that wrote it"
    )]
    OtherRules(u32),
    /// A signature is false, or of another cluster.
    #[error("it holds a signature that is not that of a replica of this cluster")]
    BadSignature,
    /// It has been altered, or a part is missing.
    #[error("{0}")]
    Unsound(&'static str),
    /// It is whole, and shows the judge doing right.
    #[error("what the replicas have signed there is right")]
    Innocent,
}

pub fn write_header(file: &mut dyn Write, charge: &Charge) -> io::Result<()> {
    file.write_all(MAGIC)?;
    frames::write(file, &FORMAT)?;
    frames::write(file, charge)
}

fn read_header(file: &mut dyn Read) -> Result<Charge, Rejection> {
    let mut magic = [0; MAGIC.len()];
    file.read_exact(&mut magic)?;
    if magic != MAGIC {
        return Err(Rejection::Unsound("it is not a mirror's evidence"));
    }
    let format = frames::read(file)?;
    match frames::read::<Charge>(file) {
        charge if format == FORMAT => Ok(charge?),
        // A fork is shown by signatures alone, under any rules.
        Ok(charge) if format < FORMAT && charge.end().is_none() => Ok(charge),
        _ => Err(Rejection::OtherRules(format)),
    }
}
