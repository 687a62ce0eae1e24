//! Eight numbers modulo `p = 2^255 - 19`, one in each lane, in five limbs of 51 bits.
//!
//! The multiplier reads only 52 bits of a limb. So sums and products are [`Loose`], and must be carried into a
//! [`Tight`] before they are multiplied.

use std::arch::x86_64::*;

use super::Mask;

curve!("avx512ifma,avx512dq");
sums!("avx512ifma,avx512dq");

const LANES: usize = 8;
const LIMB_MASK: i64 = (1 << 51) - 1;

/// Each limb is below `2^51 + 2^18`.
#[derive(Clone, Copy)]
struct Tight([__m512i; 5]);

/// A limb may fill its 64 bits. Those of a product are below `151 * 2^52`.
#[derive(Clone, Copy)]
struct Loose([__m512i; 5]);

impl Tight {
    /// The same number in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn splat(limbs: [i64; 5]) -> Self {
        let mut vectors = [_mm512_setzero_si512(); 5];
        for (vector, limb) in vectors.iter_mut().zip(limbs) {
            *vector = _mm512_set1_epi64(limb);
        }
        Self(vectors)
    }

    /// The low 255 bits of each of `numbers`, which are little-endian.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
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
    fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// `other` in these `lanes`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn or_in(&self, lanes: Mask, other: &Self) -> Self {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(lanes, *limb, *other);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn times(&self, other: &Self) -> Loose {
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn squared(&self) -> Loose {
        let mut columns = Columns::new();
        macro_rules! terms {
            ($($i:literal $j:literal),*) => {$(columns.add($i + $j, self.0[$i], self.0[$j]);)*};
        }
        terms!(0 1, 0 2, 0 3, 0 4, 1 2, 1 3, 1 4, 2 3, 2 4, 3 4);
        columns.double();
        terms!(0 0, 1 1, 2 2, 3 3, 4 4);
        columns.fold()
    }
}

/// Four numbers of one lane, side by side. In a table of these, each lane can look up another entry.
type Quartet = [__m512i; 3];

/// Each lane's part of `numbers`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn split_lanes(numbers: [Tight; 4]) -> [Quartet; LANES] {
    let [Tight(a), Tight(b), Tight(c), Tight(d)] = numbers;
    let parts = [
        transposed([a[0], a[1], a[2], a[3], b[0], b[1], b[2], b[3]]),
        transposed([c[0], c[1], c[2], c[3], d[0], d[1], d[2], d[3]]),
        transposed([a[4], b[4], c[4], d[4], a[4], b[4], c[4], d[4]]),
    ];
    std::array::from_fn(|lane| [parts[0][lane], parts[1][lane], parts[2][lane]])
}

/// Undoes [`split_lanes`].
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn join_lanes(lanes: [&Quartet; LANES]) -> [Tight; 4] {
    let [a0, a1, a2, a3, b0, b1, b2, b3] = transposed(lanes.map(|lane| lane[0]));
    let [c0, c1, c2, c3, d0, d1, d2, d3] = transposed(lanes.map(|lane| lane[1]));
    let [a4, b4, c4, d4, ..] = transposed(lanes.map(|lane| lane[2]));
    [
        Tight([a0, a1, a2, a3, a4]),
        Tight([b0, b1, b2, b3, b4]),
        Tight([c0, c1, c2, c3, c4]),
        Tight([d0, d1, d2, d3, d4]),
    ]
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn transposed([a, b, c, d, e, f, g, h]: [__m512i; LANES]) -> [__m512i; LANES] {
    // Each gives the even and then the odd parts of two vectors: words, or pairs of words.
    let words = |x, y| (_mm512_unpacklo_epi64(x, y), _mm512_unpackhi_epi64(x, y));
    let pairs = |x, y| (_mm512_shuffle_i64x2::<0x88>(x, y), _mm512_shuffle_i64x2::<0xdd>(x, y));
    let ((a, b), (c, d), (e, f), (g, h)) = (words(a, b), words(c, d), words(e, f), words(g, h));
    let ((a, c), (b, d), (e, g), (f, h)) = (pairs(a, c), pairs(b, d), pairs(e, g), pairs(f, h));
    let ((a, e), (b, f), (c, g), (d, h)) = (pairs(a, e), pairs(b, f), pairs(c, g), pairs(d, h));
    [a, b, c, d, e, f, g, h]
}

/// A product's partial sums: the low 52 bits of the limbs' products, and the rest.
struct Columns {
    low: [__m512i; 10],
    /// A unit here is two of `low`, since a limb has only 51 bits.
    high: [__m512i; 10],
}

impl Columns {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new() -> Self {
        let zeros = [_mm512_setzero_si512(); 10];
        Self { low: zeros, high: zeros }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add(&mut self, column: usize, a: __m512i, b: __m512i) {
        self.low[column] = _mm512_madd52lo_epu64(self.low[column], a, b);
        self.high[column + 1] = _mm512_madd52hi_epu64(self.high[column + 1], a, b);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn double(&mut self) {
        for (low, high) in self.low.iter_mut().zip(&mut self.high) {
            *low = _mm512_add_epi64(*low, *low);
            *high = _mm512_add_epi64(*high, *high);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn total(&self, column: usize) -> __m512i {
        _mm512_add_epi64(self.low[column], _mm512_add_epi64(self.high[column], self.high[column]))
    }

    /// Folds the upper five columns into the lower, since `2^255 = 19`. A column is at most five low parts
    /// below `2^52`, and twice five high parts of barely over `2^50`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn fold(&self) -> Loose {
        let mut limbs = [_mm512_setzero_si512(); 5];
        for (column, limb) in limbs.iter_mut().enumerate() {
            let wrapped = _mm512_mullo_epi64(self.total(column + 5), _mm512_set1_epi64(19));
            *limb = _mm512_add_epi64(self.total(column), wrapped);
        }
        Loose(limbs)
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn plus(mut self, other: Self) -> Self {
        for (limb, other) in self.0.iter_mut().zip(&other.0) {
            *limb = _mm512_add_epi64(*limb, *other);
        }
        self
    }

    /// Adds `1024 p`, so that no limb goes below zero. `other` may be a sum of three products, but no difference.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn minus(self, other: Self) -> Self {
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn carried(self) -> Tight {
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
    #[target_feature(enable = "avx512ifma,avx512dq")]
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

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn is_zero(self) -> Mask {
        self.canonical().iter().fold(!0, |zero, &limb| zero & _mm512_testn_epi64_mask(limb, limb))
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn is_odd(self) -> Mask {
        _mm512_test_epi64_mask(self.canonical()[0], _mm512_set1_epi64(1))
    }
}
