//! A replica whose committed entries the judge has undone must not go on serving them.
//!
//! Within one history that follows only a false `vouch`, old disk images or a bug. Raft would not
//! notice: it takes all that it has committed to match any leader's log, and would put the new
//! history on top of the old. So whatever contradicts a committed entry is refused here. The replica
//! stops only if two peers' own logs confirm the contradiction, since one may be lying.
//!
//! After a restart Raft knows only that the checkpoint is committed. The log's own ticks show more.

use std::io;
use std::sync::Arc;

use futures::future::{join, join_all};
use openraft::async_runtime::WatchReceiver;
use tokio::sync::OnceCell;
use tollgate_protocol::{Head, TERMS_PER_EPOCH};
use tollgate_rules::Entry;

use crate::consensus::peer::{Made, Peers, QUORUM, Wanted, others};
use crate::consensus::raft::{self, Raft};
use crate::halt::{Halt, Stopped};
use crate::host::{LogDisk, Pool};
use crate::payloads::{DroppedEntries, Payloads};
use crate::state::{Command, Fate, Lineage, Machine};
use crate::{Host, Position, ReplicaId};

/// How many peers must contradict a committed entry for this replica to stop.
const WITNESSES: usize = 2;

#[derive(Clone)]
pub(crate) struct UndoneEntries {
    id: ReplicaId,
    raft: Raft,
    peers: Peers,
    machine: Arc<Machine>,
    dropped: DroppedEntries,
    host: Host,
    halt: Halt,
    /// See [`shown_committed`]. It is read when a later epoch first calls.
    shown: Arc<OnceCell<Position>>,
    /// The most that a leader's ticks add up to after an entry that has yet to be committed.
    in_flight_ms: u64,
}

impl UndoneEntries {
    pub fn new(
        id: ReplicaId,
        host: &Host,
        raft: Raft,
        payloads: &Payloads,
        in_flight_ms: u64,
        halt: &Halt,
    ) -> Self {
        let peers = Peers::new(host.network.clone());
        Self {
            id,
            raft,
            peers,
            machine: payloads.machine().clone(),
            dropped: payloads.dropped_entries.clone(),
            host: host.clone(),
            halt: halt.clone(),
            shown: Arc::default(),
            in_flight_ms,
        }
    }

    /// Fails if the leader of `term`, whose log has `entries`, lacks an entry that is committed here.
    pub async fn check(&self, term: u64, entries: &[Position]) -> io::Result<()> {
        let (current_term, committed) = self.term_and_committed(term).await?;
        // A deposed leader may well lack it, and Raft turns that one away.
        if term < current_term || !entries.iter().any(|&it| it.is_at_odds_with(committed)) {
            return Ok(());
        }
        self.stop_if_undone(committed).await?;
        Err(io::Error::other(lacks(committed)))
    }

    /// Fails if a snapshot at `last`, with this `lineage`, would take the place of the only record of committed
    /// entries that have been undone. Saves those that it drops and that may have been committed.
    pub async fn check_snapshot(
        &self,
        term: u64,
        last: Position,
        lineage: Lineage,
    ) -> io::Result<()> {
        self.check(term, &[last]).await?;
        let (current_term, committed) = self.term_and_committed(term).await?;
        // Peers have borne witness to its rows, and so to the lineage.
        if term >= current_term && lineage.fate(committed, last) == Fate::Undone {
            self.halt.stop(Stopped::Undone(lacks(committed)));
        } else if committed != Position::default() && committed.epoch() < last.epoch() {
            // Old images may have used a term again, which only hashes show.
            let (by_logs, by_heads) =
                join(self.reason_to_stop(committed), self.reason_from_heads()).await;
            if let Some(why) = by_logs.or(by_heads) {
                self.halt.stop(why);
            }
        }
        self.halt.check()?;
        let is_dropped = move |entry: Position| {
            let is_beyond = entry > last && !entry.is_at_odds_with(last);
            entry.epoch() < term / TERMS_PER_EPOCH
                && !is_beyond
                && lineage.fate(entry, last) != Fate::Kept
        };
        self.dropped.save_before_snapshot(committed.index + 1, is_dropped).await
    }

    /// The reason to stop, if a later epoch has replaced the last head here. Peers that send a snapshot
    /// may have purged the entries that would show it.
    async fn reason_from_heads(&self) -> Option<Stopped> {
        let own = {
            let heads = self.machine.heads();
            let heads = heads.borrow();
            heads.from(heads.latest()).next()?.head
        };
        let wanted = Wanted { head: own.number, rows: None, checkpoint: None };
        let answers = join_all(others(self.id).map(|peer| self.peers.hashes(peer, wanted))).await;
        superseded(own, &Vec::from_iter(answers.into_iter().flatten()))
    }

    /// Only the leader of a later epoch can lack a committed entry, so the log is read only for such a `term`.
    async fn term_and_committed(&self, term: u64) -> io::Result<(u64, Position)> {
        let last = self.host.log.state().last;
        if last != Position::default() && last.epoch() < term / TERMS_PER_EPOCH {
            let (log, machine) = (self.host.log.clone(), self.machine.clone());
            let in_flight_ms = self.in_flight_ms;
            let read = move || shown_committed(&*log, machine.applied(), in_flight_ms);
            let reading = async || self.halt.disk(self.host.cpu.run(Pool::Log, read).await?);
            self.shown.get_or_try_init(reading).await?;
        }
        let metrics = self.raft.metrics();
        let metrics = metrics.borrow_watched();
        let committed = metrics.local_committed.max(metrics.last_applied);
        let committed = committed.map(raft::position).max(self.shown.get().copied());
        Ok((metrics.current_term, committed.unwrap_or_default()))
    }

    async fn stop_if_undone(&self, committed: Position) -> io::Result<()> {
        if let Some(why) = self.reason_to_stop(committed).await {
            self.halt.stop(why);
        }
        self.halt.check()
    }

    /// The reason to stop, if enough peers rule out `committed`, by their logs or by their milestones.
    pub async fn reason_to_stop(&self, committed: Position) -> Option<Stopped> {
        let (by_logs, by_milestones) =
            join(self.reason_from_logs(committed), self.reason_from_milestones(committed)).await;
        by_logs.or(by_milestones)
    }

    /// A milestone is a hash of the log that is kept after its entries are purged. It depends on the log
    /// alone, so a replica whose state is wrong has the quorum's. Only
    /// peers of a later epoch count: those of an earlier one may be what the operator gave up.
    async fn reason_from_milestones(&self, committed: Position) -> Option<Stopped> {
        let answers = join_all(others(self.id).map(|peer| self.peers.milestones(peer))).await;
        let later = answers.iter().flatten().filter(|(last, _)| last.epoch() > committed.epoch());
        later.clone().nth(WITNESSES - 1)?;
        let machine = self.machine.clone();
        let reading = self.host.cpu.run(Pool::Log, move || machine.milestones_up_to(committed));
        let (own_last, own) = self.halt.disk(reading.await.ok()?).ok()?;
        let witnesses =
            later.filter(|(last, theirs)| own.have_parted(theirs, own_last.index.min(last.index)));
        (witnesses.count() >= WITNESSES).then(|| Stopped::Undone(lacks(committed)))
    }

    async fn reason_from_logs(&self, committed: Position) -> Option<Stopped> {
        let answers = join_all(others(self.id).map(|peer| self.peers.contradicts(peer, committed)));
        let witnesses = answers.await.into_iter().flatten().filter(|&it| it).count();
        (witnesses >= WITNESSES).then(|| Stopped::Undone(lacks(committed)))
    }

    /// Whether what is committed here rules out `entry`.
    pub async fn contradicts(&self, entry: Position) -> io::Result<bool> {
        let answer = self.raft.with_raft_state(move |state| {
            let committed = state.local_committed().copied();
            let in_its_place = state.log_ids.get(entry.index).filter(|&it| Some(it) <= committed);
            let known = [committed, in_its_place, state.log_ids.purged().copied()];
            known.into_iter().flatten().any(|it| raft::position(it).is_at_odds_with(entry))
        });
        Ok(answer.await.map_err(io::Error::other)? || self.machine.fate_of(entry) == Fate::Undone)
    }
}

/// The last entry of `log` that its leader must have seen committed, since it went on to tick for more
/// than can be `in_flight_ms`. If there is none after `applied`, it is that one.
fn shown_committed(
    log: &dyn LogDisk,
    applied: Position,
    in_flight_ms: u64,
) -> io::Result<Position> {
    let (mut term, mut ticked_ms) = (0, 0u64);
    for index in (applied.index + 1..=log.state().last.index).rev() {
        let Some(entry) = log.read(index..index + 1, usize::MAX)?.pop() else { break };
        if std::mem::replace(&mut term, entry.position.term) != entry.position.term {
            ticked_ms = 0;
        }
        let step_ms = Command::all_in(&entry.commands).find_map(|command| match command {
            Ok(Command::Rules(Entry::Tick { step_ms })) if step_ms > 0 => Some(step_ms),
            _ => None,
        });
        if step_ms.is_some() && ticked_ms > in_flight_ms {
            return Ok(entry.position);
        }
        ticked_ms = ticked_ms.saturating_add(step_ms.unwrap_or(0));
    }
    Ok(applied)
}

/// The reason to stop, if a quorum made the head with the number of `own` in a later epoch. Heads
/// outlast the entries that would rule out those of `own`.
pub(crate) fn superseded(own: Head, theirs: &[Made]) -> Option<Stopped> {
    let later = theirs.iter().map(|it| it.head.filter(|head| head.epoch() > own.epoch()));
    outvoted(Some(own), later)?;
    Some(Stopped::Undone(format!("a later epoch has replaced its head at entry {}", own.index)))
}

/// Gives `own` back if a quorum agrees on something else.
pub(crate) fn outvoted<T: PartialEq>(
    own: Option<T>,
    theirs: impl Iterator<Item = Option<T>>,
) -> Option<T> {
    let others = Vec::from_iter(theirs.flatten().filter(|it| Some(it) != own.as_ref()));
    own.filter(|_| others.iter().any(|a| others.iter().filter(|b| a == *b).count() >= QUORUM))
}

fn lacks(committed: Position) -> String {
    format!("the leader's log does not hold {committed}")
}
