//! From a demand to a request for the move, from the move to the outbox, and what its outcome says.
//!
//! A challenger with others ahead of it lets them go first, since the first win ends every game. It
//! waits a moment for them to make the move, and if they have, until two fifths of its window are gone.

use tollgate_protocol::{
    AnswerNo, AssertionNo, AssertionView, Dissection, Effect, LogTime, Outcome, PendingMove,
    Refusal, SequenceNo, Side, Transaction, Turn,
};

use super::dispute::{Dispute, Progress, Solution, Task};
use super::games::{Game, Stage};
use super::request::{PartyNo, Request, Subject};
use super::state::{GameTracker, QueuedMove, Role};
use crate::Line;

/// A move whose clock is running.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub answer: AnswerNo,
    pub side: Side,
    pub at: AssertionNo,
    pub clock: (LogTime, SequenceNo),
    /// Whether the clock has only just started.
    pub is_fresh: bool,
}

impl GameTracker {
    /// The party's game on an answer, which the judge has just shown to be open.
    pub(super) fn open_game(&mut self, party: PartyNo, answer: AnswerNo, side: Side) -> &mut Game {
        let line = self.strategy.line(self.keys[party.index()], answer);
        let games = &mut self.disputes.entry(answer).or_default().games;
        let (game, _) = games.get_or_insert(Game::new(party, side, line, Stage::Playing));
        game.side = side;
        game.is_in_doubt = false;
        game
    }

    pub(super) fn owe(&mut self, party: PartyNo, demand: Demand) {
        let Demand { answer, side, at, clock, is_fresh } = demand;
        self.open_game(party, answer, side).stage = Stage::Playing;
        let may_wait_until =
            is_fresh.then(|| self.now.after(self.params.response_window_ms / 5 * 2));
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let new = Task { clock: None, may_wait_until, progress: Progress::Waiting };
        dispute.end_backup(party);
        let task = dispute.task_or(at, party, new);
        // A later demand at the same assertion is of a new game.
        if task.clock.is_some_and(|(_, earlier)| earlier < clock.1) {
            *task = new;
        }
        if task.clock.is_none() {
            task.clock = Some(clock);
            self.note_arrival(party, answer, clock.1);
        }
        self.advance(party, answer, at);
    }

    /// Takes the tasks at an assertion as far as they can go.
    pub(super) fn advance_all(&mut self, answer: AnswerNo, at: AssertionNo) {
        let Some(dispute) = self.disputes.get(&answer) else { return };
        for party in Vec::from_iter(dispute.parties_at(at)) {
            self.advance(party, answer, at);
        }
    }

    pub(super) fn advance(&mut self, party: PartyNo, answer: AnswerNo, at: AssertionNo) {
        let Some(dispute) = self.disputes.get(&answer) else { return };
        let (Some(&game), Some(&task)) =
            (dispute.games.get(party), dispute.tasks.get(&(at, party)))
        else {
            return;
        };
        if task.progress != Progress::Waiting {
            return;
        }
        let Some((transaction, found_at)) = dispute.found(at, game.line) else {
            if !self.solve(answer, at, game, task.clock) {
                self.unheard.push((party, answer, at));
            }
            return;
        };
        let is_trailing = self.lets_own_move_first(answer, at, game)
            || self.stagger_ms(game) > 0 && self.heard.same_reply(answer, transaction).is_some();
        let wait_until = match is_trailing {
            true => LogTime(u64::MAX),
            false => self.due_at(dispute, transaction, found_at).after(self.stagger_ms(game)),
        };
        let until = task.may_wait_until.map(|limit| limit.min(wait_until));
        let Some(until) = until.filter(|&until| until > self.now) else {
            return self.queue(party, answer, at, self.now);
        };
        self.alarms.insert((until, answer, Some(at)));
        if is_trailing {
            self.disputes.entry(answer).and_modify(|it| _ = it.trailing.insert((at, party)));
            self.steer(answer, &[(at, party)]);
        }
    }

    /// When the first in line sends a move.
    pub(super) fn due_at(
        &self,
        dispute: &Dispute,
        made: &Transaction,
        found_at: LogTime,
    ) -> LogTime {
        // A proof would shut our other challenges out.
        let waits = matches!(made, Transaction::Prove { .. }) && dispute.unanswered_challenges > 0;
        found_at.after(if waits { self.params.response_window_ms / 10 } else { 0 })
    }

    /// Whether a game that waits for others need not make its move at an assertion, since another of our
    /// parties is making it.
    pub(super) fn lets_own_move_first(
        &self,
        answer: AnswerNo,
        at: AssertionNo,
        game: Game,
    ) -> bool {
        self.stagger_ms(game) > 0
            && self.disputes.get(&answer).is_some_and(|it| it.is_under_way(at, game.line))
    }

    pub(super) fn stagger_ms(&self, game: Game) -> u64 {
        self.stagger_behind(if game.side == Side::Challenger { game.ahead } else { 0 })
    }

    /// While our own transactions queue at the judge, the moves of the challengers `ahead` probably do too. To
    /// step in then would multiply the judge's load, so the wait grows by up to a quarter of the response window.
    pub(super) fn stagger_behind(&self, ahead: u32) -> u64 {
        let delay_ms = self.moves.delay_ms().max(self.challenges.delay_ms());
        match self.strategy.stagger_ms(ahead, self.params.response_window_ms) {
            0 => 0,
            stagger_ms => stagger_ms + (2 * delay_ms).min(self.patience_ms()),
        }
    }

    /// Has the move at an assertion worked out for a game's line. Says whether the assertion is known.
    pub(super) fn solve(
        &mut self,
        answer: AnswerNo,
        at: AssertionNo,
        game: Game,
        clock: Option<(LogTime, SequenceNo)>,
    ) -> bool {
        let is_watching = self.is_watching();
        let Some(dispute) = self.disputes.get_mut(&answer) else { return true };
        let sequence = clock.map(|(_, sequence)| sequence);
        match dispute.solutions.get_mut(&(at, game.line)) {
            Some(Solution::Found { .. }) => {}
            Some(Solution::Asked(asked)) => {
                if let Some(sooner) = sequence.filter(|&it| asked.is_none_or(|asked| it < asked)) {
                    *asked = sequence;
                    self.requests.push_back(Request::Promote(
                        game.line,
                        answer,
                        Subject::Move(at),
                        sooner,
                    ));
                }
            }
            None => {
                let Some(AssertionView { interval, dissection, .. }) = self.heard.get(answer, at)
                else {
                    return false;
                };
                let is_step = interval.lone_step().is_some();
                let pending_move = PendingMove {
                    answer,
                    side: game.side,
                    assertion: at,
                    interval: *interval,
                    turn: if is_step { Turn::Prove } else { Turn::Reply(dissection.clone()) },
                    // Each watcher of a crowd has its own deadline, so they go by their numbers alone.
                    deadline: clock.filter(|_| !is_watching).map(|(deadline, _)| deadline),
                    sequence,
                    following: None,
                    standby_for: None,
                    allowance_ms: None,
                };
                dispute.solutions.insert((at, game.line), Solution::Asked(sequence));
                self.requests.push_back(Request::Respond(game.line, pending_move));
            }
        }
        true
    }

    pub(super) fn solved(
        &mut self,
        line: Line,
        answer: AnswerNo,
        at: AssertionNo,
        made: Transaction,
    ) {
        let solution =
            self.disputes.get_mut(&answer).and_then(|it| it.solutions.get_mut(&(at, line)));
        if let Some(solution @ Solution::Asked(_)) = solution {
            *solution = Solution::Found { made, found_at: self.now, sender: None };
            self.advance_all(answer, at);
            self.steer_all(answer);
        }
    }

    pub(super) fn queue(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        at: AssertionNo,
        from: LogTime,
    ) {
        if let Some(dispute) = self.disputes.get_mut(&answer)
            && let Some(task) = dispute.tasks.get_mut(&(at, party))
        {
            dispute.trailing.remove(&(at, party));
            task.progress = Progress::Queued;
            let deadline = task.clock.map_or(LogTime(u64::MAX), |(deadline, _)| deadline);
            self.moves.push(party, from, QueuedMove { deadline, answer, at });
            if let Some(game) = dispute.games.get(party)
                && let Some(Solution::Found { sender, .. }) =
                    dispute.solutions.get_mut(&(at, game.line))
            {
                *sender = Some(party);
            }
        }
    }

    /// The next party's moves. A dissection that the judge has already is only named.
    ///
    /// The pick of a step is followed by its proof, under the number that the pick will get unless another
    /// move comes first. A proof under a wrong number changes nothing, and is sent again when it is demanded.
    /// No deadline allows for its delivery, so it stays behind while the judge is slow.
    pub(super) fn poll_moves(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        let is_judge_prompt = self.moves.delay_ms() <= self.params.response_window_ms / 20;
        self.moves.poll(|party, QueuedMove { answer, at, .. }, moves| {
            let Some(dispute) = self.disputes.get_mut(&answer) else { return };
            let Some(&Game { line, .. }) = dispute.games.get(party) else { return };
            let Some(mut made) = dispute.found(at, line).map(|(made, _)| made.clone()) else {
                return;
            };
            let task = dispute.tasks.get_mut(&(at, party));
            let Some(task) = task.filter(|it| it.progress == Progress::Queued) else { return };
            task.progress = Progress::Sent;
            let same = self.heard.same_reply(answer, &made);
            if let (Some(same), Transaction::Move(made)) = (same, &mut made)
                && !same.dissection.is_empty()
            {
                made.dissection = Dissection::Named(made.dissection.hash());
            }
            moves.push(made);
            if let Some((_, proof)) = dispute.early_proof.take_if(|(of, _)| *of == (at, line))
                && is_judge_prompt
                && dispute.unanswered_challenges == 0
                && self.heard.is_newest(answer, at)
            {
                moves.push(Transaction::Prove { answer, assertion: AssertionNo(at.0 + 1), proof });
            }
        })
    }

    /// Takes the outcome of a `proof`. One that went with its pick may have named another assertion than the
    /// pick made, so it counts only if it has turned out to be the party's move there.
    pub(super) fn proved(
        &mut self,
        party: PartyNo,
        (answer, at): (AnswerNo, AssertionNo),
        proof: &Transaction,
        outcome: Outcome,
    ) {
        let dispute = self.disputes.get(&answer);
        let found = dispute.and_then(|it| it.found(at, it.games.get(party)?.line));
        if found.is_some_and(|(found, _)| found == proof) {
            self.moved(party, answer, at, outcome);
        } else {
            self.moves.handle_return(party);
        }
    }

    pub(super) fn moved(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        at: AssertionNo,
        outcome: Outcome,
    ) {
        self.moves.handle_return(party);
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let (Some(game), Some(task)) =
            (dispute.games.get_mut(party), dispute.tasks.get_mut(&(at, party)))
        else {
            return;
        };
        if task.progress != Progress::Sent {
            return;
        }
        let is_made = matches!(outcome, Ok(_) | Err(Refusal::Repeated));
        task.progress = if is_made { Progress::Made } else { Progress::Refused };
        if !is_made {
            // Our other parties may have been waiting for this move.
            self.alarms.insert((self.now, answer, None));
        }
        match outcome {
            Ok(Effect::Backed { ahead, .. }) => game.ahead = ahead,
            Ok(_) | Err(Refusal::Repeated | Refusal::Moot) => {}
            Err(Refusal::Settled(status)) => self.close(answer, Some(status)),
            // The judge has lost entries that we were told of.
            Err(Refusal::UnknownDissection) => {
                self.heard.forget(answer);
                self.queue(party, answer, at, self.now);
            }
            Err(Refusal::GameOver) => self.end_game(party, answer),
            // The server may have named another standby, and may yet name this one again.
            Err(Refusal::OutOfTurn) if matches!(self.role, Role::Standby(_)) => {
                self.queue(party, answer, at, self.now.after(self.params.response_window_ms / 2));
            }
            // An earlier move of a backup's may not have got through, or the branch that it followed is
            // dead. If this move ever comes to be owed, it will be demanded.
            Err(Refusal::OutOfTurn) => {
                if dispute.tasks.remove(&(at, party)).is_some_and(|task| task.clock.is_some()) {
                    self.doubt(party, answer);
                }
            }
            Err(refusal) => {
                game.is_hopeless |= refusal == Refusal::BadProof;
                if let Some(from) = self.handle_refusal(party, answer, refusal) {
                    self.queue(party, answer, at, from);
                }
            }
        }
    }
}
