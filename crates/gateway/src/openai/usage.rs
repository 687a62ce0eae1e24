//! What an API key has bought and spent at this gateway.

use std::fmt::Write;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tollgate_protocol::AnswerId;

use super::error::ApiError;
use super::payer::spender;
use super::{Gateway, auth};
use crate::books::{Answer, Claim, Origin};

const DEFAULT_PAGE: u32 = 20;
const LONGEST_PAGE: u32 = 1000;
const COLUMNS: &str = "id,created,key_name,request_id,server,prompt_tokens,completion_tokens,price,refunded,overturned,model,cached_tokens\r\n";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    limit: Option<u32>,
    after: Option<String>,
    status: Option<String>,
}

pub async fn answers(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    page: Result<Query<Page>, QueryRejection>,
) -> Result<Json<Value>, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let _place = gateway.admit(&key)?;
    let bad = |param, message: &str| ApiError::bad(param, "invalid_value", message);
    let Query(Page { limit, after, status }) =
        page.map_err(|error| bad("query", &error.body_text()))?;
    let limit = limit.unwrap_or(DEFAULT_PAGE);
    if !(1..=LONGEST_PAGE).contains(&limit) {
        return Err(bad("limit", "`limit` is from 1 to 1000"));
    }
    if status.as_ref().is_some_and(|status| status != "overturned") {
        return Err(bad("status", "the only `status` to list by is `overturned`"));
    }
    let unknown = || bad("after", "`after` must be the id of an answer in this list");
    let after = after.map(|id| id.parse()).transpose().map_err(|_| unknown())?;
    let listed =
        gateway.purchase_log.list(spender(&key), status.is_some(), after, limit + 1).await?;
    let mut data = listed.ok_or_else(unknown)?;
    let has_more = data.len() > limit as usize;
    data.truncate(limit as usize);
    let [first_id, last_id] = [data.first(), data.last()].map(|it| it.map(|it| it.claim.id));
    let mut data = json!(data);
    // Anyone who knows a user's public key can ask the judge for its balance.
    for answer in data.as_array_mut().into_iter().flatten().filter(|_| !key.is_unlimited()) {
        answer.as_object_mut().and_then(|it| it.remove("user"));
    }
    Ok(Json(
        json!({"object": "list", "data": data, "first_id": first_id, "last_id": last_id, "has_more": has_more}),
    ))
}

pub async fn totals(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let _place = gateway.admit(&key)?;
    let (spent, held) = gateway.purchase_log.spent_and_held(spender(&key)).await?;
    Ok(Json(
        json!({"object": "usage", "key_name": key.name, "spent": spent, "held": held, "limit": key.limit}),
    ))
}

/// Every answer, the newest first. It is read a page at a time, as the client takes it.
pub async fn export(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let place = gateway.admit(&key)?;
    let pages = stream::try_unfold((None::<AnswerId>, place), move |(after, place)| {
        let (gateway, spender) = (gateway.clone(), spender(&key));
        async move {
            let page = gateway.purchase_log.list(spender, false, after, LONGEST_PAGE).await;
            // An error breaks the response off, so that no part is taken for the whole.
            let page = page.map_err(|_| "the books cannot be read")?.unwrap_or_default();
            let text = page.iter().fold(String::new(), add_row);
            Ok::<_, &str>(page.last().map(|last| (text, (Some(last.claim.id), place))))
        }
    });
    let body = Body::from_stream(stream::iter([Ok(COLUMNS.to_owned())]).chain(pages));
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], body).into_response())
}

fn add_row(mut text: String, Answer { claim, origin }: &Answer) -> String {
    let Claim { id, server, prompt_tokens, completion_tokens, price, refunded, overturned, .. } =
        claim;
    let Origin { spender, request_id, created, model, .. } = origin;
    let created = jiff::Timestamp::from_second(*created).unwrap_or_default();
    let [key_name, request_id, model] =
        [&spender.key_name, request_id, model].map(|text| cell(text));
    _ = write!(text, "{id},{created},{key_name},{request_id},{server},{prompt_tokens},");
    _ = write!(text, "{completion_tokens},{},{refunded},{overturned},{model},", price.0);
    _ = write!(text, "{}\r\n", claim.cached_tokens);
    text
}

/// A spreadsheet would run a cell that begins like a formula.
fn cell(text: &str) -> String {
    let guard = if text.trim_start().starts_with(['=', '+', '-', '@']) { "'" } else { "" };
    format!("\"{guard}{}\"", text.replace('"', "\"\""))
}
