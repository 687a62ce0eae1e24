//! What a check will read, fetched before it begins, so that no check waits for a disk.
//!
//! A check is an act, or one step of deferred work. It has two phases: *loading*, which reads rows and
//! changes nothing, and the check proper. Loading decides nothing either. If it leaves a row out, the
//! outcome is the same, and the [`Observer`] sees a read inside a check.

use tollgate_protocol::{Act, Interval, Refusal, Side};

use crate::court::Court;
use crate::dispute::Dispute;
use crate::ledger::AccountNo;
use crate::spot::{SpotNo, SpotState};
use crate::store::Store;
use crate::tick::Chore;

/// Is told of the phases of each check, in order to measure it.
pub trait Observer {
    /// The check begins, and will read no row that was not just loaded. This is not said of a check
    /// that needs no rows.
    fn loaded(&mut self);

    /// The check has ended, and loading for the next may begin.
    fn checked(&mut self);
}

/// Nobody is measuring.
impl Observer for () {
    fn loaded(&mut self) {}

    fn checked(&mut self) {}
}

impl<S: Store> Court<S> {
    /// Fetches what `act` needs of its dispute. It stops where the act would be refused.
    pub fn load_for(
        &self,
        dispute: &Dispute,
        signer: Option<AccountNo>,
        act: &Act,
    ) -> Result<(), Refusal> {
        let store = &self.store;
        match *act {
            Act::Challenge { .. } => {
                dispute.games.page_with(store, signer.ok_or(Refusal::OutOfTurn)?.0)?;
                dispute.spots.page_with(store, SpotNo::TOP.0)?;
            }
            Act::Dissect { interval, .. } => {
                let spot = dispute.locate(store, interval)?;
                if matches!(dispute[spot].state, SpotState::Dissected) {
                    self.roots(dispute, spot);
                    return Err(Refusal::Repeated);
                }
            }
            Act::Pick { segment, .. } => {
                let from = dispute.game(store, signer.ok_or(Refusal::OutOfTurn)?)?.spot;
                if let Some(to) = dispute[from].child(segment) {
                    dispute.spots.page_with(store, to.0)?;
                } else if matches!(dispute[from].state, SpotState::Dissected) {
                    self.roots(dispute, from);
                    dispute.spots.page_with(store, dispute.spots.len())?;
                }
            }
            Act::Prove { node, step, .. } => {
                dispute.locate(store, Interval::of_step(node, step))?;
            }
            Act::Contradict(_)
            | Act::Claim(_)
            | Act::Stake { .. }
            | Act::Unstake { .. }
            | Act::Declare { .. }
            | Act::Offer { .. }
            | Act::NameStandby { .. }
            | Act::Issue { .. }
            | Act::Register(_)
            | Act::Amend { .. } => {}
        }
        if dispute.is_small() {
            // Its chores are part of the act, and may be on any page.
            dispute.spots.fetch_all(store)?;
            dispute.games.fetch_all(store)?;
        }
        Ok(())
    }

    /// Fetches what `chore` needs.
    pub fn load_chore(&self, dispute: &Dispute, chore: Chore) -> Result<(), Refusal> {
        let store = &self.store;
        match chore {
            Chore::Unwind => dispute.load_unwinding(store)?,
            Chore::Tell(spot) => {
                dispute.game(store, dispute.spots.fetch(store, spot.0)?.queue.last)?;
            }
            Chore::Pay => {}
            Chore::Forfeit(Side::Server) => {
                if let Some(spot) = dispute.spots.first_due(store)?
                    && spot.lodged_by.is_some()
                {
                    self.roots(dispute, spot.no);
                }
            }
            Chore::Forfeit(Side::Challenger) => {
                if let Some(game) = dispute.games.first_due(store)? {
                    dispute.spots.fetch(store, game.spot.0)?;
                }
            }
        }
        Ok(())
    }
}
