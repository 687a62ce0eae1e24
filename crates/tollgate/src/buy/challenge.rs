//! One game, played by a person at the command line.
//!
//! The judge alone knows how far it has got, so a command that was cut short can be run again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tollgate_advocate::{Advocate, Setup, check_fitness};
use tollgate_client::Party;
use tollgate_model::Engine;
use tollgate_player::Honest;
use tollgate_protocol::{
    Act, AnswerNo, AnswerRef, Credits, Duty, Funds, Manifest, Refusal, Scope, Status, Transcript,
    Turn,
};
use tollgate_rules::Quote;

use super::stake::withdrawable;
use crate::output::rough_span;
use crate::patience::patiently;

const POLL: Duration = Duration::from_millis(200);

const MAY_BE_OPEN: &str = "the game may be open, and a challenger who stays away loses its bond; \
    run this again with --challenge as soon as the judge is back";
const STILL_STAKED: &str = "no game is open, but credits may be staked; see `tollgate unstake`";

/// Challenges a wrong answer, unless `party` has done so, and says where it stands after the game.
pub async fn challenge(
    party: &Party,
    engine: Engine,
    manifest: Manifest,
    transcript: &Transcript,
) -> anyhow::Result<Status> {
    let (client, answer) = (party.client(), transcript.answer);
    let (before, terms) = (funds(party).await?, patiently(client.overview()).await?.terms);
    if duty(party, answer).await?.is_none() {
        check_fitness(engine.model(), &manifest)?;
        engine.self_test()?;
        let server = patiently(client.account(transcript.server)).await?;
        let speed = server.map(|server| server.speed).unwrap_or_default();
        let settings = &client.genesis().settings;
        let quote = Quote::new(settings, terms, &manifest, transcript.lengths(), speed);
        let at_risk = quote.bond + quote.reserve;
        // Fees come out of the stake, and must not leave it under the least that is bonded.
        let short = (terms.min_stake + at_risk).max(before.stake) - before.stake;
        let staked = patiently(party.stake(before.total_staked + short)).await;
        staked.context(STILL_STAKED)?.context("cannot stake the bond")?;
        eprintln!("Playing, with {at_risk} credits at risk. Stopping now could forfeit them.");
        match patiently(party.act(Act::challenge(answer))).await.context(MAY_BE_OPEN)? {
            Ok(_) | Err(Refusal::Repeated | Refusal::Settled(_)) => {}
            Err(refusal) => {
                take_back(party, before, terms.min_stake).await?;
                return Err(refusal).context("the judge refused the challenge");
            }
        }
    }
    // It asks the judge which games are open, and plays them until it is dropped.
    let setup = Setup::new(manifest, Arc::new(Honest(engine)));
    let _advocate = Advocate::prosecute(client, vec![party.clone()], setup);
    follow(party, answer).await.context(MAY_BE_OPEN)?;
    take_back(party, before, terms.min_stake).await?;
    let view = patiently(client.answer(AnswerRef::No(answer))).await?;
    Ok(view.context("the judge has lost the answer")?.status)
}

/// Tells how the game goes, until it ends.
///
/// Whoever started it may have walked away, and would forfeit if a short outage ended the command.
/// So it holds on for as long as a challenger may be cut off.
async fn follow(party: &Party, answer: AnswerNo) -> anyhow::Result<()> {
    let allowance = rough_span(party.client().genesis().settings.allowance_ms);
    eprintln!("A server that falls silent loses, but only after {allowance} or more.");
    let (mut heard_at, mut told) = (Instant::now(), String::new());
    loop {
        let news = match duty(party, answer).await {
            Ok(None) => return Ok(()),
            Ok(Some(Duty { round, turn, .. })) => {
                heard_at = Instant::now();
                let mover = if turn == Turn::Wait { "the server" } else { "this machine" };
                format!("Round {round}: {mover} is to move.")
            }
            Err(silence) if heard_at.elapsed() > *allowance => return Err(silence),
            Err(silence) => format!("Waiting for up to {allowance}: {silence}."),
        };
        if news != told {
            eprintln!("{news}");
            told = news;
        }
        tokio::time::sleep(POLL).await;
    }
}

/// Winnings land in the stake. They come out with what was put in, and leave it as it was `before`.
async fn take_back(party: &Party, before: Funds, min_stake: Credits) -> anyhow::Result<()> {
    let now = funds(party).await.context(STILL_STAKED)?;
    let surplus = (now.stake.max(before.stake) - before.stake).min(withdrawable(now, min_stake));
    let unstaked = patiently(party.unstake(now.total_unstaked + surplus)).await;
    unstaked.context(STILL_STAKED)?.context(STILL_STAKED)
}

/// None unless the party has a game open on `answer`.
async fn duty(party: &Party, answer: AnswerNo) -> anyhow::Result<Option<Duty>> {
    let duties = patiently(party.client().duties(party.key(), Scope::Only(vec![answer]))).await?;
    Ok(duties.into_iter().find(|duty| duty.turn != Turn::Dissect))
}

async fn funds(party: &Party) -> anyhow::Result<Funds> {
    let account = patiently(party.client().account(party.key())).await?;
    Ok(account.map(|account| account.funds).unwrap_or_default())
}
