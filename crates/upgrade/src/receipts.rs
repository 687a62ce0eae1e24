//! Writes the [list of earlier receipts](tollgate_evidence::earlier_receipts).

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use tollgate_evidence::earlier_receipts;
use tollgate_protocol::ClusterId;
use tollgate_rules::{Table, receipt_in_row};

use crate::conversion::Conversion;

/// The data directory's format since which three replicas have signed each receipt.
pub const CERTIFIED_FORMAT: u32 = 7;

/// Has `folder` list the receipt of every answer of the `conversion`, and gives the file that does. That gets its name
/// once it is whole. No receipt that `folder` has listed is dropped.
pub fn list(conversion: &Conversion, cluster: ClusterId, folder: &Path) -> io::Result<PathBuf> {
    let answers = Table::Answers as u8;
    let rows = conversion.rows()?.take_while(|row| !matches!(row, Ok(row) if row.table > answers));
    let rows = rows.filter_ok(|row| row.table == answers);
    let draft = folder.join(earlier_receipts::FILE).with_extension("unfinished");
    let file = File::create(&draft)?;
    let receipts = rows.map(|row| receipt_in_row(&row?.value));
    earlier_receipts::write(BufWriter::new(&file), cluster, receipts)?;
    let mut paths = earlier_receipts::paths(folder);
    loop {
        let path = paths.next().expect("the names never end");
        if !path.try_exists()? || begins_with(&draft, &path)? {
            return tollgate_durable::publish(&draft, &path).map(|()| path);
        }
        if begins_with(&path, &draft)? {
            return fs::remove_file(&draft).map(|()| path);
        }
    }
}

/// Whether the list in `whole` has all the receipts of the one in `start`.
fn begins_with(whole: &Path, start: &Path) -> io::Result<bool> {
    let mut whole = BufReader::new(File::open(whole)?).bytes();
    for byte in BufReader::new(File::open(start)?).bytes() {
        if whole.next().transpose()? != Some(byte?) {
            return Ok(false);
        }
    }
    Ok(true)
}
