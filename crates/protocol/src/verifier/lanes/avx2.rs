//! Four numbers modulo `p = 2^255 - 19`, one in each lane, in ten limbs of 26 and 25 bits by turns.
//!
//! The multiplier reads only 32 bits of a limb. So sums and products are [`Loose`], and must be carried into a
//! [`Tight`] before they are multiplied.

use std::arch::x86_64::*;

use super::Mask;

curve!("avx2");
sums!("avx2");

const LANES: usize = 4;

/// An even limb is below `2^26 + 2^19`, and an odd one below `2^25 + 2^19`.
#[derive(Clone, Copy)]
struct Tight([__m256i; 10]);

/// A limb may fill its 64 bits. Those of a product are below `2^59`.
#[derive(Clone, Copy)]
struct Loose([__m256i; 10]);

/// Runs `body` with `index` bound to each of the numbers. Every index is then a constant, however little the
/// compiler unrolls.
macro_rules! unrolled {
    ($index:ident in [$($number:literal)*] $body:block) => {$({
        let $index: usize = $number;
        $body
    })*};
    ($index:ident $body:block) => { unrolled!($index in [0 1 2 3 4 5 6 7 8 9] $body) };
}

const fn bits_of(limb: usize) -> usize {
    26 - limb % 2
}

#[inline]
#[target_feature(enable = "avx2")]
fn mask_of(limb: usize) -> __m256i {
    _mm256_set1_epi64x((1 << bits_of(limb)) - 1)
}

/// What does not fit in that `limb`.
#[inline]
#[target_feature(enable = "avx2")]
fn excess(value: __m256i, limb: usize) -> __m256i {
    if bits_of(limb) == 26 {
        _mm256_srli_epi64::<26>(value)
    } else {
        _mm256_srli_epi64::<25>(value)
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn twice(value: __m256i) -> __m256i {
    _mm256_add_epi64(value, value)
}

#[inline]
#[target_feature(enable = "avx2")]
fn times_19(value: __m256i) -> __m256i {
    _mm256_add_epi64(_mm256_add_epi64(_mm256_slli_epi64::<4>(value), value), twice(value))
}

#[inline]
#[target_feature(enable = "avx2")]
fn lanes_of(set: __m256i) -> Mask {
    _mm256_movemask_pd(_mm256_castsi256_pd(set)) as Mask
}

impl Tight {
    /// The same number in every lane, given in five limbs of 51 bits.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn splat(wide: [i64; 5]) -> Self {
        let mut limbs = [_mm256_setzero_si256(); 10];
        unrolled!(i {
            limbs[i] = _mm256_and_si256(_mm256_set1_epi64x(wide[i / 2] >> (i % 2 * 26)), mask_of(i));
        });
        Self(limbs)
    }

    /// The low 255 bits of each of `numbers`, which are little-endian.
    #[target_feature(enable = "avx2")]
    fn from_bytes(numbers: &[[u8; 32]; LANES]) -> Self {
        Self(std::array::from_fn(|limb| {
            let first_bit = (51 * limb).div_ceil(2);
            let first_byte = (first_bit / 8).min(24);
            let [a, b, c, d] = numbers.each_ref().map(|bytes| {
                let word = bytes[first_byte..].first_chunk().expect("eight bytes are left");
                i64::from_le_bytes(*word) >> (first_bit - 8 * first_byte)
            });
            _mm256_and_si256(_mm256_setr_epi64x(a, b, c, d), mask_of(limb))
        }))
    }

    #[inline]
    fn loose(&self) -> Loose {
        Loose(self.0)
    }

    /// `other` in these `lanes`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn or_in(&self, lanes: Mask, other: &Self) -> Self {
        let signs = _mm256_setr_epi64x(63, 62, 61, 60);
        let chosen =
            _mm256_castsi256_pd(_mm256_sllv_epi64(_mm256_set1_epi64x(lanes.into()), signs));
        let mut limbs = self.0;
        unrolled!(i {
            let [own, other] = [_mm256_castsi256_pd(limbs[i]), _mm256_castsi256_pd(other.0[i])];
            limbs[i] = _mm256_castpd_si256(_mm256_blendv_pd(own, other, chosen));
        });
        Self(limbs)
    }

    /// Two odd limbs are each half a bit short, so their product counts twice. One past the top counts 19 times.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn times(&self, other: &Self) -> Loose {
        let wrapped = other.wrapped();
        let mut columns = [_mm256_setzero_si256(); 10];
        unrolled!(i {
            unrolled!(j {
                let a = if i % 2 == 1 && j % 2 == 1 { twice(self.0[i]) } else { self.0[i] };
                let b = if i + j < 10 { other.0[j] } else { wrapped[j] };
                columns[(i + j) % 10] = _mm256_add_epi64(columns[(i + j) % 10], _mm256_mul_epu32(a, b));
            });
        });
        Loose(columns)
    }

    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn squared(&self) -> Loose {
        let wrapped = self.wrapped();
        let mut columns = [_mm256_setzero_si256(); 10];
        unrolled!(i {
            unrolled!(j {
                if i <= j {
                    let a = if i % 2 == 1 && j % 2 == 1 { twice(self.0[i]) } else { self.0[i] };
                    let a = if i < j { twice(a) } else { a };
                    let b = if i + j < 10 { self.0[j] } else { wrapped[j] };
                    columns[(i + j) % 10] = _mm256_add_epi64(columns[(i + j) % 10], _mm256_mul_epu32(a, b));
                }
            });
        });
        Loose(columns)
    }

    /// 19 times each limb, which still fits in 32 bits.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn wrapped(&self) -> [__m256i; 10] {
        let mut limbs = self.0;
        unrolled!(i {
            limbs[i] = _mm256_mullo_epi32(limbs[i], _mm256_set1_epi64x(19));
        });
        limbs
    }
}

/// Four numbers of one lane, side by side, with two limbs in a word. In a table of these, each lane can look up
/// another entry.
type Quartet = [__m256i; 5];

/// Each lane's part of `numbers`.
#[inline]
#[target_feature(enable = "avx2")]
fn split_lanes([Tight(a), Tight(b), Tight(c), Tight(d)]: [Tight; 4]) -> [Quartet; LANES] {
    let mut lanes = [[_mm256_setzero_si256(); 5]; LANES];
    unrolled!(i in [0 1 2 3 4] {
        let pair = |it: &[__m256i; 10]| _mm256_or_si256(it[2 * i], _mm256_slli_epi64::<32>(it[2 * i + 1]));
        [lanes[0][i], lanes[1][i], lanes[2][i], lanes[3][i]] = transposed([pair(&a), pair(&b), pair(&c), pair(&d)]);
    });
    lanes
}

/// Undoes [`split_lanes`].
#[inline]
#[target_feature(enable = "avx2")]
fn join_lanes([a, b, c, d]: [&Quartet; LANES]) -> [Tight; 4] {
    let mut numbers = [Tight([_mm256_setzero_si256(); 10]); 4];
    unrolled!(i in [0 1 2 3 4] {
        let pairs = transposed([a[i], b[i], c[i], d[i]]);
        unrolled!(number in [0 1 2 3] {
            numbers[number].0[2 * i] = _mm256_and_si256(pairs[number], _mm256_set1_epi64x(u32::MAX.into()));
            numbers[number].0[2 * i + 1] = _mm256_srli_epi64::<32>(pairs[number]);
        });
    });
    numbers
}

#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d]: [__m256i; LANES]) -> [__m256i; LANES] {
    // Each gives the even and then the odd parts of two vectors: words, or pairs of words.
    let words = |x, y| (_mm256_unpacklo_epi64(x, y), _mm256_unpackhi_epi64(x, y));
    let pairs =
        |x, y| (_mm256_permute2x128_si256::<0x20>(x, y), _mm256_permute2x128_si256::<0x31>(x, y));
    let ((a, b), (c, d)) = (words(a, b), words(c, d));
    let ((a, c), (b, d)) = (pairs(a, c), pairs(b, d));
    [a, b, c, d]
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn plus(mut self, other: Self) -> Self {
        unrolled!(i {
            self.0[i] = _mm256_add_epi64(self.0[i], other.0[i]);
        });
        self
    }

    /// Adds `2^36 p`, so that no limb goes below zero. `other` may be a sum of three products, but no difference.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn minus(mut self, other: Self) -> Self {
        unrolled!(i {
            let of_p = (1 << bits_of(i)) - if i == 0 { 19 } else { 1 };
            let raised = _mm256_add_epi64(self.0[i], _mm256_set1_epi64x(of_p << 36));
            self.0[i] = _mm256_sub_epi64(raised, other.0[i]);
            debug_assert_eq!(lanes_of(self.0[i]), 0);
        });
        self
    }

    /// Carries along two chains at once, from limb 0 and from limb 5. Each ends with the other's first limb.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn carried(self) -> Tight {
        let mut limbs = self.0;
        unrolled!(i in [0 5 1 6 2 7 3 8 4 9 5 0] {
            let carry = excess(limbs[i], i);
            limbs[i] = _mm256_and_si256(limbs[i], mask_of(i));
            let carry = if i == 9 { times_19(carry) } else { carry };
            limbs[(i + 1) % 10] = _mm256_add_epi64(limbs[(i + 1) % 10], carry);
        });
        Tight(limbs)
    }

    /// The limbs of the remainder that is below `p`.
    #[target_feature(enable = "avx2")]
    fn canonical(self) -> [__m256i; 10] {
        let Tight(mut limbs) = self.carried();
        // The number is below `2 p`, and is `p` or more exactly if adding 19 carries out of the top.
        let mut quotient = _mm256_set1_epi64x(19);
        for (i, limb) in limbs.iter().enumerate() {
            quotient = excess(_mm256_add_epi64(*limb, quotient), i);
        }
        let mut carry = times_19(quotient);
        for (i, limb) in limbs.iter_mut().enumerate() {
            let sum = _mm256_add_epi64(*limb, carry);
            carry = excess(sum, i);
            *limb = _mm256_and_si256(sum, mask_of(i));
        }
        limbs
    }

    #[target_feature(enable = "avx2")]
    fn is_zero(self) -> Mask {
        let zero = _mm256_setzero_si256();
        let bits = self.canonical().iter().fold(zero, |bits, &limb| _mm256_or_si256(bits, limb));
        lanes_of(_mm256_cmpeq_epi64(bits, zero))
    }

    #[target_feature(enable = "avx2")]
    fn is_odd(self) -> Mask {
        lanes_of(_mm256_slli_epi64::<63>(self.canonical()[0]))
    }
}
