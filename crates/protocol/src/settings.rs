//! What the operator decides.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ClusterId, Credits, LONGEST_AUDIT_WAIT_MS, MILLION, MOST_SEATS, PartyKey, Refusal,
    Signable, Signed, Speed, Work,
};

/// How many replicas a cluster has. Any two can be lost.
pub const REPLICAS: usize = 5;

/// What all five replicas must agree on before the first entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The cluster's name in every signature.
    pub cluster: ClusterId,
    /// Issues credits, registers models and changes the terms.
    pub operator: PartyKey,
    /// Each replica's key, in the order of the cluster file. It signs receipts, heads and snapshots.
    pub replicas: [PartyKey; REPLICAS],
    /// The clocks and the arity.
    pub settings: GameParams,
    /// The terms in force until the operator changes them.
    pub terms: Economics,
}

impl Genesis {
    /// The place of the replica that has signed `signed`, if one has.
    pub fn replica_that_signed<T: Signable>(&self, signed: &Signed<T>) -> Option<usize> {
        let place = self.replicas.iter().position(|&key| key == signed.signer)?;
        signed.verify(self.cluster).is_ok().then_some(place)
    }
}

/// The clocks and the arity. They never change: windows then close in log order, and no game's
/// geometry shifts under its players.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct GameParams {
    /// The most segments in a dissection.
    pub arity: u8,
    /// How long an answer can be challenged.
    pub challenge_window_ms: u64,
    /// The least time given for a move.
    pub response_window_ms: u64,
    /// The longest cut-off that a party survives: in all its challenges, or on any one answer.
    pub allowance_ms: u64,
    /// The most that one tick adds to log time.
    pub max_tick_ms: u64,
    /// How long an answer's tokens can still be read once its window has closed and it is settled.
    pub retention_ms: u64,
    /// The most that a server's [load](crate::AccountView::load) may come to, in time at its declared
    /// speed. It bounds the computing in each of its deadlines, and refuses only claims.
    pub horizon_ms: u64,
}

impl Default for GameParams {
    fn default() -> Self {
        const HOUR_MS: u64 = 3_600_000;
        Self {
            arity: 32,
            challenge_window_ms: 7 * 24 * HOUR_MS,
            response_window_ms: 10_000,
            allowance_ms: 4 * HOUR_MS,
            max_tick_ms: 40,
            retention_ms: HOUR_MS,
            horizon_ms: Self::usual_horizon_ms(7 * 24 * HOUR_MS),
        }
    }
}

impl GameParams {
    /// The widest dissection that fits in a transaction.
    pub const MAX_ARITY: u8 = 120;

    /// A horizon that no load reaches. It is the largest number that TOML can hold.
    pub const NO_HORIZON_MS: u64 = i64::MAX as u64;

    /// The horizon under which a server that declares half of its speed can sell all the time.
    pub fn usual_horizon_ms(challenge_window_ms: u64) -> u64 {
        challenge_window_ms.saturating_mul(2).min(Self::NO_HORIZON_MS)
    }

    /// The most load at which a server of this speed has a claim taken.
    pub fn cap(&self, speed: Speed) -> Work {
        Work(self.horizon_ms.saturating_mul(1000).saturating_mul(speed.floors()))
    }

    /// The least speed whose [cap](Self::cap) holds `load`, or the highest if none does.
    pub fn least_speed(&self, load: Work) -> Speed {
        Speed::new(load.0.div_ceil(self.cap(Speed::FLOOR).0.max(1)))
    }

    /// How much log time may pass a replica by before parties should turn to another. Long windows
    /// could afford more, but a claim that is stuck on a paused follower waits this long.
    pub fn tolerated_lag_ms(&self) -> u64 {
        (self.response_window_ms / 5).min(600)
    }

    /// How long a party that waits for nothing may go without word from its replica.
    pub fn rest_ms(&self) -> u64 {
        (self.response_window_ms / 10).min(1000)
    }

    /// Checks that games can be played under these settings.
    pub fn check(&self) -> Result<(), Refusal> {
        if !(2..=Self::MAX_ARITY).contains(&self.arity) {
            return Err(Refusal::malformed("the arity must be from 2 to 120"));
        }
        let shortest_window_ms = self.challenge_window_ms.min(self.response_window_ms);
        if self.max_tick_ms == 0 || shortest_window_ms / 10 < self.max_tick_ms {
            return Err(Refusal::malformed("each window must last at least ten ticks"));
        }
        if self.horizon_ms / 10 < self.max_tick_ms {
            let least_ms = self.max_tick_ms * 10;
            return Err(Refusal::Malformed(format!("the horizon must be at least {least_ms} ms")));
        }
        Ok(())
    }

    /// The log time in which a bonded party is sure to be served a batch of this
    /// [cost](Batch::full_cost). No batch counts for less than a tick, so a sender that keeps two in
    /// flight gets its full rate.
    pub fn service_time(&self, cost: u64) -> Work {
        let tick_us = self.max_tick_ms.saturating_mul(1000);
        Work(tick_us.max(tick_us.saturating_mul(cost).div_ceil(Batch::GUARANTEED_COST)))
    }

    /// How long a standby may be away in all, on each answer: half of a server's allowance.
    pub fn standby_allowance_ms(&self) -> u64 {
        self.allowance_ms / 2
    }

    /// The log time that it takes to get a move of `bytes` to a judge that is overloaded, and so
    /// serves only the guaranteed rate: its part of a full batch of such moves.
    pub fn delivery(&self, bytes: usize) -> Work {
        let moves = (Batch::ROOM / Batch::room_for(bytes).min(Batch::ROOM)) as u64;
        let cost = Batch::SIGNATURE_COST + moves * Batch::cost_for(bytes);
        Work(self.service_time(cost).0.div_ceil(moves))
    }
}

/// What claims and challenges cost. Every amount is fixed when it is locked, so a change of terms
/// strands nothing.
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
    // journal/audits.md and journal/auditors.md.
    /// How many answers in a million are drawn for an audit.
    pub audit_share_ppm: u32,
    // Open seats let watchers audit with no permit; that gain was not measured. They are off by
    // default because 63 accomplices in open seats passed 195 of 200 audited lies, and lost
    // nothing. Open them only among parties that you trust. See journal/bug-W16-open-seats.md.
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
    /// With audits, finality waits for the answers that are drawn, so a flood cannot bury their lies
    /// and an hour is enough. Without, volunteers need time to get through a flood.
    pub fn usual_challenge_window_ms(&self) -> u64 {
        if self.audit_share_ppm > 0 { 3_600_000 } else { GameParams::default().challenge_window_ms }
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
