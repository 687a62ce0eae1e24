//! Holding this replica's hashes against its peers'.
//!
//! The store finds damage to its own files. This finds whatever else may give one replica another
//! state: bad memory, a bug, or a wrong copy. A head covers every result so far and, in turn, each
//! page of the ledger. A hash of all the rows is compared whenever the log has one made.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_protocol::Head;

use crate::ReplicaId;
use crate::halt::{Halt, Stopped};
use crate::host::{Host, Pool};
use crate::peer::{Made, Peers, QUORUM, Wanted, others};
use crate::state::Machine;

/// How long peers are given to reach a head, and so how often they are asked.
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Comparison {
    pub id: ReplicaId,
    pub machine: Arc<Machine>,
    pub host: Host,
    pub halt: Halt,
}

impl Comparison {
    /// What this replica has of the hashes that are `wanted`.
    pub fn answer(&self, wanted: Wanted) -> Made {
        let heads = self.machine.heads();
        let head = heads.borrow().from(wanted.head).next().map(|kept| kept.head);
        let made_at = |index| *self.machine.hashes().borrow().snapshots.get(&index)?;
        Made {
            head: head.filter(|head| head.number == wanted.head),
            rows: wanted.rows.and_then(made_at).map(|snapshot| snapshot.rows),
        }
    }

    /// Stops the replica, for good, once a quorum agrees on a hash that is not its own.
    pub async fn run(self) {
        let what = loop {
            let wanted = self.latest();
            let own = self.answer(wanted);
            sleep(PERIOD).await;
            let theirs = self.ask_peers(wanted).await;
            if let Some(head) = outvoted(own.head, theirs.iter().map(|it| it.head)) {
                break format!("its head at entry {}", head.index);
            }
            if let Some(index) = wanted.rows
                && outvoted(own.rows, theirs.iter().map(|it| it.rows)).is_some()
            {
                break format!("the hash of its rows at entry {index}");
            }
        };
        let why = Stopped::Deviant(what);
        // Or it would be started again, and serve until the next comparison.
        let (state, words) = (self.host.state.clone(), why.to_string());
        let _ = self.host.cpu.run(Pool::Disk, move || state.condemn(&words)).await;
        self.halt.stop(why);
    }

    /// Whether a snapshot whose last head is `head` may be installed.
    ///
    /// A quorum must have that head if any peer made another of the same entry. If none did, fewer
    /// will do: the replica that needs the snapshot may itself be the third of the quorum.
    pub async fn admit(&self, head: Head) -> io::Result<()> {
        let theirs = self.ask_peers(Wanted { head: head.number, rows: None }).await;
        let theirs = theirs.iter().filter_map(|it| it.head);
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
        Wanted { head, rows: last.map(|snapshot| snapshot.head.index) }
    }

    async fn ask_peers(&self, wanted: Wanted) -> Vec<Made> {
        let peers = Peers::new(self.host.network.clone());
        let answers = join_all(others(self.id).map(|peer| peers.hashes(peer, wanted))).await;
        answers.into_iter().flatten().collect()
    }
}

/// Gives `own` back if a quorum agrees on something else.
fn outvoted<T: PartialEq>(own: Option<T>, theirs: impl Iterator<Item = Option<T>>) -> Option<T> {
    let others = Vec::from_iter(theirs.flatten().filter(|it| Some(it) != own.as_ref()));
    own.filter(|_| others.iter().any(|a| others.iter().filter(|b| a == *b).count() >= QUORUM))
}
