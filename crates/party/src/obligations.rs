//! Not walking away from what a server or a watcher can still lose.
//!
//! A process plays on one model. The judge, and not the party's disk, which may be empty, says on
//! which models its key has answers pending or games open.

use std::fmt::Display;
use std::time::Duration;

use tollgate_client::Client;
use tollgate_protocol::{LogTime, Manifest, Obligation, PartyKey, Root, Side};
use tollgate_service::Stop;

use crate::rough_span;

/// How long a process that is stopping waits to hear what it leaves behind.
const PARTING_TIMEOUT: Duration = Duration::from_secs(2);
/// It gets a round trip more for each of its reads.
const PARTING_TRIPS: u32 = 3;

/// What one key must stay online for, on one side of the game.
#[derive(Clone)]
pub struct Obligations {
    /// Its way to the judge.
    pub client: Client,
    /// The party's key.
    pub key: PartyKey,
    /// The side that it plays in games.
    pub side: Side,
}

/// A start that would leave obligations on another model with nobody to meet them.
#[derive(Debug, thiserror::Error)]
#[error("refusing to start with {model}: this key has {left}, which it could lose. {advice}")]
pub struct WouldAbandon {
    model: String,
    left: String,
    advice: &'static str,
}

impl Obligations {
    /// Refuses a start with `model` if anything is open on another.
    ///
    /// A key that has something open on two models could then run neither. So a process that
    /// `is_winding_down` what is open on its own model is only warned.
    pub async fn check(&self, model: &Manifest, is_winding_down: bool) -> Result<(), WouldAbandon> {
        let is_own = |obligation: &Obligation| obligation.model == model.root();
        let (own, others): (Vec<_>, Vec<_>) = self.read().await.into_iter().partition(is_own);
        if others.is_empty() {
            return Ok(());
        }
        let left = self.describe(&others).await;
        if is_winding_down && !own.is_empty() {
            tracing::warn!("this key also has {left}; run another process for that model");
            return Ok(());
        }
        let advice = match self.side {
            Side::Server => {
                "Run that model with --retire until they are settled, and meanwhile sell this one \
                 under another key"
            }
            Side::Challenger => {
                "Run that model with --share 0 --no-seat until they are over, and meanwhile watch \
                 this one under another key"
            }
        };
        Err(WouldAbandon { model: model.name.clone(), left, advice })
    }

    /// Whether anything is open. It takes one read, where the words for it take three.
    pub async fn is_any_open(&self) -> bool {
        !self.read().await.is_empty()
    }

    /// All that is open, in words, unless nothing is.
    pub async fn open(&self) -> Option<String> {
        match &self.read().await[..] {
            [] => None,
            open => Some(self.describe(open).await),
        }
    }

    /// Waits for `stop`, and then warns of whatever is open.
    pub async fn warn_at(&self, stop: Stop) {
        stop.await;
        self.warn().await;
    }

    /// Warns of whatever is open, for a process that is stopping.
    pub async fn warn(&self) {
        let settings = self.client.genesis().settings;
        let [whole, half] =
            [settings.allowance_ms, settings.standby_allowance_ms()].map(rough_span);
        match self.side {
            Side::Server => self.warn_of(whole).await,
            Side::Challenger => {
                self.warn_of(format!("{half} if it has volunteered, and otherwise {whole}")).await;
            }
        }
    }

    /// The same for the standby of the server whose obligations these are.
    pub async fn warn_standby(&self) {
        self.warn_of(rough_span(self.client.genesis().settings.standby_allowance_ms())).await;
    }

    async fn warn_of(&self, allowance: impl Display) {
        let left = match self.client.within(PARTING_TIMEOUT, PARTING_TRIPS, self.open()).await {
            Some(None) => return,
            Some(Some(open)) => open,
            None => "no word from the judge of what is at risk".to_owned(),
        };
        tracing::warn!(
            "stopping with {left}; start again soon: the allowance is at most {allowance}"
        );
    }

    async fn read(&self) -> Vec<Obligation> {
        let account = self.client.account(self.key).await;
        let all = account.into_iter().flat_map(|account| account.obligations);
        all.filter(|obligation| count(obligation, self.side) > 0).collect()
    }

    async fn describe(&self, obligations: &[Obligation]) -> String {
        let models = self.client.models().await;
        let now = self.client.overview().await.now;
        let name = |root: Root| {
            let manifest = models.iter().find(|manifest| manifest.root() == root);
            manifest.map_or("", |manifest| &manifest.name)
        };
        let each = obligations.iter().map(|it| describe(it, self.side, name(it.model), now));
        Vec::from_iter(each).join(" and ")
    }
}

fn count(obligation: &Obligation, side: Side) -> u64 {
    match side {
        Side::Server => obligation.answers,
        Side::Challenger => obligation.games,
    }
}

fn describe(obligation: &Obligation, side: Side, name: &str, now: LogTime) -> String {
    let count = count(obligation, side);
    let plural = if count == 1 { "" } else { "s" };
    let model = format!("{name} (model {:.16})", obligation.model);
    match (side, obligation.last_window_closes_at.since(now)) {
        (Side::Challenger, _) => format!("{count} open game{plural} on {model}"),
        (Side::Server, 0) => format!(
            "{count} answer{plural} on {model}, waiting for a game, an audit or the watchers"
        ),
        (Side::Server, ms) => format!(
            "{count} pending answer{plural} on {model}, open to challenge for another {}, and for \
             longer if an audit is open or the watchers are late",
            rough_span(ms)
        ),
    }
}
