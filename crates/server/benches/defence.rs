//! Holds a server's speed trials against real moves, made on all its threads with nothing cached.
//!
//!     cargo bench -p tollgate-server --bench defence -- [MODEL [THREADS [PROMPT+OUTPUT ...]]]
//!
//! The declared speed is safe as long as no move takes 1.5 times what the trials predict.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tollgate_allocator as _;
use tollgate_model::{Engine, Replay, Run};
use tollgate_model_import::Catalog;
use tollgate_player::Trace;
use tollgate_player_runtime::{Setup, Speeds};
use tollgate_protocol::{
    Bisection, Interval, Lengths, NodeIndex, Salt, Sampling, Side, StepIndex, Task,
};

const LEAST_TIME: Duration = Duration::from_secs(1);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let mut args = std::env::args().skip(1).filter(|arg| arg != "--bench");
    let name = args.next().unwrap_or("tiny".to_owned());
    let threads: NonZeroUsize = args.next().unwrap_or("8".to_owned()).parse().unwrap();
    let mut shapes: Vec<_> = args.collect();
    if shapes.is_empty() {
        shapes = ["1+1", "10+2", "40+20", "4+300", "1020+129"].map(str::to_owned).into();
    }
    let model = Arc::new(Catalog::from_env().model(&name.clone().into()).unwrap());
    let manifest = tollgate_player::manifest(&model, "model");
    let engine = Engine::single_threaded(model);
    let setup = Setup::honest(manifest.clone(), &engine, threads);
    let started = Instant::now();
    let speeds = Speeds::measure(&engine, &setup, Side::Server);
    let rates = speeds.rates.unwrap();
    println!("{rates:?} in {:.2?}; it declares at most {}", started.elapsed(), speeds.most);

    for shape in shapes {
        let (prompt, output) = shape.split_once('+').unwrap();
        let lengths = Lengths::plain(prompt.parse().unwrap(), output.parse().unwrap());
        let run = sell(&engine.clone().with_threads(threads.get()), lengths);
        let end = lengths.positions() * manifest.graph.nodes_per_position();
        let node = (0..end).map(NodeIndex).max_by_key(|&node| manifest.graph.steps(node)).unwrap();
        let moves = [
            Interval::Nodes { start: NodeIndex(0), end: NodeIndex(end) },
            Interval::Steps {
                node,
                start: StepIndex(0),
                end: StepIndex(manifest.graph.steps(node)),
            },
        ];
        let time = |interval| time_moves(&engine, &run, interval, setup.sure_workers(Side::Server));
        let took_ms = moves.map(time).into_iter().max().unwrap().as_secs_f64() * 1000.0;
        let predicted_ms = rates.time_for(&manifest, lengths).0 as f64 / 1000.0;
        let floor_ms = manifest.worst_move(Side::Server, lengths).0 as f64 / 1000.0;
        println!(
            "{shape:>10}: {took_ms:>9.3} ms a move, {:>5.0} times the floor speed, {:.2} times the prediction",
            floor_ms / took_ms,
            took_ms / predicted_ms
        );
    }
}

fn sell(engine: &Engine, lengths: Lengths) -> Run {
    let prompt = Vec::from_iter((0..lengths.prompt).map(|place| place * 31 % 251));
    let task = Task {
        prompt_len: lengths.prompt,
        steering_len: 0,
        prompt_root: tollgate_vm::tokens_root(&prompt),
        sampling: Sampling { temperature_q16: 1 << 16, top_p_q16: 65_535, seed: 0 },
        stop: vec![],
        max_tokens: lengths.output,
        salt: Salt::NONE,
    };
    let mut run = Run::new(engine.model(), task, prompt).unwrap();
    engine.finish(&mut run);
    run
}

/// The time that each move at `interval` adds to a backlog.
fn time_moves(engine: &Engine, run: &Run, interval: Interval, threads: usize) -> Duration {
    let cuts: Vec<_> = Bisection::new(engine.model().graph(), 32).cuts(interval).collect();
    let started = Instant::now();
    let work = || {
        let mut moves = 0;
        while started.elapsed() < LEAST_TIME {
            Replay::new(engine, run.task(), run.prompt(), run.output())
                .unwrap()
                .roots(interval, &cuts);
            moves += 1;
        }
        moves
    };
    let moves: u32 = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads).map(|_| scope.spawn(work)));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    started.elapsed() / moves
}
