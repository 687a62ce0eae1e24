//! Comparing this replica's hashes with its peers', to stop it if its state is wrong.
//!
//! The store finds damage to its own files. This finds whatever else may give one replica another
//! state: bad memory, a bug, or a wrong copy. A head covers every result so far and, in turn, each
//! page of the ledger. A hash of all the rows is compared whenever the log has one made.
//!
//! The digest of each checkpoint that all replicas make is compared too. The last one that a quorum
//! agrees on is the stable checkpoint, or [anchor](Anchor).

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};
use tollgate_protocol::Head;
use tollgate_wire::Backoff;

use crate::ReplicaId;
use crate::consensus::peer::{Made, Peers, QUORUM, Wanted, others};
use crate::halt::{Halt, Stopped};
use crate::host::{Anchor, Host, Pool};
use crate::recovery::undone_entries::{UndoneEntries, outvoted, superseded};
use crate::state::Machine;

/// How long peers are given to reach a head, and so how often they are asked.
const PERIOD: Duration = Duration::from_secs(1);
/// Peers are first asked for a checkpoint's digest sooner, since the log is not purged meanwhile.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// How many checkpoints an answer tells of.
const CHECKPOINTS_TOLD: usize = 32;

#[derive(Clone)]
pub(crate) struct HashCheck {
    pub id: ReplicaId,
    pub machine: Arc<Machine>,
    pub host: Host,
    pub halt: Halt,
}

impl HashCheck {
    /// What this replica has of the hashes that are `wanted`.
    pub fn answer(&self, wanted: Wanted) -> Made {
        let heads = self.machine.heads();
        let head = heads.borrow().from(wanted.head).next().map(|kept| kept.head);
        let made_at = |index| *self.machine.hashes().borrow().snapshots.get(&index)?;
        let anchoring = self.machine.anchoring();
        let anchoring = anchoring.borrow();
        let is_wanted = |it: &&Anchor| Some(it.position.index) <= wanted.checkpoint;
        let checkpoints = anchoring.candidates.iter().rev().filter(is_wanted);
        Made {
            checkpoints: checkpoints.take(CHECKPOINTS_TOLD).copied().collect(),
            head: head.filter(|head| head.number == wanted.head),
            rows: wanted.rows.and_then(made_at).map(|snapshot| snapshot.rows),
        }
    }

    /// Stops the replica, for good, once a quorum agrees on a hash that is not its own.
    pub async fn run(self, undone_entries: UndoneEntries) {
        let why = tokio::select! {
            biased;
            why = self.compare_hashes(&undone_entries) => why,
            Some(what) = self.compare_checkpoints() => Stopped::Deviant(what),
        };
        if let Stopped::Deviant(_) = why {
            // Without this mark it would be started again, and serve until the next comparison.
            let (state, words) = (self.host.state.clone(), why.to_string());
            let _ = self.host.cpu.run(Pool::Disk, move || state.condemn(&words)).await;
        }
        self.halt.stop(why);
    }

    /// Ends once this replica is outvoted on a hash. Entries that have been undone give other hashes
    /// too, and the operator must then not be told that the quorum may be wrong.
    async fn compare_hashes(&self, undone_entries: &UndoneEntries) -> Stopped {
        loop {
            let wanted = self.latest();
            let own = self.answer(wanted);
            sleep(PERIOD).await;
            let dispute = |theirs: Vec<Made>| {
                if let Some(head) = outvoted(own.head, theirs.iter().map(|it| it.head)) {
                    return Some(format!("its head at entry {}", head.index));
                }
                outvoted(own.rows, theirs.iter().map(|it| it.rows))?;
                Some(format!("the hash of its rows at entry {}", wanted.rows?))
            };
            if dispute(self.ask_peers(wanted).await).is_none() {
                continue;
            }
            let undone = undone_entries.reason_to_stop(self.machine.applied());
            let (theirs, undone) = join(self.ask_peers_of_this_epoch(wanted), undone).await;
            let undone = undone.or_else(|| superseded(own.head?, &theirs));
            if let Some(what) = dispute(theirs) {
                break undone.unwrap_or(Stopped::Deviant(what));
            }
        }
    }

    /// Ends once this replica is outvoted on a checkpoint's digest. Meanwhile it moves the anchor to each checkpoint that a quorum has.
    async fn compare_checkpoints(&self) -> Option<String> {
        let mut anchoring = self.machine.anchoring();
        let mut backoff = Backoff::new(FIRST_PAUSE, PERIOD);
        loop {
            anchoring.wait_for(|it| it.open().next().is_some()).await.ok()?;
            sleep(backoff.next_wait()).await;
            let open = Vec::from_iter(anchoring.borrow().open());
            let checkpoint = open.first().map(|it| it.position.index);
            let theirs = self.ask_peers(Wanted { head: 0, rows: None, checkpoint }).await;
            for own in open {
                let digests = theirs.iter().map(|made| {
                    made.checkpoints
                        .iter()
                        .find(|it| it.position == own.position)
                        .map(|it| it.digest)
                });
                if outvoted(Some(own.digest), digests.clone()).is_some() {
                    return Some(format!("the digest of its rows at entry {}", own.position.index));
                }
                if 1 + digests.filter(|&it| it == Some(own.digest)).count() >= QUORUM {
                    self.machine.move_anchor(own).await.ok()?;
                    backoff.reset();
                    break;
                }
            }
        }
    }

    /// Whether a snapshot whose last head is `head` may be installed.
    ///
    /// A quorum must have that head if any peer made another of the same entry. If none did, fewer
    /// will do: the replica that needs the snapshot may itself be the third of the quorum.
    pub async fn admit(
        &self,
        head: Head,
        patience: impl Fn(ReplicaId) -> Duration,
    ) -> io::Result<()> {
        let peers = Peers::new(self.host.network.clone());
        let wanted = Wanted { head: head.number, rows: None, checkpoint: None };
        let ask = |peer| timeout(patience(peer).max(PERIOD / 2), peers.hashes(peer, wanted));
        let theirs = join_all(others(self.id).map(ask)).await;
        let theirs = theirs.into_iter().filter_map(|it| it.ok()?.ok()?.head);
        let rivals = theirs.filter(|it| (it.term, it.index) == (head.term, head.index));
        let (same, other): (Vec<_>, Vec<_>) = rivals.partition(|it| *it == head);
        if same.len() >= QUORUM || other.is_empty() {
            return Ok(());
        }
        let why = format!(
            "refusing a snapshot, since no quorum bears out its head at entry {}; keep every \
             replica's disk, and see `tollgate operator hashes`",
            head.index
        );
        tracing::warn!("{why}");
        Err(io::Error::other(why))
    }

    fn latest(&self) -> Wanted {
        let head = self.machine.heads().borrow().latest();
        let hashes = self.machine.hashes();
        let last = hashes.borrow().snapshots.values().rev().flatten().next().copied();
        Wanted { head, rows: last.map(|snapshot| snapshot.head.index), checkpoint: None }
    }

    async fn ask_peers(&self, wanted: Wanted) -> Vec<Made> {
        let peers = Peers::new(self.host.network.clone());
        let answers = join_all(others(self.id).map(|peer| peers.hashes(peer, wanted))).await;
        answers.into_iter().flatten().collect()
    }

    /// Leaves out peers that have applied nothing of this replica's epoch or a later one. They may hold
    /// entries that the operator gave up, and other entries have since had the same numbers.
    async fn ask_peers_of_this_epoch(&self, wanted: Wanted) -> Vec<Made> {
        let (peers, epoch) =
            (Peers::new(self.host.network.clone()), self.machine.applied().epoch());
        let ask = async |peer| {
            peers.applied(peer).await.ok().filter(|applied| applied.epoch() >= epoch)?;
            peers.hashes(peer, wanted).await.ok()
        };
        join_all(others(self.id).map(ask)).await.into_iter().flatten().collect()
    }
}
