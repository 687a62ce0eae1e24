//! One replica's knowledge of processes, disks and histories, kept in step with its [`Record`].

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tollgate_protocol::{Signed, encode};
use tollgate_wire::{REPLICAS, Relocation};

use super::crash_vector::CrashVector;
use super::incarnation::{Credential, Incarnation, Rank};
use super::record::{Credentials, Record, SignedHistory, SignedLoss};
use crate::consensus::peer::{Disk, HistoryStart, Vouch, are_different};
use crate::halt::{Halt, Stopped};
use crate::host::LogDisk;
use crate::payloads::CommitMark;
use crate::{Boot, Config, Host, Position, ReplicaId};

/// How many peers must be in a history with a higher epoch, if nothing else shows that it came later.
const WITNESSES: usize = 2;

pub(crate) struct Roster {
    pub(super) config: Config,
    relocation: Option<Relocation>,
    log: Arc<dyn LogDisk>,
    halt: Halt,
    known: watch::Sender<Known>,
    /// The last version of the record whose flush has begun, and the last whose flush has ended.
    flushing: AtomicU64,
    flushed: watch::Sender<u64>,
    shown: Mutex<[Option<Shown>; REPLICAS]>,
}

struct Known {
    record: Record,
    own: Incarnation,
    /// How often the record has been saved.
    version: u64,
    /// The last version that changed more than the commit mark. Peers rely on no later one.
    shared_version: u64,
    /// See [`Roster::give_way`].
    has_given_way: bool,
}

/// What a peer that is in a history last sent. A disk that is in none keeps it until it joins one.
#[derive(Clone)]
struct Shown {
    history: SignedHistory,
    joined: Credentials,
}

/// This replica's disk at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct DiskState {
    pub mark: Disk,
    /// See [`Report::born`](crate::Report::born).
    pub born: Boot,
    pub history: Option<HistoryStart>,
}

impl Known {
    fn latest(&self, replica: ReplicaId) -> Option<Incarnation> {
        Some(self.record.latest.get(replica as usize)?.as_ref()?.incarnation())
    }

    fn is_superseded(&self, id: ReplicaId) -> bool {
        self.has_given_way || self.latest(id) != Some(self.own)
    }

    fn disk(&self, id: ReplicaId) -> DiskState {
        let born = self.own.born;
        let is_outdated = self.record.disk_in_use(id).is_some_and(|it| it != born);
        let mark = match self.record.disk {
            Disk::Whole if is_outdated => Disk::Blank,
            mark => mark,
        };
        DiskState { mark, born, history: self.record.history() }
    }

    /// Notes that replica `id` goes on with this process's disk, and says whether that is news.
    fn note_joining(&mut self, id: ReplicaId) -> bool {
        let is_latest = self.latest(id) == Some(self.own);
        let Record { latest, joined, .. } = &mut self.record;
        let joined = &mut joined[id as usize];
        let is_news = is_latest && joined.as_ref().is_none_or(|it| it.incarnation() != self.own);
        if is_news {
            joined.clone_from(&latest[id as usize]);
        }
        is_news
    }
}

impl Roster {
    /// Reads the record, and writes nothing until this process [claims](Self::claim) its place.
    pub fn open(config: &Config, host: &Host, halt: &Halt) -> Result<Arc<Self>, Stopped> {
        let saved = host.log.record().map(|bytes| borsh::from_slice::<Record>(&bytes));
        let mut record = saved.transpose().map_err(|it| Stopped::disk(&it))?.unwrap_or_default();
        // A crash may have come between the mark and its entry.
        record.committed = record.committed.min(host.log.state().last.index);
        let serial = host.relocation.as_ref().map_or(0, |it| it.serial);
        let rank = Rank { serial, is_on_own_disk: record.serial.is_none_or(|it| it >= serial) };
        let born = *record.born.get_or_insert(host.boot);
        let since = Position::default();
        let own = Incarnation { rank, since, number: host.started_us, boot: host.boot, born };
        let known = Known { record, own, version: 0, shared_version: 0, has_given_way: false };
        Ok(Arc::new(Self {
            config: config.clone(),
            relocation: host.relocation.clone(),
            log: host.log.clone(),
            halt: halt.clone(),
            known: watch::Sender::new(known),
            flushing: AtomicU64::new(0),
            flushed: watch::Sender::new(0),
            shown: Mutex::default(),
        }))
    }

    /// Makes this process its replica's latest if its rank allows, and says whether that took a
    /// change. Only a process that has yet to take part in Raft may, since it must then rejoin afresh.
    pub fn claim(&self) -> io::Result<bool> {
        self.update(|known| {
            match known.latest(self.config.id) {
                Some(it) if it == known.own || it.rank > known.own.rank => return false,
                Some(it) if it > known.own => match it.number.checked_add(1) {
                    Some(number) => (known.own.since, known.own.number) = (it.since, number),
                    None => return false,
                },
                _ => {}
            }
            self.sign_own(known);
            true
        })
    }

    /// Puts this process after all that began before the log had reached `last`, and says whether
    /// that took a change. As with a [claim](Self::claim), it must then rejoin afresh.
    pub fn date(&self, last: Position) -> io::Result<bool> {
        self.update(|known| {
            let is_due = known.latest(self.config.id) == Some(known.own) && known.own.since < last;
            if is_due {
                known.own.since = last;
                self.sign_own(known);
            }
            is_due
        })
    }

    fn sign_own(&self, known: &mut Known) {
        let Config { id, genesis, identity, .. } = &self.config;
        let own = Credential::sign(genesis, identity, known.own, self.relocation.clone());
        known.record.latest[*id as usize] = Some(own);
    }

    /// This process, as it now ranks.
    pub(super) fn own(&self) -> Incarnation {
        self.known.borrow().own
    }

    /// Whether another process has taken this one's place.
    pub fn is_superseded(&self) -> bool {
        self.known.borrow().is_superseded(self.config.id)
    }

    /// Whether a later process than `incarnation` is known to run as `replica`.
    pub(super) fn has_successor(&self, replica: ReplicaId, incarnation: Incarnation) -> bool {
        let known = self.known.borrow();
        known.latest(replica) > Some(incarnation)
            || known.has_given_way && replica == self.config.id
    }

    /// Ends once another process has taken this one's place.
    pub async fn superseded(&self) {
        let mut known = self.known.subscribe();
        drop(known.wait_for(|known| known.is_superseded(self.config.id)).await);
    }

    /// Counts this process as superseded for good, though no peer has shown it its successor.
    pub fn give_way(&self) {
        self.known.send_modify(|known| known.has_given_way = true);
    }

    /// Whether `boot` is the latest run of `replica` that this one has heard of.
    pub fn lists(&self, replica: ReplicaId, boot: Boot) -> bool {
        self.known.borrow().latest(replica).is_some_and(|it| it.boot == boot)
    }

    /// The serial under which the latest run of `replica` that this one has heard of was started.
    pub fn serial(&self, replica: ReplicaId) -> Option<u64> {
        Some(self.known.borrow().latest(replica)?.rank.serial)
    }

    pub fn disk(&self) -> DiskState {
        self.known.borrow().disk(self.config.id)
    }

    /// The history for which `peer` last showed the operator's signature.
    pub fn history_of(&self, peer: ReplicaId) -> Option<HistoryStart> {
        Some(self.shown.lock()[peer as usize].as_ref()?.history.start)
    }

    /// Gives the disk the `mark` that was worked out from the state `seen`, unless that has changed since.
    pub fn mark(&self, seen: DiskState, mark: Disk) -> io::Result<()> {
        let marking = self.update(|known| {
            known.disk(self.config.id) == seen
                && std::mem::replace(&mut known.record.disk, mark) != mark
        });
        marking.map(drop)
    }

    /// Moves the disk into the history that `order` begins, if that names it. The caller has checked the
    /// signature.
    pub fn begin_history(&self, order: &Signed<HistoryStart>) -> io::Result<()> {
        self.move_into(SignedHistory::new(order))
    }

    /// The disk is whole there, since its replica has acknowledged nothing in that history.
    fn move_into(&self, history: SignedHistory) -> io::Result<()> {
        let is_moved = self.update(|Known { record, own, .. }| {
            let is_due = history.start.takes_over(self.config.id, own.born, record.history());
            if is_due {
                record.history = Some(history);
                record.disk = Disk::Whole;
                record.joined = Credentials::default();
            }
            is_due
        })?;
        if is_moved {
            let HistoryStart { id, from, .. } = history.start;
            tracing::info!("the operator has begun history {id}, which goes on from {from}");
        }
        Ok(())
    }

    /// Makes this disk the one that its replica uses in `history`, and changes its mark by `remark`.
    ///
    /// A disk that is in no history enters this one. Returns false, and does nothing, if the disk is in
    /// another, or no peer has shown the operator's signature for this one.
    pub fn join(
        &self,
        history: HistoryStart,
        remark: impl FnOnce(Disk) -> Disk,
    ) -> io::Result<bool> {
        let id = self.config.id;
        if self.disk().history.is_none() {
            self.enter(history)?;
        }
        let mut is_in_it = false;
        self.update(|known| {
            let disk = known.disk(id);
            is_in_it = disk.history == Some(history);
            if !is_in_it {
                return false;
            }
            let marks = (remark(disk.mark), Some(known.own.rank.serial));
            let is_changed = (known.record.disk, known.record.serial) != marks;
            (known.record.disk, known.record.serial) = marks;
            known.note_joining(id) || is_changed
        })?;
        Ok(is_in_it)
    }

    /// Takes up `history`, and what the peers in it have said of each other's disks.
    fn enter(&self, history: HistoryStart) -> io::Result<()> {
        let shown = self.shown.lock().clone();
        for peer in shown.into_iter().flatten().filter(|it| it.history.start == history) {
            self.update(|Known { record, .. }| {
                let is_first = record.history.is_none();
                record.history.get_or_insert(peer.history);
                is_first
            })?;
            self.merge_joined(&peer)?;
        }
        Ok(())
    }

    /// Keeps a `vouch` that accepts a loss. The caller has checked the signature.
    ///
    /// Whichever replica leads next must close the market. So the vouch is saved, and passed on in the crash
    /// vector, before the term that it begins: no replica can learn of that term without it.
    pub fn note_loss(&self, vouch: &Signed<Vouch>) -> io::Result<()> {
        self.keep_loss(SignedLoss::new(vouch))
    }

    /// The last epoch that the operator knew of when it last accepted a loss.
    pub fn loss_after(&self) -> Option<u64> {
        Some(self.known.borrow().record.loss?.known_epoch)
    }

    fn keep_loss(&self, loss: SignedLoss) -> io::Result<()> {
        let keeping = self.update(|Known { record, .. }| {
            let is_news = record.loss.is_none_or(|it| it.known_epoch < loss.known_epoch);
            if is_news {
                record.loss = Some(loss);
            }
            is_news
        });
        keeping.map(drop)
    }

    /// Waits until all that is known now of processes, disks and histories would survive a power cut.
    pub async fn flush(&self) -> io::Result<()> {
        let version = self.known.borrow().shared_version;
        self.flush_up_to(version).await
    }

    /// The flush counts even if its caller gives up. So a peer that cannot wait for this disk succeeds at a later try.
    async fn flush_up_to(&self, version: u64) -> io::Result<()> {
        if self.flushing.fetch_max(version, Ordering::Relaxed) < version {
            let flushed = self.flushed.clone();
            let halt = self.halt.clone();
            self.halt.disk(self.log.flush(Box::new(move |result| {
                if halt.disk(result).is_ok() {
                    flushed.send_modify(|flushed| *flushed = version.max(*flushed));
                }
            })))?;
        }
        let mut flushed = self.flushed.subscribe();
        tokio::select! {
            biased;
            _ = flushed.wait_for(|&flushed| flushed >= version) => Ok(()),
            why = self.halt.stopped() => Err(io::Error::other(why)),
        }
    }

    /// Takes up what is news in a peer's `vector`, unless the peer is in another history. Fails if any
    /// of that news is forged.
    pub(super) fn merge(&self, vector: &CrashVector) -> io::Result<()> {
        let shown = vector.history.map(|history| Shown { history, joined: vector.joined() });
        self.handle_history(vector.sender, shown.clone())?;
        if are_different(self.disk().history, vector.history.map(|it| it.start)) {
            return Ok(());
        }
        if let Some(loss) = vector.loss.filter(|it| Some(it.known_epoch) > self.loss_after()) {
            if !loss.is_valid(&self.config.genesis) {
                return Err(forged());
            }
            self.keep_loss(loss)?;
        }
        self.merge_list(&vector.latest, |record| Some(&record.latest), |it| &mut it.latest)?;
        shown.map_or(Ok(()), |shown| self.merge_joined(&shown))
    }

    fn handle_history(&self, peer: ReplicaId, shown: Option<Shown>) -> io::Result<()> {
        let history = shown.as_ref().map(|it| it.history);
        if let Some(history) = history.filter(|&it| self.known.borrow().record.history != Some(it))
        {
            let is_checked =
                self.shown.lock()[peer as usize].as_ref().is_some_and(|it| it.history == history);
            if !is_checked && !history.is_valid(&self.config.genesis) {
                return Err(forged());
            }
            self.move_into(history)?;
        }
        let own = self.disk().history;
        let mut all = self.shown.lock();
        all[peer as usize] = shown;
        let Some(own) = own else { return Ok(()) };
        let mut later =
            all.iter().flatten().map(|it| it.history.start).filter(|it| it.term > own.term);
        let sure = later.clone().find(|it| it.is_sure_to_follow(own));
        if let Some(later) = sure.or_else(|| later.nth(WITNESSES - 1)) {
            let id = later.id;
            let why = format!("it is from before a restore or a salvage, which began history {id}");
            self.halt.stop(Stopped::Undone(why));
        }
        Ok(())
    }

    /// Which disks have joined means nothing outside the history that they joined.
    fn merge_joined(&self, shown: &Shown) -> io::Result<()> {
        let history = Some(shown.history.start);
        self.merge_list(
            &shown.joined,
            |record| (record.history() == history).then_some(&record.joined),
            |record| &mut record.joined,
        )
    }

    /// Enters each of `heard` that is later than its place in `list`, if there is such a list.
    fn merge_list(
        &self,
        heard: &Credentials,
        list: impl Fn(&Record) -> Option<&Credentials>,
        list_mut: fn(&mut Record) -> &mut Credentials,
    ) -> io::Result<()> {
        for (replica, credential) in heard.iter().enumerate() {
            let Some(credential) = credential else { continue };
            let is_news = |known: &Known| {
                let listed =
                    |list: &Credentials| list[replica].as_ref().map(Credential::incarnation);
                list(&known.record).is_some_and(|it| Some(credential.incarnation()) > listed(it))
            };
            if !is_news(&self.known.borrow()) {
                continue;
            }
            if !credential.is_valid(&self.config.genesis, replica as ReplicaId) {
                return Err(forged());
            }
            self.update(|known| {
                let is_news = is_news(known);
                if is_news {
                    list_mut(&mut known.record)[replica] = Some(credential.clone());
                }
                is_news
            })?;
        }
        Ok(())
    }

    /// The encoded crash vector and its version, unless that is `told`. Fails if this process is superseded.
    pub(super) fn crash_vector(&self, told: Option<u64>) -> io::Result<Option<(Bytes, u64)>> {
        let known = self.known.borrow();
        let sender = self.config.id;
        if known.is_superseded(sender) {
            return Err(io::Error::other(format!("this is no longer replica {sender}")));
        }
        let vector = || encode(&CrashVector::of(sender, &known.record)).into();
        Ok((told != Some(known.shared_version)).then(|| (vector(), known.shared_version)))
    }

    fn move_commit_mark(&self, moved: impl FnOnce(u64) -> u64) -> io::Result<()> {
        let moving = self.save(|Known { record, .. }| {
            let index = moved(record.committed);
            std::mem::replace(&mut record.committed, index) != index
        });
        moving.map(drop)
    }

    /// Makes `change`, which says whether it is one. It is written before anyone can see it.
    fn update(&self, change: impl FnOnce(&mut Known) -> bool) -> io::Result<bool> {
        self.save(|known| {
            let is_changed = change(known);
            if is_changed {
                known.shared_version = known.version + 1;
            }
            is_changed
        })
    }

    /// The same for a change that no peer needs to know of.
    fn save(&self, change: impl FnOnce(&mut Known) -> bool) -> io::Result<bool> {
        let mut written = Ok(());
        let is_changed = self.known.send_if_modified(|known| {
            let is_changed = change(known);
            if is_changed {
                known.version += 1;
                written = self.halt.disk(self.log.save_record(encode(&known.record).into()));
            }
            is_changed
        });
        written.map(|()| is_changed)
    }
}

impl CommitMark for Roster {
    fn index(&self) -> u64 {
        self.known.borrow().record.committed
    }

    fn raise(&self, index: u64) -> io::Result<()> {
        self.move_commit_mark(|mark| mark.max(index))
    }

    fn lower(&self, index: u64) -> io::Result<()> {
        self.move_commit_mark(|mark| mark.min(index))
    }

    fn sync(&self) -> BoxFuture<'_, io::Result<()>> {
        let version = self.known.borrow().version;
        self.flush_up_to(version).boxed()
    }
}

fn forged() -> io::Error {
    io::Error::other("a peer's roster is forged")
}
