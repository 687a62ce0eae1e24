//! An integer-only Llama, whose every run can be shrunk to one instruction.
//!
//! [`spec`] defines a run as a sequence of nodes, each a function from memory to memory. Each node
//! then exists twice more: as a native kernel, which makes answers, and as a routine for the VM,
//! which settles disputes. All three leave the same bytes.

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

mod engine;
mod kernels;
mod model;
mod replay;
mod routines;
pub mod spec;
mod weights;

pub use engine::{Commitment, Engine, Format, Run, Saturation, Tally, TaskError};
pub use kernels::Kernels;
pub use model::Model;
pub use replay::{Edit, Replay, ReplayError, Word};
pub use spec::fixed;
pub use spec::graph::{Node, NodeKind};
pub use spec::memory::{Memory, Scratch};
pub use spec::shape::{MAX_CONTEXT, MAX_VOCABULARY, Shape, ShapeError};
pub use spec::tables::Rope;
pub use weights::{FORMAT, ImportError, Layer, LayerTensor, Matrix, Source, Tensor, Weights};
