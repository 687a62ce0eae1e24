//! What a replica counts about itself, since it started.

mod histogram;
mod pace;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

pub use self::histogram::Histogram;

/// The index of an entry, and the place of a check among that entry's. It is the same on every
/// replica, so it tells a check that is slow wherever it runs from a stop of one machine.
pub type CheckId = (u64, u64);

/// One counter or level.
#[derive(Default)]
pub struct Meter(AtomicU64);

impl Meter {
    /// Adds to a counter.
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    /// The present value.
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    /// Sets a level.
    pub fn set(&self, level: u64) {
        self.0.store(level, Ordering::Relaxed);
    }

    /// Sets a level, unless it is higher already.
    pub fn raise(&self, to: u64) {
        self.0.fetch_max(to, Ordering::Relaxed);
    }
}

/// One meter's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// What it is called in `/v1/status`, and after a prefix in `/metrics`.
    pub name: &'static str,
    /// What it measures.
    pub help: &'static str,
    /// Whether it is a running total, as opposed to a level.
    pub is_total: bool,
    /// Its value.
    pub value: u64,
}

macro_rules! meters {
    ($($name:ident, $is_total:literal, $help:literal;)*) => {
        /// Every counter and level of one replica. A field's name is its metric's name.
        #[derive(Default)]
        pub struct Metrics {
            $(#[doc = $help] pub $name: Meter,)*
            /// The clock's readings of checks.
            pub checks: Histogram,
            /// The clock's readings of the control loop.
            pub control: Histogram,
            /// Tells the control loop whether the judge has time to spare.
            pub pace: pace::Pace,
            /// The latest checks in the log that read over 1 ms.
            pub slow_checks: Mutex<VecDeque<CheckId>>,
        }

        impl Metrics {
            fn read_plain(&self) -> Vec<Reading> {
                vec![$(Reading {
                    name: stringify!($name),
                    help: $help,
                    is_total: $is_total,
                    value: self.$name.0.load(Ordering::Relaxed),
                }),*]
            }
        }
    };
}

meters! {
    batches, true, "Batches that parties have sent to this replica";
    moot_acts, true, "Acts that came too late to matter, and were answered without the log";
    acts, true, "Acts applied";
    refused_entries, true, "Entries that this replica proposed as it was losing the lead";
    log_bytes, true, "Bytes of log applied";
    checkpoints, true, "Checkpoints written";
    snapshots_installed, true, "Snapshots taken over from a leader";
    payload_flushes, true, "Flushes of new payloads";
    pushed_bytes, true, "Bytes of payloads that this replica has had for each of its peers";
    payloads_fetched, true, "Payloads that this replica has had to ask a peer for";
    payloads_refilled, true, "Answers whose missing or damaged payloads it has replaced";
    payloads_lost, false, "Live answers whose payloads no replica has";
    payload_disk_bytes, false, "Disk taken by payloads";
    disk_bytes, false, "Disk taken by the state, the log and the payloads together";
    sent_bytes, true, "Bytes that this process has sent to peers and parties";
    disk_free_bytes, false, "Room that is left on the data directory's disk";
    claims_paused, false, "Whether new claims must wait, because too few replicas have room for them";
    peer_round_trip_us, false, "The quickest recent round trip to the farthest peer that this replica has pinged";
    connections, true, "Connections accepted at the parties' port";
    handshakes, true, "TLS handshakes finished there";
    strangers_refused, true, "Connections without a stake that found the line for a handshake full, or lost their place in it";
    parties_refused, true, "Bonded parties' connections that were refused because the same party had others waiting for a handshake";
    connections_evicted, true, "Connections that were closed because their port had no memory left";
    parties_crowded_out, true, "Bonded parties' connections that were closed because there were too many parties";
    parties_told_to_wait, true, "Bonded parties' connections that were refused because every seat was taken";
    seats_taken, false, "Connections that bonded parties have open";
    connection_bytes, false, "What parties' connections are charged for holding";
    models_without_auditor, false, "Models that have no seat for audits, though audits are drawn or wait";
    finality_delay_ms, false, "How far the slowest model's frontier is behind its windows. Payments wait so long for seats' reports";
    open_games, false, "Games that have not ended";
    audits_waiting, false, "Audits that have no auditor";
    audit_seats_lost, false, "Seats that auditors have ever forfeited, by a lost game or a missed audit";
    answers_unaudited, false, "Answers that have ever waited in vain for an auditor";
    dispute_bytes, false, "The memory that disputes take";
    largest_check_bytes, false, "The largest act applied";
    metered_check_us, false, "The dearest check by the work meter";
    disk_reads_in_checks, true, "Rows that a check read from the disk because they had not been loaded; any is a bug";
    rows_loaded, true, "Rows that were asked of the disk, or of its caches, before a check";
    longest_load_us, false, "The longest that a check was held up by that";
}

/// The figures of one histogram, whose names begin with `one` or `many` and whose texts end in `what`.
/// Its time is given as a level, since only levels are published in seconds.
macro_rules! clock_readings {
    ($histogram:expr, $one:literal, $many:literal, $what:literal) => {{
        let summary = $histogram.summary();
        [
            (concat!($many, "_timed"), true, concat!("Readings of ", $what), summary.count),
            (concat!($many, "_slow"), true, concat!("Readings over 1 ms of ", $what), summary.slow),
            (
                concat!($one, "_time_us"),
                false,
                concat!("Processor time in ", $what),
                summary.total_us,
            ),
            (concat!($one, "_p50_us"), false, concat!("Median of ", $what), summary.p50_us),
            (concat!($one, "_p9999_us"), false, concat!("p99.99 of ", $what), summary.p9999_us),
            (concat!($one, "_max_us"), false, concat!("Longest of ", $what), summary.max_us),
        ]
        .map(|(name, is_total, help, value)| Reading { name, help, is_total, value })
    }};
}

impl Metrics {
    /// The present value of each.
    pub fn read(&self) -> Vec<Reading> {
        let mut readings = self.read_plain();
        readings.extend(clock_readings!(self.checks, "check", "checks", "checks"));
        readings.extend(clock_readings!(self.control, "control", "controls", "the control loop"));
        readings
    }
}
