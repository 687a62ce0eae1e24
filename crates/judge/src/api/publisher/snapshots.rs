//! When snapshots are made, and how they are sent.
//!
//! Replicas make their checkpoints at different entries. For three of them to sign one state, the
//! log needs an entry at which all hash their rows. That costs each a read of its whole state, so
//! the leader limits how often it happens.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{FutureExt, Stream, stream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{PartyKey, Snapshot, encode};
use tollgate_wire::{LogPart, Row};

use super::{PART_BYTES, Publisher};
use crate::consensus::peer::Peers;
use crate::consensus::raft::{Commands, Raft};
use crate::host::{Export, Pool};
use crate::state::{Command, withhold_rows};

/// How many snapshots may be sent at once. Each keeps the rows that it reads from being freed.
pub const DOWNLOADS: usize = 4;
/// How long a reader may keep the replica waiting in all.
const GRACE: Duration = Duration::from_secs(10);
/// Each part earns the reader this much more time. That asks for a mebibyte a second.
const TIME_PER_PART: Duration = Duration::from_millis(250);
/// How often a follower tells the leader that it has a reader waiting.
const ASKING_PAUSE: Duration = Duration::from_millis(500);
/// The least time between two snapshots.
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// The time between two snapshots is also at least this many times what the first took.
const PAUSE_FACTOR: u32 = 10;
/// In a storm, the checkpoint stops the rules while it saves every open dispute. So a snapshot waits for
/// calm, but only this long, or whoever kept disputes changing would keep every late mirror out.
const LONGEST_DELAY: Duration = Duration::from_secs(60);
/// A snapshot is made unasked after this much log, or as much as the state if that is more. So a
/// mirror can drop older entries, and hashing costs no more than a pass over the log.
const LEAST_LOG_BYTES: u64 = 128 << 20;
/// One is also made after this many entries, which are six hours of an idle log. A mirror indexes
/// each entry in memory.
const MOST_ENTRIES: u64 = 1 << 20;

impl Publisher {
    /// A follower has a reader waiting.
    pub fn want_snapshot(&self) {
        self.is_snapshot_wanted.store(true, Ordering::Relaxed);
    }

    /// Has snapshots made while this replica leads.
    pub async fn order_snapshots(self: Arc<Self>, raft: Raft) {
        let (mut heads, started_at) = (self.machine.heads(), self.machine.applied().index);
        let mut put_off_since = None;
        while heads.changed().await.is_ok() {
            let is_calm = self.machine.is_calm();
            let is_wanted = self.is_snapshot_wanted.swap(false, Ordering::Relaxed);
            let last = self.machine.hashes().borrow().snapshots.keys().next_back().copied();
            let is_old = self.machine.applied().index >= last.unwrap_or(started_at) + MOST_ENTRIES;
            let is_due = self.leads() && self.is_snapshot_due(is_wanted || is_old);
            put_off_since = put_off_since.or(is_due.then(Instant::now)).filter(|_| !is_calm);
            if is_due && put_off_since.is_none_or(|since| since.elapsed() >= LONGEST_DELAY) {
                put_off_since = None;
                let _ = raft.client_write(Commands::new(encode(&Command::HashState).into())).await;
            }
        }
    }

    fn is_snapshot_due(&self, is_wanted: bool) -> bool {
        let hashes = self.machine.hashes();
        let (last, is_hashing) = {
            let hashes = hashes.borrow();
            (hashes.last, hashes.snapshots.values().any(Option::is_none))
        };
        let has_rested = last.is_none_or(|last| {
            last.began_at.elapsed() >= LEAST_PAUSE.max(last.took * PAUSE_FACTOR)
        });
        let due_at_bytes =
            last.map_or(LEAST_LOG_BYTES, |it| it.log_bytes + it.state_bytes.max(LEAST_LOG_BYTES));
        let is_due = is_wanted || self.machine.meters.log_bytes.get() >= due_at_bytes;
        is_due && has_rested && !is_hashing
    }

    pub(super) fn snapshot(
        self: Arc<Self>,
        reader: Option<PartyKey>,
    ) -> impl Stream<Item = LogPart> {
        let (parts, mut received) = mpsc::channel(1);
        // It runs outside the call, so that it lets go of the rows even if the stream is never polled again.
        let place = (!self.leads()).then(|| {
            self.downloads.clone().add(async move {
                tokio::select! {
                    biased;
                    () = parts.closed() => {}
                    _ = self.halt.stopped() => {}
                    _ = self.send_snapshot(&parts, reader) => {}
                }
            })
        });
        stream::poll_fn(move |context| {
            let _until_dropped = &place;
            received.poll_recv(context)
        })
    }

    async fn send_snapshot(
        &self,
        parts: &mpsc::Sender<LogPart>,
        reader: Option<PartyKey>,
    ) -> Option<()> {
        let (head, mut export) = tokio::select! {
            biased;
            rows = self.machine.next_hashed_rows() => rows.ok()?,
            () = self.keep_waiting() => return None,
        };
        let mut time_left = GRACE;
        let mut part = LogPart::Start(head);
        loop {
            let offered_at = Instant::now();
            timeout(time_left, parts.send(part)).await.ok()?.ok()?;
            time_left = (time_left + TIME_PER_PART).saturating_sub(offered_at.elapsed()).min(GRACE);
            let gives_evidence = self.gives_evidence_to(reader).await?;
            let read = move || read_part(&mut export, gives_evidence).map(|rows| (export, rows));
            let rows;
            (export, rows) = self.in_turn(Pool::Disk, read).await?;
            if rows.is_empty() {
                break;
            }
            part = LogPart::Rows(rows);
        }
        drop(export);
        let rows = self.machine.hash_at(head.index).await.ok()?;
        timeout(GRACE, parts.send(self.sign(Snapshot { head, rows })).map(drop)).await.ok()
    }

    /// Keeps saying that a reader waits. Ends if this replica comes to lead.
    async fn keep_waiting(&self) {
        while !self.leads() {
            self.reader_waits.notify_one();
            sleep(ASKING_PAUSE).await;
        }
    }

    /// Asks the leader for a snapshot while readers wait here, at one pace however many come and go.
    pub async fn ask_for_snapshots(self: Arc<Self>) {
        let peers = Peers::new(self.host.network.clone());
        loop {
            self.reader_waits.notified().await;
            let leader = self.leadership.borrow().leader;
            if let Some(leader) = leader.filter(|&leader| leader != self.id) {
                let _ = peers.want_snapshot(leader).await;
            }
            sleep(ASKING_PAUSE).await;
        }
    }
}

fn read_part(export: &mut Export, gives_evidence: bool) -> io::Result<Vec<Row>> {
    let (mut rows, mut bytes) = (vec![], 0);
    while bytes < PART_BYTES
        && let Some(row) = export.rows.next().transpose()?
    {
        bytes += row.key.len() + row.value.len();
        rows.push(row);
    }
    if !gives_evidence {
        withhold_rows(&mut rows);
    }
    Ok(rows)
}
