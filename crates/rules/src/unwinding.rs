//! What is left of a dispute when its answer is settled: the reward, the bonds, the debts and the
//! dissections. There may be any number of each, so they are dealt with one chore at a time.
//!
//! The reward is spent in this order. It repays whoever demanded each dissection on the way to the
//! server's defeat. It repays all other fees of the games in play, since a server chooses where and
//! how it loses, and that may be far from an honest challenger's game. The games on that way share
//! the rest.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Credits, Refusal, Side};

use crate::court::Court;
use crate::dispute::{Dispute, Game, Wager};
use crate::ledger::AccountNo;
use crate::spot::{Spot, SpotNo, SpotState};
use crate::store::Store;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unwinding {
    /// The next spot on the way up from the server's defeat. These come first.
    climbing: Option<SpotNo>,
    /// The spots that have been climbed.
    winning_path: Vec<SpotNo>,
    /// How many games are at them.
    winners: u64,
    /// What is left for those games to share.
    reward: Credits,
    /// The part of the reward that repays other fees. If it falls short, all get the same fraction:
    /// the judge cannot tell an honest game that has not ended from an accomplice's.
    for_fees: Credits,
    /// How much of that has been paid out.
    repaid: Credits,
    /// Every challenger before this one has had its bond back.
    games_from: AccountNo,
    /// How many spots have been cleared away. They come after the games.
    spots_done: u32,
}

impl Unwinding {
    /// For a server that has lost at `spot`. The default is for an answer that is final.
    pub fn from_defeat(spot: SpotNo, reward: Credits) -> Self {
        Self { climbing: Some(spot), reward, ..Self::default() }
    }

    /// For a server that has lost with no game decided.
    pub fn from_contradiction(for_fees: Credits) -> Self {
        Self { for_fees, ..Self::default() }
    }

    /// The repayment for `fees`, out of the `total` that games in play have advanced.
    fn repayment(&self, fees: Credits, total: Credits) -> Credits {
        let product = u128::from(self.for_fees.0) * u128::from(fees.0);
        Credits(product.checked_div(total.0.into()).unwrap_or(0) as u64)
    }

    fn share(&self) -> Credits {
        Credits(self.reward.0.checked_div(self.winners).unwrap_or(0))
    }
}

impl Dispute {
    /// Whether its answer is settled and nothing is left to undo.
    pub fn is_closed(&self) -> bool {
        self.unwinding.as_ref().is_some_and(|left| left.spots_done == self.spots.len())
    }

    /// Fetches the pages for the next [`unwind_one`](Court::unwind_one).
    pub fn load_unwinding(&self, store: &impl Store) -> Result<(), Refusal> {
        let Some(left) = &self.unwinding else { return Ok(()) };
        if let Some(spot) = left.climbing {
            self.games.fetch(store, self.spots.fetch(store, spot.0)?.first.0)?;
        } else {
            let game = self.games.iter_from(store, left.games_from.0).next();
            self.spots.fetch(store, game.map_or(left.spots_done, |game| game.spot.0))?;
        }
        Ok(())
    }

    fn left(&mut self) -> &mut Unwinding {
        self.unwinding.as_mut().expect("the answer is settled")
    }
}

impl<S: Store> Court<S> {
    /// Ends every game on a settled answer at a stroke.
    pub fn close(&mut self, dispute: &mut Dispute, unwinding: Unwinding) {
        if dispute.open_games > 0 {
            self.ledger[dispute.answer.server].recent.clear(dispute.answer.no);
        }
        self.head.counts.open_games -= u64::from(std::mem::take(&mut dispute.open_games));
        dispute.unwinding = Some(unwinding);
    }

    /// Does the next chore of a dispute that is closing: the winning path, its games, its spots.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let Unwinding { climbing, games_from, .. } = *dispute.left();
        if let Some(spot) = climbing {
            return self.climb(dispute, spot);
        }
        let game = dispute.games.iter_from(&self.store, games_from.0).next().copied();
        match game {
            Some(game) => self.release(dispute, game),
            None => self.clear_spot(dispute),
        }
    }

    /// Takes one step up from the server's defeat. Leaders come first, so that following is never a
    /// better deal than leading.
    fn climb(&mut self, dispute: &mut Dispute, spot: SpotNo) -> Result<(), Refusal> {
        let server = dispute.answer.server;
        let &Spot { interval, parent, first, present, .. } =
            dispute.spots.fetch(&self.store, spot.0)?;
        let mut leader = *dispute.games.fetch(&self.store, first.0)?;
        let fee = dispute.wager(leader).fee;
        if leader.lost().is_none() && interval.lone_step().is_none() {
            let repaid = fee.min(dispute.left().reward);
            self.ledger.reward(server, first, repaid);
            dispute.left().reward -= repaid;
            dispute.fees_advanced -= fee;
            leader.fees_repaid += 1;
            dispute.games.put(leader);
        }
        let fees_advanced = dispute.fees_advanced;
        let left = dispute.left();
        left.winning_path.push(spot);
        left.winners += u64::from(present);
        left.climbing = parent;
        if parent.is_none() {
            left.for_fees = left.reward.min(fees_advanced);
            left.reward -= left.for_fees;
            self.ledger.burn(server, left.reward - left.share().times(left.winners));
        }
        Ok(())
    }

    /// Gives a challenger that was still in play what it had at risk, its fees, and any share.
    fn release(&mut self, dispute: &mut Dispute, game: Game) -> Result<(), Refusal> {
        let (server, challenger) = (dispute.answer.server, game.challenger);
        dispute.left().games_from = AccountNo(challenger.0 + 1);
        if game.lost().is_some() {
            return Ok(());
        }
        dispute.spots.fetch(&self.store, game.spot.0)?;
        if let Some(debt) = dispute.debt(game) {
            self.ledger[challenger].clock.waive(debt);
        }
        let Wager { bond, reserve, .. } = dispute.wager(game);
        self.ledger.unlock(challenger, bond + reserve);
        self.ledger[challenger].record.challenges_won += 1;
        self.ledger[challenger].obligations.close(Side::Challenger, &dispute.answer);
        let (fees, total) = (dispute.fees_of(game), dispute.fees_advanced);
        let left = dispute.left();
        let repaid = left.repayment(fees, total);
        left.repaid += repaid;
        let is_on_the_way = left.winning_path.contains(&game.spot);
        let share = if is_on_the_way { left.share() } else { Credits::ZERO };
        self.ledger.reward(server, challenger, repaid + share);
        Ok(())
    }

    fn clear_spot(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let spot = SpotNo(dispute.left().spots_done);
        match dispute.spots.fetch(&self.store, spot.0)?.state {
            SpotState::Demanded(debt) => self.ledger[dispute.answer.server].clock.waive(debt),
            SpotState::Dissected => {
                dispute.dissections.remove(&mut self.store, dispute.answer.no, spot);
            }
            SpotState::Unproven | SpotState::Upheld => {}
        }
        let server = dispute.answer.server;
        let left = dispute.left();
        if spot == SpotNo::TOP {
            // Repayments were rounded down.
            self.ledger.burn(server, left.for_fees - left.repaid);
        }
        left.spots_done += 1;
        Ok(())
    }
}
