//! Work in the background: deleting what is dead, and finding what is missing.
//!
//! The store keeps no list of live answers. Each call is told them, so it is right after a snapshot too.

use std::io;
use std::ops::Range;
use std::time::Duration;

use super::{Store, Upkeep};
use crate::index::{self, Slot};
use crate::packed::Packed;
use crate::record::{Id, Kind, Location, SegmentName};
use crate::summary::Usage;

/// How many slots are read at a time.
pub(super) const PAGE_SLOTS: usize = 1024;

/// The answers whose payloads must be kept.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Live {
    /// All of these. Later ones are never deleted either.
    pub answers: Range<u64>,
    /// Earlier ones that a game or an audit has kept alive, in ascending order.
    pub late: Vec<u64>,
}

impl Live {
    /// The live answers from `first` on, in ascending order.
    pub fn starting_at(&self, first: u64) -> impl Iterator<Item = u64> {
        self.kept_within(first..self.answers.end)
    }

    fn kept_within(&self, range: Range<u64>) -> impl Iterator<Item = u64> {
        let late = &self.late[self.late.partition_point(|&answer| answer < range.start)..];
        let late_end = range.end.min(self.answers.start);
        let late = late.iter().copied().take_while(move |&answer| answer < late_end);
        late.chain(range.start.max(self.answers.start)..range.end)
    }
}

impl Store {
    /// The first `limit` live answers from `first` on whose payloads are absent, or known to be damaged.
    /// It reads only the index.
    pub fn missing(&self, live: &Live, first: u64, limit: usize) -> io::Result<Vec<u64>> {
        let mut missing = vec![];
        self.visit_slots(live.starting_at(first), |slots| {
            let state = self.state.lock();
            let lacking =
                slots.iter().filter(|(_, at)| at.and_then(|at| state.segment_with(at)).is_none());
            missing.extend(lacking.map(|(answer, _)| answer).take(limit - missing.len()));
            Ok(missing.len() < limit)
        })?;
        Ok(missing)
    }

    /// Visits `answers` with their payloads, if those can be read, until `max_bytes` have been passed.
    /// Returns the first answer that it did not visit. `visit` must not call the store.
    pub fn read_each(
        &self,
        answers: impl Iterator<Item = u64>,
        max_bytes: usize,
        mut visit: impl FnMut(u64, Option<(Id, Packed)>),
    ) -> io::Result<Option<u64>> {
        let mut bytes = 0;
        let mut next = None;
        self.visit_slots(answers, |slots| {
            for &(answer, location) in slots {
                if bytes > max_bytes {
                    next = Some(answer);
                    return Ok(false);
                }
                let found = location.map_or(Ok(None), |location| self.read(location))?;
                let record_bytes = location.map_or(size_of::<Slot>(), |it| it.len as usize);
                bytes += record_bytes.max(found.as_ref().map_or(0, |(_, it)| it.bytes().len()));
                visit(answer, found);
            }
            Ok(true)
        })?;
        Ok(next)
    }

    /// Visits the slots of `answers` a page at a time, for as long as `visit` returns true.
    fn visit_slots(
        &self,
        mut answers: impl Iterator<Item = u64>,
        mut visit: impl FnMut(&[Slot]) -> io::Result<bool>,
    ) -> io::Result<()> {
        loop {
            let _reading = self.reading.read();
            let slots = self.locate(answers.by_ref().take(PAGE_SLOTS))?;
            if slots.is_empty() || !visit(&slots)? {
                return Ok(());
            }
        }
    }

    /// Durably forgets the payloads of the answers from `first` on, whose numbers will be given out again.
    pub fn unbind_from(&self, first: u64) -> io::Result<()> {
        let upkeep = &mut *self.upkeep.lock();
        self.sync_with(upkeep)?;
        let end = {
            let mut state = self.state.lock();
            state.recent.rewind();
            state.answers_end()
        };
        for file in index::file_of(first)..index::file_of(end) {
            let mut slots = self.locate(index::answers_in(file).filter(|&it| it >= first))?;
            slots.retain_mut(|(_, location)| location.take().is_some());
            self.write_slots(upkeep, &slots)?;
        }
        Ok(())
    }

    /// Frees what is no longer needed, given a durable checkpoint at the log entry `checkpoint` in which
    /// `live` are the live answers. `now` is from any clock that never goes back.
    ///
    /// A closed segment is deleted once less than half of it can be live, and what is live is copied first.
    /// So neither a slow game nor a flood of refused claims pins more than twice the bytes that are needed.
    /// One that the disk fails to read stays for as long as that may hide a live payload.
    pub fn collect(&self, live: &Live, checkpoint: u64, now: Duration) -> io::Result<()> {
        let upkeep = &mut *self.upkeep.lock();
        self.close_old_segments(upkeep, now);
        let mut state = self.state.lock();
        state.recent.release(checkpoint, now, self.config.recent_age);
        let end = state.answers_end();
        let candidates = state.closed_segments().filter(|it| {
            it.usage.answers.end <= live.answers.start || is_sparse(&it.usage, it.len)
        });
        let candidates =
            Vec::from_iter(candidates.map(|it| (it.name, it.len, it.usage.answers.clone())));
        drop(state);

        let mut emptied = vec![];
        let mut copied_bytes = 0;
        for (name, len, answers) in candidates {
            let kept = live.kept_within(answers.start..answers.end.min(end));
            let failed_reads = self.files.failed_reads();
            let is_all_read = || self.files.failed_reads() == failed_reads;
            let records = self.records_in(name, kept)?;
            if !is_all_read() {
                continue;
            }
            let mut usage = Usage::default();
            records.iter().for_each(|&(answer, location)| usage.add(answer, location));
            if !is_sparse(&usage, len) {
                self.state.lock().segments.entry(name.number).and_modify(|it| it.usage = usage);
            } else if records.is_empty() || copied_bytes < u64::from(self.config.segment_bytes / 4)
            {
                // The next checkpoint waits for this call, so the remaining copies wait for the next.
                copied_bytes += usage.bytes;
                self.copy_forward(&records)?;
                emptied.extend(is_all_read().then_some(name));
            }
        }
        if !emptied.is_empty() {
            self.sync_with(upkeep)?;
        }
        emptied.into_iter().try_for_each(|name| self.delete_segment(name))?;
        self.delete_dead_index_files(upkeep, live)
    }

    fn close_old_segments(&self, upkeep: &mut Upkeep, now: Duration) {
        for kind in [Kind::Fresh, Kind::Copied].map(|kind| kind as usize) {
            let mut writer = self.writers[kind].lock();
            let open = writer.as_ref().map(|writer| writer.name.number);
            match upkeep.open_since[kind].filter(|&(number, _)| Some(number) == open) {
                None => upkeep.open_since[kind] = open.map(|number| (number, now)),
                Some((_, since)) if now.saturating_sub(since) >= self.config.segment_age => {
                    *writer = None;
                    self.state.lock().open[kind] = None;
                }
                Some(_) => {}
            }
        }
    }

    /// Those of `answers` that are bound to a record in `segment`.
    fn records_in(
        &self,
        segment: SegmentName,
        answers: impl Iterator<Item = u64>,
    ) -> io::Result<Vec<(u64, Location)>> {
        let mut records = vec![];
        self.visit_slots(answers, |slots| {
            let bound = slots.iter().filter_map(|&(answer, location)| Some((answer, location?)));
            records.extend(bound.filter(|(_, location)| location.segment == segment.number));
            Ok(true)
        })?;
        Ok(records)
    }

    /// A damaged record is left behind, and its answer stays missing.
    fn copy_forward(&self, records: &[(u64, Location)]) -> io::Result<()> {
        for group in records.chunks(16) {
            let mut copies = vec![];
            for &(answer, location) in group {
                copies.extend(self.read(location)?.map(|(id, payload)| (answer, id, payload)));
            }
            self.write_copies(&copies)?;
        }
        Ok(())
    }

    fn delete_segment(&self, name: SegmentName) -> io::Result<()> {
        {
            let _no_readers = self.reading.write();
            let mut state = self.state.lock();
            state.segments.remove(&name.number);
            state.unflushed.remove(&name.number);
            state.damaged.retain(|location| location.segment != name.number);
        }
        self.files.remove(&name.file())
    }

    fn delete_dead_index_files(&self, upkeep: &mut Upkeep, live: &Live) -> io::Result<()> {
        let mut files = Vec::from_iter(self.state.lock().index_files.keys().copied());
        files.retain(|&file| live.kept_within(index::answers_in(file)).next().is_none());
        for file in files {
            self.state.lock().index_files.remove(&file);
            upkeep.unsynced_index_files.remove(&file);
            self.files.remove(&index::file_name(file))?;
        }
        Ok(())
    }
}

fn is_sparse(usage: &Usage, segment_len: u64) -> bool {
    usage.bytes <= segment_len / 2
}
