//! A model's manifest, and whether this machine is fit to play on it.

use std::sync::Arc;
use std::time::Duration;

use tollgate_model::spec::automaton::{CLASS_WORDS, END, FIRST_CLASS, START, SYMBOL_BITS};
use tollgate_model::spec::layout::{CacheLayout, ScratchLayout};
use tollgate_model::spec::steering::{self, Steering};
use tollgate_model::{Engine, Model, Replay, Shape, ShapeError};
use tollgate_protocol::{
    Bisection, FloorSpeed, Interval, Lengths, Manifest, NodeIndex, Root, Salt, Sampling, Side,
    StepIndex, Task, Token,
};
use tollgate_vm::{Graph, Image, tokens_root};

use crate::Trace;

// The floor in picoseconds for each unit of work: about a quarter of the speed of one AVX2 core.
// A higher floor would shut out modest machines; a lower one gives stallers time.
const BATCHED_WEIGHT_PS: u64 = 80;
/// A lone position has to read every weight from memory for itself.
const STREAMED_WEIGHT_PS: u64 = 300;
const ATTENDED_VALUE_PS: u64 = 60;
const ATTENDED_HEAD_PS: u64 = 2500;
/// For each token of the vocabulary, over which a draw with top-p makes some twenty passes. It is
/// twice the floor, since a position is allowed the greater of this and its weights, not their sum.
const SAMPLED_TOKEN_PS: u64 = 20_000;
/// For each token of the vocabulary too, under the dearest automaton and `top_k`.
const STEERED_TOKEN_PS: u64 = 70_000;
const HASHED_BYTE_PS: u64 = 2000;
const STEP_NS: u64 = 40;

/// A move is allowed for this many roots inside a position, each of which hashes all that the
/// position writes. A dissection may have more cuts, but each root hashes only what has changed since
/// the one before.
const ROOTS_A_MOVE: u64 = 32;

/// About how much batched work the trial of a machine takes at floor speed.
const TRIAL_NS: u64 = 50_000_000;

/// The costliest that a user can order. A greedy draw skips nine tenths of the sampler's steps.
const TRIAL_SAMPLING: Sampling = Sampling { temperature_q16: 1 << 16, top_p_q16: 65_535, seed: 0 };

/// The work that a challenger's trial is made of. A device speeds up the first, and leaves much of the second to the host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// A long prompt.
    Plain,
    /// A long output, every token of which is steered.
    Steered,
}

/// The manifest with which the operator registers `model`. It depends on the model alone, and not on
/// the machine that works it out. It names no tokenizer, which a model that is sold as text needs too.
pub fn manifest(model: &Model, name: &str) -> Manifest {
    describe(model.shape(), *model.image(), model.graph().clone(), name)
}

/// The manifest of any model of this `shape`, but for its root. It is enough for prices and deadlines.
pub fn outline(shape: &Shape, name: &str) -> Result<Manifest, ShapeError> {
    Model::outline(shape).map(|(image, graph)| describe(shape, image, graph, name))
}

fn describe(shape: &Shape, image: Image, graph: Graph, name: &str) -> Manifest {
    Manifest {
        name: name.to_owned(),
        image,
        graph,
        vocabulary: shape.vocabulary as u32,
        context: shape.context as u32,
        floor: floor_speed(shape),
        tokenizer: None,
    }
}

fn floor_speed(shape: &Shape) -> FloorSpeed {
    let layer_rows = 2 * shape.query_width() + 2 * shape.kv_width() + 3 * shape.active_hidden();
    let weights = (shape.layers * layer_rows + shape.padded_vocabulary()) * shape.padded_width();
    let (row, scratch) = (CacheLayout::new(shape).row_bytes, ScratchLayout::new(shape).work.start);
    let ns = |count: usize, each_ps: u64| (count as u64 * each_ps).div_ceil(1000);

    let sampling_ns = ns(shape.vocabulary, SAMPLED_TOKEN_PS);
    let attention_ns = |attended: usize| {
        ns(attended * 2 * shape.query_width(), ATTENDED_VALUE_PS)
            + ns(attended * shape.heads, ATTENDED_HEAD_PS)
    };
    // A layer with a short window costs each position the same. With a long one, that would allow short
    // answers too much, so the layer counts as if it saw every position.
    let windows = (0..shape.layers).map(|layer| shape.window(layer));
    let short_windows = Vec::from_iter(windows.filter(|&window| window <= shape.context / 4));
    let fixed_ns = ns(row, HASHED_BYTE_PS) + attention_ns(short_windows.iter().sum());
    let position_ns = |weight_ps| ns(weights, weight_ps).max(sampling_ns) + fixed_ns;
    let decode_ns = position_ns(STREAMED_WEIGHT_PS);
    FloorSpeed {
        prefill_ns: position_ns(BATCHED_WEIGHT_PS),
        decode_ns,
        attention_ns: attention_ns(shape.layers - short_windows.len()),
        steer_ns: ns(shape.vocabulary, STEERED_TOKEN_PS),
        step_ns: STEP_NS,
        // Even the shortest replay reads the weights once, and a position is run again to look inside.
        move_ns: 2 * decode_ns + ROOTS_A_MOVE * ns(row + scratch, HASHED_BYTE_PS),
    }
}

/// Why a party must not sell or challenge a model.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// Games would be played on another bisection than the model's, and an honest party could lose.
    #[error("the judge's manifest does not describe this model; tell the operator")]
    OtherModel,
    /// Deadlines would be too short for it.
    #[error(
        "a move took {took:.1?} here, and deadlines allow {allowed:.1?} for it; \
         use a faster processor, or a release build"
    )]
    TooSlow {
        /// The best of the trials.
        took: Duration,
        /// The same move at floor speed.
        allowed: Duration,
    },
}

/// Checks that `registered` describes `model`, and that this thread can make a move from nothing at
/// its floor speed, as timed by `clock`. Returns how many times faster than that it is.
pub fn check_fitness(
    model: &Arc<Model>,
    registered: &Manifest,
    clock: impl Fn() -> Duration,
) -> Result<f64, Unfit> {
    let Manifest { floor, tokenizer, .. } = *registered;
    if *registered != (Manifest { floor, tokenizer, ..manifest(model, &registered.name) }) {
        return Err(Unfit::OtherModel);
    }
    let mut took = Duration::MAX;
    let mut allowed = Duration::ZERO;
    for _ in 0..3 {
        let start = clock();
        allowed =
            make_trial_move(&Engine::single_threaded(model.clone()), registered, Trial::Plain);
        took = took.min(clock().saturating_sub(start));
        if took <= allowed {
            return Ok(allowed.div_duration_f64(took));
        }
    }
    Err(Unfit::TooSlow { took, allowed })
}

/// Makes one move from nothing, on this thread and on any device that `engine` has, and says how long it takes at floor speed.
/// `registered` must describe `model`.
pub fn make_trial_move(engine: &Engine, registered: &Manifest, kind: Trial) -> Duration {
    let engine = engine.clone().with_threads(1).with_prefixes(0).with_own_count();
    let model = engine.model();
    let lengths = trial_lengths(model.shape(), registered.context, kind);
    let steps = Bisection::new(model.graph(), 2).most_steps(lengths);
    std::hint::black_box(trial(&engine, lengths, steps));
    Duration::from_micros(registered.floor.work(Side::Challenger, lengths, steps).0)
}

fn trial_lengths(shape: &Shape, context: u32, kind: Trial) -> Lengths {
    if kind == Trial::Steered {
        let FloorSpeed { decode_ns, steer_ns, .. } = floor_speed(shape);
        let output = (TRIAL_NS / (decode_ns + steer_ns)).clamp(4, 256) as u32;
        let steering = trial_steering().len() as u32;
        return Lengths { prompt: 1, steering, output: output.min(context - 1) };
    }
    let output = 2.min(context - 1);
    let prompt = (TRIAL_NS / floor_speed(shape).prefill_ns).clamp(8, 256) as u32;
    Lengths::plain(prompt.min(context - output), output)
}

/// Every setting is on. The automaton takes any text that has no two bytes of the second class in a row, so
/// it lives through most of the vocabulary, and no processor can foresee where it will not.
fn trial_steering() -> Vec<u32> {
    const AFTER_SECOND: u32 = 4;
    let class = |byte: usize| u8::from(byte.count_ones().is_multiple_of(3));
    let classes = |word| u32::from_le_bytes(std::array::from_fn(|at| class(4 * word + at)));
    let entry = |symbol, next: u32| next << SYMBOL_BITS | symbol;
    let (end, first) = (entry(END, START as u32), entry(FIRST_CLASS, START as u32));
    let table = [0, end, first, entry(FIRST_CLASS + 1, AFTER_SECOND), 0, end, first];
    let automaton = Vec::from_iter((0..CLASS_WORDS).map(classes).chain(table));
    let settings = steering::Settings {
        repetition_q16: 70_000,
        presence: 1,
        frequency: 1,
        top_k: 100,
        reach: 1 << 20,
        ..steering::Settings::default()
    };
    Steering::encode(settings, &[], &automaton)
}

/// A replay of `claimed` tokens under the costliest sampling. The lengths must fit the context.
pub(crate) fn trial_replay(
    engine: &Engine,
    prompt_len: u32,
    is_steered: bool,
    claimed: &[Token],
) -> Replay {
    let steering = if is_steered { trial_steering() } else { Vec::new() };
    let prompt = [&vec![0; prompt_len as usize][..], &steering].concat();
    let task = Task {
        prompt_len,
        steering_len: steering.len() as u32,
        prompt_root: tokens_root(&prompt),
        sampling: TRIAL_SAMPLING,
        stop: Vec::new(),
        max_tokens: claimed.len() as u32,
        salt: Salt::NONE,
    };
    Replay::new(engine, &task, &prompt, claimed).expect("the lengths fit")
}

/// The costliest move of a game: a replay, and then all through the longest node of its last position.
pub(crate) fn trial(engine: &Engine, lengths: Lengths, steps: u32) -> Vec<Root> {
    let model = engine.model();
    let guess = vec![0; lengths.output as usize];
    let mut replay = trial_replay(engine, lengths.prompt, lengths.steering > 0, &guess);
    while replay.advance() {}
    let end = lengths.positions() * model.graph().nodes_per_position();
    let node = (0..end).rev().map(NodeIndex).find(|&node| model.graph().steps(node) == steps);
    let node = node.expect("some node takes the most steps");
    let interval = Interval::Steps { node, start: StepIndex(0), end: StepIndex(steps) };
    let cuts: Vec<_> = Bisection::new(model.graph(), ROOTS_A_MOVE as u8).cuts(interval).collect();
    replay.roots(interval, &cuts)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tollgate_model::Weights;

    use super::*;

    #[test]
    fn a_replay_can_be_left_after_the_batch_that_deadlines_allow_for() {
        let engine = Engine::single_threaded(narrow());
        assert!(engine.replay_positions() <= FloorSpeed::BATCH_POSITIONS as usize);
    }

    #[test]
    fn the_trial_of_a_machine_includes_steered_work() {
        let lengths = trial_lengths(&Shape::TINY, Shape::TINY.context as u32, Trial::Steered);
        assert!(lengths.steering_tokens() > 0, "buyers can choose work that is never measured");
        // It runs every position that it is allowed time for.
        let engine = Engine::single_threaded(Arc::new(Model::tiny()));
        trial(&engine, lengths, Bisection::new(engine.model().graph(), 2).most_steps(lengths));
        assert!(engine.positions_run() >= u64::from(lengths.positions()));
        let words = trial_steering();
        let steering = Steering::new(&words, Shape::TINY.revision).unwrap();
        let lives = |text: &[u8]| {
            let automaton = steering.automaton().unwrap();
            automaton.accepts(automaton.read(START, text))
        };
        assert!(lives(&[1, 7, 1, 1, 7]) && !lives(&[1, 7, 7]));
    }

    /// A clock by which each trial takes `trial`.
    fn clock(trial: Duration) -> impl Fn() -> Duration {
        let now = Cell::new(Duration::ZERO);
        move || now.replace(now.get() + trial)
    }

    /// A model that takes longer to draw a token than to work out its logits.
    fn narrow() -> Arc<Model> {
        let shape = Shape { width: 16, hidden: 16, vocabulary: 8000, ..Shape::TINY };
        Arc::new(Model::new(Weights::seeded(shape, 0).unwrap()).unwrap())
    }

    #[test]
    fn a_narrow_model_is_allowed_time_for_sampling() {
        let floor = floor_speed(narrow().shape());
        assert!(floor.prefill_ns.min(floor.decode_ns) >= 8000 * SAMPLED_TOKEN_PS / 1000);
    }

    #[test]
    fn work_grows_with_the_square_of_the_length_only_in_layers_that_see_far_back() {
        let growth = |shape: &Shape| {
            let work = |prompt| floor_speed(shape).work(Side::Server, Lengths::plain(prompt, 1), 0);
            work(8000).0 as f64 / work(4000).0 as f64
        };
        let local = Shape { architecture: Shape::MICRO.architecture, layers: 1, ..Shape::TINY };
        let global = Shape { layers: 1, ..Shape::TINY };
        assert!(growth(&Shape::MICRO) <= 2.0 && growth(&local) <= 2.0);
        assert!(growth(&global) > 2.5);
        // The window itself is still allowed for.
        let window_ns = floor_speed(&local).prefill_ns - floor_speed(&global).prefill_ns;
        assert!(window_ns >= 64 * (floor_speed(&global).attention_ns - 2));
    }

    #[test]
    fn the_trial_takes_most_of_the_steps_that_it_is_allowed_time_for() {
        let (model, lengths) = (narrow(), Lengths::plain(8, 2));
        let mut roots = trial(
            &Engine::single_threaded(model.clone()),
            lengths,
            Bisection::new(model.graph(), 2).most_steps(lengths),
        );
        let cuts = roots.len();
        roots.dedup();
        assert!(2 * roots.len() > cuts, "it halted before cut {} of {cuts}", roots.len());
    }

    #[test]
    fn a_machine_is_fit_only_if_it_has_the_floor_speed() {
        let model = Arc::new(Model::tiny());
        let registered = manifest(&model, "tiny");
        assert!(check_fitness(&model, &registered, clock(Duration::from_millis(10))).is_ok());
        let slow = check_fitness(&model, &registered, clock(Duration::from_secs(1)));
        assert!(matches!(slow, Err(Unfit::TooSlow { .. })));
    }

    #[test]
    fn no_party_plays_on_a_manifest_that_would_frame_it() {
        let model = Arc::new(Model::tiny());
        let mut too_few_steps = manifest(&model, "tiny");
        too_few_steps.graph.stages[0].nodes[0].base -= 1;
        let too_long = Manifest { context: too_few_steps.context + 1, ..manifest(&model, "tiny") };
        for registered in [too_few_steps, too_long] {
            let fitness = check_fitness(&model, &registered, clock(Duration::ZERO));
            assert_eq!(fitness, Err(Unfit::OtherModel));
        }
    }
}
