//! How games end and answers are settled, and who gets what.

use tollgate_game_tree::PlayerId;
use tollgate_protocol::{By, Credits, Discrepancy, Event, Refusal, Side, Status};

use crate::answers::answer::Answer;
use crate::disputes::dispute::Dispute;
use crate::disputes::players::{Challenge, Deposit, Player, Risk, account};
use crate::prices::quote::audit_price;
use crate::rows::numbers::AccountNo;
use crate::state::State;

impl State {
    /// A challenger buys the purchase, if it is the first that can. It pays from its balance, on which
    /// no game draws, so no price can keep it from challenging.
    pub fn refund(&mut self, answer: &mut Answer, challenger: AccountNo) {
        let can_pay = self.ledger[challenger].funds().balance >= answer.price;
        // A user who paid itself would only shut out a real refund.
        if answer.refunded_by.is_none() && can_pay && challenger != answer.user {
            self.ledger.buy_escrow(challenger, answer.user, answer.price);
            answer.refunded_by = Some(challenger);
            let challenger = self.ledger[challenger].key;
            self.events.push(Event::Refunded { answer: answer.no, id: answer.id, challenger });
        }
    }

    /// The user, who kept the evidence, is rewarded only if no game or audit is in play. Otherwise a cheater
    /// could take every finder's reward away by contradicting its lie to a user of its own.
    pub fn contradict(
        &mut self,
        dispute: &mut Dispute,
        evidence: &Discrepancy,
    ) -> Result<(), Refusal> {
        let has_games = dispute.open_games() > 0;
        let answer = &mut dispute.answer;
        self.check_contradiction(answer, evidence)?;

        let auditor = self.fail_audit(answer);
        let mut reward = self.overturn(answer, By::Contradiction);
        if !has_games {
            let reward = std::mem::take(&mut reward);
            match auditor {
                Some(auditor) => self.ledger.reward(answer.server, auditor, reward),
                None => self.ledger.award(answer.server, answer.user, reward),
            }
        }
        if !dispute.is_empty() {
            self.close(dispute, reward, auditor);
            self.with_tree(dispute, |tree, host| tree.abandon(host, By::Contradiction));
        }
        Ok(())
    }

    /// Fails unless the answer's own server has signed tokens that its claim lacks.
    pub fn check_contradiction(
        &self,
        answer: &Answer,
        evidence: &Discrepancy,
    ) -> Result<(), Refusal> {
        let holds = evidence.server == self.ledger[answer.server].key
            && evidence.id == answer.id
            && evidence.holds(answer.output_root, answer.lengths.output, answer.flags.is_cut_short);
        if holds { Ok(()) } else { Err(Refusal::NoContradiction) }
    }

    /// A player has lost against a move of `winner`'s. That shields nothing: other games go on, and new
    /// ones may start.
    pub fn dismiss(&mut self, dispute: &mut Dispute, player: &Player, by: By, winner: PlayerId) {
        assert!(dispute.payout.is_none(), "no game is lost on an answer that is settled");
        let (party, server) = (account(player.id), dispute.answer.server);
        match player.deposit {
            Risk::Challenge(challenge) => {
                self.forfeit_deposit(dispute, player, challenge, by, winner)
            }
            Risk::Defence(_) if party == server => {}
            Risk::Defence(defence) | Risk::SeatDefence(defence) => {
                let burned = defence.bond.percent(self.terms_of(&dispute.answer).burn_percent);
                let mut award = defence.bond - burned;
                let mut unburned = None;
                if matches!(player.deposit, Risk::SeatDefence(_)) {
                    award = self.lose_seat_defence(party, &dispute.answer, award);
                } else if by == By::Timeout {
                    unburned = Some(burned);
                } else {
                    self.ledger.burn(party, burned);
                }
                self.forfeit(dispute, party, winner, award, unburned);
                self.ledger[party].volunteer_bonds -= defence.bond;
                self.ledger[party].obligations.close(Side::Challenger, &dispute.answer);
            }
        }
        self.announce_loss(&dispute.answer, player.id, by);
    }

    pub fn announce_loss(&mut self, answer: &Answer, loser: PlayerId, by: By) {
        self.events.push(Event::Dismissed {
            answer: answer.no,
            server: self.ledger[answer.server].key,
            party: self.ledger[account(loser)].key,
            side: loser.side,
            serial: loser.serial,
            by,
        });
    }

    fn forfeit_deposit(
        &mut self,
        dispute: &mut Dispute,
        player: &Player,
        challenge: Challenge,
        by: By,
        winner: PlayerId,
    ) {
        let challenger = account(player.id);
        let Deposit { bond, reserve, .. } = dispute.deposit(challenge, player.fees_left);
        // A game past its challenger's cap pays for the time that it added with all that it locked.
        let lost = if challenge.is_over_cap { bond + reserve } else { bond };
        let burn_percent = self.terms_of(&dispute.answer).burn_percent;
        let burned = lost.percent(burn_percent);
        let mut unburned = None;
        if by == By::Timeout {
            unburned = Some(burned - self.force_audit(&mut dispute.answer, challenger, burned));
        } else {
            self.ledger.burn(challenger, burned);
        }
        self.forfeit(dispute, challenger, winner, lost - burned, unburned);
        self.ledger.unlock(challenger, bond + reserve - lost);
        // The server is owed, once, what any other lost game would have brought it.
        let listed = dispute.listed_deposit(challenge).bond - bond;
        let mut damages = listed - listed.percent(burn_percent);
        if self.auditor_of(&dispute.answer) == Some(challenger) {
            self.forfeit_seat(challenger, &dispute.answer, std::mem::take(&mut damages));
        }
        if challenge.is_backed_by_seat {
            self.lose_seat_game(challenger, &dispute.answer, damages);
        }
        let fees = dispute.fees_of(player);
        self.ledger[challenger].write_off_fees(fees);
        dispute.fees_advanced -= fees;
        self.ledger[challenger].record.challenges_lost += 1;
        self.ledger[challenger].obligations.close(Side::Challenger, &dispute.answer);
        self.head.counts.open_games -= 1;
        self.note_pending(&mut dispute.answer);
    }

    /// The last challenger is out.
    pub fn clear(&mut self, dispute: &mut Dispute) {
        let (answer, server) = (dispute.answer.no, dispute.answer.server);
        dispute.backups.end_lead();
        self.ledger[server].recent.clear(answer);
        self.events.push(Event::Cleared { answer, server: self.ledger[server].key });
    }

    /// An answer that has had a dispute is final. A volunteer that has saved it gets the price of a replay
    /// out of the collateral. That waits until now, so that no accomplice of a cheater can earn it.
    pub fn pay_disputed(&mut self, dispute: &mut Dispute) {
        let answer = &mut dispute.answer;
        if let Some(volunteer) = dispute.defended_by.filter(|&it| it != answer.server) {
            let price =
                audit_price(self.terms_of(answer), self.manifest(answer.model), answer.lengths);
            let price = price.min(answer.collateral);
            self.ledger.award(answer.server, volunteer, price);
            answer.collateral -= price;
        }
        self.pay(answer);
        self.record(answer);
        self.close(dispute, Credits::ZERO, None);
    }

    /// The server has lost a step, or no defender is left.
    pub fn defeat(&mut self, dispute: &mut Dispute, by: By) {
        let auditor = self.fail_audit(&mut dispute.answer);
        let reward = self.overturn(&mut dispute.answer, by);
        self.close(dispute, reward, auditor);
    }

    /// The answer is final: the server gets the price, and all of its collateral that is not held against a contradiction.
    pub fn pay(&mut self, answer: &mut Answer) {
        assert!(answer.window_closes_at <= self.head.now, "nothing is paid for in its window");
        assert!(!self.awaits_reports(answer), "nothing is paid for before its seats have reported");
        answer.flags.is_late |=
            self.finality.frontiers.was_late_for(answer.model, answer.window_closes_at);
        let advanced = Self::audit_price_advanced(answer);
        let covers_audits = answer.price >= self.terms_of(answer).expected_cost_of(advanced);
        self.ledger.pay(answer.payer(), answer.server, answer.price, advanced, covers_audits);
        self.ledger.unlock(answer.server, answer.collateral);
        self.ledger[answer.server].record.paid += 1;
        self.head.counts.paid += 1;
        self.settle(answer, Status::Final);
        self.hold_refund(answer);
    }

    /// Gives the escrow back and burns part of the collateral, neither of which an accomplice can
    /// divert. The rest, which stays locked, is the reward for the caller to hand out.
    pub fn overturn(&mut self, answer: &mut Answer, by: By) -> Credits {
        self.note_pending(answer);
        self.repay_pass(answer);
        let burned = self.fine_for(answer);
        self.ledger.release(answer.payer(), answer.payer(), answer.price);
        self.ledger.burn(answer.server, burned);
        self.ledger[answer.server].write_off_fees(Self::audit_price_advanced(answer));
        self.ledger[answer.server].record.overturned += 1;
        self.head.counts.overturned += 1;
        self.settle(answer, Status::Overturned(by));
        self.record(answer);
        answer.collateral - burned
    }

    /// What is burned of the collateral if `answer` falls, or is contradicted once it is final.
    pub fn fine_for(&self, answer: &Answer) -> Credits {
        answer.collateral.percent(self.terms_of(answer).burn_percent)
    }

    pub fn settle(&mut self, answer: &mut Answer, status: Status) {
        assert_eq!(answer.settled, Status::Pending, "an answer is settled once");
        answer.settled = status;
        self.start_retention(answer);
        self.ledger[answer.server].obligations.close(Side::Server, answer);
        let server = self.ledger[answer.server].key;
        self.events.push(Event::Settled { answer: answer.no, id: answer.id, server, status });
    }
}
