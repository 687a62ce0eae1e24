//! What is left of a dispute when its answer is settled: the reward, the bonds, the debts and the
//! dissections. There may be any number of each, so they are dealt with one deferred step at a
//! time.
//!
//! The reward first repays the fees of all games in play, since a server chooses where and how it
//! loses, and that may be far from an honest challenger's game. The rest goes to the *finder*: the
//! auditor of a drawn or ordered audit, until it passes or loses, or else the first challenger that is still in
//! play. So the way in which an answer falls steers no credits.
//!
//! Fees may take four reserves and half of the rest, and no more. A crowd of accomplices that is
//! repaid loses nothing, so it could otherwise leave every finder empty-handed for free.

use smallvec::SmallVec;
use tollgate_game_tree::Assertion;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{By, Credits, Refusal, Side, Status};

use crate::accounts::ledger::Account;
use crate::answers::answer::Answer;
use crate::disputes::dispute::{Dispute, Payout};
use crate::disputes::players::{Deposit, Player, Risk, account};
use crate::rows::Item;
use crate::rows::numbers::AccountNo;
use crate::state::State;

/// They need no rows, so one deferred step can release several.
const BACKUPS_A_STEP: u32 = 32;

impl Payout {
    /// That of a `reward`, where the first game had to set `reserve` aside.
    pub fn new(reward: Credits, reserve: Credits, auditor: Option<AccountNo>) -> Self {
        let for_fees = reward - (reward - reserve.times(4).min(reward)).percent(50);
        Self { reward, for_fees, auditor, ..Self::default() }
    }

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
        self.payout.as_ref().is_some_and(|left| left.assertions_done == self.assertions.len())
    }

    fn left(&mut self) -> &mut Payout {
        self.payout.as_mut().expect("the answer is settled")
    }
}

impl State {
    /// Ends every game on a settled answer at a stroke.
    pub fn close(&mut self, dispute: &mut Dispute, reward: Credits, auditor: Option<AccountNo>) {
        self.end_games(&dispute.answer, dispute.open_games());
        let reserve = dispute.deposits.first().map_or(Credits::ZERO, |it| it.reserve);
        // An audit that a timeout has forced comes after the challenges, and has found nothing new.
        let is_forced = dispute.answer.audit.as_ref().is_some_and(|audit| audit.is_forced());
        let auditor = auditor.filter(|_| !is_forced);
        dispute.payout = Some(Payout::new(reward, reserve, auditor));
    }

    /// So many `games` on an answer no longer count as open, which are all that it had.
    pub fn end_games(&mut self, answer: &Answer, games: u32) {
        if games > 0 {
            self.ledger[answer.server].recent.clear(answer.no);
        }
        self.head.counts.open_games -= u64::from(games);
    }

    /// Hands out what is left of the reward, once every challenger is released.
    pub fn reward_finder(&mut self, server: AccountNo, payout: &Payout) {
        let rest = payout.reward - payout.repaid;
        match payout.auditor.or(payout.finder.map(|(_, finder)| finder)) {
            Some(finder) => self.ledger.reward(server, finder, rest),
            None => self.ledger.burn(server, rest),
        }
    }

    /// Does the next step of a dispute that is closing, and whose tree has no task left. Gives its cost.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) -> Result<u32, Refusal> {
        let done = dispute.left().backups_done;
        if let count @ 1.. = (dispute.backups.len() - done).min(BACKUPS_A_STEP) {
            charge(Unit::Step, count as usize);
            dispute.left().backups_done += count;
            let (like, backups) = dispute.backups.alike(done..done + count);
            let backups = SmallVec::<[_; BACKUPS_A_STEP as usize]>::from_iter(backups);
            self.release_alike(dispute, &like, backups.into_iter());
            return Ok(count);
        }
        if !dispute.forfeits.is_empty() {
            return self.settle_forfeit(dispute).map(|()| 1);
        }
        let done = dispute.left().assertions_done;
        let page = dispute.assertions.page_with(done.into())?;
        let uncleared = page.iter().filter(|assertion| assertion.no.0 >= done);
        let hashes =
            SmallVec::<[_; Assertion::PER_PAGE]>::from_iter(uncleared.map(Assertion::dissection));
        hashes.iter().flatten().for_each(|&hash| self.discard_dissection(dispute, hash));
        let server = dispute.answer.server;
        let left = dispute.left();
        if left.assertions_done == 0 {
            self.reward_finder(server, left);
        }
        left.assertions_done += hashes.len() as u32;
        Ok(hashes.len() as u32)
    }

    /// Gives a player that was in play when its contest ended what it had at risk, and its fees.
    pub fn release(&mut self, dispute: &mut Dispute, player: &Player) {
        let party = account(player.id);
        match player.deposit {
            Risk::Challenge(challenge) => {
                self.release_alike(dispute, player, std::iter::once((challenge.rank, party)));
            }
            Risk::Defence(_) if party == dispute.answer.server => {}
            Risk::Defence(defence) | Risk::SeatDefence(defence) => {
                if matches!(player.deposit, Risk::SeatDefence(_)) {
                    self.win_seat_game(party, dispute.answer.model);
                } else {
                    self.ledger.unlock(party, defence.bond);
                }
                self.ledger[party].volunteer_bonds -= defence.bond;
                self.ledger[party].obligations.close(Side::Challenger, &dispute.answer);
            }
        }
    }

    fn release_alike(
        &mut self,
        dispute: &mut Dispute,
        like: &Player,
        challengers: impl Iterator<Item = (u32, AccountNo)>,
    ) {
        let Risk::Challenge(challenge) = like.deposit else { unreachable!("it is a challenger") };
        let stakes = (dispute.listed_deposit(challenge), dispute.fees_advanced);
        let payout = dispute.payout.as_mut().expect("the answer is settled");
        self.release_challengers(&dispute.answer, payout, stakes, like, challengers);
    }

    /// Releases `challengers`, each after its rank, who have all risked and paid what `like` has of a `deposit`. All
    /// games in play have `advanced` so much in fees. The amounts are worked out once, and the server pays their sum.
    pub fn release_challengers(
        &mut self,
        answer: &Answer,
        payout: &mut Payout,
        (deposit, advanced): (Deposit, Credits),
        like: &Player,
        challengers: impl Iterator<Item = (u32, AccountNo)>,
    ) {
        let Risk::Challenge(challenge) = like.deposit else { unreachable!("it is a challenger") };
        let Deposit { bond, reserve, .. } = deposit.left(challenge, like.fees_left);
        let fees = payout.repayment(deposit.paid(challenge, like.fees_left), advanced);
        let won = u64::from(answer.settled != Status::Overturned(By::Loss));
        let end_game = |account: &mut Account| {
            account.record.challenges_won += won;
            account.obligations.close(Side::Challenger, answer);
        };
        let mut first = None;
        let parties = challengers.map(|challenger| {
            first = Some(first.map_or(challenger, |first| challenger.min(first)));
            challenger.1
        });
        payout.repaid +=
            self.ledger.repay_each(answer.server, parties, (bond + reserve, fees), end_game);
        payout.finder = first.into_iter().chain(payout.finder).min();
        // Such a game is never a backup's, and so is released alone.
        if let Some((_, party)) = first.filter(|_| challenge.is_backed_by_seat) {
            self.win_seat_game(party, answer.model);
        }
    }
}
