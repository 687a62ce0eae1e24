//! Probes of the port at which parties connect.
//!
//! A port can fail in ways that it cannot see: the kernel drops what its queue has no room for, or the
//! process is out of files. And nobody can tell what is in bytes that are unread. So the replica uses
//! its own port as a party would, and reports how long that takes. Nothing that a caller sends pauses
//! the clock by itself. To do that, a crowd must really keep bonded parties waiting.
//!
//! These probes do not leave the machine. A fault further out shows in [presence](crate::clock::presence).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join4;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::driver::ClockDriver;
use super::follower_lag::Reader;
use super::port_trial::PortTrial;
use crate::clock::budgets::{CrowdRounds, SlotQueue};
use crate::clock::{PortId, Signal};

/// With the governor's own timeout, this is the most log time that a jammed port can cost.
const DIAL_PERIOD: Duration = Duration::from_millis(200);
/// A dial is given up, and tried again, about when a client's is.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// The log time that one turn to be read pays for. The guaranteed rate takes a hundredth of a thread,
/// and a turn is a millisecond.
const BONDED_TURN_MS: i64 = 100;
/// A buyer needs only a few turns.
const BUYER_TURN_MS: i64 = 400;

/// What the clock needs of a transport's port for parties.
pub trait PortProbes: Send + Sync + 'static {
    /// Connects to the port as a bonded party does, and says whether a heartbeat came back.
    fn dial_self(&self) -> impl Future<Output = bool> + Send;

    /// Waits for a turn to be read, as a busy `reader` does. Every such wait must end.
    fn wait_for_turn(&self, reader: Reader) -> impl Future<Output = ()> + Send;

    /// Says whether log time is waiting for buyers' turns, so that the port may favour them.
    fn favour_buyers(&self, are_awaited: bool);

    /// Who waits for a connection slot. A dial gets in even when the slots are full.
    fn slot_queue(&self) -> SlotQueue;
}

/// Keeps the governor told of `probes`. It never ends.
pub(crate) async fn watch_port(clock: Arc<ClockDriver>, probes: impl PortProbes) {
    let port = Port { id: clock.add_port(), clock, probes };
    let [bonded, buyers] = [Reader::Bonded, Reader::Buyer].map(|reader| port.time_reads(reader));
    join4(port.keep_dialling(), port.watch_slots(), bonded, buyers).await;
}

struct Port<P> {
    id: PortId,
    clock: Arc<ClockDriver>,
    probes: P,
}

impl<P: PortProbes> Port<P> {
    /// A follower dials only when it may be made leader. A leader serves all that followers do, and a
    /// client leaves a follower whose heartbeats are late.
    async fn keep_dialling(&self) {
        loop {
            self.clock.signal(Signal::SelfDial(self.id, true));
            while self.clock.path_probe.leads()
                && timeout(DIAL_TIMEOUT, self.probes.dial_self()).await != Ok(true)
            {
                sleep(REDIAL_PAUSE).await;
            }
            self.clock.signal(Signal::SelfDial(self.id, false));
            let due_at = Instant::now() + DIAL_PERIOD;
            let trial = &self.clock.path_probe.port_trial;
            if trial.is_asked_for() {
                let dial = timeout(PortTrial::TIMEOUT, self.probes.dial_self());
                trial.handle_result(dial.await == Ok(true));
            }
            sleep_until(due_at).await;
        }
    }

    async fn watch_slots(&self) {
        loop {
            sleep(CrowdRounds::POLL).await;
            let log_time = self.clock.machine.now();
            self.clock.signal(Signal::Slots(self.id, log_time, self.probes.slot_queue()));
        }
    }

    /// Keeps waiting for turns, each of which pays for some log time. The port is behind while too much
    /// is unpaid. Every wait ends, so a crowd can slow the clock by this but cannot stop it.
    async fn time_reads(&self, reader: Reader) {
        let ClockDriver { machine, path_probe, .. } = &*self.clock;
        let params = &machine.genesis.settings;
        let paid_ms = if reader == Reader::Buyer { BUYER_TURN_MS } else { BONDED_TURN_MS };
        let mut owed_ms = 0i64;
        let mut counted = (machine.now(), Instant::now());
        loop {
            let prepaid = Duration::from_millis((-owed_ms).max(0) as u64);
            let mut turn = pin!(async {
                if !prepaid.is_zero() {
                    sleep(prepaid).await;
                }
                self.probes.wait_for_turn(reader).await;
            });
            let mut is_over = false;
            while !is_over {
                is_over = timeout(CrowdRounds::POLL, &mut turn).await.is_ok();
                let (then, at) = std::mem::replace(&mut counted, (machine.now(), Instant::now()));
                // A replica that catches up with the log has kept nobody waiting by that.
                let most_ms = at.elapsed().as_millis() as u64 + params.max_tick_ms;
                owed_ms += counted.0.since(then).min(most_ms) as i64;
                if is_over {
                    owed_ms = owed_ms.clamp(0, params.response_window_ms as i64) - paid_ms;
                }
                let is_behind = owed_ms > params.tolerated_lag_ms() as i64;
                path_probe.lag.note_reads(self.id, reader, is_behind);
                let are_awaited = is_behind && path_probe.leads();
                if reader == Reader::Buyer {
                    self.clock.signal(Signal::BuyersUnread(self.id, are_awaited));
                    self.probes.favour_buyers(are_awaited);
                } else {
                    self.clock.signal(Signal::MovesUnread(self.id, are_awaited));
                }
            }
        }
    }
}
