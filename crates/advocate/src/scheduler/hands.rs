//! The jobs that workers have in hand, and the memory that their traces take.
//!
//! Challengers choose which answers are replayed, and a long one's trace may be gigabytes. So when
//! memory is short the workers do only what deadlines are set for: one move at a time, the most
//! urgent first.

use tollgate_protocol::Lengths;

pub(crate) struct Hands {
    workers: usize,
    /// How many are on a move that was the most urgent, and how many on another.
    in_order: usize,
    out_of_order: usize,
    /// Those of all their runs, and how many there is memory for.
    positions: u64,
    most_positions: u64,
}

impl Hands {
    pub fn new(workers: usize, most_positions: u64) -> Self {
        Self { workers, in_order: 0, out_of_order: 0, positions: 0, most_positions }
    }

    /// A trace counts as whole from the start, since its replay will make it so.
    pub fn take(&mut self, lengths: Lengths, is_out_of_order: bool) {
        *self.jobs(is_out_of_order) += 1;
        self.positions += u64::from(lengths.positions());
    }

    pub fn release(&mut self, lengths: Lengths, is_out_of_order: bool) {
        *self.jobs(is_out_of_order) -= 1;
        self.positions -= u64::from(lengths.positions());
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
