//! `tollgate duel`: one whole game against the judge's real rules, in this process.

mod commentary;

use std::sync::Arc;

use anyhow::Context;
use clap::ValueEnum;
use serde::Serialize;
use tollgate_adversary::{Arena, Assignment, Cheat, Duellist, Lie, Mob, Play, Plot};
use tollgate_evidence::Legend;
use tollgate_model::{Engine, Model};
use tollgate_model_import::{Catalog, Message, ModelName};
use tollgate_player::{Honest, Strategy, manifest};
use tollgate_protocol::{Bisection, GameParams, Interval};
use tollgate_vm::describe_step;

use self::commentary::Commentary;
use crate::engine::greedy_task;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
    #[arg(long)]
    model: ModelName,

    /// Decides where the lie is
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// Who lies: a server that corrupts one value, or a challenger who attacks a right answer
    #[arg(long, value_enum, default_value_t = Liar::Server)]
    liar: Liar,

    /// The most segments in a dissection; 2 is the textbook game
    #[arg(long, value_name = "K", default_value_t = GameParams::default().arity)]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=i64::from(GameParams::MAX_ARITY)))]
    arity: u8,

    /// What the user asks
    #[arg(long, default_value = "Why is the sky blue?", allow_hyphen_values = true)]
    prompt: String,

    /// The most tokens to answer with
    #[arg(long, value_name = "N", default_value_t = 12)]
    max_tokens: u32,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Liar {
    Server,
    Challenger,
}

#[derive(Serialize)]
struct Report {
    winner: String,
    by: String,
    /// The node that the game came down to, by name and by number.
    node: Option<String>,
    node_index: Option<u32>,
    step: Option<u32>,
    instruction: Option<String>,
    rounds: usize,
    round_bound: u8,
    /// Both sides' transactions after the challenge.
    moves: usize,
    largest_check_bytes: usize,
    slowest_check_us: u128,
    #[serde(skip)]
    commentary: String,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let catalog = Catalog::from_env();
    let tokenizer = catalog.tokenizer(&args.model)?;
    let prompt = tokenizer.encode_chat(&[Message::new("user", &args.prompt)])?;
    let model = Arc::new(catalog.model(&args.model)?);
    let task = greedy_task(&model, &tokenizer, &prompt, args.max_tokens)?;

    let settings = GameParams { arity: args.arity, ..GameParams::default() };
    let manifest = manifest(&model, "duel");
    let (legend, mut arena) = (Legend::new(&manifest), Arena::new(manifest, settings));
    let (seller, accuser) = (arena.enlist("server"), arena.enlist("challenger"));
    let order = arena.order(seller.key(), &task);
    let (cheat, attack) = strategies(&args, &model);
    let answer =
        (cheat.forge(order.id(arena.genesis.cluster), &task, &prompt)).unwrap_or_else(|| {
            Assignment {
                engine: &Engine::single_threaded(model.clone()),
                task: &task,
                prompt: &prompt,
            }
            .truth()
        });
    let transcript = arena.claim(&seller, order, &prompt, &answer).context("the claim failed")?;

    let (edit, text, play) = (answer.edit, tokenizer.decode(&answer.output)?, Play::Prompt);
    let server =
        &mut Duellist { identity: seller, strategy: cheat, trace: Box::new(answer.trace), play };
    let trace = attack.trace(&transcript);
    let challenger = &mut Duellist { identity: accuser, strategy: attack, trace, play };
    let game = arena.duel(&transcript, server, challenger).context("the challenge failed")?;

    let lengths = transcript.lengths();
    let bisection = Bisection::new(model.graph(), args.arity).fitted_to(lengths);
    let (shape, checks) = (model.shape(), arena.checks);
    let commentary =
        Commentary { shape, legend, bisection, lengths, text: &text, edit, game: &game, checks };
    let node = match game.end {
        Interval::Steps { node, .. } => Some(node),
        Interval::Nodes { .. } => None,
    };
    output.print(&Report {
        winner: game.verdict.winner.to_string(),
        by: game.verdict.by.to_string(),
        node: node.map(|node| shape.node(node).to_string()),
        node_index: node.map(|node| node.0),
        step: game.end.lone_step().map(|(_, step)| step.0),
        instruction: game.proof.as_deref().map(describe_step),
        rounds: game.rounds.len(),
        moves: game.rounds.len()
            + usize::from(game.end.lone_step().is_some())
            + usize::from(game.proof.is_some()),
        round_bound: bisection.round_bound(lengths),
        largest_check_bytes: checks.largest_bytes,
        slowest_check_us: checks.slowest.as_micros(),
        commentary: commentary.to_string(),
    })
}

/// The server's and the challenger's.
fn strategies(args: &Args, model: &Arc<Model>) -> (Arc<Cheat>, Arc<dyn Strategy>) {
    let plot = Plot { lie: Lie::Anywhere, play: Play::Prompt };
    let plot = (args.liar == Liar::Server).then_some(plot);
    let cheat = Cheat::new(Engine::single_threaded(model.clone()), args.seed, move |_, _| plot);
    match args.liar {
        Liar::Server => (cheat, Arc::new(Honest::single_threaded(model.clone()))),
        Liar::Challenger => (cheat.clone(), Mob::new(cheat)),
    }
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.commentary)
    }
}
