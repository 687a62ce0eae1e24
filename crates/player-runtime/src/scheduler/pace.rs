//! When the most urgent move must go next, and when an answer must wait to be begun.

use std::collections::BTreeSet;
use std::mem;

use tollgate_protocol::{
    AnswerNo, FloorSpeed, Interval, Lengths, LogTime, PendingMove, Side, Speed, Work,
};

/// Few enough that each game is over before its followers have to move. Half as many left the judge
/// waiting on round trips.
pub(super) const MOST_IN_PLAY: usize = 8192;

pub(super) struct Pace {
    floor: FloorSpeed,
    speed: Speed,
    window_ms: u64,
    now: LogTime,
    /// When one processor at the declared speed would have finished the moves that were taken as due.
    due_at_us: u64,
    /// Whether the next move that is taken has been owed for nobody knows how long.
    is_behind: bool,
    /// The answers in play, by when they were begun.
    in_play: BTreeSet<(LogTime, AnswerNo)>,
}

impl Pace {
    pub fn new(floor: FloorSpeed, window_ms: u64) -> Self {
        Self {
            floor,
            speed: Speed::FLOOR,
            window_ms,
            now: LogTime(0),
            due_at_us: 0,
            is_behind: false,
            in_play: BTreeSet::new(),
        }
    }

    /// It never slows down, since that could only ever save a few replays.
    pub fn keep_up_with(&mut self, speed: Speed) {
        self.speed = self.speed.max(speed);
    }

    /// Whether deadlines may be set for more than one worker.
    pub fn is_above_floor(&self) -> bool {
        self.speed > Speed::FLOOR
    }

    /// Whether deadlines need every worker now. The response window covers the wait for this.
    pub fn needs_all_workers(&self) -> bool {
        self.is_above_floor() && self.due_at_us.saturating_add(self.grace_us()) <= self.now_us()
    }

    /// Moves have been found that were owed already. They may have had their grace.
    pub fn fall_behind(&mut self) {
        self.is_behind = true;
    }

    /// A move is about to be taken.
    pub fn handle_take(&mut self) {
        if mem::take(&mut self.is_behind) {
            self.due_at_us = self.due_at_us.min(self.now_us().saturating_sub(2 * self.grace_us()));
        }
    }

    /// Time in which there was nothing to take leaves nothing to make up for.
    pub fn handle_time(&mut self, now: LogTime, was_idle: bool) {
        self.now = self.now.max(now);
        if was_idle {
            self.due_at_us = self.due_at_us.max(self.now_us());
        }
        // An opponent who stalls must not keep other answers waiting.
        while self.in_play.first().is_some_and(|(at, _)| at.after(self.window_ms / 4) <= self.now) {
            self.in_play.pop_first();
        }
    }

    /// Whether that processor would be ready for the most urgent move by now.
    pub fn is_due(&self) -> bool {
        self.due_at_us <= self.now_us()
    }

    /// The most urgent move has been taken because it was due. It counts for no more than the judge
    /// allows for any move on its answer, and for little enough that a new one never waits long. Each of
    /// so many `keys` that owe different moves is to have that pace.
    pub fn count(&mut self, lengths: Lengths, keys: usize) {
        let work = self.floor.work(Side::Server, lengths, 0);
        let most = Work(self.window_ms.saturating_mul(1000) / 20);
        self.due_at_us += self.speed.time_for(work.min(most)).0 / keys.max(1) as u64;
    }

    /// What the judge allows a challenger for a replay.
    pub fn replay(&self, lengths: Lengths) -> Work {
        self.floor.work(Side::Challenger, lengths, 0)
    }

    /// What the judge allows for working out the move of `pending_move`.
    pub fn work(&self, pending_move: &PendingMove, lengths: Lengths) -> Work {
        let steps = match pending_move.interval {
            Interval::Nodes { .. } => 0,
            Interval::Steps { end, .. } => end.0,
        };
        self.floor.work(pending_move.side, lengths, steps)
    }

    /// Whether the response window can spare a run of such moves, even at floor speed from nothing.
    pub fn is_short(&self, lengths: Lengths) -> bool {
        self.floor.work(Side::Challenger, lengths, 0).0 <= self.window_ms.saturating_mul(1000) / 256
    }

    /// A move has been put off, and its worker is to take the most urgent one.
    pub fn make_due(&mut self) {
        self.due_at_us = self.due_at_us.min(self.now_us());
    }

    pub fn has_room(&self) -> bool {
        self.in_play.len() < MOST_IN_PLAY
    }

    /// Gives the time to [`end`](Self::end) it with.
    pub fn begin(&mut self, answer: AnswerNo) -> LogTime {
        self.in_play.insert((self.now, answer));
        self.now
    }

    pub fn end(&mut self, answer: AnswerNo, begun_at: LogTime) {
        self.in_play.remove(&(begun_at, answer));
    }

    fn grace_us(&self) -> u64 {
        self.window_ms.saturating_mul(1000) / 8
    }

    fn now_us(&self) -> u64 {
        self.now.0.saturating_mul(1000)
    }
}
