//! What the operator decides.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, ClusterId, Economics, Lengths, PartyKey, Refusal, Signable, Signed, Speed, Work,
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
    /// The most segments in a dissection. Above 120 it is only a [limit](crate::Bisection::fitted_to).
    pub arity: u8,
    /// How long an answer can be challenged.
    pub challenge_window_ms: u64,
    /// The least time given for a move.
    pub response_window_ms: u64,
    /// The longest cut-off that a party survives: in all its challenges, or in any one contest over its answers.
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
            arity: Self::MAX_ARITY,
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
    /// The widest dissection that fits in a transaction. Under it, the judge [fits](crate::Bisection::fitted_to)
    /// each game to its answer.
    pub const MAX_ARITY: u8 = 250;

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
            return Err(Refusal::malformed("the arity must be from 2 to 250"));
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

    /// How long a volunteer or a standby may be away in all, in each contest: half of a server's allowance.
    pub fn standby_allowance_ms(&self) -> u64 {
        self.allowance_ms / 2
    }

    /// How long before a server's deadline volunteers are told that it is late, beside the time of a replay.
    /// One that is away for all of its allowance still has half a window in which to enrol.
    pub fn late_warning_ms(&self) -> u64 {
        self.standby_allowance_ms() + self.response_window_ms / 2
    }

    /// The log time that it takes to get a move of `bytes` to a judge that is overloaded, and so
    /// serves only the guaranteed rate: its part of a full batch of such moves.
    pub fn delivery(&self, bytes: usize) -> Work {
        let moves = (Batch::ROOM / Batch::room_for(bytes).min(Batch::ROOM)) as u64;
        let cost = Batch::SIGNATURE_COST + moves * Batch::cost_for(bytes);
        Work(self.service_time(cost).0.div_ceil(moves))
    }

    /// The log time in which a bonded party is sure to be read an answer's tokens, however slow the judge's disks
    /// are. With the usual tick, that is a thousand answers or two megabytes a second.
    pub fn read_time(&self, lengths: Lengths) -> Work {
        const ANSWERS_A_TICK: u64 = 40;
        const US_A_TOKEN: u64 = 2;
        let tokens: u64 =
            [lengths.prompt, lengths.steering, lengths.output].map(u64::from).iter().sum();
        Work((self.max_tick_ms.saturating_mul(1000) / ANSWERS_A_TICK).max(tokens * US_A_TOKEN))
    }

    /// The log time that a deadline allows for fetching an answer's tokens. It counts on half of the
    /// [guaranteed rate](Self::read_time), since a party also lists its moves and checks other answers.
    pub fn fetch_time(&self, lengths: Lengths) -> Work {
        Work(self.read_time(lengths).0.saturating_mul(2))
    }
}

impl Economics {
    /// With audits, finality waits for the answers that are drawn, so a flood cannot bury their lies
    /// and an hour is enough. Without, volunteers need time to get through a flood.
    pub fn usual_challenge_window_ms(&self) -> u64 {
        if self.audit_share_ppm > 0 { 3_600_000 } else { GameParams::default().challenge_window_ms }
    }
}
