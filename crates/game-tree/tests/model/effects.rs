//! What each action does, by way of the tree.

use tollgate_game_tree::{Entrant, Foul, PlayerId, Stance, Standing, Task};
use tollgate_protocol::{AnswerNo, AssertionNo, Dissection, Move, Side};

use crate::actions::Action;
use crate::promises::Promise;
use crate::scene::{FALSE, Role, SERVER, Scene, TRUE};
use crate::world::{Costs, Spare, World};

impl World {
    /// The state after `action`, unless the tree has refused it and was right to.
    pub fn after(&self, scene: &Scene, action: Action) -> Option<Self> {
        let mut next = self.clone();
        if next.apply(scene, action).is_err() && next.rows.broken.is_none() {
            return None;
        }
        if scene.racing_tasks == 0 || next.rows.fell_by.is_some() || next.rows.tasks.is_empty() {
            next.finish_deferred_work(scene);
        }
        next.pace_lead(scene, self);
        if next.player_of(1).is_none() {
            next.waited = 0;
        }
        next.check_promises(scene);
        next.set_key(scene);
        Some(next)
    }

    fn apply(&mut self, scene: &Scene, action: Action) -> Result<(), Foul> {
        match action {
            Action::Challenge { party, as_backup } => self.challenge(scene, party, as_backup),
            Action::Volunteer { party } => {
                let contest = self.tree.contest().ok_or(Foul::OutOfTurn)?;
                let volunteer = defender(party, contest.claim);
                self.call(scene, |tree, host| tree.volunteer(host, volunteer))?;
                self.rows.parties[party as usize].allowance = scene.allowance(party);
                Ok(())
            }
            Action::Reply { party, to, segment, lies } => {
                let id = self.player_of(party).ok_or(Foul::GameOver)?.id;
                let made = self.write_move(scene, party, AssertionNo(to), segment, lies);
                self.reply(scene, id, &made)
            }
            Action::Prove { at, reaches_end } => self.prove(scene, AssertionNo(at), reaches_end),
            Action::TimeOut { player, at } => self.time_out(scene, player, AssertionNo(at)),
            Action::CallBackups => self.call(scene, |tree, host| {
                tree.call_backups(host);
                Ok(())
            }),
            Action::Perform(task) => {
                self.perform(scene, task);
                Ok(())
            }
            Action::Tick => {
                self.tick(scene);
                Ok(())
            }
        }
    }

    fn challenge(&mut self, scene: &Scene, party: u32, as_backup: bool) -> Result<(), Foul> {
        let games = &mut self.rows.parties[party as usize].games;
        let id = PlayerId { party, side: Side::Challenger, serial: (*games).into() };
        *games += 1;
        // The challenge itself burns the first fee.
        let challenger =
            Entrant { id, fees: scene.reserve() - 1, deposit: Costs { moves: 0, fees: 1 } };
        match self.tree.contest() {
            None => {
                if scene.clocks.is_none_or(|clocks| clocks.restores_allowance) {
                    self.rows.parties[SERVER as usize].allowance = scene.allowance(SERVER);
                }
                let server = defender(SERVER, self.tree.next_assertion());
                self.call(scene, |tree, host| tree.open(host, scene.whole(), server, challenger))
            }
            Some(contest) if as_backup && self.tree.add_backup() => {
                self.rows.players.push(challenger.player(contest.claim, Standing::Backup));
                self.rows.players.sort_by_key(|player| player.id);
                Ok(())
            }
            Some(_) => self.call(scene, |tree, host| tree.challenge(host, challenger)),
        }
    }

    /// Parties with even numbers name a dissection if it is there.
    fn write_move(
        &self,
        scene: &Scene,
        party: u32,
        to: AssertionNo,
        segment: u8,
        lies: u8,
    ) -> Move {
        let cuts = self.cuts(scene, self.rows.assertion(to), segment);
        let fingerprint = |cut| if lies >> cut & 1 == 1 { FALSE } else { TRUE };
        let mut dissection = Dissection::Stated((0..cuts).map(fingerprint).collect());
        let hash = dissection.hash();
        let is_there = self.rows.assertions.iter().any(|it| it.dissection() == Some(hash));
        if is_there && party.is_multiple_of(2) {
            dissection = Dissection::Named(hash);
        }
        Move { answer: AnswerNo(0), reply_to: to, segment, dissection }
    }

    fn reply(&mut self, scene: &Scene, id: PlayerId, made: &Move) -> Result<(), Foul> {
        let stance = self.rows.stance(id, made.reply_to);
        let is_owed = stance.is_some_and(|it| self.is_needed(it) && it.debt >= Some(0));
        let fees_left = self.rows.player(id).ok_or(Foul::OutOfTurn)?.fees_left;
        let outcome = self.call(scene, |tree, host| tree.reply(host, id, made));
        let is_true = scene.role(id.party) != Role::Hostile;
        self.rows.expect(Promise::OwedMoveIsTaken, outcome.is_ok() || !(is_owed && is_true));
        let backed = outcome?;

        let is_demand = backed.ahead == 0 && !self.rows.assertion(backed.assertion).is_step();
        let is_of_server = id.side == Side::Challenger
            && self.tree.contest().is_some_and(|contest| contest.server.is_some());
        let player = self.rows.players.iter_mut().find(|it| it.id == id).ok_or(Foul::OutOfTurn)?;
        let has_paid = player.fees_left != fees_left;
        if scene.role(id.party) == Role::Honest {
            player.deposit.moves += 1;
            player.deposit.fees += u8::from(has_paid);
        }
        self.rows.expect(Promise::DemandIsPaidFor, has_paid || !(is_demand && is_of_server));
        let again = self.call(scene, |tree, host| tree.reply(host, id, made));
        self.rows.expect(Promise::RepeatIsRefused, again == Err(Foul::Repeated));
        Ok(())
    }

    fn prove(&mut self, scene: &Scene, at: AssertionNo, reaches_end: bool) -> Result<(), Foul> {
        let is_owed = self.rows.stances.iter().any(|it| it.assertion == at && self.is_needed(it));
        let prove = |world: &mut Self| {
            world.call(scene, |tree, host| tree.prove(host, at, |_, _| Ok(reaches_end)))
        };
        let outcome = prove(self);
        self.rows.expect(Promise::OwedMoveIsTaken, outcome.is_ok() || !is_owed);
        outcome?;
        let again = prove(self);
        self.rows.expect(Promise::RepeatIsRefused, again.is_err());
        Ok(())
    }

    fn time_out(&mut self, scene: &Scene, id: PlayerId, at: AssertionNo) -> Result<(), Foul> {
        let stance = self.rows.stances.iter_mut().find(|it| (it.player, it.assertion) == (id, at));
        stance.ok_or(Foul::OutOfTurn)?.debt = Some(-1);
        let step = self.rows.assertion(at);
        let theirs =
            if step.side() == id.side { step.parent().ok_or(Foul::OutOfTurn)? } else { at };
        // Backups back the challenge too, and until the tasks are done an opponent may only seem to be there.
        let is_awaited = self.in_play().any(|it| self.rows.backs(it.id, theirs))
            || step.depth == 1
            || !self.rows.tasks.is_empty();
        let standing = |world: &Self| world.rows.player(id).map(|player| player.standing);
        let before = standing(self);
        self.call(scene, |tree, host| tree.expire(host, id, at))?;
        let has_lost = standing(self) != before;
        self.rows.expect(Promise::LossIsToAnOpponent, is_awaited || !has_lost);
        Ok(())
    }

    fn perform(&mut self, scene: &Scene, task: Task) {
        let place = self.rows.tasks.iter().position(|&it| it == task).expect("it was deferred");
        self.rows.tasks.remove(place);
        self.call(scene, |tree, host| tree.perform(host, task)).expect("no task is refused");
    }

    /// Performs every task, and lets the debts that are no longer needed expire.
    fn finish_deferred_work(&mut self, scene: &Scene) {
        loop {
            let is_moot = |it: &&Stance<Spare>| it.debt.is_some() && !self.is_needed(it);
            if let Some(&task) = self.rows.tasks.last() {
                self.perform(scene, task);
            } else if let Some(&moot) = self.rows.stances.iter().find(is_moot) {
                self.time_out(scene, moot.player, moot.assertion).expect("the debt is there");
            } else {
                return;
            }
        }
    }

    fn tick(&mut self, scene: &Scene) {
        for party in self.honest_with_work(scene).collect::<Vec<_>>() {
            self.rows.parties[party as usize].may_be_away -= 1;
        }
        let debts = self.rows.stances.iter_mut().filter_map(|stance| stance.debt.as_mut());
        debts.chain(&mut self.lead_spare).for_each(|spare| *spare -= 1);
        self.waited += 1;
    }

    /// The lead has one window for each move before the backups are called, and no allowance. Once it
    /// has been slow, a move that comes before the call does not take that back.
    fn pace_lead(&mut self, scene: &Scene, before: &Self) {
        let owed = |world: &Self| {
            let lead = world.tree.contest()?.lead?;
            let mut stances = world.rows.stances.iter();
            Some(stances.find(|it| it.player == lead && it.debt.is_some())?.assertion)
        };
        let has_lead = self.tree.contest().is_some_and(|contest| contest.lead.is_some());
        let is_slow = has_lead && self.lead_spare.is_some_and(|spare| spare < 0);
        if !is_slow && (!has_lead || owed(self) != owed(before)) {
            self.lead_spare = owed(self).map(|_| scene.clocks.map_or(0, |clocks| clocks.window));
        }
    }
}

fn defender(party: u32, contest: AssertionNo) -> Entrant<Costs> {
    let id = PlayerId { party, side: Side::Server, serial: contest.0 };
    Entrant { id, fees: 0, deposit: Costs::default() }
}
