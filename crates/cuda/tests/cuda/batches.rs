//! Whole runs, cut into batches in any way.

use proptest::collection::vec;
use proptest::prelude::*;
use tollgate_model::backend::{Backend, Batch, Cache, Sampler, Slot};
use tollgate_model::{Architecture, Experts, Memory, Precision, Shape, Windows};
use tollgate_vm::{MAX_TOKENS, Sampling};

use crate::caches::roots_of;
use crate::cases::{
    EVERYTHING, Recipe, by_reference, mixed_recipes, prompt, row_recipes, samplings, task,
};
use crate::devices::{config, open};

/// A prompt's length, an output's, and how it is sampled.
type Order = (usize, u32, Sampling);

/// Runs `orders` together, each so many positions at a time as `steps` says by turns, and holds every
/// sample, row and root against the reference's.
fn agree(recipe: Recipe, orders: &[Order], steps: &[usize], is_second: bool) {
    let model = recipe.model();
    let (shape, gpu) = (model.shape(), open(&model, is_second));
    let expect = |(run, &(length, output, sampling)): (usize, &Order)| {
        let prompt = prompt(recipe.seed ^ run as u64, length, shape.vocabulary);
        by_reference(&model, &task(&prompt, sampling, output), &prompt)
    };
    let expected: Vec<Memory> = orders.iter().enumerate().map(expect).collect();
    let mut caches: Vec<_> = orders.iter().map(|_| gpu.new_cache()).collect();
    let mut done = vec![0; orders.len()];
    let mut steps = steps.iter().cycle();

    loop {
        let mut slots = Vec::new();
        for (run, memory) in expected.iter().enumerate() {
            let end = memory.cache.len().min(done[run] + steps.next().unwrap());
            let slot = |position| Slot { run, position, token: memory.token(position) };
            slots.extend((done[run]..end).map(slot));
            caches[run].reserve(end).unwrap();
            done[run] = end;
        }
        if slots.is_empty() {
            break;
        }
        let index = |slot: &Slot| (slot.position + 1).checked_sub(orders[slot.run].0);
        slots.sort_by_key(|slot| index(slot).is_none());
        let sampler = |slot| {
            Some(Sampler {
                index: index(slot)?,
                sampling: orders[slot.run].2,
                steered: None,
                copy: None,
            })
        };
        let samplers: Vec<_> = slots.iter().map_while(sampler).collect();
        let right = |slot: &Slot| expected[slot.run].samples[slot.position];

        let caches: &mut Vec<&mut dyn Cache> = &mut caches.iter_mut().map(|it| &mut **it).collect();
        let samples = gpu.forward(Batch { caches, slots: &slots, samplers: &samplers }).unwrap();
        assert_eq!(samples, Vec::from_iter(slots[..samplers.len()].iter().map(right)));
    }
    for (cache, Memory { cache: rows, .. }) in caches.iter().zip(&expected) {
        let read = cache.read(0..rows.len(), 0..shape.layers).unwrap();
        let differs = |(read, row): (&[i16], &Vec<i16>)| read != row;
        assert_eq!(read.chunks(rows[0].len()).zip(rows).position(differs), None, "a wrong row");
        assert_eq!(gpu.row_roots(&**cache, 0..rows.len()).unwrap(), roots_of(&model, rows));
    }
}

proptest! {
    #![proptest_config(config(6))]

    #[test]
    fn runs_batched_in_any_way_have_the_tokens_rows_and_roots_of_the_reference(
        recipe in row_recipes(),
        orders in vec((1_usize..100, 1_u32..8, samplings()), 1..4),
        step in 16_usize..150,
        is_second in any::<bool>(),
    ) {
        agree(recipe, &orders, &[step, 1, 3, step / 2, step], is_second);
    }

    #[test]
    fn runs_of_a_model_in_blocks_have_the_tokens_rows_and_roots_of_the_reference(
        recipe in mixed_recipes(&[Precision::Blocks, Precision::Nibbles]),
        orders in vec((1_usize..100, 1_u32..8, samplings()), 1..4),
        step in 16_usize..150,
        is_second in any::<bool>(),
    ) {
        agree(recipe, &orders, &[step, 1, 3, step / 2, step], is_second);
    }
}

#[test]
fn each_size_of_head_attends_over_several_pages_with_shared_keys() {
    for (head_size, hostile) in [(32, true), (64, false), (96, true), (128, false), (128, true)] {
        let shape = Shape { head_size, heads: 2, width: 32, hidden: 32, ..Shape::TINY };
        let sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 60_000, seed: 1 };
        for is_second in [false, true] {
            agree(
                Recipe { shape, seed: 3, hostile },
                &[(130, 20, sampling)],
                &[147, 1, 1],
                is_second,
            );
        }
    }
}

#[test]
fn long_heads_and_every_other_part_attend_within_windows_that_start_anywhere_in_a_page() {
    let cases = [
        (256, 70, true, false),
        (256, 64, false, true),
        (128, 1, false, false),
        (32, 37, true, true),
    ];
    for (head_size, positions, hostile, is_second) in cases {
        let architecture =
            Architecture { windows: Some(Windows { positions, period: 2 }), ..EVERYTHING };
        let shape = Shape {
            head_size,
            architecture,
            layers: 3,
            heads: 2,
            width: 32,
            hidden: 32,
            ..Shape::TINY
        };
        let sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 60_000, seed: 1 };
        agree(
            Recipe { shape, seed: 3, hostile },
            &[(190, 8, sampling)],
            &[150, 1, 43, 1, 1],
            is_second,
        );
    }
}

/// These sizes between them take every size of group, and a matrix's columns whole and in parts.
#[test]
fn a_projection_gives_the_same_sums_however_it_is_shared_out() {
    let shape = Shape { width: 416, hidden: 288, heads: 1, ..Shape::TINY };
    let recipe = Recipe { shape, seed: 5, hostile: false };
    for is_second in [false, true] {
        agree(recipe, &[(330, 2, Sampling::GREEDY)], &[1, 13, 30, 64, 94, 128], is_second);
    }
}

/// These sizes between them take every size of group, for a whole matrix and for an expert's.
#[test]
fn blocks_and_experts_give_the_same_sums_however_they_are_shared_out() {
    let experts = Some(Experts { count: 3, active: 2 });
    for (precision, is_second) in
        [(Precision::Blocks, false), (Precision::Nibbles, true), (Precision::ByteInputs, false)]
    {
        let shape = Shape {
            width: 288,
            hidden: 160,
            heads: 1,
            context: MAX_TOKENS,
            precision,
            experts,
            ..Shape::TINY
        };
        let recipe = Recipe { shape, seed: 5, hostile: false };
        agree(recipe, &[(420, 2, Sampling::GREEDY)], &[1, 13, 30, 64, 120, 190], is_second);
    }
}
