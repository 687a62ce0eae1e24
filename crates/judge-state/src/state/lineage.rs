//! Where each epoch of the log, and each recent term, ended.
//!
//! The end of an epoch is the start of the next: it names that one's parent, and the last entry that was
//! kept. It is a row of the state, so three replicas sign it with every snapshot, and it outlives a purge, a
//! restart and a restore. Replicas, mirrors and backups all ask it whether an entry has been undone.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_rules::Table;
use tollgate_wire::History;

use crate::Position;
use crate::host::{Row, TableNo};

/// Its key in [`Table::Singles`]. A state that an upgrade has made has none until its next term.
pub(super) const LINEAGE_ROW: &[u8] = b"lineage";
/// They take 64 KiB.
const KEPT_TERMS: usize = 4096;

/// The last entries of a log's past terms and epochs, oldest first.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    term_ends: VecDeque<Position>,
    /// None is ever dropped, since only the operator begins an epoch.
    epoch_ends: Vec<Position>,
}

/// What has become of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// The log has it, and so all before it.
    Kept,
    /// The log does not have it, and never will.
    Undone,
    /// The log has yet to get that far, or its lineage does not go that far back.
    Unknown,
}

impl Lineage {
    /// The one that a row of a snapshot holds, if it holds one.
    pub fn in_row(row: &Row) -> Option<Self> {
        let is_lineage = row.table == Table::Singles as TableNo && row.key == LINEAGE_ROW;
        is_lineage.then(|| borsh::from_slice(&row.value).ok())?
    }

    /// The entry after `last` is `next`, which is of a later term.
    pub(super) fn end_term(&mut self, last: Position, next: Position) {
        if self.term_ends.len() == KEPT_TERMS {
            self.term_ends.pop_front();
        }
        self.term_ends.push_back(last);
        if last.epoch() != next.epoch() {
            self.epoch_ends.push(last);
        }
    }

    /// What heartbeats tell of a log that has this lineage, and has reached `applied`.
    pub(super) fn history(&self, applied: Position) -> History {
        History {
            applied,
            before_term: self.term_ends.back().copied(),
            before_epoch: self.epoch_ends.last().copied(),
        }
    }

    /// The fate of `entry` in a log that has this lineage, and has reached `last`.
    ///
    /// One leader makes all the entries of a term, so a log that has one of them has the earlier ones.
    pub fn fate(&self, entry: Position, last: Position) -> Fate {
        let ends = || self.epoch_ends.iter().chain(&self.term_ends).chain([&last]);
        let later_ends = || ends().filter(|&&end| end >= entry);
        let has_term_ended = entry.term < last.term
            && self.term_ends.front().is_some_and(|oldest| oldest.term <= entry.term);
        let has_epoch_ended = entry.epoch() < last.epoch()
            && self.epoch_ends.first().is_some_and(|oldest| oldest.epoch() <= entry.epoch());
        if ends().any(|end| end.is_at_odds_with(entry)) {
            Fate::Undone
        } else if entry.index == 0 || later_ends().any(|end| end.term == entry.term) {
            Fate::Kept
        } else if has_term_ended
            || has_epoch_ended && later_ends().all(|end| end.epoch() != entry.epoch())
        {
            Fate::Undone
        } else {
            Fate::Unknown
        }
    }

    /// Whether such a log goes on from `entry`, which was once committed. Only a new epoch may undo that.
    pub fn continues(&self, entry: Position, last: Position) -> bool {
        match self.fate(entry, last) {
            Fate::Kept => true,
            Fate::Undone => false,
            Fate::Unknown => {
                let has_it = |later: Position| entry <= later && entry.epoch() == later.epoch();
                has_it(last) || self.start().is_some_and(has_it)
            }
        }
    }

    /// The entry at which the lineage begins, unless it has forgotten that. It is the last one before an
    /// upgrade, if there was one, and was committed in its own epoch.
    fn start(&self) -> Option<Position> {
        self.term_ends.front().copied().filter(|_| self.term_ends.len() < KEPT_TERMS)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::TERMS_PER_EPOCH;

    use super::*;

    fn at(epoch: u64, term: u64, index: u64) -> Position {
        Position { term: epoch * TERMS_PER_EPOCH + term, index }
    }

    fn lineage_of(ends: &[Position]) -> Lineage {
        let mut lineage = Lineage::default();
        ends.windows(2).for_each(|pair| lineage.end_term(pair[0], pair[1]));
        lineage
    }

    #[test]
    fn an_entry_is_kept_only_if_its_own_term_went_as_far() {
        let ends = [at(0, 2, 10), at(0, 4, 20), at(1, 1, 30), at(3, 1, 40)];
        let lineage = lineage_of(&ends);
        for (entry, fate) in [
            (at(0, 0, 0), Fate::Kept),
            (at(0, 1, 5), Fate::Unknown),
            (at(0, 2, 10), Fate::Kept),
            (at(0, 2, 11), Fate::Undone),
            (at(0, 3, 11), Fate::Undone),
            (at(0, 4, 10), Fate::Undone),
            (at(0, 4, 11), Fate::Kept),
            (at(0, 4, 21), Fate::Undone),
            (at(1, 1, 30), Fate::Kept),
            (at(2, 1, 31), Fate::Undone),
            (at(3, 1, 40), Fate::Kept),
            (at(3, 1, 41), Fate::Unknown),
        ] {
            assert_eq!(lineage.fate(entry, ends[3]), fate, "{entry}");
        }
    }

    #[test]
    fn a_log_goes_on_from_what_its_epoch_had_committed_before_an_upgrade() {
        let ends @ [_upgrade, _, last] = [at(1, 4, 20), at(1, 5, 30), at(2, 1, 40)];
        let lineage = lineage_of(&ends);
        assert!(lineage.continues(at(1, 2, 10), last));
        // An earlier epoch may have ended before the first, and the others are not in this log.
        for entry in [at(0, 2, 10), at(1, 2, 21), at(1, 4, 21), at(1, 5, 31)] {
            assert!(!lineage.continues(entry, last), "{entry}");
        }
    }

    #[test]
    fn what_an_epoch_has_undone_is_known_after_any_number_of_elections() {
        let elections = (1..2 * KEPT_TERMS as u64).map(|term| at(2, term, 100 * term));
        let ends = Vec::from_iter([at(0, 2, 10), at(0, 4, 20)].into_iter().chain(elections));
        let lineage = lineage_of(&ends);
        let last = *ends.last().unwrap();
        assert_eq!(lineage.term_ends.len(), KEPT_TERMS);
        assert_eq!(lineage.fate(at(0, 4, 20), last), Fate::Kept);
        assert_eq!(lineage.fate(at(0, 4, 21), last), Fate::Undone);
        assert_eq!(lineage.fate(at(1, 1, 21), last), Fate::Undone);
        assert!(!lineage.continues(at(0, 2, 11), last));
        assert!(lineage.continues(at(2, 1, 50), last));
    }
}
