//! `/v1/keys`, by which a managing key makes, lists and revokes keys for its customers; and holding those to their terms.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_protocol::Credits;

use super::error::ApiError;
use super::request::Fields;
use super::{Gateway, auth, read_body};
use crate::api_keys::{self, ApiKey};
use crate::books::customers::{self, Customer, Terms};
use crate::books::{self, Spender, Sql, rates, unix_s};

/// The end of the year 9999.
const LATEST_EXPIRY_S: i64 = 253_402_300_799;

const PAGE: u32 = 100;
const MAX_TERMS_BYTES: usize = 4096;

/// Counts a request for an answer against its key's rate.
pub async fn count_request(gateway: &Gateway, key: &ApiKey) -> Result<(), ApiError> {
    let Some(most) = key.issue.as_ref().and_then(|it| it.1.requests_per_minute) else {
        return Ok(());
    };
    let name = key.name.clone();
    let counting = gateway.books.write_unflushed(move |db| rates::count_request(db, &name, most));
    let Some(wait_s) = counting.await? else { return Ok(()) };
    let error = ApiError::rate_limited(format!("this API key may make {most} requests a minute"));
    Err(ApiError { retry_after: Some(Duration::from_secs(wait_s.unsigned_abs())), ..error })
}

pub fn check_model(key: &ApiKey, model: &str) -> Result<(), ApiError> {
    if key.may_use(model) {
        return Ok(());
    }
    let message = "this API key may not use that model; /v1/models lists those that it may";
    Err(ApiError {
        status: StatusCode::FORBIDDEN,
        ..ApiError::bad("model", "model_not_allowed", message)
    })
}

/// The request's key, and what the books know it by as a manager.
fn manager(gateway: &Gateway, headers: &HeaderMap) -> Result<(Arc<ApiKey>, Spender), ApiError> {
    let key = auth::api_key(&gateway.api_keys, headers)?;
    let message =
        "only a key in the gateway's API keys file that has `\"manages\": true` can manage keys";
    let refusal = || ApiError::new(StatusCode::FORBIDDEN, "not_a_manager", message);
    let manager =
        Spender { user: key.user.key(), key_name: key.manager.clone().ok_or_else(refusal)? };
    Ok((key, manager))
}

pub async fn create(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<Value>, ApiError> {
    let (key, manager) = manager(&gateway, &headers)?;
    let _place = gateway.admit(&key)?;
    let terms = read_terms(&gateway, &read_body(body).await?)?;
    let secret = api_keys::customer_secret(&manager.key_name, tollgate_wire::random());
    let hash = api_keys::hash(&secret);
    // The time comes first, so that keys are listed as they were made.
    let id = format!("key_{:09x}{}", unix_s(), hex::encode(tollgate_wire::random::<8>()));
    let add = move |db: &dyn Sql| {
        customers::add(db, hash, &id, &manager, &terms)?;
        describe_one(db, &manager, &id)
    };
    let mut made = gateway.books.write(add).await?.ok_or_else(unknown)?;
    made["key"] = secret.into();
    Ok(Json(made))
}

fn read_terms(gateway: &Gateway, body: &[u8]) -> Result<Terms, ApiError> {
    let object =
        (body.len() <= MAX_TERMS_BYTES).then(|| serde_json::from_slice(body).ok()).flatten();
    let unread = || ApiError::bad("body", "invalid_json", "the body must be JSON of at most 4 KiB");
    let mut fields = Fields::of("", object.ok_or_else(unread)?)?;
    let terms = Terms {
        name: fields.take("name", "a string")?,
        limit: fields.take("limit", "a whole number of credits")?,
        limit_reset: fields.take("limit_reset", "daily, weekly or monthly")?,
        expires_at: fields.take("expires_at", "a time in seconds since 1970")?,
        requests_per_minute: fields.take("requests_per_minute", "a whole number")?,
        models: fields.take("models", "a list of models' names")?,
    };
    let is_offered = |name: &String| gateway.models.named(name).is_ok();
    for (name, is_wrong, expected) in [
        (
            "limit_reset",
            terms.limit_reset.is_some() && terms.limit.is_none(),
            "left out if there is no `limit`",
        ),
        ("expires_at", terms.expires_at.is_some_and(|it| it <= unix_s()), "in the future"),
        (
            "expires_at",
            terms.expires_at > Some(LATEST_EXPIRY_S),
            "in seconds, and not milliseconds",
        ),
        ("requests_per_minute", terms.requests_per_minute == Some(0), "at least 1"),
        ("models", !terms.models.iter().flatten().all(is_offered), "among those of /v1/models"),
    ] {
        if is_wrong {
            return Err(fields.invalid(name, expected));
        }
    }
    fields.finish_exactly().map(|()| terms)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    #[serde(default)]
    after: String,
}

pub async fn list(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    page: Result<Query<Page>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let (key, manager) = manager(&gateway, &headers)?;
    let _place = gateway.admit(&key)?;
    let Query(Page { after }) =
        page.map_err(|it| ApiError::bad("query", "invalid_value", it.body_text()))?;
    let after = as_id(after)?;
    let list = move |db: &dyn Sql| {
        let listed = customers::list(db, &manager, &after, PAGE + 2)?;
        listed.iter().filter(|it| it.key_name != after).map(|it| describe(db, it)).collect()
    };
    let mut data: Vec<Value> = gateway.books.read(list).await?;
    let has_more = data.len() > PAGE as usize;
    data.truncate(PAGE as usize);
    let last_id = data.last().map(|it| &it["id"]);
    Ok(Json(json!({"object": "list", "data": data, "last_id": last_id, "has_more": has_more})))
}

pub async fn show(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let (key, manager) = manager(&gateway, &headers)?;
    let id = as_id(id)?;
    let _place = gateway.admit(&key)?;
    gateway
        .books
        .read(move |db| describe_one(db, &manager, &id))
        .await?
        .map(Json)
        .ok_or_else(unknown)
}

pub async fn revoke(
    State(gateway): State<Arc<Gateway>>,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let (_, manager) = manager(&gateway, &headers)?;
    let id = as_id(id)?;
    // It takes no place, since the key's own requests may have them all.
    let revoke = move |db: &dyn Sql| {
        Ok(customers::revoke(db, &manager, &id)?.zip(describe_one(db, &manager, &id)?))
    };
    let (hash, revoked) = gateway.books.write(revoke).await?.ok_or_else(unknown)?;
    gateway.api_keys.end_customer(hash);
    Ok(Json(revoked))
}

/// Some text, such as a NUL, would be an error to a database.
fn as_id(text: String) -> Result<String, ApiError> {
    text.bytes().all(|it| it.is_ascii_graphic()).then_some(text).ok_or_else(unknown)
}

fn unknown() -> ApiError {
    ApiError::new(
        StatusCode::NOT_FOUND,
        "key_not_found",
        "this API key has made no key with that `id`",
    )
}

fn describe_one(db: &dyn Sql, manager: &Spender, id: &str) -> books::Result<Option<Value>> {
    let found = customers::list(db, manager, id, 1)?.pop().filter(|it| it.key_name == id);
    found.map(|it| describe(db, &it)).transpose()
}

fn describe(db: &dyn Sql, customer: &Customer) -> books::Result<Value> {
    let Customer { key_name, created_s, terms, is_revoked, has_expired, .. } = customer;
    let [spent, ever]: [Credits; 2] = customer.spending(db)?;
    let status = match (is_revoked, has_expired) {
        (true, _) => "revoked",
        (_, true) => "expired",
        _ => "active",
    };
    let mut key = json!({"id": key_name, "object": "key", "created": created_s, "status": status,
        "spent": spent, "spent_ever": ever});
    for (name, value) in json!(terms).as_object().into_iter().flatten() {
        key[name] = value.clone();
    }
    Ok(key)
}
