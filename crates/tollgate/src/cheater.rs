//! `tollgate cheater`: a server that lies in every answer, to try a cluster against.

use std::fmt::{self, Debug};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tollgate_adversary::{Accomplice, Cheat, Forger, Lie, Misreport, Play, Plot};
use tollgate_client::{Client, Party};
use tollgate_model::Engine;
use tollgate_protocol::{Identity, Refusal, Root};
use tollgate_server::role::{self as server, Conduct, Hooks};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: server::Args,
    /// What is wrong with its answers: first, last, anywhere, weights, input, output or stop
    #[arg(long, default_value = "anywhere", value_parser = lie, overrides_with = "lie")]
    lie: Lie,
    /// How it defends them: prompt, last_moment, silent, garbage or scatter. With volunteer_throw,
    /// volunteer_last_moment and so on, it falls silent and its accomplice plays so in its place. With
    /// seat_never, seat_late or seat_falsely, its accomplice takes a seat and reports so
    #[arg(long, default_value = "prompt", value_parser = play)]
    play: CheaterPlay,
    /// The accomplice's key file. It stakes all its credits, and needs a permit for a seat
    #[arg(long, value_name = "FILE")]
    accomplice_key: Option<PathBuf>,
}

/// How a cheater plays, alone or with help.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum CheaterPlay {
    Alone(Play),
    With(Accomplice),
}

/// As [`play`] reads it.
impl fmt::Display for CheaterPlay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Alone(play) => write!(f, "{play:?}"),
            Self::With(Accomplice::Volunteer(play)) => write!(f, "volunteer_{play:?}"),
            Self::With(Accomplice::Seat(misreport)) => write!(f, "seat_{misreport:?}"),
        }
    }
}

pub fn execute(Args { mut server, lie, play, accomplice_key }: Args) -> anyhow::Result<()> {
    let (play, accomplice) = match play {
        CheaterPlay::Alone(play) => (play, None),
        CheaterPlay::With(accomplice) => {
            let path = accomplice_key.context("this play needs --accomplice-key")?;
            let is_volunteer = matches!(accomplice, Accomplice::Volunteer(_));
            let play = if is_volunteer { Play::Silent } else { Play::Prompt };
            (play, Some((accomplice, tollgate_wire::read_key(&path)?)))
        }
    };
    // A request that names no server should hardly ever come here.
    server.prices.markup = 2;
    server::run(server, Arc::new(Cheater { plot: Plot { lie, play }, accomplice }))
}

/// The lie that `name` stands for on the command line.
pub fn lie(name: &str) -> Result<Lie, &'static str> {
    named(&Lie::ALL, name)
}

/// The play that `name` stands for on the command line.
pub fn play(name: &str) -> Result<CheaterPlay, &'static str> {
    Ok(match name.split_once('_') {
        Some(("volunteer", play)) => {
            CheaterPlay::With(Accomplice::Volunteer(named(&Play::ALL, play)?))
        }
        Some(("seat", way)) => CheaterPlay::With(Accomplice::Seat(named(&Misreport::ALL, way)?)),
        _ => CheaterPlay::Alone(named(&Play::ALL, name)?),
    })
}

struct Cheater {
    plot: Plot,
    accomplice: Option<(Accomplice, Identity)>,
}

impl tollgate_party::Hooks for Cheater {}

impl Hooks for Cheater {
    fn adapt_server(&self, client: &Client, engine: &Engine, honest: Conduct) -> Conduct {
        let Conduct { runner, setup, speeds, .. } = honest;
        let plot = self.plot;
        // Each answer's id is random already, and a fixed seed keeps its lie the same after a restart.
        let cheat = Cheat::new(engine.clone(), 0, move |_, _| Some(plot));
        if let Some((accomplice, identity)) = self.accomplice.clone() {
            let party = client.party(identity);
            let model = setup.manifest.root();
            let running = accomplice.run(party.clone(), cheat.clone(), setup.clone());
            tokio::spawn(async move {
                match enlist(accomplice, &party, model).await {
                    Ok(()) => running.await,
                    Err(refusal) => {
                        tracing::error!(%refusal, "the accomplice cannot take its place")
                    }
                }
            });
        }
        let runner = Arc::new(Forger::new(cheat.clone(), runner, setup.workers.clone()));
        Conduct { runner, setup: cheat.setup(setup), speeds, cheats: true }
    }
}

/// Stakes all of an accomplice's credits, and takes its seat if it is to have one.
async fn enlist(accomplice: Accomplice, party: &Party, model: Root) -> Result<(), Refusal> {
    let account = party.client().account(party.key()).await;
    let issued = account.map(|account| account.funds.total_issued).unwrap_or_default();
    party.stake(issued.max(party.client().genesis().terms.min_stake)).await?;
    if let Accomplice::Seat(_) = accomplice {
        party.seat(model, true).await?;
    }
    Ok(())
}

fn named<T: Copy + Debug>(all: &[T], name: &str) -> Result<T, &'static str> {
    let is_it = |case: &T| format!("{case:?}").eq_ignore_ascii_case(&name.replace('_', ""));
    all.iter().copied().find(is_it).ok_or("see --help for the choices")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_play_comes_through_the_command_line_and_a_saved_plan_unchanged() {
        let accomplices = Play::ALL
            .map(Accomplice::Volunteer)
            .into_iter()
            .chain(Misreport::ALL.map(Accomplice::Seat));
        for case in accomplices.map(CheaterPlay::With).chain(Play::ALL.map(CheaterPlay::Alone)) {
            assert_eq!(play(&case.to_string()), Ok(case));
            assert_eq!(serde_json::from_value(serde_json::json!(case)).ok(), Some(case));
        }
        assert_eq!(serde_json::from_str(r#""last_moment""#).ok(), play("last_moment").ok());
    }
}
