//! `tollgate quote`: what is at stake on an answer under the default terms, with no cluster at hand.

use std::fmt;
use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use anyhow::ensure;
use serde::Serialize;
use tollgate_model::Shape;
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{Credits, Economics, GameParams, Lengths, Manifest, Refusal, Speed};
use tollgate_rules::{Outlook, Quote, audit_price, least_tariff, seat_bond};
use tollgate_server::role::Prices;

use crate::operator::{USUAL_SHARE, parse_share};
use crate::output::{Output, rough_span};

#[derive(clap::Args)]
pub struct Args {
    /// tiny, micro, smollm2, gemma3, 7b-shape, hf:ORG/NAME, a folder of safetensors, or a GGUF file
    #[arg(long)]
    model: ModelName,
    /// The length of the prompt
    #[arg(long, value_name = "N")]
    prompt_tokens: NonZeroU32,
    /// The length of the output
    #[arg(long, value_name = "N")]
    output_tokens: NonZeroU32,
    /// How many such answers of one server are wrong, and challenged at once
    #[arg(long, value_name = "N", default_value = "1")]
    challenged: NonZeroU64,
    /// How long an answer can be challenged [default: as for `tollgate operator init`]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    challenge_window: Option<Duration>,
    /// The least time given for a move [default: as for `tollgate operator init`]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    response_window: Option<Duration>,
    /// The longest cut-off that a party survives [default: as for `tollgate operator init`]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    allowance: Option<Duration>,
    /// The most that a server's pending answers may take to replay [default: twice the challenge window]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    horizon: Option<Duration>,
    /// The most segments in a dissection
    #[arg(long, value_name = "K", default_value_t = GameParams::default().arity)]
    arity: u8,
    /// The share of answers that are drawn for an audit, from 0 to 1
    #[arg(long, value_name = "X", value_parser = parse_share, default_value = USUAL_SHARE)]
    audit_share: u32,
    /// The server's declared speed, in floors [default: the least at which the judge takes the claims]
    #[arg(long, value_name = "V")]
    speed: Option<NonZeroU32>,
    #[command(flatten)]
    prices: Prices,
}

#[derive(Serialize)]
struct Report {
    price: Credits,
    fee: Credits,
    reserve: Credits,
    bond: Credits,
    collateral: Credits,
    audit: Credits,
    seat_bond: Credits,
    volunteer_bond: Credits,
    speed: u64,
    challenged: u64,
    silent_verdict_s: f64,
    stalling_verdict_s: f64,
    through_standby_verdict_s: f64,
    /// What any number of false volunteers of the server's speed add to `stalling_verdict_s`.
    false_volunteers_add_s: f64,
    /// What they lose for that, with one on each answer.
    false_volunteers_cost: Credits,
    /// With a false volunteer of the floor speed, whose cap is full.
    through_slowest_volunteer_verdict_s: f64,
    /// What a seat that does not answer the call adds to any verdict in which the server times out.
    absent_seat_adds_s: f64,
}

pub fn execute(args: &Args, output: Output) -> anyhow::Result<()> {
    let terms = Economics { audit_share_ppm: args.audit_share, ..Economics::default() };
    let settings = args.settings(terms)?;
    let manifest = manifest(&args.model)?;
    let lengths = Lengths::plain(args.prompt_tokens.get(), args.output_tokens.get());
    ensure!(
        lengths.prompt.saturating_add(lengths.output) <= manifest.context,
        "the prompt and the output must fit the model's context of {} tokens",
        manifest.context
    );
    let challenged = args.challenged.get();
    let speed = args.speed.map(|floors| Speed::new(floors.get().into()));
    let outlook = Outlook::new(&settings, &manifest, lengths, challenged, speed)?;
    let Outlook { speed, silent_ms, stalling_ms, through_standby_ms, .. } = outlook;
    let tariff = args.prices.tariff(terms, &manifest);
    let least = least_tariff(terms, &manifest, speed);
    ensure!(tariff.covers(least), Refusal::Underpriced { least });

    let price = tariff.price(lengths);
    let quote = Quote::new(&settings, terms, &manifest, lengths, speed);
    output.print(&Report {
        price,
        fee: quote.fee,
        reserve: quote.reserve,
        bond: quote.bond,
        collateral: quote.collateral(price),
        audit: audit_price(terms, &manifest, lengths),
        seat_bond: seat_bond(terms, &manifest),
        volunteer_bond: quote.volunteer_bond(),
        speed: speed.floors(),
        challenged,
        silent_verdict_s: silent_ms as f64 / 1e3,
        stalling_verdict_s: stalling_ms as f64 / 1e3,
        through_standby_verdict_s: through_standby_ms as f64 / 1e3,
        false_volunteers_add_s: (through_standby_ms - stalling_ms) as f64 / 1e3,
        false_volunteers_cost: quote.volunteer_bond().times(challenged),
        through_slowest_volunteer_verdict_s: outlook.through_slowest_volunteer_ms as f64 / 1e3,
        absent_seat_adds_s: outlook.absent_seat_adds_ms as f64 / 1e3,
    })
}

impl Args {
    fn settings(&self, terms: Economics) -> Result<GameParams, Refusal> {
        let ms = |given: Option<Duration>, usual| {
            given.map_or(usual, |it| it.as_millis().try_into().unwrap_or(u64::MAX))
        };
        let usual = GameParams::default();
        let challenge_window_ms = ms(self.challenge_window, terms.usual_challenge_window_ms());
        let settings = GameParams {
            arity: self.arity,
            challenge_window_ms,
            response_window_ms: ms(self.response_window, usual.response_window_ms),
            allowance_ms: ms(self.allowance, usual.allowance_ms),
            horizon_ms: ms(self.horizon, GameParams::usual_horizon_ms(challenge_window_ms)),
            ..usual
        };
        settings.check().map(|()| settings)
    }
}

fn manifest(model: &ModelName) -> anyhow::Result<Manifest> {
    Ok(match model {
        // Its weights take minutes to make, and no amount depends on them.
        ModelName::SevenBShape => tollgate_player::outline(&Shape::LLAMA_2_7B, &model.title())?,
        ModelName::EightBShape => tollgate_player::outline(&Shape::LLAMA_3_8B, &model.title())?,
        _ => tollgate_player::manifest(&Catalog::from_env().model(model)?, &model.title()),
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "From a server that has declared a speed of {}:", self.speed)?;
        writeln!(f, "price      {:>14} credits", self.price.0)?;
        for (name, amount, meaning) in [
            ("fee", self.fee, "paid by a challenge, and for each reply that it demands"),
            ("reserve", self.reserve, "set aside by a challenge, for all its fees"),
            ("bond", self.bond, "lost with a game"),
            ("volunteer", self.volunteer_bond, "lost by a watcher that defends a wrong answer"),
            ("collateral", self.collateral, "lost with the answer"),
            (
                "audit",
                self.audit,
                "earned by a pass; the buyer pays if it ordered one, else the server",
            ),
            ("seat bond", self.seat_bond, "lost with an auditor's game, or with a missed audit"),
        ] {
            let prices = amount.0 as f64 / self.price.0 as f64;
            writeln!(f, "{name:10} {:>14} credits, {prices:>7.1} prices: {meaning}", amount.0)?;
        }
        let span = |seconds: f64| rough_span((seconds * 1e3) as u64);
        writeln!(
            f,
            "\nWith {} wrong and challenged, the last verdict comes within",
            self.challenged
        )?;
        writeln!(f, "  {} if the server goes silent,", span(self.silent_verdict_s))?;
        writeln!(f, "  {} if it moves at the last moment, and", span(self.stalling_verdict_s))?;
        writeln!(f, "  {} if it does so through a standby.", span(self.through_standby_verdict_s))?;
        writeln!(
            f,
            "False volunteers add the same {} in its place, and lose {} credits or more.",
            span(self.false_volunteers_add_s),
            self.false_volunteers_cost.0
        )?;
        writeln!(
            f,
            "Slower ones lose more, or their seats. Through the slowest, it comes within {}.",
            span(self.through_slowest_volunteer_verdict_s)
        )?;
        writeln!(
            f,
            "A seat that does not answer the call for volunteers adds up to {}, once.",
            span(self.absent_seat_adds_s)
        )?;
        write!(f, "False challengers can buy more time. The buyer is refunded with the challenge.")
    }
}
