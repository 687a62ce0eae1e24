//! Getting the entries that three replicas have signed.
//!
//! The signatures come first, and fix the hash of the next stretch. Its entries can then come from
//! anybody. A source that sends others, or none, costs a few seconds and is left for the next.
//! So is one that is slower than the log, since the replicas purge what a mirror is too late for.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_wire::LogRequest;

use crate::parts::Parts;
use crate::quorum::QUORUM;
use crate::reader::{Miss, Reader, TIME_PER_STRETCH, next_target};
use crate::sources::{SILENCE, Source, Sources, Word, ask_for_epoch};
use crate::stretch::Stretch;
use crate::{accusing, snapshots};

/// How far a source may fall behind twice the pace of log time.
const MOST_LAG: Duration = Duration::from_secs(3);
/// The pause after every source has failed.
const ROUND_PAUSE: Duration = Duration::from_millis(300);
/// A snapshot leaves entries unchecked, so every source is asked for them this often first.
const ROUNDS_BEFORE_SNAPSHOT: usize = 2;
/// How long the judge takes the place of an upstream mirror that has failed.
const UPSTREAM_PAUSE: Duration = Duration::from_secs(30);

/// A restore that can be proved is reported with its evidence, which is given this long to be filed.
const RESTORE_PATIENCE: Duration = Duration::from_secs(8);

/// What has been heard since the log last grew.
#[derive(Default)]
struct DeadEnd {
    /// Those that have other entries after the tip than were signed.
    replicas: BTreeSet<usize>,
    /// Since when that has looked like a restore.
    since: Option<Instant>,
}

impl DeadEnd {
    fn is_restore(&mut self, parts: &Parts) -> bool {
        let tip = parts.tip();
        let seems_so = self.replicas.len() >= QUORUM
            && tip.index > 0
            && parts.log_replayer.applied() >= tip.index
            && parts.tally.borrow().has_epoch_after(&tip);
        self.since = seems_so.then(|| self.since.unwrap_or_else(Instant::now));
        self.since.is_some_and(|since| since.elapsed() >= RESTORE_PATIENCE)
    }
}

/// Returns only if the disk fails, or the judge has gone where the mirror cannot follow.
pub async fn run(parts: &Parts, sources: &Sources) -> io::Result<()> {
    let count = sources.all.len();
    let (mut misses, mut is_compacted) = (0_usize, false);
    let mut dead_end = DeadEnd::default();
    for (turn, source) in sources.all.iter().enumerate().cycle() {
        let before = parts.tip();
        let is_standing_in = sources.has_upstream && turn > 0;
        let until = is_standing_in.then(|| Instant::now() + UPSTREAM_PAUSE);
        if sources.has_upstream && turn == 0 {
            require_present_epoch(parts, sources).await;
        }
        let mut miss = follow(parts, sources, source, until).await?;
        let fell_back = miss.is_none();
        if fell_back {
            require_present_epoch(parts, sources).await;
            miss = follow(parts, sources, &sources.all[0], None).await?;
        }
        if parts.tip() != before {
            dead_end = DeadEnd::default();
            tracing::debug!(?miss, "leaving a source of entries");
            (misses, is_compacted) = (0, false);
        }
        let is_from_replica = !sources.has_upstream || (turn > 0 && !fell_back);
        if is_from_replica && miss == Some(Miss::Wrong) {
            dead_end.replicas.insert(turn);
        }
        if dead_end.is_restore(parts) {
            return accusing::stop_for_restore(parts).await;
        }
        misses += 1;
        is_compacted |= miss == Some(Miss::Compacted);
        if miss == Some(Miss::Wrong) && misses.is_power_of_two() {
            tracing::warn!(
                after = parts.tip().index,
                "a source has sent other entries than were signed; if all do, see that this mirror \
                 is of the judge's release"
            );
        }
        if is_from_replica && miss == Some(Miss::Withheld) && misses.is_power_of_two() {
            tracing::warn!(
                "a replica has withheld a step proof or a contradiction; if all do, have the \
                 operator admit this mirror's key, or run it without one"
            );
        }
        if miss == Some(Miss::NoRoom) && misses.is_power_of_two() {
            tracing::warn!(
                "a source's entries do not fit; if no source's do, free more of this disk"
            );
        }
        if is_compacted && dead_end.since.is_none() && misses >= ROUNDS_BEFORE_SNAPSHOT * count {
            if snapshots::join(parts, sources).await?.is_err() {
                sleep(RESTORE_PATIENCE).await;
                return accusing::stop_for_restore(parts).await;
            }
            (misses, is_compacted) = (0, false);
        } else if misses.is_multiple_of(count) {
            sleep(ROUND_PAUSE).await;
        }
    }
    Ok(())
}

/// An upstream may have stopped at a restore, with entries that were signed and then undone. Only the
/// hash in a head of the present epoch tells those from the rest, so the next stretch must end in one.
async fn require_present_epoch(parts: &Parts, sources: &Sources) {
    // An answer from before a long wait would be stale.
    next_target(parts, &parts.tip()).await;
    ask_for_epoch(parts, sources).await;
}

/// Returns once the judge works in a lower epoch than the mirror's log ends in, as it may after a restore
/// by wrong clocks. No head of that epoch can follow the log, so nothing else would notice.
///
/// It also frees a mirror that waits for an epoch which fewer than three replicas have named falsely.
pub async fn mind_epoch(parts: &Parts, sources: &Sources) -> io::Result<()> {
    let mut was_lower = false;
    loop {
        let tip = parts.tip();
        sleep(RESTORE_PATIENCE / 2).await;
        if parts.tip() == tip && parts.tally.borrow().least_epoch() > tip.epoch() {
            ask_for_epoch(parts, sources).await;
        }
        let is_lower = tip.epoch() > 0
            && parts.tip() == tip
            && parts.has_run_stored_log()
            && matches!(sources.working_epoch(parts).await, Word::Agreed(it) if it < tip.epoch());
        // Twice, since a replica names a deposed leader for a moment.
        if is_lower && was_lower {
            return accusing::stop_for_restore(parts).await;
        }
        was_lower = is_lower;
    }
}

/// Takes stretches from `source` until it misses one, or `until` has passed.
async fn follow(
    parts: &Parts,
    sources: &Sources,
    source: &Source,
    until: Option<Instant>,
) -> io::Result<Option<Miss>> {
    let mut connection = None;
    let mut fetched_at = Instant::now();
    let mut reached_quorum = sources.reaches_quorum();
    while until.is_none_or(|until| Instant::now() < until) {
        let tip = parts.tip();
        let target = next_target(parts, &tip).await;
        let reader = connection.get_or_insert_with(|| {
            Reader::new(source.read(LogRequest::Entries { after: tip.index }))
        });
        let mut stretch = Stretch::after(parts, &tip);
        let needs_evidence = parts.is_admitted || parts.log_replayer.is_public();
        if let Err(miss) =
            reader.fetch(Some(&mut stretch), &tip, &target[0].body, needs_evidence).await?
        {
            return stretch.discard().await.map(|()| Some(miss));
        }
        // A mirror that was paused finds its upstream's heads and entries waiting, however old they are.
        // One that is behind goes through them while the replicas restart, or begin a new epoch.
        let is_in_doubt = fetched_at.elapsed() >= SILENCE
            || (reached_quorum && !sources.reaches_quorum())
            || sources.connected_replicas().next().is_none()
            || sources.hears_of_epoch_after(parts, &target[0].body);
        if sources.is_upstream(source) && is_in_doubt {
            ask_for_epoch(parts, sources).await;
        }
        fetched_at = Instant::now();
        reached_quorum = sources.reaches_quorum();
        if target[0].body.epoch() < parts.tally.borrow().least_epoch() {
            stretch.discard().await?;
            connection = None;
            continue;
        }
        stretch.keep(&target).await?;
        parts.host.log.sync().await?;
        parts.tip.send_replace(target[0].body);
        // It is left only between stretches, so a mirror whose sources are all slow still gets on.
        let log_time = Duration::from_millis(target[0].body.now.since(tip.now));
        reader.lag = reader.lag.saturating_sub(TIME_PER_STRETCH.min(log_time / 2));
        if reader.lag > MOST_LAG {
            return Ok(Some(Miss::Slow));
        }
    }
    Ok(None)
}
