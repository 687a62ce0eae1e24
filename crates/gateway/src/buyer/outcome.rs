//! What the end of an order says of its server, and of whether to order again.

use std::time::Duration;

use tollgate_protocol::{AnswerId, BusyCause, Decline, Refusal};

use super::{Bought, Failure, Service, Unrecorded};

/// How long to wait for a server that has not said how long.
pub const PAUSE: Duration = Duration::from_millis(250);
/// A user who is capped for longer has left runs unpaid, and is not just waiting for its own sales to end.
const BRIEF_CAP_MS: u32 = 1000;

/// Which of two servers lied, when their tokens diverge, is for a watcher to find. The one that broke
/// off has been blamed for that already.
pub fn service(result: &Result<Bought, Failure>, has_streamed: bool) -> Service {
    match result {
        Ok(_) => Service::Sold,
        Err(
            Failure::JudgeAway
            | Failure::Unrecorded(_)
            | Failure::Spent { .. }
            | Failure::Diverged
            | Failure::Declined(Decline::Unfunded { .. }),
        ) => Service::Excused,
        Err(Failure::Declined(
            Decline::Busy { .. }
            | Decline::Capped { .. }
            | Decline::Expiring { .. }
            | Decline::Refused(Refusal::Expired)
            | Decline::TooLarge(_),
        )) if !has_streamed => Service::Declined,
        Err(_) => Service::Failed,
    }
}

/// Whether the server is only full with other orders, so that a place in the queue is worth having.
pub fn is_crowded(failure: &Failure) -> bool {
    matches!(
        failure,
        Failure::Declined(
            Decline::Busy { cause: BusyCause::Sales, .. }
                | Decline::Capped { retry_after_ms: 1..=BRIEF_CAP_MS }
        )
    )
}

/// Whether the order was not made because of another that is under way, whose end is worth waiting for.
pub fn awaits_other_purchase(failure: &Failure) -> bool {
    use Unrecorded::{LimitHeld, TooShort, UnderWay};
    matches!(failure, Failure::Unrecorded(LimitHeld | UnderWay(_) | TooShort(_)))
}

pub fn retry_after(failure: &Failure) -> Option<Duration> {
    match failure {
        // The next round signs a new order, at the present time and price of a replay.
        Failure::Unserved
        | Failure::Declined(Decline::Expiring { .. } | Decline::Refused(Refusal::Expired)) => {
            Some(PAUSE)
        }
        Failure::Declined(decline) => decline.retry_after().map(|wait| wait.max(PAUSE / 10)),
        _ => None,
    }
}

/// Which of several servers' failures to report: first those that waiting will cure.
pub fn rank(failure: &Failure) -> u8 {
    match failure {
        Failure::Declined(Decline::Capped { .. }) => 0,
        Failure::Declined(Decline::Busy { .. }) => 1,
        Failure::Declined(Decline::Unfunded { .. }) => 2,
        // It ends the purchase, so it counts only if every server says so.
        Failure::Declined(Decline::TooLarge(_)) => 5,
        Failure::Declined(_) => 3,
        _ => 4,
    }
}

/// The least pause of a purchase that has `waited` so long. At a fixed pace, the buyers who pile up in an overload
/// would keep the servers busy declining them. With equal pauses, they would come back in waves.
pub fn least_pause(id: AnswerId, waited: Duration) -> Duration {
    const LONGEST: Duration = Duration::from_secs(20);
    let draw = blake3::hash(&tollgate_protocol::encode(&(id, waited.as_millis()))).as_bytes()[0];
    (waited / 2).min(LONGEST) * (257 + u32::from(draw)) / 512
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buyers_who_arrive_together_do_not_come_back_in_waves() {
        let mut tries_by_second = [0; 240];
        for buyer in 0..2000_u32 {
            let id = AnswerId(blake3::hash(&buyer.to_le_bytes()).into());
            let mut waited = Duration::from_secs(1);
            while let Some(tries) = tries_by_second.get_mut(waited.as_secs() as usize) {
                *tries += 1;
                waited += least_pause(id, waited);
            }
        }
        assert!(tries_by_second[60..].iter().all(|tries| (65..270).contains(tries)));
    }
}
