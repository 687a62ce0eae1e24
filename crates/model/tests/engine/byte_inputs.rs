//! The arithmetic of inputs of 8 bits, against the mathematics.

use proptest::prelude::*;
use tollgate_model::spec::byte_inputs::{MAX_CODE, MAX_SPAN, Step, hadamard, span};
use tollgate_model::spec::sampling::random;
use tollgate_model::{Model, Precision, Shape, Weights};

#[test]
fn a_span_divides_the_columns_of_every_real_width() {
    let widths = [32, 576, 640, 960, 2048, 2880, 11_008];
    assert_eq!(widths.map(span), [32, 64, 128, 64, MAX_SPAN, 64, MAX_SPAN]);
}

#[test]
fn the_transform_shares_a_lone_outlier_evenly_within_its_span() {
    let mut values = [0_i32; 128];
    values[70] = 1000;
    hadamard(&mut values, 64);
    assert!(values[..64].iter().all(|&it| it == 0));
    assert!(values[64..].iter().all(|it| it.abs() == 1000));
}

/// A judge keeps a root for good. It binds the transformed weights and the program.
#[test]
fn the_root_of_a_model_with_byte_inputs_never_changes() {
    let shape = Shape { precision: Precision::ByteInputs, tied_output: true, ..Shape::TINY };
    let model = Model::new(Weights::seeded(shape, 0).unwrap()).unwrap();
    assert_eq!(
        model.root().to_string(),
        "c7435d6cfa30083a6052cb8292764efa505a1056ad8c03bc6ac7e351eeede58b"
    );
}

#[test]
fn a_graph_shows_whether_its_model_has_byte_inputs() {
    let widths = (32..=512).step_by(32).chain([2880, 4096, (1 << 16) - 32, 1 << 16]);
    for (width, precision) in widths.flat_map(|width| Precision::ALL.map(|it| (width, it))) {
        for (tied_output, vocabulary) in [(false, 1), (true, 1), (false, 1 << 18), (true, 1 << 18)]
        {
            let shape = Shape { width, precision, tied_output, vocabulary, ..Shape::TINY };
            // The widest logits take more steps than a node may have.
            let Ok((_, graph)) = Model::outline(&shape) else { continue };
            let expected = precision == Precision::ByteInputs;
            assert_eq!(Model::has_byte_inputs(&graph), expected, "{shape:?}: {graph:?}");
        }
    }
}

proptest! {
    #[test]
    fn the_transform_is_its_own_inverse_but_for_the_span(seed: u64, stages in 5..=MAX_SPAN.ilog2()) {
        let span = 1 << stages;
        let values = Vec::from_iter((0..3 * span as u64).map(|at| random(seed, at) as i64 >> 20));
        let mut twice = values.clone();
        hadamard(&mut twice, span);
        hadamard(&mut twice, span);
        prop_assert!(twice.iter().zip(values).all(|(&twice, value)| twice == value << stages));
    }

    #[test]
    fn a_code_is_the_nearest_multiple_of_a_step_that_is_barely_large_enough(
        (bits, number, share) in (0_u32..=30, prop_oneof![Just(1 << 30), 0_u32..1 << 30], -1.0..1.0),
    ) {
        let largest = number >> bits;
        let step = Step::new(largest);
        let size = f64::from(step.multiplier) * f64::from(1 << step.shift);
        let least = f64::from(largest) / f64::from(MAX_CODE);
        prop_assert!(least <= size && size <= (1.125 * least).max(least + 1.0) + 1.0);
        for value in [share, -1.0, 1.0].map(|share| (share * f64::from(largest)) as i32) {
            let code = step.code(value);
            prop_assert!(code != i8::MIN && (f64::from(code) - f64::from(value) / size).abs() < 0.52);
        }
    }
}
