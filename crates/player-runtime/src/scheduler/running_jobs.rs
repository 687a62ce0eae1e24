//! The jobs that workers have in hand, and the memory that their traces take.
//!
//! Challengers choose which answers are replayed, and a long one's trace may be gigabytes. So when
//! memory is short the workers do only what deadlines are set for: one move at a time, the most
//! urgent first.

use tollgate_protocol::Lengths;

use super::lag::Reading;
use super::urgency::Urgency;

pub(crate) struct RunningJobs {
    workers: usize,
    hands: Vec<Option<RunningJob>>,
    /// How many are on a move that was the most urgent, and how many on another.
    in_order: usize,
    out_of_order: usize,
    /// How many are on a short move.
    short: usize,
    /// Those of all their runs, and how many there is memory for.
    positions: u64,
    most_positions: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct JobNo(usize);

#[derive(Clone, Copy)]
pub(super) struct RunningJob {
    pub urgency: Urgency,
    pub lengths: Lengths,
    pub is_out_of_order: bool,
    pub is_short: bool,
    pub owed_since: Option<Reading>,
}

impl RunningJobs {
    pub fn new(workers: usize, most_positions: u64) -> Self {
        let (hands, in_order, out_of_order, short, positions) = Default::default();
        Self { workers, hands, in_order, out_of_order, short, positions, most_positions }
    }

    /// A trace counts as whole from the start, since its replay will make it so.
    pub(super) fn take(&mut self, hand: RunningJob) -> JobNo {
        let free = self.hands.iter().position(Option::is_none).unwrap_or_else(|| {
            self.hands.push(None);
            self.hands.len() - 1
        });
        self.hands[free] = Some(hand);
        *self.jobs(hand.is_out_of_order) += 1;
        self.short += usize::from(hand.is_short);
        self.positions += u64::from(hand.lengths.positions());
        JobNo(free)
    }

    pub(super) fn release(&mut self, no: JobNo) {
        let hand = self.hands[no.0].take().expect("a job is given back once");
        *self.jobs(hand.is_out_of_order) -= 1;
        self.short -= usize::from(hand.is_short);
        self.positions -= u64::from(hand.lengths.positions());
    }

    pub(super) fn set_urgency(&mut self, no: JobNo, urgency: Urgency) {
        let hand = self.hands[no.0].as_mut().expect("the job is in hand");
        hand.urgency = hand.urgency.min(urgency);
    }

    pub(super) fn urgency(&self, no: JobNo) -> Urgency {
        self.hands[no.0].expect("the job is in hand").urgency
    }

    /// Whether a worker is on a move that the deadline of a `waiting` one allows for.
    pub(super) fn excuse(&self, waiting: Urgency) -> bool {
        self.hands.iter().flatten().any(|hand| waiting.can_wait_for(hand.urgency))
    }

    pub(super) fn owed_since(&self) -> impl Iterator<Item = Reading> {
        self.hands.iter().flatten().filter_map(|hand| hand.owed_since)
    }

    pub fn taken(&self) -> usize {
        self.in_order + self.out_of_order
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    pub fn short(&self) -> usize {
        self.short
    }

    pub fn are_all_taken(&self) -> bool {
        self.taken() >= self.workers
    }

    pub fn are_full(&self) -> bool {
        self.positions >= self.most_positions
    }

    pub fn is_none_in_order(&self) -> bool {
        self.in_order == 0
    }

    pub fn is_lone(&self) -> bool {
        self.workers == 1
    }

    /// Whether another may go out of order. One is always left for the most urgent move.
    pub fn has_one_to_spare(&self) -> bool {
        self.out_of_order + 1 < self.workers
    }

    fn jobs(&mut self, is_out_of_order: bool) -> &mut usize {
        if is_out_of_order { &mut self.out_of_order } else { &mut self.in_order }
    }
}
