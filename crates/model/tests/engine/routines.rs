//! The VM's routines leave the engine's bytes, within their bounds, and every step can be proved.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytemuck::cast_slice;
use proptest::prelude::*;
use tollgate_merkle::{LEAF_BYTES, Leaf, Tree, leaf_at, root_of};
use tollgate_model::spec::reference;
use tollgate_model::spec::sampling::random;
use tollgate_model::spec::steering::{Settings, Steering};
use tollgate_model::{
    Boundary, Engine, Experts, Kernels, Memory, Model, Precision, Run, Scratch, Shape, Weights,
};
use tollgate_model_import::Catalog;
use tollgate_vm::{
    MAX_PROOF_BYTES, MAX_TOKENS, Machine, NodeIndex, Prover, Ram, Rom, Sampling, Segment, Task,
    describe_step,
};

use crate::cases::{
    EVERYTHING, Recipe, boundary, finished, hostile_bytes, prompt, recipes, rows, samplings,
    steered, steerings, task,
};

/// Takes every branch of the sampler.
const NUCLEUS: Sampling = Sampling { temperature_q16: 50_000, top_p_q16: 60_000, seed: 7 };

/// Takes every branch of the steering. Its automaton wants odd bytes and even ones in turn.
fn every_steering() -> Vec<u32> {
    let settings = Settings {
        repetition_q16: 80_000,
        presence: 5000,
        frequency: -3000,
        top_k: 40,
        reach: 90_000,
        ..Settings::default()
    };
    let automaton = [&[0x0100_0100; 64][..], &[0, 0, 0, 4 << 16 | 3, 0, 1, 2]].concat();
    Steering::encode(settings, &[(7, 40_000), (9, -9)], &automaton)
}

/// The cache before one position, as the VM reads it.
struct Past {
    rows: Vec<Vec<i16>>,
    tree: Tree,
}

impl tollgate_vm::Past for Past {
    fn leaf(&self, row: usize, index: usize) -> Leaf {
        leaf_at(cast_slice(&self.rows[row]), index)
    }
}

impl Past {
    fn new(model: &Model, rows: Vec<Vec<i16>>) -> Self {
        let (depth, row_depth) = (model.image().depths.cache, model.cache_layout().row_depth());
        let roots = rows.iter().map(|row| root_of(cast_slice(row), row_depth));
        Self { tree: Tree::from_floor(roots.collect(), depth, row_depth), rows }
    }

    fn rom<'a>(&'a self, model: &'a Model) -> Rom<'a> {
        Rom {
            image: model.image(),
            program: model.program(),
            weights: model.weights().bytes().as_chunks().0,
            rows: self.rows.len(),
            past: self,
            cache_tree: &self.tree,
        }
    }
}

fn ram(model: &Model, run: &Run, at: &Boundary) -> Ram {
    let mut ram = Ram::default();
    at.write(model, run, &mut ram);
    ram
}

/// Runs `node` in the VM for as many steps as its bound allows, and compares every byte.
fn assert_routine_leaves(model: &Model, past: &Past, node: NodeIndex, before: Ram, after: &Ram) {
    let mut prover = Prover { machine: Machine::entering(node), ram: before };
    prover.run(past.rom(model), model.graph().steps(node));
    let name = model.shape().node(node);
    assert!(prover.machine == Machine::HALTED, "{name} has not halted");
    for segment in Segment::ALL {
        let [mut ours, mut theirs] = [&prover.ram, after].map(|ram| ram.get(segment).to_vec());
        let len = ours.len().max(theirs.len());
        ours.resize(len, 0);
        theirs.resize(len, 0);
        let differs = ours.iter().zip(&theirs).position(|(a, b)| a != b);
        assert_eq!(differs, None, "{name} leaves another byte in {segment:?}");
    }
}

/// Each instruction of the program, proved and checked the first time that it runs.
#[derive(Default)]
struct Census {
    seen: HashSet<u64>,
    largest: (usize, String),
    slowest: (Duration, String),
}

impl Census {
    fn take(&mut self, model: &Model, past: &Past, node: NodeIndex, ram: Ram) {
        let (rom, mut prover) = (past.rom(model), Prover { machine: Machine::entering(node), ram });
        while prover.machine != Machine::HALTED {
            if !self.seen.insert(prover.machine.pc) {
                assert_eq!(prover.run(rom, 1), 1);
                continue;
            }
            let (before, proof) = (prover.root(rom), prover.prove(rom, model.weights().tree()));
            assert_eq!(model.image().check_step(before, &proof), Ok(prover.root(rom)));
            assert!(proof.len() <= MAX_PROOF_BYTES);
            let time = |_| {
                let start = Instant::now();
                std::hint::black_box(model.image().check_step(before, &proof)).unwrap();
                start.elapsed()
            };
            let (time, name) = ((0..5).map(time).min().unwrap(), describe_step(&proof));
            self.largest = self.largest.clone().max((proof.len(), name.clone()));
            self.slowest = self.slowest.clone().max((time, name));
        }
    }
}

/// Takes `run` through its next position natively, and each node of it through the VM as well.
/// With a census, the first node of each kind is proved too.
fn compare_position(engine: &Engine, run: &mut Run, mut census: Option<&mut Census>) {
    let (model, position) = (engine.model(), run.position());
    let rows = rows(engine, run).into_iter().enumerate();
    let whole = |(at, row): (_, Vec<_>)| model.cache_layout().whole_row(&row, run.sample(at));
    let past = Past::new(model, rows.map(whole).collect());
    let (shape, mut at) = (model.shape(), Boundary::start(model, run, position));
    let mut kinds = HashSet::new();
    for node in (at.next.0..shape.first_node(position + 1).0).map(NodeIndex) {
        let before = ram(model, run, &at);
        if let Some(census) = census.as_mut().filter(|_| kinds.insert(shape.node(node).kind)) {
            census.take(model, &past, node, before.clone());
        }
        engine.apply(run, &mut at);
        assert_routine_leaves(model, &past, node, before, &ram(model, run, &at));
    }
    if !run.is_finished() {
        run.resume(at);
    }
}

/// Compares the last position of a prompt that fills the context, and proves its instructions. The
/// earlier positions' cache is noise: nothing but the time to make it depends on that.
fn compare_and_prove_at_full_context(model: Model) {
    let model = Arc::new(model);
    for steering in [Vec::new(), every_steering()] {
        compare_and_prove_last_position(&model, &steering);
    }
}

fn compare_and_prove_last_position(model: &Arc<Model>, steering: &[u32]) {
    let shape = *model.shape();
    let prompt_len = (shape.context - 1).min(MAX_TOKENS - steering.len());
    let (tokens, position) = (prompt(1, prompt_len, shape.vocabulary), prompt_len - 1);
    let (task, input) = steered(task(&tokens, NUCLEUS, 1), &tokens, steering);
    let mut memory = Memory::start(&shape, task, input);
    memory.task.stop = vec![0, 1];
    let row = |row: usize| {
        let words = 0..model.cache_layout().row_bytes as u64 / 2;
        words.map(|word| random(row as u64, word) as i16 >> 6).collect()
    };
    memory.cache = (0..position).map(row).collect();
    let mut run = Run::from_memory(&memory, position);
    drop(memory);

    let mut census = Census::default();
    compare_position(&Engine::new(model.clone(), Kernels::best(), 2), &mut run, Some(&mut census));
    let Census { seen, largest, slowest } = census;
    println!("{} instructions proved in {:?}", seen.len(), model.image().depths);
    println!("largest proof in bytes: {largest:?}; slowest check: {slowest:?}");
    assert!(largest.0 > 3 * LEAF_BYTES && run.is_finished());
}

fn compare_whole_run(model: Model, tokens: &[u32], max_tokens: u32) {
    let engine = Engine::new(Arc::new(model), Kernels::best(), 1);
    for steering in [Vec::new(), every_steering()] {
        let (task, input) = steered(task(tokens, NUCLEUS, max_tokens), tokens, &steering);
        compare_task(&engine, task, &input);
    }
}

fn compare_task(engine: &Engine, task: Task, tokens: &[u32]) {
    let mut run = Run::new(engine.model(), task.clone(), tokens.to_vec()).unwrap();
    while !run.is_finished() {
        compare_position(engine, &mut run, None);
    }
    // And one more position, whose nodes must do nothing.
    compare_position(engine, &mut run, None);
    assert_eq!(engine.commit(&run), engine.commit(&finished(engine, &task, tokens)));
}

fn built_in(name: &str) -> Model {
    Catalog::from_env().model(&name.parse().unwrap()).unwrap()
}

#[test]
fn every_node_of_a_whole_tiny_run_leaves_the_engine_s_bytes() {
    compare_whole_run(Model::tiny(), &prompt(1, 30, 256), 10);
}

#[test]
fn every_instruction_of_tiny_can_be_proved_at_full_context() {
    compare_and_prove_at_full_context(Model::tiny());
}

#[test]
fn every_instruction_of_micro_can_be_proved_at_full_context() {
    let model = Arc::new(Model::new(Weights::seeded(Shape::MICRO, 0).unwrap()).unwrap());
    // The last two end early, so that their biases and their automaton lie beyond the prompt's segment.
    for steering in [vec![], every_steering(), vec![0, 0, 0, 0, 0, 300, 1], vec![80_000]] {
        compare_and_prove_last_position(&model, &steering);
    }
}

#[test]
fn only_a_model_without_global_layers_may_have_micro_s_context() {
    assert!(Model::check_shape(&Shape::MICRO).is_ok());
    assert!(Model::check_shape(&Shape { layers: 2, ..Shape::MICRO }).is_err());
    assert!(Model::check_shape(&Shape { context: MAX_TOKENS + 1, ..Shape::MICRO }).is_err());
}

#[test]
fn every_instruction_of_every_kind_of_node_can_be_proved_and_a_whole_run_agrees() {
    let shape =
        Shape { architecture: EVERYTHING, tied_output: true, width: 64, hidden: 64, ..Shape::TINY };
    let model = || Model::new(Weights::seeded(shape, 0).unwrap()).unwrap();
    compare_whole_run(model(), &prompt(1, 40, 256), 5);
    compare_and_prove_at_full_context(model());
}

#[test]
fn every_instruction_of_a_mixture_in_blocks_can_be_proved_at_the_longest_context() {
    let experts = Some(Experts { count: 5, active: 2 });
    let shape = Shape { experts, layers: 1, heads: 1, width: 64, hidden: 64, ..Shape::TINY };
    for (precision, context) in
        [(Precision::Blocks, MAX_TOKENS), (Precision::Nibbles, 256), (Precision::ByteInputs, 256)]
    {
        let model = || {
            Model::new(Weights::seeded(Shape { precision, context, ..shape }, 0).unwrap()).unwrap()
        };
        compare_whole_run(model(), &prompt(1, 40, 256), 5);
        compare_and_prove_at_full_context(model());
    }
}

/// Its cache, like Llama-3.3-70B's, is larger than the near addresses can span.
#[test]
fn a_model_with_far_addresses_agrees_and_can_be_proved() {
    let shape = Shape {
        layers: 2,
        width: 32,
        hidden: 32,
        heads: 257,
        kv_heads: 257,
        head_size: 128,
        precision: Precision::Blocks,
        context: MAX_TOKENS,
        ..Shape::TINY
    };
    let model = Model::new(Weights::seeded(shape, 0).unwrap()).unwrap();
    assert!(model.cache_layout().bytes > 1 << 36);
    let tokens = prompt(1, 2, 256);
    let mut run = Run::new(&model, task(&tokens, NUCLEUS, 2), tokens).unwrap();
    let engine = Engine::new(Arc::new(model), Kernels::best(), 1);
    compare_position(&engine, &mut run, None);
    compare_position(&engine, &mut run, Some(&mut Census::default()));
}

#[test]
#[ignore = "needs HF_TOKEN or TOLLGATE_GEMMA3"]
fn every_node_of_a_whole_gemma3_run_leaves_the_engine_s_bytes() {
    let tokenizer = Catalog::from_env().tokenizer(&"gemma3".parse().unwrap()).unwrap();
    compare_whole_run(
        built_in("gemma3"),
        &tokenizer.encode("The capital of France is").unwrap(),
        3,
    );
}

#[test]
#[ignore = "needs HF_TOKEN or TOLLGATE_GEMMA3"]
fn every_instruction_of_gemma3_can_be_proved_at_full_context() {
    compare_and_prove_at_full_context(built_in("gemma3"));
}

#[test]
#[ignore = "fetches smollm2"]
fn every_node_of_a_whole_smollm2_run_leaves_the_engine_s_bytes() {
    let tokenizer = Catalog::from_env().tokenizer(&"smollm2".parse().unwrap()).unwrap();
    let tokens = tokenizer.encode("The capital of France is").unwrap();
    compare_whole_run(built_in("smollm2"), &tokens, 6);
}

#[test]
#[ignore = "fetches smollm2"]
fn every_instruction_of_smollm2_can_be_proved_at_full_context() {
    compare_and_prove_at_full_context(built_in("smollm2"));
}

#[test]
#[ignore = "needs 7 GB of disk and 20 GB of memory"]
fn every_instruction_of_7b_shape_can_be_proved_at_full_context() {
    compare_and_prove_at_full_context(built_in("7b-shape"));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn every_routine_agrees_with_the_reference_whatever_memory_holds(
        recipe in recipes(),
        sampling in samplings(),
        (position, sampled, max_tokens) in (0_usize..70, 0_usize..4, 0_u32..6),
        stop in prop::collection::vec(0_u32..12, 0..=8),
        seed: u64,
    ) {
        let (model, shape) = (recipe.model(), recipe.shape);
        let range = [8, shape.vocabulary + 2, u32::MAX as usize][seed as usize % 3];
        let mut tokens = prompt(seed, position + 1 + usize::from(sampled == 0), range);
        let output = tokens.split_off(tokens.len() - sampled.saturating_sub(1).min(position));
        let mut before = Memory::start(&shape, task(&tokens, sampling, max_tokens), tokens);
        (before.output, before.task.stop) = (output, stop);
        let row = |row| hostile_bytes(random(seed, row), model.cache_layout().row_bytes);
        before.cache = (0..=position as u64).map(|at| cast_slice(&row(at)).to_vec()).collect();
        let (past, run) = (Past::new(&model, before.cache[..position].to_vec()), Run::from_memory(&before, position));

        for node in (shape.first_node(position).0..shape.first_node(position + 1).0).map(NodeIndex) {
            let (layout, seed) = (model.scratch_layout(), random(seed, node.0.into()));
            before.scratch = Scratch::from_bytes(layout, &hostile_bytes(seed, layout.bytes));
            let mut after = before.clone();
            reference::apply(model.weights(), &mut after, node);
            let [before, after] = [&before, &after].map(|memory| {
                ram(&model, &run, &boundary(&model, memory, node))
            });
            assert_routine_leaves(&model, &past, node, before, &after);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2048))]

    #[test]
    fn no_steering_traps_a_routine_or_parts_it_from_the_reference(
        (recipe, steering) in (recipes(), steerings()),
        (prompt_len, sampled, state) in (1_usize..20, 0_usize..20, prop_oneof![Just(0), Just(5), 0_u64..1 << 16]),
        count in prop_oneof![3 => 0_u64..4, 1 => Just(0xffff), 1 => Just((1 << 22) - 1)],
        stop in prop::collection::vec(prop_oneof![0_u32..12, any::<u32>()], 0..=8),
        seed: u64,
    ) {
        // Only the vocabulary matters here.
        let Shape { vocabulary, context, revision, precision, .. } = recipe.shape;
        let state = if revision.has_counter() { count << 16 | state } else { state };
        let shape = Shape { layers: 1, width: 1, hidden: 1, heads: 1, vocabulary, context, revision, precision, ..Shape::TINY };
        let model = Recipe { shape, ..recipe }.model();
        let range = [4, vocabulary + 2, u32::MAX as usize][seed as usize % 3];
        let mut tokens = prompt(seed, prompt_len + sampled, range);
        let (output, position) = (tokens.split_off(prompt_len), prompt_len + sampled - 1);
        let (task, input) = steered(task(&tokens, NUCLEUS, seed as u32 % 40), &tokens, &steering);
        let mut memory = Memory::start(&shape, task, input);
        (memory.output, memory.task.stop, memory.state) = (output, stop, state);
        memory.cache = vec![vec![0; model.cache_layout().row_bytes / 2]; position + 1];
        let layout = model.scratch_layout();
        let past = Past::new(&model, memory.cache[..position].to_vec());
        let run = Run::from_memory(&memory, position);

        let end = shape.first_node(position + 1).0;
        for node in (end - 4..end).map(NodeIndex) {
            // Otherwise a node gets what the last one left.
            if node.0 == end - 4 || random(seed, node.0.into()).is_multiple_of(2) {
                memory.scratch = Scratch::from_bytes(layout, &hostile_bytes(seed, layout.bytes));
            }
            let before = ram(&model, &run, &boundary(&model, &memory, node));
            reference::apply(model.weights(), &mut memory, node);
            let after = ram(&model, &run, &boundary(&model, &memory, node));
            assert_routine_leaves(&model, &past, node, before, &after);
        }
    }
}
