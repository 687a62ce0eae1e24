//! Registers as Rust values: an expression emits the code that computes it, and a register is free
//! again when its value is dropped.

use std::ops;

use super::Routine;
use crate::{Op, Register};

/// A register's 64 bits. Operators wrap, and `>>` keeps the sign.
#[derive(Debug)]
pub struct Value<'r> {
    pub(super) routine: &'r Routine,
    pub(super) register: Register,
}

impl Drop for Value<'_> {
    fn drop(&mut self) {
        self.routine.held.update(|held| held & !(1 << self.register.index()));
    }
}

/// The right-hand side of an operation.
#[derive(Debug)]
pub enum Operand<'r> {
    /// A number known when the routine is written.
    Constant(i64),
    /// A value that outlives the operation.
    Borrowed(&'r Value<'r>),
    /// A value that the operation uses up.
    Owned(Value<'r>),
}

impl<'r> From<Value<'r>> for Operand<'r> {
    fn from(value: Value<'r>) -> Self {
        Self::Owned(value)
    }
}

impl<'r> From<&'r Value<'r>> for Operand<'r> {
    fn from(value: &'r Value<'r>) -> Self {
        Self::Borrowed(value)
    }
}

macro_rules! constants {
    ($($number:ty),*) => {$(
        impl From<$number> for Operand<'_> {
            fn from(number: $number) -> Self {
                Self::Constant(number as i64)
            }
        }
    )*};
}

constants!(i32, u32, i64, u64, usize);

impl<'r> Operand<'r> {
    /// The register that holds it, and whatever must live until that has been read.
    fn in_register(self, routine: &'r Routine) -> (Register, Option<Value<'r>>) {
        match self {
            Self::Constant(0) => (Register::ZERO, None),
            Self::Constant(number) => Self::Owned(routine.constant(number)).in_register(routine),
            Self::Borrowed(value) => (value.register, None),
            Self::Owned(value) => (value.register, Some(value)),
        }
    }
}

/// A number as it lies in memory.
pub trait Scalar {
    /// The instruction that loads one, extended as its type is.
    const LOAD: Op;
    /// The instruction that stores one.
    const STORE: Op;
}

macro_rules! scalars {
    ($($scalar:ty: $load:ident $store:ident),*) => {$(
        impl Scalar for $scalar {
            const LOAD: Op = Op::$load;
            const STORE: Op = Op::$store;
        }
    )*};
}

scalars!(i8: Lb Sb, u8: Lbu Sb, i16: Lh Sh, u16: Lhu Sh, i32: Lw Sw, u32: Lwu Sw, u64: Ld Sd);

impl<'r> Value<'r> {
    /// The result of the binary `op` on this and `other`.
    pub fn apply<'o>(&self, op: Op, other: impl Into<Operand<'o>>) -> Self {
        let result = self.routine.allocate();
        self.apply_into(result.register, op, other.into());
        result
    }

    /// Replaces this with the result of the binary `op` on it and `other`.
    pub fn update<'o>(&self, op: Op, other: impl Into<Operand<'o>>) {
        self.apply_into(self.register, op, other.into());
    }

    /// Adds `other` to this.
    pub fn increase<'o>(&self, other: impl Into<Operand<'o>>) {
        self.update(Op::Add, other);
    }

    /// Makes this equal to `other`.
    pub fn set(&self, other: &Value<'_>) {
        other.apply_into(self.register, Op::Add, 0.into());
    }

    /// Another register with the same value.
    pub fn copy(&self) -> Self {
        self + 0
    }

    /// The lesser, as signed numbers.
    pub fn min<'o>(&self, other: impl Into<Operand<'o>>) -> Self {
        self.apply(Op::Min, other)
    }

    /// The greater, as signed numbers.
    pub fn max<'o>(&self, other: impl Into<Operand<'o>>) -> Self {
        self.apply(Op::Max, other)
    }

    /// How many of the 64 bits are zero before the first that is not.
    pub fn leading_zeros(&self) -> Self {
        let result = self.routine.allocate();
        self.routine.emit(Op::Clz, result.register, self.register, Register::ZERO, 0);
        result
    }

    /// The `T` at `offset` bytes, at most 2,047, from this address.
    pub fn load<T: Scalar>(&self, offset: usize) -> Self {
        let result = self.routine.allocate();
        self.routine.emit(T::LOAD, result.register, self.register, Register::ZERO, offset as i32);
        result
    }

    /// Writes the low bits of `value` as a `T` at `offset` bytes, at most 2,047, from this address.
    pub fn store<'o, T: Scalar>(&self, offset: usize, value: impl Into<Operand<'o>>) {
        let value: Operand<'_> = value.into();
        let (source, _held) = value.in_register(self.routine);
        self.routine.emit(T::STORE, Register::ZERO, self.register, source, offset as i32);
    }

    /// Loads the `T` at this address, and moves past it.
    pub fn read<T: Scalar>(&self) -> Self {
        let value = self.load::<T>(0);
        self.increase(size_of::<T>());
        value
    }

    /// Stores a `T` at this address, and moves past it.
    pub fn write<'o, T: Scalar>(&self, value: impl Into<Operand<'o>>) {
        self.store::<T>(0, value);
        self.increase(size_of::<T>());
    }

    /// Whether the two are the same.
    pub fn equals<'c>(&'c self, other: impl Into<Operand<'c>>) -> Condition<'c> {
        Condition { unless: Op::Bne, left: self, right: other.into() }
    }

    /// Whether this is the lesser, as unsigned numbers.
    pub fn is_below<'c>(&'c self, other: impl Into<Operand<'c>>) -> Condition<'c> {
        Condition { unless: Op::Bgeu, left: self, right: other.into() }
    }

    /// Whether this is not the lesser, as unsigned numbers.
    pub fn is_at_least<'c>(&'c self, other: impl Into<Operand<'c>>) -> Condition<'c> {
        Condition { unless: Op::Bltu, left: self, right: other.into() }
    }

    pub(super) fn apply_into(&self, rd: Register, op: Op, other: Operand<'_>) {
        if let Operand::Constant(number) = other
            && let Some((op, imm)) = with_immediate(op, number)
        {
            self.routine.emit(op, rd, self.register, Register::ZERO, imm);
        } else {
            let (rs2, _held) = other.in_register(self.routine);
            self.routine.emit(op, rd, self.register, rs2, 0);
        }
    }
}

/// The instruction that does `op` with `number` in the word itself, if there is one.
fn with_immediate(op: Op, number: i64) -> Option<(Op, i32)> {
    let (op, number) = match op {
        Op::Add => (Op::Addi, number),
        Op::Sub => (Op::Addi, number.checked_neg()?),
        Op::And => (Op::Andi, number),
        Op::Sll => (Op::Slli, number),
        Op::Srl => (Op::Srli, number),
        Op::Sra => (Op::Srai, number),
        _ => return None,
    };
    (-2048..2048).contains(&number).then_some((op, number as i32))
}

macro_rules! operators {
    ($($trait:ident $method:ident $op:ident),*) => {$(
        impl<'r, 'o, T: Into<Operand<'o>>> ops::$trait<T> for &Value<'r> {
            type Output = Value<'r>;
            fn $method(self, other: T) -> Value<'r> {
                self.apply(Op::$op, other)
            }
        }

        impl<'r, 'o, T: Into<Operand<'o>>> ops::$trait<T> for Value<'r> {
            type Output = Value<'r>;
            fn $method(self, other: T) -> Value<'r> {
                self.apply(Op::$op, other)
            }
        }
    )*};
}

operators!(
    Add add Add, Sub sub Sub, Mul mul Mul, Shl shl Sll, Shr shr Sra, BitAnd bitand And,
    BitXor bitxor Xor
);

impl<'r> ops::Neg for &Value<'r> {
    type Output = Value<'r>;
    fn neg(self) -> Value<'r> {
        Value { routine: self.routine, register: Register::ZERO } - self
    }
}

/// A comparison, which a [`Routine`] can branch on.
#[derive(Debug)]
pub struct Condition<'c> {
    unless: Op,
    left: &'c Value<'c>,
    right: Operand<'c>,
}

impl Condition<'_> {
    /// Emits a branch that is taken unless the condition holds, and returns its place.
    pub(super) fn emit_unless(self) -> usize {
        let Value { routine, register } = *self.left;
        let (right, _held) = self.right.in_register(routine);
        routine.emit(self.unless, Register::ZERO, register, right, 0)
    }
}
