//! One response with several choices, for `n` above 1 or a list of prompts.
//!
//! Each choice is a purchase of its own, with its own id, server and receipt. A retry finds each of them
//! as it would find a single one, so what was bought for a request that failed is not paid for again.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue};
use axum::response::{IntoResponse, Response};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::dispatch::{Dispatch, Reopenings};
use super::error::ApiError;

/// A JSON object whose members stay text, since log-probabilities are large once parsed.
type Object = BTreeMap<String, Box<RawValue>>;

/// The fields of a response that are about one answer.
const OF_ANSWER: [&str; 4] = ["id", "provider", "receipt", "audit"];
const DONE: &str = "data: [DONE]\n\n";

/// The headers and the body by which a retry knows a later choice of the request with these.
pub fn identity(headers: &HeaderMap, body: &blake3::Hash, index: usize) -> (HeaderMap, Vec<u8>) {
    // No text has this byte, so no key that a client chooses is a choice's.
    let of_choice = |whole: &[u8]| [whole, b"\xff", index.to_string().as_bytes()].concat();
    let mut headers = headers.clone();
    if let Some(key) = headers.get_mut("idempotency-key").filter(|key| !key.is_empty()) {
        *key = HeaderValue::from_bytes(&of_choice(key.as_bytes())).expect("it was a header before");
    }
    (headers, of_choice(body.as_bytes()))
}

/// The purchases of the choices that have succeeded so far. Unless all are delivered, each is left for a retry.
struct Undelivered(Vec<Arc<Dispatch>>);

impl Drop for Undelivered {
    fn drop(&mut self) {
        self.0.iter().for_each(|dispatch| dispatch.withdraw());
    }
}

impl Undelivered {
    /// `response` finishes the purchases once it has been written.
    fn deliver(mut self, response: Response) -> Response {
        let reopenings = Reopenings::default();
        self.0.iter().for_each(|dispatch| dispatch.share(&reopenings));
        self.0.drain(..).fold(response, |response, dispatch| dispatch.send(response))
    }
}

/// The response to each choice that has one, by its index.
#[derive(Default)]
pub struct Responses(BTreeMap<usize, (Undelivered, Response)>);

impl Responses {
    /// Makes these purchases side by side.
    pub async fn add(
        &mut self,
        purchases: Vec<(usize, impl Future<Output = Result<Response, ApiError>>)>,
    ) {
        // Each is held as soon as it ends, in case the request is dropped while others are under way.
        let holding = purchases.into_iter().map(|(index, purchase)| {
            purchase.map(move |response| {
                let response = response.into_response();
                let held = Dispatch::of(&response).filter(|_| response.status().is_success());
                (index, (Undelivered(Vec::from_iter(held)), response))
            })
        });
        self.0.extend(join_all(Vec::from_iter(holding)).await);
    }

    pub fn has_failed(&self) -> bool {
        self.0.values().any(|(_, response)| !response.status().is_success())
    }

    /// One response out of them all. If any has failed, so has the whole.
    pub async fn merge(self, is_stream: bool) -> Response {
        let (mut held, responses): (Vec<_>, Vec<_>) = self.0.into_values().unzip();
        let undelivered = Undelivered(held.iter_mut().flat_map(|it| it.0.drain(..)).collect());
        let (parts, failures): (Vec<_>, Vec<_>) =
            responses.into_iter().partition(|it| it.status().is_success());
        if let Some(failure) = failures.into_iter().next() {
            return with_others_noted(failure, parts.len()).await;
        }
        if is_stream {
            return merge_streams(parts, undelivered).await;
        }
        let mut bodies = Vec::new();
        for part in parts {
            bodies.push(to_bytes(part.into_body(), usize::MAX).await.unwrap_or_default());
        }
        let body = merge_bodies(&bodies).expect("the gateway has just written these bodies");
        undelivered.deliver(([(CONTENT_TYPE, "application/json")], body).into_response())
    }
}

/// An error must not leave a client thinking that it has paid for nothing.
async fn with_others_noted(failure: Response, bought: usize) -> Response {
    if bought == 0 {
        return failure;
    }
    let dispatch = Dispatch::of(&failure);
    let (mut head, body) = failure.into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
    let mut error: Value = serde_json::from_slice(&body).unwrap_or_default();
    let message = error["error"]["message"].as_str().unwrap_or_default();
    error["error"]["message"] = format!(
        "one choice failed ({message}), and {bought} were ordered; a retry of this request takes those up"
    )
    .into();
    head.headers.remove(axum::http::header::CONTENT_LENGTH);
    let response = Response::from_parts(head, error.to_string().into());
    dispatch.into_iter().fold(response, |response, dispatch| dispatch.send(response))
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
async fn merge_streams(mut parts: Vec<Response>, undelivered: Undelivered) -> Response {
    let mut headers = std::mem::take(parts[0].headers_mut());
    headers.remove(axum::http::header::CONTENT_LENGTH);
    let parts = parts.into_iter().map(|part| part.into_body().into_data_stream().peekable());
    let mut parts = Vec::from_iter(parts);
    // A response has its first event already. Until that is taken, a hang-up would not end its run, and the client
    // may leave before each part has had its turn.
    join_all(parts.iter_mut().map(|part| Pin::new(part).peek())).await;
    let first =
        Pin::new(&mut parts[0]).peek().await.and_then(|event| chunk_of(event.as_ref().ok()?));
    let id = first.expect("a stream begins with a chunk").remove("id").unwrap_or_default();
    let events =
        stream::select_all(parts).map_ok(move |event| under_id(&event, &id).unwrap_or(event));
    let start = (events, undelivered, Value::Null, None::<Value>);
    // Each piece of a part's body is one whole event.
    let merged = stream::unfold(Some(start), |state| async {
        let (mut events, undelivered, mut usage, mut last_chunk) = state?;
        while let Some(Ok(event)) = events.next().await {
            let data = event.strip_prefix(b"data: ").unwrap_or_default();
            if data.starts_with(br#"{"type":"error""#) {
                undelivered.0.iter().for_each(|dispatch| dispatch.run_on());
                return Some((Body::from(event), None));
            } else if data.windows(NO_CHOICES.len()).any(|it| it == NO_CHOICES) {
                let chunk: Value = serde_json::from_slice(data).unwrap_or_default();
                add_usage(&mut usage, &chunk["usage"]);
                last_chunk = Some(chunk);
            } else if event != DONE {
                return Some((Body::from(event), Some((events, undelivered, usage, last_chunk))));
            }
        }
        let usage = last_chunk.map(|mut chunk| {
            chunk["usage"] = usage;
            format!("data: {chunk}\n\n")
        });
        let end = Response::new((usage.unwrap_or_default() + DONE).into());
        Some((undelivered.deliver(end).into_body(), None))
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
