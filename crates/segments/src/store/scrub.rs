//! Finds out whether the disk still holds what it was given.
//!
//! Caches keep serving bytes that the disk has lost, until a restart empties them. So the scrub reads past them all.

use std::collections::BTreeMap;
use std::io;

use super::Store;
use super::upkeep::{Live, PAGE_SLOTS};
use crate::files::{ReadAhead, Source};
use crate::index::{self, Slot};
use crate::record::Location;

/// Answers that follow each other mostly lie side by side, so one read of the disk serves many.
const READ_BYTES: usize = 64 << 10;

/// What one step of a scrub found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scrubbed {
    /// Where the next step starts, unless this one reached the end.
    pub next: Option<u64>,
    /// The answers whose payloads the disk lacks, whether damaged or absent. A cache may still have some.
    pub damaged: Vec<u64>,
}

impl Store {
    /// Checks about `max_bytes` of live payloads, from the answer `first` on. The caller sets the pace.
    pub fn scrub(&self, live: &Live, first: u64, max_bytes: usize) -> io::Result<Scrubbed> {
        let mut answers = live.starting_at(first);
        let mut damaged = vec![];
        let mut bytes = 0;
        loop {
            let page = Vec::from_iter(answers.by_ref().take(PAGE_SLOTS));
            if page.is_empty() {
                return Ok(Scrubbed { next: None, damaged });
            }
            self.mend_slots(&page)?;
            let _reading = self.reading.read();
            let mut readers = BTreeMap::new();
            for (answer, location) in self.locate(page)? {
                if bytes > max_bytes {
                    return Ok(Scrubbed { next: Some(answer), damaged });
                }
                let found = location.map_or(Ok(None), |at| self.check_record(at, &mut readers))?;
                let record_bytes = location.map_or(size_of::<Slot>(), |it| it.len as usize);
                bytes += record_bytes.max(found.unwrap_or(0));
                damaged.extend(found.is_none().then_some(answer));
            }
        }
    }

    /// The length of the payload at `location`, if the disk has it whole. `readers` has one for each segment.
    fn check_record<'a>(
        &'a self,
        location: Location,
        readers: &mut BTreeMap<u32, ReadAhead<'a>>,
    ) -> io::Result<Option<usize>> {
        let state = self.state.lock();
        let Some(segment) = state.segment_at(location) else { return Ok(None) };
        // Nothing beyond this length is read ahead, since it may be written in the meantime.
        let file_len = state.segments[&segment.number].len as usize;
        drop(state);
        let new_reader = || ReadAhead::new(&*self.files, segment.file(), file_len, READ_BYTES);
        let reader = readers.entry(segment.number).or_insert_with(new_reader);
        let record = reader.read(location.offset as usize, location.len as usize)?.to_vec();
        let found = match segment.unpack(&*self.files, Source::Disk, location, record)? {
            // A bad sector further on fails a read ahead as a whole.
            None => segment.read(&*self.files, Source::Disk, location)?,
            found => found,
        };
        match found {
            Some(_) => self.state.lock().damaged.remove(&location),
            None => self.state.lock().damaged.insert(location),
        };
        Ok(found.map(|(_, payload)| payload.bytes().len()))
    }

    /// Writes those slots of `answers` again that only a cache still has.
    fn mend_slots(&self, answers: &[u64]) -> io::Result<()> {
        if self.slots_only_in_cache(answers)?.is_empty() {
            return Ok(());
        }
        // A sync may have been writing them, and now none can be.
        let upkeep = &mut *self.upkeep.lock();
        let slots = self.slots_only_in_cache(answers)?;
        self.write_slots(upkeep, &slots)
    }

    fn slots_only_in_cache(&self, answers: &[u64]) -> io::Result<Vec<Slot>> {
        let read = |source| {
            let mut slots = Vec::from_iter(answers.iter().map(|&answer| (answer, None)));
            index::read(&*self.files, source, &mut slots).map(|()| slots)
        };
        let pairs = read(Source::Anywhere)?.into_iter().zip(read(Source::Disk)?);
        let lost = pairs.filter(|(cached, stored)| cached.1.is_some() && cached != stored);
        Ok(lost.map(|(cached, _)| cached).collect())
    }
}
