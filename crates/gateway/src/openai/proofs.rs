//! `GET /v1/answers/ID/proof`, publishing an answer, and fetching the proofs that the books are to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_DISPOSITION, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_evidence::{SavedProof, Texts};
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{AnswerId, AnswerRef, AnswerView, Identity, Refusal, Token};

use super::account::{self, in_time};
use super::error::ApiError;
use super::payer::spender;
use super::{Gateway, auth};
use crate::api_keys::ApiKey;
use crate::books::keyless;
use crate::books::proofs::{self, Due, KeptProof};

/// How many requests for published proofs are served at once. They need no API key, and each may read the judge.
pub const STRANGERS: usize = 8;
const TAKEN_AT_ONCE: usize = 256;
const FETCHED_AT_ONCE: usize = 32;
const POLL: Duration = Duration::from_secs(1);
/// How long a stop waits for proofs.
const LAST_ROUNDS: Duration = Duration::from_secs(10);

/// The texts of a proof whose model has this `tokenizer`.
pub fn proof_texts(tokenizer: &Tokenizer, prompt: &[Token], output: &[Token]) -> Texts {
    Texts {
        prompt: tokenizer.spell_out(prompt).ok(),
        output: tokenizer.decode(tokenizer.without_end(output)).ok(),
    }
}

pub async fn serve(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers);
    let private = || key.as_ref().err().cloned().unwrap_or_else(account::unknown);
    let id = id.parse().map_err(|_| private())?;
    let own = match &key {
        Ok(key) => for_buyer(&gateway, key, id).await?,
        Err(_) => None,
    };
    let file = match own {
        Some(file) => file,
        None => for_anyone(&gateway, id).await?.ok_or_else(private)?,
    };
    let disposition = format!("attachment; filename=\"proof-{:.16}.json\"", id.to_string());
    Ok(([(CONTENT_TYPE, "application/json")], [(CONTENT_DISPOSITION, disposition)], file)
        .into_response())
}

/// None unless `key` has bought the answer.
async fn for_buyer(
    gateway: &Gateway,
    key: &ApiKey,
    id: AnswerId,
) -> Result<Option<String>, ApiError> {
    let _place = gateway.admit(key)?;
    let kept = gateway.books.read(move |db| proofs::find(db, id)).await?;
    let file = match kept {
        Some(KeptProof { buyer, file: Some(file), .. }) if buyer == spender(key) => file,
        _ if gateway.purchase_log.buyer(id).await?.as_ref() != Some(&key.name) => return Ok(None),
        _ => {
            let view = look_up(gateway, id).await?.filter(|it| it.user == key.user.key());
            let Some(view) = view else { return Ok(None) };
            fetch(gateway, view, Some(&key.user)).await?.ok_or_else(dropped)?
        }
    };
    // The proof shows the answer, which from now on goes to no other call.
    gateway.books.write(move |db| keyless::note_fetch(db, id.0)).await?;
    Ok(Some(file))
}

/// None unless the answer has been published.
async fn for_anyone(gateway: &Gateway, id: AnswerId) -> Result<Option<String>, ApiError> {
    let crowded = |_| ApiError::unavailable("overloaded", "too many want proofs; try again");
    let _place = gateway.strangers.try_acquire().map_err(crowded)?;
    let kept = gateway.books.read(move |db| proofs::find(db, id)).await?;
    if let Some(KeptProof { is_public: true, file: Some(file), .. }) = kept {
        return Ok(Some(file));
    }
    let Some(view) = look_up(gateway, id).await?.filter(|it| it.is_public) else { return Ok(None) };
    fetch(gateway, view, None).await?.ok_or_else(dropped).map(Some)
}

fn dropped() -> ApiError {
    let message = "the judge no longer keeps this answer's tokens, and this gateway has no proof of it; \
        save proofs sooner, or start the gateway with --keep-proofs";
    ApiError::new(StatusCode::GONE, "answer_pruned", message)
}

async fn look_up(gateway: &Gateway, id: AnswerId) -> Result<Option<AnswerView>, ApiError> {
    in_time(gateway.client.agreed_answer(AnswerRef::Id(id))).await
}

/// The proof that the books have of this very claim. After restores of the judge they may have others.
async fn kept_file(gateway: &Gateway, view: &AnswerView) -> Result<Option<String>, ApiError> {
    let (receipt, server) = (view.receipt.clone(), view.server);
    let files = gateway.books.read(move |db| proofs::files(db, receipt.id)).await?;
    if files.is_empty() {
        return Ok(None);
    }
    let is_of_claim = move |file: &String| {
        serde_json::from_str::<SavedProof>(file).is_ok_and(|it| it.is_of(&receipt, server))
    };
    let find = move || files.into_iter().find(is_of_claim);
    tokio::task::spawn_blocking(find).await.map_err(|_| ApiError::stopping())
}

/// An answer's proof, from the books or of what the judge has. None if that has dropped the tokens.
async fn fetch(
    gateway: &Gateway,
    view: AnswerView,
    reader: Option<&Identity>,
) -> Result<Option<String>, ApiError> {
    if let Some(file) = kept_file(gateway, &view).await? {
        return Ok(Some(file));
    }
    let client = &gateway.client;
    let transcript = client.agreed_transcript(view.receipt.answer, reader);
    let signed = client.certify(&view.receipt, view.server);
    let (transcript, signed) = in_time(async { tokio::join!(transcript, signed) }).await?;
    let Ok(Some(transcript)) = transcript else { return Ok(None) };
    let unsigned = || ApiError::unavailable("no_judge", "the judge has not signed; try again");
    // A restore may have given the answer's number to another meanwhile.
    let signed = signed.filter(|it| it.body.id == transcript.id).ok_or_else(unsigned)?;
    let model = account::model_of(gateway, view.model).await?.cloned().ok_or_else(|| {
        let message = "this gateway does not offer the answer's model; ask one that does";
        ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message)
    })?;
    let write = move || {
        let prompt = transcript.task.prompt_in(&transcript.prompt);
        let texts = proof_texts(&model.tokenizer, prompt, &transcript.output);
        serde_json::to_string(&SavedProof::new(transcript, signed, texts)).ok()
    };
    tokio::task::spawn_blocking(write).await.map_err(|_| ApiError::stopping())
}

/// Whether the gateway can make proofs for each model's name. A round of fetching has it locked.
#[derive(Default)]
pub struct Collector(Mutex<BTreeMap<String, bool>>);

/// Fetches each proof that the books want and this gateway can make, for as long as it lives.
pub async fn collect(gateway: Weak<Gateway>) {
    while let Some(gateway) = gateway.upgrade() {
        fetch_due(&gateway).await;
        drop(gateway);
        sleep(POLL).await;
    }
}

/// Fetches the last proofs of a gateway that stops. The judge may have dropped their tokens by its next start.
pub async fn collect_rest(gateway: &Gateway) {
    if timeout(LAST_ROUNDS, fetch_due(gateway)).await.is_err() {
        tracing::warn!(
            "some proofs are yet to be kept; start a gateway on these books within the judge's retention"
        );
    }
}

/// Fetches the proofs that are due, of the users and the models that this gateway has.
async fn fetch_due(gateway: &Gateway) {
    let mut offered = gateway.collector.0.lock().await;
    let due = gateway.books.read(proofs::due).await.unwrap_or_default();
    if due.is_empty() {
        return;
    }
    for model in BTreeSet::from_iter(due.iter().map(|it| it.model.clone())) {
        if !offered.contains_key(&model)
            && let Ok(is_offered) = offers(gateway, &model).await
        {
            offered.insert(model, is_offered);
        }
    }
    let users = BTreeMap::from_iter(gateway.api_keys.users().into_iter().map(|it| (it.key(), it)));
    let can_make = |it: &Due| users.contains_key(&it.user) && offered.get(&it.model) == Some(&true);
    let own = Vec::from_iter(due.into_iter().filter(can_make).map(|it| (it.id, it.user)));
    for batch in own.chunks(TAKEN_AT_ONCE) {
        let buyers = BTreeMap::from_iter(batch.iter().copied());
        let ids = Vec::from_iter(buyers.keys().copied());
        let taken = gateway.books.write_unflushed(move |db| proofs::take(db, &ids)).await;
        // One that fails is due again when its lease ends.
        let keep = async |id: AnswerId| _ = keep(gateway, id, &users[&buyers[&id]]).await;
        stream::iter(taken.unwrap_or_default()).for_each_concurrent(FETCHED_AT_ONCE, keep).await;
    }
}

/// Lets anyone read an answer's prompt and output. The books then keep its proof for good.
pub async fn publish(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let (key, view) = account::answer_of_key(&gateway, &headers, &id).await?;
    let party = gateway.client.party(key.user.clone());
    let outcome = account::ask(&gateway, &key, party.publish(view.receipt.id)).await?;
    outcome.map_err(|refusal| match refusal {
        Refusal::Pruned => ApiError::new(StatusCode::GONE, "answer_pruned", refusal.to_string()),
        _ => ApiError::unavailable("no_judge", refusal.to_string()),
    })?;
    keep_published(&gateway, key, &view).await?;
    Ok(Json(account::describe(&AnswerView { is_public: true, ..view })))
}

/// Has the proof of an answer that `key` has published kept for good. It is in the books when this succeeds, unless only
/// another gateway has the model.
async fn keep_published(
    gateway: &Gateway,
    key: Arc<ApiKey>,
    view: &AnswerView,
) -> Result<(), ApiError> {
    let _place = gateway.admit(&key)?;
    let id = view.receipt.id;
    let buyer = spender(&key);
    gateway.books.write(move |db| proofs::want(db, id, &buyer, None)).await?;
    match account::model_of(gateway, view.model).await? {
        Some(_) => keep(gateway, id, &key.user).await,
        None => Ok(()),
    }
}

/// Whether the gateway has the model that was bought under this `name`, under any name.
async fn offers(gateway: &Gateway, name: &str) -> Result<bool, ApiError> {
    if gateway.models.named(name).is_ok() {
        return Ok(true);
    }
    match in_time(gateway.client.editions()).await?.iter().find(|it| it.name == name) {
        Some(manifest) => Ok(account::model_of(gateway, manifest.root()).await?.is_some()),
        // Only a try can tell.
        None => Ok(true),
    }
}

async fn keep(gateway: &Gateway, id: AnswerId, user: &Identity) -> Result<(), ApiError> {
    let Some(view) = look_up(gateway, id).await? else { return Ok(()) };
    let claim = (view.receipt.answer, view.server);
    let file = fetch(gateway, view, Some(user)).await?;
    if file.is_none() {
        tracing::warn!(%id, "the judge has dropped an answer's tokens before its proof was kept");
    }
    Ok(gateway.books.write(move |db| proofs::save(db, id, claim, file.as_deref())).await?)
}
