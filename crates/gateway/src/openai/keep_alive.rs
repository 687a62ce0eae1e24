//! Keeping a stream's connection busy while it waits for its first token.
//!
//! Proxies cut a connection that stays silent, nginx after 60 s. But the first byte fixes the status, and SDKs retry only
//! on a status. So a stream stays silent for a while, in which a refusal is still a 402 or a 429.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response, Sse, sse};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::error::ApiError;
use super::reply::Event;

/// The longest silence of a stream, before its first token and after it.
pub const SILENCE: Duration = Duration::from_secs(15);
/// Clients skip a comment, so it is no part of an answer.
const COMMENT: Bytes = Bytes::from_static(b": keep-alive\n\n");

/// The stream that `responding` makes. If that takes long, comments go ahead of it, and an error becomes its `failure` event.
pub async fn while_waiting(
    responding: impl Future<Output = Result<Response, ApiError>> + Send + 'static,
    failure: impl FnOnce(&ApiError) -> Event + Send + 'static,
) -> Result<Response, ApiError> {
    let mut responding = Box::pin(responding);
    if let Ok(response) = timeout(SILENCE, &mut responding).await {
        return response;
    }
    let rest = stream::unfold(Some((responding, failure)), |state| async {
        let (mut responding, failure) = state?;
        Some(match timeout(SILENCE, &mut responding).await {
            Err(_) => (Body::from(COMMENT), Some((responding, failure))),
            Ok(Ok(response)) => (response.into_body(), None),
            Ok(Err(error)) => {
                let events = stream::iter([sse_event(failure(&error))]);
                (Sse::new(events).into_response().into_body(), None)
            }
        })
    });
    let pieces = stream::iter([Ok(COMMENT)]).chain(rest.flat_map(Body::into_data_stream));
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

pub fn sse_event(Event { name, data }: Event) -> Result<sse::Event, Infallible> {
    Ok(name.into_iter().fold(sse::Event::default(), sse::Event::event).data(data))
}
