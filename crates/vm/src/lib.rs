//! The machine in which a run is disputed, and the proof of its one step.
//!
//! A run is a sequence of nodes, each a function from memory to memory. The *frame* says what
//! memory holds before the first node and after the last ([`Image::start_root`],
//! [`Image::final_root`]), and what the machine holds before and after each ([`entry_root`],
//! [`halted_root`]). So the judge derives both ends of both phases of a game, and no player
//! supplies any. Nothing here knows what a transformer is.
//!
//! What decides a verdict is small: `proof` checks a step, `step` and `block` take it, `memory` says
//! what it may touch, and `instruction` decodes it. `prover`, `ram` and `assembler` serve players.

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod assembler;
mod block;
mod describe;
mod graph;
mod image;
mod instruction;
mod machine;
mod memory;
mod program;
mod proof;
mod prover;
mod ram;
mod segment;
mod step;
mod task;

pub use assembler::{Condition, Operand, Routine, Scalar, Value, link};
pub use block::LANES;
pub use describe::{describe_step, step_instruction};
pub use graph::{Graph, NodeIndex, Stage, StepBound, StepIndex};
pub use image::{Depths, Image, MAX_PROOF_BYTES, MemoryRoots};
pub use instruction::{Instruction, Op, Register};
pub use machine::{Machine, entry_root, halted_root};
pub use program::Program;
pub use proof::{BadProof, Stepped};
pub use prover::{Past, Prover, Rom};
pub use ram::{Ram, Timeline};
pub use segment::Segment;
pub use task::{
    Header, MAX_STEERING, MAX_STOP_TOKENS, MAX_TOKENS, Salt, Sampling, TOKEN_DEPTH, Task, Token,
    tokens_root,
};

#[cfg(not(all(target_endian = "little", target_pointer_width = "64")))]
compile_error!("memory is hashed as it lies, which needs a little-endian 64-bit processor");
