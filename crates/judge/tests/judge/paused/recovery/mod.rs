//! Lost disks, old disks, and the operator's commands for them.
//!
//! Every test follows one account's balance. It is 100 when the judge has been founded, and each later
//! write gives it a round number, so a read shows which writes have survived. An *image* is an old copy of
//! a disk that cannot be told from the original.

mod founding;
mod histories;
mod restores;
mod rollbacks;
mod salvage;
mod stand_ins;
mod undone_entries;
mod vouch;

use tollgate_client::News;
use tollgate_judge::host::{LogDisk, StateDisk};
use tollgate_judge::{
    Disk, FoundingState, HistoryStart, OperatorError, OperatorRecord, Peers, Standing, Stopped,
    Vouch,
};
use tollgate_protocol::{ClusterId, Credits, Query, Topics};

use super::hosts::{A_WHILE, Hosts, Start, random_history_id};
use super::*;

const HOUR_S: u64 = 3600;
const NOON_S: u64 = 1_800_000_000;

impl Hosts {
    /// Has the first three acknowledge 5,000 while the other two are cut off.
    async fn split() -> (Self, [usize; 5]) {
        let (hosts, all) = Self::founded().await;
        hosts.connect(&all[..3]);
        hosts.connect(&all[3..]);
        assert!(hosts.issue(&all[..3], 5000).await);
        hosts.assert_balance(&all[..3], 5000).await;
        (hosts, all)
    }
}

fn issue(to: u32, total: u64) -> Transaction {
    Transaction::Issue { to: identity(to).key(), total: Credits(total) }
}
