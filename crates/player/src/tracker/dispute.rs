//! Where a set of parties stands on one answer.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tollgate_protocol::{AssertionNo, LogTime, SequenceNo, Side, Transaction};

use super::request::PartyNo;
use crate::Line;

#[derive(Default)]
pub(super) struct Dispute {
    /// A party has one game here at a time.
    pub games: FxHashMap<PartyNo, Game>,
    /// The moves that are owed, or that a backup has chosen to make. Those that are made stay, so that
    /// late news of them is ignored.
    pub tasks: BTreeMap<(AssertionNo, PartyNo), Task>,
    /// The keys of those by party, so that one can leave a crowd's dispute in little time.
    owners: BTreeSet<(PartyNo, AssertionNo)>,
    /// The tasks that wait, since somebody else has made the same move.
    pub trailing: BTreeSet<(AssertionNo, PartyNo)>,
    /// The challengers that owe nothing until they move or are called, in the order in which those on
    /// each line step in.
    backups: BTreeSet<(Line, u32, PartyNo)>,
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
    /// If it is a backup, how many were ahead when it became one.
    pub backup_rank: Option<u32>,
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
        Self {
            side,
            line,
            stage,
            ahead: 0,
            backup_rank: None,
            is_in_doubt: false,
            is_hopeless: false,
        }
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

    /// Makes `party` a backup in the contest that has this `challenge`. Says whether that can change when
    /// the first backup on its line steps in.
    pub fn add_backup(&mut self, party: PartyNo, challenge: AssertionNo) -> bool {
        self.remove_backup(party);
        let Some(game) = self.games.get_mut(&party) else { return false };
        game.backup_rank = Some(game.ahead);
        let line = game.line;
        self.backups.insert((line, game.ahead, party));
        self.challenge.replace(challenge) != Some(challenge)
            || self.first_backup_from(line) == Some((line, party))
    }

    pub fn remove_backup(&mut self, party: PartyNo) {
        if let Some(game) = self.games.get_mut(&party)
            && let Some(rank) = game.backup_rank.take()
        {
            self.backups.remove(&(game.line, rank, party));
        }
    }

    /// The lead is slow or out, so each backup is now in play, with one fewer to wait for.
    pub fn call_backups(&mut self) {
        for (_, _, party) in std::mem::take(&mut self.backups) {
            if let Some(game) = self.games.get_mut(&party) {
                game.ahead = game.ahead.saturating_sub(1);
                game.backup_rank = None;
            }
        }
    }

    /// The first backup on `line`, or else on the next line that has one.
    pub fn first_backup_from(&self, line: Line) -> Option<(Line, PartyNo)> {
        self.backups.range((line, 0, PartyNo(0))..).next().map(|&(line, _, party)| (line, party))
    }

    pub fn remove(&mut self, party: PartyNo) {
        self.remove_backup(party);
        self.games.remove(&party);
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
