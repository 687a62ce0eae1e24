//! What the store keeps in memory, and how a start works it out from the files.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use crate::files::Files;
use crate::index;
use crate::recent::Recent;
use crate::record::{Id, Kind, Location, SegmentName};
use crate::summary::{Summary, Usage};

pub struct Segment {
    pub name: SegmentName,
    pub len: u64,
    pub usage: Usage,
}

/// What is to be written to an answer's slot.
#[derive(Clone)]
pub enum Binding {
    To(Location),
    /// The payload was not among the recent ones. The answer keeps its record only if that has this id.
    /// The record is the one given here, or else the one in the index.
    Lacking(Box<(Id, Option<Location>)>),
}

pub struct State {
    pub segments: BTreeMap<u32, Segment>,
    pub next_segment: u32,
    /// For each kind, the segment that may still grow.
    pub open: [Option<u32>; 2],
    /// The segments that have unflushed records, and where those begin.
    pub unflushed: BTreeMap<u32, u64>,
    /// Every fresh record to come will be at or after this place.
    fresh_end: Location,
    pub recent: Recent,
    /// Bindings made since the last sync began.
    pub bindings: BTreeMap<u64, Binding>,
    /// Those that a sync is writing to the index.
    pub syncing: Arc<BTreeMap<u64, Binding>>,
    /// The length of each of the index's files.
    pub index_files: BTreeMap<u64, u64>,
    /// Records that have failed a read. A scrub finds them again after a restart.
    pub damaged: BTreeSet<Location>,
}

impl State {
    /// Reads the summary and the recent records, and writes nothing. If the summary is lost, the last
    /// `fallback_bytes` of fresh segments count as recent.
    pub fn load(
        files: &dyn Files,
        listing: &[(String, u64)],
        held_until: u64,
        fallback_bytes: u64,
    ) -> io::Result<Self> {
        let summary = Summary::load(files, listing)?;
        let mut segments = BTreeMap::new();
        let mut index_files = BTreeMap::new();
        for (file, len) in listing {
            if let Some(name) = SegmentName::parse(file) {
                let known = |it: &Summary| it.usage.get(&name.number).cloned().unwrap_or_default();
                let usage = summary.as_ref().map_or(Usage::UNKNOWN, known);
                let len = (*len).min(u32::MAX.into());
                segments.insert(name.number, Segment { name, len, usage });
            }
            index_files.extend(index::parse_name(file).map(|file| (file, *len)));
        }
        let fresh = || segments.values().filter(|it: &&Segment| it.name.kind == Kind::Fresh);
        let scan_from = summary.as_ref().map(|it| it.scan_from).unwrap_or_else(|| {
            let mut bytes = 0;
            let first = fresh().rev().find(|segment| {
                bytes += segment.len;
                bytes >= fallback_bytes
            });
            Location::start_of(first.map_or(0, |segment| segment.name.number))
        });
        let mut recent = Recent::new(held_until);
        // A process that was killed may have left records that a power cut would still lose.
        let mut unflushed = BTreeMap::new();
        for Segment { name, len, .. } in fresh().filter(|it| it.name.number >= scan_from.segment) {
            let offset = if name.number == scan_from.segment { scan_from.offset } else { 0 };
            let failed_reads = files.failed_reads();
            name.scan(files, offset as usize, *len as usize, |id, at| recent.insert(id, at))?;
            // No index leads to a recent payload, and no later start would look here again.
            if files.failed_reads() > failed_reads {
                return Err(io::Error::other(format!(
                    "cannot read the payloads in {}",
                    name.file()
                )));
            }
            unflushed.insert(name.number, 0);
        }
        recent.end_generation(0);
        let after_last = segments.last_key_value().map_or(0, |(last, _)| last.saturating_add(1));
        let next_segment = after_last.max(summary.map_or(0, |it| it.next_segment));
        Ok(Self {
            segments,
            next_segment,
            open: [None; 2],
            unflushed,
            fresh_end: Location::start_of(next_segment),
            recent,
            bindings: BTreeMap::new(),
            syncing: Arc::default(),
            index_files,
            damaged: BTreeSet::new(),
        })
    }

    pub fn summary(&self) -> Summary {
        Summary {
            scan_from: self.recent.oldest().unwrap_or(self.fresh_end),
            next_segment: self.next_segment,
            usage: self.segments.iter().map(|(&number, it)| (number, it.usage.clone())).collect(),
        }
    }

    /// Records have been appended to a segment, which is now `len` long.
    pub fn note_written(&mut self, name: SegmentName, len: u64) {
        let new = Segment { name, len: 0, usage: Usage::default() };
        let segment = self.segments.entry(name.number).or_insert(new);
        self.unflushed.entry(name.number).or_insert(segment.len);
        segment.len = len;
        self.open[name.kind as usize] = Some(name.number);
        if name.kind == Kind::Fresh {
            self.fresh_end = Location { segment: name.number, offset: len as u32, len: 0 };
        }
    }

    /// The segment with the record at `location`, unless the record is gone or known to be damaged.
    pub fn segment_with(&self, location: Location) -> Option<SegmentName> {
        self.segment_at(location).filter(|_| !self.damaged.contains(&location))
    }

    /// The same, whether or not the record has failed a read.
    pub fn segment_at(&self, location: Location) -> Option<SegmentName> {
        let segment = self.segments.get(&location.segment)?;
        (location.end() <= segment.len).then_some(segment.name)
    }

    /// Like [`Recent::hold`], but passes over a damaged record.
    pub fn hold(&mut self, id: &Id, log_index: u64) -> Option<Location> {
        self.recent.hold(id, log_index).filter(|&location| self.segment_with(location).is_some())
    }

    pub fn bind(&mut self, answer: u64, location: Location) {
        self.bindings.insert(answer, Binding::To(location));
        let segment = self.segments.get_mut(&location.segment).expect("the record was just found");
        // Claims are applied in order, so this one is being applied again and was counted before.
        let is_counted =
            segment.name.kind == Kind::Fresh && segment.usage.answers.contains(&answer);
        if !is_counted {
            segment.usage.add(answer, location);
        }
    }

    pub fn bind_lacking(&mut self, answer: u64, id: Id) {
        let unsynced = self.binding(answer).and_then(|binding| match binding {
            Binding::To(location) => Some(location),
            Binding::Lacking(lacking) => lacking.1,
        });
        self.bindings.insert(answer, Binding::Lacking(Box::new((id, unsynced))));
    }

    /// A binding that the index on disk may not have yet.
    pub fn binding(&self, answer: u64) -> Option<Binding> {
        self.bindings.get(&answer).or_else(|| self.syncing.get(&answer)).cloned()
    }

    /// No answer from this one on is bound. Not for use during a sync.
    pub fn answers_end(&self) -> u64 {
        let on_disk = self.index_files.keys().last().map(|&file| index::answers_in(file).end);
        let in_memory = self.bindings.keys().last().map(|answer| answer + 1);
        on_disk.max(in_memory).unwrap_or(0)
    }

    /// The segments to which no more records or answers can be added.
    pub fn closed_segments(&self) -> impl Iterator<Item = &Segment> {
        let first_recent = self.recent.oldest().map_or(u32::MAX, |location| location.segment);
        self.segments.values().filter(move |Segment { name, .. }| {
            !self.open.contains(&Some(name.number))
                && (name.kind == Kind::Copied || name.number < first_recent)
        })
    }
}
