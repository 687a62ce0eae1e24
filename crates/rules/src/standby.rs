//! Standbys: a second key that saves the answers of a server that is lost.
//!
//! The standby may *lodge* a dissection for any move that the server owes. That counts only when the
//! deadline has passed, in place of the forfeit. So whatever a standby says, it touches only answers
//! that the server had already lost.
//!
//! For the same reason the standby then *takes over* the answer: its later dissections there count at
//! once. An answer of a lost server waits out one deadline, and not one for each round.
//!
//! The missed move has spent the answer's allowance, and a standby with none could not even restart. So
//! the takeover gives the answer the [standby's allowance](Settings::standby_allowance_ms), once. Only
//! moves that are demanded afterwards draw on it. That is all that a cheater gains by a takeover: each
//! game has at most one move that was demanded before it and counts after it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Done, LogTime, PartyKey, Refusal, Root, SequenceNo, Settings};

use crate::clock::{Allowance, Clock};
use crate::court::Court;
use crate::dispute::Dispute;
use crate::ledger::AccountNo;
use crate::spot::{SpotNo, SpotState};

/// How far a standby has had a part in one answer's defence.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Cover {
    Unused,
    /// It has lodged a dissection, and none has counted.
    Lodged,
    /// The server has missed a deadline, and a lodged dissection has counted. Moves that are
    /// demanded afterwards have later numbers than this.
    TakenOver(SequenceNo),
}

impl Cover {
    pub fn is_taken_over(self) -> bool {
        matches!(self, Self::TakenOver(_))
    }

    /// Whether the move that was demanded under this number had an allowance which a takeover has
    /// since replaced. If it is late, that says nothing of the new one.
    pub fn has_superseded(self, demand: SequenceNo) -> bool {
        matches!(self, Self::TakenOver(takeover) if demand < takeover)
    }
}

impl Dispute {
    /// When a standby should start on a move that is demanded `now` of the server that has this `clock`.
    ///
    /// It waits for as much of the server's allowance as leaves it its own. It is then like a server that
    /// was cut off for so long, and is in time if it is as fast as the server. That must be the least allowance
    /// of any answer, since each one's deadlines take it that the schedule has been kept to within its own.
    pub fn standby_at(&self, settings: &Settings, now: LogTime, clock: &Clock) -> LogTime {
        if self.cover.is_taken_over() {
            return now;
        }
        let left_ms = clock.allowance.left_ms(settings, now);
        now.after(left_ms.saturating_sub(settings.standby_allowance_ms()))
    }
}

impl Court {
    /// It takes no stake, and holds at once in open games. What an earlier standby has lodged stays
    /// until the new one replaces it, since it can only take the place of a forfeit.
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

    /// Holds `roots` for the move that is demanded at `spot`. A standby lodges once for each move.
    pub fn lodge(
        &mut self,
        dispute: &mut Dispute,
        spot: SpotNo,
        standby: AccountNo,
        roots: &Arc<[Root]>,
    ) -> Result<Done, Refusal> {
        if dispute[spot].lodged_by == Some(standby) {
            return Err(Refusal::Repeated);
        }
        self.drop_lodged(dispute, spot);
        self.post(dispute, spot, roots.clone());
        dispute[spot].lodged_by = Some(standby);
        dispute.cover = Cover::Lodged;
        Ok(Done::Lodged)
    }

    /// Forgets the dissection that is lodged at `spot`, if there is one.
    pub fn drop_lodged(&mut self, dispute: &mut Dispute, spot: SpotNo) {
        if dispute[spot].lodged_by.is_some() {
            dispute[spot].lodged_by = None;
            self.discard(dispute, spot);
        }
    }

    /// The server has missed the deadline at `spot`, and what is lodged there counts.
    pub fn take_over(&mut self, dispute: &mut Dispute, spot: SpotNo) -> Result<(), Refusal> {
        let SpotState::Demanded(debt) = dispute[spot].state else {
            unreachable!("only a demand has a deadline");
        };
        let roots = self.roots(dispute, spot)?;
        self.ledger[dispute.answer.server].clock.waive(debt);
        dispute[spot].lodged_by = None;
        self.count_dissection(dispute, spot, debt, roots);
        if !dispute.cover.is_taken_over() {
            let settings = &self.genesis.settings;
            dispute.cover = Cover::TakenOver(dispute[spot].sequence);
            dispute.slack.allowance = Allowance::of_standby(settings, self.head.now);
        }
        Ok(())
    }
}
