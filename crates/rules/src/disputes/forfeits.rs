//! Lost bonds that wait for the answer's verdict.
//!
//! A timeout says nothing of an answer. So a player that has timed out has its bond back if its side wins: a
//! challenger if the answer falls, and a volunteer if it becomes final. Both have if it is void, since nobody
//! can tell who was right.
//!
//! The tree knows only who was the first to make a winning move, and that player may be out. So unless that
//! is the server, the winner's share waits too. It goes to that player if it has not lost, or if its whole
//! side has. Otherwise it goes to one who has won the verdict: the finder, or a defender that has played.

use tollgate_game_tree::PlayerId;
use tollgate_protocol::{AssertionNo, By, Credits, Refusal, Side, Status};

use crate::disputes::dispute::{Claimant, Dispute, Forfeit};
use crate::disputes::players::{account, defender_id, loss, stance_key};
use crate::rows::numbers::AccountNo;
use crate::state::State;

enum Ruling {
    Pay(AccountNo),
    Ask(PlayerId),
}

impl State {
    /// `loser` owes `award` for a game that it has lost against a move of `winner`'s.
    pub fn forfeit(
        &mut self,
        dispute: &mut Dispute,
        loser: AccountNo,
        winner: PlayerId,
        award: Credits,
        unburned: Option<Credits>,
    ) {
        let is_servers = dispute.tree.contest().is_some_and(|it| it.server == Some(winner));
        if is_servers && unburned.is_none() {
            return self.ledger.award(loser, account(winner), award);
        }
        let forfeit = Forfeit { loser, claimant: Claimant::Poster(winner), award, unburned };
        dispute.forfeits.push(&mut self.rows, dispute.answer.no, forfeit);
    }

    /// Takes one step with the newest forfeit on an answer that has fallen, or is final and about to be paid for.
    pub fn settle_forfeit(&mut self, dispute: &mut Dispute) -> Result<(), Refusal> {
        let Some(forfeit) = dispute.forfeits.pop() else {
            return dispute.forfeits.refill(&mut self.rows, dispute.answer.no);
        };
        let Forfeit { loser, claimant, award, unburned } = forfeit;
        let (Claimant::Poster(opponent) | Claimant::Heir(opponent)) = claimant;
        let has_losers_side_won = dispute.has_fallen() == (opponent.side == Side::Server);
        if let Some(unburned) = unburned.filter(|_| has_losers_side_won || dispute.is_void()) {
            self.ledger.unlock(loser, award + unburned);
            return Ok(());
        }
        let ruling = dispute.rule_on(claimant);
        match ruling.inspect_err(|_| dispute.forfeits.put_back(forfeit))? {
            Ruling::Ask(heir) => {
                dispute.forfeits.put_back(Forfeit { claimant: Claimant::Heir(heir), ..forfeit });
            }
            Ruling::Pay(winner) => {
                self.ledger.burn(loser, unburned.unwrap_or(Credits::ZERO));
                match opponent.side {
                    Side::Server => self.ledger.award(loser, winner, award),
                    Side::Challenger => self.ledger.reward(loser, winner, award),
                }
            }
        }
        Ok(())
    }
}

impl Dispute {
    pub fn is_void(&self) -> bool {
        self.answer.settled == Status::Overturned(By::Loss)
    }

    fn has_fallen(&self) -> bool {
        matches!(self.answer.settled, Status::Overturned(_))
    }

    /// Also notes who has saved the answer, so that a crowd of losers needs only one search for an heir.
    fn rule_on(&mut self, claimant: Claimant) -> Result<Ruling, Refusal> {
        let (Claimant::Poster(id) | Claimant::Heir(id)) = claimant;
        let player = self.player(id)?.ok_or(Refusal::OutOfTurn)?;
        let party = account(id);
        let has_lost = loss(&player).is_some();
        if id.side == Side::Challenger {
            let finder = self.payout.as_ref().and_then(|payout| payout.finder).filter(|_| has_lost);
            return Ok(Ruling::Pay(finder.map_or(party, |(_, finder)| finder)));
        }
        let stance = |at| self.stances.find(stance_key(id, at));
        let is_servers_own = id == defender_id(self.answer.server, player.contest);
        let saviour = match claimant {
            Claimant::Poster(_) if self.has_fallen() || is_servers_own => {
                return Ok(Ruling::Pay(party));
            }
            // A standby's pay is its server's.
            Claimant::Poster(_) if !has_lost && party == self.answer.server => {
                return Ok(Ruling::Pay(party));
            }
            Claimant::Poster(_) if !has_lost => party,
            Claimant::Poster(_) => match self.defended_by {
                Some(saviour) => saviour,
                None => return Ok(Ruling::Ask(self.assertion(player.contest)?.last_backer())),
            },
            Claimant::Heir(_) => {
                let challenge = AssertionNo(player.contest.0 + 1);
                let has_moved = stance(challenge)?.is_some_and(|it| it.reply.is_some());
                // The server is the last on this list.
                match stance(player.contest)?.and_then(|it| it.previous_backer()) {
                    Some(next) if has_lost || !has_moved => return Ok(Ruling::Ask(next)),
                    Some(_) | None => party,
                }
            }
        };
        self.defended_by = Some(saviour);
        Ok(Ruling::Pay(saviour))
    }
}
