//! One response with several choices, for `n` above 1 or a list of prompts.
//!
//! Each choice is a purchase of its own, with its own id, server and receipt. A retry finds each of them
//! as it would find a single one, so what was bought for a request that failed is not paid for again.

use std::collections::BTreeMap;
use std::pin::Pin;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::error::ApiError;

/// A JSON object whose members stay text, since log-probabilities are large once parsed.
type Object = BTreeMap<String, Box<RawValue>>;

/// The fields of a response that are about one answer.
const OF_ANSWER: [&str; 4] = ["id", "provider", "receipt", "audit"];
const DONE: &str = "data: [DONE]\n\n";

/// One response out of those of all the choices, in their order.
pub async fn merge(mut parts: Vec<Response>, is_stream: bool) -> Response {
    if parts.len() == 1 {
        return parts.remove(0);
    }
    if is_stream {
        return merge_streams(parts).await;
    }
    let mut bodies = Vec::new();
    for part in parts {
        bodies.push(to_bytes(part.into_body(), usize::MAX).await.unwrap_or_default());
    }
    let body = merge_bodies(&bodies).expect("the gateway has just written these bodies");
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

/// One choice's `error` must not leave a client thinking that it has paid for nothing.
pub fn with_others_noted(mut error: ApiError, bought: usize) -> ApiError {
    if bought > 0 {
        error.message = format!(
            "one choice failed ({}), and {bought} were ordered; a retry of this request takes those up",
            error.message
        );
    }
    error
}

/// The first body, with every body's choice and their total usage. Each choice names its own answer.
fn merge_bodies(bodies: &[Bytes]) -> serde_json::Result<String> {
    let mut choices = Vec::new();
    let mut usage = Value::Null;
    for body in bodies {
        let mut body: Object = serde_json::from_slice(body)?;
        let [mut choice]: [Object; 1] = serde_json::from_str(body["choices"].get())?;
        add_usage(&mut usage, &serde_json::from_str(body["usage"].get())?);
        choice.extend(OF_ANSWER.iter().filter_map(|&it| body.remove_entry(it)));
        choices.push(choice);
    }
    let mut whole: Object = serde_json::from_slice(&bodies[0])?;
    whole.insert("choices".to_owned(), to_raw_value(&choices)?);
    whole.insert("usage".to_owned(), to_raw_value(&usage)?);
    serde_json::to_string(&whole)
}

/// The events of all `parts` as they come, with one id, one chunk of usage and one end.
async fn merge_streams(mut parts: Vec<Response>) -> Response {
    let mut headers = std::mem::take(parts[0].headers_mut());
    headers.remove(axum::http::header::CONTENT_LENGTH);
    let parts = parts.into_iter().map(|part| part.into_body().into_data_stream().peekable());
    let mut parts = Vec::from_iter(parts);
    let first =
        Pin::new(&mut parts[0]).peek().await.and_then(|event| chunk_of(event.as_ref().ok()?));
    let id = first.expect("a stream begins with a chunk").remove("id").unwrap_or_default();
    let events =
        stream::select_all(parts).map_ok(move |event| under_id(&event, &id).unwrap_or(event));
    let start = (events, Value::Null, None::<Value>);
    // Each piece of a part's body is one whole event.
    let merged = stream::unfold(Some(start), |state| async {
        let (mut events, mut usage, mut last_chunk) = state?;
        while let Some(Ok(event)) = events.next().await {
            let data = event.strip_prefix(b"data: ").unwrap_or_default();
            if data.starts_with(br#"{"type":"error""#) {
                return Some((Body::from(event), None));
            } else if data.windows(NO_CHOICES.len()).any(|it| it == NO_CHOICES) {
                let chunk: Value = serde_json::from_slice(data).unwrap_or_default();
                add_usage(&mut usage, &chunk["usage"]);
                last_chunk = Some(chunk);
            } else if event != DONE {
                return Some((Body::from(event), Some((events, usage, last_chunk))));
            }
        }
        let usage = last_chunk.map(|mut chunk| {
            chunk["usage"] = usage;
            format!("data: {chunk}\n\n")
        });
        Some((Body::from(usage.unwrap_or_default() + DONE), None))
    });
    (headers, Body::from_stream(merged.flat_map(Body::into_data_stream))).into_response()
}

/// None for an error, a comment or the end.
fn chunk_of(event: &[u8]) -> Option<Object> {
    let chunk: Object = serde_json::from_slice(event.strip_prefix(b"data: ")?).ok()?;
    chunk.contains_key("id").then_some(chunk)
}

/// One choice's `event`, as a chunk of the completion `id`. As in a whole response, the choice names its own
/// answer, and the chunk only the first.
fn under_id(event: &[u8], id: &RawValue) -> Option<Bytes> {
    let mut chunk = chunk_of(event)?;
    let own = Object::from_iter(OF_ANSWER.iter().filter_map(|&it| chunk.remove_entry(it)));
    let mut choices: Vec<Object> = serde_json::from_str(chunk.get("choices")?.get()).ok()?;
    choices.iter_mut().for_each(|choice| choice.extend(own.clone()));
    if own["id"].get() == id.get() {
        chunk.extend(own);
    }
    chunk.insert("id".to_owned(), id.to_owned());
    chunk.insert("choices".to_owned(), to_raw_value(&choices).ok()?);
    Some(format!("data: {}\n\n", serde_json::to_string(&chunk).ok()?).into())
}

/// Only a chunk of usage has this. No string can, since its quotes would be escaped.
const NO_CHOICES: &[u8] = br#""choices":[]"#;

/// Adds each count in one choice's `usage` to the `total`. Each choice has paid for its own prompt.
fn add_usage(total: &mut Value, usage: &Value) {
    match usage.as_object() {
        Some(members) => members.iter().for_each(|(name, it)| add_usage(&mut total[name], it)),
        None => *total = (total.as_u64().unwrap_or(0) + usage.as_u64().unwrap_or(0)).into(),
    }
}
