//! A client never gives up on the judge, but a command must.

use std::time::Duration;

use anyhow::Context;

/// Several elections.
const PATIENCE: Duration = Duration::from_secs(15);

/// The judge's reply, or else an error that says where to look.
pub async fn patiently<T>(request: impl Future<Output = T>) -> anyhow::Result<T> {
    let reply = tokio::time::timeout(PATIENCE, request).await.ok();
    reply.context("the judge does not answer; `tollgate operator status` shows its replicas, and whether they run this release")
}
