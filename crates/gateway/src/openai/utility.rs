//! The routes that buy nothing: counting tokens, and saying whether the gateway can sell.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde_json::{Value, json};
use tollgate_protocol::Lengths;

use super::error::ApiError;
use super::input::prompt_tokens;
use super::request::{self, Endpoint, Request};
use super::{Gateway, auth, read_body};

type Outcome = Result<Json<Value>, ApiError>;

/// vLLM has the first three outside `/v1`, and its clients look for them there.
pub fn routes() -> Router<Arc<Gateway>> {
    Router::new()
        .route("/health", get(health))
        .route("/tokenize", post(tokenize))
        .route("/detokenize", post(detokenize))
        .route("/v1/messages/count_tokens", post(count_tokens))
}

/// It needs no key, so that a load balancer can ask.
async fn health(State(gateway): State<Arc<Gateway>>) -> Outcome {
    if gateway.is_stopping.load(Ordering::SeqCst) {
        return Err(ApiError::stopping());
    }
    gateway.books.health().map_err(|_| crate::buyer::Unrecorded::Unavailable)?;
    if gateway.servers() == 0 {
        return Err(ApiError::unavailable(
            "no_servers",
            "no server of this gateway's models answers",
        ));
    }
    Ok(Json(json!({"status": "ok"})))
}

async fn tokenize(State(gateway): State<Arc<Gateway>>, headers: HeaderMap, body: Body) -> Outcome {
    answer(&gateway, &headers, body, |gateway, body| {
        let mut request = Request::to_tokenize(&gateway.models.first().manifest().name, body)?;
        let model = gateway.models.named(&request.model)?;
        let tokens = prompt_tokens(&request.prompt.clone(), &mut request, &model.tokenizer)?;
        Ok(json!({"count": tokens.len(), "max_model_len": model.manifest().context, "tokens": tokens}))
    })
    .await
}

async fn detokenize(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Outcome {
    answer(&gateway, &headers, body, |gateway, body| {
        let (model, tokens) = request::to_detokenize(body)?;
        let model = model.map_or(Ok(gateway.models.first()), |name| gateway.models.named(&name))?;
        let text = model.tokenizer.spell_out(&tokens);
        Ok(json!({"prompt": text.map_err(|why| ApiError::bad("tokens", "invalid_value", why))?}))
    })
    .await
}

async fn count_tokens(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Outcome {
    answer(&gateway, &headers, body, |gateway, body| {
        let mut request = Request::parse(Endpoint::Messages, body)?;
        let model = gateway.models.named(&request.model)?;
        let prompt = prompt_tokens(&request.prompt.clone(), &mut request, &model.tokenizer)?;
        let steering =
            request.steering(&gateway.steering, model.manifest().vocabulary, model.revision)?;
        let lengths =
            Lengths { prompt: prompt.len() as u32, steering: steering.len() as u32, output: 0 };
        Ok(json!({"input_tokens": lengths.input_tokens()}))
    })
    .await
}

/// Runs `work` on a user's body, within the same limits as a purchase's reading.
async fn answer(
    gateway: &Arc<Gateway>,
    headers: &HeaderMap,
    body: Body,
    work: fn(&Gateway, &[u8]) -> Result<Value, ApiError>,
) -> Outcome {
    let key = auth::api_key(&gateway.api_keys, headers)?;
    let _place = gateway.admit(&key)?;
    let body = read_body(body).await?;
    gateway.read(&key, move |gateway| work(gateway, &body)).await.map(Json)
}
