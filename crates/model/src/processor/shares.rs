//! Dealing out the pieces of one step.
//!
//! A thread does its own share first, in order, so it reads one long stretch of the weights and
//! counts on a cache line that nobody else wants. Then it takes from the far end of the others',
//! so a thread that is slow, asleep or without a core delays nobody.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What has been taken of one thread's pieces.
#[derive(Default)]
#[repr(align(64))]
pub struct Share {
    claimed: AtomicUsize,
    stolen: AtomicUsize,
}

impl Share {
    /// Wins the right to one of its `count` pieces. Looking first leaves a spent share's line in
    /// every cache.
    fn claim(&self, count: usize) -> bool {
        self.claimed.load(Relaxed) < count && self.claimed.fetch_add(1, Relaxed) < count
    }
}

/// The share of `pieces` that falls to `thread` of `threads`.
pub fn share_of(pieces: usize, thread: usize, threads: usize) -> Range<usize> {
    pieces * thread / threads..pieces * (thread + 1) / threads
}

/// The pieces in the share of `thread` that nobody steals first.
pub fn own(shares: &[Share], pieces: usize, thread: usize) -> impl Iterator<Item = usize> {
    let own = share_of(pieces, thread, shares.len());
    own.clone().take_while(move |_| shares[thread].claim(own.len()))
}

/// The pieces that `thread` can get from the others.
pub fn stolen(shares: &[Share], pieces: usize, thread: usize) -> impl Iterator<Item = usize> {
    (thread + 1..shares.len()).chain(0..thread).flat_map(move |other| {
        let (share, theirs) = (&shares[other], share_of(pieces, other, shares.len()));
        let steal = move || {
            share.claim(theirs.len()).then(|| theirs.end - 1 - share.stolen.fetch_add(1, Relaxed))
        };
        std::iter::from_fn(steal)
    })
}
