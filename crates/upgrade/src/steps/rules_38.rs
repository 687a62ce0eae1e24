//! From version 38 of the rules to this release's.
//!
//! Two kinds of row have gained fields at their ends, and open games go on from their last move. Bonds that
//! timeouts have cost were handed out at once, and stay so. Answers whose windows are open come to wait for
//! every seat.

use std::io;

use bytes::Bytes;
use itertools::Itertools;
use tollgate_protocol::{Genesis, LogTime, encode};
use tollgate_rules::{GENESIS, Rules, Table};
use tollgate_wire::Row;

use super::scratch::Scratch;
use super::{State, rules_39, rules_40};

const ACCOUNTS: u8 = Table::Accounts as u8;

pub fn convert(mut state: State) -> io::Result<State> {
    let (_, genesis): (u32, Genesis) = borsh::from_slice(&state.singles[GENESIS])?;
    if let Some(finality) = state.singles.get_mut(rules_39::FINALITY) {
        // No model is known to have lost a seat, and no seat has reported calls alone.
        *finality = with_end(finality, &encode(&[0_u32; 2]));
    }

    let mut store = Scratch::default();
    for row in state.rows()? {
        match row? {
            row @ Row { table: ..=ACCOUNTS, .. } => store.insert(rules_39::convert_row(row)?),
            _ => break,
        }
    }
    let mut rules = Rules::open(store, &genesis).map_err(io::Error::other)?;
    rules.reopen_reports();
    rules.save();

    let now = rules.now();
    let (singles, accounts) = std::mem::take(rules.store_mut()).into_rows();
    let old = state.others;
    let others = move || {
        let rest = old()?.filter_ok(|row| row.table > ACCOUNTS);
        let rest = rest.map(move |row| rules_39::convert_row(convert_dispute(row?, now)));
        Ok(Box::new(accounts.clone().into_iter().map(Ok).chain(rest)) as _)
    };
    rules_40::hold_fines(State { singles, others: Box::new(others), payloads: state.payloads })
}

/// An upgrade keeps every watcher away, so volunteers count as having been called at that moment. The
/// stack of forfeits is empty.
fn convert_dispute(row: Row, now: LogTime) -> Row {
    if row.table != Table::Disputes as u8 && row.table != Table::Stories as u8 {
        return row;
    }
    Row { value: with_end(&row.value, &encode(&(now, [0_u32; 2]))), ..row }
}

fn with_end(row: &[u8], end: &[u8]) -> Bytes {
    [row, end].concat().into()
}
