//! The rules as the [`Host`] of a dispute's tree: its rows, its clocks and its money.

use std::sync::Arc;

use tollgate_game_tree::{
    Assertion, Ending, Errand, Foul, Host, PlayerId, Reply, Settlement, Standing, Task, Tree,
};
use tollgate_protocol::{
    AssertionNo, Bisection, By, DissectionHash, Event, Fingerprint, Refusal, Side,
};

use crate::disputes::dispute::Dispute;
use crate::disputes::players::{Owed, Player, Risk, Stance, account, stance_key};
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
}

impl Host for TreeHost<'_> {
    type Deposit = Risk;
    type Debt = Owed;
    type Error = Refused;

    fn bisection(&self) -> Bisection<'_> {
        self.state.bisection_of(&self.dispute.answer)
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
        let next = self.dispute.stances.first_from(stance_key(id, from))?;
        Ok(next.filter(|stance| stance.player == id).copied())
    }

    fn add_assertion(&mut self, assertion: Assertion, dissection: Arc<[Fingerprint]>) {
        self.state.add_assertion(self.dispute, assertion, &dissection);
        self.state.announce(&self.dispute.answer, &assertion, dissection);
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
        let effort = self.state.effort(&self.dispute.answer, self.bisection(), player, at);
        let followers = self.is_lead(player.id).then_some(&mut self.dispute.backups);
        self.state.owe(&self.dispute.answer, followers, player, at, effort)
    }

    fn is_late(&self, owed: Owed) -> bool {
        owed.demand.is_some_and(|(debt, _)| self.state.head.now > debt.deadline)
    }

    fn settle(&mut self, player: &mut Player, owed: Owed, how: Settlement) {
        let followers = self.is_lead(player.id).then_some(&mut self.dispute.backups);
        self.state.end_debt(&self.dispute.answer, followers, player, owed, how);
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
