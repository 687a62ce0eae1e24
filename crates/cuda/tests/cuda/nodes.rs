//! Single nodes, as a game asks for them, from memory that no honest run would reach.

use bytemuck::pod_collect_to_vec;
use proptest::prelude::*;
use tollgate_model::backend::{Backend, Slot};
use tollgate_model::spec::ops::Op;
use tollgate_model::spec::reference;
use tollgate_model::{Memory, Scratch};
use tollgate_vm::{NodeIndex, Sampling};

use crate::caches::filled;
use crate::cases::{hostile_bytes, recipes, task};
use crate::devices::{config, open};

proptest! {
    #![proptest_config(config(12))]

    #[test]
    fn every_node_leaves_the_bytes_that_the_reference_leaves(
        recipe in recipes(),
        position in prop_oneof![Just(0), Just(63), Just(64), 0_usize..200],
        (seed, token, is_second) in any::<(u64, u32, bool)>(),
    ) {
        let model = recipe.model();
        let (shape, layout) = (model.shape(), model.scratch_layout());
        let gpu = open(&model, is_second);
        let prompt = vec![token % 100; position + 1];
        let mut memory = Memory::start(shape, task(&prompt, Sampling::GREEDY, 1), prompt);
        let row = |row| hostile_bytes(seed ^ row as u64, model.cache_layout().row_bytes);
        memory.cache = (0..=position).map(|at| pod_collect_to_vec(&row(at))).collect();
        let mut cache = filled(&gpu, shape, &memory.cache);

        for (place, op) in model.weights().ops().iter().enumerate() {
            if matches!(op, Op::Sample | Op::Finish) {
                continue;
            }
            let bytes = hostile_bytes(seed.wrapping_add(place as u64), layout.bytes);
            memory.scratch = Scratch::from_bytes(layout, &bytes);
            let mut scratch = memory.scratch.clone();
            let node = NodeIndex(shape.first_node(position).0 + place as u32);
            reference::apply(model.weights(), &mut memory, node);

            let slot = Slot { run: 0, position, token: token % 100 };
            gpu.apply(op, slot, &mut *cache, &mut scratch).unwrap();
            prop_assert!(scratch == memory.scratch, "scratch after {}", shape.node(node));
        }
        prop_assert!(cache.read(0..position + 1, 0..shape.layers).unwrap() == memory.cache.concat());
    }
}
