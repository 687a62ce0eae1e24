//! What a run is, bit for bit. The native engine and the VM's routines both answer to this.
//!
//! Read [`fixed`] for the numbers, [`architecture`] for what a layer is made of, [`graph`] for the order
//! of work, [`ops`] for what each node is asked to do, and [`mod@reference`] for the work.

pub mod architecture;
pub mod automaton;
pub mod byte_inputs;
pub mod experts;
pub mod extras;
pub mod fixed;
pub mod graph;
pub mod layout;
mod limits;
pub mod memory;
pub mod ops;
pub(crate) mod precise;
pub mod precision;
pub mod reference;
pub mod revision;
pub mod sampling;
pub mod shape;
pub mod spellings;
pub mod steering;
pub mod tables;
