//! The steps of each [`Task`].

use tollgate_protocol::{AssertionNo, By};

use crate::host::{Foul, Host, Settlement};
use crate::player::{PlayerId, Standing};
use crate::task::{Errand, Task};
use crate::tree::{Tree, demand, start_challenger};
use crate::verdicts::end_game;

impl Tree {
    /// Takes one step of a task, and defers what is left of it.
    pub fn perform<H: Host>(&mut self, host: &mut H, task: Task) -> Result<(), H::Error> {
        match task {
            Task::EachBacker { of, next, errand } => self.visit_backer(host, of, next, errand),
            Task::Wake { player, child } => self.wake(host, player, child),
            Task::Walk { player, walk } => self.visit_child(host, player, walk),
            Task::Settled { player, parent } => Self::count_settled(host, player, parent),
            Task::CallBackups { contest } => self.call_next_backup(host, contest),
            Task::Withdraw { player, from } => Self::withdraw(host, player, from),
        }
    }

    fn visit_backer<H: Host>(
        &mut self,
        host: &mut H,
        of: AssertionNo,
        next: Option<PlayerId>,
        errand: Errand,
    ) -> Result<(), H::Error> {
        let id = match next {
            Some(id) => id,
            None => host.assertion(of)?.last_backer,
        };
        let player = host.player(id)?.ok_or(Foul::OutOfTurn)?;
        let next = host.stance(id, of)?.and_then(|stance| stance.previous_backer);
        match errand {
            Errand::Demand(challenge) if self.is_in_play(&player) => {
                let challenge = host.assertion(challenge)?;
                if host.stance(id, challenge.no)?.is_none() {
                    demand(host, &player, &challenge);
                }
            }
            Errand::Refute(winner) if self.is_in_play(&player) => {
                self.lose(host, player, By::Step, winner);
            }
            Errand::Release(ending) if player.standing == Standing::Playing => {
                end_game(host, player, ending, None);
            }
            Errand::Demand(_) | Errand::Refute(_) | Errand::Release(_) => {}
        }
        if next.is_some() {
            host.defer(Task::EachBacker { of, next, errand });
        }
        Ok(())
    }

    fn call_next_backup<H: Host>(&self, host: &mut H, claim: AssertionNo) -> Result<(), H::Error> {
        let contest = self.contest.filter(|contest| contest.claim == claim);
        if let Some((contest, id)) = contest.zip(host.next_backup()) {
            let player = host.player(id)?.ok_or(Foul::OutOfTurn)?;
            start_challenger(host, contest, player)?;
            host.defer(Task::CallBackups { contest: claim });
        }
        Ok(())
    }

    fn withdraw<H: Host>(host: &mut H, id: PlayerId, from: AssertionNo) -> Result<(), H::Error> {
        let Some(mut stance) = host.next_stance(id, from)? else { return Ok(()) };
        let mut player = host.player(id)?.ok_or(Foul::OutOfTurn)?;
        let mut assertion = host.assertion(stance.assertion)?;

        if let Some(debt) = stance.debt.take() {
            host.settle(&mut player, debt, Settlement::Waived);
            host.put_stance(stance);
        }
        if assertion.side() == id.side {
            assertion.backers -= 1;
            host.put_assertion(assertion);
        }
        host.defer(Task::Withdraw { player: id, from: AssertionNo(assertion.no.0 + 1) });
        Ok(())
    }
}
