//! How `fjall` is set up, so that neither its memory nor its work for a row grows with the rows.

use std::path::Path;
use std::sync::Arc;

use fjall::compaction::Leveled;
use fjall::config::{
    BlockSizePolicy, CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy,
};
use fjall::{CompressionType, Database, KeyspaceCreateOptions};
use rustix::process::{Resource, getrlimit};
use tollgate_rules::Table;

/// Mostly the filters of the index by id, which every claim consults: 10 bits an answer.
const CACHE_BYTES: u64 = 64 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The least that `fjall` allows. All of the journal is read again at a restart.
const JOURNAL_BYTES: u64 = 64 << 20;
/// The first worker never compacts: it puts such a job back in the queue and takes it again, and so
/// spins for as long as all the others are busy. With one other, that is through every compaction.
const WORKERS: usize = 3;
/// The first level holds four files, and every few flushes of random keys rewrite all of it.
const SCATTERED_FILE_BYTES: u64 = 8 << 20;

/// How many tables' files stay open: an eighth of the process's files, up to `fjall`'s default.
fn cached_files() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8).clamp(16, 900) as usize
}

pub fn open_database(path: &Path) -> fjall::Result<Database> {
    Database::builder(path)
        .cache_size(CACHE_BYTES)
        .max_journaling_size(JOURNAL_BYTES)
        // Rows are mostly roots and tokens, which do not compress.
        .journal_compression(CompressionType::None)
        .max_cached_files(Some(cached_files()))
        .worker_threads(WORKERS)
        .open()
}

pub fn options(table: Table) -> KeyspaceCreateOptions {
    // Files of ascending keys sink to the last level without being rewritten, and keep what they
    // pinned in the first. So nothing is pinned, and all comes and goes through the cache.
    let options = KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_BYTES)
        .data_block_compression_policy(CompressionPolicy::disabled())
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
        .filter_block_pinning_policy(PinningPolicy::all(false))
        .index_block_pinning_policy(PinningPolicy::all(false));
    if table == Table::Purchases {
        let levels = Leveled::default().with_table_target_size(SCATTERED_FILE_BYTES);
        // Only the first level's filters are in one block, and only such a filter is pinned. The few
        // files that sink with one must stay pinned, or the first claim after a start would read it.
        options
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .compaction_strategy(Arc::new(levels))
    } else if matches!(table, Table::Disputes | Table::Pages) {
        // These are rewritten, so many files span a key and most of them lack it.
        options
    } else {
        // A filter finds out quickly that a key is absent, which only a new purchase usually is.
        options
            .filter_policy(FilterPolicy::disabled())
            .data_block_size_policy(BlockSizePolicy::all(8 << 10))
    }
}
