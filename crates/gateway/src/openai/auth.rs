//! Which API key a request carries.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;

use super::error::ApiError;
use crate::api_keys::{ApiKey, ApiKeys, Denial};

/// Holds a request until the keys are those of their file.
pub async fn refresh_keys(State(keys): State<ApiKeys>, request: Request, next: Next) -> Response {
    if secret(request.headers()).is_some() {
        keys.refresh().await;
    }
    next.run(request).await
}

pub fn api_key(keys: &ApiKeys, headers: &HeaderMap) -> Result<Arc<ApiKey>, ApiError> {
    let found = secret(headers).map_or(Err(Denial::Unknown), |secret| keys.find(secret));
    Ok(found?)
}

/// The key of a request that is denied only until the file is mended.
pub fn suspended_key(keys: &ApiKeys, headers: &HeaderMap) -> Option<Arc<ApiKey>> {
    keys.last_known(secret(headers)?)
}

fn secret(headers: &HeaderMap) -> Option<&str> {
    let credentials = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    let bearer = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.map(|(_, secret)| secret.trim())
}
