//! `tollgate demo`: buy an honest answer and a wrong one, and watch what becomes of each.

use std::fmt::{self, Display};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_devnet::{Ports, Role};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{AnswerId, AnswerRef, Status};

use crate::buy::Place;
use crate::buy::answer::Report;
use crate::buy::ask::{Answer, Question};
use crate::output::Output;
use crate::up::{DEFAULT_PORT, Local, Plan, Welcome, Wishes};

const QUESTION: &str = "What is the capital of France, and what is it known for?";
const CHALLENGE_WINDOW: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// tiny, smollm2, gemma3, hf:ORG/NAME, a folder of safetensors, or a GGUF file [default: smollm2, if it can be fetched]
    #[arg(long)]
    model: Option<ModelName>,
}

#[derive(Serialize)]
struct Summary<'a> {
    honest: Report,
    cheater: Report,
    #[serde(flatten)]
    welcome: Welcome<'a>,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let (place, wishes) = (&args.place, wishes(&args)?);
    tokio::runtime::Runtime::new()?.block_on(async {
        say(output, "Starting five judge replicas, a mirror, an honest server, a cheater, a watcher, a gateway and an explorer.");
        let local = Local::start(&place.dir, Ports::preferably_at(DEFAULT_PORT)?, &wishes).await?;
        local.write_roster()?;
        let tour = Tour { local: &local, place, output };
        let (honest, cheater) = (tour.buy(Role::Server)?, tour.buy(Role::Cheater)?);
        if honest.text == cheater.text {
            say(output, "\nThe cheater's run was wrong, but has changed no word this time.");
        }
        let (cheater, honest) = (tour.fall(cheater.id).await?, tour.stand(honest.id).await?);

        let stop = tollgate_service::stop_signal()?;
        let welcome = Welcome { roster: &local.roster, dir: &place.dir };
        output.print(&Summary { honest, cheater, welcome })?;
        local.watch(stop).await;
        Ok(())
    })
}

/// The scenes of the demo, on a market that is up.
struct Tour<'a> {
    local: &'a Local,
    place: &'a Place,
    output: Output,
}

impl Tour<'_> {
    fn buy(&self, from: Role) -> anyhow::Result<Answer> {
        say(self.output, format!("\n== Asking {}: {QUESTION}\n", from.name(0)));
        let (prompt, server) = (QUESTION.to_owned(), Some(from.name(0)));
        let question =
            Question { prompt, server, max_tokens: 48, temperature: 0.0, seed: None, audit: false };
        let answer = question.ask(&self.local.roster, self.output)?;
        say(self.output, &answer);
        Ok(answer)
    }

    async fn fall(&self, id: AnswerId) -> anyhow::Result<Report> {
        say(self.output, "\n== The watcher replays both, and disputes the cheater's.\n");
        ensure!(
            settled(&self.local.client, id).await? != Status::Final,
            "the watcher missed the cheat; see the logs in {}",
            self.place.dir.display()
        );
        let report = Report::of(&self.local.client, self.place, AnswerRef::Id(id), None).await?;
        if let Some(game) = report.games.first() {
            say(self.output, game);
        }
        say(self.output, report.verdict());
        say(self.output, format!("See it drawn: {}/answers/{id}", self.local.roster.explorer));
        Ok(report)
    }

    async fn stand(&self, id: AnswerId) -> anyhow::Result<Report> {
        say(
            self.output,
            "\n== Nobody disputes the honest answer. Waiting for its window to close.\n",
        );
        settled(&self.local.client, id).await?;
        let report = Report::of(&self.local.client, self.place, AnswerRef::Id(id), None).await?;
        say(self.output, report.verdict());
        Ok(report)
    }
}

/// The market stays up even if nobody reads on.
fn say(output: Output, line: impl Display) {
    let _ = output.stream(&format!("{line}\n"));
}

/// A cluster that is there already keeps its model and its windows.
fn wishes(args: &Args) -> anyhow::Result<Wishes> {
    let old = Plan::read(&args.place.dir)?;
    let at_least_one = |count: fn(&Plan) -> u8| Some(old.as_ref().map_or(1, count).max(1));
    Ok(Wishes {
        model: args.model.clone().or_else(|| old.is_none().then(best_model)),
        servers: at_least_one(|plan| plan.servers),
        cheaters: at_least_one(|plan| plan.cheaters),
        watchers: at_least_one(|plan| plan.watchers),
        challenge_window: old.is_none().then_some(CHALLENGE_WINDOW),
        ..Wishes::default()
    })
}

fn best_model() -> ModelName {
    let Err(error) = Catalog::from_env().model(&ModelName::Smollm2) else {
        return ModelName::Smollm2;
    };
    eprintln!("smollm2 cannot be had ({:#}).", anyhow::Error::from(error));
    eprintln!("Using tiny instead: its answers are gibberish, but are checked just the same.");
    ModelName::Tiny
}

async fn settled(client: &Client, id: AnswerId) -> anyhow::Result<Status> {
    loop {
        let answer = client.answer(AnswerRef::Id(id)).await;
        match answer.context("the judge has lost the answer")?.status {
            Status::Pending => tokio::time::sleep(Duration::from_millis(100)).await,
            status => return Ok(status),
        }
    }
}

impl Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\n{}", self.welcome)
    }
}
