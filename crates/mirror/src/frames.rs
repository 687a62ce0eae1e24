//! Rows and entries in a file that may be larger than memory, and may come from anyone.

use std::io::{self, ErrorKind, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use tollgate_judge_state::host::Rows;
use tollgate_judge_state::state::ChainStart;
use tollgate_protocol::{Genesis, Head, Root, RowHasher, encode};
use tollgate_rules::FORMAT;
use tollgate_wire::{Record, Row};

/// A frame ends with the row or the entry that takes it past this.
pub const FRAME_BYTES: usize = 256 << 10;
/// Above any message that a source can send, so that a false length cannot exhaust memory.
const MAX_FRAME_BYTES: u32 = 300 << 20;

/// A length and then Borsh.
pub fn write(file: &mut dyn Write, value: &impl BorshSerialize) -> io::Result<()> {
    let bytes = encode(value);
    file.write_all(&(bytes.len() as u32).to_le_bytes())?;
    file.write_all(&bytes)
}

pub fn read<T: BorshDeserialize>(file: &mut dyn Read) -> io::Result<T> {
    let length = u32::deserialize_reader(&mut &mut *file)?;
    let mut bytes = vec![];
    file.take(length.min(MAX_FRAME_BYTES).into()).read_to_end(&mut bytes)?;
    if bytes.len() != length as usize {
        return Err(io::Error::new(ErrorKind::InvalidData, "the file is cut short"));
    }
    borsh::from_slice(&bytes)
}

/// An empty frame ends the rows.
pub fn write_rows(file: &mut dyn Write, rows: &[Row]) -> io::Result<()> {
    write(file, &Vec::from_iter(rows.iter().map(|row| (row.table, &row.key[..], &row.value[..]))))
}

/// Writes the next frame of `rows`, and says whether there were any left.
pub fn copy_rows(rows: &mut Rows, file: &mut dyn Write) -> io::Result<bool> {
    let mut frame = vec![];
    let mut bytes = 0;
    while bytes < FRAME_BYTES
        && let Some(row) = rows.next().transpose()?
    {
        bytes += row.key.len() + row.value.len();
        frame.push(row);
    }
    if frame.is_empty() { Ok(false) } else { write_rows(file, &frame).map(|()| true) }
}

pub fn read_rows(file: &mut dyn Read) -> io::Result<Option<Vec<Row>>> {
    let rows: Vec<(u8, Vec<u8>, Vec<u8>)> = read(file)?;
    let row = |(table, key, value): (u8, Vec<u8>, Vec<u8>)| Row {
        table,
        key: key.into(),
        value: value.into(),
    };
    Ok((!rows.is_empty()).then(|| rows.into_iter().map(row).collect()))
}

pub fn hash_rows(file: &mut dyn Read) -> io::Result<Root> {
    let mut hasher = RowHasher::default();
    while let Some(rows) = read_rows(file)? {
        rows.iter().for_each(|row| hasher.add(row.table, &row.key, &row.value));
    }
    Ok(hasher.finish())
}

/// The head with which the chain starts, if the rows are none, or are just as an upgrade has made them.
pub fn chain_start(genesis: &Genesis, file: &mut dyn Read) -> io::Result<Option<Head>> {
    let Some(first) = read_rows(file)? else { return Ok(Some(Head::first(genesis, FORMAT))) };
    let frames = [Ok(first)].into_iter().chain(std::iter::from_fn(|| read_rows(file).transpose()));
    Ok(ChainStart::of(frames.flatten_ok())?.map(|start| start.head))
}

/// An empty frame ends the entries.
pub fn write_records(file: &mut dyn Write, records: &[Record]) -> io::Result<()> {
    write(file, &Vec::from_iter(records.iter().map(|it| (it.term, it.index, &it.commands[..]))))
}

pub fn read_records(file: &mut dyn Read) -> io::Result<Option<Vec<Record>>> {
    let records: Vec<(u64, u64, Vec<u8>)> = read(file)?;
    let record = |(term, index, commands): (u64, u64, Vec<u8>)| Record {
        term,
        index,
        commands: commands.into(),
    };
    Ok((!records.is_empty()).then(|| records.into_iter().map(record).collect()))
}
