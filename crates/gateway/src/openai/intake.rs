//! From a body to a request that has been checked, and noted as a try.

use std::sync::Arc;

use axum::body::Bytes;
use axum::http::StatusCode;
use tollgate_constraints::Grammar;
use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;

use super::Gateway;
use super::error::ApiError;
use super::idempotency::Arrival;
use super::input::Prepared;
use super::records::RecordsOf;
use super::request::{Endpoint, Request};
use crate::buyer::Failure;

/// The retry of an earlier release's purchase is read by that release's grammar, where this one's will not do.
pub async fn prepare(
    gateway: &Arc<Gateway>,
    endpoint: Endpoint,
    user: PartyKey,
    arrival: &mut Arrival<'_>,
    body: &Bytes,
) -> Result<Prepared, ApiError> {
    let records = RecordsOf(gateway, user);
    // This reads every peer's folder. An SDK's retry needs that before it is noted, and no malformed request does.
    if arrival.is_counted() {
        arrival.inherit_keyless(body, &records).await?;
    }
    arrival.note_body(body).await?;
    let read = |grammar| {
        let body = body.clone();
        gateway.read(Owner::Party(user), move |gateway| {
            let mut request = Request::parse(endpoint, &body)?;
            request.preferences.grammar = grammar;
            let is_constrained = request.needs_automaton();
            let model = gateway.models.named(&request.model)?;
            let manifest = model.manifest();
            let prepared = Prepared::new(
                request,
                &model.tokenizer,
                &gateway.steering,
                manifest.context,
                manifest.vocabulary,
                model.revision,
            );
            match prepared {
                Err(error) if !is_constrained || error.status != StatusCode::BAD_REQUEST => {
                    Err(error)
                }
                prepared => Ok(prepared),
            }
        })
    };
    let prepared = read(Grammar::Current).await?;
    if !arrival.is_counted() {
        arrival.inherit_keyless(body, &records).await?;
    }
    arrival.inherit_keyed(&records).await?;
    let refusal = match (&prepared, arrival.inherited_keyed_nonce()) {
        (Err(refusal), _) if arrival.has_inherited => Some(refusal.clone()),
        // Any other request may have more to order.
        (Ok(it), Some(nonce))
            if it.request().is_constrained && it.choices() == 1 && !it.request().audit =>
        {
            let by = records.unsalted_answer(arrival.user, nonce).await?;
            by.map(|by| ApiError::of_purchase(by, &Failure::Spent { by }))
        }
        _ => None,
    };
    match refusal {
        Some(refusal) => Ok(read(Grammar::Earlier).await??.refusing(refusal)),
        None => prepared,
    }
}
