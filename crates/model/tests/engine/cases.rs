//! Models and tasks that reach for the edges of the arithmetic.

use std::sync::Arc;

use proptest::prelude::*;
use tollgate_merkle::{Root, root_of};
use tollgate_model::fixed::SCORE_BITS;
use tollgate_model::spec::reference;
use tollgate_model::spec::sampling::random;
use tollgate_model::{
    Activation, Architecture, Blueprint, Experts, Extras, MAX_ATTENDED, Precision, Revision, Shape,
    Source, Tensor, Weights, Windows,
};
use tollgate_model::{Boundary, Engine, ImportError, Kernels, Memory, Model, Rope, Run};
use tollgate_vm::{NodeIndex, Salt, Sampling, Task, Token, tokens_root};

pub fn task(prompt: &[Token], sampling: Sampling, max_tokens: u32) -> Task {
    let (prompt_len, prompt_root) = (prompt.len() as u32, tokens_root(prompt));
    Task {
        prompt_len,
        steering_len: 0,
        prompt_root,
        sampling,
        stop: Vec::new(),
        max_tokens,
        salt: Salt::NONE,
    }
}

/// A task with `steering`, and all that lies under its prompt root.
pub fn steered(task: Task, prompt: &[Token], steering: &[u32]) -> (Task, Vec<Token>) {
    let (steering_len, input) = (steering.len() as u32, [prompt, steering].concat());
    (Task { steering_len, prompt_root: tokens_root(&input), ..task }, input)
}

pub fn prompt(seed: u64, length: usize, vocabulary: usize) -> Vec<Token> {
    (0..length as u64).map(|index| (random(seed, index) % vocabulary as u64) as Token).collect()
}

pub fn engine(model: &Arc<Model>) -> Engine {
    Engine::new(model.clone(), Kernels::best(), 1)
}

pub fn finished(engine: &Engine, task: &Task, prompt: &[Token]) -> Run {
    let mut run = Run::new(engine.model(), task.clone(), prompt.to_vec()).unwrap();
    engine.finish(&mut run);
    run
}

/// The memory after a whole run, by the specification.
pub fn by_reference(model: &Model, task: &Task, prompt: &[Token]) -> Memory {
    let mut memory = Memory::start(model.shape(), task.clone(), prompt.to_vec());
    let mut indexes = (0..).map(NodeIndex);
    while !memory.finished {
        reference::apply(model.weights(), &mut memory, indexes.next().unwrap());
    }
    memory
}

/// The root of the cache in `memory`, hashed as one array.
pub fn cache_root(model: &Model, memory: &Memory) -> Root {
    let layout = model.cache_layout();
    let padded = |(row, &sample): (&Vec<i16>, _)| {
        let mut row = layout.whole_row(row, sample);
        row.resize(layout.row_stride / 2, 0);
        row
    };
    let rows: Vec<_> = memory.cache.iter().zip(&memory.samples).flat_map(padded).collect();
    root_of(bytemuck::cast_slice(&rows), model.image().depths.cache)
}

/// The rows of the positions that `run` has done.
pub fn rows(engine: &Engine, run: &mut Run) -> Vec<Vec<i16>> {
    let layers = engine.model().shape().layers;
    (0..run.position()).map(|row| engine.read(run, row..row + 1, 0..layers)).collect()
}

/// What `memory` holds of the position of `node`.
pub fn boundary(model: &Model, memory: &Memory, node: NodeIndex) -> Boundary {
    let position = model.shape().node(node).position;
    let zeros = || vec![0; model.cache_layout().row_bytes / 2];
    Boundary {
        position,
        next: node,
        output: memory.output.clone(),
        finished: memory.finished,
        state: memory.state,
        row: memory.cache.get(position).cloned().unwrap_or_else(zeros),
        sample: memory.samples.get(position).copied().unwrap_or_default(),
        scratch: memory.scratch.clone(),
    }
}

/// Each row has its own size, from nothing to far beyond what the formats hold, and some rows are
/// one number repeated, which makes the largest sums.
pub struct Hostile(pub u64);

impl Source for Hostile {
    type Error = ImportError;

    fn row(&self, tensor: Tensor, row: usize, values: &mut [i64]) -> Result<(), ImportError> {
        let name =
            format!("{tensor:?}").bytes().fold(self.0, |seed, byte| random(seed, byte.into()));
        let seed = random(name, row as u64);
        let shift = [0, 22, 26, 30, 33, 63][(name % 6) as usize] + seed % 2;
        for (column, value) in values.iter_mut().enumerate() {
            let column = if seed.is_multiple_of(5) { 0 } else { column as u64 };
            *value = random(seed, column) as i64 >> shift.min(63);
        }
        Ok(())
    }
}

/// An architecture with every part that there is.
pub const EVERYTHING: Architecture = Architecture {
    biases: true,
    head_norms: true,
    post_norms: true,
    activation: Activation::Gelu,
    windows: Some(Windows { positions: 37, period: 2 }),
};

/// Llama's, or any mixture of parts.
fn architectures() -> impl Strategy<Value = Architecture> {
    let positions = prop_oneof![Just(1), Just(32), Just(64), 1_usize..80];
    let windows =
        (positions, 1_usize..4).prop_map(|(positions, period)| Windows { positions, period });
    let mixture = (any::<[bool; 4]>(), prop::option::weighted(0.7, windows)).prop_map(
        |([biases, head_norms, post_norms, is_gelu], windows)| {
            let activation = if is_gelu { Activation::Gelu } else { Activation::Silu };
            Architecture { biases, head_norms, post_norms, activation, windows }
        },
    );
    prop_oneof![1 => Just(Architecture::LLAMA), 3 => mixture]
}

/// Small shapes, few of whose dimensions are round.
fn shapes() -> impl Strategy<Value = Shape> {
    let heads = (1_usize..4, prop_oneof![1_usize..5, Just(13)], 1_usize..36);
    let sizes = (1_usize..4, 1_usize..100, 1_usize..130, 1_usize..80);
    let epsilon = || prop_oneof![Just(0), Just(42_950), Just(u32::MAX)];
    let numbers = (epsilon(), epsilon(), prop_oneof![Just(SCORE_BITS), 11..=SCORE_BITS]);
    (
        sizes,
        heads,
        numbers,
        any::<bool>(),
        architectures(),
        prop::sample::select(&Revision::ALL[..]),
    )
        .prop_map(
            |(sizes, (kv_heads, group, pairs), numbers, tied_output, architecture, revision)| {
                Shape {
                    layers: sizes.0,
                    width: sizes.1,
                    hidden: sizes.2,
                    heads: kv_heads * group,
                    kv_heads,
                    head_size: 2 * pairs,
                    vocabulary: sizes.3,
                    context: 256,
                    epsilon_q32: numbers.0,
                    inner_epsilon_q32: numbers.1,
                    score_bits: numbers.2,
                    tied_output,
                    architecture,
                    revision,
                    precision: Precision::Rows,
                    experts: None,
                    extras: Extras::NONE,
                }
            },
        )
}

/// A model, in the few numbers that a failing test prints.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    pub shape: Shape,
    pub seed: u64,
    pub hostile: bool,
}

impl Recipe {
    pub fn model(self) -> Arc<Model> {
        let rope = Rope {
            theta_q32: 500_000 << 32,
            dimensions: self.shape.head_size,
            factors_q32: vec![],
        };
        let local_rope = Rope { theta_q32: 30 << 32, ..rope.clone() };
        // Of few bytes, so that some are alike and some begin others. Some are empty, and some too long.
        let spelling = |token| {
            let bits = random(self.seed, token);
            let len = [0, 0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 5, 0, 0, 31, 32][bits as usize % 16];
            (0..len).map(|place| [0, 97, 255][random(bits, place) as usize % 3]).collect()
        };
        let spellings = (0..self.shape.vocabulary as u64).map(spelling).collect();
        let blueprint = Blueprint { local_rope, spellings, ..Blueprint::new(self.shape, rope) };
        let weights = match self.hostile {
            true => Weights::in_memory(&blueprint, &Hostile(self.seed)),
            false => Weights::seeded(self.shape, self.seed),
        };
        Arc::new(Model::new(weights.unwrap()).unwrap())
    }
}

/// Any model at all.
pub fn recipes() -> impl Strategy<Value = Recipe> {
    prop_oneof![row_recipes(), mixed_recipes(&Precision::ALL)]
}

/// Models of these `precisions`. Most are mixtures of experts, some have a context that makes them dither, and
/// most have some extras.
pub fn mixed_recipes(precisions: &'static [Precision]) -> impl Strategy<Value = Recipe> {
    let experts = (prop_oneof![3 => 1_u32..7, 1 => 31_u32..36], 1_u32..5)
        .prop_map(|(count, active)| Experts { count, active: active.min(count) });
    let parts = (
        row_recipes(),
        prop::sample::select(precisions),
        prop::option::weighted(0.6, experts),
        any::<([bool; 5], u8)>(),
    );
    parts.prop_map(|(recipe, precision, experts, (flags, shared))| {
        let [is_long, sigmoid_router, sinks, matrix_biases, clamps] = flags;
        let mut shape = Shape { precision, experts, ..recipe.shape };
        shape.extras = Extras {
            shared_experts: shared % shape.active_experts() as u8,
            sigmoid_router: sigmoid_router && experts.is_some(),
            sinks,
            matrix_biases,
        };
        if shape.extras.sigmoid_router {
            shape.architecture.activation = Activation::Silu;
        } else if clamps {
            shape.architecture.activation = Activation::ClampedSilu;
        }
        shape.architecture.post_norms &= experts.is_none();
        if is_long && precision.allows_long_attention() {
            shape.context = MAX_ATTENDED + 1;
        }
        Recipe { shape, ..recipe }
    })
}

/// Dense models without blocks.
pub fn row_recipes() -> impl Strategy<Value = Recipe> {
    (shapes(), any::<(u64, bool)>()).prop_map(|(shape, (seed, hostile))| Recipe {
        shape,
        seed,
        hostile,
    })
}

pub fn samplings() -> impl Strategy<Value = Sampling> {
    let q16 = || prop_oneof![Just(0), Just(1), 0_u32..1 << 17, Just(1 << 16), Just(u32::MAX)];
    (q16(), q16(), any::<u64>()).prop_map(|(temperature_q16, top_p_q16, seed)| Sampling {
        temperature_q16,
        top_p_q16,
        seed,
    })
}

/// Any words at all, or words with extreme settings and an automaton that is partly alive, cut anywhere.
pub fn steerings() -> impl Strategy<Value = Vec<u32>> {
    use prop::collection::vec;
    let edges = [0, 0, 1, 2, 1 << 14, 1 << 16, 1 << 31, u32::MAX >> 1, u32::MAX];
    let word = move || {
        prop_oneof![prop::sample::select(edges.to_vec()), 0_u32..90, 0_u32..1 << 18, any::<u32>()]
    };
    let biases = prop_oneof![vec((word(), word()), 0..4), vec((word(), word()), 299..=300)];
    let states = |actions: u32| {
        let live = (0_u32..4, 0..actions).prop_map(|(row, action)| action << 14 | (row * 5));
        vec(prop_oneof![6 => live, 1 => Just(0xffff), 1 => 0_u32..1 << 16], 20)
    };
    let bounds = vec(prop_oneof![3 => 0_u32..4, 1 => Just((1 << 22) - 1)], 4);
    let parts = (vec(any::<u32>(), 64), prop_oneof![states(1), states(4)], bounds);
    let automaton = parts.prop_map(|(classes, states, bounds)| {
        let entries = (0..).zip(states).map(|(place, next): (u32, _)| match place % 5 {
            0 => bounds[place as usize / 5] << 10,
            symbol => next << 16 | symbol,
        });
        classes.iter().map(|four| four & 0x0101_0101 | four >> 31).chain(entries).collect()
    });
    let settings = prop_oneof![4 => vec(word(), 5), 1 => vec(0_u32..2, 5)];
    let parts = (settings, biases, prop::option::weighted(0.8, automaton), word());
    let laid_out = parts.prop_map(
        |(mut words, biases, automaton, excess): (_, Vec<_>, Option<Vec<u32>>, _)| {
            words.push(if biases.len() == 300 { excess.max(300) } else { biases.len() as u32 });
            words.push(automaton.is_some().into());
            words.extend(biases.into_iter().flat_map(<[u32; 2]>::from));
            words.extend(automaton.into_iter().flatten());
            words
        },
    );
    let cut = (laid_out.clone(), any::<prop::sample::Index>());
    prop_oneof![
        6 => laid_out,
        1 => cut.prop_map(|(words, end)| words[..end.index(words.len())].to_vec()),
        1 => vec(word(), 0..900),
    ]
}

/// Bytes in which whole words are often the extremes of `i16` and `i32`.
pub fn hostile_bytes(seed: u64, count: usize) -> Vec<u8> {
    let word = |index| match random(seed, index) {
        bits if seed.is_multiple_of(3) => bits as i32 >> ((seed >> 8) % 32),
        bits => [i32::MIN, i32::MAX, -0x7fff_8000, 0x7fff_7fff, 0, -1, 16, bits as i32]
            [bits as usize >> 61],
    };
    (0..count as u64 / 4).flat_map(|index| word(index).to_le_bytes()).collect()
}
