//! Appending to a log, and keeping it short. All of this blocks.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::PathBuf;

use super::moves::Moves;
use super::record::{Files, Framing, Record};
use super::recovery::Logs;
use crate::disk;
use crate::twin_file::{self, TwinFile};

pub struct Writer {
    logs: Logs,
    moves: Moves,
    path: PathBuf,
    framing: Framing,
    segment_bytes: usize,
    /// Shows other processes that this one lives.
    lock: Option<File>,
    /// What the log holds, or would hold if no write had failed.
    files: Files,
    /// The numbers of the segments on disk, oldest first.
    segments: VecDeque<u64>,
    last_segment: u64,
    /// The last of those, and its length. None until the first write, and after one that has failed.
    current: Option<(TwinFile, usize)>,
    is_failing: bool,
}

impl Writer {
    pub fn new(logs: Logs, moves: Moves, segment_bytes: usize) -> Self {
        let path = logs.new_path();
        Self {
            framing: Framing::of(&path),
            logs,
            moves,
            path,
            segment_bytes,
            lock: None,
            files: Files::new(),
            segments: VecDeque::new(),
            last_segment: 0,
            current: None,
            is_failing: false,
        }
    }

    pub fn append(&mut self, records: Vec<Record>, must_flush: bool) -> io::Result<()> {
        let mut frames = vec![];
        for record in records {
            self.framing.append(&record, &mut frames);
            record.apply(&mut self.files, self.last_segment);
        }
        let result =
            if self.files.is_empty() { self.clear() } else { self.write(frames, must_flush) };
        if let Err(error) = &result {
            self.current = None;
            if !self.is_failing {
                tracing::warn!(%error, log = %self.path.display(), "cannot write; a restart would forget the purchases under way");
            }
        }
        self.is_failing = result.is_err();
        result
    }

    fn write(&mut self, mut frames: Vec<u8>, must_flush: bool) -> io::Result<()> {
        self.current.take_if(|(file, _)| file.is_removed());
        let is_broken = self.current.is_none();
        let is_full = self.current.as_ref().is_none_or(|(_, length)| *length >= self.segment_bytes);
        let is_new = is_full
            && match self.begin_segment() {
                Err(error) if disk::is_shortage(&error) && !is_broken => false,
                result => result.map(|()| true)?,
            };
        let stale_up_to = match is_new {
            true if is_broken => self.last_segment,
            true if self.is_mostly_dead() => self.segments[1],
            _ => 0,
        };
        if is_new && self.segments.len() == 1 {
            frames.clear();
        }
        let is_stale = |segment: u64| is_new && segment <= stale_up_to;
        for (&file, it) in
            self.files.iter().take_while(|_| is_new).filter(|it| is_stale(it.1.segment))
        {
            let copy = Record::Create { file, name: it.name.clone(), bytes: it.bytes.clone() };
            self.framing.append(&copy, &mut frames);
        }
        let (file, length) = self.current.as_mut().expect("a segment has been begun");
        let written = file.write_all_at(&frames, *length);
        *length += frames.len();
        let flushed = written
            .and_then(|()| if must_flush || is_new { file.first().sync_data() } else { Ok(()) });
        if is_new && flushed.is_ok() {
            let copied = self.files.values_mut().filter(|it| is_stale(it.segment));
            copied.for_each(|it| it.segment = self.last_segment);
            self.remove_unneeded();
        } else if is_new {
            // A disk that stays full must not gain a segment with every try.
            _ = self.segments.pop_back().map(|it| twin_file::remove(&self.segment_path(it)));
        }
        flushed
    }

    /// Whether the files that began in the two oldest segments should be copied, so that those can go.
    fn is_mostly_dead(&self) -> bool {
        let live_bytes: usize = self.files.values().map(|it| it.name.len() + it.bytes.len()).sum();
        self.segments.len() > 3 + 4 * live_bytes / self.segment_bytes
    }

    fn begin_segment(&mut self) -> io::Result<()> {
        if self.lock.is_none() || !Logs::is_begun(&self.path) {
            let [lock, settled] = self.logs.begin(&self.path)?;
            self.lock = Some(lock);
            self.moves.signal_with(settled);
        }
        let path = self.segment_path(self.last_segment + 1);
        let file = TwinFile::open(&path)?;
        disk::flush(file.first(), &path)?;
        self.last_segment += 1;
        self.segments.push_back(self.last_segment);
        self.current = Some((file, 0));
        Ok(())
    }

    /// An idle gateway leaves nothing of its users' on the disk.
    fn clear(&mut self) -> io::Result<()> {
        if !self.remove_unneeded() {
            return Err(io::Error::other("an old segment cannot be removed"));
        }
        match &mut self.current {
            Some((file, length @ 1..)) => file.clear().map(|()| *length = 0),
            _ => Ok(()),
        }
    }

    /// The oldest go first, since a later one may say that their files are removed. False if one stays.
    fn remove_unneeded(&mut self) -> bool {
        let in_use = self.last_segment + u64::from(self.current.is_none());
        let first_needed = self.files.values().map(|it| it.segment).min().unwrap_or(in_use);
        while let Some(&oldest) = self.segments.front().filter(|&&it| it < first_needed) {
            if twin_file::remove(&self.segment_path(oldest)).is_err() {
                return false;
            }
            self.segments.pop_front();
        }
        true
    }

    fn segment_path(&self, segment: u64) -> PathBuf {
        self.path.join(segment.to_string())
    }
}
