//! The nodes that write the cache and read it.

use std::ops::Range;

use tollgate_vm::{LANES, Op, Segment, Value};

use super::Author;
use super::fixed::Shift;
use crate::spec::architecture::Windows;
use crate::spec::fixed::{ACTIVATION_BITS, KEY_BITS, LEAST_ATTENTION_SUM, QUERY_BITS, VALUE_BITS};

/// Emits a loop over the positions that the query sees.
type Seen<'a> = &'a dyn Fn(&dyn Fn());

impl<'r> Author<'r> {
    pub(super) fn rotate(&self) {
        let (shape, product) = (self.shape, self.scratch(&self.scratch.product));
        let keys = &product + shape.query_width() * size_of::<i32>();
        let query = self.scratch(&self.scratch.query);
        let cached_keys = self.first_keys() + self.code.position() * self.cache.row_stride;

        let values = &keys + shape.kv_width() * size_of::<i32>();
        let cached_values = &cached_keys + shape.kv_width() * size_of::<i16>();
        let shift = Shift::Known(ACTIVATION_BITS - VALUE_BITS);
        self.code.repeat(shape.kv_width(), || {
            cached_values.write::<i16>(self.fixed.narrow(values.read::<i32>(), &shift));
        });
        drop((values, cached_values));

        // Pair by pair rather than head by head, to look up each rotation once.
        let frequencies = self.code.address(Segment::Weights, self.weights.frequencies.start);
        self.when_local(|_| frequencies.increase(shape.padded_head() / 2 * size_of::<u32>()));
        self.code.repeat(shape.padded_head() / 2, || {
            let rotation = match shape.precision.allows_long_attention() {
                true => self.fixed.fine_rotation(frequencies.read::<u32>()),
                false => self.fixed.rotation(frequencies.read::<u32>()),
            };
            self.rotate_pair(shape.heads, [&product, &query], &rotation, QUERY_BITS);
            self.rotate_pair(shape.kv_heads, [&keys, &cached_keys], &rotation, KEY_BITS);
        });
    }

    /// Rotates the same pair of each of `heads`, and moves both pointers on to the next pair.
    fn rotate_pair(
        &self,
        heads: usize,
        [from, to]: [&Value<'r>; 2],
        rotation: &[Value<'r>; 2],
        bits: u32,
    ) {
        let half = self.shape.padded_head() / 2;
        let (source, target) = (from.copy(), to.copy());
        self.code.repeat(heads, || {
            let pair = [(); 2].map(|()| {
                let value = source.load::<i32>(0);
                source.increase(half * size_of::<i32>());
                value
            });
            for value in self.fixed.rotate(&pair, rotation, bits) {
                target.store::<i16>(0, value);
                target.increase(half * size_of::<i16>());
            }
        });
        from.increase(size_of::<i32>());
        to.increase(size_of::<i16>());
    }

    pub(super) fn attend(&self, sinks: &Range<usize>) {
        let (shape, size) = (self.shape, self.shape.padded_head());
        let (query, keys) = (self.scratch(&self.scratch.query), self.first_keys());
        let first = self.first_seen();
        if let Some(first) = &first {
            keys.increase(first * self.cache.row_stride);
        }
        let seen = |body: &dyn Fn()| match &first {
            Some(first) => self.code.repeat_for_positions_from(first, body),
            None => self.code.repeat_for_each_position(body),
        };
        let means = self.scratch(&self.scratch.product);
        self.clear(means.copy(), shape.query_width() / LANES);
        let sinks = (!sinks.is_empty()).then(|| self.weights(sinks));
        self.code.repeat(shape.kv_heads, || {
            self.code.repeat(shape.group(), || {
                let sink = sinks.as_ref().map(Value::read::<i32>);
                let shift =
                    self.weigh(&seen, self.score(&seen, &query, keys.copy()), sink.as_ref());
                let values = &keys + shape.kv_width() * size_of::<i16>();
                let reciprocal =
                    self.fixed.attention_reciprocal(self.mix(&seen, values, shift, &means, sink));
                self.code.repeat(size, || {
                    means.write::<i32>(
                        self.fixed.attention_mean(&means.load::<i32>(0), &reciprocal),
                    );
                });
                query.increase(size * size_of::<i16>());
            });
            keys.increase(size * size_of::<i16>());
        });
        let means = self.scratch(&self.scratch.product);
        self.set_input(shape.query_width(), shape.query_width(), || means.read::<i32>());
    }

    /// Lists one head's score for each position in the work area, and returns the highest.
    fn score(&self, seen: Seen, query: &Value<'r>, keys: Value<'r>) -> Value<'r> {
        let (list, best) = (self.scratch(&self.scratch.work), self.code.constant(i32::MIN.into()));
        let to_next_row = self.rest_of_row();
        seen(&|| {
            let (query, score) = (query.copy(), self.code.constant(0));
            self.for_each_block(|| self.code.block(Op::Dot16, &score, &query, &keys));
            keys.increase(&to_next_row);
            best.update(Op::Max, &score);
            list.write::<i32>(score);
        });
        best
    }

    /// Turns the listed scores and the `sink` into weights, and returns the shift that narrows those.
    fn weigh(&self, seen: Seen, best: Value<'r>, sink: Option<&Value<'r>>) -> Shift<'r> {
        let (list, sum) = (self.scratch(&self.scratch.work), self.code.constant(0));
        if let Some(sink) = sink {
            best.update(Op::Max, sink);
            sink.set(&self.fixed.attention_weight(sink.copy(), &best, self.shape.score_bits));
            sum.set(sink);
        }
        seen(&|| {
            let weight =
                self.fixed.attention_weight(list.load::<i32>(0), &best, self.shape.score_bits);
            sum.increase(&weight);
            list.write::<i32>(weight);
        });
        self.fixed.attention_shift(&sum)
    }

    /// Adds each position's values, times its weight, to `sums`, and empties the list. Returns the
    /// sum of the weights, with that of the `sink`.
    fn mix(
        &self,
        seen: Seen,
        values: Value<'r>,
        shift: Shift<'r>,
        sums: &Value<'r>,
        sink: Option<Value<'r>>,
    ) -> Value<'r> {
        let (list, total) = (self.scratch(&self.scratch.work), self.code.constant(0));
        if let Some(sink) = sink {
            total.set(&match self.shape.dithers() {
                true => self.fixed.dither(sink, &self.code.constant(0), &shift),
                false => self.fixed.narrow(sink, &shift),
            });
        }
        let to_next_row = self.rest_of_row();
        let first = || self.first_seen().unwrap_or_else(|| self.code.constant(0));
        let dithered_position = self.shape.dithers().then(first);
        seen(&|| {
            let weight = match &dithered_position {
                Some(position) => {
                    let weight = self.fixed.dither(list.load::<i32>(0), position, &shift);
                    position.increase(1);
                    weight
                }
                None => self.fixed.narrow(list.load::<i32>(0), &shift),
            };
            let sums = sums.copy();
            list.write::<i32>(0);
            total.increase(&weight);
            self.for_each_block(|| {
                self.code.block(Op::Axpy16, &sums, &values, &weight);
                sums.increase(LANES * size_of::<i32>());
            });
            values.increase(&to_next_row);
        });
        if self.shape.dithers() {
            total.update(Op::Max, LEAST_ATTENTION_SUM);
        }
        total
    }

    /// The earliest position that the query sees, in a model where that is not always 0.
    fn first_seen(&self) -> Option<Value<'r>> {
        let first = self.shape.architecture.windows.map(|_| self.code.constant(0))?;
        self.when_local(|windows| {
            first.set(&(self.code.position() + 1 - windows.positions).max(0))
        });
        Some(first)
    }

    /// Runs `body` in a local layer. A model without windows gets no code for it.
    fn when_local(&self, body: impl Fn(Windows)) {
        let Some(windows) = self.shape.architecture.windows else { return };
        let place = (self.code.round() + 1).apply(Op::Remu, windows.period);
        self.code.when(place.is_at_least(1), || body(windows));
    }

    fn for_each_block(&self, body: impl Fn()) {
        self.code.repeat(self.shape.padded_head() / LANES, body);
    }

    /// A pointer to the layer's keys at position 0.
    fn first_keys(&self) -> Value<'r> {
        self.first_row(0) + self.code.round() * self.cache.layer_bytes
    }

    /// The distance from the end of a head in one row to its start in the next.
    fn rest_of_row(&self) -> Value<'r> {
        let head_bytes = self.shape.padded_head() * size_of::<i16>();
        self.code.constant((self.cache.row_stride - head_bytes) as i64)
    }
}
