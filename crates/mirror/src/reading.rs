//! Reading one source's entries up to a head that three replicas have signed.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures::stream::BoxStream;
use tokio::time::Instant;
use tollgate_judge_state::STRETCH_BYTES;
use tollgate_protocol::Head;
use tollgate_rules::FORMAT;
use tollgate_wire::{LogPart, LogRequest, Record};

use crate::log::Signatures;
use crate::parts::Parts;
use crate::sources::{Patience, Source};
use crate::stretch::Stretch;

const TIMEOUT: Duration = Duration::from_secs(3);
/// What a source earns with each stretch, which is a second of an idle log, and with each entry.
pub const TIME_PER_STRETCH: Duration = Duration::from_millis(500);
const TIME_PER_ENTRY: Duration = Duration::from_millis(1);
/// Several times the largest that a leader makes, and less than the store's limit.
const MAX_ENTRY_BYTES: usize = 3 << 20;
/// Several times all the log that a replica keeps. It bounds what a liar can put on the disk.
/// A stretch into a new epoch may be a whole backlog, and is bounded by the disk's free room instead.
pub const MAX_STRETCH_BYTES: usize = if cfg!(test) { 24 << 20 } else { 2 << 30 };

/// Why a source is left.
#[derive(Debug, PartialEq, Eq)]
pub enum Miss {
    Silent,
    Compacted,
    Wrong,
    Slow,
    NoRoom,
}

pub async fn next_target(parts: &Parts, tip: &Head) -> Signatures {
    let mut tally = parts.tally.subscribe();
    loop {
        if let Some(target) = tally.borrow_and_update().next_target(tip) {
            return target;
        }
        tally.changed().await.expect("the parts hold the sender");
    }
}

/// Whether the entries that `source` has after `start` hash to `end`. None of them is kept.
pub async fn links(source: &Source, start: &Head, end: &Head) -> bool {
    let mut reader = Reader::after(source, start);
    let mut log = start.log;
    for _ in start.index..end.index {
        match reader.next().await {
            Ok(it) if it.commands.len() <= MAX_ENTRY_BYTES => {
                log = Head::link(FORMAT, log, it.term, it.index, &it.commands);
            }
            _ => return false,
        }
    }
    log == end.log
}

pub struct Reader {
    stream: BoxStream<'static, LogPart>,
    /// Those that have come ahead of their signatures.
    records: VecDeque<Record>,
    patience: Patience,
    /// How long it has been waited for, less half of the log time that it has brought.
    pub lag: Duration,
}

impl Reader {
    pub fn after(source: &Source, head: &Head) -> Self {
        Self {
            stream: source.read(LogRequest::Entries { after: head.index }),
            records: VecDeque::new(),
            patience: Patience::new(TIMEOUT),
            lag: Duration::ZERO,
        }
    }

    /// Reads the `stretch` from `tip` to `end`.
    pub async fn fetch(
        &mut self,
        stretch: &mut Stretch<'_>,
        tip: &Head,
        end: &Head,
    ) -> io::Result<Result<(), Miss>> {
        let (mut log, mut bytes) = (tip.log, 0);
        let per_head = STRETCH_BYTES as usize + MAX_ENTRY_BYTES;
        let heads = (end.number - tip.number) as usize;
        let cap_bytes = if end.epoch() > tip.epoch() { usize::MAX } else { MAX_STRETCH_BYTES };
        let most_bytes = cap_bytes.min(per_head.saturating_mul(heads));
        self.patience.add(TIME_PER_STRETCH);
        for index in tip.index + 1..=end.index {
            let record = match self.next().await {
                Ok(record) => record,
                Err(miss) => return Ok(Err(miss)),
            };
            bytes += size_of::<Record>() + record.commands.len();
            log = Head::link(FORMAT, log, record.term, record.index, &record.commands);
            let is_last = index == end.index;
            let fits = record.commands.len() <= MAX_ENTRY_BYTES && bytes <= most_bytes;
            if record.index != index || !fits || (is_last && log != end.log) {
                return Ok(Err(Miss::Wrong));
            }
            if !stretch.push(&record).await? {
                return Ok(Err(Miss::NoRoom));
            }
        }
        Ok(Ok(()))
    }

    async fn next(&mut self) -> Result<Record, Miss> {
        if self.records.is_empty() {
            let began = Instant::now();
            let part = self.patience.next(&mut self.stream).await;
            self.lag += began.elapsed();
            match part.ok_or(Miss::Silent)? {
                LogPart::Entries(records) => self.records = records.into(),
                LogPart::Compacted => return Err(Miss::Compacted),
                _ => return Err(Miss::Wrong),
            }
        }
        let record = self.records.pop_front().ok_or(Miss::Wrong)?;
        self.patience.add(TIME_PER_ENTRY);
        self.patience.add_for_bytes(record.commands.len());
        Ok(record)
    }
}
