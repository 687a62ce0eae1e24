//! From version 35 of the rules to this release's.
//!
//! The game has changed, so each dispute is read whole and given to [`Rules::import`]. That changes
//! accounts, whose table comes first. So one pass converts the disputes into temporary files, and the
//! rows are then put together from those, the accounts in memory, and a further pass for the answers.
//! The tokens leave the rows, and become payloads.

mod disputes;
mod fields;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use itertools::Itertools;
use tollgate_judge_state::host::Rows;
use tollgate_protocol::{Genesis, PartyKey, Query, Reply};
use tollgate_rules::{FIRST_GAMES, FIRST_TOKENS, GENESIS, Rules, Store, Table};
use tollgate_wire::Row;

use self::disputes::Disputes;
use super::scratch::Scratch;
use super::spill::{Source, Spill};
use super::{State, rules_39, rules_40};

const ACCOUNTS: u8 = 1;
/// The tables of games are the last, and this is the first of them.
const LIVE_DISPUTES: u8 = 6;

pub fn convert(mut state: State) -> io::Result<State> {
    let (_, genesis): (u32, Genesis) = borsh::from_slice(&state.singles[GENESIS])?;
    let first_games = state.singles.get(FIRST_GAMES).cloned().unwrap_or_default();
    let first_tokens = state.singles.get(FIRST_TOKENS).cloned().unwrap_or_default();
    // Claims of which some pieces had come. None had a receipt.
    state.singles.remove(&b"drafts"[..]);

    let mut store = Scratch::default();
    let mut old_games = BTreeMap::new();
    for row in state.rows()? {
        match row? {
            row @ Row { table: ..=ACCOUNTS, .. } => {
                store.insert(rules_39::convert_row(fields::convert(row)?)?)
            }
            row @ Row { table: LIVE_DISPUTES.., .. } if row.key >= first_games => {
                spill(&mut old_games, &row)?;
            }
            _ => {}
        }
    }

    let mut rules = Rules::open(store, &genesis).map_err(io::Error::other)?;
    rules.admit_auditors().map_err(io::Error::other)?;
    rules.import_seats();
    let mut new_games = BTreeMap::new();
    let mut disputes = Disputes::new(old_games)?;
    while let Some((key, dispute)) = disputes.next()? {
        rules.import(dispute).map_err(io::Error::other)?;
        rules.store_mut().take_games(&key).iter().try_for_each(|row| spill(&mut new_games, row))?;
    }
    rules.save();
    let Reply::Models(manifests) = rules.query(&Query::Models) else { unreachable!() };
    // An account's row begins with its key.
    let mut keys = Vec::new();
    rules
        .store()
        .scan(Table::Accounts, |row| keys.extend(row.first_chunk().copied().map(PartyKey)));
    let context =
        Arc::new(tokens::Context { cluster: genesis.cluster, keys, manifests, first_tokens });

    let (singles, held) = std::mem::take(rules.store_mut()).into_rows();
    let mut sources: Vec<Source> = new_games.into_values().map(Spill::finish).try_collect()?;
    sources.push(Box::new(move || Ok(Box::new(held.clone().into_iter().map(Ok)))));
    let old = Arc::new(state.others);
    let old_rows = old.clone();
    sources.push(Box::new(move || Ok(between_accounts_and_games(old_rows()?))));
    rules_40::hold_fines(State {
        singles,
        others: Box::new(move || merge(&sources)),
        payloads: Box::new(move || tokens::payloads(context.clone(), &old)),
    })
}

fn spill(tables: &mut BTreeMap<u8, Spill>, row: &Row) -> io::Result<()> {
    match tables.get_mut(&row.table) {
        Some(table) => table.push(row),
        None => tables.entry(row.table).or_insert(Spill::new()?).push(row),
    }
}

fn between_accounts_and_games(rows: Rows) -> Rows {
    let rows = rows.take_while(|row| !matches!(row, Ok(Row { table: LIVE_DISPUTES.., .. })));
    let rows = rows.filter_ok(|row| row.table > ACCOUNTS).filter_map_ok(tokens::remove_from);
    Box::new(rows.map(|row| rules_39::convert_row(row?)))
}

/// An error comes before any row.
fn merge(sources: &[Source]) -> io::Result<Rows> {
    let streams: Vec<Rows> = sources.iter().map(|source| source()).try_collect()?;
    Ok(Box::new(streams.into_iter().kmerge_by(|left, right| match (left, right) {
        (Ok(left), Ok(right)) => (left.table, &left.key) < (right.table, &right.key),
        _ => left.is_err(),
    })))
}
