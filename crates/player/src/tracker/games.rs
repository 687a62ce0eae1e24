//! The games of a set of parties on one answer.
//!
//! A storm has hundreds of thousands, and most only ever wait as backups. So each answer's lie side by
//! side in one list, with no index that would have to be kept up.

use std::slice;

use tollgate_protocol::Side;

use super::request::PartyNo;
use crate::Line;

#[derive(Clone, Copy)]
pub(super) struct Game {
    pub party: PartyNo,
    pub side: Side,
    pub line: Line,
    pub stage: Stage,
    /// How many others came first to the last assertion that it has backed.
    pub ahead: u32,
    /// Whether it is a challenger that owes nothing until it moves or is called.
    pub is_backup: bool,
    /// Nothing has been heard of it since a gap in the feed, in which it may have ended.
    pub is_in_doubt: bool,
    /// The judge has refused its proof, so another game would not help it.
    pub is_hopeless: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Its challenge with this serial has not been acknowledged.
    Challenging(u32),
    Playing,
}

impl Game {
    pub fn new(party: PartyNo, side: Side, line: Line, stage: Stage) -> Self {
        Self {
            party,
            side,
            line,
            stage,
            ahead: 0,
            is_backup: false,
            is_in_doubt: false,
            is_hopeless: false,
        }
    }
}

/// In order of party. A party has one game on an answer at a time.
#[derive(Default)]
pub(super) struct Games(Vec<Game>);

impl Games {
    pub fn get(&self, party: PartyNo) -> Option<&Game> {
        self.search(party).ok().map(|index| &self.0[index])
    }

    pub fn get_mut(&mut self, party: PartyNo) -> Option<&mut Game> {
        self.search(party).ok().map(|index| &mut self.0[index])
    }

    /// The game of `new`'s party, which is `new` if it had none. Also says whether that was so.
    pub fn get_or_insert(&mut self, new: Game) -> (&mut Game, bool) {
        match self.search(new.party) {
            Ok(index) => (&mut self.0[index], false),
            Err(index) => {
                self.0.insert(index, new);
                (&mut self.0[index], true)
            }
        }
    }

    pub fn remove(&mut self, party: PartyNo) -> Option<Game> {
        self.search(party).ok().map(|index| self.0.remove(index))
    }

    pub fn reserve(&mut self, more: usize) {
        self.0.reserve_exact(more);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> slice::Iter<'_, Game> {
        self.0.iter()
    }

    pub fn iter_mut(&mut self) -> slice::IterMut<'_, Game> {
        self.0.iter_mut()
    }

    /// Mostly every party has a game, or is getting one in order. That takes one look at memory.
    fn search(&self, party: PartyNo) -> Result<usize, usize> {
        if self.0.get(party.index()).is_some_and(|game| game.party == party) {
            Ok(party.index())
        } else if self.0.last().is_none_or(|last| last.party < party) {
            Err(self.0.len())
        } else {
            self.0.binary_search_by_key(&party, |game| game.party)
        }
    }
}
