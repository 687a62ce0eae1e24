//! Making an [input of 8 bits](crate::spec::byte_inputs).

use tollgate_vm::{LANES, Op, Value};

use super::Author;
use crate::spec::byte_inputs::{
    GUARD_BITS, HEADROOM_BITS, MAX_CODE, MULTIPLIER_BITS, STEP_RECIPROCAL_BITS, span,
};

impl<'r> Author<'r> {
    /// Makes the input from `len` activations at the start of the product, for matrices of so many
    /// `columns`. They are transformed in the work area.
    pub(super) fn code_input(&self, len: usize, columns: usize) {
        let largest = self.largest_magnitude(self.scratch(&self.scratch.product), len);
        let headroom = (self.fixed.bit_length(&largest) - HEADROOM_BITS).max(0);
        drop(largest);
        let (product, list) = (self.scratch(&self.scratch.product), self.list());
        self.code.repeat(len, || list.write::<i32>(product.read::<i32>() >> &headroom));
        drop((product, list));
        self.hadamard(len, span(columns));

        let least = self.largest_magnitude(self.list(), len) + (MAX_CODE - 1);
        let least = least.apply(Op::Divu, MAX_CODE).max(1);
        let shift = (self.fixed.bit_length(&least) - MULTIPLIER_BITS).max(0);
        let multiplier = ((least - 1) >> &shift) + 1;
        let ignored = (&shift - GUARD_BITS).max(0);
        let one = self.code.constant(1 << STEP_RECIPROCAL_BITS);
        let reciprocal = one.apply(Op::Divu, &multiplier << (&shift - &ignored));
        self.scratch(&self.scratch.input_shift).store::<u32>(0, shift + headroom);

        let (list, input) = (self.list(), self.scratch(&self.scratch.input));
        let half = one >> 1;
        self.code.repeat(len, || {
            let exact = (list.read::<i32>() >> &ignored) * &reciprocal;
            input.write::<i16>(((exact + &half) >> STEP_RECIPROCAL_BITS) * &multiplier);
        });
        self.clear(self.list(), len / LANES);
    }

    fn hadamard(&self, len: usize, span: usize) {
        for half in (0..span.ilog2()).map(|stage| 1_usize << stage) {
            let (lows, half_bytes) = (self.list(), half * size_of::<i32>());
            self.code.repeat(len / (2 * half), || {
                self.code.repeat(half, || {
                    let (low, high) = (lows.load::<i32>(0), lows.load::<i32>(half_bytes));
                    lows.store::<i32>(half_bytes, &low - &high);
                    lows.write::<i32>(low + high);
                });
                lows.increase(half_bytes);
            });
        }
    }

    fn largest_magnitude(&self, values: Value<'r>, len: usize) -> Value<'r> {
        let largest = self.code.constant(0);
        self.code.repeat(len, || {
            let value = values.read::<i32>();
            largest.update(Op::Max, value.max(-&value));
        });
        largest
    }

    fn list(&self) -> Value<'r> {
        self.scratch(&self.scratch.work)
    }
}
