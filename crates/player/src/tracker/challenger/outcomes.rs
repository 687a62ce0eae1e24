//! What the judge's outcome for a transaction says about where its game is.

use std::iter;

use tollgate_protocol::{AnswerNo, Answers, Credits, Effect, Outcome, Refusal, Transaction};

use super::Challenger;
use super::dispute::{Game, GameState};
use super::shuffle::Waiting;
use crate::PartyNo;

impl Challenger {
    pub(super) fn handle_challenged_many(
        &mut self,
        party: PartyNo,
        answers: &Answers,
        outcome: Outcome,
    ) {
        let outcomes = match outcome {
            Ok(Effect::Each(parts)) if parts.len() == answers.count() => parts,
            whole => vec![whole; answers.count()],
        };
        for (answer, outcome) in iter::zip(answers.iter(), outcomes) {
            self.handle_challenged(party, answer, outcome);
        }
    }

    pub(super) fn handle_challenged(&mut self, party: PartyNo, answer: AnswerNo, outcome: Outcome) {
        self.challenges.handle_return(party);
        if matches!(outcome, Ok(_) | Err(Refusal::Late | Refusal::Settled(_))) {
            let (parked, is_open) =
                (&mut self.parked[party.index()], |it| self.disputes.contains_key(&it));
            for answer in iter::from_fn(|| parked.take_cheapest(is_open)).take(2) {
                self.challenges.push(party, self.planner.now, Waiting::unparked(answer));
            }
        }
        let (planner, Some(dispute)) = (&mut self.planner, self.disputes.get_mut(&answer)) else {
            return;
        };
        if let Err(Refusal::Settled(status)) = outcome {
            return self.close(answer, Some(status));
        }
        let is_challenging = |&index: &usize| dispute.games[index].state == GameState::Challenging;
        let Some(index) = dispute.game_of(party).ok().filter(is_challenging) else {
            return planner.challenge_answered(dispute);
        };
        let place = dispute.games[index].place;
        let of_audit = self.audits.place_of_challenge(party, answer);
        let parked = &mut self.parked[party.index()];
        match outcome {
            Ok(Effect::Arrived { ahead, sequence }) => {
                planner.counted(dispute, party, place, sequence);
                planner.arrived(dispute, index, place, ahead);
            }
            Ok(Effect::Following { ahead }) => planner.enrolled(dispute, index, place, ahead),
            Ok(_) | Err(Refusal::Repeated) => {
                (dispute.games[index].state, dispute.review_at) = (GameState::Astray, planner.now);
            }
            Err(Refusal::Busy { retry_after_ms }) => {
                return self.challenges.push(
                    party,
                    planner.now.after(retry_after_ms.into()),
                    of_audit.unwrap_or(Waiting::urgent(answer)),
                );
            }
            // Stake comes back as other games end.
            Err(refusal @ (Refusal::Unfunded { .. } | Refusal::NotBonded { .. })) => {
                let again_at = planner.now.after(planner.retry_ms());
                match (of_audit, &refusal) {
                    (Some(waiting), _) => self.challenges.push(party, again_at, waiting),
                    (_, &Refusal::Unfunded { needed, .. }) => {
                        parked.insert(answer, needed, again_at)
                    }
                    _ => parked.insert(answer, Credits::ZERO, again_at),
                }
                return planner.report(party, answer, refusal);
            }
            Err(Refusal::GameOver)
                if planner.strategy.resumes() && !dispute.games[index].resumes =>
            {
                dispute.games[index].resumes = true;
                let waiting = of_audit.unwrap_or(Waiting::urgent(answer));
                return self.challenges.push(party, planner.now, waiting);
            }
            Err(refusal) => {
                planner.report(party, answer, refusal);
                planner.challenge_answered(dispute);
                return self.leave(party, answer);
            }
        }
        planner.challenge_answered(dispute);
    }

    pub(super) fn handle_moved(
        &mut self,
        party: PartyNo,
        answer: AnswerNo,
        transaction: &Transaction,
        outcome: Outcome,
    ) {
        self.planner.moves.handle_return(party);
        let (planner, Some(dispute)) = (&mut self.planner, self.disputes.get_mut(&answer)) else {
            return;
        };
        if let Err(Refusal::Settled(status)) = outcome {
            return self.close(answer, Some(status));
        }
        let Ok(index) = dispute.game_of(party) else { return };
        let Game { place, ahead, state: GameState::Moving(goal), .. } = dispute.games[index] else {
            return;
        };
        match (transaction, outcome) {
            (&Transaction::Pick { round, .. }, done @ (Ok(_) | Err(Refusal::Repeated))) => {
                let place = dispute.after_pick(place, round);
                dispute.games[index].place = place;
                match done {
                    _ if place != goal => {}
                    Ok(Effect::Arrived { ahead, sequence }) => {
                        planner.counted(dispute, party, place, sequence);
                        planner.arrived(dispute, index, place, ahead);
                    }
                    _ if dispute[place].next_move.is_decided() => {
                        planner.arrived(dispute, index, place, ahead);
                    }
                    // The acknowledgement that had the next move's sequence number was lost.
                    _ => {
                        dispute.games[index].state = GameState::Astray;
                        dispute.review_at = planner.now;
                    }
                }
            }
            // The feed is about to say who has won.
            (_, Ok(_) | Err(Refusal::Repeated)) => dispute.games[index].state = GameState::Astray,
            (_, Err(Refusal::Busy { retry_after_ms })) => {
                planner.resend(answer, &mut dispute.games[index], retry_after_ms.into());
            }
            (_, Err(Refusal::GameOver)) => self.end_game(party, answer),
            (_, Err(refusal)) => {
                dispute.games[index].is_hopeless |= refusal == Refusal::BadProof;
                dispute.games[index].state = GameState::Astray;
                dispute.review_at =
                    dispute.review_at.min(planner.now.after(planner.patience_ms() / 10));
                if refusal != Refusal::OutOfTurn {
                    planner.report(party, answer, refusal);
                }
            }
        }
    }
}
