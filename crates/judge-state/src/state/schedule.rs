//! When to make a checkpoint, and how much to keep in memory meanwhile.
//!
//! An open dispute is safe in the log, and most are over within seconds. A checkpoint must write all
//! that have changed, and the next round makes those rows stale. So they put the checkpoint off, in
//! proportion to what it would write of them. One that lasts is still written, once: when enough else
//! has happened, when a restart would take too long, or when memory is short.

use std::ops::RangeInclusive;
use std::time::Duration;

use tollgate_protocol::LogTime;

use crate::ReplicaId;

/// What an entry counts for beyond its bytes. An idle judge's log is all ticks, which take little
/// room, but each must be indexed in memory and applied again after a restart.
pub const ENTRY_OVERHEAD_BYTES: usize = 2048;

/// A checkpoint follows this much log, or this much of other rows than disputes'. It is small enough
/// that the log's flushes do not wait long behind it.
const USUAL_BYTES: usize = 8 << 20;
/// Each replica takes this much less than the one before. A quorum hides one replica's checkpoint,
/// but not five that follow the same entry.
const STAGGER_BYTES: usize = USUAL_BYTES / 16;
/// Each unsaved byte of open disputes puts a checkpoint off by this many bytes of log.
const LOG_PER_DISPUTE_BYTE: usize = 4;
/// Each of the first so many also puts it off by one byte of other rows, since a duel leaves about as much
/// in rows as it held while it was open. The rest count half, since rows wait in memory.
const WHOLLY_COUNTED_BYTES: usize = 32 << 20;
/// They go on counting for this long, or the checkpoint would fall on a storm's last verdicts.
const AFTERMATH_MS: u64 = 2000;
/// The most processor time that the checks since a checkpoint may take. A restart does them again.
const MOST_REPLAY: Duration = Duration::from_secs(2);

/// A checkpoint that is due is saved over many entries, or it would stop the rules for every account
/// and dispute. After each, this much less is unsaved than before it: about a millisecond's worth.
const SAVED_AT_ONCE_BYTES: usize = 512 << 10;
/// Or this many times the entry's own bytes, if that is more. What entries add meanwhile joins the
/// checkpoint, and large ones would otherwise double it.
const SAVED_PER_ENTRY_BYTE: usize = 16;

/// The memory for disputes and for rows that are not yet on the disk. Disputes that do not fit are
/// read from the store.
const ROOM_BYTES: RangeInclusive<usize> = 224 << 20..=384 << 20;
/// That gives way to parties' connections, which have no store to fall back on.
const SHARED_BYTES: usize = 544 << 20;
/// It also gives way to whatever else the process is found to hold, down to this.
const LEAST_ROOM_BYTES: usize = 96 << 20;

/// What the state has in memory.
#[derive(Clone, Copy, Default)]
pub struct Memory {
    /// Rows written since the last checkpoint.
    pub fresh_bytes: usize,
    /// Rows of the last checkpoint, while that is on its way to the disk.
    pub frozen_bytes: usize,
    /// What a save would add to the fresh rows.
    pub unsaved_bytes: usize,
    /// The part of that which is in open disputes.
    pub dispute_bytes: usize,
}

/// An entry that has been applied.
#[derive(Clone, Copy, Default)]
pub struct Applied {
    pub bytes: usize,
    /// The processor time of its checks.
    pub time: Duration,
    pub now: LogTime,
}

pub struct Schedule {
    usual_bytes: usize,
    /// The log can be purged only up to a checkpoint, so they must come more often than that.
    most_log_bytes: usize,
    log_bytes: usize,
    replay: Duration,
    /// The most that was lately unsaved of open disputes.
    peak_bytes: usize,
    /// When at least half as much last was.
    peak_at: LogTime,
    /// While a checkpoint is being saved, how much of it the last entry left.
    left_bytes: Option<usize>,
    /// Whether the last entry left a checkpoint on its way to the disk.
    is_writing: bool,
    room_bytes: usize,
    /// What the process as a whole can afford for that.
    most_room_bytes: usize,
}

impl Schedule {
    pub fn new(id: ReplicaId, log_retention_bytes: u64) -> Self {
        Self {
            usual_bytes: USUAL_BYTES - id as usize * STAGGER_BYTES,
            most_log_bytes: (log_retention_bytes / 2) as usize,
            log_bytes: 0,
            replay: Duration::ZERO,
            peak_bytes: 0,
            peak_at: LogTime(0),
            left_bytes: None,
            is_writing: false,
            room_bytes: *ROOM_BYTES.end(),
            most_room_bytes: usize::MAX,
        }
    }

    /// Takes an entry, and what it has left in memory. If a checkpoint is due, says how much may stay
    /// unsaved for now. It is made once that is nothing.
    pub fn handle_entry(&mut self, entry: Applied, memory: Memory) -> Option<usize> {
        self.log_bytes += entry.bytes + ENTRY_OVERHEAD_BYTES;
        self.replay += entry.time;
        self.is_writing = memory.frozen_bytes > 0;
        if entry.now.since(self.peak_at) > AFTERMATH_MS {
            self.peak_bytes = 0;
        }
        if memory.dispute_bytes >= self.peak_bytes / 2 {
            self.peak_bytes = self.peak_bytes.max(memory.dispute_bytes);
            self.peak_at = entry.now;
        }
        let unsaved_bytes = memory.unsaved_bytes;
        let left_bytes = self.left_bytes.or(self.is_due(memory).then_some(unsaved_bytes))?;
        let portion_bytes = SAVED_AT_ONCE_BYTES.max(SAVED_PER_ENTRY_BYTE * entry.bytes);
        self.left_bytes = Some(left_bytes.min(unsaved_bytes).saturating_sub(portion_bytes));
        self.left_bytes
    }

    fn is_due(&self, memory: Memory) -> bool {
        // Only a checkpoint frees this memory. A dispute that is saved can be dropped at any time.
        let pinned_bytes = room_for(memory.fresh_bytes) + memory.unsaved_bytes;
        if memory.frozen_bytes > 0 {
            // The rules would have to wait for the one that is being written.
            return pinned_bytes + room_for(memory.frozen_bytes) >= self.room_bytes
                || self.log_bytes >= self.most_log_bytes;
        }
        let log_bytes = self.usual_bytes + self.peak_bytes * LOG_PER_DISPUTE_BYTE;
        let row_bytes =
            self.usual_bytes + self.peak_bytes.midpoint(self.peak_bytes.min(WHOLLY_COUNTED_BYTES));
        self.log_bytes >= log_bytes.min(self.most_log_bytes)
            || memory.fresh_bytes + memory.unsaved_bytes - memory.dispute_bytes >= row_bytes
            || self.replay >= MOST_REPLAY
            // The last eighth is for what comes while it is written.
            || pinned_bytes >= self.room_bytes / 8 * 7
    }

    /// How much memory disputes may take after this entry, beside `row_bytes` of buffered rows. The
    /// room shrinks by no more than is saved at once.
    pub fn poll_room(&mut self, connection_bytes: usize, row_bytes: usize) -> usize {
        let wanted = SHARED_BYTES.saturating_sub(connection_bytes);
        let wanted = wanted.clamp(*ROOM_BYTES.start(), *ROOM_BYTES.end());
        self.room_bytes =
            wanted.min(self.most_room_bytes).max(self.room_bytes - SAVED_AT_ONCE_BYTES);
        self.room_bytes.saturating_sub(room_for(row_bytes))
    }

    /// The process may grow by `spare_bytes`, or must shrink if that is negative. It was measured with so much in
    /// disputes and in buffered rows. Only they can make way, so they get what all else leaves.
    pub fn handle_spare_memory(
        &mut self,
        spare_bytes: isize,
        dispute_bytes: usize,
        row_bytes: usize,
    ) {
        let taken_bytes = dispute_bytes + room_for(row_bytes);
        self.most_room_bytes = taken_bytes.saturating_add_signed(spare_bytes).max(LEAST_ROOM_BYTES);
    }

    /// Whether so little is unsaved of open disputes, and lately was, that it could be saved at once.
    pub fn is_calm(&self) -> bool {
        self.peak_bytes < USUAL_BYTES / 2
    }

    /// Whether a checkpoint is being saved or written.
    pub fn is_under_way(&self) -> bool {
        self.left_bytes.is_some() || self.is_writing
    }

    pub fn handle_checkpoint(&mut self) {
        self.is_writing = true;
        (self.log_bytes, self.replay) = (0, Duration::ZERO);
        (self.peak_bytes, self.left_bytes) = (0, None);
    }
}

/// The room that buffered rows take. The store has a record of its own for each while it writes them,
/// and the memory that their disputes leave free is in pieces of other sizes.
fn room_for(row_bytes: usize) -> usize {
    row_bytes + row_bytes / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const ROOM: usize = *ROOM_BYTES.end();

    fn schedule() -> Schedule {
        Schedule::new(0, 512 << 20)
    }

    fn entry(bytes: usize) -> Applied {
        Applied { bytes, ..Applied::default() }
    }

    fn rows(fresh_bytes: usize) -> Memory {
        Memory { fresh_bytes, ..Memory::default() }
    }

    fn disputes(dispute_bytes: usize) -> Memory {
        Memory { unsaved_bytes: dispute_bytes, dispute_bytes, ..Memory::default() }
    }

    #[test]
    fn games_that_are_played_straight_through_are_never_saved_while_they_are_open() {
        let mut schedule = schedule();
        for round in 1..=10 {
            assert_eq!(schedule.handle_entry(entry(20 * MIB), disputes(round * 30 * MIB)), None);
        }
    }

    #[test]
    fn games_that_stay_open_are_saved_once_and_then_put_nothing_off() {
        let mut schedule = schedule();
        let is_waiting =
            |_: &usize| schedule.handle_entry(entry(MIB), disputes(20 * MIB)).is_none();
        assert_eq!((0..).take_while(is_waiting).count(), 87);
        schedule.handle_checkpoint();
        assert_eq!(schedule.handle_entry(entry(USUAL_BYTES), rows(0)), Some(0));
    }

    #[test]
    fn no_number_of_games_makes_a_restart_slow_or_keeps_the_log_from_being_purged() {
        let slow = Applied { time: MOST_REPLAY, ..entry(0) };
        for entry in [slow, entry(256 * MIB)] {
            assert!(schedule().handle_entry(entry, disputes(200 * MIB)).is_some());
        }
    }

    #[test]
    fn disputes_and_two_checkpoints_share_one_room() {
        for dispute_bytes in (0..=ROOM).step_by(3 * MIB) {
            let rest = (ROOM - dispute_bytes) / 3 * 2;
            assert_eq!(schedule().poll_room(0, rest), dispute_bytes);
            for frozen_bytes in [0, rest / 2, rest] {
                let fresh_bytes = rest - frozen_bytes;
                let memory = Memory { fresh_bytes, frozen_bytes, ..disputes(dispute_bytes) };
                assert!(schedule().is_due(memory));
            }
        }
    }

    #[test]
    fn a_storm_puts_a_checkpoint_off_until_it_is_over_but_not_without_limit() {
        let in_aftermath = |now, memory| {
            let mut schedule = schedule();
            assert_eq!(schedule.handle_entry(entry(60 * MIB), disputes(80 * MIB)), None);
            schedule.handle_entry(Applied { now: LogTime(now), ..entry(0) }, memory)
        };
        assert_eq!(in_aftermath(AFTERMATH_MS, rows(63 * MIB)), None);
        assert_eq!(in_aftermath(AFTERMATH_MS, rows(64 * MIB)), Some(0));
        assert_eq!(in_aftermath(AFTERMATH_MS + 1, rows(0)), Some(0));
    }

    #[test]
    fn the_state_gives_way_to_connections_little_by_little_but_keeps_room_for_a_storm() {
        let mut schedule = schedule();
        assert_eq!(schedule.poll_room(usize::MAX, 0), ROOM - SAVED_AT_ONCE_BYTES);
        assert_eq!((0..1000).map(|_| schedule.poll_room(usize::MAX, 0)).min(), ROOM_BYTES.min());
        assert_eq!(schedule.poll_room(0, 0), ROOM);
    }

    #[test]
    fn disputes_make_way_for_whatever_else_the_process_holds_and_get_their_room_back() {
        const BUDGET: usize = 800 * MIB;
        let mut schedule = schedule();
        let mut dispute_bytes = 0;
        let mut settle_beside = |other_bytes: usize| {
            for _ in 0..1000 {
                let spare_bytes = BUDGET as isize - (other_bytes + dispute_bytes) as isize;
                schedule.handle_spare_memory(spare_bytes, dispute_bytes, 0);
                dispute_bytes = schedule.poll_room(0, 0);
            }
            dispute_bytes
        };
        let rooms = [0, 600 * MIB, BUDGET, 0].map(&mut settle_beside);
        assert_eq!(rooms, [ROOM, 200 * MIB, LEAST_ROOM_BYTES, ROOM]);
    }

    #[test]
    fn a_slow_disk_is_given_no_second_checkpoint_until_memory_asks_for_it() {
        let writing = |fresh_bytes| Memory { frozen_bytes: MIB, ..rows(fresh_bytes) };
        assert_eq!(schedule().handle_entry(entry(0), writing(ROOM / 3 * 2 - 2 * MIB)), None);
        assert_eq!(schedule().handle_entry(entry(0), writing(ROOM / 3 * 2)), Some(0));
    }

    #[test]
    fn a_checkpoint_is_under_way_from_when_it_falls_due_until_it_is_on_the_disk() {
        let mut schedule = schedule();
        assert!(!schedule.is_under_way());
        assert_ne!(schedule.handle_entry(entry(USUAL_BYTES), disputes(0)), None);
        assert!(schedule.is_under_way());
        schedule.handle_checkpoint();
        assert!(schedule.is_calm() && schedule.is_under_way());
        schedule.handle_entry(entry(0), Memory { frozen_bytes: MIB, ..rows(0) });
        assert!(schedule.is_under_way());
        schedule.handle_entry(entry(0), rows(0));
        assert!(!schedule.is_under_way());
    }

    #[test]
    fn a_checkpoint_is_saved_in_portions_however_much_each_entry_changes() {
        let mut schedule = schedule();
        let left = [0; 4].map(|_| schedule.handle_entry(entry(0), disputes(ROOM)).unwrap());
        assert_eq!(left, [1, 2, 3, 4].map(|nth| ROOM - nth * SAVED_AT_ONCE_BYTES));
    }

    #[test]
    fn large_entries_cannot_add_much_to_a_checkpoint_while_it_is_saved() {
        let (mut schedule, bytes) = (schedule(), 256 << 10);
        let is_saving = |_: &usize| schedule.handle_entry(entry(bytes), disputes(ROOM)) != Some(0);
        assert!((0..).take_while(is_saving).count() * bytes < ROOM / 10);
    }
}
