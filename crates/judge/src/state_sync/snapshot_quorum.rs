//! A snapshot is installed only if other replicas have the same rows at the same entry.
//!
//! Its receiver hashes what arrives, and asks each *witness*, which is any replica but the sender,
//! for its own hash. Three that agree settle it, the sender among them.
//!
//! Three may not exist, since the receiver may itself be the third replica that is up. Then every
//! witness that has a hash must agree.
//!
//! Two replicas that are far behind must get their state even when nobody but the sender holds it. They take the rows at
//! its [anchor](crate::host::Anchor), if those still have the digest that a quorum had there. They do
//! so only if nobody else holds the sender's latest entry, and a quorum may once have held that entry.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::pending;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_protocol::Root;
use tollgate_wire::REPLICAS;

use crate::consensus::peer::{Peers, QUORUM, Testimony, others};
use crate::halt::Halt;
use crate::state::Machine;
use crate::{Position, ReplicaId};

/// The pause between two rounds of questions.
const PAUSE: Duration = Duration::from_millis(50);
/// The pause before the round that settles that there is no witness. One that is catching up moves meanwhile.
const RECHECK_PAUSE: Duration = Duration::from_secs(1);
/// How long the second round lasts if it is only to confirm a refusal. A witness that has just been
/// waited out twice gets no longer either.
const SHORT_ROUND: Duration = Duration::from_millis(100);
/// For so long, a finding that there is no witness serves as the first round for the next snapshot.
const FINDING_LIFETIME: Duration = Duration::from_secs(1);
/// A round lasts no longer than a silent witness is waited for.
const ROUND: Duration = Duration::from_secs(1);
/// How long witnesses have once the rows have come, on top of twice what the transfer took.
const TIMEOUT: Duration = Duration::from_secs(20);
/// A witness that has applied nothing for this long stops waiting to come to the entry.
const STANDSTILL: Duration = Duration::from_millis(250);

/// What each witness has last said. Nothing for one that is silent.
type Heard = Vec<(ReplicaId, Option<Testimony>)>;

/// This replica's part as a witness to other replicas' snapshots, and what it remembers of its own last one.
#[derive(Clone)]
pub(crate) struct Witness {
    machine: Arc<Machine>,
    halt: Halt,
    /// The hashes that it has made on request, the latest first. Only that one can be [`Testimony::Working`].
    replays: Arc<Mutex<VecDeque<(Position, Testimony)>>>,
    /// The earliest entry that its witnesses could still hash, when it last refused a snapshot.
    passed_to: Arc<Mutex<Position>>,
    has_witness: Arc<Mutex<Option<bool>>>,
    /// When it last found that there is no witness, and from what.
    unwitnessed: Arc<Mutex<Option<(Instant, Heard)>>>,
    /// How often in a row each witness has been waited out, and when last.
    silences: Arc<Mutex<BTreeMap<ReplicaId, (u32, Instant)>>>,
}

impl Witness {
    pub fn new(machine: Arc<Machine>, halt: Halt) -> Self {
        let (replays, passed_to, has_witness, unwitnessed, silences) = Default::default();
        Self { machine, halt, replays, passed_to, has_witness, unwitnessed, silences }
    }

    /// Whether any witness held the entry of the last snapshot, if that was refused. A leader may reach
    /// other replicas than this one does, and cannot tell which of them hang.
    pub fn has_witness(&self) -> Option<bool> {
        *self.has_witness.lock()
    }

    /// The earliest entry for a snapshot. A leader may not reach the witnesses that this replica does.
    /// What those said is passed on only once, since it may be stale or false.
    pub fn take_earliest(&self) -> Position {
        std::mem::take(&mut *self.passed_to.lock()).max(self.machine.earliest())
    }

    /// Says what this replica knows of the rows `at` an entry. It answers at once, and starts on the hash
    /// if that has yet to be made. A replica whose hashing hangs gives no answer, like one that is down.
    pub fn testify(&self, at: Position, last: Position, is_open: bool) -> io::Result<Testimony> {
        match self.testimony(at, last, is_open) {
            Testimony::Working if self.machine.is_hashing_hung() => {
                Err(io::Error::other("this replica's hashing has come to a stop"))
            }
            testimony => Ok(testimony),
        }
    }

    /// How long to wait for `peer`'s next word on a snapshot. A second round of silence begins where the
    /// first ended, though the next snapshot comes later.
    pub fn patience(&self, peer: ReplicaId) -> Duration {
        match self.silences.lock().get(&peer).filter(|(_, at)| at.elapsed() < FINDING_LIFETIME) {
            Some((1, at)) => ROUND.saturating_sub(at.elapsed()).max(ROUND / 2),
            Some(_) => SHORT_ROUND,
            None => ROUND,
        }
    }

    /// What `peer` says of the rows at `position`, unless it is silent.
    async fn question(
        &self,
        peers: &Peers,
        peer: ReplicaId,
        position: Position,
    ) -> Option<Testimony> {
        let times = self.silences.lock().get(&peer).map(|&(times, _)| times);
        let asked_at = Instant::now();
        let patience = self.patience(peer);
        let answer = timeout(patience, peers.testify(peer, position));
        let testimony = answer.await.ok().and_then(Result::ok);
        if testimony.is_some() {
            self.silences.lock().remove(&peer);
        } else if asked_at.elapsed() >= patience.max(ROUND / 2) {
            self.silences.lock().insert(peer, (times.unwrap_or(0) + 1, Instant::now()));
        }
        testimony
    }

    fn testimony(&self, position: Position, last: Position, is_open: bool) -> Testimony {
        if let Some(testimony) = self.hashed_by_the_log(position) {
            return testimony;
        }
        let mut replays = self.replays.lock();
        let earliest = self.machine.earliest();
        match replays.iter().find(|(at, _)| *at == position).map(|&(_, testimony)| testimony) {
            None | Some(Testimony::Unable) if earliest.index > position.index => {
                return Testimony::Past(earliest);
            }
            Some(testimony) => return testimony,
            None => {}
        }
        if !self.machine.reaches(position) {
            return Testimony::Lacks { last, is_open };
        }
        if !matches!(replays.front(), Some((_, Testimony::Working))) {
            replays.truncate(REPLICAS);
            replays.push_front((position, Testimony::Working));
            self.machine.note_hashing();
            let witness = self.clone();
            self.halt.spawn(async move {
                let hash = witness.replay(position).await;
                witness.replays.lock()[0].1 = hash.map_or(Testimony::Unable, Testimony::Hash);
            });
        }
        Testimony::Working
    }

    fn hashed_by_the_log(&self, position: Position) -> Option<Testimony> {
        Some(match *self.machine.hashes().borrow().snapshots.get(&position.index)? {
            None => Testimony::Working,
            Some(made) if made.head.term == position.term => Testimony::Hash(made.rows),
            Some(_) => Testimony::Unable,
        })
    }

    async fn replay(&self, position: Position) -> Option<Root> {
        // A replay is expensive, and the entry may be one at which the log has the rows hashed.
        let mut progress = self.machine.progress();
        while progress.borrow_and_update().applied.index < position.index
            && let Ok(Ok(())) = timeout(STANDSTILL, progress.changed()).await
        {}
        if self.hashed_by_the_log(position).is_some() {
            return None;
        }
        let export = self.machine.rows_at(position).await.ok()?;
        self.machine.hash_rows(export).await.map(|(hash, _)| hash)
    }
}

/// What the receiver of one snapshot has heard from its witnesses.
pub(crate) struct Inquiry {
    peers: Peers,
    own: Witness,
    position: Position,
    began_at: Instant,
    /// When a witness last said anything.
    heard_at: Instant,
    heard: Heard,
}

/// The rows that have come.
pub(crate) struct Arrival {
    /// Nothing if they are of an earlier entry than the witnesses are asked about.
    pub hash: Option<Root>,
    /// Nothing unless the sender says that they are its anchor's.
    pub has_anchors_digest: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    Confirmed,
    /// No replica but the sender holds the entry.
    Unwitnessed,
    Refused(&'static str),
}

impl Inquiry {
    pub fn new(
        peers: Peers,
        own: &Witness,
        id: ReplicaId,
        sender: ReplicaId,
        position: Position,
    ) -> Self {
        let heard = others(id).filter(|&peer| peer != sender).map(|peer| (peer, None)).collect();
        let began_at = Instant::now();
        Self { peers, own: own.clone(), position, began_at, heard_at: began_at, heard }
    }

    /// Runs beside the transfer, so that the witnesses hash meanwhile and have forgotten nothing.
    pub async fn gather(&mut self) -> Infallible {
        while self.testimonies().any(|it| !matches!(it, Some(Testimony::Hash(_)))) {
            self.ask(None).await;
            sleep(PAUSE).await;
        }
        pending().await
    }

    /// Fails unless the rows may be installed. `is_open` is this replica's own standing.
    pub async fn confirm(mut self, arrival: Arrival, is_open: bool) -> io::Result<()> {
        let finding = self.find(&arrival, is_open).await;
        let why = match (finding, arrival.has_anchors_digest) {
            (Finding::Refused(why), _) => why,
            (_, Some(false)) => "its rows are no longer those that a quorum had",
            (Finding::Unwitnessed, None) => "no other replica can bear it out",
            (Finding::Unwitnessed, Some(true)) | (Finding::Confirmed, _) => {
                *self.own.has_witness.lock() = None;
                return Ok(());
            }
        };
        *self.own.has_witness.lock() = Some(finding != Finding::Unwitnessed);
        for testimony in self.testimonies() {
            if let Some(Testimony::Past(earliest)) = testimony {
                let mut passed_to = self.own.passed_to.lock();
                *passed_to = earliest.max(*passed_to);
            }
        }
        let why = format!(
            "refusing a snapshot of {}, since {why}; if this goes on, keep every replica's disk, \
             and see `tollgate operator hashes`",
            self.position
        );
        tracing::warn!("{why}");
        Err(io::Error::other(why))
    }

    /// Rows go in unwitnessed only after two full rounds that heard the same, a second or more apart.
    /// The first may be from the snapshot that has just been refused for want of a witness. That
    /// tells only who is silent and where the other logs end, which is the same for any entry.
    async fn find(&mut self, arrival: &Arrival, is_open: bool) -> Finding {
        let hash = arrival.hash;
        let until = Instant::now() + TIMEOUT + 2 * self.began_at.elapsed();
        let earlier =
            self.own.unwitnessed.lock().take().filter(|(at, _)| at.elapsed() < FINDING_LIFETIME);
        let mut before = earlier.map(|(_, heard)| heard).unwrap_or_default();
        loop {
            self.ask(hash).await;
            let heard = Vec::from_iter(self.testimonies().flatten());
            let is_late = Instant::now() >= until;
            if !self.is_settled(hash) && heard.contains(&Testimony::Working) && !is_late {
                sleep(PAUSE).await;
                continue;
            }
            let finding = decide(hash, &heard, is_open);
            if finding != Finding::Unwitnessed || is_late || self.heard == before {
                return finding;
            }
            before.clone_from(&self.heard);
            // The wait for those that are silent counts.
            let recheck_at = self.heard_at + RECHECK_PAUSE;
            if timeout_at(recheck_at, self.wait_for_witness(hash)).await.is_ok() {
                before.clear();
                continue;
            }
            // Only an anchor's rows can go in unwitnessed, so the silent need not delay this refusal.
            if arrival.has_anchors_digest.is_none() {
                let _ = timeout(SHORT_ROUND, self.ask(hash)).await;
                let heard = Vec::from_iter(self.testimonies().flatten());
                if decide(hash, &heard, is_open) == finding && !has_moved(&before, &self.heard) {
                    *self.own.unwitnessed.lock() = Some((Instant::now(), before));
                    return finding;
                }
                before.clear();
            }
        }
    }

    /// Ends once any witness holds the entry. Another replica that is far behind may be catching up too.
    async fn wait_for_witness(&mut self, hash: Option<Root>) {
        while self.testimonies().flatten().all(|it| matches!(it, Testimony::Lacks { .. })) {
            sleep(PAUSE).await;
            self.ask(hash).await;
        }
    }

    fn testimonies(&self) -> impl Iterator<Item = Option<Testimony>> {
        self.heard.iter().map(|&(_, testimony)| testimony)
    }

    /// Asks each witness that has given no hash, until a quorum has given `hash`. One that is working
    /// is asked again meanwhile, or each silent one would be waited out a second time.
    async fn ask(&mut self, hash: Option<Root>) {
        let (peers, position, until) = (self.peers.clone(), self.position, Instant::now() + ROUND);
        let own = self.own.clone();
        let question = |nth: usize, peer, is_repeated| {
            let peers = peers.clone();
            let own = own.clone();
            async move {
                if is_repeated {
                    sleep(PAUSE).await;
                }
                (nth, own.question(&peers, peer, position).await)
            }
        };
        let mut open = FuturesUnordered::new();
        for (nth, &(peer, heard)) in self.heard.iter().enumerate() {
            if !matches!(heard, Some(Testimony::Hash(_))) {
                open.push(question(nth, peer, false));
            }
        }
        while !self.is_settled(hash)
            && let Some((nth, testimony)) = open.next().await
        {
            self.heard[nth].1 = testimony;
            if testimony.is_some() {
                self.heard_at = Instant::now();
            }
            if testimony == Some(Testimony::Working) && Instant::now() < until {
                open.push(question(nth, self.heard[nth].0, true));
            }
        }
    }

    fn is_settled(&self, hash: Option<Root>) -> bool {
        hash.is_some_and(|hash| has_quorum(hash, &Vec::from_iter(self.testimonies().flatten())))
    }
}

/// Whether a witness has said two different things. One whose question was lost has said only one.
fn has_moved(before: &Heard, after: &Heard) -> bool {
    before.iter().zip(after).any(|it| matches!(it, ((_, Some(old)), (_, Some(new))) if old != new))
}

fn has_quorum(hash: Root, heard: &[Testimony]) -> bool {
    1 + heard.iter().filter(|&&it| it == Testimony::Hash(hash)).count() >= QUORUM
}

fn decide(hash: Option<Root>, heard: &[Testimony], is_open: bool) -> Finding {
    let lacking = heard.iter().filter(|it| matches!(it, Testimony::Lacks { is_open: true, .. }));
    let is_other = |hash, it: &Testimony| matches!(*it, Testimony::Hash(other) if other != hash);
    if hash.is_some_and(|hash| has_quorum(hash, heard)) {
        Finding::Confirmed
    } else if hash.is_some_and(|hash| heard.iter().any(|it| is_other(hash, it))) {
        Finding::Refused("a replica has other rows there, and no quorum has these")
    } else if hash.is_some_and(|hash| heard.contains(&Testimony::Hash(hash))) {
        Finding::Confirmed
    } else if heard.iter().any(|it| !matches!(it, Testimony::Lacks { .. })) {
        Finding::Refused("the replicas that hold that entry have given no hash of its rows")
    } else if lacking.count() + usize::from(is_open) >= QUORUM {
        // A replica that has rejoined holds every entry that it helped to commit.
        Finding::Refused("no quorum has held that entry")
    } else {
        Finding::Unwitnessed
    }
}
