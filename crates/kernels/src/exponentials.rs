//! Softmax's exponentials, without a gather.
//!
//! A gather of 16 entries takes AMD's processors some 48 cycles. But an exponential of a sum is a product, so
//! the table is the product of two that fit registers, and of a bit for each entry that makes it exact.

use super::Isa;

/// The entries of the table.
pub const EXPONENTIAL_STEPS: usize = FACTORS * FACTORS;
/// The entries of each small table.
pub(crate) const FACTORS: usize = 32;
/// The product of two factors has so many more fractional bits than an entry.
pub(crate) const SPARE_BITS: u32 = 33;

/// A table of `2^-x` over one halving, below 2^30. Entry `32 * i + j` is `coarse[i] * fine[j]` without its spare
/// bits, plus bit `j` of `ups[i]`.
pub struct Exponentials {
    table: [i32; EXPONENTIAL_STEPS],
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only AVX-512 uses them"))]
    pub(crate) factors: Factors,
}

/// `coarse`, `fine` and `ups`.
type Factors = [[u32; FACTORS]; 3];

impl Exponentials {
    /// `coarse` has 32 fractional bits and `fine` 31. There is none unless their products make `table`.
    pub fn new(
        table: [i32; EXPONENTIAL_STEPS],
        coarse: [u32; FACTORS],
        fine: [u32; FACTORS],
    ) -> Option<Self> {
        let mut ups = [0; FACTORS];
        for (index, &entry) in table.iter().enumerate() {
            let (i, j) = (index / FACTORS, index % FACTORS);
            let product = (u64::from(coarse[i]) * u64::from(fine[j])) >> SPARE_BITS;
            let up = u64::try_from(entry).ok()?.checked_sub(product).filter(|&up| up <= 1)?;
            ups[i] |= (up as u32) << j;
        }
        Some(Self { table, factors: [coarse, fine, ups] })
    }
}

impl Isa {
    /// Replaces each of `scores` with `2^-x`, and returns their sum. The exponent `x`, in steps of the table, is
    /// the wrapping distance from the `best` after a `shift` to the right. There are whole panels of scores.
    pub fn exponentials(self, of: &Exponentials, scores: &mut [i32], best: i32, shift: u32) -> u64 {
        assert!(scores.len().is_multiple_of(super::PANEL_ROWS) && shift < u32::BITS);
        #[cfg(target_arch = "x86_64")]
        if let Some(isa) = self.avx512() {
            return isa.exponentials(of, bytemuck::cast_slice_mut(scores), best, shift);
        }
        crate::vectorised!(self, {
            for score in scores.iter_mut() {
                let exponent = (best.wrapping_sub(*score) as u32).wrapping_shr(shift) as usize;
                let halvings = (exponent / EXPONENTIAL_STEPS).min(31);
                *score = of.table[exponent % EXPONENTIAL_STEPS] >> halvings;
            }
            scores.iter().fold(0_u64, |sum, &weight| sum.wrapping_add(weight as u64))
        })
    }
}
