//! `tollgate verify`: replay an answer on this machine, and challenge it if it is wrong.

use std::cell::Cell;
use std::fmt;
use std::io::{IsTerminal, stdin};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_model::{Engine, Replay};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{AnswerId, AnswerRef, By, Status, Transcript};
use tollgate_wire::Founding;

use super::challenge::challenge;
use super::{Place, deviation, evidence, look_up};
use crate::link;
use crate::output::Output;
use crate::patience::patiently;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// An answer's id, which is the `id` of its completion, a saved proof, response or step proof, or a
    /// mirror's evidence against the judge
    #[arg(value_name = "ID|FILE")]
    subject: PathBuf,
    /// Where this machine has the model [default: found by the name that the judge gives it, or the local market's]
    #[arg(long)]
    model: Option<ModelName>,
    // Overturns a wrong answer with no question asked; there is no gain to measure. It is off by
    // default, since a challenge puts up a bond. Turn it on in a script, or to take up a game that
    // was left. No journal entry covers the default; journal/bugs/bugs.md has the game that was left.
    /// If it is wrong, challenge it without asking, and play the game to its end. It also takes up
    /// a game that was left. The command then succeeds if the answer is right or has been overturned
    #[arg(long)]
    challenge: bool,
    /// The key file of its buyer or of an admitted reader, who must put up a bond to challenge [default: the local user's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    id: AnswerId,
    right: bool,
    claimed_root: String,
    root: String,
    /// None if the tokens are right, even if the state behind them is not.
    first_wrong_token: Option<usize>,
    challenged: bool,
    can_be_challenged: bool,
    status: String,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let Some(id) = args.subject.to_str().and_then(|subject| subject.parse().ok()) else {
        ensure!(!args.challenge, "--challenge takes an answer's id, and not a file");
        if deviation::is_evidence(&args.subject) {
            return output.print(&deviation::check(&args.subject, &args.place)?);
        }
        return output.print(&evidence::check(&args.subject, &args.place, args.model)?);
    };
    let challenger = args.place.reader(args.key.clone())?;
    let has_agreed = Cell::new(args.challenge);
    // A restored judge may give this answer's number to another, or still have its game open.
    let command = async |client: &Client| {
        tokio::select! {
            biased;
            () = client.keep_to_epoch() => Ok(None),
            report = verify(client, id, &args, &has_agreed, output) => report.map(Some),
        }
    };
    loop {
        match args.place.visit_as(challenger.clone(), command)? {
            Some(report) => {
                output.print(&report)?;
                // To overturn a wrong answer is what --challenge asks for.
                let is_overturned = report.status == Status::Overturned(By::Step).to_string();
                ensure!(report.right || args.challenge && is_overturned, "the answer is wrong");
                return Ok(());
            }
            None => tollgate_service::say(
                "The judge has begun a new epoch. Looking the answer up again.",
            ),
        }
    }
}

async fn verify(
    client: &Client,
    id: AnswerId,
    args: &Args,
    has_agreed: &Cell<bool>,
    output: Output,
) -> anyhow::Result<Report> {
    let (view, manifest) = look_up(client, AnswerRef::Id(id)).await?;
    ensure!(
        manifest.former_name().is_none(),
        "the answer is {}, and only the release that sold it can run {}",
        view.status,
        manifest.name
    );
    let transcript =
        patiently(client, client.agreed_transcript(view.receipt.answer, None)).await??;
    let transcript =
        transcript.context("it was settled so long ago that the judge has dropped its tokens")?;
    let name = match args.model.clone() {
        Some(name) => name,
        None => args.place.model(client, &manifest).await?,
    };
    let name = crate::party::name_among(&name, [&manifest]);
    let model = Arc::new(Catalog::from_env().model(&name)?);
    ensure!(
        model.root() == view.model,
        "{name} is not this answer's model; name that with --model"
    );

    let Transcript { task, prompt, output: claimed, .. } = &transcript;
    let cores = std::thread::available_parallelism()?.get();
    let engine = Engine::single_threaded(model).with_shared_cores(cores);
    let mut replay = Replay::new(&engine, task, prompt, claimed)?;
    let (root, true_output) = (replay.root(), replay.output());
    let agreed =
        claimed.iter().zip(true_output).take_while(|(claimed, right)| claimed == right).count();
    let right = root == transcript.root;
    let mut report = Report {
        id,
        right,
        claimed_root: transcript.root.to_string(),
        root: root.to_string(),
        first_wrong_token: (claimed != true_output).then_some(agreed),
        challenged: false,
        can_be_challenged: view.status == Status::Pending && view.now < transcript.window_closes_at,
        status: view.status.to_string(),
    };
    // A game that was left in play may have outlasted the window.
    let is_wanted = has_agreed.get() && view.status == Status::Pending;
    if !right && (is_wanted || report.can_be_challenged && output == Output::Text && agrees()?) {
        has_agreed.set(true);
        let challenger = client.party(args.place.identity(args.key.clone())?);
        // By other settings the judge would refuse its moves. One replica's word only raises the doubt.
        if patiently(client, client.overview()).await?.settings != client.genesis().settings {
            let directory = link::directory(&Founding::cluster_path(&args.place.dir), None)?;
            patiently(client, link::check_settings(&directory)).await.unwrap_or(Ok(()))?;
        }
        let status = challenge(&challenger, engine, manifest, &transcript).await?;
        (report.challenged, report.can_be_challenged, report.status) =
            (true, false, status.to_string());
    }
    Ok(report)
}

fn agrees() -> anyhow::Result<bool> {
    let mut reply = String::new();
    if stdin().is_terminal() {
        tollgate_service::flush_stderr();
        eprint!("This answer is wrong. Stake a bond and challenge it? [y/N] ");
        stdin().read_line(&mut reply)?;
    }
    Ok(matches!(reply.trim(), "y" | "Y" | "yes"))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Claimed   {}\nReplayed  {}\n", self.claimed_root, self.root)?;
        match (self.right, self.first_wrong_token) {
            (true, _) => write!(f, "Right: this machine reaches the same state, bit for bit.")?,
            (false, Some(token)) => {
                write!(f, "Wrong: the model's output differs from token {token} on.")?
            }
            (false, None) => {
                write!(f, "Wrong: the tokens are the model's, but the state behind them is not.")?
            }
        }
        write!(f, " The answer is {}{}.", if self.challenged { "now " } else { "" }, self.status)?;
        if !self.right && self.can_be_challenged {
            write!(f, " Add --challenge to overturn it.")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::Instant;

    use super::*;
    use crate::far_judge::FarJudge;

    /// That judge has pruned its transcripts, so the command ends once two replicas have said so.
    async fn error_at(trip: Duration) -> String {
        let (place, subject) = (Place { dir: PathBuf::new() }, PathBuf::new());
        let args = Args { place, subject, model: None, challenge: true, key: None };
        let client = FarJudge::connect(trip);
        let report = verify(
            &client,
            tollgate_protocol::AnswerId([0; 32]),
            &args,
            &Cell::new(true),
            Output::Text,
        )
        .await;
        report.err().unwrap().to_string()
    }

    #[tokio::test(start_paused = true)]
    async fn a_buyer_on_a_slow_link_gets_two_replicas_word_of_an_answer_and_its_transcript() {
        for trip in [1700, 2500, 4000].map(Duration::from_millis) {
            let error = error_at(trip).await;
            assert!(error.contains("has dropped its tokens"), "at {trip:?}: {error}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_judge_that_is_out_of_reach_is_given_up_as_soon_as_by_any_command() {
        let began = Instant::now();
        assert!(error_at(Duration::from_secs(3600)).await.contains("does not answer"));
        assert_eq!(began.elapsed().as_secs(), 15);
    }
}
