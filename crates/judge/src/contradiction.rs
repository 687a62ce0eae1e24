//! A replica whose committed entries the judge has undone must not go on serving them.
//!
//! That follows only a command of the operator's that gives entries up, or a bug. Raft would not
//! notice: it takes all that it has committed to match any leader's log, and would put the new
//! history on top of the old. So whatever contradicts a committed entry is refused here. The replica
//! stops only if two peers' own logs bear the contradiction out, since one may be lying.

use std::io;
use std::sync::Arc;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;

use crate::halt::{Halt, Stopped};
use crate::peer::{Peers, others};
use crate::raft::{self, Raft};
use crate::state::Machine;
use crate::{Position, ReplicaId};

const WITNESSES: usize = 2;

#[derive(Clone)]
pub(crate) struct Contradictions {
    pub id: ReplicaId,
    pub raft: Raft,
    pub peers: Peers,
    pub machine: Arc<Machine>,
    pub halt: Halt,
}

impl Contradictions {
    /// Fails if the leader of `term`, whose log has `entries`, lacks an entry that is committed here.
    pub async fn check(&self, term: u64, entries: &[Position]) -> io::Result<()> {
        let (current_term, committed) = self.term_and_committed();
        // A deposed leader may well lack it, and Raft turns that one away.
        if term < current_term || !entries.iter().any(|&it| it.is_at_odds_with(committed)) {
            return Ok(());
        }
        self.stop_if_undone(committed).await?;
        Err(io::Error::other(lacks(committed)))
    }

    /// The same for a snapshot at `last`. One of a later epoch contradicts nothing by itself, and
    /// would take the place of the only record of what that epoch has undone.
    pub async fn check_snapshot(&self, term: u64, last: Position) -> io::Result<()> {
        self.check(term, &[last]).await?;
        let (_, committed) = self.term_and_committed();
        if committed != Position::default() && committed.epoch() < last.epoch() {
            self.stop_if_undone(committed).await?;
        }
        Ok(())
    }

    fn term_and_committed(&self) -> (u64, Position) {
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let committed = metrics.local_committed.max(metrics.last_applied);
        (metrics.current_term, committed.map(raft::position).unwrap_or_default())
    }

    async fn stop_if_undone(&self, committed: Position) -> io::Result<()> {
        let answers = join_all(others(self.id).map(|peer| self.peers.contradicts(peer, committed)));
        if answers.await.into_iter().flatten().filter(|&it| it).count() >= WITNESSES {
            self.halt.stop(Stopped::Undone(lacks(committed)));
        }
        self.halt.check()
    }

    /// Whether what is committed here rules out `entry`.
    pub async fn contradicts(&self, entry: Position) -> io::Result<bool> {
        let answer = self.raft.with_raft_state(move |state| {
            let committed = state.local_committed().copied();
            let in_its_place = state.log_ids.get(entry.index).filter(|&it| Some(it) <= committed);
            let known = [committed, in_its_place, state.log_ids.purged().copied()];
            known.into_iter().flatten().any(|it| raft::position(it).is_at_odds_with(entry))
        });
        Ok(answer.await.map_err(io::Error::other)? || self.machine.history().rules_out(entry))
    }
}

fn lacks(committed: Position) -> String {
    format!("the leader's log does not hold {committed}")
}
