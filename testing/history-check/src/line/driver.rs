//! What the driver planned and did, and what it alone asked the replicas.

use serde::Deserialize;

use super::Name;
use crate::time::{LogTime, Micros};

#[derive(Deserialize)]
pub struct Run {
    pub version: u32,
    pub workload: Workload,
    pub genesis: Genesis,
    pub nodes_per_position: u32,
}

#[derive(Deserialize)]
pub struct Workload {
    pub max_cutoff_s: f64,
    pub backlog: u64,
    #[serde(default)]
    pub audit_share: f64,
}

#[derive(Deserialize)]
pub struct Genesis {
    pub settings: GameParams,
    pub terms: Economics,
}

#[derive(Deserialize)]
pub struct Economics {
    pub burn_percent: u8,
    pub collateral_multiple: u32,
    #[serde(default)]
    pub audit_wait_ms: LogTime,
}

#[derive(Clone, Copy, Deserialize)]
pub struct GameParams {
    pub arity: u8,
    pub challenge_window_ms: LogTime,
    pub response_window_ms: LogTime,
    pub allowance_ms: LogTime,
    pub max_tick_ms: LogTime,
    pub retention_ms: LogTime,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Server,
    Standby,
    Watcher,
    FalseChallenger,
    /// A false volunteer or a false seat.
    Accomplice,
    Gateway,
}

#[derive(Deserialize)]
pub struct Contest {
    pub id: Name,
    pub lie: Option<String>,
    pub watchers: Vec<Name>,
    /// The most that a volunteer earns by saving it.
    pub replay_price: u64,
    pub positions: u32,
    pub most_steps: u32,
}

#[derive(Deserialize)]
pub struct Fault {
    #[serde(rename = "do")]
    pub harm: String,
    pub on: Vec<String>,
    pub at_us: Micros,
    pub done_us: Micros,
}

/// A replica's own account of itself.
#[derive(Deserialize)]
pub struct Probe {
    pub replica: u8,
    pub returned_us: Micros,
    pub role: String,
    pub term: u64,
    pub log_time_ms: LogTime,
    pub largest_check_bytes: u32,
    pub measures: Measures,
}

/// What one process of a replica has measured of its checks, and of a control loop beside them.
#[derive(Deserialize)]
pub struct Measures {
    pub boot: String,
    pub metered_check_us: u64,
    pub disk_reads_in_checks: u64,
    pub checks_timed: u64,
    pub checks_slow: u64,
    pub check_time_us: u64,
    pub check_p9999_us: u64,
    pub controls_slow: u64,
    pub control_time_us: u64,
    /// Each is the index of an entry, and the place of a check in it.
    #[serde(default)]
    pub slow_checks: Vec<(u64, u64)>,
}

#[derive(Deserialize)]
pub struct Overview {
    pub at_us: Micros,
    pub log_time_ms: LogTime,
    pub claimed: u64,
    pub paid: u64,
    pub overturned: u64,
    pub open_games: u64,
    pub issued: u64,
    pub burned: u64,
    #[serde(default)]
    pub redeemed: u64,
}

/// A transfer, or with no `to` a redemption, that its sender was told had been made.
#[derive(Deserialize)]
pub struct Payment {
    pub from: Name,
    pub to: Option<Name>,
    pub credits: u64,
}

#[derive(Deserialize)]
pub struct Account {
    pub key: Name,
    pub balance: u64,
    pub escrowed: u64,
    pub stake: u64,
    pub locked: u64,
    pub total_issued: u64,
    #[serde(default)]
    pub unread_price: u64,
    /// The part of `locked` that its seats hold.
    #[serde(default)]
    pub seat_bonds: u64,
    /// The part of `locked` that is the price of final answers, and may yet be refunded.
    #[serde(default)]
    pub held_for_refunds: u64,
    #[serde(default)]
    pub seats_lost: u64,
}

impl Account {
    /// What it holds outside escrow, less what it was issued.
    pub fn gain(&self) -> i128 {
        let held: i128 = [self.balance, self.stake, self.locked].map(i128::from).iter().sum();
        held - i128::from(self.total_issued)
    }
}
