//! When a challenger that lets others go first starts by itself.
//!
//! That is a backup, or a player that waits with a move which another has made. It works out each move
//! as it hears of a defender's, and stays still while those ahead make the same ones. If they make another,
//! or none, it starts a moment later, each of the first few a little after the one before. If it waited
//! to be called, the server could sit out its allowance on the lead's branch, and again on the backup's.

use tollgate_protocol::{AnswerNo, AssertionNo, LogTime, Transaction};

use super::dispute::{Game, Progress, Task};
use super::request::PartyNo;
use super::state::GameTracker;
use crate::Line;

/// A move of ours that nobody ahead has made.
struct Unmade {
    /// Where to move in order to make it. Others have made our moves at all of these but the last.
    path: Vec<AssertionNo>,
    /// When the first in line would have sent it.
    due_at: LogTime,
}

impl GameTracker {
    /// Starts each waiting challenger on an answer whose time has come.
    pub(super) fn steer_all(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get(&answer).filter(|_| self.is_watching()) else {
            return;
        };
        self.steer(answer, &Vec::from_iter(dispute.trailing.iter().copied()));
        let mut from = Some(Line(0));
        while let Some((line, _)) = from.and_then(|from| self.first_backup_from(answer, from)) {
            self.steer_backups(answer, line);
            from = line.0.checked_add(1).map(Line);
        }
    }

    /// Backups step in in order, so none need be looked at behind one that still waits.
    pub(super) fn steer_backups(&mut self, answer: AnswerNo, line: Line) {
        let Some(top) = self.first_dissection(answer) else { return };
        let mut last = None;
        while let Some((its_line, party)) = self.first_backup_from(answer, line)
            && its_line == line
            && last.replace(party) != Some(party)
        {
            self.steer(answer, &[(top, party)]);
        }
    }

    fn first_backup_from(&self, answer: AnswerNo, line: Line) -> Option<(Line, PartyNo)> {
        self.disputes.get(&answer)?.first_backup_from(line)
    }

    /// While there are backups only the server defends, so the challenge has one reply.
    fn first_dissection(&self, answer: AnswerNo) -> Option<AssertionNo> {
        let challenge = self.disputes.get(&answer)?.challenge?;
        self.heard.replies_to(answer, challenge).next().map(|reply| reply.no)
    }

    /// Looks down the tree from where each party is `waiting`.
    pub(super) fn steer(&mut self, answer: AnswerNo, waiting: &[(AssertionNo, PartyNo)]) {
        let mut last = None;
        for &(from, party) in waiting {
            let Some(&game) = self.disputes.get(&answer).and_then(|it| it.games.get(&party)) else {
                continue;
            };
            let (_, unmade) = match last.take_if(|(key, _)| *key == (from, game.line)) {
                Some(same) => last.insert(same),
                None => last.insert(((from, game.line), self.follow(answer, from, game))),
            };
            let Some(Unmade { path, due_at }) = unmade else { continue };
            match due_at.after(self.stagger_ms(game)) {
                until if until > self.now => _ = self.alarms.insert((until, answer, None)),
                _ => self.start(party, answer, path),
            }
        }
    }

    /// Goes down from `at` as far as others have made our moves, and asks for any that is not worked out.
    fn follow(&mut self, answer: AnswerNo, at: AssertionNo, game: Game) -> Option<Unmade> {
        let dispute = self.disputes.get(&answer)?;
        let Some((ours, found_at)) = dispute.found(at, game.line) else {
            self.solve(answer, at, game, None);
            return None;
        };
        let next = match self.same_reply(answer, ours) {
            Some(same) if same.interval.lone_step().is_some() => vec![same.no],
            Some(same) => self.heard.replies_to(answer, same.no).map(|reply| reply.no).collect(),
            None => {
                return Some(Unmade {
                    path: vec![at],
                    due_at: self.due_at(dispute, ours, found_at),
                });
            }
        };
        // The newest branches first, since the older ones may be dead.
        let mut unmade = next.into_iter().rev().find_map(|next| self.follow(answer, next, game))?;
        let (last_move, _) = self.disputes.get(&answer)?.found(unmade.path[0], game.line)?;
        // Anyone may send a proof, so that needs none of the moves before it.
        if !matches!(last_move, Transaction::Prove { .. }) {
            unmade.path.insert(0, at);
        }
        Some(unmade)
    }

    fn start(&mut self, party: PartyNo, answer: AnswerNo, path: &[AssertionNo]) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        dispute.remove_backup(party);
        for &at in path {
            let task = Task { clock: None, may_wait_until: None, progress: Progress::Waiting };
            dispute.task_or(at, party, task).may_wait_until = None;
        }
        path.iter().for_each(|&at| self.advance(party, answer, at));
    }
}
