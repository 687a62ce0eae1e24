//! From a JSON schema to an automaton, every text of which is valid under the schema.
//!
//! The automaton need not accept every valid text. It fixes the order of properties, allows at most one
//! space at a time, and bounds numbers, recursion and the nesting of a value with no schema. A keyword that
//! it could not enforce is refused, and never ignored.

mod exclusion;
mod multiples;
mod number;
mod pattern;
mod shape;
mod string;
mod writer;

pub use self::writer::{Limits, write};
