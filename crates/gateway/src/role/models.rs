//! Which of the models that the flags name the gateway can offer, at its start and later.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_model_import::{Catalog, ModelName, Tokenizer};
use tollgate_party::startup::{RETRY, name_in_market};
use tollgate_protocol::{Credits, Economics, Manifest, Speed, Tariff};

use super::Args;
use crate::openai::ModelConfig;

/// How long a model that is registered but cannot be offered rests. Each try reads its tokenizer.
const MISMATCH_PAUSE: Duration = Duration::from_secs(15);

/// What the flags say of one model.
pub struct WantedModel {
    pub name: ModelName,
    pub title: String,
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

    pub async fn tokenizer(&self, client: &Client) -> anyhow::Result<Tokenizer> {
        let name = name_in_market(client, &self.name, &self.title).await;
        Ok(tokio::task::spawn_blocking(move || Catalog::from_env().tokenizer(&name)).await??)
    }

    /// Waits until the operator has registered it so that it can be offered.
    pub async fn once_registered(&self, client: &Client) -> ModelConfig {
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
    pub fn find(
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
