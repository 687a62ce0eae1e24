//! The models that a gateway offers, and how `/v1/models` describes them.

use std::sync::{Arc, OnceLock};

use axum::http::StatusCode;
use futures::future::join_all;
use serde_json::{Value, json};
use tollgate_client::Client;
use tollgate_constraints::Revision;
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{Lengths, Manifest, Tariff};

use super::error::ApiError;
use super::stop::StopRules;
use crate::buyer::Buyer;
use crate::directory::Directory;

/// Clients of OpenRouter look here to learn whether a model takes tools or a schema.
const SUPPORTED_PARAMETERS: &str = "frequency_penalty logit_bias logprobs max_tokens min_p \
    presence_penalty repetition_penalty response_format seed stop structured_outputs temperature \
    tool_choice tools top_k top_logprobs top_p";

/// One model that a gateway is to offer.
pub struct ModelConfig {
    /// As the judge has it. Requests choose it by its name.
    pub manifest: Manifest,
    /// The one that the manifest names.
    pub tokenizer: Tokenizer,
    /// The most that the gateway pays for its tokens. By default that follows the judge's terms.
    pub ceiling: Option<Tariff>,
}

/// One model on offer. Each has its own servers, and its own queue for them.
pub struct Model {
    pub buyer: Buyer,
    pub tokenizer: Arc<Tokenizer>,
    pub stop_rules: StopRules,
    pub revision: Revision,
    pub directory: Directory,
}

/// A gateway's models, in the order in which they were given.
pub struct Models {
    opened: Vec<Arc<Model>>,
    /// Models are only ever added, so requests read them with no lock.
    later: OnceLock<Box<Self>>,
}

impl Models {
    /// `buyer` may be any model's. `seed` must be secret.
    pub async fn open(
        client: &Client,
        buyer: &Buyer,
        configs: Vec<ModelConfig>,
        seed: [u8; 32],
    ) -> Self {
        let open = async |ModelConfig { manifest, tokenizer, ceiling }| {
            let seed = blake3::keyed_hash(&seed, manifest.name.as_bytes()).into();
            let revision = tollgate_party::startup::revision(&manifest);
            let tokenizer = Arc::new(tokenizer);
            let buyer = buyer.for_model(manifest).with_tokenizer(tokenizer.clone());
            let directory = Directory::open(client.clone(), buyer.clone(), ceiling, seed).await;
            let stop_rules = StopRules::new(tokenizer.clone());
            Arc::new(Model { buyer, tokenizer, stop_rules, revision, directory })
        };
        Self { opened: join_all(configs.into_iter().map(open)).await, later: OnceLock::new() }
    }

    pub fn append(&self, more: Self) {
        if let Err(more) = self.later.set(Box::new(more)) {
            self.later.wait().append(*more);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Model>> {
        let all = std::iter::successors(Some(self), |it| it.later.get().map(Box::as_ref));
        all.flat_map(|it| &it.opened)
    }

    /// The model of a request that need not name one.
    pub fn first(&self) -> &Arc<Model> {
        &self.opened[0]
    }

    pub fn named(&self, name: &str) -> Result<&Arc<Model>, ApiError> {
        self.iter().find(|model| model.manifest().name == name).ok_or_else(|| {
            let names = Vec::from_iter(self.iter().map(|model| &*model.manifest().name));
            let message = format!("this gateway offers only `{}`", names.join("`, `"));
            let error = ApiError::bad("model", "model_not_found", message);
            ApiError { status: StatusCode::NOT_FOUND, ..error }
        })
    }
}

impl Model {
    pub fn manifest(&self) -> &Manifest {
        self.buyer.manifest()
    }

    /// OpenAI's fields, Anthropic's, vLLM's and OpenRouter's. A price is the least that a server asks for a token.
    pub fn describe(&self) -> Value {
        let Manifest { name, context, .. } = self.manifest();
        let price = |prompt, output| {
            let servers = self.directory.route(None, Lengths::plain(prompt, output)).ok()?;
            Some(servers.lowest_price()?.0.to_string())
        };
        let cached_price = self.directory.lowest_cached_price().map(|it| it.to_string());
        json!({
            "id": name,
            "object": "model",
            "created": 0,
            "owned_by": "tollgate",
            "type": "model",
            "display_name": name,
            "created_at": "1970-01-01T00:00:00Z",
            "name": name,
            "root": self.manifest().root().to_string(),
            "context_length": context,
            "max_model_len": context,
            "architecture": {"modality": "text->text", "input_modalities": ["text"], "output_modalities": ["text"]},
            "pricing": {"prompt": price(1, 0), "completion": price(0, 1), "input_cache_read": cached_price, "request": "0", "unit": "credits"},
            "top_provider": {"context_length": context, "max_completion_tokens": context - 1, "is_moderated": false},
            "supported_parameters": Vec::from_iter(SUPPORTED_PARAMETERS.split(' ')),
            "servers": self.directory.answering(),
            "auditors": self.directory.auditors(),
        })
    }
}
