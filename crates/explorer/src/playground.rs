//! The playground's way to the gateway. It passes the browser's API key on and holds none itself,
//! so seeing the explorer lets nobody spend. Going through it keeps the pages to one origin.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use axum::routing::post;
use futures::StreamExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::api::Failure;

/// The most questions under way. Each takes a connection to the gateway, and so a file.
const MAX_QUESTIONS: usize = 64;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

pub fn routes(gateway: Option<&Uri>) -> Router {
    let Some(gateway) = gateway else { return Router::new() };
    let url = format!("{}/chat/completions", gateway.to_string().trim_end_matches('/'));
    let client = Client::builder(TokioExecutor::new()).build_http();
    let places = Arc::new(Semaphore::new(MAX_QUESTIONS));
    Router::new().route("/ask", post(move |request| ask(client, url, places, request)))
}

async fn ask(
    client: Client<HttpConnector, Body>,
    url: String,
    places: Arc<Semaphore>,
    request: Request,
) -> Result<Response, Failure> {
    let full =
        Failure(StatusCode::SERVICE_UNAVAILABLE, "The playground is full. Try again shortly.");
    let place = timeout(QUEUE_TIMEOUT, places.acquire_owned()).await.map_err(|_| full)?;
    let away = || Failure(StatusCode::BAD_GATEWAY, "The gateway does not answer. Is it running?");
    let mut onward = Request::post(url).header(CONTENT_TYPE, "application/json");
    if let Some(key) = request.headers().get(AUTHORIZATION) {
        onward = onward.header(AUTHORIZATION, key);
    }
    let onward = onward.body(request.into_body()).map_err(|_| away())?;
    let response = client.request(onward).await.map_err(|_| away())?;
    let keep_place = move |_: &_| _ = &place;
    Ok(response
        .map(|body| Body::from_stream(Body::new(body).into_data_stream().inspect(keep_place))))
}
