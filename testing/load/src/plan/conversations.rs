//! Which purchases continue an earlier one, so that a given share of all prompts' tokens are repeats.
//!
//! Lengths keep their law. A purchase goes on from its own user's last prompt while the share is short. If that is
//! not enough, it goes to the user whose last prompt is nearest to its own in length.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// One purchase's place in a conversation.
#[derive(Clone)]
pub struct Turn {
    pub user: u32,
    /// The pieces of its prompt, in order. Only the last is its own.
    pub pieces: Arc<[Piece]>,
}

/// The first `len` of the tokens that purchase number `source` has added.
#[derive(Clone, Copy)]
pub struct Piece {
    pub source: u64,
    pub len: u32,
}

/// A series of purchases, as far as it has been worked out.
#[derive(Default)]
pub struct Conversations {
    turns: Vec<Turn>,
    /// By user: the length of its last prompt, and that purchase's number.
    last: BTreeMap<u32, (u32, usize)>,
    by_length: BTreeSet<(u32, u32)>,
    /// How many more tokens should have been repeats so far.
    shortfall: f64,
}

impl Conversations {
    /// The turn of purchase number `index`. `draw` gives any purchase's user and the length of its prompt.
    pub fn turn(&mut self, index: u64, share: f64, draw: impl Fn(u64) -> (u32, u32)) -> Turn {
        for next in self.turns.len() as u64..=index {
            let (user, len) = draw(next);
            self.push(user, len, share);
        }
        self.turns[index as usize].clone()
    }

    fn push(&mut self, drawn_user: u32, len: u32, share: f64) {
        self.shortfall += share * f64::from(len);
        let is_far_behind = self.shortfall > f64::from(len);
        // A new user must be able to start a conversation of a length that nobody has.
        let is_new = !self.last.contains_key(&drawn_user);
        let fits = |last: u32| !is_new || last.abs_diff(len) <= last.min(len);
        let nearest = self.nearest(len).filter(|&(last, _)| is_far_behind && fits(last));
        let user = nearest.map_or(drawn_user, |(_, user)| user);
        let mut pieces = vec![];
        let mut fresh = len;
        if let Some((last_len, last)) = self.last.insert(user, (len, self.turns.len())) {
            self.by_length.remove(&(last_len, user));
            for piece in self.turns[last].pieces.iter().filter(|_| self.shortfall > 0.0) {
                let len = piece.len.min(fresh - 1);
                pieces.extend((len > 0).then_some(Piece { len, ..*piece }));
                fresh -= len;
            }
        }
        self.by_length.insert((len, user));
        self.shortfall -= f64::from(len - fresh);
        pieces.push(Piece { source: self.turns.len() as u64, len: fresh });
        self.turns.push(Turn { user, pieces: pieces.into() });
    }

    /// The length and the user of the last prompt that is nearest to `len`.
    fn nearest(&self, len: u32) -> Option<(u32, u32)> {
        let shorter = self.by_length.range(..(len, 0)).next_back();
        let longer = self.by_length.range((len, 0)..).next();
        shorter.into_iter().chain(longer).min_by_key(|(last, _)| last.abs_diff(len)).copied()
    }
}
