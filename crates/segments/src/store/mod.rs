//! Writing, binding and reading payloads.

pub mod scrub;
mod state;
pub mod upkeep;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::state::{Binding, State};
use crate::files::{Files, Source};
use crate::index::{self, Slot};
use crate::packed::Packed;
use crate::record::{Id, Kind, Location, SegmentName};
use crate::summary::Summary;
use crate::writer::Writer;

/// A restore syncs by itself when this many bindings are in memory.
const MAX_UNSYNCED_BINDINGS: usize = 1 << 18;

/// The store's sizes. They may differ from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A random number that no party knows, from which segments' salts are made.
    pub salt: u64,
    /// A segment is closed at this size. Each buyer's repeated prefix is stored again in the next, so
    /// it should be several times the size of all the conversations that are under way.
    pub segment_bytes: u32,
    /// A segment is also closed at this age, so that a quiet market's tokens are deleted too.
    pub segment_age: Duration,
    /// Only a payload of this many bytes or more is searched for chunks that the segment has already.
    pub least_shared_bytes: usize,
    /// A payload that is not held can be found by its id until this many more have been appended,
    pub recent_payloads: usize,
    /// or this many more bytes,
    pub recent_bytes: u64,
    /// or this much time has passed.
    pub recent_age: Duration,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            salt: 0,
            segment_bytes: 256 << 20,
            segment_age: Duration::from_secs(3600),
            least_shared_bytes: 32 << 10,
            recent_payloads: 100_000,
            recent_bytes: 128 << 20,
            recent_age: Duration::from_secs(60),
        }
    }
}

/// How safe a recent payload is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// It must be appended before its claim is.
    Absent,
    /// The next flush will make it durable.
    Written,
    /// It would survive a power cut.
    Flushed,
}

/// What a read found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// The payload, as it was stored.
    Found(Packed),
    /// The store has no record of it.
    Absent,
    /// Its record fails its checksum. An append or a restore replaces it.
    Damaged,
    /// The disk has failed a read, so the store may yet have it.
    Unreadable,
}

/// A replica's payloads. After an error from a method that writes, it must be opened again.
///
/// Methods that return no `Result` never wait for the disk.
pub struct Store {
    files: Arc<dyn Files>,
    config: Config,
    // The locks are taken in this order.
    upkeep: Mutex<Upkeep>,
    /// Readers share it from finding a record to reading it, so that its segment is not deleted between.
    reading: RwLock<()>,
    /// One for each [`Kind`], as are the flushes.
    writers: [Mutex<Option<Writer>>; 2],
    flushes: [Mutex<()>; 2],
    /// Never held during a call to `files`.
    state: Mutex<State>,
}

/// What only syncs and collections use. They run one at a time.
struct Upkeep {
    saved: Summary,
    unsynced_index_files: BTreeSet<u64>,
    /// For each kind, the open segment and when a collection first saw it.
    open_since: [Option<(u32, Duration)>; 2],
}

impl Store {
    /// Opens or creates a store. The recent payloads are held for the log's entries up to `last_log_index`.
    ///
    /// Damage never stops it from opening: what is damaged is [`missing`](Self::missing). It fails if the disk
    /// does not deliver the recent payloads at all, since that may pass.
    pub fn open(files: Arc<dyn Files>, config: Config, last_log_index: u64) -> io::Result<Self> {
        let store = Self::load(files, config, last_log_index)?;
        store.flush()?;
        Summary::mend(&*store.files, &store.files.list()?)?;
        store.upkeep.lock().saved.save(&*store.files)?;
        Ok(store)
    }

    /// Opens a store without writing to it. The caller must only read.
    pub fn inspect(files: Arc<dyn Files>) -> io::Result<Self> {
        Self::load(files, Config::default(), 0)
    }

    fn load(files: Arc<dyn Files>, config: Config, last_log_index: u64) -> io::Result<Self> {
        let fallback_bytes = config.recent_bytes.saturating_mul(8);
        let state = State::load(&*files, &files.list()?, last_log_index, fallback_bytes)?;
        let upkeep = Upkeep {
            saved: state.summary(),
            // The last process may have been killed between writing one and syncing it.
            unsynced_index_files: state.index_files.keys().copied().collect(),
            open_since: [None; 2],
        };
        Ok(Self {
            files,
            config,
            upkeep: Mutex::new(upkeep),
            reading: RwLock::default(),
            writers: Default::default(),
            flushes: Default::default(),
            state: Mutex::new(state),
        })
    }

    /// Whether `id` is among the recent payloads.
    pub fn presence(&self, id: &Id) -> Presence {
        self.hold(id, 0)
    }

    /// Keeps a recent payload ready to be bound, until a checkpoint has reached the entry at `log_index`.
    pub fn hold(&self, id: &Id, log_index: u64) -> Presence {
        let mut state = self.state.lock();
        let Some(location) = state.hold(id, log_index) else { return Presence::Absent };
        match state.unflushed.get(&location.segment) {
            Some(&flushed) if location.end() > flushed => Presence::Written,
            _ => Presence::Flushed,
        }
    }

    /// Makes the recent payload `id` that of `answer`, and says whether there is such a payload.
    /// If not, the answer is missing unless it already had that payload.
    pub fn bind(&self, answer: u64, id: &Id) -> bool {
        let mut state = self.state.lock();
        let location = state.hold(id, 0);
        match location {
            Some(location) => state.bind(answer, location),
            None => state.bind_lacking(answer, *id),
        }
        location.is_some()
    }

    /// The size of the segments and the index.
    pub fn disk_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.segments.values().map(|segment| &segment.len).chain(state.index_files.values()).sum()
    }

    /// Writes payloads whose claims are on their way to the log. It does not flush them.
    pub fn append(&self, payloads: &[(Id, Packed)]) -> io::Result<()> {
        let new = {
            let state = self.state.lock();
            let stored = |id| state.recent.in_newest(id).and_then(|at| state.segment_with(at));
            let new = payloads.iter().filter(|(id, _)| stored(id).is_none());
            Vec::from_iter(new.map(|(id, payload)| (id, payload)))
        };
        let Config { recent_payloads, recent_bytes, .. } = self.config;
        self.write(Kind::Fresh, &new, |state, place, location| {
            // Only between calls, so that a long call cannot push out its own first payloads.
            if place == 0 {
                state.recent.end_generation_if_full(recent_payloads, recent_bytes);
            }
            state.recent.insert(*new[place].0, location);
        })
    }

    /// Writes the payloads of known answers, in place of any that they had. The next sync makes them durable.
    pub fn restore(&self, answers: &[(u64, Id, Packed)]) -> io::Result<()> {
        self.write_copies(answers)?;
        let is_due = self.state.lock().bindings.len() >= MAX_UNSYNCED_BINDINGS;
        if is_due { self.sync() } else { Ok(()) }
    }

    fn write_copies(&self, answers: &[(u64, Id, Packed)]) -> io::Result<()> {
        let payloads = Vec::from_iter(answers.iter().map(|(_, id, payload)| (id, payload)));
        self.write(Kind::Copied, &payloads, |state, place, at| state.bind(answers[place].0, at))
    }

    /// Calls `note` with each payload's place in `payloads` and its new record.
    fn write(
        &self,
        kind: Kind,
        payloads: &[(&Id, &Packed)],
        note: impl Fn(&mut State, usize, Location),
    ) -> io::Result<()> {
        let mut open = self.writers[kind as usize].lock();
        let mut done = 0;
        while done < payloads.len() {
            // A writer that fails is dropped, since its tables name bytes that were not written.
            let mut writer = open.take().map_or_else(|| self.new_segment(kind), Ok)?;
            if writer.is_full() {
                let full = std::mem::replace(&mut writer, self.new_segment(kind)?);
                writer.reuse_memory_of(full);
            }
            let locations = writer.append(&*self.files, payloads[done..].iter().copied())?;
            let mut state = self.state.lock();
            state.note_written(writer.name, locations.last().expect("it takes at least one").end());
            for location in locations {
                note(&mut state, done, location);
                done += 1;
            }
            *open = Some(writer);
        }
        Ok(())
    }

    fn new_segment(&self, kind: Kind) -> io::Result<Writer> {
        let mut state = self.state.lock();
        let number = state.next_segment;
        state.next_segment =
            number.checked_add(1).ok_or_else(|| io::Error::other("no segment number is left"))?;
        let salt = xxh3_64_with_seed(&number.to_le_bytes(), self.config.salt);
        let max_len = self.config.segment_bytes.min(u32::MAX / 2) as usize;
        Ok(Writer::new(SegmentName { number, salt, kind }, max_len, self.config.least_shared_bytes))
    }

    /// Makes all appended payloads durable. Appends go on meanwhile, and callers that wait share the next flush.
    pub fn flush(&self) -> io::Result<()> {
        self.flush_segments(Kind::Fresh)
    }

    fn flush_segments(&self, kind: Kind) -> io::Result<()> {
        let wanted = {
            let state = self.state.lock();
            let segments = state.unflushed.keys().map(|number| &state.segments[number]);
            Vec::from_iter(segments.filter(|it| it.name.kind == kind).map(|it| (it.name, it.len)))
        };
        for (name, wanted_len) in wanted {
            let _turn = self.flushes[kind as usize].lock();
            let state = self.state.lock();
            if state.unflushed.get(&name.number).is_none_or(|&flushed| flushed >= wanted_len) {
                continue;
            }
            let len = state.segments[&name.number].len;
            drop(state);
            self.files.sync(&name.file())?;
            let mut state = self.state.lock();
            if state.segments[&name.number].len == len {
                state.unflushed.remove(&name.number);
            } else {
                state.unflushed.insert(name.number, len);
            }
        }
        Ok(())
    }

    /// Makes all payloads and bindings durable. It must end before a checkpoint with their claims is written.
    pub fn sync(&self) -> io::Result<()> {
        self.sync_with(&mut self.upkeep.lock())
    }

    fn sync_with(&self, upkeep: &mut Upkeep) -> io::Result<()> {
        let (bindings, summary) = {
            let mut state = self.state.lock();
            state.syncing = Arc::new(std::mem::take(&mut state.bindings));
            (state.syncing.clone(), state.summary())
        };
        self.flush_segments(Kind::Fresh)?;
        self.flush_segments(Kind::Copied)?;
        if summary != upkeep.saved {
            summary.save(&*self.files)?;
            upkeep.saved = summary;
        }
        let resolve = |(&answer, binding)| Ok((answer, self.resolve(answer, binding)?));
        let failed_reads = self.files.failed_reads();
        let mut slots = bindings.iter().map(resolve).collect::<io::Result<Vec<_>>>()?;
        // A slot that could not be checked may be the only way to a sound record.
        if self.files.failed_reads() > failed_reads {
            slots.retain(|(_, location)| location.is_some());
        }
        self.write_slots(upkeep, &slots)?;
        self.state.lock().syncing = Arc::default();
        Ok(())
    }

    fn write_slots(&self, upkeep: &mut Upkeep, slots: &[Slot]) -> io::Result<()> {
        for (file, end) in index::write(&*self.files, slots)? {
            upkeep.unsynced_index_files.insert(file);
            let mut state = self.state.lock();
            let len = state.index_files.entry(file).or_default();
            *len = end.max(*len);
        }
        let unsynced = std::mem::take(&mut upkeep.unsynced_index_files);
        unsynced.into_iter().try_for_each(|file| self.files.sync(&index::file_name(file)))
    }

    /// Reads the payload `id`. Unless it is recent, it is found only with the number of its `answer`.
    pub fn get(&self, id: &Id, answer: Option<u64>) -> io::Result<Lookup> {
        let _reading = self.reading.read();
        let failed_reads = self.files.failed_reads();
        let bound = self.locate(answer)?.pop().and_then(|(_, location)| location);
        let recent = self.state.lock().recent.hold(id, 0);
        let mut lookup = Lookup::Absent;
        for location in bound.into_iter().chain(recent) {
            match self.read(location)? {
                Some((found, payload)) if found == *id => return Ok(Lookup::Found(payload)),
                None if self.state.lock().damaged.contains(&location) => lookup = Lookup::Damaged,
                _ => {}
            }
        }
        Ok(if self.files.failed_reads() > failed_reads { Lookup::Unreadable } else { lookup })
    }

    /// The payload at `location`, unless it is gone or damaged. Damage is remembered until a read of the disk
    /// succeeds, though a cache may have the payload meanwhile.
    fn read(&self, location: Location) -> io::Result<Option<(Id, Packed)>> {
        let state = self.state.lock();
        let Some(segment) = state.segment_at(location) else { return Ok(None) };
        let is_in_doubt = state.damaged.contains(&location);
        drop(state);
        if is_in_doubt && let Some(found) = segment.read(&*self.files, Source::Disk, location)? {
            self.state.lock().damaged.remove(&location);
            return Ok(Some(found));
        }
        let found = segment.read(&*self.files, Source::Anywhere, location)?;
        if found.is_none() {
            self.state.lock().damaged.insert(location);
        }
        Ok(found)
    }

    /// The slots of `answers`, with the bindings that are still in memory.
    fn locate(&self, answers: impl IntoIterator<Item = u64>) -> io::Result<Vec<Slot>> {
        let mut slots = Vec::from_iter(answers.into_iter().map(|answer| (answer, None)));
        // Memory comes first, because a binding leaves it only once it is on disk.
        let bindings = {
            let state = self.state.lock();
            Vec::from_iter(slots.iter().map(|(answer, _)| state.binding(*answer)))
        };
        if bindings.iter().any(Option::is_none) {
            index::read(&*self.files, Source::Anywhere, &mut slots)?;
        }
        for ((answer, location), binding) in slots.iter_mut().zip(bindings) {
            if let Some(binding) = binding {
                *location = self.resolve(*answer, &binding)?;
            }
        }
        Ok(slots)
    }

    fn resolve(&self, answer: u64, binding: &Binding) -> io::Result<Option<Location>> {
        let (id, unsynced) = match binding {
            Binding::To(location) => return Ok(Some(*location)),
            Binding::Lacking(lacking) => **lacking,
        };
        let mut slot = [(answer, unsynced)];
        if unsynced.is_none() {
            index::read(&*self.files, Source::Anywhere, &mut slot)?;
        }
        let [(_, Some(location))] = slot else { return Ok(None) };
        Ok(self.read(location)?.filter(|(found, _)| *found == id).map(|_| location))
    }
}
