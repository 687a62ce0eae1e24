//! The start of a file of evidence.

use std::io::{self, Read, Write};

use tollgate_rules::FORMAT;

use super::charge::Charge;
use super::rejection::Rejection;
use crate::frames;

/// How a file of evidence begins.
pub const MAGIC: &[u8] = b"tollgate evidence\n";

pub fn write_header(file: &mut dyn Write, charge: &Charge) -> io::Result<()> {
    file.write_all(MAGIC)?;
    frames::write(file, &FORMAT)?;
    frames::write(file, charge)
}

pub fn read_header(file: &mut dyn Read) -> Result<Charge, Rejection> {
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
