//! What moves numbers between the lanes of an AVX-512 register: the transform and the small tables.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx512::Avx512;
use super::exponentials::{EXPONENTIAL_STEPS, Exponentials, FACTORS, SPARE_BITS};
use super::hadamard::LANES;

impl Avx512 {
    /// The Hadamard transform of `lanes`, after a `shift` to the right.
    #[inline(always)]
    pub(super) fn hadamard_of_register(self, lanes: &[i32; LANES], shift: u32) -> [i32; LANES] {
        // SAFETY: `self` proves the features.
        cast(unsafe { hadamard(cast(*lanes), shift) })
    }

    pub(super) fn exponentials(
        self,
        of: &Exponentials,
        scores: &mut [[[i32; LANES]; 2]],
        best: i32,
        shift: u32,
    ) -> u64 {
        // SAFETY: `self` proves the features.
        unsafe { exponentials(of, scores, best, shift) }
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn hadamard(lanes: __m512i, shift: u32) -> __m512i {
    let stage =
        |own, other, highs| _mm512_mask_sub_epi32(_mm512_add_epi32(own, other), highs, other, own);
    let lanes = _mm512_sra_epi32(lanes, _mm_cvtsi32_si128(shift.cast_signed()));
    let lanes = stage(lanes, _mm512_shuffle_epi32::<0b10_11_00_01>(lanes), 0xaaaa);
    let lanes = stage(lanes, _mm512_shuffle_epi32::<0b01_00_11_10>(lanes), 0xcccc);
    let lanes = stage(lanes, _mm512_shuffle_i32x4::<0b10_11_00_01>(lanes, lanes), 0xf0f0);
    stage(lanes, _mm512_shuffle_i32x4::<0b01_00_11_10>(lanes, lanes), 0xff00)
}

#[target_feature(enable = "avx512f")]
fn exponentials(of: &Exponentials, scores: &mut [[[i32; LANES]; 2]], best: i32, shift: u32) -> u64 {
    let [coarse, fine, ups]: [[__m512i; 2]; 3] = cast(of.factors);
    let (best, shift) = (_mm512_set1_epi32(best), _mm512_set1_epi32(shift.cast_signed()));
    let high_words: __m512i = cast([1, 17, 3, 19, 5, 21, 7, 23, 9, 25, 11, 27, 13, 29, 15, 31]);
    let weights_of = |scores: __m512i| {
        // A look-up and a rotation both ignore all but the low five bits of their index.
        let j = _mm512_srlv_epi32(_mm512_sub_epi32(best, scores), shift);
        let i = _mm512_srli_epi32::<{ FACTORS.ilog2() }>(j);
        let look_up =
            |[low, high]: [__m512i; 2], index| _mm512_permutex2var_epi32(low, index, high);
        let (a, b) = (look_up(coarse, i), look_up(fine, j));
        let odd = _mm512_mul_epu32(_mm512_srli_epi64::<32>(a), _mm512_srli_epi64::<32>(b));
        let products = _mm512_permutex2var_epi32(_mm512_mul_epu32(a, b), high_words, odd);
        let up = _mm512_and_si512(_mm512_rorv_epi32(look_up(ups, i), j), _mm512_set1_epi32(1));
        let entries = _mm512_add_epi32(_mm512_srli_epi32::<{ SPARE_BITS - 32 }>(products), up);
        _mm512_srlv_epi32(entries, _mm512_srli_epi32::<{ EXPONENTIAL_STEPS.ilog2() }>(j))
    };
    // `both` adds up each two lanes as one number of 64 bits, and `odd` only their upper one.
    let (mut both, mut odd) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for panel in scores {
        let weights = [weights_of(cast(panel[0])), weights_of(cast(panel[1]))];
        *panel = cast(weights);
        let two = _mm512_add_epi32(weights[0], weights[1]);
        both = _mm512_add_epi64(both, two);
        odd = _mm512_add_epi64(odd, _mm512_srli_epi64::<32>(two));
    }
    let even = _mm512_sub_epi64(both, _mm512_slli_epi64::<32>(odd));
    _mm512_reduce_add_epi64(_mm512_add_epi64(even, odd)).cast_unsigned()
}
