//! How fast this machine merely reads what decoding one smollm2 token must.
//!
//! Any thread takes any piece, so none finds its own last reading in a cache, as the engine may.
//!
//!     cargo bench -p tollgate-model --bench memory

use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

/// The weights, and the cache at position 576.
const BYTES: usize = 149_000_000;
const PASSES: usize = 128;

/// The cache lines that a thread takes at a time.
const PIECE_LINES: usize = 4096;

type Line = [u64; 8];

fn main() {
    let memory: Vec<Line> = vec![[1; 8]; BYTES / size_of::<Line>()];
    let pieces: Vec<_> = memory.chunks_exact(PIECE_LINES).collect();
    for threads in [1, 8] {
        let (next, started) = (AtomicUsize::new(0), Instant::now());
        let work = || {
            let claims = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            let claims = claims.take_while(|&claim| claim < PASSES * pieces.len());
            claims.for_each(|claim| read(pieces[claim % pieces.len()]));
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
        let tokens = PASSES as f64 / started.elapsed().as_secs_f64();
        let rate = tokens * BYTES as f64 / 1e9;
        println!("threads={threads} {rate:6.1} GB/s, enough for {tokens:.0} tokens a second");
    }
}

/// A word from each line, in four places at once, which is faster than in one.
fn read(piece: &[Line]) {
    let across =
        |line: usize| (0..4).fold(0, |sum, part| sum ^ piece[part * PIECE_LINES / 4 + line][0]);
    black_box((0..PIECE_LINES / 4).map(across).fold(0, |sum, word| sum ^ word));
}
