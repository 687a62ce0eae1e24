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
/// each open game puts it off by about what a whole game writes, when it is alone on its answer.
const GAME_BYTES: u64 = 8 << 10;
/// But not for more log than this, which a restart applies again. Memory has room for this much of
/// rows twice: one checkpoint's, which the store shares, and the next's.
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

/// What the state has in memory.
#[derive(Clone, Copy, Default)]
pub struct Memory {
    /// Rows written since the last checkpoint.
    pub buffered_bytes: usize,
    /// What a save would add to those.
    pub unsaved_bytes: usize,
    /// Disputes, saved or not.
    pub held_bytes: usize,
    /// Whether the last checkpoint is still there too, on its way to the disk.
    pub is_writing: bool,
}

pub struct Schedule {
    usual_bytes: u64,
    /// The log can be purged only up to a checkpoint, so they must come more often than that.
    most_log_bytes: u64,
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
        let most_log_bytes = MOST_BYTES.min(log_retention_bytes / 2);
        Self {
            usual_bytes,
            most_log_bytes,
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
    pub fn poll_save(&mut self, memory: Memory) -> Option<usize> {
        let (is_due, unsaved_bytes) = (self.is_due(memory), memory.unsaved_bytes);
        let left_bytes = self.left_bytes.or(is_due.then_some(unsaved_bytes))?.min(unsaved_bytes);
        self.left_bytes = Some(left_bytes.saturating_sub(self.portion_bytes));
        self.left_bytes
    }

    fn is_due(&self, memory: Memory) -> bool {
        // The rules would have to wait for a checkpoint that is being written.
        let wanted = match memory.is_writing {
            true => u64::MAX,
            false => self.usual_bytes + GAME_BYTES * self.peak_games,
        };
        // If one round changes more than a checkpoint may hold, every round is saved, and the judge
        // falls further behind. So checkpoints borrow whatever room the disputes are not using.
        let spare_bytes = self.dispute_bytes.saturating_sub(memory.held_bytes) as u64;
        let row_bytes = (memory.buffered_bytes + memory.unsaved_bytes) as u64;
        self.log_bytes >= wanted.min(self.most_log_bytes)
            || row_bytes >= wanted.min(MOST_BYTES + spare_bytes / 2)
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

    const MOST: usize = MOST_BYTES as usize;

    /// With disputes taking all their room.
    fn full(buffered_bytes: usize, unsaved_bytes: usize) -> Memory {
        Memory {
            buffered_bytes,
            unsaved_bytes,
            held_bytes: *DISPUTE_BYTES.end(),
            is_writing: false,
        }
    }

    #[test]
    fn forty_thousand_lone_games_are_not_saved_in_every_round() {
        let (games, game_bytes) = (40_000, 3 << 10);
        let mut schedule = Schedule::new(0, u64::MAX);
        schedule.handle_entry(games * 512, games as u64, LogTime(0));
        let (unsaved_bytes, held_bytes) = (games * game_bytes, games * game_bytes);
        assert_eq!(schedule.poll_save(Memory { unsaved_bytes, held_bytes, ..full(0, 0) }), None);
    }

    #[test]
    fn two_checkpoints_and_the_disputes_share_one_room() {
        for held_bytes in (0..=*DISPUTE_BYTES.end()).step_by(1 << 20) {
            let mut schedule = Schedule::new(0, u64::MAX);
            schedule.handle_entry(0, 4_000_000, LogTime(0));
            let buffered_bytes = (DISPUTE_BYTES.end() + 2 * MOST - held_bytes) / 2;
            assert!(schedule.is_due(Memory { buffered_bytes, held_bytes, ..full(0, 0) }));
        }
    }

    #[test]
    fn a_storm_puts_a_checkpoint_off_until_it_is_over_but_not_without_limit() {
        let in_aftermath = |now| {
            let mut schedule = Schedule::new(0, u64::MAX);
            schedule.handle_entry(60 << 20, 400_000, LogTime(0));
            schedule.handle_entry(0, 0, LogTime(now));
            schedule
        };
        assert_eq!(in_aftermath(AFTERMATH_MS).poll_save(full(0, 0)), None);
        assert_eq!(in_aftermath(AFTERMATH_MS).poll_save(full(MOST, 0)), Some(0));
        assert_eq!(in_aftermath(AFTERMATH_MS + 1).poll_save(full(0, 0)), Some(0));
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
        assert_eq!(schedule.poll_save(Memory { is_writing: true, ..full(MOST - 1, 0) }), None);
        assert_eq!(schedule.poll_save(Memory { is_writing: true, ..full(MOST, 0) }), Some(0));
    }

    #[test]
    fn a_checkpoint_is_saved_in_portions_however_much_each_entry_changes() {
        let mut schedule = Schedule::new(0, u64::MAX);
        let left = [0; 4].map(|_| schedule.poll_save(full(0, MOST)).unwrap());
        assert_eq!(left, [1, 2, 3, 4].map(|nth| MOST - nth * SAVED_AT_ONCE_BYTES));
    }

    #[test]
    fn large_entries_cannot_add_much_to_a_checkpoint_while_it_is_saved() {
        let (mut schedule, entry_bytes) = (Schedule::new(0, u64::MAX), 256 << 10);
        let is_saving = |_: &usize| {
            schedule.handle_entry(entry_bytes, 0, LogTime(0));
            schedule.poll_save(full(0, MOST)) != Some(0)
        };
        assert!((0..).take_while(is_saving).count() * entry_bytes < MOST / 10);
    }
}
