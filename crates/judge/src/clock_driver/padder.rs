//! Sends a party [padding](tollgate_wire::Padded) to echo, and tells the clock of all that it hears.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_wire::{End, Sign};

use crate::clock::presence::ConnectionMonitor;

/// Padding goes as often as pings may, but no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

/// The replica's end of a watched connection. One padding is on its way at a time, so a slow link gets fewer.
pub struct Padder {
    monitor: Arc<ConnectionMonitor>,
    sent_at: Option<Instant>,
    is_echoed: bool,
    has_complained: bool,
}

impl Padder {
    /// For the connection that `monitor` watches.
    pub fn new(monitor: Arc<ConnectionMonitor>) -> Self {
        Self { monitor, sent_at: None, is_echoed: true, has_complained: false }
    }
}

impl End for Padder {
    const IS_PARTY: bool = false;

    fn handle_bytes(&mut self) {
        self.monitor.handle_bytes();
    }

    fn handle_reset(&mut self) {
        self.monitor.handle_bytes();
    }

    fn handle_sign(&mut self, sign: Sign) {
        self.is_echoed |= matches!(sign, Sign::FirstPadding | Sign::Padding);
        if self.monitor.echoes_padding {
            self.monitor.handle_sign(sign);
        }
    }

    fn poll_sign(&mut self) -> Option<Sign> {
        self.monitor.echoes_padding.then_some(())?;
        // A party whose echo is lost still hears this replica, and would see no reason to try another.
        if !self.is_echoed && !self.has_complained && self.monitor.is_silent() {
            self.has_complained = true;
            return Some(Sign::Deaf);
        }
        // A heartbeat comes a little before a ping would, and takes the padding with it.
        let pause = (self.monitor.ping_period * 7 / 8).max(SHORTEST_PAUSE);
        if !self.is_echoed || self.sent_at.is_some_and(|at| at.elapsed() < pause) {
            return None;
        }
        self.is_echoed = false;
        self.has_complained = false;
        Some(self.sent_at.replace(Instant::now()).map_or(Sign::FirstPadding, |_| Sign::Padding))
    }
}
