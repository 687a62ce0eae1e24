//! From version 40 of the rules to this release's.
//!
//! Each row is converted by itself, in [`convert_row`]. The earlier steps pass their rows through that too, before the
//! rules see them, and end with [`hold_fines`]. So a change to a row of this release's needs one more arm there, and no
//! change to another step.

use std::io;

use itertools::{EitherOrBoth, Itertools};
use tollgate_protocol::Genesis;
use tollgate_rules::{FORMAT, GENESIS, Rules, Table};
use tollgate_wire::Row;

use super::frozen::Terms;
use super::rewriter::Rewriter;
use super::scratch::Scratch;
use super::spill::Spill;
use super::{SINGLES, State};

const ACCOUNTS: u8 = Table::Accounts as u8;
const ANSWERS: u8 = Table::Answers as u8;
const KEPT_TOKENS: u8 = Table::KeptTokens as u8;

pub fn convert(state: State) -> io::Result<State> {
    hold_fines(state.map_rows(convert_row)?)
}

/// What a row of version 40 is in this release.
pub fn convert_row(row: Row) -> io::Result<Row> {
    let walk = match (row.table, &row.key[..]) {
        (SINGLES, GENESIS) => genesis,
        (SINGLES, b"head") => head,
        (SINGLES, b"readers") => readers,
        (ACCOUNTS, _) => account,
        _ => return Ok(row),
    };
    Ok(Row { value: Rewriter::row(&row.value, walk)?.into(), ..row })
}

fn genesis(row: &mut Rewriter) -> io::Result<()> {
    row.take::<u32>()?;
    row.add(FORMAT)?;
    row.keep_rest()
}

/// No earlier terms were kept, so every answer so far has the present ones.
fn head(row: &mut Rewriter) -> io::Result<()> {
    // Log time, the terms and their version.
    row.keep::<(u64, Terms, u64)>()?;
    row.add(0_u32)?;
    row.keep_rest()
}

/// No key is known to have been admitted apart from its permit.
fn readers(row: &mut Rewriter) -> io::Result<()> {
    row.keep_rest()?;
    row.add(0_u32)
}

/// None of its answers has a speed of its own.
fn account(row: &mut Rewriter) -> io::Result<()> {
    // The key, the funds and the fees; the clock; the record; and the obligations.
    row.keep::<([u8; 32], [u64; 7], u64)>()?;
    row.keep::<(u64, ([u128; 2], u64), [u64; 3], (u32, u64), [u64; 2])>()?;
    row.keep::<[u64; 7]>()?;
    row.keep::<(Vec<(u32, [u64; 3])>, u128)>()?;
    row.add(0_u128)?;
    row.keep_rest()
}

/// Locks the fines of the final answers that can still be contradicted. The rows are in this release's form.
pub fn hold_fines(state: State) -> io::Result<State> {
    let (_, genesis): (u32, Genesis) = borsh::from_slice(&state.singles[GENESIS])?;
    let mut store = Scratch::default();
    for row in state.rows()? {
        match row? {
            row @ Row { table: ..=ACCOUNTS | KEPT_TOKENS, .. } => store.insert(row),
            Row { table: ..KEPT_TOKENS, .. } => {}
            _ => break,
        }
    }
    let mut rules = Rules::open(store, &genesis).map_err(io::Error::other)?;
    rules.import_holds();
    let mut answers = Spill::new()?;
    for row in state.rows()? {
        match row? {
            Row { table: ..ANSWERS, .. } => {}
            row @ Row { table: ANSWERS, .. } => {
                if let Some(value) = rules.import_hold(&row.value)? {
                    answers.push(&Row { value: value.into(), ..row })?;
                }
            }
            _ => break,
        }
    }
    rules.save();

    let (singles, mut accounts) = std::mem::take(rules.store_mut()).into_rows();
    accounts.retain(|row| row.table == ACCOUNTS);
    let (old, answers) = (state.others, answers.finish()?);
    let others = move || {
        let changed = accounts.clone().into_iter().map(Ok).chain(answers()?);
        // An error comes before any row.
        let place = |row: &io::Result<Row>| row.as_ref().ok().map(|it| (it.table, it.key.clone()));
        let paired = old()?.merge_join_by(changed, move |old, new| place(old).cmp(&place(new)));
        Ok(Box::new(paired.map(|pair| match pair {
            EitherOrBoth::Left(row) | EitherOrBoth::Right(row) | EitherOrBoth::Both(_, row) => row,
        })) as _)
    };
    Ok(State { singles, others: Box::new(others), payloads: state.payloads })
}
