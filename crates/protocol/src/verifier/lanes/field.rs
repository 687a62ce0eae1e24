//! Eight numbers modulo `p = 2^255 - 19`, one in each lane, in five limbs of 51 bits.
//!
//! The multiplier reads only 52 bits of a limb. So sums and products are [`Loose`], and must be carried into a
//! [`Tight`] before they are multiplied.

use std::arch::x86_64::*;

use super::LANES;

const LIMB_MASK: i64 = (1 << 51) - 1;

/// A set of lanes, with a bit for each.
pub type Mask = __mmask8;

/// Each limb is below `2^51 + 2^18`.
#[derive(Clone, Copy)]
pub struct Tight([__m512i; 5]);

/// A limb may fill its 64 bits. Those of a product are below `151 * 2^52`.
#[derive(Clone, Copy)]
pub struct Loose([__m512i; 5]);

impl Tight {
    /// The same number in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: [i64; 5]) -> Self {
        let mut vectors = [_mm512_setzero_si512(); 5];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = _mm512_set1_epi64(limb);
        }
        Self(vectors)
    }

    /// The low 255 bits of each of `numbers`, which are little-endian.
    #[target_feature(enable = "avx512ifma")]
    pub fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
        Self(std::array::from_fn(|limb| {
            let first_byte = (51 * limb / 8).min(24);
            let [a, b, c, d, e, f, g, h] = numbers.each_ref().map(|bytes| {
                let word = bytes[first_byte..].first_chunk().expect("eight bytes are left");
                (i64::from_le_bytes(*word) >> (51 * limb - 8 * first_byte)) & LIMB_MASK
            });
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    #[inline]
    pub fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// `other` in these `lanes`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn or_in(&self, lanes: Mask, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(lanes, *limb, *other);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(&self, other: &Self) -> Loose {
        let mut columns = Columns::new();
        // Written out, so that the columns stay in registers however little the compiler unrolls.
        macro_rules! rows {
            ($($i:literal)*) => {$(
                columns.add($i, self.0[$i], other.0[0]);
                columns.add($i + 1, self.0[$i], other.0[1]);
                columns.add($i + 2, self.0[$i], other.0[2]);
                columns.add($i + 3, self.0[$i], other.0[3]);
                columns.add($i + 4, self.0[$i], other.0[4]);
            )*};
        }
        rows!(0 1 2 3 4);
        columns.fold()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn squared(&self) -> Loose {
        let mut columns = Columns::new();
        macro_rules! terms {
            ($($i:literal $j:literal),*) => {$(columns.add($i + $j, self.0[$i], self.0[$j]);)*};
        }
        terms!(0 1, 0 2, 0 3, 0 4, 1 2, 1 3, 1 4, 2 3, 2 4, 3 4);
        columns.double();
        terms!(0 0, 1 1, 2 2, 3 3, 4 4);
        columns.fold()
    }

    /// `self^(2^count) * factor`.
    #[target_feature(enable = "avx512ifma")]
    fn squared_then_times(mut self, count: u32, factor: &Self) -> Self {
        for _ in 0..count {
            self = self.squared().carried();
        }
        self.times(factor).carried()
    }

    /// `self^((p - 5) / 8)`, from which a square root follows.
    #[target_feature(enable = "avx512ifma")]
    pub fn root_power(&self) -> Self {
        // `ones_n` is `self` to the power of `n` binary ones.
        let ones_2 = self.squared_then_times(1, self);
        let ones_5 = ones_2.squared_then_times(2, &ones_2).squared_then_times(1, self);
        let ones_10 = ones_5.squared_then_times(5, &ones_5);
        let ones_25 = ones_10.squared_then_times(10, &ones_10).squared_then_times(5, &ones_5);
        let ones_50 = ones_25.squared_then_times(25, &ones_25);
        let ones_125 = ones_50.squared_then_times(50, &ones_50).squared_then_times(25, &ones_25);
        ones_125.squared_then_times(125, &ones_125).squared_then_times(2, self)
    }
}

/// A product's partial sums: the low 52 bits of the limbs' products, and the rest.
struct Columns {
    low: [__m512i; 10],
    /// A unit here is two of `low`, since a limb has only 51 bits.
    high: [__m512i; 10],
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new() -> Self {
        let zeros = [_mm512_setzero_si512(); 10];
        Self { low: zeros, high: zeros }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add(&mut self, column: usize, a: __m512i, b: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], a, b);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], a, b);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) {
        for (low, high) in self.low.iter_mut().zip(&mut self.high) {
            *low = _mm512_add_epi64(*low, *low);
            *high = _mm512_add_epi64(*high, *high);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn total(&self, column: usize) -> __m512i {
        _mm512_add_epi64(self.low[column], _mm512_add_epi64(self.high[column], self.high[column]))
    }

    /// Folds the upper five columns into the lower, since `2^255 = 19`. A column is at most five low parts
    /// below `2^52`, and twice five high parts of barely over `2^50`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn fold(&self) -> Loose {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for (column, limb) in limbs.iter_mut().enumerate() {
            let upper = self.total(column + 5);
            let upper_18 =
                _mm512_add_epi64(_mm512_slli_epi64::<4>(upper), _mm512_add_epi64(upper, upper));
            *limb = _mm512_add_epi64(_mm512_add_epi64(self.total(column), upper), upper_18);
        }
        Loose(limbs)
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn plus(mut self, other: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_add_epi64(*limb, *other);
        }
        self
    }

    /// Adds `1024 p`, so that no limb goes below zero. `other` may be a sum of three products, but no difference.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn minus(self, other: Self) -> Self {
        const LIMB: i64 = LIMB_MASK << 10;
        let mut sum = self.plus(Tight::splat([LIMB - (18 << 10), LIMB, LIMB, LIMB, LIMB]).loose());
        for (limb, other) in sum.0.iter_mut().zip(&other.0) {
            debug_assert_eq!(_mm512_cmplt_epu64_mask(*limb, *other), 0);
            *limb = _mm512_sub_epi64(*limb, *other);
        }
        sum
    }

    /// Moves each limb's top 13 bits to the next, all at once.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn carried(self) -> Tight {
        let mut limbs = self.0;
        for limb in &mut limbs {
            *limb = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK));
        }
        let wrapped = _mm512_srli_epi64::<51>(self.0[4]);
        limbs[0] = _mm512_madd52lo_epu64(limbs[0], wrapped, _mm512_set1_epi64(19));
        for (limb, below) in limbs[1..].iter_mut().zip(&self.0) {
            *limb = _mm512_add_epi64(*limb, _mm512_srli_epi64::<51>(*below));
        }
        Tight(limbs)
    }

    /// The limbs of the remainder that is below `p`.
    #[target_feature(enable = "avx512ifma")]
    fn canonical(self) -> [__m512i; 5] {
        let Tight(mut limbs) = self.carried();
        let nineteen = _mm512_set1_epi64(19);
        // The number is below `2 p`, and is `p` or more exactly if adding 19 carries out of the top.
        let mut quotient = nineteen;
        for limb in limbs {
            quotient = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, quotient));
        }
        let mut carry = _mm512_mul_epu32(quotient, nineteen);
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            *limb = _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK));
        }
        limbs
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_zero(self) -> Mask {
        self.canonical().iter().fold(!0, |zero, &limb| zero & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_odd(self) -> Mask {
        _mm512_test_epi64_mask(self.canonical()[0], _mm512_set1_epi64(1))
    }
}
