//! Where a set of parties stands on one answer.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AssertionNo, LogTime, SequenceNo, Side, Transaction};

use super::request::PartyNo;
use crate::Line;

#[derive(Default)]
pub(super) struct Dispute {
    /// A party has one game here at a time.
    pub games: BTreeMap<PartyNo, Game>,
    /// The moves that are owed, or that a backup has chosen to make. Those that are made stay, so that
    /// late news of them is ignored.
    pub tasks: BTreeMap<(AssertionNo, PartyNo), Task>,
    /// The keys of those by party, so that one can leave a crowd's dispute in little time.
    owners: BTreeSet<(PartyNo, AssertionNo)>,
    /// The tasks that wait, since somebody else has made the same move.
    pub trailing: BTreeSet<(AssertionNo, PartyNo)>,
    /// The challengers that owe nothing until they move or are called.
    pub backups: BTreeSet<PartyNo>,
    /// Each move is worked out once, for all the parties on its line.
    pub solutions: BTreeMap<(AssertionNo, Line), Solution>,
    /// The challenge of the contest in which some of our games are backups.
    pub challenge: Option<AssertionNo>,
    /// How many of our challenges have yet to be accepted, or refused for good.
    pub unanswered_challenges: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Game {
    pub side: Side,
    pub line: Line,
    pub stage: Stage,
    /// How many others came first to the last assertion that it has backed.
    pub ahead: u32,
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

#[derive(Clone, Copy)]
pub(super) struct Task {
    /// None for a move that a backup makes of its own accord.
    pub clock: Option<(LogTime, SequenceNo)>,
    /// Until then it may let others go first. None if its clock was running before we knew of it.
    pub may_wait_until: Option<LogTime>,
    pub progress: Progress,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Waiting,
    Queued,
    Sent,
    Done,
}

pub(super) enum Solution {
    /// It is being worked out, under this sequence number if it is owed.
    Asked(Option<SequenceNo>),
    /// It was worked out at this time.
    Found(Transaction, LogTime),
}

impl Game {
    pub fn new(side: Side, line: Line, stage: Stage) -> Self {
        Self { side, line, stage, ahead: 0, is_in_doubt: false, is_hopeless: false }
    }
}

impl Dispute {
    /// The parties that have a task at an assertion.
    pub fn parties_at(&self, at: AssertionNo) -> impl Iterator<Item = PartyNo> {
        self.tasks.range((at, PartyNo(0))..=(at, PartyNo(u32::MAX))).map(|(&(_, party), _)| party)
    }

    /// The party's task at an assertion, which is `new` if it had none.
    pub fn task_or(&mut self, at: AssertionNo, party: PartyNo, new: Task) -> &mut Task {
        self.owners.insert((party, at));
        self.tasks.entry((at, party)).or_insert(new)
    }

    pub fn remove(&mut self, party: PartyNo) {
        self.games.remove(&party);
        self.backups.remove(&party);
        let own = (party, AssertionNo(0))..=(party, AssertionNo(u32::MAX));
        for (_, at) in self.owners.extract_if(own, |_| true) {
            self.tasks.remove(&(at, party));
            self.trailing.remove(&(at, party));
        }
    }

    pub fn found(&self, at: AssertionNo, line: Line) -> Option<(&Transaction, LogTime)> {
        match self.solutions.get(&(at, line))? {
            Solution::Found(transaction, found_at) => Some((transaction, *found_at)),
            Solution::Asked(_) => None,
        }
    }
}
