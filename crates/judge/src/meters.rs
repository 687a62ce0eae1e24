//! What a replica counts about itself, since it started.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Default)]
pub(crate) struct Meter(AtomicU64);

impl Meter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, level: u64) {
        self.0.store(level, Ordering::Relaxed);
    }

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
        #[derive(Default)]
        pub(crate) struct Meters {
            $(pub $name: Meter,)*
        }

        impl Meters {
            pub fn read(&self) -> Vec<Reading> {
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
    log_bytes, true, "Bytes of log applied";
    checkpoints, true, "Checkpoints written";
    snapshots_installed, true, "Snapshots taken over from a leader";
    connection_bytes, false, "What parties' connections are charged for holding";
    dispute_bytes, false, "The memory that disputes take";
    largest_check_bytes, false, "The largest act applied";
    slowest_check_us, false, "The most processor time that one act has taken, before the log or in the rules; unless checks are profiled, a long reading counts for what the same work took again, here or on most replicas";
    longest_reading_us, false, "The same by the thread's clock alone, which includes interrupts and stops of a virtual processor";
    profiled, false, "1 if checks are profiled, and otherwise 0";
    doubted_readings, true, "Readings so long that the same work was timed again";
}
