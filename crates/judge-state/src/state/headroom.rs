//! Memory that is touched ahead of a storm.
//!
//! A storm makes the rules' thread allocate some 12 KB for each disputed answer, and a first touch of a page costs more
//! than all else that is done with it. So while the judge is calm, that thread holds touched memory for the answers
//! that could be disputed. It frees that as disputes grow, and the allocator hands those pages out before any new ones.
//! The memory is a part of the room for disputes that they are not using. See journal/decisions/duels.md.

use std::hint::black_box;

use crate::reserve::touched;

const BYTES_AN_ANSWER: usize = 12 << 10;
/// Enough for a storm of 8,000 answers.
const MOST_BYTES: usize = 96 << 20;
/// With fewer pending answers, a storm's faults take a few milliseconds in all.
const FEWEST_ANSWERS: u64 = 2048;
/// One is touched after an entry, in about a tenth of a millisecond.
const PIECE_BYTES: usize = 128 << 10;
/// A storm allocates about so many times what its disputes hold, with its events and rows.
const GROWTH: usize = 4;

#[derive(Default)]
pub struct Headroom {
    pieces: Vec<Vec<u8>>,
}

impl Headroom {
    /// Follows an entry that has left so many answers `pending`, and `dispute_bytes` in memory.
    pub fn adjust(&mut self, pending: u64, dispute_bytes: usize, is_calm: bool) {
        let answers = if pending < FEWEST_ANSWERS { 0 } else { pending as usize };
        let bytes = answers.saturating_mul(BYTES_AN_ANSWER).min(MOST_BYTES);
        let pieces = bytes.saturating_sub(GROWTH * dispute_bytes) / PIECE_BYTES;
        self.pieces.truncate(pieces);
        if is_calm && self.pieces.len() < pieces {
            self.pieces.push(black_box(touched(PIECE_BYTES)));
        }
    }
}

#[test]
fn it_grows_a_piece_at_a_time_while_a_large_market_is_calm_and_gives_way_to_disputes_at_once() {
    let mut headroom = Headroom::default();
    let mut after = |entries, pending, dispute_bytes, is_calm| {
        (0..entries).for_each(|_| headroom.adjust(pending, dispute_bytes, is_calm));
        headroom.pieces.len() * PIECE_BYTES
    };
    assert_eq!(after(9, FEWEST_ANSWERS - 1, 0, true), 0);
    assert_eq!(after(9, u64::MAX, 0, false), 0);
    assert_eq!(after(9, u64::MAX, 0, true), 9 * PIECE_BYTES);
    assert_eq!(after(1000, u64::MAX, 0, true), MOST_BYTES);
    assert_eq!(after(1, u64::MAX, MOST_BYTES / 2 / GROWTH, true), MOST_BYTES / 2);
    assert_eq!(after(1, u64::MAX, MOST_BYTES, true), 0);
}
