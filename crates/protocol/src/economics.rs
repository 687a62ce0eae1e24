//! The amounts that the operator may change: fees, bonds and audits.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Credits, LONGEST_AUDIT_WAIT_MS, MILLION, MOST_SEATS, Refusal};

/// What claims and challenges cost. An answer keeps the terms of its claim, so a change applies only to later ones.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Economics {
    /// The stake, free or locked, that makes a party bonded. Only bonded parties offer, claim and
    /// challenge, and each is guaranteed a share of the judge. The fees of challenges that it has
    /// not lost go on counting as stake, until it next unstakes.
    pub min_stake: Credits,
    /// What a challenge stands to lose, on top of as much as its game's fees.
    pub bond: Credits,
    /// What a claim stands to lose, as a multiple of its price, on top of what covers the
    /// challengers' costs.
    pub collateral_multiple: u32,
    /// The price of replaying an answer, for each second that it takes at its model's floor speed.
    /// Every fee holds one replay, and no tariff may be below it.
    pub replay_per_work_s: Credits,
    /// The price of a server's time: burned for each millisecond that a challenger's demand takes at
    /// the server's declared speed.
    pub fee_per_work_ms: Credits,
    /// The share of a lost bond or collateral that nobody gets, so that losing to an accomplice is
    /// never free.
    pub burn_percent: u8,
    /// How long an offer is listed, unless its server posts it again.
    pub offer_lifetime_ms: u64,
    // Drawn audits are off in these defaults, and no reason is recorded; `operator init` sets 5%.
    // At that share, in a flood of 32 times a watcher's pace, all 28 drawn lies of 600 fell and the
    // cheater lost money. They cost a `7b-shape` server 2.4% of its takings (calculated). Turn them
    // on wherever the window is too short for volunteers to get through a flood. See
    // journal/decisions/audits.md and journal/decisions/auditors.md.
    /// How many answers in a million are drawn for an audit.
    pub audit_share_ppm: u32,
    // Open seats let watchers audit with no permit; that gain was not measured. They are off by
    // default because 63 accomplices in open seats passed 195 of 200 audited lies, and lost
    // nothing. Open them only among parties that you trust. See journal/bugs/bug-W16-open-seats.md.
    /// While a model has fewer seats than this, any bonded key that sells nothing may take one. Beyond
    /// that it takes a [permit](crate::Permit). To lower it puts nobody out. Open seats cost a
    /// cheater with many accounts nothing, and pass its lies, so by default there are none.
    pub seat_ration: u32,
    /// What a seat stands to lose on top of `bond`, in prices of its model's longest replay.
    pub seat_bond_replays: u32,
    /// How long an audit waits for a seat, if that is past its answer's window.
    pub audit_wait_ms: u64,
}

impl Default for Economics {
    fn default() -> Self {
        Self {
            min_stake: Credits(100_000),
            bond: Credits(1000),
            collateral_multiple: 100,
            replay_per_work_s: Credits(100),
            fee_per_work_ms: Credits(1),
            burn_percent: 50,
            offer_lifetime_ms: 3_600_000,
            audit_share_ppm: 0,
            seat_ration: 0,
            seat_bond_replays: 100,
            audit_wait_ms: LONGEST_AUDIT_WAIT_MS,
        }
    }
}

impl Economics {
    /// What drawn audits cost a server for each answer on average, if one of them costs `price`.
    pub fn expected_cost_of(&self, price: Credits) -> Credits {
        let millionths = u128::from(price.0) * u128::from(self.audit_share_ppm.min(MILLION));
        Credits(millionths.div_ceil(MILLION.into()) as u64)
    }

    /// Checks that a loser always burns something, a winner always gets something, and a server has
    /// time to renew its offer.
    pub fn check(&self) -> Result<(), Refusal> {
        if !(1..100).contains(&self.burn_percent) {
            return Err(Refusal::malformed("the burn must be from 1 to 99 percent"));
        }
        if self.offer_lifetime_ms < 1000 {
            return Err(Refusal::malformed("an offer must be listed for at least a second"));
        }
        if self.audit_share_ppm > MILLION {
            return Err(Refusal::malformed("the audit share must be from 0 to 1"));
        }
        if self.seat_ration > MOST_SEATS {
            return Err(Refusal::Malformed(format!("a model has at most {MOST_SEATS} seats")));
        }
        if self.audit_wait_ms > LONGEST_AUDIT_WAIT_MS {
            return Err(Refusal::malformed("an audit waits at most 7 days for a seat"));
        }
        Ok(())
    }
}
