//! The nodes of a [mixture of experts](crate::spec::experts).

use std::mem::offset_of;
use std::ops::Range;

use tollgate_vm::{Op, Value};

use super::Author;
use super::fixed::Shift;
use crate::spec::experts::{ROUTER_BIAS_BITS, Route, SHARE_BITS};
use crate::spec::fixed::{ACTIVATION_BITS, TABLE_BITS};
use crate::spec::layout::MatrixLayout;
use crate::spec::ops::Spread;

const EXPERT: usize = offset_of!(Route, expert);
const SHARE: usize = offset_of!(Route, share);
/// More than any expert's number.
const KEY_UNIT: usize = 1 << 16;

impl<'r> Author<'r> {
    /// An expert's *key* is what it is ranked by times [`KEY_UNIT`], less its number. No two are equal, so each
    /// rank takes the highest key that is below the last.
    pub(super) fn route(&self, biases: &Range<usize>) {
        let chosen = self.shape.chosen_experts();
        let (last, best) = (self.code.constant(i64::MAX), self.code.constant(i32::MIN.into()));
        let total = self.code.constant(0);
        self.for_routes(chosen, |route| {
            last.set(&self.highest_key_below(&last, biases));
            let expert = -&last & (KEY_UNIT - 1);
            let weight = if biases.is_empty() {
                let score = (&last + &expert) >> KEY_UNIT.ilog2();
                best.update(Op::Max, &score);
                self.fixed.attention_weight(score, &best, ACTIVATION_BITS)
            } else {
                let score = (self.scratch(&self.scratch.product) + (&expert << 2)).load::<i32>(0);
                self.fixed.sigmoid(&score)
            };
            total.increase(&weight);
            route.store::<u32>(EXPERT, expert);
            route.store::<i32>(SHARE, weight);
        });
        self.for_routes(chosen, |route| {
            route.store::<i32>(
                SHARE,
                (route.load::<i32>(SHARE) << SHARE_BITS).apply(Op::Divu, &total),
            );
        });
        for (rank, expert) in
            (chosen..self.shape.active_experts()).zip(self.shape.routed_experts()..)
        {
            let route = self.scratch(&self.scratch.routes) + rank * size_of::<Route>();
            route.store::<u32>(EXPERT, expert);
            route.store::<i32>(SHARE, 1 << SHARE_BITS);
        }
    }

    fn highest_key_below(&self, limit: &Value<'r>, biases: &Range<usize>) -> Value<'r> {
        let (highest, expert) = (self.code.constant(i64::MIN), self.code.constant(0));
        let scores = self.scratch(&self.scratch.product);
        let biases = (!biases.is_empty()).then(|| self.weights(biases));
        self.code.repeat(self.shape.routed_experts(), || {
            let mut merit = scores.read::<i32>();
            if let Some(biases) = &biases {
                let sigmoid = self.fixed.sigmoid(&merit) >> (TABLE_BITS - ROUTER_BIAS_BITS);
                merit = self.fixed.saturate_i32(sigmoid + biases.read::<i32>());
            }
            let key = (merit << KEY_UNIT.ilog2()) - &expert;
            self.code.when(key.apply(Op::Slt, limit).equals(1), || highest.update(Op::Max, &key));
            expert.increase(1);
        });
        highest
    }

    pub(super) fn project_experts(&self, matrix: &MatrixLayout, spread: &Spread) {
        let results = self.scratch(&self.scratch.product) + spread.first_result * size_of::<i32>();
        let input = self.scratch(&self.scratch.input);
        let own = MatrixLayout { rows: spread.rows, ..matrix.clone() };
        self.for_routes(self.shape.active_experts(), |route| {
            let expert = route.load::<u32>(EXPERT).min(self.shape.expert_count() - 1);
            let first_row = expert * spread.rows + spread.first_row;
            self.product(&own, Some([&first_row, &input]), |result| results.write::<i32>(result));
            input.increase(spread.input_stride * size_of::<i16>());
        });
    }

    pub(super) fn mix_experts(&self) {
        let results = self.scratch(&self.scratch.product);
        self.for_routes(self.shape.active_experts(), |route| {
            let (share, residual) =
                (route.load::<i32>(SHARE), self.scratch(&self.scratch.residual));
            self.code.repeat(self.shape.padded_width(), || {
                let change =
                    self.fixed.multiply(&results.read::<i32>(), &share, &Shift::Known(SHARE_BITS));
                residual.write::<i32>(self.fixed.saturate_i32(residual.load::<i32>(0) + change));
            });
        });
    }

    /// Gives `body` a pointer to each of the first `count` routes in turn.
    fn for_routes(&self, count: usize, body: impl Fn(&Value<'r>)) {
        let route = self.scratch(&self.scratch.routes);
        self.code.repeat(count, || {
            body(&route);
            route.increase(size_of::<Route>());
        });
    }
}
