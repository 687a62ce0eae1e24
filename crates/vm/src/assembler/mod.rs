//! Writing routines in Rust, so that no cross-compiler is needed.
//!
//! Arithmetic on a [`Value`] emits the instruction that computes it. Control flow is structured,
//! and a loop's count is a constant or at most the position, never data. So a routine always halts, and its
//! [`StepBound`] falls out of writing it: nobody counts steps by hand.
//!
//! Routines are the model's own code, not outside input, so a mistake in one panics.

mod link;
mod value;

use std::cell::{Cell, RefCell};

pub use link::link;
pub use value::{Condition, Operand, Scalar, Value};

use crate::{Instruction, Op, Register, Segment, StepBound};

const POSITION: Register = Register::new(1);
const ROUND: Register = Register::new(2);

/// A bit for each register that is never handed out.
const RESERVED: u32 = 1 << Register::ZERO.index() | 1 << POSITION.index() | 1 << ROUND.index();

/// The code of one kind of node.
///
/// Bodies are `Fn`, so that none can give up a register whose value a later pass of a loop needs.
#[derive(Debug, Default)]
pub struct Routine {
    code: RefCell<Vec<Instruction>>,
    steps: Cell<StepBound>,
    /// A bit for each register that a [`Value`] holds.
    held: Cell<u32>,
}

impl Routine {
    /// The routine that runs `body` and halts.
    pub fn new(body: impl Fn(&Self)) -> Self {
        let routine = Self::default();
        body(&routine);
        routine.halt();
        routine
    }

    /// The position of the node. It must not be changed.
    pub fn position(&self) -> Value<'_> {
        Value { routine: self, register: POSITION }
    }

    /// How many times the node's [`Stage`](crate::Stage) has run before in this position.
    pub fn round(&self) -> Value<'_> {
        Value { routine: self, register: ROUND }
    }

    /// A register that starts as `value`.
    pub fn constant(&self, value: i64) -> Value<'_> {
        let result = self.allocate();
        self.load_constant(result.register, value);
        result
    }

    /// A register that starts as the address of `offset` in `segment`.
    pub fn address(&self, segment: Segment, offset: usize) -> Value<'_> {
        self.constant(segment.address(offset) as i64)
    }

    /// Runs `body` if `condition` holds.
    pub fn when(&self, condition: Condition<'_>, body: impl Fn()) {
        let skip = condition.emit_unless();
        body();
        self.aim(skip, self.here());
    }

    /// Halts if `condition` holds.
    pub fn halt_if(&self, condition: Condition<'_>) {
        self.when(condition, || self.halt());
    }

    /// Runs `body` `times` times.
    pub fn repeat(&self, times: usize, body: impl Fn()) {
        match times {
            0 => {}
            1 => body(),
            _ => {
                let pass = self.count_down(self.constant(times as i64), body);
                let times = u32::try_from(times).unwrap_or(u32::MAX);
                self.count(
                    pass.base.saturating_mul(times),
                    pass.per_position.saturating_mul(times),
                );
            }
        }
    }

    /// Runs `body` once for each position up to and including the node's own.
    pub fn repeat_for_each_position(&self, body: impl Fn()) {
        self.repeat_up_to_each_position(self.position() + 1, body);
    }

    /// Runs `body` once for each position from `first` up to and including the node's own. A later `first`
    /// counts as the node's own position, so the bound holds whatever it is.
    pub fn repeat_for_positions_from(&self, first: &Value<'_>, body: impl Fn()) {
        let skipped = self.position().apply(Op::Minu, first);
        self.repeat_up_to_each_position(self.position() + 1 - skipped, body);
    }

    fn repeat_up_to_each_position(&self, times: Value<'_>, body: impl Fn()) {
        let pass = self.count_down(times, body);
        assert_eq!(pass.per_position, 0, "a bound must be linear in the position");
        self.count(pass.base, pass.base);
    }

    /// Emits `mac8`, `mac4`, `fold8`, `dot16` or `axpy16`.
    pub fn block(&self, op: Op, rd: &Value<'_>, rs1: &Value<'_>, rs2: &Value<'_>) {
        let is_block = matches!(op, Op::Mac8 | Op::Mac4 | Op::Fold8 | Op::Dot16 | Op::Axpy16);
        assert!(is_block, "{op:?} takes no three blocks");
        self.emit(op, rd.register, rs1.register, rs2.register, 0);
    }

    /// Zeroes the leaf at `pointer`, and moves `pointer` past it.
    pub fn clear(&self, pointer: &Value<'_>) {
        self.emit(Op::Clear, Register::ZERO, pointer.register, Register::ZERO, 0);
    }

    fn halt(&self) {
        self.emit(Op::Halt, Register::ZERO, Register::ZERO, Register::ZERO, 0);
    }

    /// Emits a loop whose counter no body can reach, and returns the steps of one pass.
    fn count_down(&self, counter: Value<'_>, body: impl Fn()) -> StepBound {
        self.steps_of(|| {
            let top = self.here();
            body();
            counter.increase(-1);
            self.aim(counter.equals(0).emit_unless(), top);
        })
    }

    /// Emits `body`, and returns its steps instead of counting them.
    fn steps_of(&self, body: impl FnOnce()) -> StepBound {
        let outer = self.steps.take();
        body();
        self.steps.replace(outer)
    }

    /// Saturates, which [`Graph::is_valid`](crate::Graph::is_valid) then refuses.
    fn count(&self, base: u32, per_position: u32) {
        self.steps.update(|steps| StepBound {
            base: steps.base.saturating_add(base),
            per_position: steps.per_position.saturating_add(per_position),
        });
    }

    fn load_constant(&self, rd: Register, value: i64) {
        let low = value << 52 >> 52;
        let high = value.wrapping_sub(low);
        let mut base = rd;
        match i32::try_from(high) {
            Ok(0) => base = Register::ZERO,
            Ok(high) => _ = self.emit(Op::Lui, rd, Register::ZERO, Register::ZERO, high),
            Err(_) => {
                self.load_constant(rd, high >> high.trailing_zeros());
                self.emit(Op::Slli, rd, rd, Register::ZERO, high.trailing_zeros() as i32);
            }
        }
        if low != 0 || high == 0 {
            self.emit(Op::Addi, rd, base, Register::ZERO, low as i32);
        }
    }

    fn allocate(&self) -> Value<'_> {
        let number = (self.held.get() | RESERVED).trailing_ones();
        assert!(number < 32, "a routine holds too many values at once");
        self.held.update(|held| held | 1 << number);
        Value { routine: self, register: Register::new(number) }
    }

    fn here(&self) -> usize {
        self.code.borrow().len()
    }

    /// Makes the branch or jump at `from` lead to `to`.
    fn aim(&self, from: usize, to: usize) {
        self.code.borrow_mut()[from].imm = 4 * (to as i32 - from as i32);
    }

    /// Returns the instruction's place.
    fn emit(&self, op: Op, rd: Register, rs1: Register, rs2: Register, imm: i32) -> usize {
        self.count(1, 0);
        self.code.borrow_mut().push(Instruction { op, rd, rs1, rs2, imm });
        self.here() - 1
    }
}
