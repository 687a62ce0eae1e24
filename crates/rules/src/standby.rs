//! Standbys: a second key that saves the answers of a server that is lost.
//!
//! The standby may *lodge* a dissection for any move that the server owes. That counts only when the
//! deadline has passed, in place of the forfeit. So whatever a standby says, it touches only answers
//! that the server had already lost.
//!
//! For the same reason the standby then *takes over* the answer: its later dissections there count at
//! once. An answer of a lost server waits out one deadline, and not one for each round.
//!
//! The missed move has spent the answer's allowance, and a standby with none could not even
//! restart. So the takeover gives the answer the [standby's
//! allowance](GameParams::standby_allowance_ms), once. Only moves that are demanded afterwards draw
//! on it. That is all that a cheater gains by a takeover: each game has at most one move that was
//! demanded before it and counts after it.
//!
//! A server that is late and comes back may leave an answer less than that. A move that is demanded then
//! has the difference as its [`Grace`]. If its deadline passes before the standby has lodged it, that takes over all
//! the same, and has the grace in which to make the move. What it uses of that comes out of its allowance,
//! so a cheater gains nothing more.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::Allowance;
use tollgate_protocol::{Effect, GameParams, LogTime, PartyKey, Refusal, Root, SequenceNo};

use crate::clock::{Clock, Debt};
use crate::dispute::Dispute;
use crate::ledger::AccountNo;
use crate::state::State;
use crate::subgame::{SubgameNo, SubgameState};

/// How far a standby has had a part in one answer's defence.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cover {
    Unused,
    /// It has lodged a dissection, and none has counted.
    Lodged,
    /// The server has missed a deadline, and a lodged dissection has counted or a grace has begun. Moves that are
    /// demanded afterwards have later numbers than this.
    TakenOver(SequenceNo),
}

/// What a move's deadline lacks of the standby's allowance, in milliseconds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Grace {
    None,
    Unused(u64),
    /// The server has missed the deadline, and this has been added to it.
    Added(u64),
}

impl Grace {
    pub fn unused_ms(self) -> u64 {
        if let Self::Unused(ms) = self { ms } else { 0 }
    }
}

impl Cover {
    pub fn is_taken_over(self) -> bool {
        matches!(self, Self::TakenOver(_))
    }

    /// Whether the move that was demanded under this number had an allowance which a takeover has
    /// since replaced. If it is late, that says nothing of the new one.
    fn has_superseded(self, demand: SequenceNo) -> bool {
        matches!(self, Self::TakenOver(takeover) if demand < takeover)
    }
}

impl Dispute {
    /// That of a move that is demanded `now`.
    pub fn grace(&self, settings: &GameParams, now: LogTime) -> Grace {
        let left_ms = self.slack.allowance.left_ms(settings, now);
        match settings.standby_allowance_ms().saturating_sub(left_ms) {
            ms @ 1.. if !self.cover.is_taken_over() => Grace::Unused(ms),
            _ => Grace::None,
        }
    }

    /// The deadline by which to tell how much of the answer's allowance the move at `subgame` has
    /// left, if it draws on it.
    pub fn spends_against(
        &self,
        settings: &GameParams,
        subgame: SubgameNo,
        deadline: LogTime,
    ) -> Option<LogTime> {
        match self[subgame].grace {
            Grace::Added(ms) => Some(deadline.after(settings.standby_allowance_ms() - ms)),
            Grace::None | Grace::Unused(_) => {
                (!self.cover.has_superseded(self[subgame].sequence)).then_some(deadline)
            }
        }
    }

    /// When a standby should start on a move that is demanded `now` of the server that has this `clock`.
    ///
    /// It waits for as much of the server's allowance as leaves it its own. It is then like a server that
    /// was cut off for so long, and is in time if it is as fast as the server. That must be the least allowance
    /// of any answer, since each one's deadlines take it that the schedule has been kept to within its own.
    pub fn standby_at(&self, settings: &GameParams, now: LogTime, clock: &Clock) -> LogTime {
        if self.cover.is_taken_over() {
            return now;
        }
        let left_ms = clock.allowance.left_ms(settings, now);
        now.after(left_ms.saturating_sub(settings.standby_allowance_ms()))
    }
}

impl State {
    /// It takes no stake, and holds at once in open games. What an earlier standby has lodged stays
    /// until the new one replaces it, since it can only take the place of a forfeit. It does not take that of a grace.
    pub fn name_standby(
        &mut self,
        signer: Option<AccountNo>,
        version: u64,
        standby: Option<PartyKey>,
    ) -> Result<(), Refusal> {
        let server = signer.ok_or(Refusal::NotBonded { min_stake: self.head.terms.min_stake })?;
        if version <= self.ledger[server].standby_version {
            return Err(Refusal::Repeated);
        }
        let account = &mut self.ledger[server];
        account.standby_version = version;
        account.standby = standby;
        Ok(())
    }

    /// Holds `roots` for the move that is demanded at `subgame`. A standby lodges once for each
    /// move.
    pub fn lodge(
        &mut self,
        dispute: &mut Dispute,
        subgame: SubgameNo,
        standby: AccountNo,
        roots: &Arc<[Root]>,
    ) -> Result<Effect, Refusal> {
        if dispute[subgame].lodged_by == Some(standby) {
            return Err(Refusal::Repeated);
        }
        self.drop_lodged(dispute, subgame);
        self.post(dispute, subgame, roots.clone());
        dispute[subgame].lodged_by = Some(standby);
        dispute.cover = Cover::Lodged;
        Ok(Effect::Lodged)
    }

    /// Forgets the dissection that is lodged at `subgame`, if there is one.
    pub fn drop_lodged(&mut self, dispute: &mut Dispute, subgame: SubgameNo) {
        if dispute[subgame].lodged_by.is_some() {
            dispute[subgame].lodged_by = None;
            self.discard(dispute, subgame);
        }
    }

    /// The server has missed the deadline at `subgame`, and what is lodged there counts.
    pub fn take_over(&mut self, dispute: &mut Dispute, subgame: SubgameNo) -> Result<(), Refusal> {
        let SubgameState::Demanded(debt) = dispute[subgame].state else {
            unreachable!("only a demand has a deadline");
        };
        let roots = self.roots(dispute, subgame)?;
        self.ledger[dispute.answer.server].clock.waive(debt);
        dispute[subgame].lodged_by = None;
        self.count_dissection(dispute, subgame, debt, roots);
        self.hand_to_standby(dispute, dispute[subgame].sequence);
        Ok(())
    }

    /// What would be added to the deadline at `subgame`, if that were missed now.
    pub fn grace_ms(&self, dispute: &Dispute, subgame: SubgameNo) -> u64 {
        let standby = self.ledger[dispute.answer.server].standby;
        let subgame = &dispute[subgame];
        let lodged_by = subgame.lodged_by.map(|it| self.ledger[it].key);
        if standby.is_some() && standby != lodged_by { subgame.grace.unused_ms() } else { 0 }
    }

    /// The server has missed the deadline at `subgame`. Gives the debt anew, if its standby has
    /// longer.
    pub fn add_grace(&mut self, dispute: &mut Dispute, subgame: SubgameNo) -> Option<Debt> {
        let (SubgameState::Demanded(debt), ms @ 1..) =
            (dispute[subgame].state, self.grace_ms(dispute, subgame))
        else {
            return None;
        };
        let debt = Debt { deadline: debt.deadline.after(ms), ..debt };
        dispute[subgame].state = SubgameState::Demanded(debt);
        dispute[subgame].grace = Grace::Added(ms);
        dispute.subgames.tighten(subgame.0);
        let sequence = self.next_sequence();
        self.hand_to_standby(dispute, sequence);
        Some(debt)
    }

    fn hand_to_standby(&self, dispute: &mut Dispute, sequence: SequenceNo) {
        if !dispute.cover.is_taken_over() {
            dispute.cover = Cover::TakenOver(sequence);
            dispute.slack.allowance = Allowance::of_standby(&self.genesis.settings, self.head.now);
        }
    }
}
