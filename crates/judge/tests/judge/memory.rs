//! A machine made of memory, whose every part can be made to stall or to fail.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, pending, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_judge::host::{
    Anchor, Caller, Changes, Cpu, Export, Flushed, Job, Link, LogDisk, LogEntry, LogState,
    MemoryFiles, Network, Pool, Row, Staged, StateDisk, TableNo, Vote,
};
use tollgate_judge::{
    HistoryId, Operator, OperatorRecord, Peers, Position, Replica, Request, Response,
};
use tollgate_protocol::{Genesis, Identity};
use tollgate_wire::ReplicaId;

#[derive(Clone, Default)]
struct LogContents {
    state: LogState,
    record: Option<Bytes>,
    entries: BTreeMap<u64, LogEntry>,
}

#[derive(Default)]
pub struct Log {
    written: Mutex<LogContents>,
    flushed: Arc<Mutex<LogContents>>,
    pub flush_time: Mutex<Duration>,
    stalled: Mutex<Option<Vec<Flushed>>>,
    pub failure: Mutex<Option<ErrorKind>>,
}

impl Log {
    pub fn stall(&self) {
        *self.stalled.lock() = Some(vec![]);
    }

    pub fn resume(&self) {
        let waiting = self.stalled.lock().take();
        waiting.into_iter().flatten().for_each(|flushed| self.flush(flushed).unwrap());
    }

    pub fn after_power_cut(&self) -> Self {
        let contents = self.flushed.lock().clone();
        Self {
            written: contents.clone().into(),
            flushed: Arc::new(contents.into()),
            ..Self::default()
        }
    }

    fn write(
        &self,
        change: impl FnOnce(&mut LogState, &mut BTreeMap<u64, LogEntry>),
    ) -> io::Result<()> {
        let LogContents { state, entries, .. } = &mut *self.written.lock();
        change(state, entries);
        state.last = entries.values().last().map_or(state.purged, |entry| entry.position);
        Ok(())
    }
}

impl LogDisk for Log {
    fn state(&self) -> LogState {
        self.written.lock().state
    }

    fn size_bytes(&self) -> u64 {
        self.written.lock().entries.values().map(|entry| entry.commands.len() as u64).sum()
    }

    fn read(&self, indexes: Range<u64>, _: usize) -> io::Result<Vec<LogEntry>> {
        Ok(self.written.lock().entries.range(indexes).map(|(_, entry)| entry.clone()).collect())
    }

    fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.write(|state, _| state.vote = Some(vote))
    }

    fn record(&self) -> Option<Bytes> {
        self.written.lock().record.clone()
    }

    fn save_record(&self, record: Bytes) -> io::Result<()> {
        self.written.lock().record = Some(record);
        Ok(())
    }

    fn append(&self, entry: LogEntry) -> io::Result<()> {
        self.write(|_, entries| _ = entries.insert(entry.position.index, entry))
    }

    fn truncate(&self, index: u64) -> io::Result<()> {
        self.write(|_, entries| _ = entries.split_off(&index))
    }

    fn purge(&self, last: Position) -> io::Result<()> {
        self.write(|state, entries| {
            (state.purged, *entries) = (last, entries.split_off(&(last.index + 1)))
        })
    }

    fn flush(&self, flushed: Flushed) -> io::Result<()> {
        if let Some(waiting) = &mut *self.stalled.lock() {
            waiting.push(flushed);
        } else if let Some(kind) = *self.failure.lock() {
            flushed(Err(kind.into()));
        } else {
            let (disk, contents) = (self.flushed.clone(), self.written.lock().clone());
            let finish = move || {
                *disk.lock() = contents;
                flushed(Ok(()));
            };
            match *self.flush_time.lock() {
                Duration::ZERO => finish(),
                time => _ = tokio::spawn(sleep(time).map(|()| finish())),
            }
        }
        Ok(())
    }
}

type Rows = BTreeMap<(TableNo, Bytes), Bytes>;

/// As on a real disk, the anchor shares the rows that have not changed since.
#[derive(Clone, Default)]
struct Contents {
    position: Position,
    rows: Rows,
    anchor: Option<Anchor>,
    /// Each row that has been written over since, after the index of the checkpoint that had it.
    undo: Vec<(u64, (TableNo, Bytes), Option<Bytes>)>,
}

fn put(rows: &mut Rows, place: (TableNo, Bytes), value: Option<Bytes>) -> Option<Bytes> {
    match value {
        Some(value) => rows.insert(place, value),
        None => rows.remove(&place),
    }
}

fn digest(rows: &Rows) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(rows)
}

fn in_order(rows: Rows) -> tollgate_judge::host::Rows {
    Box::new(rows.into_iter().map(|((table, key), value)| Ok(Row { table, key, value })))
}

#[derive(Default)]
pub struct State {
    contents: Arc<Mutex<Contents>>,
    /// They are on the same disk as the rows.
    pub payloads: Arc<MemoryFiles>,
    /// Each row of this table is written with a bit flipped, as if it had gone wrong in memory.
    pub spoiled: Mutex<Option<TableNo>>,
    pub failure: Mutex<Option<ErrorKind>>,
}

impl State {
    /// The same rows, on another disk.
    pub fn copy(&self) -> Self {
        Self {
            contents: Arc::new(self.contents.lock().clone().into()),
            payloads: self.payloads.fork().into(),
            ..Self::default()
        }
    }

    /// Changes rows behind the replica's back.
    pub fn alter(&self, change: impl FnOnce(&mut Rows)) {
        change(&mut self.contents.lock().rows);
    }
}

impl StateDisk for State {
    fn position(&self) -> io::Result<Position> {
        Ok(self.contents.lock().position)
    }

    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.failure.lock().map_or(Ok(()), Err)?;
        Ok(self.contents.lock().rows.get(&(table, Bytes::copy_from_slice(key))).cloned())
    }

    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.failure.lock().map_or(Ok(()), Err)?;
        let rows = self.contents.lock().rows.clone();
        rows.range((table, Bytes::new())..(table + 1, Bytes::new()))
            .for_each(|(_, row)| visit(row));
        Ok(())
    }

    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        let contents = &mut *self.contents.lock();
        for (table, rows) in (0..).zip(changes) {
            let is_spoiled = *self.spoiled.lock() == Some(table);
            for (key, value) in rows.clone() {
                let spoil = |row: Bytes| [&[row[0] ^ 1], &row[1..]].concat().into();
                let value = if is_spoiled { value.map(spoil) } else { value };
                let place = (table, Bytes::copy_from_slice(&key));
                let old = put(&mut contents.rows, place.clone(), value);
                if contents.anchor.is_some() {
                    contents.undo.push((contents.position.index, place, old));
                }
            }
        }
        contents.position = position;
        Ok(())
    }

    fn export(&self) -> io::Result<Export> {
        let contents = self.contents.lock();
        Ok(Export { position: contents.position, rows: in_order(contents.rows.clone()) })
    }

    fn digest(&self) -> io::Result<u64> {
        Ok(digest(&self.contents.lock().rows))
    }

    fn anchor(&self) -> io::Result<Option<Anchor>> {
        Ok(self.contents.lock().anchor)
    }

    fn set_anchor(&self, anchor: Anchor) -> io::Result<()> {
        let mut contents = self.contents.lock();
        contents.anchor = Some(anchor);
        contents.undo.retain(|(index, ..)| *index >= anchor.position.index);
        Ok(())
    }

    fn export_anchor(&self) -> io::Result<tollgate_judge::host::Rows> {
        let Contents { mut rows, undo, .. } = self.contents.lock().clone();
        undo.into_iter().rev().for_each(|(_, place, old)| _ = put(&mut rows, place, old));
        Ok(in_order(rows))
    }

    fn stage(&self) -> io::Result<Box<dyn Staged>> {
        Ok(Box::new(Incoming(self.contents.clone(), Rows::new())))
    }
}

struct Incoming(Arc<Mutex<Contents>>, Rows);

impl Staged for Incoming {
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()> {
        self.1.extend(rows.into_iter().map(|row| ((row.table, row.key), row.value)));
        Ok(())
    }

    fn digest(&self) -> u64 {
        digest(&self.1)
    }

    fn install(self: Box<Self>, position: Position) -> io::Result<()> {
        *self.0.lock() = Contents { position, rows: self.1, ..Contents::default() };
        Ok(())
    }
}

/// Runs every job on the spot, unless its pool is stalled.
#[derive(Default)]
pub struct Processor {
    stalled: Mutex<Option<(Pool, Vec<Job>)>>,
    clock: Mutex<Duration>,
    /// What each reading of the clock adds to it.
    pub step: Mutex<Duration>,
    /// How long each flush of payloads takes.
    pub flush_time: Mutex<Duration>,
    /// How long each read of a payload in `files` takes. The disk does one at a time.
    pub read_time: Mutex<Duration>,
    files: Arc<MemoryFiles>,
    reads_end_at: Mutex<Option<Instant>>,
}

impl Processor {
    pub fn reading_from(files: &Arc<MemoryFiles>) -> Self {
        Self { files: files.clone(), ..Self::default() }
    }

    pub fn stall(&self, pool: Pool) {
        *self.stalled.lock() = Some((pool, vec![]));
    }

    /// Runs up to `count` jobs of a pool that stays stalled. One job may queue the next.
    pub fn run_stalled(&self, count: usize) {
        for _ in 0..count {
            let job = self.stalled.lock().as_mut().unwrap().1.extract_if(.., |_| true).next();
            job.into_iter().for_each(|job| job());
        }
    }

    pub fn resume(&self) {
        let stalled = self.stalled.lock().take();
        stalled.into_iter().flat_map(|(_, jobs)| jobs).for_each(|job| job());
    }
}

impl Cpu for Processor {
    fn spawn(&self, pool: Pool, job: Job) {
        if let Some((_, waiting)) = self.stalled.lock().as_mut().filter(|it| it.0 == pool) {
            return waiting.push(job);
        }
        let flush_time = *self.flush_time.lock();
        match pool == Pool::Flush && !flush_time.is_zero() {
            true => _ = tokio::spawn(sleep(flush_time).map(|()| job())),
            false => job(),
        }
    }

    fn spawn_with_result(&self, pool: Pool, job: Box<dyn FnOnce() -> Job + Send>) {
        let read_time = *self.read_time.lock();
        if pool != Pool::Segments || read_time.is_zero() {
            return self.spawn(pool, Box::new(|| job()()));
        }
        let reads_before = self.files.payload_reads();
        let hand_over = job();
        let took = read_time * (self.files.payload_reads() - reads_before) as u32;
        let mut last_end = self.reads_end_at.lock();
        let end = last_end.unwrap_or_else(Instant::now).max(Instant::now()) + took;
        *last_end = Some(end);
        tokio::spawn(sleep_until(end).map(|()| hand_over()));
    }

    fn thread_time(&self) -> Duration {
        let mut clock = self.clock.lock();
        *clock += *self.step.lock();
        *clock
    }
}

/// The replicas that are plugged in.
pub type Switch = watch::Sender<BTreeMap<ReplicaId, Replica>>;

/// How long a message takes to or from each replica. One between two takes the longer of theirs.
pub type Delays = Arc<Mutex<[Duration; 5]>>;

/// Hands on each item in order, as much later as `delay` says when it is sent.
fn delayed<T: Send + 'static>(
    mut items: BoxStream<'static, T>,
    delay: impl Fn() -> Duration + Send + 'static,
) -> BoxStream<'static, T> {
    let (sender, in_transit) = futures::channel::mpsc::unbounded();
    let (sending, handle) = async move {
        while let Some(item) = items.next().await {
            let arrival = Some(delay()).filter(|it| !it.is_zero()).map(sleep);
            let _ = sender.unbounded_send((arrival, item));
        }
    }
    .remote_handle();
    tokio::spawn(sending);
    let arrive = move |(arrival, item)| {
        let _until_dropped = &handle;
        OptionFuture::from(arrival).map(|_| item)
    };
    in_transit.then(arrive).boxed()
}

pub struct Cable {
    pub switch: Switch,
    pub id: ReplicaId,
    /// While it is set, the replica answers calls and those that it makes or has open go nowhere.
    pub is_mute: Arc<AtomicBool>,
    pub delays: Delays,
}

impl Network for Cable {
    fn exchange(
        &self,
        peer: ReplicaId,
        _: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        if self.is_mute.load(Ordering::Relaxed) {
            return stream::pending().boxed();
        }
        let (mut switch, ends) = (self.switch.subscribe(), [self.id, peer]);
        let is_cut =
            move |plugged: &BTreeMap<_, _>| !ends.iter().all(|end| plugged.contains_key(end));
        if is_cut(&switch.borrow()) {
            return stream::iter([Err(ErrorKind::HostUnreachable.into())]).boxed();
        }
        let is_mute = self.is_mute.clone();
        let silence = move |request| match is_mute.load(Ordering::Relaxed) {
            true => pending().boxed(),
            false => ready(request).boxed(),
        };
        let requests = requests.then(silence).boxed();
        let delays = self.delays.clone();
        let delay = move || {
            let delays = *delays.lock();
            ends.iter()
                .filter_map(|&end| delays.get(end as usize).copied())
                .max()
                .unwrap_or_default()
        };
        let responses = switch.borrow()[&peer]
            .exchange(Caller::Replica(self.id), delayed(requests, delay.clone()));
        let responses = delayed(responses, delay);
        responses.take_until(async move { drop(switch.wait_for(is_cut).await) }).boxed()
    }
}

/// The operator of `genesis`, who reaches the replicas that are plugged into `switch`.
pub fn operator<'a>(
    switch: &Switch,
    genesis: &Genesis,
    identity: Identity,
    record: &'a Mutex<OperatorRecord>,
) -> Operator<&'a Mutex<OperatorRecord>> {
    let peers = Peers::new(Arc::new(OperatorCable(switch.clone())));
    Operator { peers, identity, cluster: genesis.cluster, store: record, clock_s: 0 }
}

/// Founds a judge on the five empty replicas that are plugged into `switch`.
pub async fn found(switch: &Switch, genesis: &Genesis, identity: Identity) {
    let record = Mutex::new(OperatorRecord::NEW);
    let operator = operator(switch, genesis, identity, &record);
    operator.begin_when_ready(HistoryId(1)).await.unwrap().expect("the disks are empty");
}

struct OperatorCable(Switch);

impl Network for OperatorCable {
    fn exchange(
        &self,
        peer: ReplicaId,
        _: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        match self.0.borrow().get(&peer) {
            Some(replica) => replica.exchange(Caller::Operator, requests),
            None => stream::iter([Err(ErrorKind::HostUnreachable.into())]).boxed(),
        }
    }
}
