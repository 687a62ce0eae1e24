//! When a backup challenger starts by itself.
//!
//! It works out each move as it hears of the server's, and stays still while the lead makes the same
//! ones. If the lead makes another, or none, it starts a moment later, each of the first few a little
//! after the one before. If it waited to be called, the server could sit out its allowance on the lead's
//! branch, and again on the backup's.

use tollgate_protocol::{AnswerNo, AssertionNo, LogTime, Transaction};

use super::dispute::{Game, Progress, Stage, Task};
use super::request::PartyNo;
use super::state::GameTracker;

/// How far the lead has kept to a backup's line.
#[derive(Clone)]
enum Lead {
    /// It has made every move that we know of.
    Keeps,
    /// It has made ours at all of these assertions but the last, where we have known ours since then.
    Lags(Vec<AssertionNo>, LogTime),
}

impl GameTracker {
    pub(super) fn steer_backups(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get(&answer) else { return };
        let Some(challenge) = dispute.challenge else { return };
        let backups = dispute.games.iter().filter(|(_, game)| game.stage == Stage::Backup);
        let mut last = None;
        for (party, game) in Vec::from_iter(backups.map(|(&party, &game)| (party, game))) {
            let (_, lead) = match last.take_if(|(line, _)| *line == game.line) {
                Some(same) => last.insert(same),
                None => last.insert((game.line, self.follow(answer, challenge, game))),
            };
            match lead {
                Lead::Keeps => {}
                Lead::Lags(path, since) => match since.after(self.stagger_ms(game)) {
                    until if until > self.now => _ = self.alarms.insert((until, answer, None)),
                    _ => self.start(party, answer, path),
                },
            }
        }
    }

    /// Goes down the lead's path, and asks for the first move on it that has not been worked out.
    fn follow(&mut self, answer: AnswerNo, challenge: AssertionNo, game: Game) -> Lead {
        let mut path = Vec::new();
        // While there are backups only the server defends, so a challenger's assertion has one reply.
        let mut next = self.heard.replies_to(answer, challenge).next().map(|reply| reply.no);
        while let Some(at) = next {
            path.push(at);
            let Some((ours, found_at)) = self.disputes[&answer].found(at, game.line) else {
                self.solve(answer, at, game, None);
                return Lead::Keeps;
            };
            next = match self.same_reply(answer, ours) {
                Some(same) if same.interval.lone_step().is_some() => Some(same.no),
                Some(same) => self.heard.replies_to(answer, same.no).next().map(|reply| reply.no),

                // Anyone may send a proof, so that needs none of the moves before it.
                None if matches!(ours, Transaction::Prove { .. }) => {
                    return Lead::Lags(vec![at], found_at);
                }
                None => return Lead::Lags(path, found_at),
            };
        }
        Lead::Keeps
    }

    fn start(&mut self, party: PartyNo, answer: AnswerNo, path: &[AssertionNo]) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        dispute.games.entry(party).and_modify(|game| game.stage = Stage::Playing);
        for &at in path {
            let task = Task { clock: None, may_wait_until: None, progress: Progress::Waiting };
            dispute.tasks.entry((at, party)).or_insert(task);
        }
        path.iter().for_each(|&at| self.advance(party, answer, at));
    }
}
