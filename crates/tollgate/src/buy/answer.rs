//! `tollgate answer`: where an answer stands, and the story of each of its games.

use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use serde::Serialize;
use tollgate_client::Client;
use tollgate_evidence::{Legend, SavedStep, precedence, settlement};
use tollgate_model_import::{Catalog, ModelName, Tokenizer};
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AuditStatus, AuditView, By, Credits, GameHistory, GameView,
    LogTime, Manifest, PartyKey, Scope, Side, Status, Token, Verdict,
};

use super::{Place, evidence, look_up};
use crate::output::{Output, harmless, rough_span};
use crate::patience::patiently;

/// An answer may have thousands of games, and nearly all take the same course.
const STORIES: usize = 8;
const PRUNED: &str = "The judge has pruned any games that it had. A mirror's explorer keeps them.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The answer's id, which is the `id` of its completion, or its number
    #[arg(value_name = "ID", value_parser = id_or_number)]
    answer: AnswerRef,
    /// Save the step proof of the first game listed that has one, for `tollgate verify FILE`
    #[arg(long, value_name = "FILE")]
    save_proof: Option<PathBuf>,
    /// The key file of its buyer, its server or an admitted reader, to show its text [default: the local user's]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Where this machine has the model, to show the text [default: found by the name that the judge gives it]
    #[arg(long)]
    model: Option<ModelName>,
}

#[derive(Serialize)]
pub struct Report {
    pub id: AnswerId,
    status: String,
    #[serde(skip)]
    standing: Status,
    user: PartyKey,
    server: PartyKey,
    server_name: Option<String>,
    model: String,
    root: String,
    price: Credits,
    collateral: Credits,
    refunded: bool,
    refunded_by: Option<PartyKey>,
    /// Whether it has passed an audit.
    audited: bool,
    /// None if no audit was ordered or drawn.
    audit: Option<Audit>,
    claimed_at_ms: LogTime,
    window_closes_at_ms: LogTime,
    log_time_ms: LogTime,
    /// Whether anyone may read its tokens.
    public: bool,
    /// Whether the judge has refused them to this key.
    withheld: bool,
    /// None if the tokens are withheld or pruned, or if this machine lacks the tokenizer.
    prompt: Option<String>,
    output: Option<String>,
    /// Why this machine cannot make text of tokens that it has read.
    undecoded: Option<String>,
    pub games: Vec<Game>,
    /// Whether the judge has forgotten any games that it had.
    pruned: bool,
}

#[derive(Serialize)]
struct Audit {
    status: String,
    ordered: bool,
    auditor: Option<PartyKey>,
    price: Credits,
    #[serde(skip)]
    standing: AuditStatus,
}

#[derive(Serialize)]
pub struct Game {
    party: PartyKey,
    side: String,
    /// None in a volunteer's game.
    challenger: Option<PartyKey>,
    moves: u8,
    rounds: u8,
    winner: Option<String>,
    by: Option<String>,
    #[serde(skip)]
    view: GameView,
    /// What was in dispute in each round. Only the first few games have theirs told.
    story: Vec<String>,
    /// The instruction that the judge ran.
    instruction: Option<String>,
    /// Whether the judge has run an instruction, and has refused its proof to this key.
    proof_withheld: bool,
    #[serde(skip)]
    step: Option<SavedStep>,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let reader = args.place.reader(args.key)?;
    let report = args.place.visit_as(reader, async |client| {
        Report::of(client, &args.place, args.answer, args.model).await
    })?;
    if let Some(path) = &args.save_proof {
        anyhow::ensure!(!report.pruned, PRUNED);
        let step = report.games.iter().find_map(|game| game.step.as_ref());
        anyhow::ensure!(
            step.is_some() || !report.games.iter().any(|game| game.proof_withheld),
            "its step proof is private; give the --key of its buyer, or of an admitted reader"
        );
        let step = step.context("no step has been proven in the games on this answer")?;
        evidence::save(path, &step.to_json())?;
    }
    output.print(&report)
}

/// A number may be written as the explorer shows it, such as `#1,024`.
fn id_or_number(text: &str) -> Result<AnswerRef, &'static str> {
    let number =
        |_| text.trim_start_matches('#').replace(',', "").parse().map(AnswerNo).map(AnswerRef::No);
    text.parse()
        .map(AnswerRef::Id)
        .or_else(number)
        .or(Err("give 64 hexadecimal digits, or a number"))
}

/// An answer does not say under which of its model's `editions` it was bought, so the files of any will do.
fn tokenizer_of(
    manifest: &Manifest,
    editions: &[Manifest],
    name: &ModelName,
) -> anyhow::Result<Tokenizer> {
    let tokenizer = Catalog::from_env().tokenizer(name)?;
    let is_its =
        |it: &Manifest| it.root() == manifest.root() && it.tokenizer == Some(tokenizer.digest());
    let is_right = editions.iter().any(is_its) || manifest.former_name().is_some();
    anyhow::ensure!(is_right, "{name} has another tokenizer than this answer's model");
    Ok(tokenizer)
}

/// A prompt's control tokens say whose words are whose, so they are shown.
fn as_written(tokenizer: &Tokenizer, prompt: &[Token]) -> Option<String> {
    let start = tokenizer.start_token();
    tokenizer.spell_out(prompt.strip_prefix(start.as_slice()).unwrap_or(prompt)).ok()
}

impl Report {
    pub async fn of(
        client: &Client,
        place: &Place,
        answer: AnswerRef,
        model: Option<ModelName>,
    ) -> anyhow::Result<Self> {
        let (view, manifest) = look_up(client, answer).await?;
        let id = view.receipt.id;
        let receipt = &view.receipt;
        let reading = client.try_transcripts(Scope::Only(vec![receipt.answer]));
        let page = patiently(client, reading).await?;
        let transcript = page.as_ref().ok().and_then(|page| page.items.first());
        let model = match model {
            Some(model) => model,
            None => place.model(client, &manifest).await?,
        };
        let tokenizer =
            tokenizer_of(&manifest, &patiently(client, client.editions()).await?, &model);
        let undecoded = transcript.and(tokenizer.as_ref().err()).map(|error| format!("{error:#}"));
        let readable = transcript.zip(tokenizer.as_ref().ok());
        let offer =
            patiently(client, client.account(view.server)).await?.and_then(|account| account.offer);

        let refunded = view.is_refunded();
        let mut views = view.games.items;
        views.sort_by_key(precedence);
        let mut games = vec![];
        for game in views {
            let is_told = games.len() < STORIES && game.side == Side::Challenger;
            let story = client.story(receipt.answer, game.party);
            let story = if is_told { patiently(client, story).await? } else { None };
            // The judge tells only of a challenger's latest game.
            let story = story.filter(|story| story.game.serial == game.serial);
            games.push(Game::new(id, &manifest, game, story));
        }
        Ok(Self {
            id,
            status: view.status.to_string(),
            standing: view.status,
            user: view.user,
            server: view.server,
            server_name: offer.map(|offer| offer.name),
            model: manifest.name,
            root: receipt.root.to_string(),
            price: receipt.price,
            collateral: view.collateral,
            refunded,
            refunded_by: view.refunded_by,
            audited: view.audit.is_some_and(|audit| audit.status == AuditStatus::Passed),
            audit: view.audit.map(Audit::from),
            claimed_at_ms: receipt.claimed_at,
            window_closes_at_ms: receipt.window_closes_at,
            log_time_ms: view.now,
            public: view.is_public,
            withheld: page.is_err(),
            prompt: readable
                .and_then(|(it, tokenizer)| as_written(tokenizer, it.task.prompt_in(&it.prompt))),
            output: readable.and_then(|(it, tokenizer)| {
                tokenizer.decode(tokenizer.without_end(&it.output)).ok()
            }),
            undecoded,
            games,
            pruned: view.is_pruned,
        })
    }

    /// Where it stands, and what that means for the money.
    pub fn verdict(&self) -> String {
        let pending = || {
            match self.window_closes_at_ms.since(self.log_time_ms) {
            0 => "Pending: its window has closed, but it waits for a game, its audit or the watchers.".to_owned(),
            left_ms => {
                format!("Pending: it can be challenged for another {}.", rough_span(left_ms))
            }
        }
        };
        let verdict =
            settlement(self.standing, self.price, self.collateral).unwrap_or_else(pending);
        match self.refunded_by {
            Some(by) if by == self.server && self.standing == Status::Final => {
                format!("{verdict} The user has since had the price back from the server.")
            }
            Some(by) => format!("{verdict} The user had the price back from challenger {by:.12}."),
            None => verdict,
        }
    }
}

impl From<AuditView> for Audit {
    fn from(AuditView { status, is_ordered, auditor, price, .. }: AuditView) -> Self {
        Self { status: status.to_string(), ordered: is_ordered, auditor, price, standing: status }
    }
}

impl fmt::Display for Audit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let how = if self.ordered { "Ordered" } else { "Drawn" };
        let auditor = self.auditor.map(|key| format!("{key:.12}")).unwrap_or_default();
        match self.standing {
            AuditStatus::Undrawn => write!(f, "Its draw is about to be made."),
            AuditStatus::Waiting => write!(f, "{how}, and waiting: the model has no auditor."),
            AuditStatus::Owed => write!(f, "{how}. Auditor {auditor} has yet to replay it."),
            AuditStatus::Challenged => write!(f, "{how}. Auditor {auditor} has challenged it."),
            AuditStatus::Passed => write!(f, "{how}. Auditor {auditor} has passed it."),
            AuditStatus::Failed => write!(f, "{how}, and failed."),
            AuditStatus::Unaudited => write!(f, "{how}, but unaudited: no auditor came in time."),
        }
    }
}

impl Game {
    fn new(id: AnswerId, manifest: &Manifest, view: GameView, story: Option<GameHistory>) -> Self {
        let step = story.as_ref().and_then(|story| SavedStep::of(id, manifest, story));
        let proof = story.as_ref().and_then(GameHistory::open_proof);
        let proof_withheld = proof.is_none() && story.as_ref().is_some_and(|it| it.proof.is_some());
        let rounds = story.map(|story| story.rounds).unwrap_or_default();
        let legend = Legend::new(manifest);
        Self {
            party: view.party,
            side: view.side.to_string(),
            challenger: (view.side == Side::Challenger).then_some(view.party),
            moves: view.moves,
            rounds: view.moves / 2,
            winner: view.verdict.map(|verdict| verdict.winner.to_string()),
            by: view.verdict.map(|verdict| verdict.by.to_string()),
            story: rounds.iter().map(|round| legend.describe(round.span.interval)).collect(),
            instruction: proof.map(|proof| tollgate_vm::describe_step(&proof)),
            proof_withheld,
            step,
            view,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = harmless(self.server_name.as_deref().unwrap_or("unlisted"));
        writeln!(
            f,
            "Answer  {}\nServer  {} ({name})\nModel   {}",
            self.id, self.server, self.model
        )?;
        for (label, text) in [("Prompt", &self.prompt), ("Output", &self.output)] {
            if let Some(text) = text {
                writeln!(f, "{label}  {}", harmless(text.trim()).replace('\n', "\n        "))?;
            }
        }
        if let Some(why) = &self.undecoded {
            writeln!(f, "Text    not shown, so name the model with --model: {}", harmless(why))?;
        }
        if self.withheld {
            writeln!(f, "Text    private; give the --key of its buyer, or of an admitted reader")?;
        }
        self.audit.iter().try_for_each(|audit| writeln!(f, "Audit   {audit}"))?;
        self.games.iter().take(STORIES).try_for_each(|game| writeln!(f, "\n{game}"))?;
        if self.games.len() > STORIES {
            writeln!(f, "\nIt has {} more games; --json lists them.", self.games.len() - STORIES)?;
        }
        if self.pruned {
            writeln!(f, "\n{PRUNED}")?;
        }
        write!(f, "\n{}", self.verdict())
    }
}

impl fmt::Display for Game {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let GameView { party, side, is_excused, .. } = self.view;
        let deed = match side {
            Side::Challenger => "Challenged",
            Side::Server => "Defended",
        };
        let heading = if self.story.is_empty() { "" } else { " In dispute, round by round:" };
        writeln!(f, "{deed} by {party:.12}.{heading}")?;
        for (round, interval) in self.story.iter().enumerate() {
            writeln!(f, "{round:>4}  {interval}")?;
        }
        if let Some(instruction) = &self.instruction {
            writeln!(f, "      the judge ran: {instruction}")?;
        }
        if self.proof_withheld {
            writeln!(f, "      the judge ran one instruction, whose proof is private")?;
        }
        write!(f, "{}", ending(side, self.view.verdict, is_excused))
    }
}

fn ending(side: Side, verdict: Option<Verdict>, is_excused: bool) -> String {
    let player = match side {
        Side::Challenger => "challenger",
        Side::Server => "volunteer",
    };
    match verdict.map(|verdict| (verdict.winner, verdict.by)) {
        None if is_excused => "The answer fell before it had to play.".to_owned(),
        None => "The game is in play.".to_owned(),
        Some((_, By::Loss)) => "The sale was undone, so nobody won.".to_owned(),
        Some((winner, By::Timeout)) if winner != side => format!("The {player} ran out of time."),
        Some((winner, _)) if winner == side => format!("The {player} won."),
        Some((winner, _)) => format!("The {winner} won."),
    }
}

#[test]
fn nobody_wins_a_game_on_an_answer_whose_tokens_are_lost() {
    let told = |by| ending(Side::Challenger, Some(Verdict { winner: Side::Challenger, by }), false);
    assert_eq!(told(By::Step), "The challenger won.");
    assert_eq!(told(By::Loss), "The sale was undone, so nobody won.");
}
