//! The market as a whole.

use axum::Json;
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::Instant;
use tollgate_protocol::{AnswerNo, Counts};

use super::{Failure, Reply, State};
use crate::Explorer;
use crate::monitor::Lists;

/// Read from memory alone, so it stays live whatever else browsers ask for.
pub async fn totals(explorer: State) -> Json<Value> {
    let (monitor, now) = (&explorer.monitor, Instant::now());
    let sample = |&(at, counts): &(Instant, Counts)| {
        let Counts { claimed, paid, overturned, games, open_games, .. } = counts;
        [(now - at).as_millis() as u64, claimed, paid, overturned, games, open_games]
    };
    let samples: Vec<_> = monitor.samples.lock().iter().map(sample).collect();
    let standings = explorer.client.standings().into_iter();
    let replicas: Vec<_> = standings.map(|it| format!("{it:?}").to_lowercase()).collect();
    Json(json!({
        "sample_fields": ["age_ms", "claimed", "final", "overturned", "games", "open_games"],
        "samples": samples,
        "replicas": replicas,
        "log_time_ms": explorer.client.now(),
        "challenge_window_ms": explorer.client.genesis().settings.challenge_window_ms,
        "has_playground": explorer.config.gateway.is_some(),
    }))
}

pub async fn latest(explorer: State) -> Reply {
    let Lists { claimed, overturned } = explorer.monitor.lists();
    let rows = |answers: Vec<_>| try_join_all(answers.into_iter().map(|no| row(&explorer, no)));
    let (claimed, overturned) = futures::try_join!(rows(claimed), rows(overturned))?;
    Ok(Json(json!({"claimed": claimed, "overturned": overturned})))
}

async fn row(explorer: &Explorer, answer: AnswerNo) -> Result<Value, Failure> {
    match &*explorer.records.listed(answer).await? {
        Some(view) => Ok(explorer.summary(view).await),
        None => Err(Failure::missing("The judge has lost an answer that it acknowledged.")),
    }
}
