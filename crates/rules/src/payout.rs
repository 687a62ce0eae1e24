//! What is left of a dispute when its answer is settled: the reward, the bonds, the debts and the
//! dissections. There may be any number of each, so they are dealt with one deferred step at a
//! time.
//!
//! The reward first repays the fees of all games in play, since a server chooses where and how it
//! loses, and that may be far from an honest challenger's game. The rest goes to the *finder*: the
//! auditor, until it passes or loses, or else the first challenger that is still in play. So the way in which an answer falls steers no credits.
//!
//! Fees may take four reserves and half of the rest, and no more. A crowd of accomplices that is
//! repaid loses nothing, so it could otherwise leave every finder empty-handed for free.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{Credits, Refusal, Side};

use crate::dispute::{Deposit, Dispute, Game};
use crate::ledger::AccountNo;
use crate::state::State;
use crate::subgame::{SubgameNo, SubgameState};

/// They need no rows, so one deferred step can release several.
const FOLLOWERS_A_DEFERRED_WORK: u32 = 32;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Payout {
    /// What the server has lost and is not burned. It is zero for an answer that is final.
    reward: Credits,
    /// The most of that which may go to fees.
    for_fees: Credits,
    /// How much has been paid out for fees.
    repaid: Credits,
    /// The finder, if the answer fell with its audit in a seat's hands.
    auditor: Option<AccountNo>,
    /// Otherwise, the finder among the games released so far, after its number of earlier games.
    finder: Option<(u32, AccountNo)>,
    /// How many followers have had their bonds back. They come first.
    followers_done: u32,
    /// Every game's challenger before this one has had its bond back.
    games_from: AccountNo,
    /// How many subgames have been cleared away. They come after the games.
    subgames_done: u32,
}

impl Payout {
    /// The repayment for `fees`, out of the `total` that games in play have advanced. If there is
    /// too little, all get the same fraction: the judge cannot tell an honest game that has not
    /// ended from an accomplice's.
    fn repayment(&self, fees: Credits, total: Credits) -> Credits {
        if self.for_fees >= total {
            return fees;
        }
        let product = u128::from(self.for_fees.0) * u128::from(fees.0);
        Credits((product / u128::from(total.0)) as u64)
    }
}

impl Dispute {
    /// Whether its answer is settled and nothing is left to undo.
    pub fn is_closed(&self) -> bool {
        self.payout.as_ref().is_some_and(|left| left.subgames_done == self.subgames.len())
    }

    fn left(&mut self) -> &mut Payout {
        self.payout.as_mut().expect("the answer is settled")
    }
}

impl State {
    /// Ends every game on a settled answer at a stroke.
    pub fn close(&mut self, dispute: &mut Dispute, reward: Credits, auditor: Option<AccountNo>) {
        if dispute.open_games > 0 {
            self.ledger[dispute.answer.server].recent.clear(dispute.answer.no);
        }
        self.head.counts.open_games -= u64::from(std::mem::take(&mut dispute.open_games));
        let four_games = dispute.deposits.first().map_or(Credits::ZERO, |it| it.reserve.times(4));
        let for_fees = reward - (reward - four_games.min(reward)).percent(50);
        dispute.payout = Some(Payout { reward, for_fees, auditor, ..Payout::default() });
    }

    /// Does the next deferred step of a dispute that is closing: first its followers, then its
    /// games, then its subgames. Gives its cost.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) -> Result<u32, Refusal> {
        let done = dispute.left().followers_done;
        if let count @ 1.. = (dispute.followers.len() - done).min(FOLLOWERS_A_DEFERRED_WORK) {
            charge(Unit::Step, count as usize);
            dispute.left().followers_done += count;
            (done..done + count)
                .for_each(|place| self.repay(dispute, dispute.followers.get(place)));
            return Ok(count);
        }
        let games_from = dispute.left().games_from;
        match dispute.games.first_from(games_from.0)?.copied() {
            Some(game) => self.release(dispute, game)?,
            None => self.clear_subgame(dispute)?,
        }
        Ok(1)
    }

    fn release(&mut self, dispute: &mut Dispute, game: Game) -> Result<(), Refusal> {
        let challenger = game.challenger;
        dispute.subgames.fetch(game.subgame.0)?;
        dispute.left().games_from = AccountNo(challenger.0 + 1);
        if game.lost().is_some() {
            return Ok(());
        }
        if let Some(debt) = dispute.debt(game) {
            self.ledger[challenger].clock.waive(debt);
        }
        self.repay(dispute, game);
        Ok(())
    }

    /// Gives a challenger that was still in play what it had at risk, and its fees.
    fn repay(&mut self, dispute: &mut Dispute, game: Game) {
        let challenger = game.challenger;
        let Deposit { bond, reserve, .. } = dispute.deposit(game);
        self.ledger.unlock(challenger, bond + reserve);
        if game.is_backed_by_seat {
            self.win_seat_game(challenger, dispute.answer.model);
        }
        self.ledger[challenger].record.challenges_won += 1;
        self.ledger[challenger].obligations.close(Side::Challenger, &dispute.answer);
        let (fees, total) = (dispute.fees_of(game), dispute.fees_advanced);
        let left = dispute.left();
        let repaid = left.repayment(fees, total);
        left.repaid += repaid;
        let rank = (game.earlier_games, challenger);
        left.finder = Some(left.finder.map_or(rank, |finder| finder.min(rank)));
        self.ledger.reward(dispute.answer.server, challenger, repaid);
    }

    fn clear_subgame(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let subgame = SubgameNo(dispute.left().subgames_done);
        match dispute.subgames.fetch(subgame.0)?.state {
            SubgameState::Demanded(debt) => {
                self.ledger[dispute.answer.server].clock.waive(debt);
                self.drop_lodged(dispute, subgame);
            }
            SubgameState::Dissected => {
                self.discard(dispute, subgame);
            }
            SubgameState::Unproven | SubgameState::Upheld => {}
        }
        let server = dispute.answer.server;
        let left = dispute.left();
        if subgame == SubgameNo::TOP {
            let rest = left.reward - left.repaid;
            match left.auditor.or(left.finder.map(|(_, finder)| finder)) {
                Some(finder) => self.ledger.reward(server, finder, rest),
                None => self.ledger.burn(server, rest),
            }
        }
        left.subgames_done += 1;
        Ok(())
    }
}
