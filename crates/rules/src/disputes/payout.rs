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
use tollgate_protocol::{Credits, Refusal, Side};

use crate::accounts::ledger::Account;
use crate::disputes::dispute::{Dispute, Payout};
use crate::disputes::players::{Deposit, Player, Risk, account};
use crate::rows::Item;
use crate::rows::numbers::AccountNo;
use crate::state::State;

/// They need no rows, so one deferred step can release several.
const BACKUPS_A_STEP: u32 = 32;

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
        self.payout.as_ref().is_some_and(|left| left.assertions_done == self.assertions.len())
    }

    fn left(&mut self) -> &mut Payout {
        self.payout.as_mut().expect("the answer is settled")
    }
}

impl State {
    /// Ends every game on a settled answer at a stroke.
    pub fn close(&mut self, dispute: &mut Dispute, reward: Credits, auditor: Option<AccountNo>) {
        if dispute.open_games() > 0 {
            self.ledger[dispute.answer.server].recent.clear(dispute.answer.no);
        }
        self.head.counts.open_games -= u64::from(dispute.open_games());
        let four_games = dispute.deposits.first().map_or(Credits::ZERO, |it| it.reserve.times(4));
        let for_fees = reward - (reward - four_games.min(reward)).percent(50);
        // An audit that a timeout has forced comes after the challenges, and has found nothing new.
        let is_forced = dispute.answer.audit.as_ref().is_some_and(|audit| audit.is_forced());
        let auditor = auditor.filter(|_| !is_forced);
        dispute.payout = Some(Payout { reward, for_fees, auditor, ..Payout::default() });
    }

    /// Does the next step of a dispute that is closing, and whose tree has no task left. Gives its cost.
    pub fn unwind_one(&mut self, dispute: &mut Dispute) -> Result<u32, Refusal> {
        let done = dispute.left().backups_done;
        if let count @ 1.. = (dispute.backups.len() - done).min(BACKUPS_A_STEP) {
            charge(Unit::Step, count as usize);
            dispute.left().backups_done += count;
            let (like, backups) = dispute.backups.alike(done..done + count);
            let backups = SmallVec::<[_; BACKUPS_A_STEP as usize]>::from_iter(backups);
            self.release_challengers(dispute, &like, &backups);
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
            let rest = left.reward - left.repaid;
            match left.auditor.or(left.finder.map(|(_, finder)| finder)) {
                Some(finder) => self.ledger.reward(server, finder, rest),
                None => self.ledger.burn(server, rest),
            }
        }
        left.assertions_done += hashes.len() as u32;
        Ok(hashes.len() as u32)
    }

    /// Gives a player that was in play when its contest ended what it had at risk, and its fees.
    pub fn release(&mut self, dispute: &mut Dispute, player: &Player) {
        let party = account(player.id);
        match player.deposit {
            Risk::Challenge(challenge) => {
                self.release_challengers(dispute, player, &[(challenge.rank, party)]);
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

    /// The same for `challengers`, each after its rank, who have all risked and paid what `like` has.
    /// The amounts are worked out once, and the server pays their sum.
    fn release_challengers(
        &mut self,
        dispute: &mut Dispute,
        like: &Player,
        challengers: &[(u32, AccountNo)],
    ) {
        let Risk::Challenge(challenge) = like.deposit else { unreachable!("it is a challenger") };
        let Deposit { bond, reserve, .. } = dispute.deposit(challenge, like.fees_left);
        let (fees, total) = (dispute.fees_of(like), dispute.fees_advanced);
        let fees = dispute.left().repayment(fees, total);
        let won = u64::from(!dispute.is_void());
        let answer = &dispute.answer;
        let parties = challengers.iter().map(|&(_, party)| party);
        let end_game = |account: &mut Account| {
            account.record.challenges_won += won;
            account.obligations.close(Side::Challenger, answer);
        };
        let repaid = self.ledger.repay_each(
            answer.server,
            parties.clone(),
            (bond + reserve, fees),
            end_game,
        );
        if challenge.is_backed_by_seat {
            parties.for_each(|party| self.win_seat_game(party, answer.model));
        }
        let left = dispute.left();
        left.repaid += repaid;
        left.finder = challengers.iter().copied().chain(left.finder).min();
    }
}
