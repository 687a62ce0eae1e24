//! What a replica has heard when it has asked all its peers for their reports.

use crate::ReplicaId;
use crate::consensus::peer::{HistoryStart, Report, Standing, are_different, others};

/// Why a peer that is running gave no report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    OtherRelease,
    OtherHistory,
    /// It could not call this replica back at the address in the cluster file.
    NoCallBack,
}

/// The answers to one roll call.
pub struct RollCall {
    pub own: Report,
    /// One slot for each peer, in the order of their numbers.
    pub peers: Vec<Option<Report>>,
    pub refusals: Vec<(ReplicaId, Refusal)>,
}

impl RollCall {
    /// The reports of all five replicas in order, if all have answered replica `id`.
    pub fn all(&self, id: ReplicaId) -> Option<Vec<Report>> {
        let mut reports: Vec<_> = self.peers.iter().copied().collect::<Option<_>>()?;
        reports.insert(id as usize, self.own);
        Some(reports)
    }

    /// The history whose disks this call counts. A disk that is in none goes by the leader's, or else
    /// by the latest.
    pub fn history(&self) -> Option<HistoryStart> {
        let peers = self.peers.iter().flatten();
        let histories =
            peers.filter_map(|it| Some((it.standing == Standing::Leading, it.history?)));
        let best = histories.max_by_key(|&(leads, history)| (leads, history.term, history.id));
        self.own.history.or(best.map(|(_, history)| history))
    }

    /// Leaves out the answers from any other than that [history](Self::history). Replica `id` has called.
    pub fn keep_one_history(&mut self, id: ReplicaId) {
        let history = self.history();
        for (peer, report) in others(id).zip(&mut self.peers) {
            if report.take_if(|it| are_different(it.history, history)).is_some() {
                self.refusals.push((peer, Refusal::OtherHistory));
            }
        }
    }

    /// The peers that refused for this `reason`, in words. None if there are none.
    pub fn refusers(&self, reason: Refusal) -> Option<String> {
        let peers = self.refusals.iter().filter(|(_, it)| *it == reason).map(|&(peer, _)| peer);
        Some(list(peers)).filter(|it| !it.is_empty())
    }
}

/// `replicas`, in words.
pub fn list(replicas: impl Iterator<Item = ReplicaId>) -> String {
    Vec::from_iter(replicas.map(|it| format!("replica {it}"))).join(", ")
}
