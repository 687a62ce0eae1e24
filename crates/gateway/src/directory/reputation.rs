//! What one gateway has found out about one server, by probing it and by buying from it.

use std::time::Duration;

use tokio::time::Instant;

use crate::buyer::Service;

/// A server that wastes a purchase's time rests for this many times as long.
const REST_FACTOR: u32 = 8;
/// Even an order that ends at once is held to have wasted this much.
const LEAST_WASTE: Duration = Duration::from_millis(125);
/// A decline is held to have wasted no more. An honest server can take a while over one.
const MOST_DECLINE_WASTE: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(3600);
/// How many sales make up for one failure. Each failure that is not made up for doubles the next rest.
const SALES_PER_FAILURE: u32 = 8;
/// Enough doublings to reach the longest rest.
const MOST_DOUBLINGS: u32 = 12;
/// The pause between probes that go unanswered doubles from a second up to this.
const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub struct Reputation {
    pub in_flight: u32,
    /// Its sales, each of which counts for less with every later sale by any server.
    pub recent_sales: f64,
    /// Whether it has ever sold to this gateway.
    pub has_sold: bool,
    /// Whether it has sold since it last failed.
    pub is_proven: bool,
    /// Whether it has declined an order since it last sold.
    pub has_declined: bool,
    sales_owed: u32,
    failed_at: Option<Instant>,
    rests_until: Instant,
    contact: Contact,
    /// When it last sold, or answered a probe.
    pub heard_at: Instant,
    /// Whether it is being probed while it is still held to answer.
    pub is_checked_on: bool,
    /// When it last ceased to be held to answer.
    lost_at: Option<Instant>,
    /// How many probes in a row have gone unanswered.
    pub misses: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Contact {
    ProbeAt(Instant),
    Probing,
    Answers,
}

impl Reputation {
    pub fn new(now: Instant) -> Self {
        Self {
            in_flight: 0,
            recent_sales: 0.0,
            has_sold: false,
            is_proven: false,
            has_declined: false,
            sales_owed: 0,
            failed_at: None,
            rests_until: now,
            contact: Contact::ProbeAt(now),
            heard_at: now,
            is_checked_on: false,
            lost_at: None,
            misses: 0,
        }
    }

    /// Its orders in flight, for each that it has lately finished. By orders alone, a key that finishes
    /// none would be given as many as a busy honest server has.
    pub fn backlog(&self) -> f64 {
        f64::from(self.in_flight) / (1.0 + self.recent_sales)
    }

    pub fn answers(&self) -> bool {
        self.contact == Contact::Answers
    }

    pub fn is_resting(&self, now: Instant) -> bool {
        now < self.rests_until
    }

    /// Whether it must be kept while its offer is gone. A server could otherwise wipe its failures
    /// out by withdrawing its offer for a moment.
    pub fn is_worth_keeping(&self, now: Instant) -> bool {
        self.in_flight > 0 || (self.sales_owed > 0 && now < self.rests_until + LONGEST_REST)
    }

    pub fn wants_probe(&self, now: Instant) -> bool {
        matches!(self.contact, Contact::ProbeAt(at) if at <= now)
    }

    /// Holds it to be out of reach until it answers a probe.
    pub fn doubt_contact(&mut self, now: Instant) {
        if self.answers() {
            self.lost_at = Some(now);
        }
        if self.contact != Contact::Probing {
            self.contact = Contact::ProbeAt(now);
        }
    }

    pub fn start_probe(&mut self) {
        self.contact = Contact::Probing;
    }

    pub fn handle_probe(&mut self, has_answered: bool, now: Instant) {
        self.is_checked_on = false;
        if has_answered {
            self.heard_at = now;
            (self.contact, self.misses) = (Contact::Answers, 0);
        } else {
            let pause = Duration::from_secs(1 << self.misses.min(MOST_DOUBLINGS));
            self.contact = Contact::ProbeAt(now + pause.min(LONGEST_PROBE_PAUSE));
            self.misses += 1;
        }
    }

    pub fn handle_order(&mut self, service: Service, took: Duration, now: Instant) {
        self.in_flight -= 1;
        match service {
            Service::Sold => {
                (self.has_sold, self.is_proven, self.has_declined) = (true, true, false);
                self.recent_sales += 1.0;
                self.sales_owed = self.sales_owed.saturating_sub(1);
                self.handle_probe(true, now);
            }
            // One user can make an honest server decline as often as it likes. So a quick decline
            // costs a proven server next to nothing, and declines never add up.
            Service::Declined => {
                let least = if self.is_proven { Duration::ZERO } else { LEAST_WASTE };
                self.rest(took.clamp(least, MOST_DECLINE_WASTE), now);
                self.has_declined = true;
            }
            Service::Failed => self.fail(took, now),
            Service::Excused => {}
        }
    }

    fn fail(&mut self, took: Duration, now: Instant) {
        // One crash fails every order that was in flight, and counts once. Nor does an order count
        // that was sent to it, for want of a better server, while it was known to be away.
        let is_during_order = |at: Option<Instant>| at.is_some_and(|at| at + took > now);
        let was_in_reach = self.answers() || is_during_order(self.lost_at);
        if was_in_reach && !is_during_order(self.failed_at) {
            let doublings = self.sales_owed.div_ceil(SALES_PER_FAILURE);
            self.rest(took.max(LEAST_WASTE) * (1 << doublings), now);
            self.sales_owed =
                (self.sales_owed + SALES_PER_FAILURE).min(MOST_DOUBLINGS * SALES_PER_FAILURE);
            self.failed_at = Some(now);
            self.doubt_contact(now);
        }
        self.is_proven = false;
    }

    fn rest(&mut self, wasted: Duration, now: Instant) {
        self.rests_until = self.rests_until.max(now + (wasted * REST_FACTOR).min(LONGEST_REST));
    }
}
