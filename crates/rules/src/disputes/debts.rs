//! The clocks of the moves that players owe, and what they are told. Both forms of a dispute go through here.

use std::sync::Arc;

use tollgate_game_tree::{Allowance, Assertion, Reply, Settlement};
use tollgate_protocol::{
    AssertionView, Bisection, Credits, Event, Fingerprint, LogTime, Side, StepProof, Work,
};

use crate::answers::answer::Answer;
use crate::clock::effort::Effort;
use crate::clock::{AnswerAllowance, Debt};
use crate::disputes::backups::Backups;
use crate::disputes::players::{Owed, Player, Risk, account, defender_id, standby_id};
use crate::state::State;

/// Whether it is the server's own game, and not its standby's or a volunteer's.
fn is_server(answer: &Answer, player: &Player) -> bool {
    player.id == defender_id(answer.server, player.contest)
}

impl State {
    /// Tells of a new assertion, unless it is a claim.
    #[inline]
    pub fn announce(&mut self, answer: &Answer, new: &Assertion, dissection: Arc<[Fingerprint]>) {
        let Some(Reply { to: parent, segment, .. }) = new.reply else { return };
        self.events.push(Event::Asserted {
            answer: answer.no,
            server: self.ledger[answer.server].key,
            assertion: AssertionView {
                no: new.no,
                parent,
                segment,
                side: new.side(),
                interval: new.span.interval,
                dissection,
            },
        });
    }

    /// Whether `step` leads to its end, by the transition that `proof` states. None if it is no proof of that step.
    pub fn reaches_end(
        &self,
        answer: &Answer,
        step: &Assertion,
        proof: &StepProof,
    ) -> Option<bool> {
        step.span.reaches_end(self.manifest(answer.model), answer.start_root, proof)
    }

    /// What a player's move `at` an assertion takes. The `bisection` is that of `answer`.
    pub fn effort(
        &self,
        answer: &Answer,
        bisection: Bisection<'_>,
        player: &Player,
        at: &Assertion,
    ) -> Effort {
        let (manifest, side) = (self.manifest(answer.model), player.id.side);
        let geometry = (answer.lengths, bisection);
        let effort = Effort::of_move(&self.genesis.settings, manifest, geometry, side, at);
        // An answer's first assertions make up one game at most, and its server has counted those moves itself.
        let is_further = || at.no.0 > bisection.move_bound(answer.lengths).into();
        match self.least_move(answer) {
            least @ Work(1..)
                if (account(player.id), side) == (answer.server, Side::Server) && is_further() =>
            {
                effort.taking_at_least(least)
            }
            _ => effort,
        }
    }

    /// A player comes to owe a move `at` an assertion. The lead comes with the `followers` that wait for it.
    pub fn owe(
        &mut self,
        answer: &Answer,
        followers: Option<&mut Backups>,
        player: &Player,
        at: &Assertion,
        effort: Effort,
    ) -> Owed {
        let (settings, now) = (&self.genesis.settings, self.head.now);
        // Neither the lead's other debts nor its allowance count, since it could choose those.
        if let Some(followers) = followers {
            let due_at = now.after(settings.response_window_ms).after(effort.total().ms());
            followers.pace_lead(now, Some(due_at));
        }
        let party = &mut self.ledger[account(player.id)];
        let is_volunteers_challenge =
            player.id.side == Side::Challenger && party.volunteer_bonds > Credits::ZERO;
        if is_volunteers_challenge && party.clock.is_past_horizon(settings, now) {
            let alarm = party.postponed.next_turn(now, effort, party.clock.speed);
            return Owed { demand: None, alarm };
        }
        self.demand(answer, player, at, effort)
    }

    /// Starts the clock of a move, and tells its player.
    pub fn demand(
        &mut self,
        answer: &Answer,
        player: &Player,
        at: &Assertion,
        effort: Effort,
    ) -> Owed {
        let debt = self.start_clock(answer, player, at, effort);
        let sequence = self.next_sequence();
        self.demands.insert(account(player.id), sequence, answer.no, at.no);
        self.events.push(Event::Demanded {
            answer: answer.no,
            server: self.ledger[answer.server].key,
            party: self.ledger[account(player.id)].key,
            side: player.id.side,
            is_standbys: player.id == standby_id(answer.server, player.contest),
            assertion: at.no,
            deadline: debt.deadline,
            sequence,
        });
        // A volunteer must replay the answer first. The deadline counts that work again for crashes, so a server
        // that has its speed is not called late for it.
        let warning_ms =
            self.genesis.settings.late_warning_ms().saturating_add(effort.computing.ms());
        let warning_ms = if is_server(answer, player) { warning_ms } else { 0 };
        let alarm = LogTime(debt.deadline.0.saturating_sub(warning_ms));
        Owed { demand: Some((debt, sequence)), alarm }
    }

    fn start_clock(
        &mut self,
        answer: &Answer,
        player: &Player,
        at: &Assertion,
        effort: Effort,
    ) -> Debt {
        let is_called = at.depth == Assertion::CHALLENGE_DEPTH && !is_server(answer, player);
        let stretch = self.stretch(answer.model);
        let clock = &mut self.ledger[account(player.id)].clock;
        let (settings, now) = (&self.genesis.settings, self.head.now);
        let is_servers = (account(player.id), player.id.side) == (answer.server, Side::Server);
        let (effort, stretch) = match answer.flags.speed {
            Some(speed) if is_servers => clock.at_own_speed(speed, effort, stretch),
            Some(_) | None => (effort, stretch),
        };
        match player.deposit {
            // A volunteer's allowance would otherwise have grown since it enrolled.
            Risk::Defence(_) | Risk::SeatDefence(_) if is_called => {
                let allowance = AnswerAllowance::new(Allowance::half(settings, now));
                clock.owe_defence(settings, now, effort, stretch, allowance)
            }
            Risk::Defence(defence) | Risk::SeatDefence(defence) => {
                clock.owe_defence(settings, now, effort, stretch, defence.allowance)
            }
            // A cheater that challenges its own lie wins that game, and so pays nothing for it.
            Risk::Challenge(_) if account(player.id) == answer.server => {
                clock.owe_unscheduled(settings, now, effort, stretch, clock.allowance)
            }
            Risk::Challenge(_) => clock.owe(settings, now, effort, stretch, clock.allowance),
        }
    }

    /// Stops the clock of a move that was [owed](Self::owe).
    pub fn end_debt(
        &mut self,
        answer: &Answer,
        followers: Option<&mut Backups>,
        player: &mut Player,
        owed: Owed,
        how: Settlement,
    ) {
        let (settings, now) = (&self.genesis.settings, self.head.now);
        // A volunteer's deadlines hold only half an allowance, and say nothing of its account's.
        let draws_on_account = player.id.side == Side::Challenger || is_server(answer, player);
        if let Some(followers) = followers.filter(|_| how == Settlement::Met) {
            followers.pace_lead(now, None);
        }
        let Some((debt, sequence)) = owed.demand else { return };
        self.demands.remove(account(player.id), sequence);
        let clock = &mut self.ledger[account(player.id)].clock;
        match how {
            Settlement::Met if draws_on_account => clock.discharge(settings, now, debt),
            Settlement::Missed if draws_on_account => {
                clock.allowance.spend(settings, now, debt.deadline);
                clock.waive(debt);
            }
            Settlement::Met | Settlement::Missed | Settlement::Waived => clock.waive(debt),
        }
        if let (Settlement::Met, Risk::Defence(defence) | Risk::SeatDefence(defence)) =
            (how, &mut player.deposit)
        {
            clock.spend_on_answer(settings, now, debt.deadline, &mut defence.allowance);
        }
    }
}
