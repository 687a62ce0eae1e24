//! Which of the kernels' products a matrix takes.

use tollgate_kernels::{Blocks, Codes, Isa, Vectors};

use crate::spec::precision::{BLOCK_COLUMNS, Precision};
use crate::weights::Matrix;

const _: () = assert!(BLOCK_COLUMNS == tollgate_kernels::BLOCK_COLUMNS);

/// See [`Isa::multiply`], and [`Isa::multiply_codes`] for vectors that have `codes`.
pub fn multiply(
    isa: Isa,
    matrix: Matrix,
    vectors: Vectors,
    codes: Option<Codes>,
    sums: &mut [i32],
) {
    match (matrix.precision.has_blocks(), codes) {
        (true, _) => isa.multiply_blocks(blocks(matrix), vectors, sums),
        (false, Some(codes)) => {
            isa.multiply_codes(matrix.panels.as_chunks().0, vectors, codes, sums)
        }
        (false, None) => isa.multiply(matrix.panels.as_chunks().0, vectors, sums),
    }
}

/// See [`Isa::multiply_twins`].
pub fn multiply_twins(isa: Isa, twins: [Matrix; 2], vector: Vectors, sums: [&mut [i32]; 2]) {
    match twins[0].precision.has_blocks() {
        true => isa.multiply_twin_blocks(twins.map(blocks), vector, sums),
        false => isa.multiply_twins(twins.map(|matrix| matrix.panels.as_chunks().0), vector, sums),
    }
}

fn blocks(matrix: Matrix) -> Blocks {
    Blocks {
        codes: matrix.panels,
        multipliers: matrix.multipliers.as_chunks().0,
        are_nibbles: matrix.precision == Precision::Nibbles,
    }
}
