//! Log time stands still while a bonded party could not get in.
//!
//! A port can fail in ways that it cannot see: the kernel drops what its queue has no room for, or
//! the process is out of files. So the leader keeps dialling its own port as a bonded party does,
//! and holds the clock whenever that takes too long. Nothing that a caller does holds the clock by
//! itself. To stop it, one must really keep bonded parties out.
//!
//! The probe does not leave the machine. A fault further out shows in
//! [presence](crate::clock::presence).
//!
//! Followers are not probed. The leader serves all that they do, and a client leaves a follower
//! whose heartbeats are late, which travel with its feeds and replies. One that is only [slow to
//! read](super::stand_in) says so.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_wire::{Pace, TicketKey};

use super::PartyPort;
use super::crowding::{Crowding, POLL};
use crate::clock::presence::{BEAT, OutageBudget, Turnout};

const PROBE_PAUSE: Duration = Duration::from_millis(200);
/// The clock runs for this long into a probe. With the pause, it is the most that a jam can cost.
const TIMEOUT: Duration = Duration::from_millis(300);
/// A probe gives up, and tries again, about when a client does.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);

impl PartyPort {
    /// Keeps dialling `address` whenever this replica leads.
    pub(super) async fn probe(self: Arc<Self>, address: SocketAddr) {
        let (replica, address) = (&self.replica, dialable(address).to_string());
        let cluster = self.directory.cluster();
        let key = TicketKey::of_party(&replica.identity, replica.identity.key());
        let dial = || async {
            let judge = cluster.dial_at(replica.id, &address, key.clone());
            judge.await.ok()?.heartbeats(Pace::Quick).next().await
        };
        let leads = || replica.leadership.borrow().leader == Some(replica.id);
        loop {
            let mut gets_in = pin!(async {
                while leads() && !matches!(timeout(DIAL_TIMEOUT, dial()).await, Ok(Some(_))) {
                    sleep(REDIAL_PAUSE).await;
                }
            });
            if timeout(TIMEOUT, &mut gets_in).await.is_err() {
                self.hold_clock_during(gets_in).await;
            }
            sleep(PROBE_PAUSE).await;
        }
    }

    /// A probe gets in even when the room or the seats are full, and so does not notice that.
    pub(super) async fn hold_clock_while_crowded(self: Arc<Self>) {
        let machine = &self.replica.machine;
        let mut crowding = Crowding::new(&machine.genesis.settings);
        let mut holds =
            || crowding.holds(machine.now(), self.room.parties_crowded_out(), &self.seats);
        loop {
            sleep(POLL).await;
            if holds() {
                self.hold_clock_during(async {
                    sleep(POLL).await;
                    while holds() {
                        #[cfg(test)]
                        self.count_crowded_poll();
                        sleep(POLL).await;
                    }
                })
                .await;
            }
        }
    }

    #[cfg(test)]
    fn count_crowded_poll(&self) {
        if self.replica.leader() == Some(self.replica.id) {
            let ms = POLL.as_millis() as u64;
            self.crowd_held_clock_ms.fetch_add(ms, std::sync::atomic::Ordering::Relaxed);
        }
    }

    /// Keeps track of which parties are heard. As leader, holds the clock while most have fallen silent.
    pub(super) async fn call_roll(self: Arc<Self>) {
        let (replica, machine) = (&self.replica, &self.replica.machine);
        let path_probe = &replica.pings.path_probe;
        let mut reserve = OutageBudget::new(&machine.genesis.settings);
        let (mut hold, mut beat_at) = (None, Instant::now());
        loop {
            // A follower's news is not left until the next beat.
            let _ = timeout_at(beat_at, path_probe.absences.notified()).await;
            if Instant::now() >= beat_at {
                beat_at = Instant::now() + BEAT;
                path_probe.handle_beat(|it| machine.hints.was_bonded(it));
                let held_ms = hold.as_ref().map_or(0, |_| BEAT.as_millis() as u64);
                machine.meters.absence_held_clock_ms.add(held_ms);
            }
            let leads = replica.leadership.borrow().leader == Some(replica.id);
            let holds =
                reserve.holds(if leads { path_probe.turnout() } else { Turnout::default() });
            hold = holds.then(|| hold.unwrap_or_else(|| replica.admission.proposer.stop_clock()));
        }
    }

    async fn hold_clock_during(&self, wait: impl Future<Output = ()>) {
        let (_hold, mut wait) = (self.replica.admission.proposer.stop_clock(), pin!(wait));
        while timeout(POLL, &mut wait).await.is_err() {
            if self.replica.leader() == Some(self.replica.id) {
                self.replica.machine.meters.door_held_clock_ms.add(POLL.as_millis() as u64);
            }
        }
    }
}

/// A socket that listens on every interface is reached by loopback.
fn dialable(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        let is_v4 = address.is_ipv4();
        address.set_ip(if is_v4 { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    address
}
