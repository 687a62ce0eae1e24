//! Asking the judge about games that stand still, and putting right what its reply shows was missed.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{AnswerNo, PendingMove, Scope, SequenceNo, Turn};

use super::Challenger;
use super::dispute::GameState;
use super::overheard::Dissection;
use crate::{PartyNo, Request};

impl Challenger {
    pub(super) fn look_for_games(&mut self) {
        let reread = |&party| Request::Reread(party, Scope::From(AnswerNo(0)));
        self.planner.requests.extend(self.parties.values().map(reread));
    }

    pub(super) fn review_if_due(&mut self) {
        let now = self.planner.now;
        // A review walks every dispute, so it is not made at each tick.
        if now.since(self.reviewed_at) >= self.planner.patience_ms() / 25 {
            self.review();
        }
        if self.second_look_at.take_if(|at| *at <= now).is_some() {
            self.look_for_games();
        }
    }

    fn review(&mut self) {
        let (now, mut doubts) = (self.planner.now, BTreeMap::<_, Vec<_>>::new());
        let is_stale = now.since(self.planner.followers.heard_at) > self.planner.patience_ms();
        for dispute in self.disputes.values_mut().filter(|dispute| dispute.review_at <= now) {
            dispute.review_at = now.after(self.planner.patience_ms());
            for party in dispute.parties_to_ask(now, is_stale) {
                doubts.entry(party).or_default().push(dispute.answer);
            }
            dispute.is_in_doubt = false;
        }
        doubts.values_mut().for_each(|answers| answers.sort());
        let reread = |(party, answers)| Request::Reread(party, Scope::Only(answers));
        self.planner.requests.extend(doubts.into_iter().map(reread));
        self.reviewed_at = now;
    }

    /// Takes in the judge's reply.
    pub(super) fn reconcile(
        &mut self,
        party: PartyNo,
        scope: &Scope,
        mut pending_moves: Vec<PendingMove>,
    ) {
        pending_moves.retain(|pending_move| {
            pending_move.turn != Turn::Dissect && !self.settled.contains(pending_move.answer)
        });
        self.reconcile_audits(party, &pending_moves, matches!(scope, Scope::From(_)));
        pending_moves.retain(|pending_move| pending_move.turn != Turn::Audit);
        // These were asked about because the games had begun, so those with no pending move have
        // ended.
        if let Scope::Only(asked) = scope {
            let open: BTreeSet<_> =
                pending_moves.iter().map(|pending_move| pending_move.answer).collect();
            for answer in asked.iter().filter(|answer| !open.contains(answer)) {
                self.end_game(party, *answer);
                // Most likely the answer is settled, and the other games are over too.
                if let Some(dispute) = self.disputes.get_mut(answer) {
                    dispute.review_at = self.planner.now;
                    dispute.is_in_doubt = true;
                }
            }
        }
        pending_moves
            .into_iter()
            .for_each(|pending_move| self.handle_pending_move(party, pending_move));
    }

    fn handle_pending_move(&mut self, party: PartyNo, pending_move: PendingMove) {
        let PendingMove { answer, interval, round, turn, deadline, sequence, is_following, .. } =
            pending_move;
        let planner = &mut self.planner;
        let dispute = self.disputes.entry(answer).or_insert_with(|| planner.open(answer));
        let challenger = (party, self.keys[party.index()]);
        let is_new = planner.admit(dispute, challenger, interval, round, GameState::Astray);
        let Ok(index) = dispute.game_of(party) else { return };
        // A challenge from before a restart has got through. Its repeat may be far back in the queue.
        let is_found = is_new || dispute.games[index].state == GameState::Challenging;
        dispute.games[index].is_pressed |= is_found && deadline.is_some();
        let game = dispute.games[index];
        let line = dispute[game.place].line;

        // The reply may be older than what acknowledgements have told us since.
        let has_moved = game.state == GameState::Waiting && dispute[game.place].round < round;
        if is_found || game.state == GameState::Astray || has_moved {
            let place = planner.reach(dispute, line, interval, round);
            // The judge does not say who was first, so our own games line up in order.
            dispute.is_catching_up = false;
            if is_following {
                planner.enrolled(dispute, index, place, index as u32 + 1);
            } else {
                planner.arrived(dispute, index, place, index as u32);
            }
        }
        if !is_following {
            // The acknowledgement that says that it follows may be still to come.
            let may_follow = game.is_follower || game.state == GameState::Challenging;
            if let Some(sequence) = sequence.filter(|_| may_follow && round == 0) {
                planner.called(dispute, sequence);
            }
            if let Some(place) = dispute.find_place(line, interval) {
                planner.counted(dispute, party, place, sequence);
            }
        }
        if let Turn::Pick(roots) = turn {
            // Another of our games may have owed the same pick for longer.
            let reached = dispute.find_place(line, interval).and_then(|it| dispute[it].reached);
            let earlier = reached.filter(|&it| it > SequenceNo(0));
            let sequence = sequence.into_iter().chain(earlier).min().unwrap_or_default();
            let dissection = Dissection { roots, sequence };
            dispute.is_catching_up |= planner.dissected(dispute, interval, &dissection);
        }
    }
}
