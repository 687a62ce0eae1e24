//! The store's tables, and containers whose parts are rows in them. Nothing here knows the rules.
//!
//! [`paging`](crate::paging) decides which rows are in memory.

pub(crate) mod blocks;
mod dissections;
pub(crate) mod inline_vec;
pub(crate) mod numbers;
mod paged_list;
mod resident;
mod stack;
mod store;

use tollgate_protocol::Refusal;

pub(crate) use self::dissections::{Dissections, MOST_HELD};
pub(crate) use self::paged_list::{Item, Key, NEVER, PagedList, Pages, Weight};
pub(crate) use self::resident::Resident;
pub(crate) use self::stack::Stack;
pub use self::store::{
    FIRST_GAMES, FIRST_TOKENS, MAX_KEY_BYTES, MemoryStore, ROW_OVERHEAD_BYTES, Store, Table,
};
pub(crate) use self::store::{Rows, charge_cached_row, decode};

/// How a miss reaches the rules. It gets past the pager only on a replica whose disk has failed, which
/// sends nothing more: see [`Store::has_failed`].
pub(crate) const MISS: Refusal = Refusal::Busy { retry_after_ms: 0 };

const LINE_BYTES: usize = 64;
/// Of a longer list only the end is asked for.
const MOST_BYTES: usize = 2560;

/// Asks the processor to fetch `items` into its cache.
#[inline]
pub(crate) fn prefetch<T>(items: &[T]) {
    let end = items.as_ptr_range().end.cast::<u8>();
    let bytes = size_of_val(items).min(MOST_BYTES);
    prefetch_bytes(end.wrapping_sub(bytes), bytes);
}

/// The same for so many `bytes` from `start` on, which need not be of one value.
#[inline]
pub(crate) fn prefetch_bytes<T>(start: *const T, bytes: usize) {
    let skipped = start.addr() % LINE_BYTES;
    let first = start.cast::<u8>().wrapping_sub(skipped);
    for line in 0..(skipped + bytes).div_ceil(LINE_BYTES) {
        prefetch_line(first.wrapping_add(line * LINE_BYTES));
    }
}

/// The same for the line that has the first byte of a value.
#[inline]
pub(crate) fn prefetch_line<T>(value: *const T) {
    branches::prefetch_read_data::<u8, 0>(value.cast());
}
