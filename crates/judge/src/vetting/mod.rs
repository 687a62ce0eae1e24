//! What a follower makes sure of before Raft hears of a leader's entries.
//!
//! Raft believes whoever says that it leads. So each follower checks for itself that an append is
//! well formed, and that every act in it is its signer's. One that fails is refused before any of
//! it is stored. The log thus holds nothing that a replica cannot apply, now or after a restart.

use std::io;
use std::sync::Arc;

use futures::future::{Either, ready};
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use tollgate_protocol::Refusal;
use tollgate_rules::Entry;

use crate::host::{Cpu, Pool};
use crate::peer::refuse;
use crate::raft::{self, Types};
use crate::state::{Command, Machine};

/// No signed batch is shorter than this, so such entries are not worth another thread's time.
const UNSIGNED_BYTES: usize = 112;

type Append = AppendEntriesRequest<Types>;

#[derive(Clone)]
pub(crate) struct Vetting {
    machine: Arc<Machine>,
    cpu: Arc<dyn Cpu>,
}

impl Vetting {
    pub fn new(machine: Arc<Machine>, cpu: Arc<dyn Cpu>) -> Self {
        Self { machine, cpu }
    }

    /// Starts to make the checks that need no state, and gives back an append that passes them.
    pub fn check(&self, append: Append) -> impl Future<Output = io::Result<Append>> + use<> {
        let is_trivial = append.entries.len() <= 1
            && contents(&append).all(|commands| commands.len() < UNSIGNED_BYTES);
        let machine = self.machine.clone();
        let check = move || match check_order(&append).and_then(|()| check_acts(&machine, &append))
        {
            Ok(()) => Ok(append),
            Err(why) => Err(refuse(append.vote.leader_id.voted_for, &why)),
        };
        match is_trivial {
            true => Either::Left(ready(check())),
            false => {
                let checked = self.cpu.run(Pool::Entries, check);
                Either::Right(async { checked.await? })
            }
        }
    }
}

/// The commands of each entry.
fn contents(append: &Append) -> impl Iterator<Item = &[u8]> {
    append.entries.iter().map(|entry| match &entry.payload {
        EntryPayload::Normal(commands) => &commands.0[..],
        EntryPayload::Blank | EntryPayload::Membership(_) => &[],
    })
}

/// Raft takes all of this for granted, and stops or corrupts its log if it is not so.
fn check_order(append: &Append) -> Result<(), Refusal> {
    let ids = append.prev_log_id.iter().chain(append.entries.iter().map(|entry| &entry.log_id));
    let positions = Vec::from_iter(ids.copied().map(raft::position));
    let is_in_order = append.vote.committed
        && (append.prev_log_id.is_some() || append.entries.is_empty())
        && positions
            .is_sorted_by(|a, b| a.index.checked_add(1) == Some(b.index) && a.term <= b.term)
        && positions.last().is_none_or(|last| last.term <= append.vote.leader_id.term)
        && positions.last().is_none_or(|last| last.index < u64::MAX);
    is_in_order.then_some(()).ok_or_else(|| Refusal::malformed("its entries are out of order"))
}

fn check_acts(machine: &Machine, append: &Append) -> Result<(), Refusal> {
    for command in contents(append).flat_map(Command::all_in) {
        if let Command::Rules(acts @ Entry::Acts { .. }) = command? {
            machine.check_again(&acts)?;
        }
    }
    Ok(())
}
