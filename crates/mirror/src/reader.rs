//! Reads one source's entries, and holds them against the hash in a signed head.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures::stream::BoxStream;
use tokio::time::{Instant, timeout};
use tollgate_judge_state::STRETCH_BYTES;
use tollgate_judge_state::state::{lacks_evidence, withhold_commands};
use tollgate_protocol::Head;
use tollgate_rules::FORMAT;
use tollgate_wire::{LogPart, LogRequest, Record};

use crate::log::Signatures;
use crate::parts::Parts;
use crate::sources::{Patience, SILENCE, Source};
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
/// An idle upstream is dialled again after one silence, and its heads count only after another.
const HEAD_PATIENCE: Duration = SILENCE.saturating_mul(3);

/// Why a source is left.
#[derive(Debug, PartialEq, Eq)]
pub enum Miss {
    Silent,
    Compacted,
    Wrong,
    Slow,
    NoRoom,
    /// It has withheld evidence that this mirror may read.
    Withheld,
}

/// The epoch of a signed head to which the entries of `source` lead from `base`. It keeps none of them.
///
/// That shows, by nobody's word, that the new epoch has not undone a snapshot from before it.
pub async fn epoch_reached_from(
    parts: &Parts,
    source: &Source,
    base: &Head,
) -> io::Result<Option<u64>> {
    let Ok(target) = timeout(HEAD_PATIENCE, next_target(parts, base)).await else {
        return Ok(None);
    };
    let end = target[0].body;
    let stream = source.read_to_end(LogRequest::Entries { after: base.index }).await;
    let fetched = Reader::new(stream).fetch(None, base, &end, false).await?;
    Ok((end.index > base.index && fetched.is_ok()).then(|| end.epoch()))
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

pub struct Reader {
    stream: BoxStream<'static, LogPart>,
    /// Those that have come ahead of their signatures.
    records: VecDeque<Record>,
    patience: Patience,
    /// How long it has been waited for, less half of the log time that it has brought.
    pub lag: Duration,
}

impl Reader {
    pub fn new(stream: BoxStream<'static, LogPart>) -> Self {
        let patience = Patience::new(TIMEOUT);
        Self { stream, records: VecDeque::new(), patience, lag: Duration::ZERO }
    }

    /// Reads the entries from `tip` to `end`, and puts them in `stretch` if there is one.
    pub async fn fetch(
        &mut self,
        mut stretch: Option<&mut Stretch<'_>>,
        tip: &Head,
        end: &Head,
        needs_evidence: bool,
    ) -> io::Result<Result<(), Miss>> {
        let mut log = tip.log;
        // Where heads fall depends on the length of entries without their evidence.
        let mut public_bytes = 0;
        let mut bytes = 0;
        let per_head = STRETCH_BYTES as usize + MAX_ENTRY_BYTES;
        let heads = (end.number - tip.number) as usize;
        let cap_bytes = if end.epoch() > tip.epoch() { usize::MAX } else { MAX_STRETCH_BYTES };
        let most_public_bytes = per_head.saturating_mul(heads);
        self.patience.add(TIME_PER_STRETCH);
        for index in tip.index + 1..=end.index {
            let record = match self.next().await {
                Ok(record) => record,
                Err(miss) => return Ok(Err(miss)),
            };
            bytes += size_of::<Record>() + record.commands.len();
            let public = withhold_commands(&record.commands);
            public_bytes += size_of::<Record>() + public.len();
            log = Head::link(FORMAT, log, record.term, record.index, &public);
            let is_last = index == end.index;
            let fits = record.commands.len() <= MAX_ENTRY_BYTES
                && bytes <= cap_bytes
                && public_bytes <= most_public_bytes;
            if record.index != index || !fits || (is_last && log != end.log) {
                return Ok(Err(Miss::Wrong));
            }
            let is_sealed = matches!(public, Cow::Owned(_));
            if needs_evidence && is_sealed && lacks_evidence(&record.commands) {
                return Ok(Err(Miss::Withheld));
            }
            if let Some(stretch) = &mut stretch
                && !stretch.push(&record).await?
            {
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
