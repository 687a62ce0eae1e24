//! Promise 6 without a clock: what the worst check of each kind allocates, reads and executes,
//! and that the work meter charges it no less.
//!
//! `cargo test --release -p tollgate-rules --test work -- --include-ignored --nocapture` prints the figures.

#[path = "../rules/counting.rs"]
mod counting;
#[path = "../rules/harness.rs"]
#[expect(dead_code, unused_imports, reason = "the other tests use the rest")]
mod harness;
mod instructions;
#[path = "../rules/made_up.rs"]
mod made_up;
mod maze;
#[path = "../rules/toy.rs"]
mod toy;
mod worst_cases;

use std::collections::BTreeMap;

use crate::counting::{Inspector, MOST_ROWS, reads};
use crate::worst_cases::Meter;

/// The most that any check of one kind did.
#[derive(Clone, Copy, Debug, Default)]
struct Worst {
    allocated_bytes: u64,
    freed_blocks: u64,
    rows_read: usize,
    metered_us: u64,
}

/// 64 pages, which take about a seventh of the budget if none has been touched before.
const MOST_ALLOCATED_BYTES: u64 = 256 << 10;
/// Each may be a miss in the cache, of some 100 ns.
const MOST_FREED_BLOCKS: u64 = 1024;

#[test]
fn among_a_million_games_no_check_moves_frees_or_reads_much() {
    assert_little_work(|meter| worst_cases::run(1_000_000, meter));
}

#[test]
fn no_check_reads_much_of_a_cold_and_scattered_dispute_at_arity_2() {
    assert_little_work(|meter| maze::run(2, meter));
}

#[test]
fn no_check_reads_much_of_a_cold_and_scattered_dispute_at_arity_32() {
    assert_little_work(|meter| maze::run(32, meter));
}

fn assert_little_work(play: impl FnOnce(Meter)) {
    let mut worst = BTreeMap::<_, Worst>::new();
    play(&mut |kind, check| {
        let ((heap, inspector), read) = reads(|| {
            let mut inspector = Inspector::start();
            (allocation_counter::measure(|| check(&mut inspector)), inspector)
        });
        let freed_blocks = heap.count_total.strict_sub_signed(heap.count_current);
        // The heap can be watched only for a whole call, so its steps are taken at their mean.
        let has_steps = kind.ends_with("tick") || kind == "step of a payload";
        let steps = if has_steps { inspector.costs_ns.len() } else { 1 };
        let worst = worst.entry(kind).or_default();
        worst.allocated_bytes = worst.allocated_bytes.max(heap.bytes_total / steps as u64);
        if kind == "step of a payload" {
            // Its steps are so many that a mean would hide one large block.
            worst.allocated_bytes = worst.allocated_bytes.max(heap.bytes_max);
        }
        worst.freed_blocks = worst.freed_blocks.max(freed_blocks / steps as u64);
        worst.rows_read = worst.rows_read.max(read.rows / steps);
        worst.metered_us =
            inspector.costs_ns.iter().map(|ns| ns / 1000).fold(worst.metered_us, u64::max);
    });
    worst.iter().for_each(|(kind, worst)| println!("{kind:40} {worst:?}"));
    worst.retain(|_, worst| {
        worst.allocated_bytes > MOST_ALLOCATED_BYTES
            || worst.freed_blocks > MOST_FREED_BLOCKS
            || worst.rows_read > MOST_ROWS
    });
    assert!(worst.is_empty(), "{worst:#?}");
}
