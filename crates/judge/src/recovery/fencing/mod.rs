//! Which process counts as each replica.
//!
//! A replica's predecessor has its number and key, may be alive, and may be what a peer finds at its
//! address. So a voter is one [`Incarnation`]. Each replica keeps a roster of the latest that it has
//! heard of, sends it along with all that it says, and deals with no earlier one ([`fence`]). The
//! literature on recovery without a disk calls this a crash vector.
//!
//! News goes to the log's store before the message that brought it goes to Raft, and that store's
//! writes become durable in order. So whoever holds an entry knows of every incarnation that its
//! leader knew of. That makes both ways to rejoin shut a predecessor out:
//!
//! - A **roll call** counts only peers that have the newcomer on their disks, and needs all four.
//!   What they took from the predecessor is in their reports, and they take nothing more.
//! - A **barrier** is appended by a leader that has heard of the newcomer. Every later leader holds
//!   it, and so counts no vote or acknowledgement that the predecessor gives afterwards. The three
//!   peers that hold it leave the predecessor no quorum of its own.
//!
//! Three predecessors that a salvage gave up are one. See
//! [`stall_guard`](crate::recovery::stall_guard).
//!
//! A replica that has lost its disk learns the roster again from whoever gives it its floor.
//!
//! The roster also has each replica's latest incarnation that got a floor, and so may have
//! acknowledged entries. Any other disk than that one's lacks those, and is no longer whole.

mod fence;
mod incarnation;
mod strays;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::watch;
use tollgate_protocol::encode;
use tollgate_wire::{REPLICAS, Relocation};

pub(crate) use self::fence::Fenced;
use self::incarnation::{Credential, Incarnation, Rank};
use self::strays::Strays;
use crate::consensus::peer::{Disk, others};
use crate::consensus::raft::Leadership;
use crate::halt::{Halt, Stopped};
use crate::host::LogDisk;
use crate::{Boot, Config, Host, Position, ReplicaId};

type Credentials = [Option<Credential>; REPLICAS];

/// What a replica keeps beside its vote.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    latest: Credentials,
    /// The latest that have had a floor.
    seated: Credentials,
    /// The serial under which this disk last had a floor, if it has had one.
    serial: Option<u64>,
    disk: Disk,
    /// The first term after the last restore that this disk has been through, or 0.
    restored: u64,
    /// See [`Report::born`](crate::Report::born).
    born: Option<Boot>,
    /// See [`Report::excused`](crate::Report::excused).
    excused: Option<[Boot; REPLICAS]>,
}

impl Record {
    /// The record of a disk that holds a backup, from which the judge is to go on in `term`.
    pub fn of_backup(term: u64) -> Self {
        Self { disk: Disk::Source, restored: term, ..Self::default() }
    }

    /// The record of a disk that an upgrade has written. It holds all that the judge has committed.
    pub fn of_upgrade() -> Self {
        Self { disk: Disk::Whole, ..Self::default() }
    }

    /// Stops excusing the disk of `peer`, unless it is the one `born` then, which has newly had a floor.
    ///
    /// A source has heard all four before it excuses any, so such a disk is a later one that has stood in.
    /// The list has the peers of replica `id` in order, and then its own disk, which takes the place.
    fn excuse_only(&mut self, id: ReplicaId, peer: ReplicaId, born: Boot) {
        if let Some(disks) = &mut self.excused
            && let Some(place) = others(id).position(|it| it == peer)
            && disks[place] != born
        {
            disks[place] = disks[REPLICAS - 1];
        }
    }

    /// What the record `saved` is worth on a copy of its disk, which may lack anything since.
    pub fn of_copy(saved: &[u8]) -> io::Result<Bytes> {
        let original: Self = borsh::from_slice(saved)?;
        // No judge has gone on from a restored disk that has yet to meet its peers.
        let is_newly_restored = original.disk == Disk::Source && original.excused.is_none();
        let restored = if is_newly_restored { 0 } else { original.restored };
        let copy = Self { disk: Disk::Blank, restored, born: None, excused: None, ..original };
        Ok(encode(&copy).into())
    }
}

/// A roster as it travels.
#[derive(BorshSerialize, BorshDeserialize)]
struct CrashVector {
    /// Its own place in `latest` says which process it is, since a superseded one sends no stamp.
    sender: ReplicaId,
    latest: Credentials,
    seated: [Seat; REPLICAS],
}

/// Which incarnation of a replica last had a floor, in few bytes. A stamp must fit a small packet.
#[derive(Default, BorshSerialize, BorshDeserialize)]
enum Seat {
    /// None, or an earlier one on the latest's disk.
    #[default]
    Unsaid,
    Latest,
    OnOtherDisk(Box<Credential>),
}

impl CrashVector {
    fn of(sender: ReplicaId, record: &Record) -> Self {
        let seat = |replica: usize| {
            let seated = record.seated[replica].as_ref()?;
            let latest = record.latest[replica].as_ref()?.incarnation();
            match seated.incarnation() {
                it if it == latest => Some(Seat::Latest),
                it if it.born == latest.born => None,
                _ => Some(Seat::OnOtherDisk(seated.clone().into())),
            }
        };
        let seated = std::array::from_fn(|replica| seat(replica).unwrap_or_default());
        Self { sender, latest: record.latest.clone(), seated }
    }

    fn seated(&self) -> Credentials {
        std::array::from_fn(|replica| match &self.seated[replica] {
            Seat::Unsaid => None,
            Seat::Latest => self.latest[replica].clone(),
            Seat::OnOtherDisk(credential) => Some((**credential).clone()),
        })
    }
}

pub(crate) struct Roster {
    config: Config,
    relocation: Option<Relocation>,
    log: Arc<dyn LogDisk>,
    halt: Halt,
    known: watch::Sender<Known>,
    /// The last version of the record that has been flushed.
    flushed: AtomicU64,
    strays: Strays,
}

struct Known {
    record: Record,
    own: Incarnation,
    /// How often the record has been saved.
    version: u64,
    /// See [`Roster::give_way`].
    has_given_way: bool,
}

impl Known {
    fn latest(&self, replica: ReplicaId) -> Option<Incarnation> {
        Some(self.record.latest.get(replica as usize)?.as_ref()?.incarnation())
    }

    fn is_superseded(&self, id: ReplicaId) -> bool {
        self.has_given_way || self.latest(id) != Some(self.own)
    }

    /// Notes that the replica goes on with this process's disk, and says whether that is news.
    fn seat(&mut self, id: ReplicaId) -> bool {
        let is_latest = self.latest(id) == Some(self.own);
        let Record { latest, seated, .. } = &mut self.record;
        let seat = &mut seated[id as usize];
        let is_news = is_latest && seat.as_ref().is_none_or(|it| it.incarnation() != self.own);
        if is_news {
            seat.clone_from(&latest[id as usize]);
        }
        is_news
    }
}

impl Roster {
    /// Reads the record, and writes nothing until this process [claims](Self::claim) its place.
    pub fn open(
        config: &Config,
        host: &Host,
        halt: &Halt,
        leadership: watch::Receiver<Leadership>,
    ) -> Result<Arc<Self>, Stopped> {
        let saved = host.log.record().map(|bytes| borsh::from_slice::<Record>(&bytes));
        let mut record = saved.transpose().map_err(|it| Stopped::disk(&it))?.unwrap_or_default();
        let serial = host.relocation.as_ref().map_or(0, |it| it.serial);
        let rank = Rank { serial, is_on_own_disk: record.serial.is_none_or(|it| it >= serial) };
        let born = *record.born.get_or_insert(host.boot);
        let since = Position::default();
        let own = Incarnation { rank, since, number: host.started_us, boot: host.boot, born };
        Ok(Arc::new(Self {
            config: config.clone(),
            relocation: host.relocation.clone(),
            log: host.log.clone(),
            halt: halt.clone(),
            known: watch::Sender::new(Known { record, own, version: 0, has_given_way: false }),
            flushed: AtomicU64::new(0),
            strays: Strays::new(leadership),
        }))
    }

    /// Makes this process its replica's latest if its rank allows, and says whether that took a
    /// change. Only one that has yet to take part in Raft may, since it must then rejoin afresh.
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
            self.enrol(known);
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
                self.enrol(known);
            }
            is_due
        })
    }

    fn enrol(&self, known: &mut Known) {
        let Config { id, genesis, identity, .. } = &self.config;
        let own = Credential::sign(genesis, identity, known.own, self.relocation.clone());
        known.record.latest[*id as usize] = Some(own);
    }

    /// Whether another process has taken this one's place.
    pub fn is_superseded(&self) -> bool {
        self.known.borrow().is_superseded(self.config.id)
    }

    /// Ends once one has.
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

    /// What this replica's disk is worth, and the first term after its last restore.
    pub fn disk(&self) -> (Disk, u64) {
        let Known { record, own, .. } = &*self.known.borrow();
        let seated = record.seated[self.config.id as usize].as_ref();
        let is_outdated = seated.is_some_and(|it| it.incarnation().born != own.born);
        match record.disk {
            Disk::Whole if is_outdated => (Disk::Blank, record.restored),
            // A source seats itself as it becomes one. A newly restored disk has yet to.
            Disk::Source if is_outdated && record.excused.is_some() => {
                (Disk::Blank, record.restored)
            }
            disk => (disk, record.restored),
        }
    }

    /// Whether any run has had a floor on this disk. If none has, it holds a backup or nothing.
    pub fn has_had_floor(&self) -> bool {
        self.known.borrow().record.serial.is_some()
    }

    /// The run that first used this disk, and the disks that it excuses.
    pub fn birth(&self) -> (Boot, Option<[Boot; REPLICAS]>) {
        let Record { born, excused, .. } = self.known.borrow().record;
        (born.expect("it is set at the start"), excused)
    }

    /// Makes this disk the one that the judge is to go on from, with the help of `disks`.
    pub fn make_source(&self, disks: [Boot; REPLICAS]) -> io::Result<()> {
        let marking = self.update(|known| {
            (known.record.disk, known.record.excused) = (Disk::Source, Some(disks));
            known.seat(self.config.id);
            true
        });
        marking.map(drop)
    }

    /// Changes what the disk is worth, and the last restore that it has been through.
    pub fn mark(&self, disk: Disk, restored: u64) -> io::Result<()> {
        let marking = self.update(|Known { record, .. }| {
            let is_changed = (record.disk, record.restored) != (disk, restored);
            (record.disk, record.restored) = (disk, restored);
            is_changed
        });
        marking.map(drop)
    }

    /// Makes the disk this process's own, and its replica's, once that has found its place free.
    pub fn adopt_disk(&self) -> io::Result<()> {
        let adopting = self.update(|known| {
            let serial = Some(known.own.rank.serial);
            let is_moved = std::mem::replace(&mut known.record.serial, serial) != serial;
            known.seat(self.config.id) || is_moved
        });
        adopting.map(drop)
    }

    /// Waits until all that is known now would survive a power cut.
    pub async fn flush(&self) -> io::Result<()> {
        let version = self.known.borrow().version;
        if self.flushed.load(Ordering::Acquire) < version {
            self.halt.disk(self.log.sync().await)?;
            self.flushed.fetch_max(version, Ordering::Release);
        }
        Ok(())
    }

    /// Takes up what is news in `stamp`, and fails if any of that is forged.
    fn merge(&self, stamp: &CrashVector) -> io::Result<()> {
        let enter = |record: &mut Record, replica: ReplicaId, credential: &Credential| {
            record.latest[replica as usize] = Some(credential.clone());
        };
        self.merge_list(&stamp.latest, |it| &it.latest, enter)?;
        let seat = |record: &mut Record, replica: ReplicaId, credential: &Credential| {
            record.seated[replica as usize] = Some(credential.clone());
            record.excuse_only(self.config.id, replica, credential.incarnation().born);
        };
        self.merge_list(&stamp.seated(), |it| &it.seated, seat)
    }

    fn merge_list(
        &self,
        heard: &Credentials,
        list: fn(&Record) -> &Credentials,
        enter: impl Fn(&mut Record, ReplicaId, &Credential),
    ) -> io::Result<()> {
        for (replica, credential) in (0..).zip(heard) {
            let Some(credential) = credential else { continue };
            let is_news = |known: &Known| {
                let listed = list(&known.record)[replica as usize].as_ref();
                Some(credential.incarnation()) > listed.map(Credential::incarnation)
            };
            if !is_news(&self.known.borrow()) {
                continue;
            }
            if !credential.is_valid(&self.config.genesis, replica) {
                return Err(io::Error::other("a peer's roster is forged"));
            }
            self.update(|known| {
                let is_news = is_news(known);
                if is_news {
                    enter(&mut known.record, replica, credential);
                }
                is_news
            })?;
        }
        Ok(())
    }

    /// The roster and its version, unless that is `told`. Fails if this process is superseded.
    fn stamp(&self, told: Option<u64>) -> io::Result<Option<(Bytes, u64)>> {
        let (known, sender) = (self.known.borrow(), self.config.id);
        if known.is_superseded(sender) {
            return Err(io::Error::other(format!("this is no longer replica {sender}")));
        }
        let stamp = || encode(&CrashVector::of(sender, &known.record)).into();
        Ok((told != Some(known.version)).then(|| (stamp(), known.version)))
    }

    /// Makes `change`, which says whether it is one. It is written before anyone can see it.
    fn update(&self, change: impl FnOnce(&mut Known) -> bool) -> io::Result<bool> {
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

/// L28. The others would take its term up, as that of a restore which has happened.
#[test]
fn a_copy_of_a_newly_restored_disk_has_been_through_no_restore() {
    let restored_on_copy = |original: Record| {
        let copy = Record::of_copy(&encode(&original)).unwrap();
        borsh::from_slice::<Record>(&copy).unwrap().restored
    };
    assert_eq!(restored_on_copy(Record::of_backup(7)), 0);
    assert_eq!(restored_on_copy(Record { disk: Disk::Whole, ..Record::of_backup(7) }), 7);
}
