//! The product with vectors that are bytes, each vector times a multiplier of its own.
//!
//! It is the same product as any other, but an instruction makes twice as many of its terms.

use super::{ColumnPair, Isa, Vectors};

/// Some [`Vectors`] again: each of their numbers is its code times its vector's multiplier.
#[derive(Clone, Copy)]
pub struct Codes<'a> {
    /// From the start of the first vector's.
    pub codes: &'a [i8],
    /// The distance from one vector's to the next's.
    pub stride: usize,
    /// One for each vector.
    pub multipliers: &'a [i32],
}

impl Isa {
    /// As [`Self::multiply`], for `vectors` that are also given as `codes`.
    pub fn multiply_codes(
        self,
        panels: &[ColumnPair<i8>],
        vectors: Vectors,
        codes: Codes,
        sums: &mut [i32],
    ) {
        let Vectors { count, columns, .. } = vectors;
        assert!(count > 0 && codes.multipliers.len() == count);
        assert!(codes.codes.len() >= (count - 1) * codes.stride + columns);
        match self {
            // One vector is bound by memory, for which the usual kernel is made.
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(isa) if count > 1 => {
                isa.multiply_codes(super::Checked::new(panels, vectors, sums), codes);
            }
            #[cfg(target_arch = "aarch64")]
            Self::NeonDot(isa) if count > 1 => {
                isa.multiply_codes(super::Checked::new(panels, vectors, sums), codes);
            }
            #[cfg(target_arch = "aarch64")]
            Self::NeonI8mm(isa) if count > 1 => {
                isa.multiply_codes(super::Checked::new(panels, vectors, sums), codes);
            }
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(isa) if count > 1 => {
                isa.multiply_codes(super::Checked::new(panels, vectors, sums), codes);
            }
            _ => self.multiply(panels, vectors, sums),
        }
    }
}
