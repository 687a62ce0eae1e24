//! An integer-only transformer, whose every run can be shrunk to one instruction.
//!
//! [`spec`] defines a run as a sequence of nodes, each a function from memory to memory. A [`backend`]
//! runs the same nodes at native speed, which makes answers, and the VM runs them as routines, which
//! settles disputes. All leave the same bytes.

#![deny(clippy::float_arithmetic, clippy::disallowed_types)]

pub mod backend;
mod engine;
mod fitting;
mod model;
mod processor;
mod replay;
mod routines;
pub mod spec;
mod weights;

pub use engine::{BackendError, Boundary, Commitment, Engine, Run, Score, TaskError};
pub use fitting::FITTING_VERSION;
pub use model::Model;
pub use processor::{Format, Processor, Saturation, Tally};
pub use replay::Replay;
pub use spec::architecture::{Activation, Architecture, Windows};
pub use spec::experts::{Experts, Route};
pub use spec::extras::Extras;
pub use spec::fixed;
pub use spec::graph::{LayerNodes, Node, NodeKind};
pub use spec::memory::{Memory, Scratch};
pub use spec::ops::{Op, Target};
pub use spec::precision::Precision;
pub use spec::revision::Revision;
pub use spec::sampling::Sample;
pub use spec::shape::{MAX_ATTENDED, MAX_VOCABULARY, Shape, ShapeError};
pub use tollgate_kernels::Kernels;
pub use weights::{
    Blueprint, FORMAT, ImportError, LayerTensor, Matrix, Pairing, Rope, Source, Tensor, Weights,
    Yarn, seeded_spelling,
};
