//! How games end: by a step proof, by a missed deadline, or with their contest.

use tollgate_protocol::{AssertionNo, By, Side};

use crate::assertion::Assertion;
use crate::host::{Foul, Host, Settlement};
use crate::player::{Ending, Player, PlayerId, Standing};
use crate::task::{Errand, Task};
use crate::tree::Tree;

impl Tree {
    /// Decides the single step at assertion `no`. `reaches_end` checks a proof of that step, and says
    /// whether it leads to the span's end. The outcome is objective, so anyone may send the proof.
    ///
    /// The losing side's assertion is refuted: the step's own, or the one that it replies to.
    pub fn prove<H: Host>(
        &mut self,
        host: &mut H,
        no: AssertionNo,
        reaches_end: impl FnOnce(&H, &Assertion) -> Result<bool, H::Error>,
    ) -> Result<(), H::Error> {
        let mut step = self.current(host, no)?;
        let parent = step.parent().filter(|_| step.is_step()).ok_or(Foul::OutOfTurn)?;
        let mut parent = host.assertion(parent)?;
        if step.is_proven {
            return Err(Foul::Repeated.into());
        }
        if !step.is_live() || !parent.is_live() {
            return Err(Foul::Moot.into());
        }
        let server = self.contest.and_then(|contest| contest.server);
        let server = server.map(|id| host.player(id)).transpose()?.flatten();
        let step_wins = step.stands_if(reaches_end(host, &step)?);

        step.is_proven = true;
        let (winner, refuted) =
            if step_wins { (step.poster, &mut parent) } else { (parent.poster, &mut step) };
        refuted.is_refuted = true;
        let refuted = *refuted;
        host.put_assertion(step);
        host.put_assertion(parent);
        // While the server is in play, no other defender has moved.
        match server.filter(|_| refuted.side() == Side::Server) {
            Some(server) => self.lose(host, server, By::Step, winner),
            None => host.defer(Task::each_backer(refuted.no, Errand::Refute(winner))),
        }
        Ok(())
    }

    /// The deadline of a player's move at assertion `no` has passed. The player loses, unless the move
    /// is no longer needed. A host should first perform the tasks that it has, or it may hold a
    /// player to a move against opponents that are out.
    pub fn expire<H: Host>(
        &mut self,
        host: &mut H,
        id: PlayerId,
        no: AssertionNo,
    ) -> Result<(), H::Error> {
        let mut stance = host.stance(id, no)?.ok_or(Foul::OutOfTurn)?;
        let debt = stance.debt.take().filter(|&debt| host.is_late(debt)).ok_or(Foul::OutOfTurn)?;
        let mut player = host.player(id)?.ok_or(Foul::OutOfTurn)?;
        let at = host.assertion(no)?;
        let opponent = self.opponent_at(host, &player, &at)?;

        host.put_stance(stance);
        let Some(winner) = opponent else {
            host.settle(&mut player, debt, Settlement::Waived);
            self.note_settled(host, id, &at);
            return Ok(());
        };
        host.settle(&mut player, debt, Settlement::Missed);
        self.lose(host, player, By::Timeout, winner);
        Ok(())
    }

    /// Who wins if `player` misses its move `at` an assertion. With nobody, the move is not needed,
    /// and never will be.
    fn opponent_at<H: Host>(
        &self,
        host: &H,
        player: &Player<H::Deposit>,
        at: &Assertion,
    ) -> Result<Option<PlayerId>, H::Error> {
        let parent = host.assertion(at.parent().ok_or(Foul::OutOfTurn)?)?;
        let opponent = if at.side() == player.id.side { parent.poster } else { at.poster };
        let is_needed = self.is_in_play(player) && at.is_live() && parent.is_live();
        Ok(is_needed.then_some(opponent))
    }

    /// The answer has been overturned outside the game. Ends its contest, if it has one.
    pub fn abandon(&mut self, host: &mut impl Host, by: By) {
        self.has_fallen = true;
        if let Some(contest) = self.contest.take() {
            host.defer(Task::each_backer(contest.claim, Errand::Release(Ending::Excused)));
            host.defer(Task::each_backer(contest.challenge(), Errand::Release(Ending::Won(by))));
        }
    }

    /// Puts one player out. That shields nothing, since every other player keeps its own stances.
    pub(crate) fn lose<H: Host>(
        &mut self,
        host: &mut H,
        player: Player<H::Deposit>,
        by: By,
        winner: PlayerId,
    ) {
        let Some(mut contest) = self.contest else { return };
        end_game(host, player, Ending::Lost(by), Some(winner));
        let is_server = contest.server.take_if(|server| *server == player.id).is_some();
        match player.id.side {
            Side::Server => contest.defenders -= 1,
            Side::Challenger => contest.challengers -= 1,
        }
        self.contest = Some(contest);

        if contest.challengers == 0 {
            self.contest = None;
            host.defer(Task::each_backer(contest.claim, Errand::Release(Ending::Won(by))));
            host.answer_stands();
        } else if is_server && by == By::Step {
            self.fall(host, By::Step);
        } else if contest.defenders == 0 {
            // A volunteer's lost step proves nothing about the claim, since it may have been thrown.
            self.fall(host, By::Timeout);
        } else if is_server {
            host.defer(Task::each_backer(contest.claim, Errand::Demand(contest.challenge())));
            self.call_backups(host);
        } else if contest.lead == Some(player.id) {
            self.call_backups(host);
        }
    }

    fn fall(&mut self, host: &mut impl Host, by: By) {
        self.abandon(host, by);
        host.answer_falls(by);
    }
}

pub(crate) fn end_game<H: Host>(
    host: &mut H,
    player: Player<H::Deposit>,
    ending: Ending,
    winner: Option<PlayerId>,
) {
    let player = Player { standing: Standing::Ended(ending), ..player };
    host.put_player(player);
    host.defer(Task::Withdraw { player: player.id, from: player.contest });
    host.game_ended(&player, winner);
}
