//! The command line: every role and every tool is a subcommand, each in a module of its own.
//!
//! It is a library so that `tollgate-lab` can offer the same commands beside its [`Rigs`].

mod books;
mod buy;
mod cheater;
mod demo;
mod duel;
mod engine;
mod explorer;
#[cfg(test)]
#[path = "../../party/src/far_judge.rs"]
mod far_judge;
mod judge;
mod key;
mod lab;
mod market;
mod mirror;
mod operator;
pub mod output;
mod perplexity;
mod quote;
mod run;
mod settings;
mod steering;
mod up;
mod upgrade;

use std::io::Write;
use std::process::ExitCode;
use std::sync::Arc;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tollgate_allocator as _;

use tollgate_party::{NoHooks, device, link, patience, raise, startup as party};
use tollgate_server::{role as server, standby};
use tollgate_watcher::role as watcher;

pub use crate::lab::Forwarded;
use crate::output::Output;

/// The commands that test Tollgate itself.
pub trait Rigs: Subcommand {
    /// Runs the command.
    fn execute(self, output: Output) -> anyhow::Result<()>;

    /// Whether the command reports a panic itself. Otherwise a panic ends the process.
    fn catches_panics(&self) -> bool {
        false
    }
}

/// Buy model answers from servers that nobody trusts.
#[derive(Parser)]
#[command(version)]
struct Cli<R: Rigs> {
    /// Print one JSON object on stdout in place of text
    #[arg(long, global = true)]
    json: bool,

    #[command(subcommand)]
    command: Command<R>,
}

#[derive(Subcommand)]
enum Command<R: Rigs> {
    /// Start a market here, and watch an honest answer stand and a wrong one fall
    Demo(demo::Args),
    /// Run a whole market on this machine
    Up(up::Args),
    /// List the models, their offers and prices, and the terms
    Market(market::Args),
    /// Buy an answer from a local market
    Ask(buy::ask::Args),
    /// Show where an answer stands, and the story of each of its games
    Answer(buy::answer::Args),
    /// Let anyone read the prompt and the output of an answer that you have bought, for good
    Publish(buy::publish::Args),
    /// Replay an answer and offer to challenge it, or check a receipt, a step proof or a mirror's evidence offline
    Verify(buy::verify::Args),
    /// Work out what an answer costs, what is at stake on it, and how long its verdict can take
    Quote(quote::Args),
    /// Show a party's credits, or the sum of several parties'
    Balance(buy::balance::Args),
    /// Move credits from a party's balance to its stake
    Stake(buy::stake::Args),
    /// Move stake that is not at risk back to a party's balance
    Unstake(buy::stake::Args),
    /// Move credits from a party's balance to another's
    Transfer(buy::withdraw::TransferArgs),
    /// Burn credits from a party's balance, for the operator to pay them out
    Redeem(buy::withdraw::RedeemArgs),
    /// Make or show a party's key
    #[command(subcommand)]
    Key(key::Command),
    /// Serve the OpenAI API on behalf of some users
    Gateway(tollgate_gateway::role::Args),
    /// Back up or restore a gateway's books
    #[command(subcommand)]
    Books(books::Command),
    /// Sell answers, and defend them
    Server(server::Args),
    /// Defend the answers of servers that are late or lost
    Standby(standby::Args),
    /// Check answers by running them again, and challenge the wrong ones
    Watcher(watcher::Args),
    /// Check the judge by running its log, keep its history, and relay its feed
    Mirror(mirror::Args),
    /// Serve web pages that show the market, its answers and their games
    Explorer(explorer::Args),
    /// Run one replica of the judge
    Judge(judge::Args),
    /// Found a cluster of five judge replicas, and look after it
    Operator(operator::Args),
    /// Carry a stopped market, replica or mirror over from an earlier release
    Upgrade(upgrade::Args),
    /// Answer a prompt on this machine, and print the root that a server would claim
    Run(run::Args),
    /// Play one whole game between a liar and an honest party, and tell it round by round
    Duel(duel::Args),
    /// Measure how well a model predicts a text
    Perplexity(perplexity::Args),
    /// Sell wrong answers, to try a cluster against
    Cheater(cheater::Args),
    #[command(flatten)]
    Rigs(R),
    /// Print a script with which a shell completes these commands
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

impl<R: Rigs> Cli<R> {
    fn with_settings() -> clap::Command {
        settings::extend(Self::command())
    }

    /// Exits, with usage, if the flags are wrong.
    fn read() -> anyhow::Result<Self> {
        let command = Self::with_settings();
        let argv = settings::complete(&command, std::env::args_os().collect())?;
        Ok(Self::from_arg_matches(&settings::parse(command, argv))?)
    }
}

fn print_completions<R: Rigs>(shell: clap_complete::Shell) -> anyhow::Result<()> {
    let mut script = vec![];
    clap_complete::generate(shell, &mut Cli::<R>::with_settings(), "tollgate", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

impl<R: Rigs> Command<R> {
    fn execute(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::execute(args, output),
            Self::Up(args) => up::execute(args, output),
            Self::Ask(args) => buy::ask::execute(args, output),
            Self::Answer(args) => buy::answer::execute(args, output),
            Self::Publish(args) => buy::publish::execute(args, output),
            Self::Verify(args) => buy::verify::execute(args, output),
            Self::Quote(args) => quote::execute(&args, output),
            Self::Balance(args) => buy::balance::execute(args, output),
            Self::Stake(args) => buy::stake::stake(&args, output),
            Self::Unstake(args) => buy::stake::unstake(&args, output),
            Self::Transfer(args) => buy::withdraw::transfer(args, output),
            Self::Redeem(args) => buy::withdraw::redeem(args, output),
            Self::Market(args) => market::execute(&args, output),
            Self::Key(command) => key::execute(command, output),
            Self::Gateway(args) => tollgate_gateway::role::run(args),
            Self::Books(command) => books::execute(command, output),
            Self::Server(args) => server::run(args, Arc::new(NoHooks)),
            Self::Standby(args) => standby::run(args, Arc::new(NoHooks)),
            Self::Watcher(args) => watcher::run(args, Arc::new(NoHooks)),
            Self::Mirror(args) => mirror::execute(args),
            Self::Explorer(args) => explorer::execute(args),
            Self::Judge(args) => judge::execute(args),
            Self::Operator(args) => operator::execute(args, output),
            Self::Upgrade(args) => upgrade::execute(args, output),
            Self::Run(args) => run::execute(args, output),
            Self::Duel(args) => duel::execute(args, output),
            Self::Perplexity(args) => perplexity::execute(args, output),
            Self::Cheater(args) => cheater::execute(args),
            Self::Rigs(rigs) => rigs.execute(output),
            Self::Completions { shell } => print_completions::<R>(shell),
        }
    }
}

/// Runs the command that this process was started with.
pub fn main<R: Rigs>() -> ExitCode {
    if let Some(status) = tollgate_model_import::isolate_templates() {
        return status;
    }
    tollgate_devnet::follow_supervisor();
    let execute = |cli: Cli<R>| {
        if !matches!(&cli.command, Command::Rigs(rigs) if rigs.catches_panics()) {
            tollgate_service::abort_on_panic();
        }
        cli.command.execute(if cli.json { Output::Json } else { Output::Text })
    };
    let status = match Cli::read().and_then(execute) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_error(&error);
            ExitCode::FAILURE
        }
    };
    tollgate_service::flush_stderr();
    status
}

#[test]
fn no_two_flags_of_a_command_clash() {
    Cli::<Forwarded>::with_settings().debug_assert();
}
