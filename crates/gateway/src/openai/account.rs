//! What became of a user's answers and credits, as the judge has it.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use serde_json::{Value, json};
use tollgate_protocol::{AnswerRef, AnswerView, AuditStatus, Funds, Root, Transcript, encode};

use super::error::ApiError;
use super::models::Model;
use super::payer::spender;
use super::{Gateway, auth};
use crate::api_keys::ApiKey;
use crate::books::keyless;

/// Long enough for an election.
const JUDGE_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn answer(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let view = own_answer(&gateway, &key, &id).await?;
    // Customers share a user, and are strangers to each other.
    if key.issue.is_some()
        && gateway.purchase_log.buyer(view.receipt.id).await?.as_ref() != Some(&key.name)
    {
        return Err(unknown());
    }
    Ok(Json(describe(&view)))
}

pub fn describe(view: &AnswerView) -> Value {
    json!({
        "id": view.receipt.id,
        "object": "answer",
        "status": view.status.to_string(),
        "refunded": view.is_refunded(),
        "audited": view.audit.is_some_and(|audit| audit.status == AuditStatus::Passed),
        "audit": view.audit.map(|audit| audit.status.to_string()),
        "price": view.receipt.price,
        "public": view.is_public,
    })
}

/// The prompt and the output that was paid for, from the judge.
pub async fn content(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let (key, view) = answer_of_key(&gateway, &headers, &id).await?;
    let reading = gateway.client.bought_transcript(view.receipt.answer, &key.user);
    let transcript = ask(&gateway, &key, reading).await?;
    let gone = || {
        ApiError::new(
            StatusCode::GONE,
            "answer_pruned",
            "the judge no longer keeps this answer's tokens",
        )
    };
    let Transcript { task, prompt, output, .. } = transcript.ok_or_else(gone)?;
    let model = model_of(&gateway, view.model).await?;
    let text = |tokens| model.and_then(|model| model.tokenizer.decode(tokens).ok());
    Ok(Json(json!({
        "id": view.receipt.id,
        "object": "answer.content",
        "status": view.status.to_string(),
        "prompt": text(task.prompt_in(&prompt)),
        "text": model.and_then(|model| text(model.tokenizer.without_end(&output))),
        "tokens": output,
        // What an explorer needs in order to run the order again.
        "transcript": hex::encode(encode(&(&task, &prompt, &output))),
    })))
}

/// The gateway's model with this `root`, or the one that has taken over that model's name and tokenizer.
pub async fn model_of(gateway: &Gateway, root: Root) -> Result<Option<&Arc<Model>>, ApiError> {
    if let Some(model) = gateway.models.iter().find(|model| model.manifest().root() == root) {
        return Ok(Some(model));
    }
    let registered = in_time(gateway.client.models()).await?;
    let manifest = registered.iter().find(|it| it.root() == root);
    Ok(manifest.and_then(|it| gateway.models.named(it.former_name()?).ok()))
}

/// An answer that the request's API key has bought, and that key. Keys of other names may share its user,
/// and the judge cannot tell them apart. The answer is about to be read, so from now on it goes to no other call.
pub async fn answer_of_key(
    gateway: &Gateway,
    headers: &HeaderMap,
    id: &str,
) -> Result<(Arc<ApiKey>, AnswerView), ApiError> {
    let key = auth::api_key(&gateway.api_keys, headers)?;
    let view = own_answer(gateway, &key, id).await?;
    // Ids are public, so an answer with no known owner is nobody's.
    let owner = gateway.purchase_log.buyer(view.receipt.id).await?;
    let is_its_own = owner.is_some_and(|owner| owner == key.name);
    if !is_its_own {
        return Err(unknown());
    }
    let id = view.receipt.id;
    gateway.books.write(move |db| keyless::note_fetch(db, id.0)).await?;
    Ok((key, view))
}

pub fn unknown() -> ApiError {
    let message = "this API key has bought no such answer; use the `id` of a completion";
    ApiError::new(StatusCode::NOT_FOUND, "answer_not_found", message)
}

async fn own_answer(gateway: &Gateway, key: &ApiKey, id: &str) -> Result<AnswerView, ApiError> {
    let id = id.parse().map_err(|_| unknown())?;
    let view = ask(gateway, key, gateway.client.agreed_answer(AnswerRef::Id(id))).await?;
    view.filter(|view| view.user == key.user.key()).ok_or_else(unknown)
}

pub async fn credits(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let user = key.user.key();
    if !key.is_unlimited() {
        let _place = gateway.admit(&key)?;
        let spent = gateway.purchase_log.spent(spender(&key)).await?;
        let left = key.limit.map(|limit| limit - spent.min(limit));
        return Ok(Json(json!({"object": "credits", "balance": left, "escrowed": null})));
    }
    let account = ask(&gateway, &key, gateway.client.account(user)).await?;
    let Funds { balance, escrowed, .. } = account.map(|it| it.funds).unwrap_or_default();
    Ok(Json(json!({"object": "credits", "balance": balance, "escrowed": escrowed})))
}

pub async fn ask<T>(
    gateway: &Gateway,
    key: &ApiKey,
    query: impl Future<Output = T>,
) -> Result<T, ApiError> {
    let _place = gateway.admit(key)?;
    in_time(query).await
}

/// The judge's reply to `query`, or a 503.
pub async fn in_time<T>(query: impl Future<Output = T>) -> Result<T, ApiError> {
    let away = |_| ApiError::unavailable("no_judge", "the judge cannot be reached; try again");
    tokio::time::timeout(JUDGE_TIMEOUT, query).await.map_err(away)
}
