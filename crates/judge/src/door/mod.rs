//! The parties' port: how much its connections may hold, and what each call is charged.

mod calls;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tollgate_listener::Listener;

pub(crate) use self::calls::serve_parties;
use crate::Replica;

/// Half of a replica's gibibyte: some 3,300 parties that each have a connection of their own.
pub(crate) const PARTIES_ROOM_BYTES: usize = 512 << 20;
const REPORT_PAUSE: Duration = Duration::from_millis(200);

/// Keeps `replica` told of what the connections hold.
fn report(listener: &Listener, replica: &Replica) {
    let held_bytes = listener.held_bytes();
    let machine = replica.machine.clone();
    replica.halt.spawn(async move {
        loop {
            machine.meters.connection_bytes.set(held_bytes() as u64);
            tokio::time::sleep(REPORT_PAUSE).await;
        }
    });
}
