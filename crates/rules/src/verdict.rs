//! How games end and answers are settled, and who gets what.

use tollgate_protocol::{By, Contradiction, Credits, Event, Refusal, Status};

use crate::Rules;
use crate::answer::Answer;
use crate::court::Court;
use crate::dispute::{Board, Dispute, Unwinding};
use crate::game::pending;
use crate::ledger::AccountNo;
use crate::store::{Rows, Store, Table};
use crate::tick::Budget;

impl<S: Store> Rules<S> {
    /// No game was needed, so the reward goes to the user, who kept the evidence.
    pub(crate) fn contradict(&mut self, evidence: &Contradiction) -> Result<(), Refusal> {
        let (court, excerpt) = (&self.court, &evidence.excerpt);
        pending(self.status(evidence.answer)?)?;
        let mut answer = court.answer(evidence.answer)?;
        let is_about_it =
            (excerpt.signer, excerpt.body.id) == (court.ledger[answer.server].key, answer.id);
        if !is_about_it || !evidence.holds(answer.output_root, answer.lengths.output) {
            return Err(Refusal::NoContradiction);
        }

        let court = &mut self.court;
        let reward = court.overturn(&mut answer, By::Contradiction);
        court.ledger.award(answer.server, answer.user, reward);
        if let Some(dispute) = self.disputes.get_mut(&answer.no) {
            dispute.answer = answer;
            court.close(dispute, Unwinding::default());
            court.attend(dispute, &mut Budget::for_act());
        }
        Ok(())
    }
}

impl<S: Store> Court<S> {
    /// A challenger loses. That shields nothing: other games go on, and new ones may start.
    pub fn dismiss(&mut self, dispute: &mut Dispute, challenger: AccountNo, by: By) {
        let Board { bond, reserve, .. } = *self.end_game(dispute, challenger);
        let (answer, server) = (dispute.answer.no, dispute.answer.server);
        dispute.game(challenger).lost = Some(by);
        let burned = bond.percent(self.head.terms.burn_percent);
        self.ledger.burn(challenger, burned);
        self.ledger.award(challenger, server, bond - burned);
        self.ledger.unlock(challenger, reserve);
        self.ledger[challenger].record.challenges_lost += 1;
        dispute.open_games -= 1;
        self.head.counts.open_games -= 1;
        self.events.push(Event::Dismissed { answer, challenger: self.ledger[challenger].key, by });
        if dispute.open_games == 0 {
            dispute.arrivals.clear();
            self.events.push(Event::Cleared { answer, server: self.ledger[server].key });
        }
    }

    /// The server loses `winner`'s game, and with that every game on the answer.
    ///
    /// The reward first repays the winner's fees, so that following is never a better deal than
    /// leading. The open games share the rest.
    pub fn overturn_in(&mut self, dispute: &mut Dispute, winner: AccountNo, by: By) {
        let (server, game) = (dispute.answer.server, &dispute.games[&winner]);
        let paid = u64::from(game.round) + u64::from(game.interval.lone_step().is_none());
        let fees = game.board.as_ref().expect("the game is open").fee.times(paid);
        let reward = self.overturn(&mut dispute.answer, by);
        let (repaid, winners) = (fees.min(reward), u64::from(dispute.open_games));
        self.ledger.reward(server, winner, repaid);
        let share = Credits((reward - repaid).0 / winners);
        self.ledger.burn(server, reward - repaid - share.times(winners));
        self.close(dispute, Unwinding { share });
    }

    /// The answer is final: the server gets the price, and its collateral back.
    pub fn pay(&mut self, answer: &mut Answer) {
        self.ledger.release(answer.user, answer.server, answer.price);
        self.ledger.unlock(answer.server, answer.collateral);
        self.ledger[answer.server].record.paid += 1;
        self.head.counts.paid += 1;
        self.settle(answer, Status::Final);
    }

    /// Refunds the user and burns part of the collateral, neither of which an accomplice can
    /// divert. The rest, which stays locked, is the reward for the caller to hand out.
    fn overturn(&mut self, answer: &mut Answer, by: By) -> Credits {
        let burned = answer.collateral.percent(self.head.terms.burn_percent);
        self.ledger.release(answer.user, answer.user, answer.price);
        self.ledger.burn(answer.server, burned);
        self.ledger[answer.server].record.overturned += 1;
        self.head.counts.overturned += 1;
        self.settle(answer, Status::Overturned(by));
        answer.collateral - burned
    }

    fn settle(&mut self, answer: &mut Answer, status: Status) {
        assert_eq!(answer.settled, Status::Pending, "an answer is settled once");
        answer.settled = status;
        self.store.write(Table::Answers, &answer.key(), answer);
        if answer.no < self.head.pruning_cursor {
            self.store.delete(Table::Tokens, &answer.key());
        }
        let server = self.ledger[answer.server].key;
        self.events.push(Event::Settled { answer: answer.no, id: answer.id, server, status });
    }

    /// Ends every game on a settled answer at a stroke. Their bonds and debts follow as chores.
    pub fn close(&mut self, dispute: &mut Dispute, unwinding: Unwinding) {
        self.head.counts.open_games -= u64::from(std::mem::take(&mut dispute.open_games));
        dispute.arrivals.clear();
        dispute.unwinding = Some(unwinding);
    }

    /// Undoes one game of a dispute that is closing.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) {
        let share = dispute.unwinding.as_ref().expect("the answer is settled").share;
        let &(_, challenger) = dispute.deadlines.first().expect("the dispute is not closed");
        let Board { bond, reserve, .. } = *self.end_game(dispute, challenger);
        self.ledger.unlock(challenger, bond + reserve);
        self.ledger[challenger].record.challenges_won += 1;
        self.ledger.reward(dispute.answer.server, challenger, share);
    }

    fn end_game(&mut self, dispute: &mut Dispute, challenger: AccountNo) -> Box<Board> {
        let board = dispute.take_board(challenger);
        self.ledger[dispute.debtor(challenger, &board)].clock.waive(board.debt);
        board
    }
}
