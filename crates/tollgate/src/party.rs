//! How a server and a watcher both start.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tollgate_catalog::{Catalog, ModelName};
use tollgate_client::Client;
use tollgate_model::Model;
use tollgate_protocol::Manifest;

/// How long a party that is too slow, or short of credits, waits before it looks again.
pub const RETRY: Duration = Duration::from_secs(2);

/// The model called `name`, and the judge's manifest of it.
pub async fn load(client: &Client, name: ModelName) -> anyhow::Result<(Arc<Model>, Manifest)> {
    // It can take minutes, and must not keep a request to stop waiting.
    let model = tokio::task::spawn_blocking(move || Catalog::from_env().model(&name)).await??;
    let root = model.root();
    let manifest = client.models().await.into_iter().find(|manifest| manifest.root() == root);
    let manifest = manifest.with_context(|| {
        format!("model {root} is unknown to the judge; ask the operator to register it")
    })?;
    Ok((Arc::new(model), manifest))
}
