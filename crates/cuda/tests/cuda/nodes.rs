//! Single nodes, as a game asks for them, from memory that no honest run would reach.

use bytemuck::pod_collect_to_vec;
use proptest::prelude::*;
use tollgate_model::backend::{Backend, Slot};
use tollgate_model::spec::ops::Op;
use tollgate_model::spec::reference;
use tollgate_model::{MAX_ATTENDED, Memory, Precision, Scratch, Shape};
use tollgate_vm::{NodeIndex, Sampling};

use crate::caches::filled;
use crate::cases::{EVERYTHING, Recipe, hostile_bytes, mixed_recipes, row_recipes, task};
use crate::devices::{config, open};

/// Applies each node of `position` to memory drawn from `seed`, on the GPU and by the reference.
fn agree(recipe: Recipe, position: usize, seed: u64, is_second: bool) {
    let token = seed as u32 % 100;
    let model = recipe.model();
    let (shape, layout) = (model.shape(), model.scratch_layout());
    let gpu = open(&model, is_second);
    let prompt = vec![token; position + 1];
    let mut memory = Memory::start(shape, task(&prompt, Sampling::GREEDY, 1), prompt);
    let row = |row| hostile_bytes(seed ^ row as u64, model.cache_layout().row_bytes);
    memory.cache = (0..=position).map(|at| pod_collect_to_vec(&row(at))).collect();
    let mut cache = filled(&gpu, shape, &memory.cache);

    for (place, op) in model.weights().ops().iter().enumerate() {
        if matches!(op, Op::Steer | Op::Truncate | Op::Sample | Op::Finish) {
            continue;
        }
        let bytes = hostile_bytes(seed.wrapping_add(place as u64), layout.bytes);
        memory.scratch = Scratch::from_bytes(layout, &bytes);
        let mut scratch = memory.scratch.clone();
        let node = NodeIndex(shape.first_node(position).0 + place as u32);
        reference::apply(model.weights(), &mut memory, node);

        let slot = Slot { run: 0, position, token };
        gpu.apply(op, slot, &mut *cache, &mut scratch).unwrap();
        assert!(scratch == memory.scratch, "scratch after {}", shape.node(node));
    }
    assert!(cache.read(0..position + 1, 0..shape.layers).unwrap() == memory.cache.concat());
}

proptest! {
    #![proptest_config(config(12))]

    #[test]
    fn every_node_leaves_the_bytes_that_the_reference_leaves(
        recipe in row_recipes(),
        position in prop_oneof![Just(0), Just(63), Just(64), 0_usize..200],
        (seed, is_second) in any::<(u64, bool)>(),
    ) {
        agree(recipe, position, seed, is_second);
    }

    #[test]
    fn every_node_of_a_model_in_blocks_leaves_the_bytes_that_the_reference_leaves(
        recipe in mixed_recipes(&[Precision::Blocks, Precision::Nibbles]),
        position in prop_oneof![Just(0), Just(63), Just(64), 0_usize..200],
        (seed, is_second) in any::<(u64, bool)>(),
    ) {
        agree(recipe, position, seed, is_second);
    }

    #[test]
    fn every_node_of_a_model_with_byte_inputs_leaves_the_bytes_that_the_reference_leaves(
        recipe in mixed_recipes(&[Precision::ByteInputs]),
        position in 0_usize..70,
        (seed, is_second) in any::<(u64, bool)>(),
    ) {
        agree(recipe, position, seed, is_second);
    }
}

/// The random shapes are too small for the longest span, and for a thread to have several parts of a vector.
#[test]
fn every_node_with_long_byte_inputs_leaves_the_reference_s_bytes() {
    let precision = Precision::ByteInputs;
    let shape = Shape { layers: 1, width: 128, hidden: 4608, precision, ..Shape::TINY };
    for seed in 0..4 {
        agree(Recipe { shape, seed, hostile: seed < 2 }, 3, seed, seed % 2 == 0);
    }
}

/// With little shared memory, a lone slot's scores do not fit there, and the other kernel attends.
#[test]
fn every_node_far_into_a_long_context_leaves_the_reference_s_bytes() {
    let shape = Shape { layers: 1, heads: 1, width: 32, context: MAX_ATTENDED, ..Shape::TINY };
    agree(Recipe { shape, seed: 1, hostile: false }, 16_500, 6, true);
}

#[test]
fn every_kind_of_node_with_long_heads_leaves_the_reference_s_bytes() {
    let shape = Shape {
        architecture: EVERYTHING,
        tied_output: true,
        head_size: 250,
        width: 40,
        hidden: 32,
        ..Shape::TINY
    };
    for seed in 0..4 {
        agree(Recipe { shape, seed, hostile: seed < 2 }, 130, seed, seed % 2 == 0);
    }
}
