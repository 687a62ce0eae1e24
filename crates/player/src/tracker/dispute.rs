//! Where a set of parties stands on one answer.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AssertionNo, LogTime, SequenceNo, Side, StepProof, Transaction};

use super::games::{Game, Games, Stage};
use super::request::PartyNo;
use crate::Line;

#[derive(Default)]
pub(super) struct Dispute {
    pub games: Games,
    /// How many of our challenges have yet to be accepted, or refused for good.
    pub unanswered_challenges: u32,
    /// None if none of the games has been a backup since the backups were last called.
    pub backups: Option<Backups>,
    /// Whether the feed will bring the server's first dissection, or has. If not, it may have told that to
    /// everybody before we listened.
    pub is_followed_whole: bool,
    /// The moves that are owed, or that a backup has chosen to make. Those that are made stay, so that
    /// late news of them is ignored.
    pub tasks: BTreeMap<(AssertionNo, PartyNo), Task>,
    /// The keys of those by party, so that one can leave a crowd's dispute in little time.
    owners: BTreeSet<(PartyNo, AssertionNo)>,
    /// The tasks that wait, since somebody else has made the same move or is about to.
    pub trailing: BTreeSet<(AssertionNo, PartyNo)>,
    /// Each move is worked out once, for all the parties on its line.
    pub solutions: BTreeMap<(AssertionNo, Line), Solution>,
    /// The proof of the step that the solution with this key picks.
    pub early_proof: Option<((AssertionNo, Line), Box<StepProof>)>,
}

/// What the games that are backups have in common.
#[derive(Clone, Copy)]
pub(super) struct Backups {
    /// The challenge of their contest.
    pub challenge: AssertionNo,
    /// None of them has fewer challengers ahead of it.
    pub least_ahead: u32,
    /// The end of the branch that has been growing from that challenge, and when it last grew. Only one
    /// branch counts, so opponents cannot keep a dispute moving for more than a game's rounds.
    pub tip: AssertionNo,
    pub moved_at: LogTime,
    /// When an alarm will next have them looked at.
    pub alarm_at: Option<LogTime>,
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
    /// The judge has taken the move.
    Made,
    /// The judge has refused it for good.
    Refused,
}

pub(super) enum Solution {
    /// It is being worked out, under this sequence number if it is owed.
    Asked(Option<SequenceNo>),
    Found {
        made: Transaction,
        found_at: LogTime,
        /// The last of our parties to have queued it.
        sender: Option<PartyNo>,
    },
}

impl Dispute {
    /// Gives a challenger a game that has yet to be acknowledged, unless it has one. Says whether it is new.
    pub fn admit(&mut self, party: PartyNo, line: Line) -> bool {
        let new = Game::new(party, Side::Challenger, line, Stage::Challenging(0));
        let (_, is_new) = self.games.get_or_insert(new);
        self.unanswered_challenges += u32::from(is_new);
        is_new
    }

    /// The parties that have a task at an assertion.
    pub fn parties_at(&self, at: AssertionNo) -> impl Iterator<Item = PartyNo> {
        self.tasks.range((at, PartyNo(0))..=(at, PartyNo(u32::MAX))).map(|(&(_, party), _)| party)
    }

    /// Whether one of our parties has made the move of `line` at an assertion, or has it on its way.
    pub fn is_under_way(&self, at: AssertionNo, line: Line) -> bool {
        let Some(&Solution::Found { sender: Some(sender), .. }) = self.solutions.get(&(at, line))
        else {
            return false;
        };
        let progress = self.tasks.get(&(at, sender)).map(|task| task.progress);
        matches!(progress, Some(Progress::Queued | Progress::Sent | Progress::Made))
    }

    /// The party's task at an assertion, which is `new` if it had none.
    pub fn task_or(&mut self, at: AssertionNo, party: PartyNo, new: Task) -> &mut Task {
        self.owners.insert((party, at));
        self.tasks.entry((at, party)).or_insert(new)
    }

    pub fn end_backup(&mut self, party: PartyNo) {
        self.games.get_mut(party).into_iter().for_each(|game| game.is_backup = false);
    }

    /// The lead is slow or out, so each backup is now in play, with one fewer to wait for.
    pub fn call_backups(&mut self) {
        self.backups = None;
        for game in self.games.iter_mut().filter(|game| game.is_backup) {
            game.ahead = game.ahead.saturating_sub(1);
            game.is_backup = false;
        }
    }

    pub fn remove(&mut self, party: PartyNo) {
        self.games.remove(party);
        let own = (party, AssertionNo(0))..=(party, AssertionNo(u32::MAX));
        for (_, at) in self.owners.extract_if(own, |_| true) {
            self.tasks.remove(&(at, party));
            self.trailing.remove(&(at, party));
        }
    }

    pub fn found(&self, at: AssertionNo, line: Line) -> Option<(&Transaction, LogTime)> {
        match self.solutions.get(&(at, line))? {
            Solution::Found { made, found_at, .. } => Some((made, *found_at)),
            Solution::Asked(_) => None,
        }
    }
}
