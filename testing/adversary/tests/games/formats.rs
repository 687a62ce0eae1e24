//! Games on models with blocks, with experts, and with the longest context.

use tollgate_adversary::{Edit, Forgery, Rng, Word};
use tollgate_model::{
    Activation, Architecture, Engine, Experts, Extras, Kernels, Model, NodeKind, Precision, Shape,
    Weights,
};
use tollgate_protocol::{Interval, NodeIndex, Sampling, StepIndex};
use tollgate_vm::MAX_TOKENS;

use crate::table::{OVERTURNED, Table, UPHELD};

const MIXTURE: Shape = Shape {
    width: 96,
    hidden: 64,
    precision: Precision::Blocks,
    experts: Some(Experts { count: 6, active: 2 }),
    ..Shape::TINY
};

fn engine(shape: Shape, threads: usize) -> &'static Engine {
    let model = Model::new(Weights::seeded(shape, 0).unwrap()).unwrap();
    Box::leak(Box::new(Engine::new(model.into(), Kernels::best(), threads)))
}

fn first(shape: &Shape, kind: NodeKind, position: usize) -> NodeIndex {
    (shape.first_node(position).0..)
        .map(NodeIndex)
        .find(|&node| shape.node(node).kind == kind)
        .unwrap()
}

#[test]
fn a_lie_in_any_node_of_a_mixture_is_overturned_and_an_attack_there_fails() {
    let like_glm = Extras { shared_experts: 1, sigmoid_router: true, ..Extras::NONE };
    let like_gpt_oss = Shape {
        architecture: Architecture { activation: Activation::ClampedSilu, ..Architecture::LLAMA },
        extras: Extras { sinks: true, matrix_biases: true, ..Extras::NONE },
        ..MIXTURE
    };
    let plain = Precision::ALL.map(|precision| Shape { precision, ..MIXTURE });
    for shape in plain.into_iter().chain([Shape { extras: like_glm, ..MIXTURE }, like_gpt_oss]) {
        let engine = engine(shape, 1);
        let (mut table, mut rng) =
            (Table::on(engine, 32, &[72, 105], Sampling::GREEDY, 2), Rng::new(2, &[]));
        let truth = table.assignment().truth();
        let mut honest = table.sell_truth();
        for node in (MIXTURE.first_node(1).0..MIXTURE.first_node(2).0).map(NodeIndex) {
            let step = StepIndex(rng.below(engine.model().graph().steps(node)));
            let mut sale =
                table.sell(table.assignment().corrupt(&truth, node, step, &mut rng)).unwrap();
            let game = table.watch(&mut sale);
            assert_eq!((game.end.lone_step().unwrap().0, game.verdict), (node, OVERTURNED));

            let game = table.attack(&mut honest, node, step);
            assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), UPHELD));
        }
    }
}

#[test]
fn a_server_that_consults_another_expert_or_one_that_does_not_exist_loses_at_the_route() {
    let engine = engine(MIXTURE, 1);
    let mut table = Table::on(engine, 32, &[72, 105], Sampling::GREEDY, 2);
    let node = first(&MIXTURE, NodeKind::Route, 1);
    let routes = engine.model().scratch_layout().routes.start / size_of::<u32>();
    let truth = table.assignment().truth().cache_root;
    for xor in [1, 1 << 31] {
        let edits = [routes, routes + 2].map(|word| Edit {
            node,
            step: Edit::END,
            word: Word::Scratch(word),
            xor,
        });
        // A number beyond the last expert changes nothing for a route that led to the last.
        let lies = edits.map(|edit| Forgery::of(table.assignment().edited(&[], edit), Some(edit)));
        let mut sale =
            table.sell(lies.into_iter().find(|lie| lie.cache_root != truth).unwrap()).unwrap();
        let game = table.watch(&mut sale);
        assert_eq!((game.end.lone_step().unwrap().0, game.verdict), (node, OVERTURNED));
    }
}

#[test]
fn a_dispute_over_attention_to_the_longest_context_is_settled_either_way() {
    let shape = Shape { layers: 1, heads: 1, context: MAX_TOKENS, ..MIXTURE };
    let prompt = Vec::from_iter((0..MAX_TOKENS as u32 - 2).map(|at| at.wrapping_mul(at) % 251));
    let engine = engine(shape, 2);
    let mut table = Table::on(engine, 32, &prompt, Sampling::GREEDY, 2);
    let node = first(&shape, NodeKind::Attend, prompt.len());
    let step = StepIndex(engine.model().graph().steps(node) / 8 * 7);

    let truth = table.assignment().truth();
    let mut sale =
        table.sell(table.assignment().corrupt(&truth, node, step, &mut Rng::new(2, &[]))).unwrap();
    let game = table.watch(&mut sale);
    assert_eq!((game.end.lone_step().unwrap().0, game.verdict), (node, OVERTURNED));

    let mut sale = table.sell(truth).unwrap();
    let game = table.attack(&mut sale, node, step);
    assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), UPHELD));
}

/// The lies are spread evenly over each node's steps, so every loop of the transform and the rounding has some.
#[test]
fn a_lie_anywhere_in_the_making_of_an_8_bit_input_is_overturned_and_an_attack_there_fails() {
    const LIES: u32 = 48;
    let shape = Shape { precision: Precision::ByteInputs, hidden: 512, ..Shape::TINY };
    let engine = engine(shape, 1);
    let mut table = Table::on(engine, 32, &[72, 105], Sampling::GREEDY, 2);
    let mut rng = Rng::new(2, &[]);
    let truth = table.assignment().truth();
    let mut honest = table.sell_truth();
    for kind in [NodeKind::AttentionNorm, NodeKind::Attend, NodeKind::Activate] {
        let node = first(&shape, kind, 1);
        for part in 0..LIES {
            let step = StepIndex(engine.model().graph().steps(node) / LIES * part);
            let mut sale =
                table.sell(table.assignment().corrupt(&truth, node, step, &mut rng)).unwrap();
            let game = table.watch(&mut sale);
            assert_eq!((game.end.lone_step().unwrap().0, game.verdict), (node, OVERTURNED));

            let game = table.attack(&mut honest, node, step);
            assert_eq!((game.end, game.verdict), (Interval::of_step(node, step), UPHELD));
        }
    }
}
