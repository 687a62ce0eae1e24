//! The integer formulas against floating point, and at their limits.

use std::f64::consts::TAU;

use proptest::prelude::*;
use tollgate_model::fixed::{
    self, ACTIVATION_BITS, GAIN_BITS, SCORE_BITS, SIGMOID_BITS, TABLE_BITS,
};
use tollgate_model::spec::tables::{EXP2_STEPS, SIGMOID_STEPS, SINE_STEPS, Tables};
use tollgate_model::{Activation, MAX_ATTENDED, MAX_VOCABULARY, Rope, Yarn};

fn extremes() -> impl Strategy<Value = i32> {
    prop_oneof![Just(i32::MIN), Just(i32::MAX), any::<(i32, u8)>().prop_map(|(x, s)| x >> (s % 32))]
}

#[test]
fn every_table_entry_is_the_nearest_to_its_function() {
    let check = |table: &[i32], function: fn(f64) -> f64| {
        for (index, &entry) in table.iter().enumerate() {
            let exact = function(index as f64) * f64::from(1 << TABLE_BITS);
            assert!((f64::from(entry) - exact).abs() < 0.501, "entry {index}: {entry} for {exact}");
        }
    };
    let tables = Tables::get();
    check(&tables.exp2, |i| (-(i + 0.5) / EXP2_STEPS as f64).exp2());
    check(&tables.sine, |i| (TAU * i / SINE_STEPS as f64).sin());
    check(&tables.sigmoid, |i| {
        let x = (i + 0.5 - SIGMOID_STEPS as f64 / 2.0) / f64::from(1 << SIGMOID_BITS);
        1.0 / (1.0 + (-x).exp())
    });
    check(&Tables::of(Activation::ClampedSilu).sigmoid, |i| {
        let x = (i + 0.5 - SIGMOID_STEPS as f64 / 2.0) / f64::from(1 << SIGMOID_BITS);
        1.0 / (1.0 + (-1.702 * x).exp())
    });
    check(&Tables::of(Activation::Gelu).sigmoid, |i| {
        let x = (i + 0.5 - SIGMOID_STEPS as f64 / 2.0) / f64::from(1 << SIGMOID_BITS);
        0.5 + 0.5 * ((4.0 / TAU).sqrt() * (x + 0.044_715 * x.powi(3))).tanh()
    });
}

#[test]
fn the_mass_of_the_largest_vocabulary_times_any_top_p_fits_64_bits() {
    let heaviest = fixed::exp2_minus(Tables::get(), 0) as u64;
    assert!((heaviest * MAX_VOCABULARY as u64).checked_mul((1 << 16) - 1).is_some());
}

#[test]
fn yarn_keeps_fast_pairs_stretches_slow_ones_and_mixes_those_between() {
    let rope = Rope { theta_q32: 1_000_000 << 32, dimensions: 128, factors_q32: Vec::new() };
    let yarn = Yarn {
        stretch_q32: 4 << 32,
        original_context: 32_768,
        fast_turns_q32: 32 << 32,
        slow_turns_q32: 1 << 32,
        truncates: true,
    };
    let real = |q32: u64| q32 as f64 / 2_f64.powi(32);
    let pair_that_makes = |turns: f64| 64.0 * (32_768.0 / turns / TAU).ln() / 1e6_f64.ln();
    let (first, last) = (pair_that_makes(32.0).floor(), pair_that_makes(1.0).ceil());
    for pair in 0..64 {
        let slowed = ((pair as f64 - first) / (last - first)).clamp(0.0, 1.0);
        let exact = 1.0 / (1.0 - slowed + slowed / 4.0);
        assert!((real(yarn.factor_q32(&rope, pair)) - exact).abs() < 1e-8, "pair {pair}");
    }
    assert!((real(yarn.magnitude_q32(1 << 32)) - 1.0 - 0.1 * 4_f64.ln()).abs() < 1e-8);
}

#[test]
fn the_exponential_never_grows() {
    let weights = (0..1 << 16).chain([u32::MAX]).map(|x| fixed::exp2_minus(Tables::get(), x));
    assert!(weights.is_sorted_by(|a, b| a >= b));
}

#[test]
fn even_attention_has_a_reciprocal_at_every_length() {
    let weight = fixed::attention_weight(Tables::get(), 0, 0, SCORE_BITS);
    for positions in 1..=MAX_ATTENDED as u32 {
        let shift = fixed::attention_shift(weight as u64 * u64::from(positions));
        let sum = fixed::narrow(weight, shift) as u32 * positions;
        assert!(sum >= 1 << 14 && fixed::attention_reciprocal(sum) > 0, "{positions}");
    }
}

proptest! {
    #[test]
    fn narrowing_rounds_like_everything_else(value in extremes(), shift in 0_u32..32) {
        let wide = fixed::saturate_i16(fixed::round_shift(value.into(), shift));
        prop_assert_eq!(fixed::narrow(value, shift), wide);
    }

    #[test]
    fn no_row_of_weights_overflows_on_a_narrowed_vector(value in extremes(), length in 1_u64..=1 << 16) {
        let shift = fixed::narrowing_shift(value.unsigned_abs(), u64::from(value.unsigned_abs()) * length);
        let sum = u64::from(fixed::narrow(value, shift).unsigned_abs()) * length * 128;
        prop_assert!(sum <= i32::MAX as u64);
    }

    #[test]
    fn an_even_vector_of_any_size_normalises_to_ones(bits in 0_i32..1 << 27, shift in 0_u32..27) {
        let value = (bits >> shift) + 1;
        let normaliser = fixed::Normaliser::new(576 * (value as u64).pow(2), 576, 0);
        prop_assert_eq!(normaliser.apply(-value, 1 << GAIN_BITS), -1 << ACTIVATION_BITS);
    }

    #[test]
    fn frequencies_follow_any_base_and_factor(
        theta in 1.0..1e9_f64, factor in 0.5..64.0_f64, (pairs, pair) in (1_usize..128).prop_flat_map(|n| (Just(n), 0..n)),
    ) {
        let q32 = |x: f64| (x * 2_f64.powi(32)) as u64;
        let rope = Rope { theta_q32: q32(theta), dimensions: 2 * pairs, factors_q32: vec![q32(factor); pairs] };
        let exact = q32(theta.powf(-(pair as f64) / pairs as f64) / factor / TAU);
        prop_assert!(exact.abs_diff(rope.frequency(pair).into()) <= 1);
        prop_assert_eq!(rope.frequency(pairs), 0);
    }

    #[test]
    fn no_setting_of_yarn_panics(numbers: [u64; 5], shifts: [u8; 5], original_context: u32, dimensions in 0_usize..1 << 16, pair in 0_usize..4) {
        let [theta_q32, stretch_q32, fast_turns_q32, slow_turns_q32, strength] = std::array::from_fn(|i| numbers[i] >> (shifts[i] % 64));
        let yarn = Yarn { stretch_q32, original_context, fast_turns_q32, slow_turns_q32, truncates: stretch_q32 % 2 == 0 };
        yarn.factor_q32(&Rope { theta_q32, dimensions, factors_q32: Vec::new() }, pair);
        yarn.magnitude_q32(strength);
    }

    #[test]
    fn no_base_or_factor_panics(theta_q32: u64, factor: u64, dimensions: usize, pair in 0_usize..4) {
        Rope { theta_q32, dimensions, factors_q32: vec![factor, 0, u64::MAX] }.frequency(pair);
    }
}
