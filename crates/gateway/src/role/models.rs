//! Which of the models that the flags name the gateway can offer, at its start and later.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_model_import::{Catalog, ModelName, Tokenizer};
use tollgate_party::startup::{RETRY, excuse_after_restore, name_in_market};
use tollgate_protocol::{Credits, Economics, Manifest, Speed, Tariff};
use tollgate_service::Probes;

use super::Args;
use crate::openai::{Gateway, ModelConfig};

/// How long a model that is registered but cannot be offered rests. Each try reads its tokenizer.
const MISMATCH_PAUSE: Duration = Duration::from_secs(15);

/// The models that wait for the operator to register them again.
type Awaited = FuturesUnordered<BoxFuture<'static, ModelConfig>>;

/// The tokenizer of each of the `wanted`. It fails at once if no registration could make one readable.
pub async fn tokenizers(
    client: &Client,
    wanted: &[WantedModel],
) -> anyhow::Result<Vec<anyhow::Result<Tokenizer>>> {
    let mut tokenizers = Vec::new();
    for wanted in wanted {
        tokenizers.push(match wanted.tokenizer(client).await {
            // Only the operator's record says which files a mere title means, and that may have been undone.
            Err(error) if !wanted.name.is_only_a_title() => return Err(error),
            tokenizer => tokenizer,
        });
    }
    Ok(tokenizers)
}

/// The models that can be offered, once there is one, and the rest.
pub async fn first(
    client: &Client,
    wanted: Vec<WantedModel>,
    tokenizers: Vec<anyhow::Result<Tokenizer>>,
    probes: &Probes,
) -> anyhow::Result<(Vec<ModelConfig>, Awaited)> {
    let registered = client.editions().await;
    let terms = client.overview().await.terms;
    let mut models = Vec::new();
    let mut awaited = Awaited::new();
    for (wanted, tokenizer) in wanted.into_iter().zip(tokenizers) {
        match wanted.find(&registered, terms, tokenizer) {
            Ok(model) => models.push(model),
            Err(mismatch) => {
                excuse_after_restore(client, mismatch).await?;
                let client = client.clone();
                awaited.push(async move { wanted.once_registered(&client).await }.boxed());
            }
        }
    }
    if models.is_empty() {
        probes.ready_when(|| Err("ask the operator to register its models again".to_owned()));
        models.extend(awaited.next().await);
    }
    Ok((models, awaited))
}

/// Has `gateway` offer each of the `awaited` as soon as it can.
pub async fn offer_rest(gateway: Arc<Gateway>, mut awaited: Awaited) {
    while let Some(model) = awaited.next().await {
        tracing::info!(model = model.manifest.name, "offering one more model");
        gateway.offer(model, tollgate_wire::random()).await;
    }
}

/// What the flags say of one model.
pub struct WantedModel {
    name: ModelName,
    title: String,
    max_price: Option<u64>,
}

impl WantedModel {
    pub fn all(Args { model, name, max_price, .. }: &Args) -> anyhow::Result<Vec<Self>> {
        ensure!(
            [0, model.len()].contains(&name.len()),
            "give one --name for each --model, or none"
        );
        ensure!(
            [0, 1, model.len()].contains(&max_price.len()),
            "give one --max-price for all the models, or one for each --model"
        );
        let mut all: Vec<Self> = Vec::new();
        for (index, model) in model.iter().enumerate() {
            let title = name.get(index).cloned().unwrap_or_else(|| model.title());
            let is_new = all.iter().all(|other| other.title != title);
            ensure!(is_new, "two models are called {title}; give each --model its --name");
            all.push(Self {
                name: model.clone(),
                title,
                max_price: max_price.get(index).or(max_price.first()).copied(),
            });
        }
        Ok(all)
    }

    async fn tokenizer(&self, client: &Client) -> anyhow::Result<Tokenizer> {
        let name = name_in_market(client, &self.name, &self.title).await;
        Ok(tokio::task::spawn_blocking(move || Catalog::from_env().tokenizer(&name)).await??)
    }

    /// Waits until the operator has registered it so that it can be offered.
    async fn once_registered(&self, client: &Client) -> ModelConfig {
        loop {
            sleep(RETRY).await;
            let registered = client.editions().await;
            if registered.iter().all(|manifest| manifest.name != self.title) {
                continue;
            }
            let (overview, tokenizer) = tokio::join!(client.overview(), self.tokenizer(client));
            match self.find(&registered, overview.terms, tokenizer) {
                Ok(model) => return model,
                Err(why) => tracing::warn!("cannot offer {} yet: {why:#}", self.title),
            }
            sleep(MISMATCH_PAUSE).await;
        }
    }

    /// A gateway has no weights and so no root. The name says which model to buy, and that model's
    /// manifest says which tokenizer is its own.
    fn find(
        &self,
        registered: &[Manifest],
        terms: Economics,
        tokenizer: anyhow::Result<Tokenizer>,
    ) -> anyhow::Result<ModelConfig> {
        let tokenizer = tokenizer?;
        let title = &self.title;
        let manifest = registered.iter().find(|manifest| manifest.name == *title).cloned();
        let manifest = manifest.with_context(|| format!("ask the operator to register {title}"))?;
        ensure!(
            manifest.tokenizer == Some(tokenizer.digest()),
            "the judge's {title} has another tokenizer or chat template; \
             use the file that the operator registered"
        );
        Ok(ModelConfig { ceiling: ceiling(self.max_price, terms, &manifest)?, manifest, tokenizer })
    }
}

/// The most that the gateway pays, if `--max-price` says.
fn ceiling(
    max_price: Option<u64>,
    terms: Economics,
    manifest: &Manifest,
) -> anyhow::Result<Option<Tariff>> {
    let least = tollgate_rules::least_tariff(terms, manifest, Speed::new(u64::MAX));
    let needed = least.prompt_token.max(least.output_token);
    ensure!(
        max_price.is_none_or(|price| Credits(price) >= needed),
        "no server of {} can meet --max-price: the judge lists none that asks under {needed} for a token",
        manifest.name
    );
    Ok(max_price.map(Credits).map(|most| Tariff { prompt_token: most, output_token: most }))
}
