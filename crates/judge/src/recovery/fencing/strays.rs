//! A *stray*: one disk with entries of a later epoch than that in which the judge works.
//!
//! A restore numbers its epoch by the hosts' clocks, so a disk from before it may have a higher one.
//! That disk's roster would outrank every living process, and its log would outrank theirs.
//!
//! An entry of an epoch is proposed only after three replicas have voted in that epoch. They follow no
//! earlier leader from then on. So while such a leader has a quorum, the entry is of another history.
//! The judge takes nothing from that disk, and the disk's replica stops once a quorum has said so.
//!
//! Two such disks are heeded. They look just like the judge, as three old disks would find it.

use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_protocol::TERMS_PER_EPOCH;
use tollgate_wire::REPLICAS;

use super::Roster;
use crate::ReplicaId;
use crate::consensus::peer::QUORUM;
use crate::consensus::raft::Leadership;
use crate::halt::Stopped;

pub(super) struct Strays {
    leadership: watch::Receiver<Leadership>,
    /// The epoch of each peer's last entry, as it last said.
    shown: Mutex<[u64; REPLICAS]>,
    /// The epoch of this replica's last entry, when each peer last turned it away.
    turned_away_in: Mutex<[Option<u64>; REPLICAS]>,
}

impl Strays {
    pub fn new(leadership: watch::Receiver<Leadership>) -> Self {
        Self { leadership, shown: <_>::default(), turned_away_in: <_>::default() }
    }
}

impl Roster {
    pub(super) fn last_epoch(&self) -> u64 {
        self.log.state().last.epoch()
    }

    /// Takes the `epoch` of the last entry of `peer`, and says whether to turn that peer away.
    pub(super) fn is_stray(&self, peer: ReplicaId, epoch: u64) -> bool {
        let has_leader = self.strays.leadership.borrow().leader.is_some();
        let own = self.log.state().vote.map_or(0, |vote| vote.term / TERMS_PER_EPOCH);
        let mut shown = self.strays.shown.lock();
        shown[peer as usize] = epoch;
        has_leader && epoch > own && shown.iter().filter(|&&it| it > own).count() == 1
    }

    /// The three that voted in a sound replica's epoch never turn it away, so no quorum does.
    pub(super) fn handle_turning_away(&self, peer: ReplicaId, epoch: u64) {
        let mut turned_away_in = self.strays.turned_away_in.lock();
        turned_away_in[peer as usize] = Some(epoch);
        if turned_away_in.iter().filter(|&&it| it == Some(epoch)).count() >= QUORUM {
            let why = format!("it is of epoch {epoch}, and three peers work in a lower one");
            self.halt.stop(Stopped::Undone(why));
        }
    }
}
