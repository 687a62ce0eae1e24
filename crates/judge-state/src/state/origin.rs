//! Where the hash chain begins after an upgrade.
//!
//! The version of the rules is in every link, so a chain cannot cross an upgrade. The new one begins
//! with a hash of the converted rows, and one of those rows holds the end of the old chain. So whoever
//! signs a later head vouches both for the conversion and for the history that it continues.

use std::io;

use borsh::BorshDeserialize;
use tollgate_protocol::{Head, RowHasher, encode};
use tollgate_rules::{FORMAT, Table};

use super::chain::{CHAIN_ROW, Chain};
use crate::host::{Row, TableNo};

/// The key in [`Table::Singles`] of the row that holds the old version of the rules, and then the last
/// value of [`CHAIN_ROW`] under them.
pub const ORIGIN_ROW: &[u8] = b"origin";

/// The beginning of an upgraded judge's chain.
pub struct ChainStart {
    /// It has the number, the entry and the time of the old chain's last head. Nobody signs it.
    pub head: Head,
    /// The value of [`CHAIN_ROW`] in the first state.
    pub chain_row: Vec<u8>,
}

impl ChainStart {
    /// The start that follows from the rows of a converted state, which need not have the chain's row yet.
    /// None if they are no such state: they have no origin, or the chain's row is another.
    pub fn of(rows: impl Iterator<Item = io::Result<Row>>) -> io::Result<Option<Self>> {
        let mut hasher = RowHasher::default();
        let mut origin = None;
        let mut found_chain_row = None;
        for row in rows {
            let Row { table, key, value } = row?;
            let is_single = table == Table::Singles as TableNo;
            if is_single && key == CHAIN_ROW {
                if found_chain_row.replace(value).is_some() {
                    return Ok(None);
                }
                continue;
            }
            if is_single && key == ORIGIN_ROW {
                origin = <(u32, Chain)>::try_from_slice(&value).ok();
            }
            hasher.add(table, &key, &value);
        }
        let Some((_, mut chain)) = origin else { return Ok(None) };
        chain.end = chain.end.after_upgrade(FORMAT, hasher.finish());
        let start = Self { head: chain.end, chain_row: encode(&chain) };
        Ok(found_chain_row.is_none_or(|row| row == start.chain_row).then_some(start))
    }
}
