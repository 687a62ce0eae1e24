//! Reading the rows of a matrix in a file, of either format.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::encoding::{Encoding, are_weights};
use super::float::FRACTION_BITS;
use crate::refusal::Refusal;

/// A matrix in a file, or some of its rows; a vector has one row.
#[derive(Clone)]
pub(crate) struct Tensor<'a> {
    /// None while only the file's header has been downloaded.
    file: Option<&'a File>,
    pub name: String,
    encoding: &'static Encoding,
    pub start: u64,
    row_bytes: u64,
    pub columns: u32,
    pub rows: u32,
    /// Which of the stored rows is its first, and the distance from one to the next.
    first_row: u32,
    row_step: u32,
    /// What the stored numbers are multiplied by, if another tensor has that.
    pub scales: Option<Arc<BlockScales<'a>>>,
}

/// A factor for each block of a matrix. The last blocks of its rows and columns may be smaller.
pub(crate) struct BlockScales<'a> {
    pub factors: Tensor<'a>,
    /// The rows and columns of a block.
    pub block: [u32; 2],
}

impl<'a> Tensor<'a> {
    pub fn new(
        file: Option<&'a File>,
        name: String,
        encoding: &'static Encoding,
        start: u64,
        row_bytes: u64,
        [rows, columns]: [u32; 2],
    ) -> Self {
        let (first_row, row_step, scales) = (0, 1, None);
        Self { file, name, encoding, start, row_bytes, columns, rows, first_row, row_step, scales }
    }

    /// Decodes one row into `values`, in Q32.
    pub fn read_row(&self, row: u32, values: &mut [i64]) -> Result<(), Refusal> {
        assert!(row < self.rows && values.len() == self.columns as usize);
        let row = self.first_row + row * self.row_step;
        let unusable = || {
            Refusal::Damaged(format!("{} holds an infinite, undefined or huge value", self.name))
        };
        let mut bytes = vec![0; self.row_bytes as usize];
        let start = self.start + u64::from(row) * self.row_bytes;
        self.file.ok_or(Refusal::Truncated)?.read_exact_at(&mut bytes, start)?;
        self.encoding.decode(&bytes, values).ok_or_else(unusable)?;
        let Some(BlockScales { factors, block: [height, width] }) = self.scales.as_deref() else {
            return Ok(());
        };
        let mut of_row = vec![0; factors.columns as usize];
        factors.read_row(row / height, &mut of_row)?;
        for (block, factor) in values.chunks_mut(*width as usize).zip(of_row) {
            for value in block {
                // Both are under 2^15, so the product fits.
                *value = ((i128::from(*value) * i128::from(factor)) >> FRACTION_BITS) as i64;
            }
        }
        are_weights(values).then_some(()).ok_or_else(unusable)
    }

    /// Every `step`th of some `rows` of a whole tensor, as a tensor of their own.
    pub fn slice(&self, rows: Range<usize>, step: usize) -> Self {
        assert!(rows.end <= self.rows as usize);
        Self {
            first_row: rows.start as u32,
            row_step: step as u32,
            rows: rows.len().div_ceil(step) as u32,
            ..self.clone()
        }
    }

    /// All the numbers of a whole tensor as one column, if each is stored by itself.
    pub fn as_column(&self) -> Option<Self> {
        let row_bytes = self.encoding.bytes_for(1).filter(|_| self.scales.is_none())?;
        let rows = self.rows.checked_mul(self.columns)?;
        Some(Self { row_bytes, columns: 1, rows, ..self.clone() })
    }

    /// Where a whole tensor ends in its file.
    pub fn end(&self) -> u64 {
        self.start + u64::from(self.rows) * self.row_bytes
    }
}
