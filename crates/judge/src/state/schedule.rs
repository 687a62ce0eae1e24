//! When to make a checkpoint, and how much to keep in memory meanwhile.

use std::ops::RangeInclusive;

use tollgate_protocol::LogTime;

use crate::ReplicaId;

/// What an entry counts for beyond its bytes. An idle judge's log is all ticks, which take little
/// room, but each must be indexed in memory and applied again after a restart.
pub const ENTRY_OVERHEAD_BYTES: u64 = 2048;

/// A checkpoint follows this much log, or this much buffered state. It is small enough that the
/// log's flushes do not wait long behind it.
const USUAL_BYTES: u64 = 8 << 20;
/// Each replica takes this much less than the one before. A quorum hides one replica's checkpoint,
/// but not five that follow the same entry.
const STAGGER_BYTES: u64 = USUAL_BYTES / 16;

/// A checkpoint rewrites the games that have changed, and the next round makes them stale again. So
/// each open game puts it off by about the log that a whole game takes, up to a limit. Memory must
/// hold that limit twice: one checkpoint's rows, which the store shares, and the next's.
const GAME_BYTES: u64 = 512;
const MOST_BYTES: u64 = 80 << 20;
/// A checkpoint that is due is saved over many entries, or it would stop the rules for every account
/// and dispute. After each, this much less is unsaved than before it: about a millisecond's worth.
const SAVED_AT_ONCE_BYTES: usize = 512 << 10;
/// Or this many times the entry's own bytes, if that is more. What entries add meanwhile joins the
/// checkpoint, and large ones would otherwise double it.
const SAVED_PER_ENTRY_BYTE: usize = 16;
/// Games go on counting for this long, or the checkpoint would fall on a storm's last verdicts.
const AFTERMATH_MS: u64 = 2000;

/// The memory for disputes, beyond which they are read from the store. The most holds four million
/// games that keep together, and the least a storm of 400,000.
const DISPUTE_BYTES: RangeInclusive<usize> = 64 << 20..=288 << 20;
/// They give way to parties' connections, which have no store to fall back on.
const SHARED_BYTES: usize = 384 << 20;

pub struct Schedule {
    usual_bytes: u64,
    /// The log can be purged only up to a checkpoint, so they must come more often than that.
    most_bytes: u64,
    log_bytes: u64,
    peak_games: u64,
    /// When at least half as many were last open.
    peak_at: LogTime,
    /// While a checkpoint is being saved, how much of it the last entry left.
    left_bytes: Option<usize>,
    /// How much more of it the last entry must save.
    portion_bytes: usize,
    dispute_bytes: usize,
}

impl Schedule {
    pub fn new(id: ReplicaId, log_retention_bytes: u64) -> Self {
        let usual_bytes = USUAL_BYTES - id * STAGGER_BYTES;
        let most_bytes = MOST_BYTES.min(log_retention_bytes / 2);
        Self {
            usual_bytes,
            most_bytes,
            log_bytes: 0,
            peak_games: 0,
            peak_at: LogTime(0),
            left_bytes: None,
            portion_bytes: SAVED_AT_ONCE_BYTES,
            dispute_bytes: *DISPUTE_BYTES.end(),
        }
    }

    /// Takes an entry that has been applied, and the games that it has left open.
    pub fn handle_entry(&mut self, bytes: usize, open_games: u64, now: LogTime) {
        self.log_bytes += bytes as u64 + ENTRY_OVERHEAD_BYTES;
        self.portion_bytes = SAVED_AT_ONCE_BYTES.max(SAVED_PER_ENTRY_BYTE * bytes);
        if now.since(self.peak_at) > AFTERMATH_MS {
            self.peak_games = 0;
        }
        if open_games >= self.peak_games / 2 {
            (self.peak_games, self.peak_at) = (open_games.max(self.peak_games), now);
        }
    }

    /// If a checkpoint is due, how much may be left unsaved for now. It is made once that is nothing.
    ///
    /// The rules would have to wait for the last one if it `is_writing`, so they put that off too.
    pub fn poll_save(
        &mut self,
        buffered_bytes: usize,
        unsaved_bytes: usize,
        is_writing: bool,
    ) -> Option<usize> {
        let wanted =
            if is_writing { u64::MAX } else { self.usual_bytes + GAME_BYTES * self.peak_games };
        let allowed = wanted.min(self.most_bytes);
        let is_due = self.log_bytes.max((buffered_bytes + unsaved_bytes) as u64) >= allowed;
        let left_bytes = self.left_bytes.or(is_due.then_some(unsaved_bytes))?.min(unsaved_bytes);
        self.left_bytes = Some(left_bytes.saturating_sub(self.portion_bytes));
        self.left_bytes
    }

    /// How much memory disputes may take after this entry. It shrinks by no more than is saved at once.
    pub fn poll_room(&mut self, connection_bytes: usize) -> usize {
        let wanted = SHARED_BYTES.saturating_sub(connection_bytes);
        let wanted = wanted.clamp(*DISPUTE_BYTES.start(), *DISPUTE_BYTES.end());
        self.dispute_bytes = wanted.max(self.dispute_bytes - SAVED_AT_ONCE_BYTES);
        self.dispute_bytes
    }

    pub fn handle_checkpoint(&mut self) {
        (self.log_bytes, self.left_bytes) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_storm_puts_a_checkpoint_off_until_it_is_over_but_not_without_limit() {
        let in_aftermath = |now| {
            let mut schedule = Schedule::new(0, u64::MAX);
            schedule.handle_entry(60 << 20, 400_000, LogTime(0));
            schedule.handle_entry(0, 0, LogTime(now));
            schedule
        };
        assert_eq!(in_aftermath(AFTERMATH_MS).poll_save(0, 0, false), None);
        assert_eq!(in_aftermath(AFTERMATH_MS).poll_save(MOST_BYTES as usize, 0, false), Some(0));
        assert_eq!(in_aftermath(AFTERMATH_MS + 1).poll_save(0, 0, false), Some(0));
    }

    #[test]
    fn disputes_give_way_to_connections_little_by_little_but_keep_room_for_a_storm() {
        let mut schedule = Schedule::new(0, u64::MAX);
        assert_eq!(schedule.poll_room(usize::MAX), DISPUTE_BYTES.end() - SAVED_AT_ONCE_BYTES);
        assert_eq!((0..1000).map(|_| schedule.poll_room(usize::MAX)).min(), DISPUTE_BYTES.min());
        assert_eq!(schedule.poll_room(0), *DISPUTE_BYTES.end());
    }

    #[test]
    fn a_slow_disk_is_given_no_second_checkpoint_until_memory_asks_for_it() {
        let mut schedule = Schedule::new(0, u64::MAX);
        assert_eq!(schedule.poll_save(MOST_BYTES as usize - 1, 0, true), None);
        assert_eq!(schedule.poll_save(MOST_BYTES as usize, 0, true), Some(0));
    }

    #[test]
    fn a_checkpoint_is_saved_in_portions_however_much_each_entry_changes() {
        let mut schedule = Schedule::new(0, u64::MAX);
        let left = [0; 4].map(|_| schedule.poll_save(0, MOST_BYTES as usize, false).unwrap());
        assert_eq!(left, [1, 2, 3, 4].map(|nth| MOST_BYTES as usize - nth * SAVED_AT_ONCE_BYTES));
    }

    #[test]
    fn large_entries_cannot_add_much_to_a_checkpoint_while_it_is_saved() {
        let (mut schedule, entry_bytes) = (Schedule::new(0, u64::MAX), 256 << 10);
        let is_saving = |_: &usize| {
            schedule.handle_entry(entry_bytes, 0, LogTime(0));
            schedule.poll_save(0, MOST_BYTES as usize, false) != Some(0)
        };
        assert!((0..).take_while(is_saving).count() * entry_bytes < MOST_BYTES as usize / 10);
    }
}
