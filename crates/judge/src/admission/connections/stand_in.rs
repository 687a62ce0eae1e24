//! Log time waits for what the port has yet to read.
//!
//! Nobody can tell what is in bytes that are unread. So a **stand-in** waits for turns as a busy party does,
//! and another as a buyer does, and each turn pays for some log time. While one is owed too much, a
//! leader holds the clock, and a follower says that it is [behind](crate::clock::follower_lag). Every wait in those
//! lines ends, so a crowd can slow the clock by this, and cannot stop it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tollgate_listener::Owner;
use tollgate_protocol::Query;

use super::PartyPort;
use super::crowding::POLL;
use crate::consensus::reads::Asker;

/// The guaranteed rate takes a hundredth of a thread, and a turn is a millisecond.
const PARTYS_TURN_MS: i64 = 100;
/// A buyer needs only a few.
const BUYERS_TURN_MS: i64 = 400;
/// A leader whose disk hangs in somebody's read must not stop the others.
const LONGEST_READ: Duration = Duration::from_secs(2);

impl PartyPort {
    /// Stands in for owners of the kind of `owner`. It never ends.
    pub(super) async fn stand_in(self: Arc<Self>, owner: Owner) {
        let (replica, machine) = (&self.replica, &self.replica.machine);
        let (settings, port) = (&machine.genesis.settings, replica.pings.path_probe.backlog.port());
        let paid_ms = if owner.is_stranger() { BUYERS_TURN_MS } else { PARTYS_TURN_MS };
        let (mut owed_ms, mut counted, mut hold) = (0i64, (machine.now(), Instant::now()), None);
        loop {
            let mut turn = pin!(self.take_turn(owner, (-owed_ms).max(0) as u64));
            let mut is_over = false;
            while !is_over {
                is_over = timeout(POLL, &mut turn).await.is_ok();
                let (then, at) = std::mem::replace(&mut counted, (machine.now(), Instant::now()));
                let real_ms = at.elapsed().as_millis() as u64;
                // A replica that catches up with the log has kept nobody waiting by that.
                owed_ms += counted.0.since(then).min(real_ms + settings.max_tick_ms) as i64;
                if is_over {
                    owed_ms = owed_ms.clamp(0, settings.response_window_ms as i64) - paid_ms;
                }
                let is_behind = owed_ms > settings.tolerated_lag_ms() as i64;
                port.note(is_behind);
                machine.meters.door_held_clock_ms.add(hold.as_ref().map_or(0, |_| real_ms));
                // A leader's parties wait in no such line, and its ticks wait for a round as they do.
                hold = (is_behind && owner.is_stranger() && self.leads())
                    .then(|| hold.unwrap_or_else(|| replica.admission.proposer.stop_clock()));
                if owner.is_stranger() {
                    self.scheduler.await_holders(hold.is_some());
                }
            }
        }
    }

    async fn take_turn(&self, owner: Owner, after_ms: u64) {
        if after_ms > 0 {
            sleep(Duration::from_millis(after_ms)).await;
        }
        self.scheduler.stand_in(owner).await;
        // A read that is late at a follower goes to the leader too.
        if let (Owner::Holder(key), true) = (owner, self.leads()) {
            let read = self.replica.reads.ask_rules(Query::Overview, Asker::Holder(key));
            let _ = timeout(LONGEST_READ, read).await;
        }
    }

    fn leads(&self) -> bool {
        self.replica.leadership.borrow().leader == Some(self.replica.id)
    }
}
