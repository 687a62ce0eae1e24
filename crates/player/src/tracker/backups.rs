//! When a challenger that lets others go first starts by itself.
//!
//! That is a backup, or a player that waits with a move which another has made. It stays still while those
//! ahead make its moves. If they make another, or none, it starts a moment later, each of the first few a
//! little after the one before. If it waited to be called, the server could sit out its allowance on the
//! lead's branch, and again on the backup's.
//!
//! A backup spends that moment before it works a move out, and not after. It steps in no later for that,
//! and does no work at all in a game that never stands still.

use tollgate_protocol::{AnswerNo, AssertionNo, LogTime, Transaction};

use super::dispute::{Backups, Progress, Task};
use super::games::Game;
use super::request::PartyNo;
use super::state::GameTracker;

/// A move of ours that nobody ahead has made.
struct Unmade {
    /// Where to move in order to make it. Others have made our moves at all of these but the last.
    path: Vec<AssertionNo>,
    /// When the first in line would have sent it.
    due_at: LogTime,
}

impl GameTracker {
    /// Makes `party` a backup in the contest that has this `challenge`.
    pub(super) fn add_backup(&mut self, party: PartyNo, answer: AnswerNo, challenge: AssertionNo) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let Some(game) = dispute.games.get_mut(party) else { return };
        game.is_backup = true;
        let ahead = game.ahead;
        match &mut dispute.backups {
            Some(backups) if backups.challenge == challenge => {
                if backups.alarm_at.is_some() && backups.least_ahead <= ahead {
                    return;
                }
                backups.least_ahead = backups.least_ahead.min(ahead);
            }
            other => {
                let newest = |&parent: &AssertionNo| {
                    self.heard.replies_to(answer, parent).next().map(|reply| reply.no)
                };
                *other = Some(Backups {
                    challenge,
                    least_ahead: other.map_or(ahead, |earlier| earlier.least_ahead.min(ahead)),
                    tip: std::iter::successors(Some(challenge), newest).last().unwrap_or(challenge),
                    moved_at: self.now,
                    alarm_at: None,
                });
            }
        }
        self.steer_backups(answer);
    }

    /// The feed has brought assertion `no`, which replies to `parent`.
    pub(super) fn note_reply(&mut self, answer: AnswerNo, no: AssertionNo, parent: AssertionNo) {
        let backups = self.disputes.get_mut(&answer).and_then(|it| it.backups.as_mut());
        if let Some(backups) = backups.filter(|it| it.tip == parent) {
            backups.tip = no;
            backups.moved_at = self.now;
        }
    }

    /// Starts each waiting challenger on an answer whose time has come.
    pub(super) fn steer_all(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get(&answer).filter(|_| self.is_watching()) else {
            return;
        };
        self.steer(answer, &Vec::from_iter(dispute.trailing.iter().copied()));
        self.steer_backups(answer);
    }

    fn steer_backups(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get(&answer) else { return };
        let Some(Backups { challenge, least_ahead, moved_at, .. }) = dispute.backups else {
            return;
        };
        let wakes_at = |ahead| moved_at.after(self.stagger_behind(ahead));
        if wakes_at(least_ahead) > self.now {
            return self.wake_backups_at(answer, wakes_at(least_ahead));
        }
        // While there are backups only the server defends, so the challenge has one reply.
        let Some(top) = self.heard.replies_to(answer, challenge).next().map(|it| it.no) else {
            return self.ask_for_first_dissection(answer);
        };
        let backups = dispute.games.iter().filter(|game| game.is_backup);
        let (mut awake, asleep): (Vec<&Game>, Vec<&Game>) =
            backups.partition(|game| wakes_at(game.ahead) <= self.now);
        awake.sort_unstable_by_key(|game| (game.line, game.ahead, game.party));
        let awake = Vec::from_iter(awake.into_iter().map(|game| (top, game.party)));
        if let Some(least_ahead) = asleep.iter().map(|game| game.ahead).min() {
            self.wake_backups_at(answer, wakes_at(least_ahead));
        }
        self.steer(answer, &awake);
    }

    /// Asks once, if the feed may have told it before we listened. If the server has yet to make it, the
    /// feed will bring it.
    fn ask_for_first_dissection(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let backup = dispute.games.iter().find(|game| game.is_backup).map(|game| game.party);
        if let Some(party) = backup.filter(|_| !dispute.is_followed_whole) {
            dispute.is_followed_whole = true;
            self.doubt(party, answer);
        }
    }

    /// Sets an alarm, unless an earlier one is to come.
    fn wake_backups_at(&mut self, answer: AnswerNo, at: LogTime) {
        let backups = self.disputes.get_mut(&answer).and_then(|it| it.backups.as_mut());
        let Some(Backups { alarm_at, .. }) = backups else { return };
        if alarm_at.is_none_or(|set| set > at) {
            *alarm_at = Some(at);
            self.alarms.insert((at, answer, None));
        }
    }

    /// An alarm for the waiting challengers on an answer has gone off.
    pub(super) fn handle_alarm(&mut self, answer: AnswerNo) {
        if let Some(backups) = self.disputes.get_mut(&answer).and_then(|it| it.backups.as_mut()) {
            backups.alarm_at.take_if(|at| *at <= self.now);
        }
        self.steer_all(answer);
    }

    /// Looks down the tree from where each party is `waiting`.
    pub(super) fn steer(&mut self, answer: AnswerNo, waiting: &[(AssertionNo, PartyNo)]) {
        let mut last = None;
        for &(from, party) in waiting {
            let Some(&game) = self.disputes.get(&answer).and_then(|it| it.games.get(party)) else {
                continue;
            };
            let (_, unmade) = match last.take_if(|(key, _)| *key == (from, game.line)) {
                Some(same) => last.insert(same),
                None => last.insert(((from, game.line), self.follow(answer, from, game))),
            };
            let Some(Unmade { path, due_at }) = unmade else { continue };
            if self.lets_own_move_first(answer, path[path.len() - 1], game) {
                continue;
            }
            // A backup has waited already.
            match due_at.after(if game.is_backup { 0 } else { self.stagger_ms(game) }) {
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
        let next = match self.heard.same_reply(answer, ours) {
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
        dispute.end_backup(party);
        for &at in path {
            let task = Task { clock: None, may_wait_until: None, progress: Progress::Waiting };
            dispute.task_or(at, party, task).may_wait_until = None;
        }
        path.iter().for_each(|&at| self.advance(party, answer, at));
    }
}
