//! What must hold. The host checks some as the tree calls it, and the rest are checked on each state.

use tollgate_game_tree::{Assertion, Player, Stance, Standing};
use tollgate_protocol::Side;

use crate::scene::{Role, SERVER, Scene};
use crate::world::{Costs, Spare, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// If the server keeps its deadlines, or makes no false move while one honest volunteer keeps its own.
    RightAnswerStands,
    /// No contest that an honest challenger has entered ends in any other way.
    LieFalls,
    HonestNeverLoses,
    /// A party that makes only true moves may time out, but neither it nor its answer loses by a step.
    TruthIsNeverRefuted,
    /// A true move that is owed can be made, and is taken until its deadline.
    OwedMoveIsTaken,
    LateMoveIsRefused,
    /// No game that has ended changes, and the answer falls once.
    VerdictIsKept,
    /// A party times out only on a move that an opponent in play is waiting for.
    LossIsToAnOpponent,
    /// An honest party burns no more than it has set aside.
    ReserveCoversFees,
    /// Each new move that a challenger demands of the server has burned a fee.
    DemandIsPaidFor,
    /// An honest party makes at most one game's moves for each opponent.
    MovesAreBounded,
    /// A backer owes no more moves at once than the limit on pairs allows, besides one against the server.
    PairsAreBounded,
    RoundsAreBounded,
    DelayIsBounded,
    /// Every move that is due has a clock or waits behind one, and an open contest always has one. So it ends.
    ClockIsRunning,
    MoveIsOwedOnce,
    DefendersNeverProve,
    /// No challenger is made to answer a volunteer while the server is in play.
    VolunteersWait,
    DeadStaysDead,
    /// When a contest is over, every game in it ends and every debt is settled.
    AllAreReleased,
    RefusalChangesNothing,
    /// A move that is sent twice counts once.
    RepeatIsRefused,
    ReadsComeFirst,
    WorkIsBounded,
}

impl World {
    pub fn check_promises(&mut self, scene: &Scene) {
        let is_settled = self.rows.tasks.is_empty();
        let is_open = self.tree.contest().is_some();
        // A step is picked by the last move but one, and the claim and the challenge are no moves.
        let is_shallow = |assertion: &Assertion| assertion.depth <= scene.move_bound();
        let kept = [
            (Promise::RoundsAreBounded, self.rows.assertions.iter().all(is_shallow)),
            (Promise::DelayIsBounded, self.waited <= scene.delay_bound()),
            (Promise::MovesAreBounded, self.in_play().all(|it| self.has_few_moves(scene, it))),
            (Promise::PairsAreBounded, self.pairs_are_bounded(scene)),
            (Promise::VolunteersWait, self.volunteers_wait()),
            (Promise::ClockIsRunning, !is_settled || !is_open || self.clocks_are_running()),
            (Promise::AllAreReleased, !is_settled || self.all_are_released()),
        ];
        for (promise, is_kept) in kept {
            self.rows.expect(promise, is_kept);
        }
    }

    fn has_few_moves(&self, scene: &Scene, player: &Player<Costs>) -> bool {
        let is_opponent =
            |it: &&Player<Costs>| it.contest == player.contest && it.id.side != player.id.side;
        let opponents = self.rows.players.iter().filter(is_opponent).count() as u8;
        scene.role(player.id.party) != Role::Honest
            || player.deposit.moves <= opponents * scene.reserve()
    }

    fn pairs_are_bounded(&self, scene: &Scene) -> bool {
        self.rows.stances.iter().filter(|it| it.player.party != SERVER).all(|backing| {
            let debts = self.debts_under(backing).filter(|at| at.poster.party != SERVER);
            debts.count() <= scene.most_pairs as usize
        })
    }

    /// The children of a backer's assertion at which it owes a move.
    fn debts_under(&self, backing: &Stance<Spare>) -> impl Iterator<Item = &Assertion> {
        let stances = self.rows.stances.iter();
        let debts = stances.filter(|it| it.player == backing.player && it.debt.is_some());
        let owed_at = debts.map(|it| self.rows.assertion(it.assertion));
        owed_at.filter(|at| at.parent() == Some(backing.assertion))
    }

    fn volunteers_wait(&self) -> bool {
        let Some(contest) = self.tree.contest().filter(|it| it.server.is_some()) else {
            return true;
        };
        let assertions = &self.rows.assertions[contest.claim.0 as usize..];
        assertions.iter().all(|it| it.side() == Side::Challenger || it.poster.party == SERVER)
    }

    fn clocks_are_running(&self) -> bool {
        self.rows.stances.iter().any(|stance| self.is_needed(stance))
            && self.in_play().all(|player| self.owes_all_that_is_due(player))
    }

    fn owes_all_that_is_due(&self, player: &Player<Costs>) -> bool {
        let contest = self.tree.contest().expect("the player is in play");
        let id = player.id;
        if player.standing == Standing::Backup {
            return contest.lead.is_some_and(|lead| self.in_play().any(|it| it.id == lead))
                && contest.server.is_some();
        }
        if id.side == Side::Server && contest.server.is_some_and(|server| server != id) {
            return true;
        }
        self.rows.assertions.iter().filter(|it| it.is_live()).all(|assertion| {
            let Some(parent) = assertion.parent() else { return true };
            let is_due = match assertion.is_proven_by_its_backers() {
                true => self.rows.backs(id, assertion.no) && self.rows.assertion(parent).is_live(),
                false => self.rows.backs(id, parent),
            };
            let stance = self.rows.stance(id, assertion.no);
            let backing = self.rows.stance(id, parent).filter(|it| it.is_paused());
            let waits = backing.is_some_and(|it| self.debts_under(it).next().is_some());
            !is_due || waits || stance.is_some_and(|it| it.debt.is_some() || it.reply.is_some())
        })
    }

    fn all_are_released(&self) -> bool {
        let mut out = self.rows.players.iter().filter(|player| !self.tree.is_in_play(player));
        out.all(|player| {
            let mut stances = self.rows.stances.iter().filter(|it| it.player == player.id);
            matches!(player.standing, Standing::Ended(_)) && stances.all(|it| it.debt.is_none())
        })
    }
}
