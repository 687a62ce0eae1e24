//! From version 39 of the rules to this release's.
//!
//! Each row is converted by itself, in [`convert_row`]. The steps from 35 and 38 pass their rows through that too.

use std::io;

use tollgate_protocol::LogTime;
use tollgate_rules::Table;
use tollgate_wire::Row;

use super::rewriter::Rewriter;
use super::{SINGLES, State, rules_40};

/// The single value that says what answers and timeouts wait for.
pub const FINALITY: &[u8] = b"finality";

const ACCOUNTS: u8 = Table::Accounts as u8;

/// The frontier of a model that has no seat.
const NEVER: LogTime = LogTime(u64::MAX);

pub fn convert(state: State) -> io::Result<State> {
    rules_40::hold_fines(state.map_rows(convert_row)?)
}

/// What a row of version 39 is in this release.
pub fn convert_row(row: Row) -> io::Result<Row> {
    let walk = match (row.table, &row.key[..]) {
        (SINGLES, FINALITY) => finality,
        (ACCOUNTS, _) => account,
        _ => return rules_40::convert_row(row),
    };
    rules_40::convert_row(Row { value: Rewriter::row(&row.value, walk)?.into(), ..row })
}

/// It has declared no least time for its moves, and has had no part in a transfer. Any name is its offer's.
fn account(row: &mut Rewriter) -> io::Result<()> {
    row.keep_rest()?;
    row.add(([0_u64; 3], [0_u64; 3], None::<()>))
}

/// Each model's frontier gains a time of its own for the calls for volunteers.
///
/// An old report of answers also passed the calls before it, answered or not. So no call counts as passed
/// until the seats' own times, which only a report of calls has moved, say so.
fn finality(row: &mut Rewriter) -> io::Result<()> {
    type TimeByModel = Vec<(u32, LogTime)>;
    row.each(|frontier| {
        let (_model, before) = frontier.keep::<(u32, LogTime)>()?;
        frontier.add(if before == NEVER { NEVER } else { LogTime(0) })
    })?;
    // The frontiers' late moves, the stale models, the held payments, and when seats were lost.
    row.keep::<(TimeByModel, Vec<u32>, Vec<(u32, [u64; 2])>, TimeByModel)>()?;
    row.take::<TimeByModel>().map(drop)
}
