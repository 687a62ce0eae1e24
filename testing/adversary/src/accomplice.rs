//! A cheater's helpers that do not challenge.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_client::Party;
use tollgate_player_runtime::{PlayerRuntime, Setup};

use crate::volunteer::FalseVolunteer;
use crate::{Cheat, Misreport, Play};

/// What one further dishonest party does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Accomplice {
    /// It volunteers for every late server, without checking the answer.
    ///
    /// | Play | Once it is called, it |
    /// |---|---|
    /// | `Prompt` | defends the server's own run, right or wrong |
    /// | `Throw`, `Scatter`, `Vary` | makes fingerprints up, and so loses a step as soon as it can |
    /// | `LastMoment` | does the same, each move as late as the judge allows |
    /// | `Silent`, `Garbage` | makes no move that counts |
    Volunteer(Play),
    /// It reports in this way on a seat that has been taken for it. It does its audits honestly, or it
    /// would soon lose the seat for that.
    Seat(Misreport),
}

impl Accomplice {
    /// Plays its part as the bonded `party`, with the means of an `honest` watcher. It never returns.
    pub async fn run(self, party: Party, cheat: Arc<Cheat>, honest: Setup) {
        let model = honest.manifest.root();
        let setup = match self {
            Self::Volunteer(play) => FalseVolunteer::setup(cheat, play, party.key(), honest),
            Self::Seat(_) => Setup { lot: None, ..honest },
        };
        let _player_runtime = PlayerRuntime::prosecute(party.client(), vec![party.clone()], setup);
        match self {
            Self::Volunteer(_) => std::future::pending().await,
            Self::Seat(misreport) => misreport.run(party, model).await,
        }
    }
}
