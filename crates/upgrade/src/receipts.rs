//! Writes the [list of earlier receipts](tollgate_evidence::earlier_receipts).

use std::fs::File;
use std::io::{self, BufWriter};
use std::path::Path;

use itertools::Itertools;
use tollgate_evidence::earlier_receipts;
use tollgate_protocol::ClusterId;
use tollgate_rules::{Table, receipt_in_row};

use crate::conversion::Conversion;

/// The data directory's format since which three replicas have signed each receipt.
pub const CERTIFIED_FORMAT: u32 = 7;

/// Lists the receipt of every answer of the `conversion`. The file gets its name once it is whole.
pub fn list(conversion: &Conversion, cluster: ClusterId, folder: &Path) -> io::Result<()> {
    let answers = Table::Answers as u8;
    let rows = conversion.rows()?.take_while(|row| !matches!(row, Ok(row) if row.table > answers));
    let rows = rows.filter_ok(|row| row.table == answers);
    let path = folder.join(earlier_receipts::FILE);
    let draft = path.with_extension("unfinished");
    let file = File::create(&draft)?;
    let receipts = rows.map(|row| receipt_in_row(&row?.value));
    earlier_receipts::write(BufWriter::new(&file), cluster, receipts)?;
    tollgate_durable::publish(&draft, &path)
}
