use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use proptest::prelude::*;

use super::{
    BLOCK_COLUMNS, Blocks, COLUMN_STEP, Codes, Element, Isa, Kernels, PANEL_ROWS, Vectors,
};

/// Numbers of which half are the extremes where SIMD instructions saturate or wrap.
pub fn hostile(seed: u64, count: usize) -> impl Iterator<Item = i16> {
    let random = BuildHasherDefault::<DefaultHasher>::new();
    (0..count).map(move |index| match random.hash_one((seed, index)) {
        bits if bits >> 63 == 0 => bits as i16,
        bits => [i16::MIN, i16::MIN, i16::MAX, -1][bits as usize % 4],
    })
}

pub fn check<W: Element>(weights: &[W], vectors: Vectors) {
    let rows = weights.len() / vectors.columns;
    let exact = |index: usize| {
        let panel = &weights[index % rows / PANEL_ROWS * PANEL_ROWS * vectors.columns..];
        let pairs: &[[W; 2]] = panel.as_chunks().0;
        let term = |column: usize| {
            let weight: i16 =
                pairs[column / 2 * PANEL_ROWS + index % PANEL_ROWS][column % 2].into();
            i64::from(weight) * i64::from(vectors.values[index / rows * vectors.stride + column])
        };
        (0..vectors.columns).map(term).sum::<i64>() as i32
    };
    let expected: Vec<_> = (0..vectors.count * rows).map(exact).collect();
    for kernels in Kernels::available() {
        let mut sums = vec![1; expected.len()];
        Isa::detect(kernels).unwrap().multiply(weights.as_chunks().0, vectors, &mut sums);
        assert_eq!(sums, expected, "{kernels}");
    }
}

/// On an emulated processor, a mistake in detection would leave kernels untested without a word.
#[test]
fn the_best_kernels_are_those_that_the_processor_is_known_to_have() {
    // Catches a mistake in detection; there is no gain to measure. It is off by default because the
    // right kernels depend on the processor. Set it where they are known, as `.ci/arm` does. See
    // journal/decisions/tiles.md.
    if let Ok(known) = std::env::var("TOLLGATE_TEST_BEST_KERNELS") {
        assert_eq!(Kernels::best().to_string(), known);
    }
}

/// The largest sums of either sign pass 32 bits in each half of a number, as well as in the whole.
#[test]
fn every_kernel_wraps_over_the_longest_rows() {
    let (columns, extremes) = (1 << 17, [i16::MIN, i16::MAX, -1, 0, 255, -256, 128]);
    let values: Vec<_> = extremes.iter().flat_map(|&value| vec![value; columns]).collect();
    let vectors = Vectors { values: &values, stride: columns, count: extremes.len(), columns };
    check(&[i8::MIN, i8::MIN, i8::MAX, i8::MAX].repeat(PANEL_ROWS * columns / 4), vectors);
}

proptest! {
    #[test]
    fn every_kernel_multiplies_codes_as_the_vectors_that_they_stand_for(
        seed: u64, panels in 1_usize..6, gap in 0_usize..3,
        steps in prop_oneof![4 => 1_usize..20, 1 => 60_usize..200, 1 => Just(1 << 10)],
        count in prop_oneof![1 => Just(1), 4 => 2_usize..70],
        whole_one_in in prop_oneof![Just(1), 8_usize..40],
    ) {
        let (columns, stride) = (steps * COLUMN_STEP, steps * COLUMN_STEP + gap);
        let bytes = |seed, len| Vec::from_iter(hostile(seed, len).map(|it| (it >> 8) as i8));
        let (mut codes, weights) = (bytes(seed, count * stride - gap), bytes(!seed, panels * PANEL_ROWS * columns));
        // Real codes are seldom large, and AVX2 counts on that. Two halves add up to the most that it takes as bytes.
        for (at, code) in codes.iter_mut().enumerate().filter(|(at, _)| at % whole_one_in > 0) {
            *code = if at % 61 == 0 { 65 * code.signum() } else { (*code >> 1) + (*code & 1) };
        }
        let multipliers = Vec::from_iter(bytes(seed ^ 1, count).into_iter().map(i32::from));
        let value = |at: usize| i16::from(codes[at]) * multipliers[at / stride] as i16;
        let values = Vec::from_iter((0..codes.len()).map(value));
        let vectors = Vectors { values: &values, stride, count, columns };
        let mut expected = vec![0; count * panels * PANEL_ROWS];
        Isa::Scalar.multiply(weights.as_chunks().0, vectors, &mut expected);

        let codes = Codes { codes: &codes, stride, multipliers: &multipliers };
        for kernels in Kernels::available() {
            let mut sums = vec![1; expected.len()];
            Isa::detect(kernels).unwrap().multiply_codes(weights.as_chunks().0, vectors, codes, &mut sums);
            prop_assert!(sums == expected, "{kernels}");
        }
    }

    #[test]
    fn every_kernel_multiplies_blocks_as_the_weights_that_they_stand_for(
        (seed, are_nibbles, are_small) in any::<(u64, bool, bool)>(),
        (panels, gap) in (1_usize..6, 0_usize..3),
        blocks in prop_oneof![4 => 1_usize..6, 1 => 15_usize..50],
        count in prop_oneof![1 => Just(1), 4 => 2_usize..70],
    ) {
        let (columns, stride) = (blocks * BLOCK_COLUMNS, blocks * BLOCK_COLUMNS + gap);
        let values: Vec<_> = hostile(seed, count * stride - gap).collect();
        let vectors = Vectors { values: &values, stride, count, columns };
        let multiplier = |bits: i16| if are_small { bits % 16 } else { bits >> 8 } as i8;
        let multipliers = Vec::from_iter(hostile(seed ^ 1, panels * blocks * PANEL_ROWS).map(multiplier));
        let unused_bits = if are_nibbles { 12 } else { 8 };
        let codes = Vec::from_iter(hostile(!seed, panels * PANEL_ROWS * columns).map(|it| it >> unused_bits));
        let weight = |at: usize| codes[at] * i16::from(multipliers[at / 1024 * PANEL_ROWS + at % 64 / 2]);
        let weights = Vec::from_iter((0..codes.len()).map(weight));
        let mut expected = vec![0; count * panels * PANEL_ROWS];
        Isa::Scalar.multiply(weights.as_chunks().0, vectors, &mut expected);

        let bytes = Vec::from_iter(codes.iter().map(|&code| code as i8));
        let mut words = vec![0_i16; codes.len() / 4];
        for (at, code) in codes.iter().enumerate() {
            words[at / 256 * 64 + at % 64] |= (code & 15) << (at / 64 % 4 * 4);
        }
        let codes = if are_nibbles { bytemuck::cast_slice(&words) } else { &bytes[..] };
        let blocks = Blocks { codes, multipliers: multipliers.as_chunks().0, are_nibbles };
        for kernels in Kernels::available() {
            let mut sums = vec![1; expected.len()];
            Isa::detect(kernels).unwrap().multiply_blocks(blocks, vectors, &mut sums);
            prop_assert!(sums == expected, "{kernels}");
        }
    }

    #[test]
    fn every_kernel_gives_the_low_bits_of_the_exact_product(
        seed: u64, panels in 1_usize..6, gap in 0_usize..3,
        steps in prop_oneof![4 => 1_usize..20, 1 => 60_usize..200],
        count in prop_oneof![1 => Just(1), 4 => 2_usize..70],
    ) {
        let (columns, stride) = (steps * COLUMN_STEP, steps * COLUMN_STEP + gap);
        let values: Vec<_> = hostile(seed, count * stride - gap).collect();
        let vectors = Vectors { values: &values, stride, count, columns };
        let wide: Vec<_> = hostile(!seed, panels * PANEL_ROWS * columns).collect();
        check(&wide, vectors);
        check(&wide.iter().map(|&weight| (weight >> 8) as i8).collect::<Vec<_>>(), vectors);
    }
}
