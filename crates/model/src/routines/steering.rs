//! The nodes that apply an order's [steering](crate::spec::steering).
//!
//! The words come from a stranger. No count in them bounds a loop, and every address made from one stays
//! within its segment: a token is clamped to the vocabulary, and a state's row has at most 16 bits.

use std::mem::offset_of;

use tollgate_merkle::LEAF_BYTES;
use tollgate_vm::{Header, MAX_STOP_TOKENS, MAX_TOKENS, Op, Scalar, Segment, Token, Value};

use super::Author;
use crate::spec::automaton::{
    Action, BOUND_SHIFT, CLASS_WORDS, COUNT_SHIFT, DEAD, END, FIRST_CLASS, ROW_BITS, SYMBOL_BITS,
    State,
};
use crate::spec::layout::ScratchLayout;
use crate::spec::spellings::{DEPTH_SHIFT, MAX_SPELLING, Spelling, TOKEN_SHIFT, trie_entries};
use crate::spec::steering::{BANNED, LAST_RESORT, MAX_BIASES, Settings};

/// The values of one digit of the search for the last of the `top_k`.
const DIGITS: usize = 256;

/// A bound on how many words past the prompt a routine may read: as far as the row of any state.
const REACH: usize = size_of::<Settings>() + 2 * MAX_BIASES + CLASS_WORDS + DEAD as usize + 258;

impl<'r> Author<'r> {
    pub(super) fn steer(&self) {
        self.halt_unless_steered();
        let automaton = self.add_biases();
        self.mark_tokens_so_far();
        self.penalise();
        self.code.when(self.setting(offset_of!(Settings, is_constrained)).is_at_least(1), || {
            let state = match self.shape.revision.has_counter() {
                true => self.walk::<State>(&automaton),
                false => self.walk::<u32>(&automaton),
            };
            self.ban_unmarked(&self.follow(&automaton, &state, self.code.constant(END.into())));
        });
        let leaves = self.shape.padded_vocabulary() / 32 + ScratchLayout::spare_leaves(self.shape);
        self.clear(self.scratch(&self.scratch.work), leaves);
    }

    pub(super) fn truncate(&self) {
        self.halt_unless_steered();
        let best = self.code.constant(i32::MIN.into());
        self.for_each_logit(|logit| best.update(Op::Max, logit.load::<i32>(0)));
        let limit = self.setting(offset_of!(Settings, reach)) - 1;
        let top_k = self.setting(offset_of!(Settings, top_k));
        self.code.when((&top_k - 1).is_below(self.shape.vocabulary - 1), || {
            limit.update(Op::Minu, self.distance_of_rank(&best, &top_k));
        });
        let banned = self.code.constant(BANNED.into());
        self.for_each_logit(|logit| {
            let behind = &best - logit.load::<i32>(0);
            self.code.when(limit.is_below(behind), || logit.store::<i32>(0, &banned));
        });
    }

    /// How far the token of this `rank`, from 1, is behind the `best`. Each pass counts tokens by one more
    /// byte of their distance.
    fn distance_of_rank(&self, best: &Value<'r>, rank: &Value<'r>) -> Value<'r> {
        let (found, ahead) = (self.code.constant(0), self.code.constant(0));
        let (shift, digits) = (self.code.constant(32), self.code.constant(DIGITS as i64));
        let counts = self.scratch(&self.scratch.work);
        self.code.repeat(4, || {
            shift.increase(-8);
            found.update(Op::Sll, 8);
            self.for_each_logit(|logit| {
                let digit = ((best - logit.load::<i32>(0)) >> &shift) - &found;
                self.code.when(digit.is_below(&digits), || {
                    let count = (&digit << 2) + &counts;
                    count.store::<u32>(0, count.load::<u32>(0) + 1);
                });
            });
            let (count, sum) = (counts.copy(), ahead.copy());
            self.code.repeat(DIGITS, || {
                sum.increase(count.read::<u32>());
                self.code.when(sum.is_below(rank), || {
                    found.increase(1);
                    ahead.set(&sum);
                });
            });
            self.clear(counts.copy(), DIGITS * size_of::<u32>() / LEAF_BYTES);
        });
        found
    }

    /// Returns a pointer to what follows the biases.
    fn add_biases(&self) -> Value<'r> {
        let next = self.steering() + size_of::<Settings>();
        let left = self.setting(offset_of!(Settings, biases));
        let (logits, last) = (self.scratch(&self.scratch.logits), self.last_token());
        self.code.repeat(MAX_BIASES, || {
            self.code.when(self.code.constant(0).is_below(&left), || {
                left.increase(-1);
                let logit = (self.load_steering::<Token>(&next, 0).min(&last) << 2) + &logits;
                let biased = logit.load::<i32>(0) + self.load_steering::<i32>(&next, 4);
                logit.store::<i32>(0, self.fixed.saturate_i32(biased));
                next.increase(8);
            });
        });
        next
    }

    /// Shows `body` each token so far, as an offset into a list of tokens, and 1 if it is of the output or else 0.
    fn for_each_token_so_far(&self, body: impl Fn(&Value<'r>, &Value<'r>)) {
        let (next, last) = (self.code.address(Segment::Prompt, 0), self.last_token());
        let (prompt_end, is_output) = (self.steering(), self.code.constant(0));
        let output = self.code.address(Segment::Output, 0);
        self.code.repeat_for_each_position(|| {
            self.code.when(next.equals(&prompt_end), || {
                next.set(&output);
                is_output.increase(1);
            });
            let offset = next.read::<Token>().min(&last) << 2;
            body(&offset, &is_output);
        });
    }

    /// Marks each token with its count in the output, doubled, and one more if it is in the prompt.
    fn mark_tokens_so_far(&self) {
        let marks = self.marks();
        self.for_each_token_so_far(|offset, is_output| {
            let mark = offset + &marks;
            // A token of the prompt sets the mark to 1, and one of the output adds 2.
            mark.store::<u32>(0, mark.load::<u32>(0) * is_output + is_output + 1);
        });
    }

    /// Penalises each marked token once, and zeroes its mark.
    fn penalise(&self) {
        let (marks, logits) = (self.marks(), self.scratch(&self.scratch.logits));
        let zero = self.code.constant(0);
        let factor = self.setting(offset_of!(Settings, repetition_q16));
        let presence = self.load_steering::<i32>(&self.steering(), offset_of!(Settings, presence));
        let frequency =
            self.load_steering::<i32>(&self.steering(), offset_of!(Settings, frequency));
        self.code.when(factor.equals(0), || factor.increase(1 << 16));
        self.for_each_token_so_far(|offset, _| {
            let (marked, place) = (offset + &marks, offset + &logits);
            let (mark, logit) = (marked.load::<u32>(0), place.load::<i32>(0));
            self.code.when(zero.is_below(&mark), || {
                // One of the two terms is zero.
                let scaled = (logit.max(0) << 16).apply(Op::Divu, &factor);
                scaled.increase((logit.min(0) * &factor) >> 16);
                mark.update(Op::Srl, 1);
                scaled.update(Op::Sub, &mark * &frequency);
                self.code.when(zero.is_below(&mark), || scaled.update(Op::Sub, &presence));
                place.store::<i32>(0, self.fixed.saturate_i32(scaled));
                marked.store::<u32>(0, 0);
            });
        });
    }

    /// Reads the last token, marks those that may follow, and returns the state between. A state is stored as an `S`.
    fn walk<S: Scalar>(&self, automaton: &Value<'r>) -> Value<'r> {
        let state = self.read_last_token::<S>(automaton);
        self.mark_allowed::<S>(automaton, &state);
        state
    }

    /// Takes the header's state past the output's last token, and returns it.
    fn read_last_token<S: Scalar>(&self, automaton: &Value<'r>) -> Value<'r> {
        let state = self.code.address(Segment::Header, 0).load::<S>(offset_of!(Header, state));
        let len = self.header(offset_of!(Header, output_len));
        self.code.when(len.is_at_least(1), || {
            let token = self.token_at(Segment::Output, &(&len - 1)).load::<Token>(0);
            let offset = token.min(self.last_token()) * size_of::<Spelling>();
            let next = self.weights(&self.weights.spellings) + offset;
            let left = next.read::<u8>();
            self.code.repeat(MAX_SPELLING, || {
                self.code.when(left.is_at_least(1), || {
                    left.increase(-1);
                    state.set(&self.step(automaton, &state, next.read::<u8>()));
                });
            });
            self.set_state(state.copy());
        });
        state
    }

    /// Gives a mark other than zero to each token whose bytes keep the automaton alive.
    fn mark_allowed<S: Scalar>(&self, automaton: &Value<'r>, state: &Value<'r>) {
        let (entries, states) =
            (self.weights(&self.weights.trie), self.scratch(&self.scratch.work));
        let (dead, size_bits) = (self.code.constant(DEAD.cast_signed()), size_of::<S>().ilog2());
        states.store::<S>(0, state);
        self.code.repeat(trie_entries(self.shape.vocabulary), || {
            let entry = entries.read::<u32>();
            let parent =
                ((&entry >> (DEPTH_SHIFT - size_bits)) & (MAX_SPELLING << size_bits)) + &states;
            let next = self.step(automaton, &parent.load::<S>(0), &entry & 0xff);
            parent.store::<S>(size_of::<S>(), &next);
            ((entry >> TOKEN_SHIFT << 2) + &states)
                .store::<u32>(self.marks_offset() - 4, next ^ &dead);
        });
    }

    /// `ending` is the state that the end of the text would lead to.
    fn ban_unmarked(&self, ending: &Value<'r>) {
        let (marks, logits) = (self.marks(), self.scratch(&self.scratch.logits));
        let stop = self.code.address(Segment::Header, offset_of!(Header, stop));
        let left = self.header(offset_of!(Header, stop_len));
        self.code.repeat(MAX_STOP_TOKENS, || {
            self.code.when(left.is_at_least(1), || {
                left.increase(-1);
                let offset = stop.read::<Token>().min(self.last_token()) << 2;
                (&marks + &offset).store::<u32>(0, 1);
                self.code.when(ending.equals(DEAD), || {
                    (&logits + &offset).store::<i32>(0, LAST_RESORT);
                });
            });
        });
        let banned = self.code.constant(BANNED.into());
        self.for_each_logit(|logit| {
            self.code.when(marks.read::<u32>().equals(0), || logit.store::<i32>(0, &banned));
        });
    }

    fn step(&self, automaton: &Value<'r>, state: &Value<'r>, byte: Value<'r>) -> Value<'r> {
        let next = self.follow(
            automaton,
            state,
            self.load_steering::<u8>(&(byte + automaton), 0) + FIRST_CLASS,
        );
        if self.shape.revision.has_counter() {
            self.count(automaton, state, &next);
        }
        next
    }

    /// Does the action in `next` to the count in `state`, and leaves the whole new state in `next`.
    fn count(&self, automaton: &Value<'r>, state: &Value<'r>, next: &Value<'r>) {
        let row = (row_of(next) << 2) + automaton;
        let bound = self.load_steering::<u32>(&row, CLASS_WORDS * size_of::<u32>()) >> BOUND_SHIFT;
        let (count, dead) =
            (state.apply(Op::Srl, COUNT_SHIFT), self.code.constant(DEAD.cast_signed()));
        let action = next >> ROW_BITS;
        // It is 0 to keep the count, and 1 to increase it.
        let increase = &action - Action::Keep as u32;
        self.code.when(increase.is_below(2), || {
            count.increase(&increase);
            next.increase(&count << COUNT_SHIFT);
            self.code.when(bound.is_below(&count), || next.set(&dead));
        });
        self.code.when(action.equals(Action::Finish as u32), || {
            self.code.when(count.is_below(&bound), || next.set(&dead));
        });
    }

    fn follow(&self, automaton: &Value<'r>, state: &Value<'r>, symbol: Value<'r>) -> Value<'r> {
        let row = self.shape.revision.has_counter().then(|| row_of(state));
        let place = ((row.as_ref().unwrap_or(state) + &symbol) << 2) + automaton;
        let next = self.code.constant(DEAD.cast_signed());
        let table = CLASS_WORDS * size_of::<u32>();
        self.code.when(symbol.equals(self.load_steering::<u16>(&place, table)), || {
            next.set(&self.load_steering::<u16>(&place, table + SYMBOL_BITS as usize / 8));
        });
        next
    }

    /// Shows `body` a pointer to each logit.
    fn for_each_logit(&self, body: impl Fn(&Value<'r>)) {
        let logit = self.scratch(&self.scratch.logits);
        self.code.repeat(self.shape.vocabulary, || {
            body(&logit);
            logit.increase(size_of::<i32>());
        });
    }

    fn halt_unless_steered(&self) {
        self.code.halt_if(self.header(offset_of!(Header, steering_len)).equals(0));
    }

    /// A pointer to the order's steering.
    fn steering(&self) -> Value<'r> {
        self.token_at(Segment::Prompt, &self.header(offset_of!(Header, prompt_len)))
    }

    fn setting(&self, field: usize) -> Value<'r> {
        self.load_steering::<u32>(&self.steering(), field)
    }

    /// Reads the steering, or the zeros that follow it. After a very long prompt those run past the end
    /// of the segment, where a load would trap. A model with a shorter context gets no code for that.
    fn load_steering<T: Scalar>(&self, pointer: &Value<'r>, offset: usize) -> Value<'r> {
        if self.shape.context + REACH < MAX_TOKENS {
            return pointer.load::<T>(offset);
        }
        let end = MAX_TOKENS * size_of::<Token>() - offset;
        let is_inside = pointer.is_below(self.code.address(Segment::Prompt, end));
        let value = self.code.constant(0);
        self.code.when(is_inside, || value.set(&pointer.load::<T>(offset)));
        value
    }

    fn marks(&self) -> Value<'r> {
        self.scratch(&self.scratch.work) + self.marks_offset()
    }

    /// The work area starts with a state for each depth of the trie. A mark for no token follows, and then
    /// one for each token.
    fn marks_offset(&self) -> usize {
        let has_counter = self.shape.revision.has_counter();
        (MAX_SPELLING + 2) * if has_counter { size_of::<State>() } else { size_of::<u32>() }
    }

    fn last_token(&self) -> Value<'r> {
        self.code.constant(self.shape.vocabulary as i64 - 1)
    }
}

/// The row of a state that also has an action and a count.
fn row_of<'r>(state: &Value<'r>) -> Value<'r> {
    (state << (State::BITS - ROW_BITS)).apply(Op::Srl, State::BITS - ROW_BITS)
}
