//! The arithmetic of models with blocks, and the choice of experts, against the mathematics.

use std::f64::consts::TAU;

use proptest::prelude::*;
use tollgate_model::fixed::{self, MAX_ROW_LENGTH, SCALE_BITS, TABLE_BITS};
use tollgate_model::spec::experts::{SHARE_BITS, route};
use tollgate_model::spec::sampling::random;
use tollgate_model::spec::tables::Tables;
use tollgate_model::{
    Blueprint, ImportError, Precision, Rope, Route, Shape, Source, Tensor, Weights,
};
use tollgate_vm::MAX_TOKENS;

use crate::cases::{Hostile, hostile_bytes};

fn import(
    hidden: usize,
    precision: Precision,
    source: &impl Source<Error = ImportError>,
) -> Weights {
    let shape = Shape { layers: 1, width: 32, hidden, precision, ..Shape::TINY };
    let rope = Rope { theta_q32: 10_000 << 32, dimensions: 32, factors_q32: vec![] };
    Weights::in_memory(&Blueprint::new(shape, rope), source).unwrap()
}

/// Every row is uniform within 1, but for a first weight of 10.
struct Outlying;

impl Outlying {
    fn weight(row: usize, column: usize) -> i64 {
        if column == 0 { 10 << 32 } else { random(row as u64, column as u64) as i64 >> 31 }
    }
}

impl Source for Outlying {
    type Error = ImportError;

    fn row(&self, _: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportError> {
        values
            .iter_mut()
            .enumerate()
            .for_each(|(column, value)| *value = Self::weight(row, column));
        Ok(())
    }
}

#[test]
fn an_outlying_weight_coarsens_only_its_own_block() {
    let [rows, blocks, nibbles] =
        [Precision::Rows, Precision::Blocks, Precision::Nibbles].map(|precision| {
            let weights = import(2048, precision, &Outlying);
            let matrix = weights.matrix(&weights.layout().layers[0].down);
            let miss = |row: usize, column| {
                let kept = f64::from(matrix.weight(row, column)) * f64::from(matrix.scales[row])
                    / f64::from(1 << SCALE_BITS);
                (kept - Outlying::weight(row, column) as f64 / 2_f64.powi(32)).powi(2)
            };
            ((32..2048).map(|column| miss(column % 31, column)).sum::<f64>() / 2016.0).sqrt()
        });
    // Rounding to steps of 1 is off by this much.
    let rounding = 12_f64.sqrt().recip();
    assert!(rows > 9.0 * rounding / 127.0 && blocks < 1.05 * rounding / 127.0, "{rows} {blocks}");
    assert!(nibbles < 1.5 * rounding / 8.0, "{nibbles}");
}

#[test]
fn dithering_keeps_the_sum_of_weights_that_would_each_round_to_nothing() {
    for eighths in 1..8 {
        let (weight, shift) = (eighths << 27, 30);
        let total: usize =
            (0..MAX_TOKENS).map(|at| fixed::dither(weight, at, shift) as usize).sum();
        assert!(total.abs_diff(eighths as usize * MAX_TOKENS / 8) < 8, "{eighths}: {total}");
    }
    assert!((0..MAX_TOKENS).all(|at| fixed::dither(Tables::get().exp2[0], at, 15) > 0));
}

proptest! {
    #[test]
    fn a_fine_rotation_is_within_a_millionth(position in 0..MAX_TOKENS, frequency: u32) {
        let angle = f64::from(frequency.wrapping_mul(position as u32)) / 2_f64.powi(32) * TAU;
        let (cosine, sine) = fixed::fine_rotation(Tables::get(), position, frequency);
        for (ours, exact) in [(cosine, angle.cos()), (sine, angle.sin())] {
            prop_assert!((f64::from(ours) / f64::from(1 << TABLE_BITS) - exact).abs() < 1e-6);
        }
    }

    #[test]
    fn the_best_experts_share_a_softmax_and_ties_go_to_the_lower_number(
        quarters in prop::collection::vec(-8_i32..8, 8..40),
        active in 1_usize..=8,
    ) {
        let mut routes = vec![Route::default(); active];
        route(&Vec::from_iter(quarters.iter().map(|it| it << (fixed::ACTIVATION_BITS - 2))), &[], 0, &mut routes);
        let mut ranked = Vec::from_iter(0..quarters.len());
        ranked.sort_by_key(|&expert| -quarters[expert]);
        let weight = |&expert: &usize| (f64::from(quarters[expert]) / 4.0).exp2();
        let total: f64 = ranked[..active].iter().map(weight).sum();
        for (route, expert) in routes.iter().zip(&ranked) {
            prop_assert_eq!(route.expert as usize, *expert);
            prop_assert!((f64::from(route.share) / f64::from(1 << SHARE_BITS) - weight(expert) / total).abs() < 1e-6);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn no_row_in_blocks_times_any_input_passes_32_bits(
        columns in prop_oneof![4 => 1_usize..3000, 1 => Just(1 << 16)],
        precision in prop::sample::select(&[Precision::Blocks, Precision::Nibbles]),
        seed: u64,
    ) {
        let length = |numbers: Vec<i16>| numbers.iter().map(|&it| f64::from(it).powi(2)).sum::<f64>().sqrt();
        let weights = import(columns, precision, &Hostile(seed));
        let matrix = weights.matrix(&weights.layout().layers[0].down);
        // An import refuses a model that has a saturated scale.
        for row in (0..matrix.rows()).filter(|&row| matrix.scales[row] < i32::MAX) {
            let row = (0..matrix.columns).map(|column| matrix.weight(row, column));
            prop_assert!(length(row.collect()) <= MAX_ROW_LENGTH as f64);
        }
        let values: Vec<i32> = bytemuck::pod_collect_to_vec(&hostile_bytes(seed, 4 * columns));
        let shift = fixed::length_shift(values.iter().copied().map(fixed::coarse_square).sum());
        let input = length(values.iter().map(|&value| fixed::narrow(value, shift)).collect());
        prop_assert!(input * MAX_ROW_LENGTH as f64 <= f64::from(i32::MAX));
    }
}
