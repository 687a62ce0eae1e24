//! The rows at an entry where this replica has made no checkpoint.
//!
//! Replicas make their checkpoints at different entries, and only a committed command gives them
//! one in common. While nothing can be committed, each instead runs its own log on from its own
//! checkpoint, in a second machine that writes nothing.
//!
//! In a storm that would hold every open dispute twice. So there a replica first makes a checkpoint
//! of what it has applied, and replays only the rest.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;

use super::Machine;
use crate::Position;
use crate::host::{Changes, Export, Key, Pool, Row, Rows, TableNo};

/// The real machine's queries wait for one such run of entries.
const RUN_BYTES: usize = 64 << 10;
const RUN_ENTRIES: u64 = 256;

impl Machine {
    /// Whether the log is long and late enough to hold `position`, should that be committed.
    pub fn reaches(&self, position: Position) -> bool {
        let last = self.host.log.state().last;
        last.index >= position.index && last.term >= position.term
    }

    /// The earliest entry from which on this replica can make the rows of any.
    pub fn earliest(&self) -> Position {
        if self.is_calm() { *self.checkpoints().borrow() } else { self.applied() }
    }

    /// Fails if the log does not hold `position`, or the [earliest](Self::earliest) is past it.
    pub async fn rows_at(self: &Arc<Self>, position: Position) -> io::Result<Export> {
        if !self.is_calm() && *self.checkpoints().borrow() != position {
            tokio::spawn(self.clone().write_applied(position)).await??;
            self.note_hashing();
        }
        let _rows_stay = self.rewriting.lock().await;
        let base = self.export().await?;
        if base.position == position {
            return Ok(base);
        }
        if base.position.index >= position.index {
            return Err(io::Error::other("the last checkpoint is past that entry"));
        }
        let (genesis, host, halt) = (self.genesis.clone(), self.host.clone(), self.halt.clone());
        let open = move || Self::open_apart(&genesis, host, halt).map(Arc::new);
        let second = self.host.cpu.run(Pool::Rules, open).await?.map_err(io::Error::other)?;
        let mut layers = vec![];
        while second.applied().index < position.index {
            let (log, first) = (self.host.log.clone(), second.applied().index + 1);
            let indexes = first..(first + RUN_ENTRIES).min(position.index + 1);
            let read = self.host.cpu.run(Pool::Log, move || log.read(indexes, RUN_BYTES));
            let entries = self.halt.disk(read.await?)?;
            if entries.first().is_none_or(|entry| entry.position.index != first) {
                break;
            }
            let (_, checkpoints) = second.apply(entries).await?;
            self.note_hashing();
            layers.extend(checkpoints.into_iter().map(|checkpoint| checkpoint.changes));
        }
        if second.applied() != position {
            return Err(io::Error::other("the log does not hold that entry"));
        }
        let finish = move || {
            layers.push(second.freeze(&mut second.rules()));
            overlay(base.rows, &layers)
        };
        let rows = self.host.cpu.run(Pool::Rules, finish).await?;
        self.halt.check()?;
        Ok(Export { position, rows: self.host.state.without_pruned(rows) })
    }
}

/// `base` as it would be after each of `layers` in turn.
fn overlay(base: Rows, layers: &[Arc<Changes>]) -> Rows {
    let mut changes = BTreeMap::<(TableNo, Key), Option<Bytes>>::new();
    for (table, rows) in layers.iter().flat_map(|layer| (0..).zip(layer.iter())) {
        changes.extend(rows.iter().map(|(&key, value)| ((table, key), value.clone())));
    }
    with_changes(base, changes.into_iter().map(Ok))
}

/// A row's table and key, and its value unless it is deleted.
pub type Change = ((TableNo, Key), Option<Bytes>);

/// `base` as it would be after `changes`, which come in order.
pub fn with_changes(
    base: Rows,
    changes: impl Iterator<Item = io::Result<Change>> + Send + 'static,
) -> Rows {
    let (mut base, mut changes) = (base.peekable(), changes.peekable());
    Box::new(std::iter::from_fn(move || {
        loop {
            let (table, key) = match changes.peek() {
                Some(Ok((place, _))) => place,
                Some(Err(_)) => return changes.next()?.err().map(Err),
                None => return base.next(),
            };
            let order = |row: &Row| (row.table, &row.key[..]).cmp(&(*table, &key[..]));
            if let Some(row) = base.next_if(|row| !row.as_ref().is_ok_and(|it| order(it).is_ge())) {
                return Some(row);
            }
            base.next_if(|row| row.as_ref().is_ok_and(|it| order(it).is_eq()));
            if let Some(Ok(((table, key), Some(value)))) = changes.next() {
                return Some(Ok(Row { table, key: Bytes::copy_from_slice(&key), value }));
            }
        }
    }))
}

#[test]
fn later_layers_replace_and_delete_rows_and_all_come_in_order() {
    let row = |(table, key, value): (u8, u8, u8)| Row {
        table,
        key: vec![key].into(),
        value: vec![value].into(),
    };
    let layer = |rows: &[(usize, u8, Option<u8>)]| {
        let mut changes: Changes = vec![<_>::default(); 3];
        for &(table, key, value) in rows {
            changes[table].insert(Key::new(&[key]), value.map(|it| vec![it].into()));
        }
        Arc::new(changes)
    };
    let base = [(0, 2, 0), (0, 4, 0), (1, 1, 0), (1, 2, 0), (2, 9, 0)].map(row);
    let first = layer(&[(0, 1, Some(1)), (0, 4, None), (1, 1, Some(1)), (2, 3, Some(1))]);
    let second = layer(&[(0, 5, None), (1, 1, Some(2)), (2, 3, None), (2, 4, Some(2))]);
    let rows = overlay(Box::new(base.into_iter().map(Ok)), &[first, second]);
    let expected = [(0, 1, 1), (0, 2, 0), (1, 1, 2), (1, 2, 0), (2, 4, 2), (2, 9, 0)].map(row);
    assert_eq!(Vec::from_iter(rows.map(Result::unwrap)), expected);
}
