//! The rules as the [`Host`] of a dispute's tree: its rows, its clocks and its money.

use std::sync::Arc;

use tollgate_game_tree::{
    Allowance, Assertion, Ending, Errand, Foul, Host, PlayerId, Reply, Settlement, Standing, Task,
    Tree,
};
use tollgate_protocol::{
    AssertionNo, AssertionView, Bisection, By, Credits, DissectionHash, Event, Fingerprint,
    LogTime, Refusal, Side, Work,
};

use crate::clock::effort::Effort;
use crate::clock::{AnswerAllowance, Debt};
use crate::disputes::dispute::Dispute;
use crate::disputes::players::{Owed, Player, Risk, Stance, account, stance_key, standby_id};
use crate::state::State;

/// The host for one call to the tree. The dispute's own `tree` is as it was before that call.
pub(crate) struct TreeHost<'a> {
    pub state: &'a mut State,
    pub dispute: &'a mut Dispute,
}

/// A refusal on its way through the tree, which may be a miss of the pager's.
pub(crate) struct Refused(pub Refusal);

impl From<Refusal> for Refused {
    fn from(refusal: Refusal) -> Self {
        Self(refusal)
    }
}

impl From<Foul> for Refused {
    fn from(foul: Foul) -> Self {
        Self(match foul {
            Foul::Repeated => Refusal::Repeated,
            Foul::OutOfTurn => Refusal::OutOfTurn,
            Foul::GameOver => Refusal::GameOver,
            Foul::Late => Refusal::Late,
            Foul::Moot => Refusal::Moot,
            Foul::UnknownDissection => Refusal::UnknownDissection,
            Foul::NoSuchSegment | Foul::WrongLength => Refusal::Malformed(foul.to_string()),
        })
    }
}

impl State {
    /// Makes one call to the tree of `dispute`.
    pub fn with_tree<T>(
        &mut self,
        dispute: &mut Dispute,
        call: impl FnOnce(&mut Tree, &mut TreeHost<'_>) -> T,
    ) -> T {
        let mut tree = dispute.tree;
        let outcome = call(&mut tree, &mut TreeHost { state: self, dispute });
        dispute.tree = tree;
        outcome
    }

    /// Makes one call to the tree that it may refuse.
    pub fn ask_tree<T>(
        &mut self,
        dispute: &mut Dispute,
        call: impl FnOnce(&mut Tree, &mut TreeHost<'_>) -> Result<T, Refused>,
    ) -> Result<T, Refusal> {
        self.with_tree(dispute, call).map_err(|Refused(refusal)| refusal)
    }
}

impl TreeHost<'_> {
    fn is_lead(&self, id: PlayerId) -> bool {
        self.dispute.tree.contest().is_some_and(|contest| contest.lead == Some(id))
    }

    /// Whether it is the server's own game, and not its standby's or a volunteer's.
    fn is_server(&self, player: &Player) -> bool {
        let PlayerId { side, serial, .. } = player.id;
        (account(player.id), side, serial)
            == (self.dispute.answer.server, Side::Server, player.contest.0)
    }

    pub fn effort(&self, player: &Player, at: &Assertion) -> Effort {
        let answer = &self.dispute.answer;
        let manifest = self.state.manifest(answer.model);
        let PlayerId { side, .. } = player.id;
        let effort =
            Effort::of_move(&self.state.genesis.settings, manifest, answer.lengths, side, at);
        // An answer's first assertions make up one game at most, and its server has counted those moves itself.
        let is_further = || at.no.0 > self.bisection().move_bound(answer.lengths).into();
        match self.state.least_move(answer) {
            least @ Work(1..)
                if (account(player.id), side) == (answer.server, Side::Server) && is_further() =>
            {
                effort.taking_at_least(least)
            }
            _ => effort,
        }
    }

    /// Starts the clock of a move, and tells its player.
    pub fn demand(&mut self, player: &Player, at: &Assertion, effort: Effort) -> Owed {
        let debt = self.start_clock(player, at, effort);
        let sequence = self.state.next_sequence();
        let answer = &self.dispute.answer;
        self.state.events.push(Event::Demanded {
            answer: answer.no,
            server: self.state.ledger[answer.server].key,
            party: self.state.ledger[account(player.id)].key,
            side: player.id.side,
            is_standbys: player.id == standby_id(answer.server, player.contest),
            assertion: at.no,
            deadline: debt.deadline,
            sequence,
        });
        // A volunteer must replay the answer first. The deadline counts that work again for crashes, so a server
        // that has its speed is not called late for it.
        let warning_ms =
            self.state.genesis.settings.late_warning_ms().saturating_add(effort.computing.ms());
        let warning_ms = if self.is_server(player) { warning_ms } else { 0 };
        let alarm = LogTime(debt.deadline.0.saturating_sub(warning_ms));
        Owed { demand: Some((debt, sequence)), alarm }
    }

    fn start_clock(&mut self, player: &Player, at: &Assertion, effort: Effort) -> Debt {
        let is_called = at.depth == Assertion::CHALLENGE_DEPTH && !self.is_server(player);
        let answer = &self.dispute.answer;
        let stretch = self.state.stretch(answer.model);
        let State { genesis, head, ledger, .. } = &mut *self.state;
        let clock = &mut ledger[account(player.id)].clock;
        let (settings, now) = (&genesis.settings, head.now);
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
}

impl Host for TreeHost<'_> {
    type Deposit = Risk;
    type Debt = Owed;
    type Error = Refused;

    fn bisection(&self) -> Bisection<'_> {
        let answer = &self.dispute.answer;
        self.state.bisection(answer.model).fitted_to(answer.lengths)
    }

    /// It takes over a thousand bonded keys on one answer to reach this.
    fn most_pairs(&self) -> u32 {
        1 << 18
    }

    fn assertion(&self, no: AssertionNo) -> Result<Assertion, Refused> {
        Ok(*self.dispute.assertion(no)?)
    }

    fn make_room(&self, next: AssertionNo) -> Result<(), Refused> {
        Ok(self.dispute.assertions.page_with(next.0.into()).map(drop)?)
    }

    fn made_by(&self, reply: Reply) -> Result<Option<Assertion>, Refused> {
        Ok(self.state.assertion_made_by(self.dispute, reply)?)
    }

    fn dissection(&self, hash: DissectionHash) -> Result<Arc<[Fingerprint]>, Refused> {
        Ok(self.state.dissection(self.dispute, hash)?)
    }

    fn find_dissection(&self, hash: DissectionHash) -> Result<Option<Arc<[Fingerprint]>>, Refused> {
        Ok(self.state.find_dissection(self.dispute, hash)?)
    }

    fn player(&self, id: PlayerId) -> Result<Option<Player>, Refused> {
        Ok(self.dispute.player(id)?)
    }

    fn next_backup(&self) -> Option<PlayerId> {
        self.dispute.backups.last().map(|backup| backup.id)
    }

    fn stance(&self, id: PlayerId, assertion: AssertionNo) -> Result<Option<Stance>, Refused> {
        Ok(self.dispute.stances.find(stance_key(id, assertion))?.copied())
    }

    fn next_stance(&self, id: PlayerId, from: AssertionNo) -> Result<Option<Stance>, Refused> {
        let Dispute { stances, assertions, payout, .. } = &*self.dispute;
        // Assertions beyond the first page have rows of their own, which go when their last backer does.
        if let Some(page) = stances.lone_page().filter(|_| payout.is_some())
            && assertions.lone_page().is_some()
        {
            let is_next =
                |it: &&Stance| it.debt.is_some() && it.player == id && it.assertion >= from;
            return Ok(page.iter().find(is_next).copied());
        }
        let next = stances.first_from(stance_key(id, from))?;
        Ok(next.filter(|stance| stance.player == id).copied())
    }

    fn add_assertion(&mut self, assertion: Assertion, dissection: Arc<[Fingerprint]>) {
        self.state.add_assertion(self.dispute, assertion, &dissection);
        let Some(Reply { to: parent, segment, .. }) = assertion.reply else { return };
        let answer = &self.dispute.answer;
        self.state.events.push(Event::Asserted {
            answer: answer.no,
            server: self.state.ledger[answer.server].key,
            assertion: AssertionView {
                no: assertion.no,
                parent,
                segment,
                side: assertion.side(),
                interval: assertion.span.interval,
                dissection,
            },
        });
    }

    fn put_assertion(&mut self, assertion: Assertion) {
        self.state.put_assertion(self.dispute, assertion);
    }

    fn put_player(&mut self, player: Player) {
        let before = self.dispute.players.len();
        self.dispute.players.put(player);
        let is_new = self.dispute.players.len() > before;
        let party = account(player.id);
        if is_new && self.dispute.backups.find(party).is_some_and(|it| it.id == player.id) {
            self.dispute.backups.remove(party);
            self.state.keep_informed(self.dispute, player.id);
        }
    }

    fn put_stance(&mut self, stance: Stance) {
        self.dispute.stances.put(stance);
        // Otherwise a defender's pending moves would be looked for on every page where it has ever had one.
        if stance.reply.is_some() && stance.player.side == Side::Server {
            self.dispute.stances.tighten(stance_key(stance.player, stance.assertion));
        }
    }

    fn defer(&mut self, task: Task) {
        let answer = self.dispute.answer.no;
        if matches!(task, Task::CallBackups { .. })
            && self.dispute.tree.contest().is_some_and(|contest| contest.lead.is_some())
        {
            self.dispute.backups.end_lead();
            self.state.events.push(Event::Called { answer });
        }
        if let Task::EachBacker { of, next: None, errand: Errand::Release(ending) } = task
            && let Some(contest) = self.dispute.tree.contest().filter(|it| it.claim == of)
            && contest.defenders > u32::from(contest.server.is_some())
        {
            self.state.keep_ending(self.dispute, of, ending);
        }
        self.dispute.tasks.push(&mut self.state.rows, answer, task);
    }

    fn owe(&mut self, player: &Player, at: &Assertion) -> Owed {
        let (settings, now) = (self.state.genesis.settings, self.state.head.now);
        let effort = self.effort(player, at);
        // Neither the lead's other debts nor its allowance count, since it could choose those.
        if self.is_lead(player.id) {
            let due_at = now.after(settings.response_window_ms).after(effort.total().ms());
            self.dispute.backups.pace_lead(now, Some(due_at));
        }
        let party = &mut self.state.ledger[account(player.id)];
        let is_volunteers_challenge =
            player.id.side == Side::Challenger && party.volunteer_bonds > Credits::ZERO;
        if is_volunteers_challenge && party.clock.is_past_horizon(&settings, now) {
            let alarm = party.postponed.next_turn(now, effort, party.clock.speed);
            return Owed { demand: None, alarm };
        }
        self.demand(player, at, effort)
    }

    fn is_late(&self, owed: Owed) -> bool {
        owed.demand.is_some_and(|(debt, _)| self.state.head.now > debt.deadline)
    }

    fn settle(&mut self, player: &mut Player, owed: Owed, how: Settlement) {
        let (settings, now) = (self.state.genesis.settings, self.state.head.now);
        // A volunteer's deadlines hold only half an allowance, and say nothing of its account's.
        let draws_on_account = player.id.side == Side::Challenger || self.is_server(player);
        if self.is_lead(player.id) && how == Settlement::Met {
            self.dispute.backups.pace_lead(now, None);
        }
        let Some((debt, _)) = owed.demand else { return };
        let clock = &mut self.state.ledger[account(player.id)].clock;
        match how {
            Settlement::Met if draws_on_account => clock.discharge(&settings, now, debt),
            Settlement::Missed if draws_on_account => {
                clock.allowance.spend(&settings, now, debt.deadline);
                clock.waive(debt);
            }
            Settlement::Met | Settlement::Missed | Settlement::Waived => clock.waive(debt),
        }
        if let (Settlement::Met, Risk::Defence(defence) | Risk::SeatDefence(defence)) =
            (how, &mut player.deposit)
        {
            clock.spend_on_answer(&settings, now, debt.deadline, &mut defence.allowance);
        }
    }

    fn burn_fee(&mut self, player: &Player) {
        let Risk::Challenge(challenge) = player.deposit else { return };
        let fee = self.dispute.deposit(challenge, player.fees_left).fee;
        self.dispute.fees_advanced += fee;
        self.state.ledger.charge_fee(account(player.id), fee);
    }

    fn game_ended(&mut self, player: &Player, winner: Option<PlayerId>) {
        match (player.standing, winner) {
            (Standing::Ended(Ending::Lost(by)), Some(winner)) => {
                self.state.dismiss(self.dispute, player, by, winner);
            }
            _ => self.state.release(self.dispute, player),
        }
    }

    fn answer_stands(&mut self) {
        self.state.clear(self.dispute);
    }

    fn answer_falls(&mut self, by: By) {
        self.state.defeat(self.dispute, by);
    }
}
