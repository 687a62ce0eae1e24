//! How games end and answers are settled, and who gets what.

use tollgate_protocol::{By, Contradiction, Credits, Event, Refusal, Status};

use crate::Rules;
use crate::answer::Answer;
use crate::court::Court;
use crate::dispute::{Dispute, Game, Standing, Unwinding, Wager};
use crate::game::pending;
use crate::ledger::AccountNo;
use crate::spot::{Spot, SpotNo, SpotState};
use crate::store::Store;
use crate::tick::Budget;

impl<S: Store> Rules<S> {
    /// No game was needed, so the reward goes to the user, who kept the evidence.
    pub(crate) fn contradict(&mut self, evidence: &Contradiction) -> Result<(), Refusal> {
        self.shelf.change(&mut self.court, evidence.answer, |court, dispute| {
            pending(dispute.status(court.head.now))?;
            let (answer, excerpt) = (&mut dispute.answer, &evidence.excerpt);
            let is_about_it =
                (excerpt.signer, excerpt.body.id) == (court.ledger[answer.server].key, answer.id);
            if !is_about_it || !evidence.holds(answer.output_root, answer.lengths.output) {
                return Err(Refusal::NoContradiction);
            }

            let reward = court.overturn(answer, By::Contradiction);
            court.ledger.award(answer.server, answer.user, reward);
            if !dispute.is_empty() {
                court.close(dispute, Unwinding::default());
                court.attend(dispute, &mut Budget::for_act(dispute));
            }
            Ok(())
        })
    }
}

impl<S: Store> Court<S> {
    /// A challenger loses. That shields nothing: other games go on, and new ones may start.
    pub fn dismiss(&mut self, dispute: &mut Dispute, mut game: Game, by: By) {
        let (answer, server, challenger) =
            (dispute.answer.no, dispute.answer.server, game.challenger);
        if let Some(debt) = dispute.leave(&mut game) {
            self.ledger[challenger].clock.waive(debt);
        }
        game.standing = Standing::Lost(by);
        dispute.games.put(game);
        let Wager { bond, reserve, .. } = dispute.wager(game);
        let burned = bond.percent(self.head.terms.burn_percent);
        self.ledger.burn(challenger, burned);
        self.ledger.award(challenger, server, bond - burned);
        self.ledger.unlock(challenger, reserve);
        self.ledger[challenger].record.challenges_lost += 1;
        dispute.open_games -= 1;
        self.head.counts.open_games -= 1;
        self.events.push(Event::Dismissed { answer, challenger: self.ledger[challenger].key, by });
        if dispute.open_games == 0 {
            self.events.push(Event::Cleared { answer, server: self.ledger[server].key });
        }
    }

    /// The server loses at `spot`, and with that every game on the answer.
    pub fn overturn_at(&mut self, dispute: &mut Dispute, spot: SpotNo, by: By) {
        let reward = self.overturn(&mut dispute.answer, by);
        self.close(dispute, Unwinding { climbing: Some(spot), reward, ..Unwinding::default() });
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
        self.record(answer);
        answer.collateral - burned
    }

    fn settle(&mut self, answer: &mut Answer, status: Status) {
        assert_eq!(answer.settled, Status::Pending, "an answer is settled once");
        answer.settled = status;
        let server = self.ledger[answer.server].key;
        self.events.push(Event::Settled { answer: answer.no, id: answer.id, server, status });
    }

    /// Ends every game on a settled answer at a stroke. Their bonds and debts follow as chores.
    pub fn close(&mut self, dispute: &mut Dispute, unwinding: Unwinding) {
        self.head.counts.open_games -= u64::from(std::mem::take(&mut dispute.open_games));
        dispute.unwinding = Some(unwinding);
    }

    /// Takes one step up from the server's defeat.
    ///
    /// The reward first repays the fee of whoever demanded each dissection on the way there, so
    /// that following is never a better deal than leading. The games on that way share the rest.
    fn climb(&mut self, dispute: &mut Dispute, spot: SpotNo) -> Result<(), Refusal> {
        let server = dispute.answer.server;
        let &Spot { interval, parent, first, present, .. } =
            dispute.spots.fetch(&self.store, spot.0)?;
        let leader = *dispute.games.fetch(&self.store, first.0)?;
        let fee = dispute.wager(leader).fee;
        let left = dispute.unwinding.as_mut().expect("the answer is settled");
        if leader.lost().is_none() && interval.lone_step().is_none() {
            let repaid = fee.min(left.reward);
            self.ledger.reward(server, first, repaid);
            left.reward -= repaid;
        }
        left.winning_path.push(spot);
        left.winners += u64::from(present);
        left.climbing = parent;
        if parent.is_none() {
            self.ledger.burn(server, left.reward - left.share().times(left.winners));
        }
        Ok(())
    }

    /// Does the next chore of a dispute that is closing: the winning path, its games, its spots.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let server = dispute.answer.server;
        let left = dispute.unwinding.as_mut().expect("the answer is settled");
        if let Some(spot) = left.climbing {
            return self.climb(dispute, spot);
        }
        if let Some(&game) = dispute.games.iter_from(&self.store, left.games_from.0).next() {
            let challenger = game.challenger;
            left.games_from = AccountNo(challenger.0 + 1);
            let share = left.winning_path.contains(&game.spot).then(|| left.share());
            if game.lost().is_none() {
                dispute.spots.fetch(&self.store, game.spot.0)?;
                let Wager { bond, reserve, .. } = dispute.wager(game);
                dispute.debt(game).inspect(|&debt| self.ledger[challenger].clock.waive(debt));
                self.ledger.unlock(challenger, bond + reserve);
                self.ledger[challenger].record.challenges_won += 1;
                share.inspect(|&share| self.ledger.reward(server, challenger, share));
            }
            return Ok(());
        }
        let spot = dispute.spots.fetch(&self.store, left.spots_done)?;
        left.spots_done += 1;
        match spot.state {
            SpotState::Demanded(debt) => self.ledger[server].clock.waive(debt),
            SpotState::Dissected => {
                dispute.dissections.remove(&mut self.store, dispute.answer.no, spot.no)
            }
            SpotState::Unproven | SpotState::Upheld => {}
        }
        Ok(())
    }
}
