//! The headers that every response has, for browsers, proxies and logs.

use axum::extract::Request;
use axum::http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_HEADERS,
    ACCESS_CONTROL_REQUEST_METHOD, CONTENT_TYPE, VARY,
};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::{IntoResponse, Response};

/// A request's id, which its handler finds under this name too.
pub const REQUEST_ID: &str = "x-request-id";
const MAX_REQUEST_ID_BYTES: usize = 128;

/// Gives a request an id, unless it has a fit one.
pub fn identify(request: &mut Request) -> HeaderValue {
    let id = request.headers().get(REQUEST_ID).filter(|id| is_fit(id)).cloned();
    let id = id.unwrap_or_else(|| {
        let id = format!("req_{}", hex::encode(tollgate_wire::random::<12>()));
        id.try_into().expect("it is ASCII")
    });
    request.headers_mut().insert(REQUEST_ID, id.clone());
    id
}

/// Any site may call the API. A browser adds no bearer token by itself, so a page can spend only a key that it has.
pub fn add(id: HeaderValue, mut response: Response) -> Response {
    if response.status().is_server_error() {
        tracing::debug!(request_id = ?id, status = %response.status(), "a request has failed");
    }
    let headers = response.headers_mut();
    // Anthropic's SDKs look for this name.
    headers.insert("request-id", id.clone());
    headers.insert(REQUEST_ID, id);
    headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    headers.insert(ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    if headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/event-stream")) {
        // By default nginx holds a response back until a buffer is full.
        headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    }
    response
}

/// A client's or a proxy's own id is kept if it is safe in a log.
fn is_fit(id: &HeaderValue) -> bool {
    (1..=MAX_REQUEST_ID_BYTES).contains(&id.len()) && id.as_bytes().iter().all(u8::is_ascii_graphic)
}

/// The response, if this is a browser's question before a request.
pub fn preflight(request: &Request) -> Option<Response> {
    if request.method() != Method::OPTIONS
        || !request.headers().contains_key(ACCESS_CONTROL_REQUEST_METHOD)
    {
        return None;
    }
    let allowed = [
        (ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE"),
        (ACCESS_CONTROL_MAX_AGE, "86400"),
        (VARY, "access-control-request-headers"),
    ];
    // A wildcard would not cover `Authorization`.
    let asked = request.headers().get(ACCESS_CONTROL_REQUEST_HEADERS).cloned();
    let headers = asked.map(|asked| [(ACCESS_CONTROL_ALLOW_HEADERS, asked)]);
    Some((StatusCode::NO_CONTENT, allowed, headers, ()).into_response())
}
