//! The rows in which the state outlives memory.

use std::cell::RefCell;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::PROOFS_TABLE;

/// No row has a longer key. An answer's number, an assertion's and a whole hash fit in it.
pub const MAX_KEY_BYTES: usize = 48;

/// What a row costs in memory beyond its key and value: two allocations and a place in a tree.
pub const ROW_OVERHEAD_BYTES: usize = 128;

/// More than any row that a check writes.
const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// The row of [`Table::Singles`] that holds the first answer whose tokens have yet to be pruned or spared.
pub const FIRST_TOKENS: &[u8] = b"first tokens";

/// The row that holds the lowest key of the [tables of games](Table::GAMES) that will ever be read again. A
/// store may forget the rows below it a file at a time. Those keys all begin with an answer's number. The
/// rules may still write a row below it, if a dispute that has been pruned was waiting to be saved.
pub const FIRST_GAMES: &[u8] = b"first games";

/// A set of rows, ordered by key. Numbers in keys are big-endian, so that most tables are written
/// in ascending order.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Table {
    /// The few values of which there is only one, by name.
    Singles,
    /// Accounts, by number.
    Accounts,
    /// Answers, by number.
    Answers,
    /// The number of the answer that each purchase led to. The one lasting table with random keys.
    /// It also has a row for each published answer, and for each deposit, transfer and redemption.
    Purchases,
    /// Empty. Earlier releases kept each answer's tokens here, and their backups name tables by number.
    Tokens,
    /// The answers whose tokens were spared when their turn came to be pruned, by number; and when those are due, by place in a queue.
    KeptTokens,
    /// Disputes that have a game open or deferred steps left, by answer.
    Disputes,
    /// All other disputes, by answer.
    Stories,
    /// The assertions, players and stances of both if they fill several pages, by answer and page; late
    /// assertions' numbers, by answer and reply; the endings of contests that had volunteers;
    /// and tasks and forfeits that overflow.
    Pages,
    /// Unsettled answers' dissections, by answer and hash.
    Dissections,
    /// Step proofs that decided a game, by answer and assertion. An open mirror has only their seals.
    Proofs,
}

const _: () = assert!(Table::Proofs as u8 == PROOFS_TABLE, "a state's hash must know its proofs");

impl Table {
    /// Those that hold a settled answer's games: see [`FIRST_GAMES`].
    pub const GAMES: [Self; 4] = [Self::Stories, Self::Pages, Self::Dissections, Self::Proofs];

    /// Every table, in order.
    pub const ALL: [Self; 11] = [
        Self::Singles,
        Self::Accounts,
        Self::Answers,
        Self::Purchases,
        Self::Tokens,
        Self::KeptTokens,
        Self::Disputes,
        Self::Stories,
        Self::Pages,
        Self::Dissections,
        Self::Proofs,
    ];
}

/// Ordered tables that read their own writes.
///
/// Nothing here can fail: a replica that cannot trust its disk must stop, not go on with a guess.
/// Writes may become durable only all together, just after [`Rules::save`](crate::Rules::save).
pub trait Store {
    /// The row with this key.
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes>;

    /// Adds or replaces a row.
    fn put(&mut self, table: Table, key: &[u8], value: Bytes);

    /// Removes a row, if it is there.
    fn delete(&mut self, table: Table, key: &[u8]);

    /// Visits a table's rows in order. Only [`Rules::open`](crate::Rules::open) does, before it has
    /// written to that table.
    fn scan(&self, table: Table, visit: impl FnMut(&[u8]))
    where
        Self: Sized;

    /// Whether a read has found nothing because the disk failed. The replica is then stopping, and
    /// discards whatever the rules go on to say; they need only return.
    fn has_failed(&self) -> bool {
        false
    }

    /// A row that the rules wrote and have not deleted, unless the disk has failed.
    fn get_kept(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let row = self.get(table, key);
        assert!(row.is_some() || self.has_failed(), "a row of {table:?} has gone missing");
        row
    }
}

/// Charges for a row of `bytes` that is looked up, written or deleted.
#[inline]
pub(crate) fn charge_row(bytes: usize) {
    charge(Unit::Row, 1);
    charge(Unit::CopiedByte, bytes);
}

/// Charges for a row of about `bytes` that only some replicas have to read or write, since the others
/// have it in memory. All of them pay, so that a check costs the same on each.
#[inline]
pub(crate) fn charge_cached_row(bytes: usize) {
    charge_row(bytes);
    charge(Unit::CodedByte, bytes);
}

/// Rows as the values that they encode, at their price on the work meter.
pub(crate) trait Rows: Store {
    fn read<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> Option<T> {
        decode_found(self.get(table, key))
    }

    /// See [`Store::get_kept`].
    fn read_kept<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> Option<T> {
        decode_found(self.get_kept(table, key))
    }

    fn write(&mut self, table: Table, key: &[u8], value: &impl BorshSerialize) {
        let row = encode_row(value);
        charge_row(row.len());
        self.put(table, key, row);
    }

    fn each<T: BorshDeserialize>(&self, table: Table, mut visit: impl FnMut(T))
    where
        Self: Sized,
    {
        self.scan(table, |row| {
            charge_row(0);
            visit(decode(row));
        });
    }
}

impl<S: Store + ?Sized> Rows for S {}

pub(crate) fn encode_row(value: &impl BorshSerialize) -> Bytes {
    thread_local! {
        static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }
    // A row may wait long in the store's memory, and must not hold on to spare room there. To copy it is
    // quicker than to work its length out first.
    let row = BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        buffer.shrink_to(KEPT_BUFFER_BYTES);
        value.serialize(buffer).expect("writing to memory cannot fail");
        Bytes::copy_from_slice(buffer)
    });
    charge(Unit::CodedByte, row.len());
    row
}

pub(crate) fn decode<T: BorshDeserialize>(row: &[u8]) -> T {
    charge(Unit::CodedByte, row.len());
    borsh::from_slice(row).expect("a row holds what the rules wrote to it")
}

fn decode_found<T: BorshDeserialize>(row: Option<Bytes>) -> Option<T> {
    charge_row(row.as_ref().map_or(0, Bytes::len));
    row.map(|row| decode(&row))
}

/// A store for a judge that lives no longer than its process, such as that of a duel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStore([BTreeMap<Vec<u8>, Bytes>; Table::ALL.len()]);

impl Store for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        assert!(key.len() <= MAX_KEY_BYTES, "a key of {table:?} is too long");
        self.0[table as usize].get(key).cloned()
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        assert!(key.len() <= MAX_KEY_BYTES, "a key of {table:?} is too long");
        self.0[table as usize].insert(key.to_vec(), value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0[table as usize].remove(key);
    }

    fn scan(&self, table: Table, mut visit: impl FnMut(&[u8])) {
        self.0[table as usize].values().for_each(|row| visit(row));
    }
}
