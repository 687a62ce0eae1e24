//! What a dispute costs each side: `cargo bench -p tollgate-model --bench dispute`.
//!
//! Each figure is the best of several runs, because other work on the machine only ever adds time.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_model::spec::sampling::random;
use tollgate_model::{Engine, Kernels, Model, NodeKind, Replay, Run, Shape, Weights};
use tollgate_vm::{NodeIndex, Salt, Sampling, StepIndex, Task, tokens_root};

const ARITY: u32 = 32;
const GAMES: u64 = 300;
const PARTS: [&str; 6] = ["replay", "positions", "nodes", "steps", "proof", "check"];

fn main() {
    games(&Arc::new(Model::tiny()));
    product();
}

fn answer(model: &Arc<Model>, prompt_len: u32, max_tokens: u32) -> Run {
    let prompt: Vec<_> = (0..prompt_len).map(|at| at % model.shape().vocabulary as u32).collect();
    let (prompt_root, sampling, stop) = (tokens_root(&prompt), Sampling::GREEDY, Vec::new());
    let task = Task {
        prompt_len,
        steering_len: 0,
        prompt_root,
        sampling,
        stop,
        max_tokens,
        salt: Salt::NONE,
    };
    let mut run = Run::new(model, task, prompt).expect("the task fits the model");
    Engine::new(model.clone(), Kernels::best(), 1).finish(&mut run);
    run
}

/// One side of games that each lead to a random step of a random node.
fn games(model: &Arc<Model>) {
    let run = answer(model, 105, 23);
    let mut total = [Duration::ZERO; PARTS.len()];
    for seed in 0..GAMES {
        let runs = [(); 5].map(|()| game(model, &run, seed));
        for (part, total) in total.iter_mut().enumerate() {
            *total += runs.iter().map(|times| times[part]).min().unwrap_or_default();
        }
    }
    println!("one side of a game on tiny, 105 + 23 tokens, mean of {GAMES}:");
    for (name, time) in PARTS.iter().zip(total) {
        println!("  {name:<10}{:>8.1?}", time / GAMES as u32);
    }
}

fn game(model: &Arc<Model>, run: &Run, seed: u64) -> [Duration; PARTS.len()] {
    let (shape, mut last) = (model.shape(), Instant::now());
    let mut lap = || std::mem::replace(&mut last, Instant::now()).elapsed();
    let mut replay = Replay::new(
        &Engine::single_threaded(model.clone()),
        run.task(),
        run.prompt(),
        run.output(),
    )
    .unwrap();
    black_box(replay.root());
    let replaying = lap();

    let position = narrow(run.position() as u32, random(seed, 0), |cuts| {
        let nodes: Vec<_> = cuts.iter().map(|&cut| shape.first_node(cut as usize)).collect();
        black_box(replay.node_roots(&nodes));
    });
    let (first, positions) = (shape.first_node(position as usize).0, lap());
    let place = narrow(shape.nodes_per_position() as u32, random(seed, 1), |cuts| {
        let nodes: Vec<_> = cuts.iter().map(|cut| NodeIndex(first + cut)).collect();
        black_box(replay.node_roots(&nodes));
    });
    let (node, nodes) = (NodeIndex(first + place), lap());
    let step = StepIndex(narrow(model.graph().steps(node), random(seed, 2), |cuts| {
        black_box(
            replay.step_roots(node, &cuts.iter().copied().map(StepIndex).collect::<Vec<_>>()),
        );
    }));
    let steps = lap();
    let (proof, proving) = (replay.prove(node, step), lap());

    let before = replay.step_roots(node, &[step])[0];
    lap();
    model.image().check_step(before, &proof).expect("the proof is good");
    [replaying, positions, nodes, steps, proving, lap()]
}

/// Narrows `0..len` to a random index in the fewest rounds, and with the fewest cuts that allows.
fn narrow(len: u32, draw: u64, mut dissect: impl FnMut(&[u32])) -> u32 {
    let (target, mut start, mut end) = ((draw % u64::from(len)) as u32, 0, len);
    while end - start > 1 {
        let (len, rounds) = (end - start, (end - start - 1).ilog(ARITY) + 1);
        let segments = (2..ARITY).find(|count| count.pow(rounds) >= len).unwrap_or(ARITY);
        let cuts: Vec<_> = (1..segments).map(|cut| start + len * cut / segments).collect();
        dissect(&cuts);
        start = cuts.iter().copied().rfind(|&cut| cut <= target).unwrap_or(start);
        end = cuts.iter().copied().find(|&cut| cut > target).unwrap_or(end);
    }
    start
}

/// The steps of Llama-2-7B's attention output, from its entry to its halt.
fn product() {
    let shape = Shape { layers: 1, hidden: 32, vocabulary: 32, ..Shape::LLAMA_2_7B };
    let model = Arc::new(Model::new(Weights::seeded(shape, 1).unwrap()).unwrap());
    let is_product = |node: &NodeIndex| shape.node(*node).kind == NodeKind::AttentionOutput;
    let node = (0..).map(NodeIndex).find(is_product).unwrap();
    let steps = model.graph().steps(node);
    let mut replay =
        Replay::of_run(&Engine::new(model.clone(), Kernels::best(), 1), answer(&model, 1, 1));
    let time = |_| {
        // This leaves the replay at the node's entry.
        replay.step_roots(node, &[StepIndex(0)]);
        let start = Instant::now();
        black_box(replay.step_roots(node, &[StepIndex(steps)]));
        start.elapsed()
    };
    let best = (0..20).map(time).min().unwrap();
    println!("a 4096 x 4096 product in the VM: {steps} steps, and their root, in {best:.2?}");
}
