//! Standbys: a second key that saves the answers of a server that is lost.
//!
//! The standby may *lodge* a dissection for any move that the server owes. That counts only when the
//! deadline has passed, in place of the forfeit. So whatever a standby says, it touches only answers
//! that the server had already lost.
//!
//! For the same reason the standby then *takes over* the answer: its later dissections there count at
//! once. An answer of a lost server waits out one deadline, and not one for each round.
//!
//! A cheater gains nothing by a takeover. The missed move spends the answer's allowance just as a move
//! at the last moment does, and every later deadline is the server's own.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Done, LogTime, PartyKey, Refusal, Root, Settings};

use crate::clock::Clock;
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
    /// The server has missed a deadline, and a lodged dissection has counted.
    TakenOver,
}

impl Dispute {
    /// When a standby should start on a move that is demanded `now` of the server that has this `clock`.
    ///
    /// It is then like a server that was cut off for half of its allowance, so it is in time if it is
    /// as fast as the server. The other half is for its own cut-offs. That must be the least allowance
    /// of any answer, since each one's deadlines take it that the schedule has been kept to within its own.
    pub fn standby_at(&self, settings: &Settings, now: LogTime, clock: &Clock) -> LogTime {
        match self.cover {
            Cover::Unused | Cover::Lodged => now.after(clock.allowance.left_ms(settings, now) / 2),
            Cover::TakenOver => now,
        }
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
        dispute.cover = Cover::TakenOver;
        self.count_dissection(dispute, spot, debt, roots);
        Ok(())
    }
}
