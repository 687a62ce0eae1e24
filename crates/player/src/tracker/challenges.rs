//! How a challenger's game begins and ends.

use std::{iter, mem};

use tollgate_protocol::{
    AnswerNo, Answers, Credits, Effect, LogTime, Outcome, Refusal, Retry, Side, Status,
    Transaction, Transcript,
};

use super::games::{Game, Stage};
use super::request::{PartyNo, Request};
use super::shuffle::Waiting;
use super::state::GameTracker;

impl GameTracker {
    /// Has each of `parties` challenge an answer, and keep trying while its window is open. Each
    /// offers the user a refund out of its balance.
    pub fn challenge(&mut self, transcript: &Transcript, parties: &[PartyNo]) {
        if !self.has_stopped_challenging && !parties.is_empty() {
            let waiting = self.shuffle.place(transcript, self.now);
            let dispute = self.disputes.entry(transcript.answer).or_default();
            dispute.is_followed_whole |=
                transcript.window_closes_at >= self.gap_at.after(self.params.challenge_window_ms);
            dispute.games.reserve(parties.len());
            for &party in parties {
                let line = self.strategy.line(self.keys[party.index()], transcript.answer);
                if dispute.admit(party, line) {
                    self.challenges.push(party, self.now, waiting);
                }
            }
        }
    }

    /// The first answer from `from` on that a party means to challenge, and has no game on yet.
    pub fn first_unanswered_challenge(&self, from: AnswerNo) -> Option<AnswerNo> {
        let is_unanswered = |game: &Game| matches!(game.stage, Stage::Challenging(_));
        let waiting = self.disputes.iter().filter(|(_, it)| it.games.iter().any(is_unanswered));
        let answers = waiting.map(|(answer, _)| answer).chain(self.unfinished.keys());
        answers.copied().filter(|&answer| answer >= from).min()
    }

    /// The answers that a party's open challenge keeps pending.
    pub fn open_challenges(&self) -> Vec<AnswerNo> {
        let is_open = |game: &Game| game.side == Side::Challenger && game.stage == Stage::Playing;
        let disputes = self.disputes.iter().filter(|(_, it)| it.games.iter().any(is_open));
        disputes.map(|(&answer, _)| answer).collect()
    }

    /// Whether challenges that have been refused for now stay where they are, whatever comes free.
    /// Enrolments wait with them.
    pub fn keep_parked(&mut self, is_shut: bool) {
        let is_shut = is_shut || self.has_stopped_challenging;
        self.parked.iter_mut().for_each(|parked| parked.is_shut = is_shut);
    }

    /// Takes on no more challenges or orphans, and keeps those that are parked for good. Open games go on.
    pub fn stop_challenging(&mut self) {
        self.has_stopped_challenging = true;
        self.keep_parked(true);
    }

    /// The status of an answer that a [`Request::Close`] gave none for.
    pub fn handle_status(&mut self, answer: AnswerNo, status: Status) {
        if status != Status::Pending {
            self.orphans.remove(&answer);
        }
        let parties = self.unfinished.remove(&answer).filter(|_| status == Status::Pending);
        parties.into_iter().flatten().for_each(|party| self.enter_or_park(party, answer));
    }

    fn admit(&mut self, party: PartyNo, answer: AnswerNo) -> bool {
        let line = self.strategy.line(self.keys[party.index()], answer);
        self.disputes.entry(answer).or_default().admit(party, line)
    }

    pub(super) fn enter(&mut self, party: PartyNo, waiting: Waiting) {
        if self.admit(party, waiting.answer) {
            self.challenges.push(party, self.now, waiting);
        }
    }

    /// Queues an urgent challenge, unless the party must take on nothing new for now.
    pub(super) fn enter_or_park(&mut self, party: PartyNo, answer: AnswerNo) {
        if !self.parked[party.index()].is_shut {
            self.enter(party, Waiting::urgent(answer));
        } else if self.admit(party, answer) {
            self.parked[party.index()].insert(answer, Credits::ZERO, self.now);
        }
    }

    pub(super) fn unpark(&mut self) {
        let now = self.now;
        // A crowd has thousands of parties, and is told the same time with every event batch.
        if mem::replace(&mut self.parked_seen_at, now) == now {
            return;
        }
        let next_look = self.retry_at();
        for (parked, party) in iter::zip(&mut self.parked, (0..).map(PartyNo)) {
            for answer in parked.take_due(now, next_look, |it| self.disputes.contains_key(&it)) {
                self.challenges.push(party, now, Waiting::unparked(answer));
            }
        }
    }

    pub(super) fn poll_challenges(&mut self) -> Option<(PartyNo, Vec<Transaction>)> {
        let (party, answers) = self.challenges.poll(|party, Waiting { answer, .. }, answers| {
            let game = self.disputes.get(&answer).and_then(|it| it.games.get(party));
            if let Some(Game { stage: Stage::Challenging(serial), .. }) = game {
                answers.push((answer, *serial));
            }
        })?;
        let again = answers.iter().filter(|&&(_, serial)| serial > 0);
        let again = again.map(|&(answer, serial)| Transaction::ChallengeAgain {
            answer,
            refunds: true,
            serial,
        });
        let new = answers.iter().filter(|&&(_, serial)| serial == 0).map(|&(answer, _)| answer);
        let challenge = |answers| Transaction::ChallengeMany { answers, refunds: true };
        Some((party, again.chain(Answers::pack(new).into_iter().map(challenge)).collect()))
    }

    pub(super) fn challenged_many(&mut self, party: PartyNo, answers: &Answers, outcome: Outcome) {
        let outcomes = match outcome {
            Ok(Effect::Each(parts)) if parts.len() == answers.count() => parts,
            whole => vec![whole; answers.count()],
        };
        for (answer, outcome) in iter::zip(answers.iter(), outcomes) {
            self.challenged(party, answer, outcome);
        }
    }

    pub(super) fn challenged(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        self.challenges.handle_return(party);
        if matches!(outcome, Ok(_) | Err(Refusal::Late | Refusal::Settled(_))) {
            let parked = &mut self.parked[party.index()];
            let is_open = |it| self.disputes.contains_key(&it);
            for answer in iter::from_fn(|| parked.take_cheapest(is_open)).take(2) {
                self.challenges.push(party, self.now, Waiting::unparked(answer));
            }
        }
        let of_audit = self.place_of_audits_challenge(party, answer);
        let (now, retry_at) = (self.now, self.retry_at());
        let mut resend = |from: LogTime| {
            self.challenges.push(party, from, of_audit.unwrap_or(Waiting::urgent(answer)));
        };
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        let Some(game) = dispute.games.get_mut(party) else { return };
        // A demand may have overtaken the acknowledgement.
        let is_waiting = matches!(game.stage, Stage::Challenging(_));
        // A listing that is on its way may be older than this challenge, so only a later one can end the game.
        if is_waiting && outcome.is_ok() && mem::take(&mut game.is_in_doubt) {
            self.doubts.entry(party).or_default().insert(answer);
        }
        match outcome {
            Err(Refusal::Settled(status)) => return self.close(answer, Some(status)),
            Ok(Effect::Following { challenge, ahead }) if is_waiting => {
                (game.stage, game.ahead) = (Stage::Playing, ahead);
                self.add_backup(party, answer, challenge);
            }
            Ok(Effect::Backed { ahead, .. }) => (game.stage, game.ahead) = (Stage::Playing, ahead),
            _ if !is_waiting => {}
            Ok(_) | Err(Refusal::Repeated) => {
                game.stage = Stage::Playing;
                self.doubt(party, answer);
            }
            Err(Refusal::TimedOut { next_serial }) if self.strategy.plays_again() => {
                game.stage = Stage::Challenging(next_serial);
                return resend(now);
            }
            Err(refusal) => match refusal.retry() {
                Retry::AfterMs(ms) => return resend(now.after(ms.into())),
                Retry::Later => {
                    let parked = &mut self.parked[party.index()];
                    match refusal {
                        _ if of_audit.is_some() => resend(retry_at),
                        Refusal::Unfunded { needed, .. } => parked.insert(answer, needed, retry_at),
                        _ => parked.insert(answer, Credits::ZERO, retry_at),
                    }
                    return self.report(party, answer, refusal);
                }
                Retry::Never => {
                    self.report(party, answer, refusal);
                    self.challenge_answered(answer);
                    return self.leave(party, answer);
                }
            },
        }
        self.challenge_answered(answer);
    }

    fn challenge_answered(&mut self, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        dispute.unanswered_challenges = dispute.unanswered_challenges.saturating_sub(1);
        // A proof may have been waiting for the last.
        if dispute.unanswered_challenges == 0 {
            if let Some((&(newest, _), _)) = dispute.tasks.last_key_value() {
                self.advance_all(answer, newest);
            }
            self.steer_all(answer);
        }
    }

    /// The party's game is over, and may have timed out. A challenger plays again if the answer stands.
    pub(super) fn end_game(&mut self, party: PartyNo, answer: AnswerNo) {
        let Some(&game) = self.disputes.get(&answer).and_then(|it| it.games.get(party)) else {
            return;
        };
        let has_hope = game.side == Side::Challenger && !game.is_hopeless;
        if has_hope && self.strategy.plays_again() {
            self.unfinished.entry(answer).or_default().push(party);
        }
        self.leave(party, answer);
        // Another of our parties is still in play there, so nobody will ask for its status.
        if self.disputes.contains_key(&answer) {
            self.handle_status(answer, Status::Pending);
        }
    }

    pub(super) fn leave(&mut self, party: PartyNo, answer: AnswerNo) {
        let Some(dispute) = self.disputes.get_mut(&answer) else { return };
        dispute.remove(party);
        if dispute.games.is_empty() {
            self.close(answer, None);
        } else {
            // Our other parties may have been waiting for a move of this one's.
            self.alarms.insert((self.now, answer, None));
        }
        self.audit_outlives_game(party, answer);
    }

    /// Drops all work on an answer.
    pub(super) fn close(&mut self, answer: AnswerNo, status: Option<Status>) {
        self.disputes.remove(&answer);
        if status.is_some() {
            self.settled.insert(answer);
            self.unfinished.remove(&answer);
            self.heard.forget(answer);
            self.orphans.remove(&answer);
            self.audits.remove(&answer);
        }
        self.requests.push_back(Request::Close(answer, status));
        self.ask_again_for_replay(answer);
    }
}
