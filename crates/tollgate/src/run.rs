//! `tollgate run`: one answer, computed and committed to as a server would.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;
use tollgate_constraints::Preferences;
use tollgate_model::{Engine, Run};
use tollgate_model_import::{Decoder, Message};
use tollgate_vm::{MAX_TOKENS, Salt, Sampling, Token, tokens_root};

use crate::engine::{EngineArgs, greedy_task};
use crate::output::Output;
use crate::steering::SteeringArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    engine: EngineArgs,

    /// What to ask
    #[arg(long, allow_hyphen_values = true)]
    prompt: String,

    /// The most tokens to answer with
    #[arg(long, value_name = "N", default_value_t = 256)]
    max_tokens: u32,

    /// Continue the prompt as it is, without the model's chat template
    #[arg(long)]
    raw: bool,

    /// Go on past the token with which the model ends its answer
    #[arg(long)]
    ignore_eos: bool,

    // Leaves the first touch of memory out of the speeds. That took 280 ms in one profile, nearly
    // as long as the prefill, and an eighth at most at 7B. It is off by default, and reads the
    // prompt twice. Turn it on to compare with `llama-bench`, which also warms up. See
    // journal/decisions/tiles.md.
    /// Read the prompt once beforehand, so that the speeds leave out the first touch of memory
    #[arg(long)]
    warm_up: bool,

    /// From 0, which always takes the likeliest token, to 100
    #[arg(long = "temperature", value_name = "T", default_value = "0", value_parser = temperature)]
    temperature_q16: u32,

    /// Decides every draw when the temperature is above 0. It is part of the root at any temperature
    #[arg(long, default_value_t = 0)]
    seed: u64,

    /// The `salt` of a purchase's receipt, to get the root of one that was greedy or named its seed. It changes no token
    #[arg(long, value_name = "HEX", value_parser = salt)]
    salt: Option<Salt>,

    #[command(flatten)]
    steering: SteeringArgs,
}

#[derive(Serialize)]
struct Report {
    text: String,
    tokens: Vec<Token>,
    prompt_tokens: usize,
    root: String,
    prefill_tok_s: f64,
    /// Zero for an answer of one token, which the prefill makes.
    decode_tok_s: f64,
    commit_share: f64,
}

/// Time in the engine alone: not in opening the model, nor in printing.
#[derive(Default)]
struct Spent {
    prefill: Duration,
    decode: Duration,
    commit: Duration,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let tokenizer = args.engine.tokenizer()?;
    let prompt = match args.raw {
        true => tokenizer.encode(&args.prompt)?,
        false => tokenizer.encode_chat(&[Message::new("user", &args.prompt)])?,
    };
    let preferences = Preferences::from(args.steering);
    let steering = preferences.compile(
        args.temperature_q16,
        tokenizer.vocabulary(),
        args.engine.revision(),
    )?;
    let engine = args.engine.engine()?;
    let mut task = greedy_task(engine.model(), &tokenizer, &prompt, args.max_tokens)?;
    task.sampling =
        Sampling { temperature_q16: args.temperature_q16, seed: args.seed, ..task.sampling };
    task.salt = args.salt.unwrap_or(Salt::NONE);
    if args.ignore_eos {
        task.stop.clear();
    } else if !args.raw && preferences.constraint.is_none() {
        task.stop = tokenizer.chat_stop_tokens();
    }
    let input = [prompt, steering].concat();
    anyhow::ensure!(
        input.len() <= MAX_TOKENS,
        "the prompt and the steering come to {} tokens, and {MAX_TOKENS} fit; shorten the prompt",
        input.len()
    );
    task.steering_len = input.len() as u32 - task.prompt_len;
    task.prompt_root = tokens_root(&input);
    let mut run = Run::new(engine.model(), task, input)?;
    if args.warm_up {
        let mut rehearsal = Run::new(engine.model(), run.task().clone(), run.input())?;
        next_token(&engine, &mut rehearsal, &mut Spent::default());
    }

    let (mut spent, mut decoder) = (Spent::default(), Decoder::default());
    while !run.is_finished() {
        let token = next_token(&engine, &mut run, &mut spent);
        if run.task().stop.contains(&token) && tokenizer.stop_tokens().contains(&token) {
            continue;
        }
        if output.stream(&decoder.push(&tokenizer, token)?).is_err() {
            // The reader has gone, as `head` does when it has enough.
            return Ok(());
        }
    }
    let root = timed(&mut spent.commit, || engine.commit(&run)).root;

    let total = spent.prefill + spent.decode + spent.commit;
    let report = Report {
        text: tokenizer.decode(tokenizer.without_end(run.output()))?,
        tokens: run.output().to_vec(),
        prompt_tokens: run.prompt().len(),
        root: root.to_string(),
        prefill_tok_s: per_second(run.prompt().len(), spent.prefill),
        decode_tok_s: per_second(run.output().len() - 1, spent.decode),
        commit_share: spent.commit.div_duration_f64(total),
    };
    if output.stream(&(decoder.finish() + "\n\n")).is_err() {
        return Ok(());
    }
    output.print(&report)
}

fn salt(text: &str) -> Result<Salt, &'static str> {
    hex::FromHex::from_hex(text).map(Salt).map_err(|_| "expected 32 hexadecimal digits")
}

fn next_token(engine: &Engine, run: &mut Run, spent: &mut Spent) -> Token {
    let index = run.output().len();
    timed(if index == 0 { &mut spent.prefill } else { &mut spent.decode }, || {
        while run.output().len() == index {
            engine.advance(&mut [run], engine.batch_positions());
        }
    });
    run.output()[index]
}

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *spent += start.elapsed();
    result
}

fn per_second(tokens: usize, time: Duration) -> f64 {
    if tokens == 0 { 0.0 } else { tokens as f64 / time.as_secs_f64() }
}

/// Parsing is correctly rounded and the scaling exact, so every machine gets the same number.
fn temperature(text: &str) -> Result<u32, &'static str> {
    match text.parse::<f64>() {
        Ok(temperature @ 0.0..=100.0) => Ok((temperature * 65_536.0).round() as u32),
        _ => Err("give a number from 0 to 100"),
    }
}

/// What follows the text, which has been streamed already.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "prompt  {} tokens, {:.0} a second", self.prompt_tokens, self.prefill_tok_s)?;
        writeln!(f, "answer  {} tokens, {:.0} a second", self.tokens.len(), self.decode_tok_s)?;
        write!(f, "root    {}, in {:.1}% of the time", self.root, 100.0 * self.commit_share)
    }
}
