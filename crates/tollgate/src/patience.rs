//! A client never gives up on the judge, but a command must.

use std::time::Duration;

use anyhow::Context;
use tokio::time::Instant;
use tollgate_client::Client;

/// Several elections.
const PATIENCE: Duration = Duration::from_secs(15);

/// The judge's reply, or else an error that says where to look.
pub async fn patiently<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    within(PATIENCE, request).await
}

/// Waits for a new client's first connection, and says how long to wait for two replicas' word. That may
/// need a second connection between two reads, which on a slow link takes as long as the first did.
pub async fn patience_for_two(client: &Client) -> anyhow::Result<Duration> {
    let began = Instant::now();
    patiently(client.ready()).await?;
    Ok(PATIENCE + 2 * began.elapsed())
}

/// Like [`patiently`], with another `patience`.
pub async fn within<T>(patience: Duration, request: impl Future<Output = T>) -> anyhow::Result<T> {
    let reply = tokio::time::timeout(patience, request).await.ok();
    reply.context("the judge does not answer; `tollgate operator status` shows its replicas, and whether they run this release")
}
