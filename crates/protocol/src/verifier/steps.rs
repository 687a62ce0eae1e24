//! The steps that a group of signatures pays for: the decoding and the sum of each batch.
//!
//! They are the library's steps. Lanes spread their own work over the same ones, so the work meter reads the same
//! on every processor.

use tollgate_meter::{Unit, charge};

/// The most signatures in one sum. The library's sum of more would not fit in one check of the judge's.
pub const BATCH: usize = 6;

pub struct PaidSteps<'a> {
    signatures: usize,
    ended: usize,
    end_step: &'a mut dyn FnMut(),
}

impl<'a> PaidSteps<'a> {
    pub fn of(signatures: usize, end_step: &'a mut dyn FnMut()) -> Self {
        Self { signatures, ended: 0, end_step }
    }

    pub fn end_next(&mut self) {
        let count = self.batch_of(self.ended);
        if self.ended.is_multiple_of(2) {
            charge(Unit::SignatureDecoding, count);
        } else {
            charge(Unit::SignatureSum, 1);
            charge(Unit::SignatureTerm, count);
        }
        self.ended += 1;
        (self.end_step)();
    }

    /// Ends the steps that have had their share, now that `done` of `all` the work is.
    pub fn keep_up_with(&mut self, done: usize, all: usize) {
        let steps = 2 * self.signatures.div_ceil(BATCH);
        while self.ended < steps
            && self.share_of(self.ended + 1) * all <= self.share_of(steps) * done
        {
            self.end_next();
        }
    }

    fn batch_of(&self, step: usize) -> usize {
        BATCH.min(self.signatures - step / 2 * BATCH)
    }

    /// The share of the first `steps`, in decodings. A sum is charged two more than it has terms, but no step may
    /// take more than a batch's decoding.
    fn share_of(&self, steps: usize) -> usize {
        (0..steps).map(|step| BATCH.min(self.batch_of(step) + step % 2 * 2)).sum()
    }
}
