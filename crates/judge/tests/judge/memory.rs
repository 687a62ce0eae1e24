//! A machine made of memory, whose every part can be made to stall or to fail.

use std::collections::BTreeMap;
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
use tollgate_judge::host::{
    Caller, Changes, Cpu, Export, Flushed, Job, Link, LogDisk, LogEntry, LogState, Network, Pool,
    Row, Staged, StateDisk, TableNo, Vote,
};
use tollgate_judge::{Position, Replica, Request, Response};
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
                time => _ = tokio::spawn(tokio::time::sleep(time).map(|()| finish())),
            }
        }
        Ok(())
    }
}

type Rows = BTreeMap<(TableNo, Bytes), Bytes>;

#[derive(Default)]
pub struct State {
    contents: Arc<Mutex<(Position, Rows)>>,
    pub failure: Mutex<Option<ErrorKind>>,
}

impl State {
    /// The same rows, on another disk.
    pub fn copy(&self) -> Self {
        Self { contents: Arc::new(self.contents.lock().clone().into()), ..Self::default() }
    }

    /// Changes rows behind the replica's back.
    pub fn alter(&self, change: impl FnOnce(&mut Rows)) {
        change(&mut self.contents.lock().1);
    }
}

impl StateDisk for State {
    fn position(&self) -> io::Result<Position> {
        Ok(self.contents.lock().0)
    }

    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.failure.lock().map_or(Ok(()), Err)?;
        Ok(self.contents.lock().1.get(&(table, Bytes::copy_from_slice(key))).cloned())
    }

    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.failure.lock().map_or(Ok(()), Err)?;
        let rows = self.contents.lock().1.clone();
        rows.range((table, Bytes::new())..(table + 1, Bytes::new()))
            .for_each(|(_, row)| visit(row));
        Ok(())
    }

    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        let mut contents = self.contents.lock();
        for (table, rows) in (0..).zip(changes) {
            for (key, value) in rows.clone() {
                match value {
                    Some(value) => contents.1.insert((table, key.to_vec().into()), value),
                    None => contents.1.remove(&(table, key.to_vec().into())),
                };
            }
        }
        contents.0 = position;
        Ok(())
    }

    fn export(&self) -> io::Result<Export> {
        let (position, rows) = self.contents.lock().clone();
        let rows = rows.into_iter().map(|((table, key), value)| Ok(Row { table, key, value }));
        Ok(Export { position, rows: Box::new(rows) })
    }

    fn stage(&self) -> io::Result<Box<dyn Staged>> {
        Ok(Box::new(Incoming(self.contents.clone(), Rows::new())))
    }
}

struct Incoming(Arc<Mutex<(Position, Rows)>>, Rows);

impl Staged for Incoming {
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()> {
        self.1.extend(rows.into_iter().map(|row| ((row.table, row.key), row.value)));
        Ok(())
    }

    fn install(self: Box<Self>, position: Position) -> io::Result<()> {
        *self.0.lock() = (position, self.1);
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
}

impl Processor {
    pub fn stall(&self, pool: Pool) {
        *self.stalled.lock() = Some((pool, vec![]));
    }

    /// Runs the first `count` jobs of a pool that stays stalled.
    pub fn run_stalled(&self, count: usize) {
        let jobs = Vec::from_iter(self.stalled.lock().as_mut().unwrap().1.drain(..count));
        jobs.into_iter().for_each(|job| job());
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
        job();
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
            let arrival = Some(delay()).filter(|it| !it.is_zero()).map(tokio::time::sleep);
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
