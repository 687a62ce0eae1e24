//! Byte-pair encoding: join the two neighbours that rank first, until no two can be joined.
//!
//! SentencePiece and GPT-2's kind differ only in their first symbols and in how they rank a pair.
//! A heap holds the pairs, so a word of n symbols takes time in n log n, whatever it is.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tollgate_vm::Token;

const NONE: u32 = u32::MAX;

/// What a pair becomes. The lowest rank is joined first, and of equals the leftmost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Merge {
    pub rank: u32,
    pub token: Token,
}

/// A part of a word.
#[derive(Clone, Copy)]
pub(super) struct Symbol {
    /// Where its bytes begin and end.
    pub start: u32,
    pub end: u32,
    /// None for a character that the vocabulary lacks.
    pub token: Option<Token>,
}

struct Link {
    symbol: Symbol,
    previous: u32,
    next: u32,
    /// What it and the next would become.
    merge: Option<Merge>,
}

/// Room to merge words in, one after another.
#[derive(Default)]
pub(super) struct Merger {
    links: Vec<Link>,
    /// Ranks and places. An entry is stale if its link no longer has that rank.
    queue: BinaryHeap<Reverse<(u32, u32)>>,
}

impl Merger {
    pub fn merge(
        &mut self,
        symbols: impl Iterator<Item = Symbol>,
        join: impl Fn(Symbol, Symbol) -> Option<Merge>,
    ) -> impl Iterator<Item = Symbol> {
        self.links.clear();
        self.links.extend((0_u32..).zip(symbols).map(|(place, symbol)| Link {
            symbol,
            previous: place.checked_sub(1).unwrap_or(NONE),
            next: place + 1,
            merge: None,
        }));
        for place in 0..self.links.len() as u32 {
            self.offer(place, &join);
        }
        while let Some(Reverse((rank, place))) = self.queue.pop() {
            let Link { previous, next, merge, .. } = self.links[place as usize];
            let Some(merge) = merge.filter(|merge| merge.rank == rank) else { continue };
            let Link { symbol: Symbol { end, .. }, next: after, .. } = self.links[next as usize];
            self.links[next as usize].merge = None;
            let link = &mut self.links[place as usize];
            link.symbol = Symbol { end, token: Some(merge.token), ..link.symbol };
            link.next = after;
            if let Some(after) = self.links.get_mut(after as usize) {
                after.previous = place;
            }
            self.offer(previous, &join);
            self.offer(place, &join);
        }
        std::iter::successors(self.links.first(), |link| self.links.get(link.next as usize))
            .map(|link| link.symbol)
    }

    /// Ranks the pair that begins at `place`.
    fn offer(&mut self, place: u32, join: impl Fn(Symbol, Symbol) -> Option<Merge>) {
        let Some(left) = self.links.get(place as usize) else { return };
        let right = self.links.get(left.next as usize);
        let merge = right.and_then(|right| join(left.symbol, right.symbol));
        self.links[place as usize].merge = merge;
        self.queue.extend(merge.map(|merge| Reverse((merge.rank, place))));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Few ranks make many ties, and let a new pair outrank the one that made it.
        #[test]
        fn the_heap_joins_what_a_search_for_the_best_pair_would(
            tokens in prop::collection::vec(0..4_u32, 0..40),
            table: [[Option<(u8, u8)>; 4]; 4],
        ) {
            let join = |left: Token, right: Token| {
                let (rank, token) = table[left as usize][right as usize]?;
                Some(Merge { rank: u32::from(rank % 3), token: u32::from(token % 4) })
            };
            let mut expected = tokens.clone();
            while let Some((place, merge)) = (expected.windows(2).enumerate())
                .filter_map(|(place, pair)| Some((place, join(pair[0], pair[1])?)))
                .min_by_key(|(_, merge)| merge.rank)
            {
                expected.splice(place..place + 2, [merge.token]);
            }
            let symbols = tokens.iter().map(|&it| Symbol { start: 0, end: 0, token: Some(it) });
            let mut merger = Merger::default();
            let merged = merger.merge(symbols, |left, right| join(left.token?, right.token?));
            prop_assert_eq!(merged.filter_map(|it| it.token).collect::<Vec<_>>(), expected);
        }
    }
}
