//! How the backers of an assertion come to owe a move at each of its children.
//!
//! A thousand volunteers that differ and 50,000 challengers make 50 million pairs. So when both sides are
//! crowds, a backer owes only its share of [`Host::most_pairs`] at a time, and one that makes no move costs
//! nothing more. Each backer is in one of three [states](Visit):
//!
//! - *Idle*: it has visited every child. A new child wakes all idle backers.
//! - *Walking*: a task takes it from the newest child back to the oldest that it has not visited. Children
//!   that come meanwhile are left for its next walk, so they cannot keep an older one waiting.
//! - *Paused*: it owes its share, and walks on when one of those debts is settled.

use tollgate_protocol::AssertionNo;

use crate::assertion::Assertion;
use crate::host::{Foul, Host};
use crate::player::{PlayerId, Stance, Visit, Walk};
use crate::task::Task;
use crate::tree::{Tree, demand, walk_or_idle};

impl Tree {
    /// Wakes one idle backer for a new child, and defers the others.
    pub(crate) fn wake<H: Host>(
        &self,
        host: &mut H,
        id: PlayerId,
        child: AssertionNo,
    ) -> Result<(), H::Error> {
        let parent = host.assertion(child)?.parent().ok_or(Foul::OutOfTurn)?;
        let backing = host.stance(id, parent)?.ok_or(Foul::OutOfTurn)?;
        self.visit_child(host, id, Walk::over(child, child))?;
        if let Visit::Idle { previous: Some(player) } = backing.visit {
            host.defer(Task::Wake { player, child });
        }
        Ok(())
    }

    /// Takes one step of a walk.
    pub(crate) fn visit_child<H: Host>(
        &self,
        host: &mut H,
        id: PlayerId,
        walk: Walk,
    ) -> Result<(), H::Error> {
        let Some(player) = host.player(id)?.filter(|player| self.is_in_play(player)) else {
            return Ok(());
        };
        let child = host.assertion(walk.next)?;
        let older = child.previous_sibling.filter(|&older| older >= walk.oldest);
        let rest = older.map(|next| Walk { next, visited: child.no, ..walk });
        if let Some(rest) = rest.filter(|_| !child.is_live()) {
            // Each walk halves a run of dead children, so a crowd does not pass each of them one by one.
            let visited = host.assertion(walk.visited)?;
            host.put_assertion(Assertion { previous_sibling: older, ..visited });
            host.defer(Task::Walk { player: id, walk: rest });
            return Ok(());
        }
        let mut parent = host.assertion(child.parent().ok_or(Foul::OutOfTurn)?)?;
        let mut backing = host.stance(id, parent.no)?.ok_or(Foul::OutOfTurn)?;

        if host.stance(id, child.no)?.is_none() && child.demands_a_move() {
            if backing.owed.saturating_mul(parent.backers) >= host.most_pairs() {
                host.put_stance(Stance { visit: Visit::Paused(walk), ..backing });
                return Ok(());
            }
            backing.owed += u32::from(self.counts_debts());
            demand(host, &player, &child);
        }
        backing.visit = Visit::Walking;
        if let Some(walk) = rest {
            host.defer(Task::Walk { player: id, walk });
        } else {
            backing.visit = walk_or_idle(host, id, &mut parent, AssertionNo(walk.newest.0 + 1));
            host.put_assertion(parent);
        }
        host.put_stance(backing);
        Ok(())
    }

    /// A player no longer owes a move at `at`.
    pub(crate) fn note_settled(&self, host: &mut impl Host, player: PlayerId, at: &Assertion) {
        if let Some(parent) = at.parent().filter(|_| self.counts_debts()) {
            host.defer(Task::Settled { player, parent });
        }
    }

    pub(crate) fn count_settled<H: Host>(
        host: &mut H,
        id: PlayerId,
        parent: AssertionNo,
    ) -> Result<(), H::Error> {
        let mut backing = host.stance(id, parent)?.ok_or(Foul::OutOfTurn)?;
        backing.owed = backing.owed.saturating_sub(1);
        if let Visit::Paused(walk) = backing.visit {
            backing.visit = Visit::Walking;
            host.defer(Task::Walk { player: id, walk });
        }
        host.put_stance(backing);
        Ok(())
    }

    /// Until the volunteers are called, one side is a single player, so there is nothing to bound.
    fn counts_debts(&self) -> bool {
        self.contest.is_some_and(|contest| contest.server.is_none())
    }
}
