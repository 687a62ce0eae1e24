//! The leader and each follower keep asking each other a small question, which is answered from
//! memory. Four things are learned that Raft's own messages do not tell.
//!
//! - **Whether a follower can be heard.** One that only hears the leader keeps up with the log, and so
//!   looks well to parties. But it can pass on no batch and answer no read, and their windows run
//!   while they wait for it. So it names no leader in its heartbeat while its ping is unanswered.
//! - **How far a follower lags.** It finds that out once for all its parties, so that none of them
//!   need compare it with other replicas. A leader that has lost its quorum may have been replaced, so
//!   the time since then counts as lag. So does the time since a ping fell due, whether or not it was
//!   sent: the thread that pings can hang on a disk.
//! - **Whether the leader is gone,** as opposed to busy or waiting for its disk.
//! - **How far away a quorum is,** apart from the time that disks take.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tollgate_wire::REPLICAS;

use crate::ReplicaId;
use crate::consensus::peer::{Peers, others};
use crate::consensus::raft::Leadership;
use crate::proto::Sounding;
use crate::state::Machine;

const PAUSE: Duration = Duration::from_millis(100);
/// How many round trips are remembered, which is at least three seconds' worth.
const SAMPLES: usize = 32;
/// A ping is overdue after this long, and twice the slowest that is remembered.
const LEAST_TIMEOUT: Duration = Duration::from_millis(125);
/// The timeout is counted in these, so that a follower which was itself stopped does not blame its
/// leader.
const BEAT: Duration = Duration::from_millis(25);

/// How long a survey waits for each echo.
pub(crate) const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Pings {
    machine: Arc<Machine>,
    /// Under the present leader, by peer.
    records: Mutex<[Record; REPLICAS]>,
    /// Told when a follower begins to wait for its leader's answer, and when it stops.
    on_wait: Box<dyn Fn(bool) + Send + Sync>,
    is_leader_overdue: watch::Sender<bool>,
    /// When the leader was due to be asked, and what it had applied, if this replica may not have got as far.
    /// The last has no index until it is answered.
    ahead: Mutex<VecDeque<(Instant, Option<u64>)>>,
    /// When a leader said that it had no quorum, if none has since said that it has.
    stranded_since: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Record {
    round_trips: VecDeque<Duration>,
    is_answering: bool,
}

impl Pings {
    pub fn new(machine: Arc<Machine>, on_wait: impl Fn(bool) + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            machine,
            records: Mutex::default(),
            on_wait: Box::new(on_wait),
            is_leader_overdue: watch::Sender::default(),
            ahead: Mutex::default(),
            stranded_since: Mutex::default(),
        })
    }

    /// How long ago the leader may have had something that this replica still lacks.
    pub fn lag(&self) -> Duration {
        let applied = self.machine.applied().index;
        let mut ahead = self.ahead.lock();
        ahead.retain(|(_, index)| index.is_none_or(|index| index > applied));
        let asked_at = ahead.front().map(|(asked_at, _)| *asked_at);
        let since = asked_at.into_iter().chain(*self.stranded_since.lock()).min();
        since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Whether the leader is taking far longer to answer than it has lately.
    pub fn is_leader_overdue(&self) -> watch::Receiver<bool> {
        self.is_leader_overdue.subscribe()
    }

    /// The peers that answered their last ping. A follower pings only its leader.
    pub fn answering(&self) -> Vec<ReplicaId> {
        let records = self.records.lock();
        (0..).zip(&*records).filter(|(_, it)| it.is_answering).map(|(peer, _)| peer).collect()
    }

    /// The least time in which a leader can hear back from a quorum. Zero until that is known.
    pub fn distance(&self) -> Duration {
        let records = self.records.lock();
        let answering = records.iter().filter(|record| record.is_answering);
        let mut quickest = Vec::from_iter(answering.filter_map(|it| it.round_trips.iter().min()));
        quickest.sort_unstable();
        // The leader is one of the quorum.
        quickest.get(REPLICAS / 2 - 1).map_or(Duration::ZERO, |&&round_trip| round_trip)
    }

    /// Pings for as long as the replica runs.
    pub async fn run(
        self: Arc<Self>,
        id: ReplicaId,
        peers: Peers,
        mut leadership: watch::Receiver<Leadership>,
    ) {
        loop {
            let leader = leadership.borrow_and_update().leader;
            let pinging = async {
                match leader {
                    Some(leader) if leader != id => self.ping_leader(&peers, leader).await,
                    Some(_) => {
                        *self.stranded_since.lock() = None;
                        join_all(others(id).map(|peer| self.ping_follower(&peers, peer))).await;
                    }
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                changed = leadership.changed() => if changed.is_err() { return },
                () = pinging => {}
            }
            *self.records.lock() = Default::default();
            self.ahead.lock().clear();
            self.handle_wait_over();
        }
    }

    async fn ping_follower(&self, peers: &Peers, follower: ReplicaId) {
        loop {
            self.ping(peers, follower).await;
            sleep(PAUSE).await;
        }
    }

    async fn ping_leader(&self, peers: &Peers, leader: ReplicaId) {
        self.ahead.lock().push_back((Instant::now(), None));
        loop {
            (self.on_wait)(true);
            tokio::select! {
                biased;
                index = self.ping(peers, leader) => self.handle_leader_s_answer(index),
                () = self.time_out(leader) => {}
            }
            self.ahead.lock().push_back((Instant::now() + PAUSE, None));
            sleep(PAUSE).await;
        }
    }

    fn handle_leader_s_answer(&self, index: Option<u64>) {
        self.handle_wait_over();
        let mut stranded_since = self.stranded_since.lock();
        *stranded_since = index.is_none().then(|| stranded_since.unwrap_or_else(Instant::now));
        drop(stranded_since);
        let mut ahead = self.ahead.lock();
        let asked_at = ahead.pop_back().map(|(asked_at, _)| asked_at);
        let Some(index) = index else { return };
        // The oldest tells the lag, and the newest when that is over.
        let asked_at =
            if ahead.len() < SAMPLES { asked_at } else { ahead.pop_back().map(|it| it.0) };
        ahead.extend(asked_at.map(|asked_at| (asked_at, Some(index))));
    }

    /// Ends once `peer` has answered. Gives what it has applied, if it leads a quorum.
    async fn ping(&self, peers: &Peers, peer: ReplicaId) -> Option<u64> {
        loop {
            let sent_at = Instant::now();
            let applied = peers.ping(peer).await.ok();
            self.records.lock()[peer as usize].note(applied.map(|_| sent_at.elapsed()));
            if let Some(applied) = applied {
                return applied.map(|position| position.index);
            }
            sleep(PAUSE).await;
        }
    }

    /// Never ends. A leader that has yet to answer at all may be any distance away.
    async fn time_out(&self, leader: ReplicaId) {
        let slowest = self.records.lock()[leader as usize].round_trips.iter().max().copied();
        if let Some(slowest) = slowest {
            for _ in 0..(LEAST_TIMEOUT + 2 * slowest).as_millis() / BEAT.as_millis() {
                sleep(BEAT).await;
            }
            self.is_leader_overdue.send_replace(true);
        }
        pending().await
    }

    fn handle_wait_over(&self) {
        (self.on_wait)(false);
        self.is_leader_overdue.send_if_modified(std::mem::take);
    }
}

/// Sends every peer more than any packet holds. Bit `n` of the result says whether replica `n` echoed it.
pub(crate) async fn survey(id: ReplicaId, peers: &Peers) -> u64 {
    let sound = async |peer| {
        let padding = vec![0; 64 << 10].into();
        let echo = peers.sound(peer, Sounding { caller: id, padding, ..Sounding::default() });
        u64::from(matches!(timeout(SURVEY_TIMEOUT, echo).await, Ok(Ok(_)))) << peer
    };
    join_all(others(id).map(sound)).await.into_iter().sum()
}

impl Record {
    fn note(&mut self, round_trip: Option<Duration>) {
        self.is_answering = round_trip.is_some();
        self.round_trips.extend(round_trip);
        if self.round_trips.len() > SAMPLES {
            self.round_trips.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LocalJudge;

    async fn until(holds: impl Fn() -> bool) {
        let waiting = async {
            while !holds() {
                sleep(BEAT).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came about");
    }

    #[tokio::test]
    async fn a_follower_that_has_stopped_pinging_lags() {
        let directory = tempfile::tempdir().unwrap();
        let judge = LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
        let leader = judge.ready().await;
        let follower = judge.replica((leader + 1) % REPLICAS as ReplicaId).unwrap();
        let pings = Pings::new(follower.machine.clone(), drop);
        tokio::select! {
            () = pings.ping_leader(&follower.handover.peers, leader) => {}
            () = until(|| pings.records.lock()[leader as usize].is_answering) => {}
        }
        until(|| pings.lag() > 10 * PAUSE).await;
    }

    #[tokio::test]
    async fn a_replica_whose_raft_hangs_on_its_disk_names_no_leader() {
        for offset in [0, 1] {
            let directory = tempfile::tempdir().unwrap();
            let judge =
                LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
            let hung = judge.replica((judge.ready().await + offset) % REPLICAS as u64).unwrap();
            let (_hanging, ended) = crossbeam_channel::bounded::<()>(0);
            for _ in 0..hung.host.consensus.metrics().num_workers() {
                let ended = ended.clone();
                hung.host.consensus.spawn(async move { ended.recv() });
            }
            until(|| hung.status().leader.is_none()).await;
        }
    }
}
