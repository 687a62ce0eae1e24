//! Which API key a request carries.

use std::net::Ipv4Addr;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::{HeaderMap, Method};
use tollgate_listener::{Owner, Usage};

use super::Gateway;
use super::error::ApiError;
use crate::api_keys::{self, ApiKey, ApiKeys, CUSTOMER_PREFIX, Denial};
use crate::books::customers;

/// Holds a request until the keys are those of their file, and its own is as the books have it.
pub async fn refresh_keys(gateway: &Gateway, request: &mut Request) -> Result<(), ApiError> {
    let connection = request.extensions().get::<Usage>().cloned();
    // A look at the file would be most of what a refusal costs.
    if request.method() == Method::POST
        && let Ok(key) = api_key(&gateway.api_keys, request.headers())
        && let Err(full) = gateway.admit(&key)
    {
        connection.inspect(|it| it.identify(gateway.api_keys.tenant(&key).key));
        return Err(full);
    }
    let secrets = Vec::from_iter(secrets(request.headers()).map(str::to_owned));
    if !secrets.is_empty() {
        gateway.api_keys.refresh().await;
    }
    for secret in secrets {
        look_up(gateway, &secret, connection.as_ref()).await?;
    }
    Ok(())
}

/// Has the gateway's keys know `secret` as the books do now, if it may be a customer's.
async fn look_up(
    gateway: &Gateway,
    secret: &str,
    connection: Option<&Usage>,
) -> Result<(), ApiError> {
    if !secret.starts_with(CUSTOMER_PREFIX) {
        return Ok(());
    }
    let _turn = match gateway.api_keys.find(secret) {
        Ok(key) if key.issue.is_none() => return Ok(()),
        Ok(_) => None,
        Err(_) if gateway.api_keys.has_made(secret) => None,
        // Made-up keys must not crowd purchases out of the books. Earlier releases made keys that look like them.
        Err(_) => {
            let sender = connection.and_then(Usage::owner);
            let sender = sender.unwrap_or(Owner::at(Ipv4Addr::UNSPECIFIED.into()));
            Some(gateway.unknown_keys.take(sender).await)
        }
    };
    let hash = api_keys::hash(secret);
    let customer = gateway.books.read(move |db| customers::find(db, hash)).await?;
    // A request that read the books earlier may yet note the key as it was.
    if customer.is_none() && gateway.books.read(move |db| customers::has_ended(db, hash)).await? {
        gateway.api_keys.end_customer(hash);
    }
    Ok(gateway.api_keys.note_customer(hash, customer)?)
}

pub fn api_key(keys: &ApiKeys, headers: &HeaderMap) -> Result<Arc<ApiKey>, ApiError> {
    let mut found = secrets(headers).map(|secret| keys.find(secret));
    Ok(found.find(|it| !matches!(it, Err(Denial::Unknown))).unwrap_or(Err(Denial::Unknown))?)
}

/// The bearer token, and then the header that Anthropic's clients send. Either may be meant for a proxy instead.
fn secrets(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let text = |name| headers.get(name)?.to_str().ok();
    let credentials = text("authorization").and_then(|it| it.split_once(' '));
    let bearer = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.map(|(_, secret)| secret).into_iter().chain(text("x-api-key")).map(str::trim)
}
