//! The nodes that read and write tokens: the embedding, sampling and the stop rule.

use std::mem::offset_of;
use std::ops::Range;

use tollgate_merkle::LEAF_BYTES;
use tollgate_vm::{Header, LANES, MAX_STOP_TOKENS, Op, Segment, Token, Value};

use super::Author;
use super::fixed::Shift;
use crate::spec::fixed::{ACTIVATION_BITS, EXPONENT_BITS, GAIN_BITS, SCALE_BITS};
use crate::spec::layout::{MatrixLayout, PANEL_ROWS};
use crate::spec::precision::BLOCK_COLUMNS;
use crate::spec::sampling::{CUTOFF_BITS, RATE_AT_UNIT_TEMPERATURE, SPLITMIX, Sample};

impl<'r> Author<'r> {
    pub(super) fn halt_within_prompt(&self) {
        let prompt_len = self.header(offset_of!(Header, prompt_len));
        self.code.halt_if((self.code.position() + 1).is_below(prompt_len));
    }

    pub(super) fn embed(&self, matrix: &MatrixLayout, gains: &Range<usize>) {
        let position = self.code.position();
        let prompt_len = self.header(offset_of!(Header, prompt_len));
        let token = self.token_at(Segment::Prompt, &position);
        self.code.when(position.is_at_least(&prompt_len), || {
            token.set(&self.token_at(Segment::Output, &(&position - &prompt_len)));
        });
        let row = token.load::<Token>(0).min(self.shape.vocabulary - 1);

        let scale = (self.weights(&matrix.scales) + (&row << 2)).load::<i32>(0);
        let lane = &row & (PANEL_ROWS - 1);
        let blocks = matrix.precision.multipliers(matrix.columns);
        let multipliers = (blocks > 0)
            .then(|| self.weights(&matrix.multipliers) + (&row - &lane) * blocks + &lane);
        let pairs = self.weights(&matrix.panels) + (row - &lane) * matrix.columns + (lane << 1);
        let residual = self.scratch(&self.scratch.residual);
        let shift = Shift::Known(SCALE_BITS - ACTIVATION_BITS);
        let gains = (!gains.is_empty()).then(|| self.weights(gains));
        let embed_pair = |multiplier: Option<&Value<'r>>| {
            let weight = |column| match multiplier {
                Some(multiplier) => pairs.load::<i8>(column) * multiplier,
                None => pairs.load::<i8>(column),
            };
            for column in 0..2 {
                let value = self.fixed.multiply(&weight(column), &scale, &shift);
                residual.write::<i32>(match &gains {
                    Some(gains) => {
                        self.fixed.multiply(&value, &gains.read::<i32>(), &Shift::Known(GAIN_BITS))
                    }
                    None => value,
                });
            }
            pairs.increase(2 * PANEL_ROWS);
        };
        let Some(multipliers) = multipliers else {
            return self.code.repeat(matrix.columns / 2, || embed_pair(None));
        };
        self.code.repeat(blocks, || {
            let multiplier = multipliers.load::<i8>(0);
            self.code.repeat(BLOCK_COLUMNS / 2, || embed_pair(Some(&multiplier)));
            multipliers.increase(PANEL_ROWS);
        });
    }

    pub(super) fn sample(&self) {
        let (token, best, squares) = self.survey_logits();
        let index = self.header(offset_of!(Header, output_len));
        self.sample_in_row().store::<u64>(offset_of!(Sample, squares), squares);
        self.sample_in_row().store::<u64>(offset_of!(Sample, draw), self.random(&index));
        self.sample_in_row().store::<u64>(offset_of!(Sample, mass), self.code.constant(0));
        let temperature = self.header(offset_of!(Header, temperature_q16));
        self.code.when(temperature.is_at_least(1), || {
            self.list_weights(&best, &temperature);
            let least = self.least_weight_in_nucleus();
            let mass = self.mass(&least);
            self.sample_in_row().store::<u64>(offset_of!(Sample, mass), &mass);
            let draw = self.sample_in_row().load::<u64>(offset_of!(Sample, draw));
            token.set(&self.draw(&least, draw.apply(Op::Mulhu, mass)));
            self.clear(self.scratch(&self.scratch.work), self.shape.padded_vocabulary() / LANES);
        });
        // The wide store zeroes the padding too.
        self.sample_in_row().store::<u64>(offset_of!(Sample, token), &token);
        self.token_at(Segment::Output, &index).store::<Token>(0, token);
        self.set_header(offset_of!(Header, output_len), index + 1);
    }

    pub(super) fn finish(&self) {
        let scratch = self.code.address(Segment::Scratch, 0);
        self.clear(scratch, self.scratch.work.start / LEAF_BYTES);

        let len = self.header(offset_of!(Header, output_len));
        self.code.halt_if(len.equals(0));
        let finish = || {
            self.set_header(offset_of!(Header, finished), self.code.constant(1));
            // The judge derives the final header, and knows no automaton.
            self.set_state(self.code.constant(0));
        };
        self.code.when(len.is_at_least(self.header(offset_of!(Header, max_tokens))), finish);

        let last = self.token_at(Segment::Output, &(len - 1)).load::<Token>(0);
        let stop = self.code.address(Segment::Header, offset_of!(Header, stop));
        let left = self.header(offset_of!(Header, stop_len));
        self.code.repeat(MAX_STOP_TOKENS, || {
            self.code.halt_if(left.equals(0));
            left.increase(-1);
            self.code.when(last.equals(stop.read::<Token>()), finish);
        });
    }

    /// A pointer to the position's [`Sample`].
    fn sample_in_row(&self) -> Value<'r> {
        let first = self.first_row(self.cache.half_stride);
        first + self.code.position() * self.cache.row_stride
    }

    /// The first token with the highest logit, that logit, and the sum of all their squares. The search
    /// runs from the last.
    fn survey_logits(&self) -> (Value<'r>, Value<'r>, Value<'r>) {
        let squares = self.code.constant(0);
        let (first, best) = (self.code.constant(0), self.code.constant(i32::MIN.into()));
        let token = self.code.constant(self.shape.vocabulary as i64);
        let logits = self.scratch(&self.scratch.logits);
        self.code.repeat(self.shape.vocabulary, || {
            token.increase(-1);
            let logit = (&logits + (&token << 2)).load::<i32>(0);
            squares.increase(&logit * &logit);
            best.update(Op::Max, &logit);
            self.code.when(best.equals(logit), || first.set(&token));
        });
        (first, best, squares)
    }

    /// Lists each token's weight in the work area.
    fn list_weights(&self, best: &Value<'r>, temperature: &Value<'r>) {
        let rate = self.code.constant(RATE_AT_UNIT_TEMPERATURE as i64).apply(Op::Divu, temperature);
        let (logits, list) = (self.scratch(&self.scratch.logits), self.scratch(&self.scratch.work));
        let cutoff = self.code.constant((1 << CUTOFF_BITS) - 1);
        self.code.repeat(self.shape.vocabulary, || {
            let scaled = (best - logits.read::<i32>()) * &rate;
            let exponent = scaled.apply(Op::Srl, 2 * ACTIVATION_BITS - EXPONENT_BITS);
            list.write::<i32>(self.fixed.exp2_minus(&exponent.min(&cutoff)));
        });
    }

    fn least_weight_in_nucleus(&self) -> Value<'r> {
        let (least, top_p) = (self.code.constant(0), self.header(offset_of!(Header, top_p_q16)));
        self.code.when(top_p.is_below(1 << 16), || {
            let needed = (self.mass(&least) * &top_p).apply(Op::Srl, 16);
            let (exponent, bit) = (self.code.constant(0), self.code.constant(1 << CUTOFF_BITS));
            self.code.repeat(CUTOFF_BITS as usize, || {
                bit.update(Op::Srl, 1);
                let mass = self.mass(&self.fixed.exp2_minus(&(&exponent + &bit - 1)));
                self.code.when(mass.is_below(&needed), || exponent.increase(&bit));
            });
            least.set(&self.fixed.exp2_minus(&exponent));
        });
        least
    }

    fn mass(&self, least: &Value<'r>) -> Value<'r> {
        self.add_up_weights(least, |_| ())
    }

    /// The first token at which the weights that are at least `least` add up to more than `target`.
    fn draw(&self, least: &Value<'r>, target: Value<'r>) -> Value<'r> {
        let token = self.code.constant(0);
        self.add_up_weights(least, |sum| {
            self.code.when(target.is_at_least(sum), || token.increase(1));
        });
        token
    }

    /// The sum of the listed weights that are at least `least`. `watch` sees it after each token.
    ///
    /// Most of the sampler's steps are here, so it is unrolled. That runs on into the zeros after
    /// the list, where the sum is already whole.
    fn add_up_weights(&self, least: &Value<'r>, watch: impl Fn(&Value<'r>)) -> Value<'r> {
        const UNROLLED: usize = 8;
        let (list, sum) = (self.scratch(&self.scratch.work), self.code.constant(0));
        self.code.repeat(self.shape.vocabulary.div_ceil(UNROLLED), || {
            for token in 0..UNROLLED {
                let weight = list.load::<i32>(token * size_of::<i32>());
                self.code.when(weight.is_at_least(least), || sum.increase(&weight));
                watch(&sum);
            }
            list.increase(UNROLLED * size_of::<i32>());
        });
        sum
    }

    fn random(&self, index: &Value<'r>) -> Value<'r> {
        let seed = self.code.address(Segment::Header, 0).load::<u64>(offset_of!(Header, seed));
        let fold = |z: Value<'r>, bits: u32| &z ^ z.apply(Op::Srl, bits);
        let z = seed + (index + 1) * SPLITMIX[0];
        fold(fold(fold(z, 30) * SPLITMIX[1], 27) * SPLITMIX[2], 31)
    }

    /// A pointer to token number `index` of the prompt or the output.
    pub(super) fn token_at(&self, segment: Segment, index: &Value<'r>) -> Value<'r> {
        self.code.address(segment, 0) + (index << 2)
    }

    pub(super) fn header(&self, field: usize) -> Value<'r> {
        self.code.address(Segment::Header, 0).load::<u32>(field)
    }

    /// Without a counter, the high half of the automaton's state is always zero.
    pub(super) fn set_state(&self, state: Value<'r>) {
        let field = offset_of!(Header, state);
        match self.shape.revision.has_counter() {
            true => self.code.address(Segment::Header, 0).store::<u64>(field, state),
            false => self.set_header(field, state),
        }
    }

    fn set_header(&self, field: usize, value: Value<'r>) {
        self.code.address(Segment::Header, 0).store::<u32>(field, value);
    }
}
