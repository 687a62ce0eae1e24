//! How a model file begins, and why one cannot be made or opened.

use std::io;

use crate::spec::shape::{Shape, ShapeError};

/// The version of the model file. It changes whenever the same source would give other bytes.
pub const FORMAT: u32 = 3;

pub(super) const MAGIC: [u8; 8] = *b"tollgate";

/// The first leaf of the weights.
pub(super) fn preamble(shape: &Shape) -> Vec<u8> {
    borsh::to_vec(&(MAGIC, FORMAT, shape)).expect("a vector takes any bytes")
}

/// Why a model file could not be written or opened.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The engine cannot run the model.
    #[error(transparent)]
    Shape(#[from] ShapeError),
    /// The file is cut short, altered, or of another format.
    #[error("the model file is damaged or from another version; delete it and import it again")]
    Damaged,
    /// The system refused.
    #[error("cannot use the model file: {0}; check its directory's permissions and free space")]
    System(io::Error),
}

impl From<io::Error> for ImportError {
    fn from(error: io::Error) -> Self {
        Self::System(error)
    }
}
