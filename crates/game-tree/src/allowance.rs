//! The time that a party may be away, beyond what its moves and reports take.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{GameParams, LogTime};

/// The absence that can still be survived. It starts out whole. What one late move takes from it is
/// gone for the next, so stalling buys one allowance and not one a move.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Allowance {
    /// How much of it was missing at `spent_at`.
    spent_ms: u64,
    spent_at: LogTime,
}

impl Allowance {
    /// It grows back by one millisecond for every this many.
    pub const REFILL_RATIO: u64 = 100;

    /// What a volunteer or a standby starts with.
    pub fn half(params: &GameParams, now: LogTime) -> Self {
        Self { spent_ms: params.allowance_ms - params.standby_allowance_ms(), spent_at: now }
    }

    /// How much of it there is.
    pub fn left_ms(self, params: &GameParams, now: LogTime) -> u64 {
        assert!(self.spent_at <= now, "log time never goes back");
        let refilled_ms = now.since(self.spent_at) / Self::REFILL_RATIO;
        params.allowance_ms - self.spent_ms.saturating_sub(refilled_ms)
    }

    /// A move that was due at `deadline` is made, or has been missed.
    pub fn spend(&mut self, params: &GameParams, now: LogTime, deadline: LogTime) {
        let spare_ms = deadline.since(now);
        if spare_ms < self.left_ms(params, now) {
            *self = Self { spent_ms: params.allowance_ms - spare_ms, spent_at: now };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_with_exactly_the_allowance_to_spare_does_not_set_its_regrowth_back() {
        const RATIO: u64 = Allowance::REFILL_RATIO;
        let params = GameParams::default();
        let mut allowance = Allowance::default();
        allowance.spend(&params, LogTime(0), LogTime(7));
        allowance.spend(&params, LogTime(RATIO - 1), LogTime(RATIO - 1 + 7));
        assert_eq!(allowance.left_ms(&params, LogTime(RATIO)), 8);
    }
}
