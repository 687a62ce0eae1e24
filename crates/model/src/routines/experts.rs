//! The nodes of a [mixture of experts](crate::spec::experts).

use std::mem::offset_of;

use tollgate_vm::{Op, Value};

use super::Author;
use super::fixed::Shift;
use crate::spec::experts::{Route, SHARE_BITS};
use crate::spec::fixed::ACTIVATION_BITS;
use crate::spec::layout::MatrixLayout;
use crate::spec::ops::Spread;

const EXPERT: usize = offset_of!(Route, expert);
const SHARE: usize = offset_of!(Route, share);
/// More than any expert's number.
const KEY_UNIT: usize = 1 << 16;

impl<'r> Author<'r> {
    /// An expert's *key* is its score times [`KEY_UNIT`], less its number. No two are equal, so each rank takes the
    /// highest key that is below the last.
    pub(super) fn route(&self) {
        let (last, best) = (self.code.constant(i64::MAX), self.code.constant(i32::MIN.into()));
        let total = self.code.constant(0);
        self.for_each_route(|route| {
            last.set(&self.highest_key_below(&last));
            let expert = -&last & (KEY_UNIT - 1);
            let score = (&last + &expert) >> KEY_UNIT.ilog2();
            best.update(Op::Max, &score);
            let weight = self.fixed.attention_weight(score, &best, ACTIVATION_BITS);
            total.increase(&weight);
            route.store::<u32>(EXPERT, expert);
            route.store::<i32>(SHARE, weight);
        });
        self.for_each_route(|route| {
            route.store::<i32>(
                SHARE,
                (route.load::<i32>(SHARE) << SHARE_BITS).apply(Op::Divu, &total),
            );
        });
    }

    fn highest_key_below(&self, limit: &Value<'r>) -> Value<'r> {
        let (highest, expert) = (self.code.constant(i64::MIN), self.code.constant(0));
        let scores = self.scratch(&self.scratch.product);
        self.code.repeat(self.shape.expert_count(), || {
            let key = (scores.read::<i32>() << KEY_UNIT.ilog2()) - &expert;
            self.code.when(key.apply(Op::Slt, limit).equals(1), || highest.update(Op::Max, &key));
            expert.increase(1);
        });
        highest
    }

    pub(super) fn project_experts(&self, matrix: &MatrixLayout, spread: &Spread) {
        let results = self.scratch(&self.scratch.product) + spread.first_result * size_of::<i32>();
        let input = self.scratch(&self.scratch.input);
        let own = MatrixLayout { rows: spread.rows, ..matrix.clone() };
        self.for_each_route(|route| {
            let expert = route.load::<u32>(EXPERT).min(self.shape.expert_count() - 1);
            let first_row = expert * spread.rows + spread.first_row;
            self.product(&own, Some([&first_row, &input]), |result| results.write::<i32>(result));
            input.increase(spread.input_stride * size_of::<i16>());
        });
    }

    pub(super) fn mix_experts(&self) {
        let results = self.scratch(&self.scratch.product);
        self.for_each_route(|route| {
            let (share, residual) =
                (route.load::<i32>(SHARE), self.scratch(&self.scratch.residual));
            self.code.repeat(self.shape.padded_width(), || {
                let change =
                    self.fixed.multiply(&results.read::<i32>(), &share, &Shift::Known(SHARE_BITS));
                residual.write::<i32>(self.fixed.saturate_i32(residual.load::<i32>(0) + change));
            });
        });
    }

    /// Gives `body` a pointer to each route in turn.
    fn for_each_route(&self, body: impl Fn(&Value<'r>)) {
        let route = self.scratch(&self.scratch.routes);
        self.code.repeat(self.shape.active_experts(), || {
            body(&route);
            route.increase(size_of::<Route>());
        });
    }
}
