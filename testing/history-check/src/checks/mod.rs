//! The checks, under the names by which `testing/promises.md` knows them.

mod audits;
mod clock;
mod deadlines;
mod durability;
mod feed;
mod games;
mod limits;
mod money;
mod overload;
mod status;

pub use self::limits::Readings;
pub use self::overload::PATIENCE_US;
use crate::evidence::Evidence;
use crate::finding::Finding;

type Check = fn(&Evidence, &mut Finding);

pub const ALL: [(&str, Check); 35] = [
    ("receipts-agree", durability::receipts_agree),
    ("claims-survive", durability::claims_survive),
    ("moves-survive", durability::moves_survive),
    ("once-only", durability::once_only),
    ("status-forward", status::forward),
    ("finality", status::finality),
    ("challenge-window", status::challenge_window),
    ("right-stands", games::right_stands),
    ("wrong-falls", games::wrong_falls),
    ("deadlines", deadlines::deadlines),
    ("allowance", deadlines::allowance),
    ("rounds", games::rounds),
    ("client-clocks", clock::client_clocks),
    ("log-order", clock::log_order),
    ("stalls", clock::stalls),
    ("one-leader", clock::one_leader),
    ("answered", overload::answered),
    ("refusals-hold", overload::refusals_hold),
    ("guaranteed-batch", overload::guaranteed_batch),
    ("check-size", limits::check_size),
    ("check-time", limits::check_time),
    ("check-disk", limits::check_disk),
    ("check-readings", limits::check_readings),
    ("feed", feed::gap_free),
    ("delivery", money::delivery),
    ("conservation", money::conservation),
    ("collateral", money::collateral),
    ("refunds", money::refunds),
    ("pays-once", money::pays_once),
    ("audit-share", audits::share),
    ("drawn-falls", audits::drawn_falls),
    ("audit-finality", audits::finality_waits),
    ("audit-seats", audits::seats),
    ("audit-pay", audits::pay),
    ("forced-audit", audits::forced),
];
